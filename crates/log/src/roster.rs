//! Which keepers last held the log. Versions may follow each other on one side of a split, and each is a safe step only
//! from keepers that have taken the one before.

use std::collections::BTreeSet;

use rankcast_topology::NodeId;
use serde::{Deserialize, Serialize};

/// A stream's keepers in one version of the topology. The default stands for none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub version: u64,
    pub era: u16,
    pub keepers: BTreeSet<NodeId>,
    /// Those that a later version has dropped. Its keepers may have taken the log on, unknown to those here.
    pub dropped: BTreeSet<NodeId>,
}

impl Roster {
    /// Keeps the later of the two.
    pub fn join(&mut self, other: &Self) {
        let (ours, theirs) = ((self.version, &self.keepers), (other.version, &other.keepers));
        if ours == theirs {
            self.dropped.extend(&other.dropped);
        } else if ours < theirs {
            *self = other.clone();
        }
    }

    /// Notes whom another version drops.
    pub fn follow(&mut self, other: &Self) {
        if other.version > self.version {
            self.dropped.extend(self.keepers.difference(&other.keepers));
        }
    }

    /// Whether the other is a later and longer list of the same era.
    pub fn is_outgrown_by(&self, other: &Self) -> bool {
        (1..other.keepers.len()).contains(&self.keepers.len())
            && self.era == other.era
            && self.version < other.version
    }

    /// Whether these are a majority of its keepers, and have been keepers ever since.
    pub fn is_covered_by(&self, others: impl IntoIterator<Item = NodeId>) -> bool {
        let stayed = |keeper: &NodeId| self.keepers.contains(keeper) && !self.dropped.contains(keeper);
        2 * others.into_iter().filter(stayed).count() >= self.keepers.len()
    }
}
