//! What tells two histories of a stream apart. A number alone cannot, once disks or memory have gone back in time.

use rankcast_topology::Format;
use serde::{Deserialize, Serialize};

use crate::{Epoch, GenerationInfo, Seq, encode};

/// A hash of a stream's flights up to one, or 0 where that is not known. Histories are only ever compared for equality.
pub type History = u64;

/// The bits that release 0.4.0 takes for the hash. It reads the others as a time and a count, and finds a fork where
/// those rise, so at format 4 they stay 0. These are never all 0 in a flight's history.
const LOW_BITS: History = (1 << 22) - 1;

/// Whether two histories are known to differ.
pub fn conflict(one: History, other: History) -> bool {
    one != other && one != 0 && other != 0
}

/// The history in a saved position, or 0. After a gap, release 0.4.0 gave subscribers a time with no hash.
pub fn saved_history(saved: History) -> History {
    if saved & LOW_BITS == 0 { 0 } else { saved }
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
    pub fn new(
        before: History,
        epoch: Epoch,
        first: Seq,
        generations: &[GenerationInfo],
        format: Format,
    ) -> Self {
        let hash = blake3::hash(&encode(&(before, epoch, first, generations)));
        let hash = History::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        let hash = if format >= Format::Five { hash } else { hash & LOW_BITS };
        Self { before, after: hash | History::from(hash & LOW_BITS == 0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(first: History, format: Format) -> Vec<History> {
        let next = |&before: &History| Some(Lineage::new(before, 1, 1, &[], format).after);
        std::iter::successors(Some(first), next).take(200).collect()
    }

    /// What a receiver of release 0.4.0 finds, for a subscriber that came to a flight by a gap and a later head.
    fn old_receiver_sees_a_fork(flight: History, head: History) -> bool {
        let (time, branch) = (|history| history >> 30, |history| (history >> 22) as u8);
        let lead = branch(flight).wrapping_sub(branch(head));
        (head >> 22 != 0 && time(flight) > time(head))
            || (branch(flight) != 0 && branch(head) != 0 && (1..=8).contains(&lead))
    }

    #[test]
    #[should_panic(expected = "known bug: at format 4 a history has 22 bits")]
    fn no_two_forks_of_a_log_have_one_history() {
        let are_distinct = |format| {
            let forks = (1..=10_000).map(|epoch| Lineage::new(1, epoch, 1, &[], format).after);
            std::collections::BTreeSet::from_iter(forks).len() == 10_000
        };
        assert!(are_distinct(Format::Five));
        assert!(are_distinct(Format::Four), "known bug: at format 4 a history has 22 bits");
    }

    #[test]
    fn at_format_four_no_history_looks_like_a_fork_to_an_old_receiver() {
        let written_by_an_old_source = 7_200_000_000 << 30 | 3 << 22 | 12_345;
        for first in [0, written_by_an_old_source] {
            let histories = chain(first, Format::Four);
            for (at, &flight) in histories.iter().enumerate() {
                assert!(histories[at..].iter().all(|&head| !old_receiver_sees_a_fork(flight, head)));
            }
        }
    }

    #[test]
    fn from_format_five_every_bit_is_hash() {
        let histories = chain(1, Format::Five);
        assert_eq!(histories.iter().fold(0, |any, history| any | history), History::MAX);
        assert!(histories.iter().all(|&history| saved_history(history) == history));
    }

    #[test]
    fn a_saved_time_with_no_hash_is_no_history() {
        assert_eq!(saved_history(7_200_000_000 << 30 | 3 << 22), 0);
    }
}
