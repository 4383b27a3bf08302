//! When a source's flights move to its newest plan: make before break.
//!
//! Frames wait at every node that lacks their plan's topology, and a topology spreads far more slowly than a flight.
//! So flights keep to the last plan under the old one for a moment.

use std::time::Duration;

use rankcast_plan::{Dealer, Leeway, Room};
use rankcast_topology::{Mesh, NodeId, Role};
use rankcast_wire::{Epoch, Time};

use crate::keeps_sessions;

/// A topology crosses the full grid in about half of this. Nodes expect their feeds by the newest plan, and charge a
/// link that owes one for over twice as long.
const LEAD: Duration = Duration::from_millis(300);
/// What each node adds to the time that a topology needs, since every hop verifies all of it.
const SPREAD: Duration = Duration::from_micros(150);

/// Plans that have been signed and sent out.
pub struct Rota {
    pub dealer: Dealer,
    pub room: Room,
    pub largest_flight: usize,
    pub leeway: Leeway,
}

#[derive(Default)]
pub struct Changeover {
    /// What the last rota was signed under.
    last: Option<(Epoch, Mesh)>,
    next: Option<(Time, Rota)>,
}

impl Changeover {
    /// Takes a rota that `source` has just signed. It replaces one that still waits, and waits no longer than that would.
    pub fn offer(&mut self, rota: Rota, (source, epoch): (NodeId, Epoch), mesh: &Mesh, now: Time) {
        let terms = |mesh: &Mesh| (mesh.code, mesh.format, mesh.key(source));
        let last = self.last.replace((epoch, mesh.clone()));
        let due = match (last.filter(|(then, old)| *then == epoch && terms(old) == terms(mesh)), &self.next) {
            (Some(_), Some((due, _))) => *due,
            (Some((_, old)), None) if old.hash() != mesh.hash() => now + lead(&old, mesh),
            _ => now,
        };
        self.next = Some((due, rota));
    }

    /// The rota for flights from now on, if that has changed.
    pub fn take(&mut self, now: Time) -> Option<Rota> {
        self.next.take_if(|(due, _)| *due <= now).map(|(_, rota)| rota)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next.as_ref().map(|&(due, _)| due)
    }
}

/// A relay whose sessions end with its key has no part in the old plan, so whoever hangs on it alone waits. Then the lead
/// has no slack.
fn lead(old: &Mesh, new: &Mesh) -> Duration {
    let mut relays = old.nodes.iter().filter(|(_, node)| node.role == Role::Relay);
    let is_cut = relays
        .any(|(&id, node)| new.key(id).is_some_and(|key| key != node.key) && !keeps_sessions(old, new, id));
    if is_cut { LEAD.min(SPREAD * new.nodes.len() as u32) } else { LEAD }
}
