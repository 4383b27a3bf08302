//! A stream's recent plans, flooded from its source.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry},
    time::Duration,
};

use rankcast_carry::MissingPlan;
use rankcast_evidence::Proof;
use rankcast_plan::{BoundPlan, Plan, Turn};
use rankcast_topology::{Hash, LinkId, Mesh, Neighbour, NodeId, Role, Signed, StreamId};
use rankcast_wire::{Budget, Counter, Identity, Lane, Outbox, Time, Topic, decode, encode};
use serde::{Deserialize, Serialize};

use crate::{Note, Output};

/// Each has one number, and a plan for each of its turns.
const ROTAS_KEPT: usize = 4;
const TOPOLOGIES_KEPT: usize = 3;
/// Plans are read and sent on the delivery path, so a message counts once more for each of these.
const BYTES_PER_TOKEN: usize = 32 << 10;
/// What one link's plans may take until their topology comes, as nothing vouches for them yet. It holds a rota for a
/// thousand nodes, and a plan that did not fit is asked for when its frames come.
const EARLY_BYTES: usize = 512 << 10;
/// Frames overtake their plan on a busy link. For this long, a neighbour that asks for it will get the copy that is
/// on its way, and another would only lengthen the queue.
const ON_ITS_WAY: Duration = Duration::from_secs(3);

/// What neighbours say about plans.
#[derive(Serialize, Deserialize)]
pub enum Message {
    Plan(Signed<Plan>),
    Want(Hash),
}

pub struct Plans {
    node: NodeId,
    stream: StreamId,
    /// Newest first.
    meshes: VecDeque<Mesh>,
    /// Newest first.
    held: VecDeque<BoundPlan>,
    /// From each link, the latest rota's worth of plans for a topology that has not come yet.
    early: BTreeMap<LinkId, Vec<Signed<Plan>>>,
    budgets: BTreeMap<LinkId, Budget>,
    /// When each plan was lately sent over each link.
    sent: BTreeMap<(LinkId, Hash), Time>,
}

impl Plans {
    pub fn new(identity: &Identity, stream: StreamId) -> Self {
        Self {
            node: identity.node,
            stream,
            meshes: VecDeque::from([identity.mesh.clone()]),
            held: VecDeque::new(),
            early: BTreeMap::new(),
            budgets: BTreeMap::new(),
            sent: BTreeMap::new(),
        }
    }

    /// A held plan.
    pub fn get(&self, hash: Hash) -> Option<&BoundPlan> {
        self.held.iter().find(|held| held.plan.hash() == hash)
    }

    /// Passes on what the live path came upon: plans to ask for, and proofs for the mesh lane.
    pub fn follow_up(&mut self, missing: Vec<MissingPlan>, proofs: Vec<Proof>, out: &mut Output) {
        for MissingPlan { hash, link } in missing {
            if self.budget(link).take(out.io.now, 1) {
                out.io.send(link, Topic::Plan, &Message::Want(hash));
            }
        }
        for proof in proofs {
            let plan = proof.plan().and_then(|hash| self.get(hash)).cloned();
            out.notes.extend(plan.map(|plan| (Lane::Mesh, Note::Proof(Box::new((proof, plan))))));
        }
    }

    fn mesh(&self, hash: Hash) -> Option<&Mesh> {
        self.meshes.iter().find(|mesh| mesh.hash() == hash)
    }

    /// Keeps a plan, and passes it on if none is newer.
    pub fn add(&mut self, bound: BoundPlan, from: Option<LinkId>, out: &mut Outbox) {
        let at = self.held.partition_point(|held| held.plan.number > bound.plan.number);
        if at == 0 {
            let links = self.meshes[0].neighbours(self.node).iter().map(|neighbour| neighbour.link);
            let links = links.filter(|&link| Some(link) != from && self.feeds(link)).collect();
            self.send(links, &bound, out);
        }
        self.held.insert(at, bound);
        if let Some(oldest) = self.oldest_kept() {
            self.held.retain(|held| held.plan.number >= oldest);
        }
    }

    /// The number below which no plan is kept, once there is one.
    fn oldest_kept(&self) -> Option<(u64, u32)> {
        let numbers: BTreeSet<_> = self.held.iter().map(|held| held.plan.number).collect();
        numbers.into_iter().nth_back(ROTAS_KEPT - 1)
    }

