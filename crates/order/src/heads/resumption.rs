//! Where a log stood when its writer last went on after a halt.
//!
//! Batches that waited through a halt are committed at once when it ends, ahead of any fresh head, and their ages
//! do not show that. So a receiver has to be told that nobody can have had them during the halt.

use std::time::Duration;

use rankcast_wire::{Seq, Time};

use super::{Head, Stop};

/// Until the writer's clock showed `until`, no batch from `next` on was committed.
#[derive(Clone, Copy)]
pub(crate) struct Resumption {
    pub until: Time,
    pub next: Seq,
}

impl Resumption {
    /// Earlier releases reject a head with a new field, and pass over stops before [`Time::NEVER`]. So it goes as two
    /// of those, after the bound on short stops.
    pub(super) fn to_stops(self) -> [Stop; 2] {
        [self.until.0, self.next].map(|it| Stop { before: Time::NEVER, lost: Duration::from_secs(it) })
    }

    /// The one that a writer's fresh head tells of, from topology format 3.
    pub fn of(head: &Head) -> Option<Self> {
        let passed_over = head.stops.iter().filter(|stop| stop.before == Time::NEVER);
        let mut numbers = passed_over.skip(1).map(|stop| stop.lost.as_secs());
        Some(Self { until: Time(numbers.next()?), next: numbers.next()? })
    }
}
