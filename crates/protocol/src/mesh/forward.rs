//! Which progress a relay passes on. Whatever it passes on is charged to its own links at the next
//! hop, so it must not carry anybody's flood.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{Mesh, NodeId, Rejected, Role, Signed};
use rankcast_wire::{Budget, Time};

use super::{calls::Newest, gossip::work, progress::Progress};

/// An honest node sends five at most in a second, and they are seldom large.
const WORK_PER_SECOND: f64 = 6.0;
const WORK_BURST: u64 = 30;
/// How long a number is remembered, in case its node has lost both its disk and its clock.
const MEMORY: Duration = Duration::from_secs(60);

struct Passed {
    newest: Newest,
    at: Time,
    turn: u64,
    budget: Budget,
}

/// The newest progress of each node, on its way to each monitor, by the shortest way and by a detour.
#[derive(Default)]
pub struct Forwarder(BTreeMap<(NodeId, NodeId, bool), Passed>);

/// What to do with a node's true progress.
pub enum Verdict {
    /// Send it on. Each node has turns of its own, so that none always falls on the same link.
    Pass { node: NodeId, turn: u64 },
    /// It has been here before, which also ends any loop.
    Old,
    /// Its node has sent more than its share.
    Excess,
}

impl Forwarder {
    pub fn judge(
        &mut self,
        mesh: &Mesh,
        (monitor, by_detour): (NodeId, bool),
        signed: Signed<Progress>,
        now: Time,
    ) -> Result<Verdict, Rejected> {
        mesh.nodes.get(&monitor).filter(|node| node.role == Role::Monitor).ok_or(Rejected::Malformed)?;
        let progress = Progress::verify(signed, mesh)?;
        let budget = Budget::new(WORK_PER_SECOND, WORK_BURST);
        let fresh = Passed { newest: Newest::default(), at: now, turn: progress.number.1, budget };
        let passed = self.0.entry((progress.node, monitor, by_detour)).or_insert(fresh);
        if now.since(passed.at) >= MEMORY {
            passed.newest = Newest::default();
        }
        if !passed.newest.take(&progress, monitor) {
            return Ok(Verdict::Old);
        }
        passed.at = now;
        if !passed.budget.take(now, work(progress.signed().size())) {
            return Ok(Verdict::Excess);
        }
        passed.turn = passed.turn.wrapping_add(1);
        Ok(Verdict::Pass { node: progress.node, turn: passed.turn })
    }

    /// Forgets the numbers of keys that the topology no longer lists.
    pub fn set_mesh(&mut self, before: &Mesh, mesh: &Mesh) {
        self.0.retain(|&(node, monitor, _), _| {
            mesh.key(node) == before.key(node) && mesh.key(monitor).is_some()
        });
    }
}