    /// Returns a plan that is new here.
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) -> Option<BoundPlan> {
        if !self.budget(link).take(out.now, 1) {
            out.count(Counter::Throttled, 1);
            return None;
        }
        self.budget(link).charge(out.now, (bytes.len() / BYTES_PER_TOKEN) as u64);
        match decode(bytes) {
            Some(Message::Plan(signed)) => return self.offer(link, signed, out),
            Some(Message::Want(hash)) => {
                let bound = self.get(hash)?.clone();
                self.budget(link).charge(out.now, (bound.plan.signed().size() / BYTES_PER_TOKEN) as u64);
                self.send(vec![link], &bound, out);
            }
            None => out.count(Counter::Malformed, 1),
        }
        None
    }

    pub fn link(&mut self, link: LinkId, up: bool, out: &mut Outbox) {
        self.sent.retain(|&(other, _), _| other != link);
        // A source learns from this whether its keepers have forgotten an epoch.
        let to_source = |far: Neighbour| self.meshes[0].source_key(self.stream, far.node).is_some();
        if up && (self.feeds(link) || self.meshes[0].neighbour(self.node, link).is_some_and(to_source)) {
            let newest = self.held.iter().take_while(|held| held.plan.number == self.held[0].plan.number);
            newest.cloned().collect::<Vec<_>>().iter().for_each(|held| self.send(vec![link], held, out));
        }
    }

    /// Returns the plans that were waiting for this topology.
    pub fn set_mesh(&mut self, mesh: Mesh, out: &mut Outbox) -> Vec<BoundPlan> {
        self.meshes.push_front(mesh);
        self.meshes.truncate(TOPOLOGIES_KEPT);
        let early = std::mem::take(&mut self.early).into_iter();
        let early = early.flat_map(|(link, plans)| plans.into_iter().rev().map(move |signed| (link, signed)));
        early.filter_map(|(link, signed)| self.offer(link, signed, out)).collect()
    }

    fn offer(&mut self, link: LinkId, signed: Signed<Plan>, out: &mut Outbox) -> Option<BoundPlan> {
        if self.get(signed.hash()).is_some() {
            return None;
        }
        let Some(claimed) = signed.peek().ok().filter(|plan| plan.stream == self.stream) else {
            out.count(Counter::Malformed, 1);
            return None;
        };
        let crowded =
            self.held.iter().filter(|held| held.plan.number == claimed.number).count() >= Turn::MOST;
        if crowded || Some(claimed.number) < self.oldest_kept() {
            return None;
        }
        let Some(mesh) = self.mesh(claimed.topology).cloned() else {
            let early = self.early.entry(link).or_default();
            early.insert(0, signed);
            early.truncate(Turn::MOST);
            while early.iter().map(Signed::size).sum::<usize>() > EARLY_BYTES {
                early.pop();
            }
            return None;
        };
        // A key that the newest topology has dropped must not sign new plans under an older one.
        let current = |plan: &Plan| {
            let source = plan.stages[0].node;
            self.meshes[0].source_key(self.stream, source) == mesh.key(source)
        };
        let plan = Plan::verify(signed, &mesh).inspect_err(|_| out.count(Counter::Malformed, 1)).ok();
        let bound = BoundPlan { plan: plan.filter(|plan| current(plan))?, mesh };
        self.add(bound.clone(), Some(link), out);
        Some(bound)
    }

    fn send(&mut self, links: Vec<LinkId>, bound: &BoundPlan, out: &mut Outbox) {
        self.sent.retain(|_, &mut at| out.now.since(at) < ON_ITS_WAY);
        let mut message = None;
        for link in links {
            if let Entry::Vacant(unsent) = self.sent.entry((link, bound.plan.hash())) {
                unsent.insert(out.now);
                let message =
                    message.get_or_insert_with(|| encode(&Message::Plan(bound.plan.signed().clone())));
                out.send_bytes(link, Topic::Plan, message.clone());
            }
        }
    }

    /// Whether plans flow from this node over a link.
    fn feeds(&self, link: LinkId) -> bool {
        let mesh = &self.meshes[0];
        let forwards = mesh.nodes.get(&self.node).is_some_and(|node| node.role != Role::Receiver);
        let takes =
            |node, role| matches!(role, Role::Relay | Role::Receiver) && mesh.carries(node, self.stream);
        forwards && mesh.neighbour(self.node, link).is_some_and(|far| takes(far.node, far.role))
    }

    fn budget(&mut self, link: LinkId) -> &mut Budget {
        self.budgets.entry(link).or_insert(Budget::new(50.0, 100))
    }
}

#[cfg(test)]
mod tests {
    use rankcast_plan::{Conditions, Planner};
    use rankcast_topology::{Sample, Verified};

    use super::*;

    #[test]
    fn a_plan_that_is_on_its_way_is_not_sent_again() {
        let mesh = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh();
        let [source, node, receiver] = ["s", "r", "x"].map(|name| mesh.node_named(name).unwrap());
        let plan = Planner::new(&mesh).plan(StreamId(0), source, &Conditions::default()).plans.remove(0);
        let (plan, link) = (Verified::sign(plan, &Sample::key("s")), mesh.neighbours(receiver)[0].link);
        let want = encode(&Message::Want(plan.hash()));
        let me = Identity {
            node,
            key: Sample::key("r"),
            mesh: mesh.clone(),
            held_keys: Vec::new(),
            entropy: [0; 32],
        };
        let (mut plans, mut out) = (Plans::new(&me, StreamId(0)), Outbox::new(Lane::Stream(StreamId(0))));
        plans.add(BoundPlan { plan, mesh }, None, &mut out);
        plans.message(link, &want, &mut out);
        assert_eq!(out.actions.len(), 1);
        plans.link(link, true, &mut out);
        assert_eq!(out.actions.len(), 2, "a new session has lost what was queued");
        out.now = out.now + ON_ITS_WAY;
        plans.message(link, &want, &mut out);
        assert_eq!(out.actions.len(), 3);
    }

    #[test]
    fn plans_for_a_topology_that_has_not_come_take_little_room() {
        let mesh = Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh();
        let [source, node, receiver] = ["s", "r", "x"].map(|name| mesh.node_named(name).unwrap());
        let plan = Planner::new(&mesh).plan(StreamId(0), source, &Conditions::default()).plans.remove(0);
        let me = Identity {
            node,
            key: Sample::key("r"),
            mesh: mesh.clone(),
            held_keys: Vec::new(),
            entropy: [0; 32],
        };
        let (mut plans, mut out) = (Plans::new(&me, StreamId(0)), Outbox::new(Lane::Stream(StreamId(0))));
        for number in 0..8 {
            let sinks = vec![plan.sinks[0].clone(); 20_000];
            let forged = Verified::sign(
                Plan { topology: Hash([number; 32]), sinks, ..plan.clone() },
                &Sample::key("x"),
            );
            let message = encode(&Message::Plan(forged.signed().clone()));
            plans.message(mesh.neighbours(receiver)[0].link, &message, &mut out);
        }
        let held: usize = plans.early.values().flatten().map(Signed::size).sum();
        assert!((1..600_000).contains(&held), "{held} B");
    }
}
