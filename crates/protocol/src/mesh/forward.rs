//! Which progress a relay passes on. Whatever it passes on is charged to its own links at the next
//! hop, so it must not carry anybody's flood.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{Hash, LinkId, Mesh, NodeId, Rejected, Role, Signable, Signed, Verified};
use rankcast_wire::{Budget, Identity, Time};
use serde::{Deserialize, Serialize};

use super::{
    calls::Newest,
    gossip::work,
    progress::{MAX_BYTES, Progress},
};

/// An honest node sends five at most in a second, and they are seldom large.
const WORK_PER_SECOND: f64 = 6.0;
const WORK_BURST: u64 = 30;
/// How long a number is remembered, in case its node has lost both its disk and its clock.
const MEMORY: Duration = Duration::from_secs(60);
/// The share of a capped link that copies by a detour may fill. They go ahead of repairs and among first copies, and
/// this is half of the least that plans leave free.
const DETOUR_SHARE: f64 = 0.05;
/// That share is counted in pieces of this many bytes, which is well below the smallest word.
const PIECE: usize = 32;
/// What may go at once: the largest word.
const DETOUR_BURST: u64 = (MAX_BYTES / PIECE) as u64;

/// The way that a word's first relay chose for its copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Detour {
    pub author: NodeId,
    pub monitor: NodeId,
    pub word: Hash,
    pub links: Vec<LinkId>,
}

impl Signable for Detour {
    const CONTEXT: &'static str = "rankcast detour 1";
}

impl Detour {
    /// A signature, a hash, and ids of up to five bytes.
    pub fn most_bytes(mesh: &Mesh) -> usize {
        128 + 5 * mesh.nodes.len()
    }

    /// The word's own node or a neighbour of it, if that sent it by `link` and then `onward`.
    pub fn author(
        signed: Signed<Self>,
        mesh: &Mesh,
        (monitor, word): (NodeId, &Verified<Progress>),
        (link, onward): (LinkId, &[LinkId]),
    ) -> Option<NodeId> {
        let entitled = |detour: &Self| {
            let mut first = mesh.neighbours(word.node).iter().map(|far| far.node).chain([word.node]);
            first.any(|node| node == detour.author)
                && (detour.monitor, detour.word) == (monitor, word.signed().hash())
                && detour.links.strip_suffix(onward).is_some_and(|crossed| crossed.last() == Some(&link))
        };
        let detour = signed.verify(|detour| mesh.key(detour.author).filter(|_| entitled(detour)));
        Some(detour.ok()?.author)
    }
}

/// A relay passes each word on once by each of these.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    Shortest,
    /// Whichever detour comes first. Its signature is not checked.
    Detour,
    /// The detour that this relay signed.
    SignedBy(NodeId),
}

struct Passed {
    newest: Newest,
    at: Time,
    turn: u64,
    budget: Budget,
}

#[derive(Default)]
pub struct Forwarder {
    /// The newest progress of each node, on its way to each monitor, by each way.
    passed: BTreeMap<(NodeId, NodeId, Way), Passed>,
    /// What is left for detours on each capped link.
    room: BTreeMap<LinkId, Budget>,
}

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
        (monitor, way): (NodeId, Way),
        progress: &Verified<Progress>,
        now: Time,
    ) -> Result<Verdict, Rejected> {
        mesh.nodes.get(&monitor).filter(|node| node.role == Role::Monitor).ok_or(Rejected::Malformed)?;
        let budget = Budget::new(WORK_PER_SECOND, WORK_BURST);
        let fresh = Passed { newest: Newest::default(), at: now, turn: progress.number.1, budget };
        let passed = self.passed.entry((progress.node, monitor, way)).or_insert(fresh);
        if now.since(passed.at) >= MEMORY {
            passed.newest = Newest::default();
        }
        if !passed.newest.take(progress, monitor) {
            return Ok(Verdict::Old);
        }
        passed.at = now;
        if !passed.budget.take(now, work(progress.signed().size())) {
            return Ok(Verdict::Excess);
        }
        passed.turn = passed.turn.wrapping_add(1);
        Ok(Verdict::Pass { node: progress.node, turn: passed.turn })
    }

    /// Whether a copy of `bytes` may take a detour over a link.
    pub fn take_room(&mut self, me: &Identity, link: LinkId, bytes: usize, now: Time) -> bool {
        let capacity = me.mesh.links.get(&link).and_then(|link| link.seen_from(me.node)?.0.capacity);
        capacity.is_none_or(|bits| {
            let fresh = Budget::new(DETOUR_SHARE * bits as f64 / (8 * PIECE) as f64, DETOUR_BURST);
            self.room.entry(link).or_insert(fresh).take(now, bytes.div_ceil(PIECE) as u64)
        })
    }

    /// Forgets the numbers of keys that the topology no longer lists.
    pub fn set_mesh(&mut self, before: &Mesh, mesh: &Mesh) {
        self.room.clear();
        self.passed.retain(|&(node, monitor, _), _| {
            mesh.key(node) == before.key(node) && mesh.key(monitor).is_some()
        });
    }
}
