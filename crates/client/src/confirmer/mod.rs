//! Waits for receivers to confirm batches, at whichever source is the writer.

mod line;
mod receivers;
mod sent;
mod wait;

use std::{
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use line::{Failure, Line};
use receivers::Receivers;
use sent::Sent;
pub(crate) use sent::SentTo;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout_at},
};
pub use wait::{Unconfirmed, Wait};

use crate::{Endpoint, Error, Reply, proto};

/// A wait is asked for in slices, each for those who still lack the batch. So what one writer has heard is not lost with
/// it, and one that hangs is soon noticed. Slices double, so that a dead receiver costs little.
const FIRST_SLICE: Duration = Duration::from_millis(250);
const LONGEST_SLICE: Duration = Duration::from_secs(2);
/// How often each source is asked while none serves.
const RETRIES_IN_A_SLICE: u32 = 5;
/// How long the last slice's answer is waited for: the longest round trip that clients bear.
const GRACE: Duration = Duration::from_millis(1500);
/// Stands for never.
const YEARS: Duration = Duration::from_secs(1 << 30);

/// Learns who has a stream's batches. Any number of waits may run at once, and clones share their connections.
#[derive(Clone, Debug)]
pub struct Confirmer(Arc<Sources>);

#[derive(Debug)]
struct Sources {
    stream: String,
    lines: Vec<Line>,
    /// The one that last answered.
    writer: AtomicUsize,
    /// The highest version of the topology that any has gone by.
    newest: AtomicU64,
    sent: Mutex<Sent>,
}

impl Confirmer {
    /// For a stream's source and standbys. `""` stands for whichever stream they send.
    pub fn new(stream: impl Into<String>, sources: impl IntoIterator<Item = Endpoint>) -> Self {
        let lines = sources.into_iter().enumerate().map(Line::new).collect();
        Self(Arc::new(Sources {
            stream: stream.into(),
            lines,
            writer: 0.into(),
            newest: 0.into(),
            sent: Mutex::default(),
        }))
    }

    /// The receivers that a wait is for. Call it before you send, and a misspelt name costs no batch.
    pub async fn check(&self, wait: &Wait) -> Result<Vec<String>, Error> {
        Ok(self.ask(0, wait, None).await?.lacking)
    }

    /// Returns once each of the receivers has the batch of this number.
    pub async fn wait(&self, seq: u64, wait: &Wait) -> Result<(), Unconfirmed> {
        let proto::WaitReply { confirmed, mut lacking, left_out, .. } = self.ask(seq, wait, None).await?;
        if !left_out.is_empty() {
            lacking.retain(|receiver| !left_out.contains(receiver));
            return Err(Unconfirmed::LeftOut { seq, receivers: left_out, lacking });
        }
        if confirmed { Ok(()) } else { Err(Unconfirmed::Lacking { seq, receivers: lacking }) }
    }

    /// Returns one reply from each of the receivers.
    pub async fn replies(&self, seq: u64, wait: &Wait) -> Result<Vec<Reply>, Unconfirmed> {
        let mut replies = Vec::new();
        match self.each_reply(seq, wait, |reply| replies.push(reply)).await {
            Err(Unconfirmed::Unanswered { receivers, .. }) => {
                Err(Unconfirmed::Unanswered { seq, receivers, replies })
            }
            other => other.map(|()| replies),
        }
    }

    /// Like [`replies`](Self::replies), but each is handed over within 2 s, however long the last one takes.
    pub async fn each_reply(
        &self,
        seq: u64,
        wait: &Wait,
        mut take: impl FnMut(Reply) + Send,
    ) -> Result<(), Unconfirmed> {
        let proto::WaitReply { confirmed, lacking, .. } = self.ask(seq, wait, Some(&mut take)).await?;
        if confirmed {
            Ok(())
        } else {
            Err(Unconfirmed::Unanswered { seq, receivers: lacking, replies: Vec::new() })
        }
    }

    /// Takes the addressees of a batch that its publisher has committed.
    pub(crate) fn note_sent(&self, seq: u64, to: SentTo) {
        self.sent().push(seq, to);
    }

