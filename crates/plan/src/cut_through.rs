//! Where relays send a flight on in parts, ahead of their statement.
//!
//! Each part costs its own wake-ups, so only long paths do it. They can then have larger flights, which pay for that.
//! See journal/cut-through.md.

use rankcast_topology::Topology;

use crate::{Feed, Plan, Stage};

/// The parts of a full flight, at which as many hops can work at once.
pub(crate) const OVERLAP: usize = 3;
/// Shorter paths can have flights of eight as they are, and larger ones save no more than the wake-ups cost.
const LEAST_HOPS: usize = 9;

impl Stage {
    /// Whether its parent may send it packets ahead of their statement. It must be able to mix them as they come, and the
    /// link must have room for a flight to go twice.
    pub fn cuts_through(&self, topology: &Topology) -> bool {
        let is_roomy = |feed: &Feed| {
            let link = feed.link.and_then(|link| topology.links.get(&link));
            !feed.has_top_ups() && link.is_some_and(|link| link.ends.iter().all(|end| end.capacity.is_none()))
        };
        (topology.code.n()..Self::DECODE.into()).contains(&self.need.into())
            && Feed::usual(&self.feeds).map(is_roomy).eq([true])
    }
}

/// Whether a plan is long, and few of its hops would still hold whole flights. The source and its child always do.
pub(crate) fn pays(plan: &Plan, topology: &Topology) -> bool {
    let whole = 1 + plan.hops_where(|stage| !stage.cuts_through(topology));
    plan.hops() >= LEAST_HOPS.max(OVERLAP * whole)
}
