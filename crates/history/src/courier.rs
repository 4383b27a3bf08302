//! A relay's part.

use std::collections::BTreeMap;

use rankcast_topology::{LinkId, Mesh, NodeId, Role};
use rankcast_wire::{Action, Budget, Carriage, Counter, Identity, Lane, Outbox, QUICK_BEAT, Topic, encode};

use crate::{
    Post,
    message::{Envelope, LEAST_ROOM, MOST_ROOM},
};

const TOKEN_BYTES: usize = 256;
/// How many of the largest answers a link may bring each second, and at once. That is twice what a monitor asks of a
/// receiver, and for other links several times the fullest stream.
const ANSWERS: u64 = 16;

/// Passes envelopes along their routes, each within its link's budget.
pub struct Courier {
    node: NodeId,
    mesh: Mesh,
    budgets: BTreeMap<LinkId, Budget>,
}

impl Courier {
    /// A relay's, for one stream.
    pub fn new(me: &Identity) -> Self {
        Self { node: me.node, mesh: me.mesh.clone(), budgets: BTreeMap::new() }
    }
}

impl Post for Courier {
    fn set_mesh(&mut self, mesh: &Mesh) {
        self.mesh = mesh.clone();
    }

    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        let (mesh, me) = (&self.mesh, self.node);
        let Some(far) = mesh.neighbour(me, link) else { return };
        let most =
            ANSWERS * (if far.role == Role::Receiver { LEAST_ROOM } else { MOST_ROOM } / TOKEN_BYTES) as u64;
        let budget = self.budgets.entry(link).or_insert(Budget::new(most as f64, most));
        if !budget.take(out.now, 1 + (bytes.len() / TOKEN_BYTES) as u64) {
            return out.count(Counter::Throttled, 1);
        }
        // A receiver could otherwise fill another's link.
        let ends_at_a_monitor = |route: &[LinkId]| {
            let mut ends =
                route.last().and_then(|last| mesh.links.get(last)).into_iter().flat_map(|link| &link.ends);
            ends.any(|end| mesh.nodes.get(&end.node).is_some_and(|node| node.role == Role::Monitor))
        };
        let envelope = Envelope::parse(link, bytes)
            .filter(|it| far.role != Role::Receiver || ends_at_a_monitor(&it.route));
        if envelope.and_then(|it| send(&Envelope { hop: it.hop + 1, ..it }, mesh, me, out)).is_none() {
            out.count(Counter::Malformed, 1);
        }
    }
}

/// Sends an envelope over the link that it is on, if that is `me`'s, and leads to a relay or is the last.
pub(crate) fn send(envelope: &Envelope, mesh: &Mesh, me: NodeId, out: &mut Outbox) -> Option<()> {
    let (&link, rest) = envelope.route.get(usize::from(envelope.hop)..)?.split_first()?;
    let far = mesh
        .neighbour(me, link)
        .filter(|far| (far.role == Role::Relay || rest.is_empty()) && !rest.contains(&link))?;
    let lane = if far.role == Role::Monitor { Lane::Mesh } else { Lane::Stream(envelope.stream) };
    let carriage = if far.role == Role::Receiver { Carriage::OnBeat(QUICK_BEAT) } else { Carriage::Soft };
    out.actions.push(Action::Message {
        priority: rankcast_wire::flow::Priority::of(Topic::History),
        link,
        lane,
        topic: Topic::History,
        bytes: encode(envelope),
        carriage,
    });
    Some(())
}
