//! Watches the first listed receiver while a subscriber reads at another, where batches for the first alone pass it by.

use std::{collections::BTreeSet, time::Duration};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::intake::Intake;
use crate::{
    Client, Endpoint, Error, Start,
    proto::{self, event::Kind},
};

/// The pause before each look. It doubles with each return that soon fails, up to the most.
const PAUSE: Duration = Duration::from_millis(500);
const MOST_PAUSE: Duration = Duration::from_secs(30);
/// Long enough for a silent stream to have moved on again.
const SOON: Duration = Duration::from_secs(15);
/// How long a stream that is live there waits for the others, so that they can go on sharing a call.
const TO_GATHER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Homing {
    /// It holds at most one task.
    watch: JoinSet<BTreeSet<String>>,
    returned: Option<Instant>,
    pause: Duration,
}

impl Homing {
    /// Watches these streams at `home`, or with `None` stops watching.
    pub fn watch<'a>(&mut self, home: Option<&Endpoint>, streams: impl Iterator<Item = &'a str>) {
        self.watch = JoinSet::new();
        let Some(home) = home.cloned() else { return };
        let has_failed = self.returned.take().is_some_and(|at| at.elapsed() < SOON);
        self.pause = if has_failed { MOST_PAUSE.min(2 * self.pause) } else { PAUSE };
        let (streams, pause) = (Vec::from_iter(streams.map(String::from)), self.pause);
        self.watch.spawn(async move {
            sleep(pause).await;
            loop {
                match await_live(&home, &streams).await {
                    Ok(live) => return live,
                    Err(_) => sleep(PAUSE).await,
                }
            }
        });
    }

    /// Resolves to the streams that are live there, once any is. This is cancel safe.
    pub async fn due(&mut self) -> BTreeSet<String> {
        let Some(live) = self.watch.join_next().await else { return std::future::pending().await };
        self.returned = Some(Instant::now());
        live.unwrap_or_default()
    }
}

async fn await_live(home: &Endpoint, streams: &[String]) -> Result<BTreeSet<String>, Error> {
    // A stream that it does not take would fail the whole call.
    let taken = Client::connect(home).await?.describe().await?.streams;
    let is_taken = |stream: &&String| taken.iter().any(|it| it.to_lowercase() == stream.to_lowercase());
    let starts = Vec::from_iter(streams.iter().filter(is_taken).map(|it| Start::Now(it.clone()).into()));
    let (count, mut live) = (starts.len(), BTreeSet::new());
    if count == 0 {
        return Err(Error::Unavailable("the first receiver takes none of these streams".into()));
    }
    let mut intake =
        Intake::open(home, proto::SubscribeRequest { starts, ..Default::default() }, None).await?;
    gather(&mut intake, &mut live, 1).await?;
    timeout(TO_GATHER, gather(&mut intake, &mut live, count)).await.unwrap_or(Ok(()))?;
    Ok(live)
}

/// Reads until so many streams have been `live`.
async fn gather(intake: &mut Intake, live: &mut BTreeSet<String>, count: usize) -> Result<(), Error> {
    while live.len() < count {
        // It reads the batches too, or it would fall behind.
        let event = intake.next(true, false).await?;
        if event.kind == Some(Kind::State(proto::State::Live.into())) {
            live.insert(event.stream);
        }
    }
    Ok(())
}
