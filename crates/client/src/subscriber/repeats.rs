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
    /// See [`proto::Consumer::known_from`].
    known_from: HashMap<String, u64>,
}

impl Repeats {
    pub fn new(receivers: usize) -> Self {
        Self((0..receivers).map(|_| None).collect())
    }

    /// Takes a receiver's answer to an acknowledgement. Only its first counts, but for where a log ended, which it may have
    /// yet to learn. If it has restarted meanwhile, that end is only the later for it.
    pub fn hear(&mut self, receiver: usize, kept: &proto::Consumer) {
        let handover = self.0[receiver].get_or_insert_with(|| Handover {
            at: Instant::now(),
            sent: kept.sent.clone(),
            receiver_age: Duration::from_micros(kept.receiver_age_us),
            known_from: HashMap::new(),
        });
        if handover.known_from.len() < kept.known_from.len() {
            handover.known_from.clone_from(&kept.known_from);
        }
    }

    /// Whether no earlier run has had this batch, and so none after it.
    pub fn is_new(&self, stream: &str, seq: u64, age: Option<Duration>) -> bool {
        let (stream, is_younger) = (stream.to_lowercase(), |time| age.is_some_and(|age| age < time));
        let was_never_sent = |it: &Handover| {
            let is_known = is_younger(it.receiver_age + it.at.elapsed())
                || it.known_from.get(&stream).is_some_and(|&from| from <= seq);
            is_known && it.sent.get(&stream) <= Some(&seq)
        };
        age.is_some() && self.0.iter().flatten().all(|handover| is_younger(handover.at.elapsed()))
            || self.0.iter().all(|handover| handover.as_ref().is_some_and(was_never_sent))
    }
}
