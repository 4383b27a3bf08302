//! What tells two histories of a stream apart. A number alone cannot, once disks or memory have gone back in time.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Hashed, Seq, encode};

/// Stands for a stream's flights up to one. It is 0 where that is not known.
///
/// Its low bits are a hash of them, and the next are the last one's [`Branch`]. The rest say when that was made, and never
/// fall from one flight to the next.
pub type History = u64;

/// Counts the places where a log may have been put back, and goes from 255 to 1. It tells a fork from a loss with no clock.
pub type Branch = u8;
/// Counts wrap, so a larger lead is taken for a log that went a long way back.
const MAX_LEAD: Branch = 8;

/// Only accidents make two histories, and their times must be the same too for the hash to matter.
const HASH_BITS: u32 = 22;
const TIME_SHIFT: u32 = HASH_BITS + Branch::BITS;
/// No log is put back and written again within a quarter of a second, and the other bits count those until 2106.
const TICK_US: u64 = 250_000;

/// Whether two histories are known to differ.
pub fn conflict(one: History, other: History) -> bool {
    one != other && one != 0 && other != 0
}

/// Stands for any history that leads up to this one. It is the time and branch alone, since no flight's hash is 0.
pub fn along(history: History) -> History {
    history >> HASH_BITS << HASH_BITS
}

fn time(history: History) -> u64 {
    history >> TIME_SHIFT
}

fn branch(history: History) -> Branch {
    (history >> HASH_BITS) as Branch
}

/// The branch of the flights that follow `history`.
pub fn branch_after(history: History, may_be_put_back: bool) -> Branch {
    let old = branch(history);
    if old != 0 && !may_be_put_back { old } else { old % Branch::MAX + 1 }
}

/// Whether a log has begun more branches than another, and so cannot lead up to it.
fn is_later(log: Branch, other: Branch) -> bool {
    log != 0 && other != 0 && (1..=MAX_LEAD).contains(&log.wrapping_sub(other))
}

/// Whether the log's history is not a subscriber's, which may come from [`along`]. There a wrong clock
/// can hide that, but not feign it.
pub fn contradicts(log: History, subscriber: History) -> bool {
    if subscriber == along(subscriber) {
        (subscriber != 0 && time(log) > time(subscriber)) || is_later(branch(log), branch(subscriber))
    } else {
        conflict(log, subscriber)
    }
}

/// The history before a flight, and with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Up to the flight before.
    #[serde(with = "postcard::fixint::le")]
    pub before: History,
    /// Up to this flight.
    #[serde(with = "postcard::fixint::le")]
    pub after: History,
}

impl Lineage {
    /// For a flight that an epoch numbers from `first`, at this time on the wall clock.
    pub fn new(
        before: History,
        branch: Branch,
        epoch: Epoch,
        first: Seq,
        batches: &[Hashed],
        wall: u64,
    ) -> Self {
        let infos: Vec<_> = batches.iter().map(Hashed::info).collect();
        let hash = blake3::hash(&encode(&(before, epoch, first, infos)));
        let hash = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) % (1 << HASH_BITS);
        let made = (wall / TICK_US).clamp(time(before), time(History::MAX));
        Self { before, after: made << TIME_SHIFT | u64::from(branch) << HASH_BITS | hash.max(1) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_branch_is_told_from_the_one_that_it_left_and_no_earlier_one_is() {
        let next = |history| History::from(branch_after(history, true)) << HASH_BITS | 1;
        let histories =
            Vec::from_iter(std::iter::successors(Some(next(0)), |&last| Some(next(last))).take(600));
        for run in histories.windows(200) {
            assert!(contradicts(run[1], along(run[0])));
            assert!(run.iter().all(|&later| !contradicts(run[0], along(later))));
        }
    }
}
