//! Epochs, and places in the log.
//!
//! From its high bits down, an epoch counts the operators' restarts of the log, their takeovers, and
//! a source's own starts. So no number of starts lets a source outbid the standby that replaced it.

use rankcast_topology::NodeId;
use rankcast_wire::Epoch;
use serde::{Deserialize, Serialize};

const ERA_SHIFT: u32 = 48;
const TAKEOVER_SHIFT: u32 = 28;

/// The era that an epoch belongs to.
pub fn era(epoch: Epoch) -> u16 {
    (epoch >> ERA_SHIFT) as u16
}

fn takeovers(epoch: Epoch) -> u64 {
    (epoch % (1 << ERA_SHIFT)) >> TAKEOVER_SHIFT
}

/// The highest epoch that a keeper has heard of. It refuses lower ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: Epoch,
    /// Whose epoch it is, and so which source is active.
    pub source: Option<NodeId>,
}

impl Fence {
    /// The epoch to claim next in `in_era`, after one that was `claimed` before. Disks that were lost or put back may
    /// have left the later of the two with fewer takeovers.
    pub fn successor(self, claimed: Epoch, in_era: u16, takeover: bool) -> Epoch {
        let floor =
            u64::from(in_era) << ERA_SHIFT | takeovers(self.epoch).max(takeovers(claimed)) << TAKEOVER_SHIFT;
        self.epoch.max(claimed).max(floor).saturating_add(if takeover { 1 << TAKEOVER_SHIFT } else { 1 })
    }

    /// Whether a claim may pass. A new era does not undo a takeover that its claimant missed.
    pub fn yields_to(self, claim: Epoch) -> bool {
        claim > self.epoch && takeovers(claim) >= takeovers(self.epoch)
    }

    /// Whether any source has claimed an epoch in this era.
    pub fn reached(self, in_era: u16) -> bool {
        self.epoch > u64::from(in_era) << ERA_SHIFT
    }
}

/// Names an entry, and with it all before it. Of two logs, the one with the higher tip is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    /// The first entry has index 1.
    pub index: u64,
}
