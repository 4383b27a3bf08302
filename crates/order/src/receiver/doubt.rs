//! Whether a position with no history lay beyond the head when it was given.
//!
//! Nobody can have had a batch that was published later. So if the log is only seen to reach such a position after a
//! while, the age of the batch before it may show that it is wrong. Nothing can show that it is right.

use std::time::Duration;

use rankcast_wire::{Age, Epoch, Generation, Seq, Time, api::Start};

use super::{clock::Clock, horizon::Horizon};
use crate::{fetch::ASK_LIFE, repair::Fetcher};

/// A stop of the local clock that is too short to find must not get a good position refused.
const SLACK: Duration = Duration::from_millis(100);

pub(super) struct Doubt {
    made: Time,
    /// How long before that its subscriber had the position.
    waited: Duration,
    /// Whether a fresh head has come since the log reached the position.
    pub answered: bool,
    /// When the log was found to have reached the position.
    reached: Option<Time>,
    /// When the batch before it was published.
    previous: Option<(Epoch, Time)>,
}

impl Doubt {
    pub fn new(made: Time, from: Start) -> Self {
        let waited = if let Start::AtSince(_, waited) = from { waited } else { Duration::ZERO };
        Self { made, waited, answered: false, reached: None, previous: None }
    }

    /// Takes the batch before the position.
    pub fn previous(&mut self, batch: &Generation) {
        self.previous = Some((batch.header().epoch, batch.header().accepted));
    }

    /// Whether `seq`, which the log has now reached, is proved to have been ahead. None while that may yet be learnt.
    pub fn was_ahead(
        &mut self,
        seq: Seq,
        horizon: &Horizon,
        clock: &Clock,
        fetcher: &mut Fetcher,
        now: Time,
    ) -> Option<bool> {
        let is_new = self.reached.is_none();
        let reached = *self.reached.get_or_insert(now);
        if reached + self.waited <= self.made + SLACK || seq == 1 || horizon.gap(seq - 1, false).is_some() {
            return Some(false);
        }
        if is_new && self.previous.is_none() {
            fetcher.want(seq - 1, now + ASK_LIFE);
        }
        match self.previous.map_or(Age::Awaited, |(epoch, stamp)| clock.ties().age(epoch, stamp, now)) {
            Age::AtMost(age) => Some(self.made + SLACK + age < now + self.waited),
            Age::Unknown => Some(false),
            // With a fresh head and no source, no better tie is to come.
            Age::Awaited if self.previous.is_some() && self.answered && now >= clock.silent_from() => {
                Some(false)
            }
            Age::Awaited => (now >= reached + ASK_LIFE).then_some(false),
        }
    }
}
