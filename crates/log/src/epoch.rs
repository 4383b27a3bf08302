//! Epochs, and places in the log.
//!
//! An epoch's high bits are its era, and the rest count claims.

use rankcast_topology::NodeId;
use rankcast_wire::{Epoch, charter::EPOCH_ERA_SHIFT};
use serde::{Deserialize, Serialize};

/// The era that an epoch belongs to.
pub fn era(epoch: Epoch) -> u16 {
    (epoch >> EPOCH_ERA_SHIFT) as u16
}

/// Above every epoch of earlier eras, and below every epoch of this one.
pub fn era_floor(era: u16) -> Epoch {
    u64::from(era) << EPOCH_ERA_SHIFT
}

/// The highest epoch that a keeper has heard of. It refuses lower ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    /// Whose epoch it is.
    pub source: Option<NodeId>,
}

/// Names an entry, and with it all before it. Of two logs, the one with the higher tip is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    /// The first entry has index 1.
    pub index: u64,
}
