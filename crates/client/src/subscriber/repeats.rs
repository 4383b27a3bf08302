//! Which batches an earlier run of a consumer may have had. If this run leaves one of those out, it may still have been
//! acted on, and its publisher must not hear otherwise.

use std::{collections::HashMap, time::Duration};

use tokio::time::Instant;

use crate::{Error, Position, proto};

/// What the listed receivers kept of a consumer, just before a call in which a stream begins.
#[derive(Default)]
pub(super) struct Answers(pub Vec<Result<proto::Consumer, Error>>);

impl Answers {
    /// Why the batches from this beginning on may have been had before, if they may.
    pub fn cause_of_repeats(&self, begin: &Position) -> Option<&'static str> {
        let key = begin.stream.to_lowercase();
        if self.0.iter().any(Result::is_err) {
            return Some("a receiver that may hold a further position has not answered");
        }
        let was_sent = |kept: &proto::Consumer| kept.interrupted || kept.sent.get(&key) > Some(&begin.next);
        self.0
            .iter()
            .flatten()
            .any(was_sent)
            .then_some("an earlier run may have had more than it acknowledged")
    }
}

/// What each listed receiver said as it gave this run the name, which ended any earlier run's reading there.
pub(super) struct Repeats(Vec<Option<Handover>>);

struct Handover {
    at: Instant,
    /// See [`proto::Consumer::sent`].
    sent: HashMap<String, u64>,
    receiver_age: Duration,
}

impl Repeats {
    pub fn new(receivers: usize) -> Self {
        Self((0..receivers).map(|_| None).collect())
    }

    /// Takes a receiver's answer to an acknowledgement. Only its first counts.
    pub fn hear(&mut self, receiver: usize, kept: &proto::Consumer) {
        self.0[receiver].get_or_insert_with(|| Handover {
            at: Instant::now(),
            sent: kept.sent.clone(),
            receiver_age: Duration::from_micros(kept.receiver_age_us),
        });
    }

    /// Whether no earlier run has had this batch, and so none after it.
    pub fn is_new(&self, stream: &str, seq: u64, age: Duration) -> bool {
        let was_never_sent = |it: &Handover| {
            age < it.receiver_age + it.at.elapsed() && it.sent.get(&stream.to_lowercase()) <= Some(&seq)
        };
        self.0.iter().flatten().all(|handover| age < handover.at.elapsed())
            || self.0.iter().all(|handover| handover.as_ref().is_some_and(was_never_sent))
    }
}
