//! Plans, topologies and proofs grow with the mesh, and would hold up the commands on a narrow line for many seconds. An
//! `addressed_only` receiver needs none of them to deliver, so its links carry them last. See journal/addressed-only.md.

use rankcast_topology::{Link, LinkId, Role, Topology};
use rankcast_wire::{
    Action, Carriage, Outbox, Topic,
    flow::{Priority, Room},
};

/// Longer gossip takes more than a datagram.
const LONG_BYTES: usize = 1200;
/// A proof of 60 KB takes 50 ms of a line with this many bits a second.
const NARROW_BITS: u64 = 10_000_000;

/// The priority of long messages on a link.
pub fn priority(topology: &Topology, link: LinkId) -> Priority {
    let mut ends = topology.links.get(&link).into_iter().flat_map(|link| &link.ends);
    if ends.any(|end| topology.addressed_only(end.node).is_some()) {
        Priority::Backlog
    } else {
        Priority::Control
    }
}

/// The priority of a proof that a neighbour has asked for. No receiver needs one to deliver.
pub fn priority_of_proof(topology: &Topology, link: LinkId) -> Priority {
    let is_narrow = |link: &Link| {
        link.ends.iter().any(|end| end.capacity.is_some_and(|bits| bits < NARROW_BITS))
            && link
                .ends
                .iter()
                .any(|end| topology.nodes.get(&end.node).is_some_and(|it| it.role == Role::Receiver))
    };
    if topology.links.get(&link).is_some_and(is_narrow) { Priority::Backlog } else { Priority::Control }
}

/// Gives [`priority`] to the long gossip among some actions.
pub fn defer(actions: &mut [Action], topology: &Topology) {
    for action in actions {
        if let Action::Message {
            link,
            topic: Topic::Gossip,
            bytes,
            carriage: Carriage::Reliable,
            priority: of,
            ..
        } = action
            && bytes.len() > LONG_BYTES
        {
            *of = priority(topology, *link).max(*of);
        }
    }
}

/// Whether what was deferred may still be waiting for a link. Another copy would then only queue behind it.
pub fn is_waiting(topology: &Topology, link: LinkId, out: &Outbox) -> bool {
    priority(topology, link) == Priority::Backlog && matches!(out.room(link, Priority::Backlog), Room::At(_))
}
