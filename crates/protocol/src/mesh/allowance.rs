//! What each node may add to an event log.

use std::collections::BTreeMap;

use rankcast_topology::NodeId;
use rankcast_wire::{Budget, Event, LinkFault, Time};

use super::board::Direction;

/// A liar can make an honest node repeat one kind of event, which must leave room for its others.
const OF_A_KIND: (f64, u64) = (0.2, 40);
const OF_A_NODE: (f64, u64) = (0.5, 100);
/// A link that keeps failing is held down for twice as long each time, so an honest node reports it eight times in
/// a row at most, and then less than once a minute.
const OF_A_FAULT: (f64, u64) = (1.0 / 60.0, 8);

struct Allowance {
    all: Budget,
    /// Only kinds that were logged lately, so `all` bounds their number.
    kinds: BTreeMap<String, Budget>,
}

#[derive(Default)]
pub struct Allowances {
    nodes: BTreeMap<NodeId, Allowance>,
    /// Each has its own, so that a node's flapping links cannot hide the death of another.
    faults: BTreeMap<(Direction, LinkFault), Budget>,
}

impl Allowances {
    /// Whether to log an event on a node's word.
    pub fn take(&mut self, node: NodeId, event: &Event, now: Time) -> bool {
        let fresh = || Allowance { all: Budget::new(OF_A_NODE.0, OF_A_NODE.1), kinds: BTreeMap::new() };
        let Allowance { all, kinds } = self.nodes.entry(node).or_insert_with(fresh);
        kinds.retain(|_, budget| !budget.has(now, OF_A_KIND.1));
        let of_its_kind = kinds.entry(kind(event).into()).or_insert(Budget::new(OF_A_KIND.0, OF_A_KIND.1));
        all.has(now, 1) && of_its_kind.take(now, 1) && all.take(now, 1)
    }

    /// Whether to log a link's fault.
    pub fn take_fault(&mut self, fault: (Direction, LinkFault), now: Time) -> bool {
        self.faults.entry(fault).or_insert(Budget::new(OF_A_FAULT.0, OF_A_FAULT.1)).take(now, 1)
    }
}

/// Events of one kind can stand in for each other when there is no room for all.
pub fn kind(event: &Event) -> &str {
    match event {
        Event::Alarm { kind, .. } => kind,
        Event::Refused { .. } => "refused",
        Event::Expired { .. } => "expired",
        Event::Voided { .. } => "voided",
        Event::Takeover { .. } => "takeover",
        Event::BadLink { .. } => "bad_link",
        Event::Unverifiable { .. } => "unverifiable",
        _ => "other",
    }
}
