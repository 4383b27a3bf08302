//! The part of a slot's loss that the node's own drops can explain.

use rankcast_wire::LinkHealth;

/// A drop excuses loss for one to two times this many of the window's judgements, so for a second at least.
/// That lets its gap be reached in a queue. Judgements are counted, and not time, as the gap shows only once
/// the thread runs and more datagrams come.
const JUDGEMENTS: u8 = 10;

/// A place in [`crate::Gate::excusable`]'s running total.
pub(super) struct Excuse {
    /// Up to here, it has been used or has lapsed.
    spent: u64,
    /// Up to here, it lapses next.
    lapsing: u64,
    judgements: u8,
}

impl Excuse {
    pub(super) fn new(spent: u64) -> Self {
        Self { spent, lapsing: spent, judgements: 0 }
    }

    /// Counts a judgement.
    pub(super) fn age(&mut self, excusable: u64) {
        self.judgements += 1;
        if self.judgements == JUDGEMENTS {
            *self = Self { spent: self.spent.max(self.lapsing), lapsing: excusable, judgements: 0 };
        }
    }

    /// Takes what is excused out of newly found loss.
    pub(super) fn deduct(&mut self, excusable: u64, found: &mut LinkHealth) {
        let excused = found.lost.min(excusable - self.spent);
        self.spent += excused;
        found.lost -= excused;
        found.loss_runs = found.loss_runs.min(found.lost);
    }
}
