//! What tells two histories of a stream apart. A number alone cannot, once disks or memory have gone back in time.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Hashed, Seq, encode};

/// Stands for a stream's flights up to one. It is 0 where that is not known.
pub type History = u64;

/// Whether two histories are known to differ.
pub fn conflict(one: History, other: History) -> bool {
    one != other && one != 0 && other != 0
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
    pub fn new(before: History, epoch: Epoch, first: Seq, batches: &[Hashed]) -> Self {
        let infos: Vec<_> = batches.iter().map(Hashed::info).collect();
        let hash = blake3::hash(&encode(&(before, epoch, first, infos)));
        let after = History::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        Self { before, after: after.max(1) }
    }
}
