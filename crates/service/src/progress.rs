//! What a `Publish` call says while its publisher waits: the stream clock, and whether the source serves.
//!
//! A source that pushes back is as slow to answer as one that has lost its keepers, so a publisher has to be told which.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
};
use rankcast_client::{clock, proto};
use rankcast_node::{Handle, now};
use rankcast_wire::Counter;
use tokio::{
    sync::Notify,
    time::{MissedTickBehavior, interval, sleep},
};
use tonic::Status;

/// Keepers confirm a writer this often. Their silence is counted in ticks, so a stop of this process counts as one.
const TICK: Duration = Duration::from_millis(100);
const LEAST_PAUSE: Duration = Duration::from_millis(25);

pub type Replies = BoxStream<'static, Result<proto::PublishReply, Status>>;

/// What a call's publisher waits for.
pub struct Owed {
    /// Its opening, and the offers that have been read.
    answers: AtomicUsize,
    reading: Notify,
    /// The bytes that have come on its connection.
    received: Arc<AtomicU64>,
}

impl Owed {
    pub fn new(received: Arc<AtomicU64>) -> Arc<Self> {
        Arc::new(Self { answers: AtomicUsize::new(1), reading: Notify::new(), received })
    }

    /// A request has come with so many offers. With none, it asks for the clock.
    pub fn asked(&self, offers: usize) {
        self.answers.fetch_add(offers, Relaxed);
        if offers == 0 {
            self.reading.notify_one();
        }
    }

    fn answered(&self, reply: &proto::PublishReply) {
        self.answers.fetch_sub(reply.outcomes.len() + usize::from(reply.opened.is_some()), Relaxed);
    }

    fn any(&self) -> bool {
        self.answers.load(Relaxed) > 0
    }
}

/// Adds the stream clock to each reply from the opening on, and fills pauses with replies that say whether the source is `busy`.
pub fn with_progress(
    replies: Replies,
    node: Handle,
    owed: Arc<Owed>,
    patience: Option<Duration>,
    pause: Option<Duration>,
) -> Replies {
    let pause = pause.map_or(clock::INTERVAL, |pause| pause.clamp(LEAST_PAUSE, clock::INTERVAL));
    let call =
        Call { committed: node.counters()[Counter::Acknowledged], replies, node, owed, pause, opened: false };
    let unconfirmed = Box::pin(unconfirmed(call.node.clone(), Arc::clone(&call.owed), patience));
    let next = stream::unfold(Some((call, unconfirmed)), |state| async {
        let (mut call, mut unconfirmed) = state?;
        tokio::select! {
            biased;
            reply = call.next() => Some((reply?, Some((call, unconfirmed)))),
            end = &mut unconfirmed => Some((Err(end), None)),
        }
    });
    next.boxed()
}

struct Call {
    replies: Replies,
    node: Handle,
    owed: Arc<Owed>,
    /// The longest time between replies.
    pause: Duration,
    /// How many batches the source had committed at the last pause.
    committed: u64,
    /// Before the opening the source may have no clock for the call's epoch, so no reading goes out.
    opened: bool,
}

impl Call {
    async fn next(&mut self) -> Option<Result<proto::PublishReply, Status>> {
        let reply = tokio::select! {
                    biased;
                    reply = self.replies.next() => reply?.inspect(|reply| self.owed.answered(reply)),
                    () = self.owed.reading.notified() => Ok(Default::default()),
                    () = sleep(self.pause) => {
                        let before = std::mem::replace(&mut self.committed, self.node.counters()[Counter::Acknowledged]);
                        let owes = self.owed.any();
        let received_bytes = if owes { 0 } else { self.owed.received.load(Relaxed) };
                        Ok(proto::PublishReply { busy: owes && self.committed > before, idle: !owes, received_bytes, ..Default::default() })
                    }
                };
        self.opened |= reply.as_ref().is_ok_and(|reply| reply.opened.is_some());
        let clock = self.opened.then(|| self.node.stream_clock());
        let (clock_us, clock_id) = clock.map(|clock| (clock.at(now()).0, clock.since)).unzip();
        Some(reply.map(|reply| proto::PublishReply { clock_us, clock_id, ..reply }))
    }
}

/// Resolves once an answer has been owed for `patience`, with no word from a majority of the keepers.
async fn unconfirmed(node: Handle, owed: Arc<Owed>, patience: Option<Duration>) -> Status {
    let Some(patience) = patience else { return std::future::pending().await };
    let (mut ticks, mut confirmations, mut quiet) = (interval(TICK), None, Duration::ZERO);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let count = Some(node.counters()[Counter::Confirmations]);
        let is_quiet = std::mem::replace(&mut confirmations, count) == count;
        quiet = if is_quiet { quiet + TICK } else { Duration::ZERO };
        if quiet >= patience.max(TICK) && owed.any() {
            return Status::unavailable(format!(
                "no majority of its keepers has confirmed the source as the writer for {patience:?}; check that they run"
            ));
        }
    }
}
