//! How much of a machine's cores, or of its network card, is taken at each moment of virtual time.
//!
//! Threads run in no particular order, so a booking may be for a moment that others have long passed. It gets what they left.

use std::{collections::VecDeque, ops::Range};

use crate::Nanos;

/// Bookings within one slot do not delay each other, unless they overfill it.
const SLOT: Nanos = 50_000;
/// The slots that are remembered before the latest booking's start. An older booking begins with the first of them.
const REMEMBERED: i64 = 4_000;

pub struct Calendar {
    /// What one slot holds.
    capacity: Nanos,
    /// What is taken of each slot, from the `first` on.
    taken: VecDeque<Nanos>,
    first: i64,
}

impl Calendar {
    /// For so many things at once.
    pub fn new(width: u32) -> Self {
        Self { capacity: SLOT * Nanos::from(width), taken: VecDeque::new(), first: 0 }
    }

    /// Books `work` that can begin at `start` and cannot be shared out, and returns when it is done.
    pub fn book(&mut self, start: Nanos, work: Nanos) -> Nanos {
        self.take(start..Nanos::MAX, work).0
    }

    /// Books up to `work` from what is free within a span, and returns how much that was.
    pub fn glean(&mut self, span: Range<Nanos>, work: Nanos) -> Nanos {
        work - self.take(span, work).1
    }

    /// Returns how far it got, and the work that is left.
    fn take(&mut self, span: Range<Nanos>, mut work: Nanos) -> (Nanos, Nanos) {
        let forgotten = (span.start / SLOT - REMEMBERED - self.first).max(0);
        self.taken.drain(..self.taken.len().min(forgotten as usize));
        self.first += forgotten;
        let mut at = span.start.max(self.first * SLOT);
        while work > 0 && at < span.end {
            let (slot, end) = ((at / SLOT - self.first) as usize, span.end.min((at / SLOT + 1) * SLOT));
            self.taken.resize(self.taken.len().max(slot + 1), 0);
            let part = work.min(end - at).min(self.capacity - self.taken[slot]);
            self.taken[slot] += part;
            work -= part;
            at = if work == 0 { at + part } else { end };
        }
        (at, work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;
    const START: Nanos = 1000 * MS;

    #[test]
    fn work_beyond_the_cores_waits_and_one_thread_never_gets_two() {
        let mut cores = Calendar::new(2);
        assert_eq!(
            [MS, MS, MS, MS, MS].map(|work| cores.book(START, work) - START),
            [MS, MS, 2 * MS, 2 * MS, 3 * MS]
        );
    }

    #[test]
    fn a_late_booking_gets_the_gaps_that_others_left() {
        let mut card = Calendar::new(1);
        card.book(START + MS, MS);
        assert_eq!(card.book(START, MS / 2), START + MS / 2);
        assert_eq!(card.glean(START..START + 2 * MS, MS / 4), MS / 4);
        assert_eq!(card.glean(START..START + 2 * MS, MS), MS / 4);
        assert_eq!(card.book(START, MS), START + 3 * MS);
    }
}
