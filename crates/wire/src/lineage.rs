//! What tells two histories of a stream apart. A number alone cannot, once disks or memory have gone back in time.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Hashed, Seq, encode};

/// Stands for a stream's flights up to one. It is 0 where that is not known.
///
/// Its low bits are a hash of them. The rest say when the last was made, and never fall from one flight to the next.
pub type History = u64;

/// Only accidents make two histories, and their times must be the same too for the hash to matter.
const HASH_BITS: u32 = 28;
/// No log is put back and written again within a sixteenth of a second, and the other bits count those until 2106.
const TICK_US: u64 = 62_500;

/// Whether two histories are known to differ.
pub fn conflict(one: History, other: History) -> bool {
    one != other && one != 0 && other != 0
}

/// Stands for any history that leads up to this one. It is the time alone, since no flight's hash is 0.
pub fn up_to(history: History) -> History {
    history >> HASH_BITS << HASH_BITS
}

/// Whether the log's history is known not to be a subscriber's, which may come from [`up_to`]. There a wrong clock can
/// hide that, but not feign it.
pub fn contradicts(log: History, subscriber: History) -> bool {
    if subscriber == up_to(subscriber) {
        subscriber != 0 && up_to(log) > subscriber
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
    pub fn new(before: History, epoch: Epoch, first: Seq, batches: &[Hashed], wall: u64) -> Self {
        let infos: Vec<_> = batches.iter().map(Hashed::info).collect();
        let hash = blake3::hash(&encode(&(before, epoch, first, infos)));
        let hash = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])) % (1 << HASH_BITS);
        let time = (wall / TICK_US).clamp(before >> HASH_BITS, History::MAX >> HASH_BITS);
        Self { before, after: time << HASH_BITS | hash.max(1) }
    }
}
