//! When a source's flights move to its newest plan: make before break.
//!
//! Frames wait at every node that lacks their plan's topology, and a topology spreads far more slowly than a flight.
//! So flights keep to the last plan under the old one for a moment. A heavy stream's do so at any change, as a node that must
//! wait for a lost plan to come again has no room for all that arrives meanwhile.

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
/// From so many generations a second, a stream is heavy.
const HEAVY: u64 = 1000;
/// Its lead covers a plan's flood and one retransmission. In a small mesh a copy is seldom lost, so each node adds a part.
const HEAVY_LEAD: (Duration, Duration) = (Duration::from_millis(120), Duration::from_micros(400));

/// Plans that have been signed and sent out.
pub struct Rota {
    pub dealer: Dealer,
    pub room: Room,
    pub largest_flight: usize,
    pub leeway: Leeway,
    /// Whether its flights get round a failure by themselves, so that the next rota need not hurry.
    pub has_detours: bool,
}

#[derive(Default)]
pub struct Changeover {
    /// What the last rota was signed under.
    last: Option<(Epoch, Mesh)>,
    has_detours: bool,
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
            (Some(_), None) if self.has_detours && is_heavy(mesh, source) => {
                now + HEAVY_LEAD.0.min(HEAVY_LEAD.1 * mesh.nodes.len() as u32)
            }
            _ => now,
        };
        self.has_detours = rota.has_detours;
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

fn is_heavy(mesh: &Mesh, source: NodeId) -> bool {
    mesh.streams.values().any(|it| it.sources.contains(&source) && mesh.generations(it).0 >= HEAVY)
}

#[cfg(test)]
mod tests {
    use rankcast_plan::Turn;
    use rankcast_topology::Sample;

    use super::*;

    /// How long flights keep to a rota after the next has been signed, in a mesh of 300 nodes.
    fn lead(rate: u32, has_detours: bool) -> Duration {
        let sample = Sample::new().stream("s", &["r"]);
        let mut sample = (0..300).fold(sample, |sample, at| sample.receiver(&format!("x{at}"), &["r"]));
        sample.draft.streams[0].rate = rate;
        let (mesh, mut changeover, now) = (sample.mesh(), Changeover::default(), Time(1));
        let offer = |changeover: &mut Changeover| {
            let dealer = Dealer::new(vec![(mesh.hash(), Turn::ONLY)]).unwrap();
            let (room, leeway) = Default::default();
            let rota = Rota { dealer, room, largest_flight: 1, leeway, has_detours };
            changeover.offer(rota, (mesh.node_named("s").unwrap(), 1), &mesh, now);
        };
        offer(&mut changeover);
        assert!(changeover.take(now).is_some(), "the first has nothing to wait for");
        offer(&mut changeover);
        changeover.deadline().unwrap().since(now)
    }

    #[test]
    fn a_heavy_streams_plan_gets_a_lead_only_while_detours_can_carry_its_flights() {
        assert_eq!(lead(2000, true), HEAVY_LEAD.0);
        assert_eq!([lead(2000, false), lead(200, true)], [Duration::ZERO; 2]);
    }
}
