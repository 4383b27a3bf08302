//! What tells two histories of a stream apart. A number alone cannot, once disks or memory have gone back in time.

use serde::{Deserialize, Serialize};

use crate::{Epoch, GenerationInfo, Seq, encode};

/// A hash of a stream's flights up to one, or 0 where that is not known. Histories are only ever compared for equality,
/// whole or by their [`Branch`].
pub type History = u64;

/// The bits that release 0.4.0 gave to the hash, in positions that users may have saved. They are never all 0 in a flight's history.
const LOW_BITS: History = (1 << 22) - 1;

/// A history's top bits. From topology format 7, all the flights that one run of a source writes in one epoch have the same.
/// So the log can remember them for good, and tell a position from a log that was put back, even once its batch has expired.
pub type Branch = u32;

const BRANCH_SHIFT: u32 = 40;

/// The branch of a history.
pub fn branch(history: History) -> Branch {
    (history >> BRANCH_SHIFT) as Branch
}

/// Stands for the hash in a history of which only the branch is known. Release 0.6.0 reads that as no history.
const NO_HASH: History = (1 << BRANCH_SHIFT) - 1 - LOW_BITS;

/// The history of a position that has passed over expired batches, whose hashes nobody keeps.
pub fn only_branch(branch: Branch) -> History {
    History::from(branch) << BRANCH_SHIFT | NO_HASH
}

fn is_only_branch(history: History) -> bool {
    history == only_branch(branch(history))
}

/// The history if it has a hash, or else 0.
pub fn hashed_history(history: History) -> History {
    if is_only_branch(history) { 0 } else { history }
}

/// Whether two histories are known to differ.
pub fn conflict(one: History, other: History) -> bool {
    let by_branch = is_only_branch(one) || is_only_branch(other);
    one != 0 && other != 0 && if by_branch { branch(one) != branch(other) } else { one != other }
}

/// The history in a saved position, or 0. After a gap, release 0.4.0 gave subscribers a time with no hash.
pub fn saved_history(saved: History) -> History {
    if saved & LOW_BITS == 0 && !is_only_branch(saved) { 0 } else { saved }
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
    /// For a flight that an epoch numbers from `first`.
    pub fn new(before: History, epoch: Epoch, first: Seq, generations: &[GenerationInfo]) -> Self {
        let hash = blake3::hash(&encode(&(before, epoch, first, generations)));
        let hash = History::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        Self { before, after: hash | History::from(hash & LOW_BITS == 0) }
    }

    /// The same on the [`Branch`] of a source's run and epoch.
    pub fn on_branch(self, run: u64, epoch: Epoch) -> Self {
        let hash = blake3::hash(&encode(&(run, epoch)));
        let branch = History::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) << BRANCH_SHIFT;
        Self { after: self.after & ((1 << BRANCH_SHIFT) - 1) | branch, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_forks_of_a_log_have_one_history() {
        let forks = (1..=10_000).map(|epoch| Lineage::new(1, epoch, 1, &[]).after);
        assert_eq!(std::collections::BTreeSet::from_iter(forks).len(), 10_000);
    }

    #[test]
    fn every_bit_is_hash() {
        let next = |&before: &History| Some(Lineage::new(before, 1, 1, &[]).after);
        let histories = Vec::from_iter(std::iter::successors(Some(1), next).take(200));
        assert_eq!(histories.iter().fold(0, |any, history| any | history), History::MAX);
        assert!(histories.iter().all(|&history| saved_history(history) == history));
    }

    #[test]
    fn a_branch_alone_conflicts_only_with_other_branches() {
        let [own, other] = [1, 2].map(|run| Lineage::new(1, 1, 1, &[]).on_branch(run, 1).after);
        let alone = saved_history(only_branch(branch(own)));
        assert_eq!([own, alone, 0, other].map(|it| conflict(alone, it)), [false, false, false, true]);
        assert!(conflict(own, own ^ 2) && hashed_history(alone) == 0);
    }

    #[test]
    fn a_saved_time_with_no_hash_is_no_history() {
        assert_eq!(saved_history(7_200_000_000 << 30 | 3 << 22), 0);
    }
}
