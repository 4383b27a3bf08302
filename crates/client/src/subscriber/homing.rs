//! Watches the first listed receiver while a subscriber reads at another, where batches for the first alone pass it by.

use std::{collections::BTreeSet, time::Duration};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::intake::Intake;
use crate::{
    Endpoint, Error, Start,
    proto::{self, event::Kind},
};

/// The pause before each look. It doubles with each return that soon fails, up to the most.
const PAUSE: Duration = Duration::from_millis(500);
const MOST_PAUSE: Duration = Duration::from_secs(30);
/// Long enough for a silent stream to have moved on again.
const SOON: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(super) struct Homing {
    /// It holds at most one task.
    watch: JoinSet<()>,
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
        let starts = streams.map(|stream| Start::Now(stream.into()).into()).collect();
        let (first, pause) = (proto::SubscribeRequest { starts, ..Default::default() }, self.pause);
        self.watch.spawn(async move {
            sleep(pause).await;
            while await_live(&home, first.clone()).await.is_err() {
                sleep(PAUSE).await;
            }
        });
    }

    /// Resolves once all the streams are live there. This is cancel safe.
    pub async fn due(&mut self) {
        match self.watch.join_next().await {
            Some(_) => self.returned = Some(Instant::now()),
            None => std::future::pending().await,
        }
    }
}

async fn await_live(home: &Endpoint, first: proto::SubscribeRequest) -> Result<(), Error> {
    let (streams, mut live) = (first.starts.len(), BTreeSet::new());
    let mut intake = Intake::open(home, first, None).await?;
    while live.len() < streams {
        // It reads the batches too, or it would fall behind.
        let event = intake.next(true, false).await?;
        if event.kind == Some(Kind::State(proto::State::Live.into())) {
            live.insert(event.stream);
        }
    }
    Ok(())
}
