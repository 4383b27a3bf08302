//! When a source's flights move to its newest plan: make before break.
//!
//! Frames wait at every node that lacks their plan's topology, and a topology spreads far more slowly than a flight.
//! So flights keep to the last plan under the old one for a moment.

use std::time::Duration;

use rankcast_plan::{BoundPlan, Dealer, Leeway};
use rankcast_topology::{Mesh, NodeId, Role};
use rankcast_wire::{Epoch, Time};

/// A topology crosses the full grid in about half of this. Nodes expect their feeds by the newest plan, and charge a
/// link that owes one for over twice as long.
const LEAD: Duration = Duration::from_millis(300);
/// What each node adds to the time that a topology needs, since every hop verifies all of it.
const SPREAD: Duration = Duration::from_micros(150);

/// Plans that have been signed and sent out.
pub struct Rota {
    pub dealer: Dealer,
    pub fill_permille: u16,
    pub largest_flight: usize,
    pub leeway: Leeway,
    pub plans: Vec<BoundPlan>,
}

#[derive(Default)]
pub struct Changeover {
    /// What the last rota was signed under.
    last: Option<(Epoch, Mesh)>,
    next: Option<(Time, Rota)>,
    /// The plans that flights follow now.
    current: Vec<BoundPlan>,
}

impl Changeover {
    /// Takes a rota that `source` has just signed. It replaces one that still waits, and waits no longer than that would.
    pub fn offer(&mut self, rota: Rota, (source, epoch): (NodeId, Epoch), mesh: &Mesh, now: Time) {
        let terms = |mesh: &Mesh| (mesh.code, mesh.format, mesh.key(source));
        let last = self.last.replace((epoch, mesh.clone()));
        let due = match (last.filter(|(then, old)| *then == epoch && terms(old) == terms(mesh)), &self.next) {
            (Some(_), Some((due, _))) => *due,
            (Some((_, old)), None) if old.hash() != mesh.hash() => now + lead(&self.current, mesh),
            _ => now,
        };
        self.next = Some((due, rota));
    }

    /// The rota for flights from now on, if that has changed.
    pub fn take(&mut self, now: Time) -> Option<Rota> {
        let (_, rota) = self.next.take_if(|(due, _)| *due <= now)?;
        self.current.clone_from(&rota.plans);
        Some(rota)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next.as_ref().map(|&(due, _)| due)
    }
}

/// A relay with a new key has no part in the old plans. Dormant feeds take flights round it, but whoever hangs on it alone
/// waits, and then the lead has no slack. A receiver signs nothing under a plan, and follows the old one with any key.
fn lead(old: &[BoundPlan], new: &Mesh) -> Duration {
    let serves = |BoundPlan { plan, mesh }: &BoundPlan| {
        let is_rekeyed = |node| new.key(node).is_some_and(|key| Some(key) != mesh.key(node));
        let mut signers = mesh.nodes.iter().filter(|(_, node)| node.role != Role::Receiver);
        !signers.any(|(&node, _)| is_rekeyed(node)) || plan.whole().reaches_all_without(is_rekeyed)
    };
    if old.iter().all(serves) { LEAD } else { LEAD.min(SPREAD * new.nodes.len() as u32) }
}
