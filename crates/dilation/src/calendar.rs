//! How much of a machine's cores, or of its network card, is taken at each moment of virtual time.
//!
//! Threads run in no particular order, so a booking may be for a moment that others have long passed. It gets what they left.

use std::{
    ops::Range,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
};

use crate::Nanos;

/// Bookings within one slot do not delay each other, unless they overfill it.
const SLOT: Nanos = 50_000;
/// The slots that are remembered, which last a fifth of a second. An older one counts as full.
const SLOTS: usize = 4096;
/// A slot's word has what is taken of it in so many low bits, which suffice for 2,000 cores, and above them its lap.
const TAKEN_BITS: u32 = 27;

/// It holds only atomics, so processes can share one.
#[repr(C)]
pub struct Calendar {
    /// What one slot holds.
    capacity: AtomicI64,
    slots: [AtomicI64; SLOTS],
}

impl Calendar {
    /// For so many things at once.
    pub fn new(width: u32) -> Box<Self> {
        let calendar = Box::new(Self { capacity: 0.into(), slots: [const { AtomicI64::new(0) }; SLOTS] });
        calendar.set_width(width);
        calendar
    }

    pub fn set_width(&self, width: u32) {
        self.capacity.store((SLOT * Nanos::from(width)).min((1 << TAKEN_BITS) - 1), Relaxed);
    }

    /// Whether it has been given a width.
    pub fn is_open(&self) -> bool {
        self.capacity.load(Relaxed) > 0
    }

    /// Books `work` that can begin at `start` and cannot be shared out, and returns when it is done.
    pub fn book(&self, start: Nanos, work: Nanos) -> Nanos {
        self.take(start..Nanos::MAX, work).0
    }

    /// Books up to `work` from what is free within a span, and returns how much that was.
    pub fn glean(&self, span: Range<Nanos>, work: Nanos) -> Nanos {
        work - self.take(span, work).1
    }

    /// Returns how far it got, and the work that is left.
    fn take(&self, span: Range<Nanos>, mut work: Nanos) -> (Nanos, Nanos) {
        let mut at = span.start;
        while work > 0 && at < span.end {
            let end = span.end.min((at / SLOT + 1) * SLOT);
            let part = self.take_of(at / SLOT, work.min(end - at));
            work -= part;
            at = if work == 0 { at + part } else { end };
        }
        (at, work)
    }

    /// Takes as much of what is `wanted` as one slot has left.
    fn take_of(&self, slot: i64, wanted: Nanos) -> Nanos {
        let empty = (slot / SLOTS as i64) << TAKEN_BITS;
        let full = empty + self.capacity.load(Relaxed);
        let fill = |word: i64| (word < full).then(|| full.min(word.max(empty) + wanted));
        let before = self.slots[slot as usize % SLOTS].try_update(Relaxed, Relaxed, fill);
        before.map_or(0, |word| wanted.min(full - word.max(empty)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;
    const START: Nanos = 1000 * MS;

    #[test]
    fn work_beyond_the_cores_waits_and_one_thread_never_gets_two() {
        let cores = Calendar::new(2);
        assert_eq!(
            [MS, MS, MS, MS, MS].map(|work| cores.book(START, work) - START),
            [MS, MS, 2 * MS, 2 * MS, 3 * MS]
        );
    }

    #[test]
    fn a_late_booking_gets_the_gaps_that_others_left() {
        let card = Calendar::new(1);
        card.book(START + MS, MS);
        assert_eq!(card.book(START, MS / 2), START + MS / 2);
        assert_eq!(card.glean(START..START + 2 * MS, MS / 4), MS / 4);
        assert_eq!(card.glean(START..START + 2 * MS, MS), MS / 4);
        assert_eq!(card.book(START, MS), START + 3 * MS);
    }

    #[test]
    fn a_slot_is_free_again_in_the_next_lap_and_then_gone_for_the_last() {
        let (card, lap) = (Calendar::new(1), SLOT * SLOTS as Nanos);
        card.book(START, MS / 2);
        assert_eq!(card.book(START + lap, MS), START + lap + MS);
        assert_eq!(card.book(START, MS), START + 2 * MS);
    }
}