    fn sent(&self) -> MutexGuard<'_, Sent> {
        self.0.sent.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// How the wait stands once it is over.
    async fn ask(
        &self,
        seq: u64,
        wait: &Wait,
        mut take: Option<&mut (dyn FnMut(Reply) + Send)>,
    ) -> Result<proto::WaitReply, Error> {
        let Sources { stream, lines, writer, newest, .. } = &*self.0;
        if lines.is_empty() {
            return Err(Error::Refused("list at least one node".into()));
        }
        let mut request = proto::WaitRequest {
            stream: stream.clone(),
            seq,
            replies: take.is_some(),
            ..wait.request.clone()
        };
        self.sent().get(seq).inspect(|to| to.show(&mut request));
        let mut standing = Err(Error::Unavailable("no source has said in time who has the batch".into()));
        let ((answers, mut answered), mut slice, began) =
            (mpsc::unbounded_channel(), FIRST_SLICE, Instant::now());
        // The source that is taken for the writer, until it fails. It may have been replaced without knowing, so the
        // others are asked too, once in each slice.
        let mut serving = Some(writer.load(Relaxed));
        // When to ask each source, unless it owes an answer.
        let first_ask = |source| Some(if Some(source) == serving { began } else { began + slice });
        let (mut asks, due) =
            (Vec::from_iter((0..lines.len()).map(first_ask)), began + wait.timeout.min(YEARS));
        // Each source's latest failure since one last served.
        let mut failures = vec![None; lines.len()];
        // The lacking receivers that each source was last asked about. None if it was given the wait's own names.
        let mut asked: Vec<Option<Receivers>> = vec![None; lines.len()];
        while let now = Instant::now()
            && now < due + GRACE
        {
            request.timeout_ms = slice.min(due - now).as_micros().div_ceil(1000) as u32;
            for ((line, ask), asked) in lines.iter().zip(&mut asks).zip(&mut asked) {
                if ask.take_if(|ask| *ask <= now).is_some() {
                    line.ask(request.clone(), answers.clone());
                    *asked = standing.as_ref().ok().map(Receivers::lacking_in);
                }
            }
            let wake = asks.iter().flatten().copied().fold(due + GRACE, Instant::min);
            let Ok(Some((source, answer))) = timeout_at(wake, answered.recv()).await else { continue };
            let now = Instant::now();
            newest.fetch_max(
                answer.as_ref().map_or_else(|failure| failure.1, |it| it.topology_version),
                Relaxed,
            );
            match answer {
                Ok(reply) => {
                    writer.store(source, Relaxed);
                    failures.fill(None);
                    let mut reply = match (standing, &asked[source]) {
                        (Err(_), _) => reply,
                        (Ok(earlier), Some(asked)) => asked.merge(&earlier, reply),
                        // The first answer has fixed whom those names stand for.
                        (Ok(earlier), None) => earlier,
                    };
                    take.iter_mut().for_each(|take| reply.replies.drain(..).for_each(take));
                    if reply.lacking.len() == reply.left_out.len() || seq == 0 || now >= due {
                        return Ok(reply);
                    }
                    (request.who, request.badges) = (reply.lacking.clone(), reply.badges.clone());
                    request.roster.clone_from(&reply.roster);
                    (serving, asks[source], slice) = (Some(source), Some(now), LONGEST_SLICE.min(2 * slice));
                    standing = Ok(reply);
                }
                Err(_) if serving.is_some_and(|serving| serving != source) => {
                    asks[source] = Some(now + slice)
                }
                Err(failure) => {
                    if serving.take().is_some() {
                        asks.iter_mut().flatten().for_each(|ask| *ask = now);
                    }
                    asks[source] = Some(now + slice / RETRIES_IN_A_SLICE);
                    failures[source] = Some(failure);
                    if let Some(error) = Error::unavailable_at_all(failures.iter().flatten().map(|it| &it.0))
                    {
                        standing = standing.or(Err(error));
                    }
                    if let Some(refusal) =
                        refusal(&failures, newest.load(Relaxed)).filter(|_| !failures.contains(&None))
                    {
                        return Err(refusal);
                    }
                }
            }
        }
        refusal(&failures, newest.load(Relaxed)).map_or(standing, Err)
    }
}

/// A refusal that no newer topology puts in doubt. A source that is cut off does not know the names that have been added.
fn refusal(failures: &[Option<Failure>], newest: u64) -> Option<Error> {
    let stands = |(error, version): &&Failure| {
        !matches!(error, Error::Unavailable(_)) && [0, newest].contains(version)
    };
    failures.iter().flatten().find(stands).map(|(error, _)| error.clone())
}
