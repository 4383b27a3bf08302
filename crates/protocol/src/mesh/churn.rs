//! Tells a few faults from a mesh in which links fail all over.
//!
//! That is nearly always a lack of processors, which no plan mends, and to which each plan adds.

use std::time::Duration;

use rankcast_topology::NodeId;
use rankcast_wire::Time;

/// How long a fault counts. Links to a dead receiver are found down within this time, and all others sooner.
const MEMORY: Duration = Duration::from_secs(3);
/// So many faults at once put no plan off: a site that loses its power has no more relays.
const FEW: usize = 8;
/// Each further one spaces plans out by this much more, up to the [`MEMORY`].
const EACH: Duration = Duration::from_millis(200);

/// The links that have lately failed, less any that shares a node with an earlier one. So all the links of one relay
/// count once, and so does all that one liar says.
#[derive(Default)]
pub struct Churn {
    /// Each with its last sign.
    faults: Vec<(Time, [NodeId; 2])>,
}

impl Churn {
    /// A link between these nodes has failed.
    pub fn note(&mut self, ends: [NodeId; 2], now: Time) {
        self.forget(now);
        match self.faults.iter_mut().find(|(_, known)| ends.iter().any(|end| known.contains(end))) {
            Some((at, _)) => *at = now,
            None => self.faults.push((now, ends)),
        }
    }

    /// The least time between two plans.
    pub fn spacing(&mut self, now: Time) -> Duration {
        self.forget(now);
        MEMORY.min(EACH * self.faults.len().saturating_sub(FEW) as u32)
    }

    fn forget(&mut self, now: Time) {
        self.faults.retain(|&(at, _)| now.since(at) < MEMORY);
    }
}
