//! Time that a stream clock may have lost behind slow nonces.
//!
//! A tie that is tighter than all before it shows a quicker way, or a stop of the whole log. Nothing tells which, so the
//! batches from before keep the age that the earlier ties gave them.

use std::time::Duration;

use crate::{Epoch, Time};

const MAX_SLIPS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Slip {
    /// The last stamp that may have come before it.
    after: (Epoch, Time),
    by: Duration,
}

/// One stream's slips, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Slips(Vec<Slip>);

impl Slips {
    /// The clock may have lost so much after this stamp of this epoch's writer.
    pub fn add(&mut self, epoch: Epoch, stamp: Time, by: Duration) {
        let slips = &mut self.0;
        let after = slips.iter().map(|slip| slip.after).fold((epoch, stamp), Ord::max);
        slips.push(Slip { after, by });
        if slips.len() > MAX_SLIPS {
            // Putting a slip later only raises ages. This one raises them by the least share.
            let dilution = |&at: &usize| {
                stamp.since(slips[at + 1].after.1).as_micros() / slips[at].by.as_millis().max(1)
            };
            let at = (0..MAX_SLIPS).max_by_key(dilution).unwrap_or_default();
            let moved = slips.remove(at);
            slips[at].by += moved.by;
        }
    }

    /// Another clock has started in this epoch, which after a restore may be one that was used before.
    pub fn restart(&mut self, epoch: Epoch) {
        self.0.retain(|slip| slip.after.0 < epoch);
    }

    /// What the clock may have lost since a stamp.
    pub fn since(&self, epoch: Epoch, stamp: Time) -> Duration {
        self.0.iter().rev().take_while(|slip| (epoch, stamp) <= slip.after).map(|slip| slip.by).sum()
    }

    /// All that it may have lost.
    pub fn total(&self) -> Duration {
        self.since(0, Time(0))
    }

    /// A stamp on the clock that has lost nothing, which is now ahead by the [total](Self::total).
    pub fn correct(&self, epoch: Epoch, stamp: Time) -> Time {
        stamp + (self.total() - self.since(epoch, stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_slips_makes_no_stamp_younger_and_no_later_one_older() {
        let (mut slips, by) = (Slips::default(), Duration::from_millis(50));
        let at = |second: u32| Time(u64::from(second) * 1_000_000);
        (0..40).for_each(|second| slips.add(1, at(second), by));
        assert_eq!((slips.0.len(), slips.total()), (MAX_SLIPS, 40 * by));
        assert!((0..40).all(|second| slips.since(1, at(second)) >= (40 - second) * by));
        assert_eq!(slips.correct(1, at(0)), at(0));
        assert_eq!(slips.correct(1, at(40)), at(40) + 40 * by);
        assert_eq!(slips.since(2, at(0)), Duration::ZERO);
    }
}
