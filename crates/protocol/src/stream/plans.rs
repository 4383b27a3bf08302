//! A stream's recent plans, flooded from its source. Each travels as a change to one before it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use rankcast_carry::MissingPlan;
use rankcast_evidence::Proof;
use rankcast_plan::{BoundPlan, Plan, Turn};
use rankcast_topology::{
    Delta, Hash, LinkId, Mesh, Neighbour, NodeId, Role, Signature, Signed, StreamId, Unverified,
};
use rankcast_wire::{Budget, Counter, Identity, Lane, Outbox, Time, Topic, decode, encode};
use serde::{Deserialize, Serialize};

use super::claims::Claim;
use crate::{Note, Output};

/// Each has one number, and a plan for each of its turns.
const ROTAS_KEPT: usize = 4;
/// A source keeps older plans of its own, to audit lies under them: so many at most, in so many bytes as they are signed.
/// That is `retention_s` of the quickest planning in a small mesh, and several rotas for a thousand nodes.
const OWN_KEPT: (usize, usize) = (512, 2 << 20);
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
    Change(Change),
    /// Answers a change whose base the sender lacks.
    WantWhole(Hash),
}

/// A signed plan, for a neighbour that holds an earlier one.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Change {
    hash: Hash,
    base: Hash,
    delta: Delta,
    signature: Signature,
}

impl Message {
    /// The plan that it brings to a node which has `held` these.
    pub fn plan(self, held: impl FnOnce(Hash) -> Option<Signed<Plan>>) -> Option<Unverified<Plan>> {
        match self {
            Self::Plan(signed) => signed.read().ok(),
            Self::Change(change) => change.applied_to(&held(change.base)?),
            Self::Want(_) | Self::WantWhole(_) => None,
        }
    }
}

impl Change {
    fn applied_to(&self, base: &Signed<Plan>) -> Option<Unverified<Plan>> {
        base.changed_by(&self.delta, self.signature)?.read().ok().filter(|plan| plan.hash() == self.hash)
    }
}

/// How a plan travels. The greater serves whoever the lesser would.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Form {
    Change,
    Whole,
}

pub struct Plans {
    node: NodeId,
    pub stream: StreamId,
    /// Newest first.
    meshes: VecDeque<Mesh>,
    /// Newest first.
    held: VecDeque<BoundPlan>,
    /// Those that this node has signed under any of `meshes`, newest first.
    own: VecDeque<BoundPlan>,
    /// From each link, the latest rota's worth of messages with plans for a topology that has not come yet.
    early: BTreeMap<LinkId, Vec<Bytes>>,
    budgets: BTreeMap<LinkId, Budget>,
    /// When and how each plan was lately sent over each link.
    sent: BTreeMap<(LinkId, Hash), (Time, Form)>,
}

impl Plans {
    pub fn new(identity: &Identity, stream: StreamId) -> Self {
        Self {
            node: identity.node,
            stream,
            meshes: VecDeque::from([identity.mesh.clone()]),
            held: VecDeque::new(),
            own: VecDeque::new(),
            early: BTreeMap::new(),
            budgets: BTreeMap::new(),
            sent: BTreeMap::new(),
        }
    }

    /// A held plan.
    pub fn get(&self, hash: Hash) -> Option<&BoundPlan> {
        self.held.iter().find(|held| held.plan.hash() == hash)
    }

    /// A held plan, or an older one that this node has signed.
    pub fn for_audit(&self, hash: Hash) -> Option<&BoundPlan> {
        self.held.iter().chain(&self.own).find(|held| held.plan.hash() == hash)
    }

    /// Passes on what the live path came upon: plans to ask for, and proofs for the mesh lane.
    pub fn follow_up(&mut self, missing: Vec<MissingPlan>, proofs: Vec<Proof>, out: &mut Output) {
        for MissingPlan { hash, link } in missing {
            if self.budget(link).take(out.io.now, 1) {
                out.io.send(link, Topic::Plan, &Message::Want(hash));
            }
        }
        for proof in proofs {
            let plan = proof.plan().and_then(|hash| self.for_audit(hash)).cloned();
            out.notes.extend(plan.map(|plan| (Lane::Mesh, Note::Proof(Box::new((proof, plan))))));
        }
    }

    fn mesh(&self, hash: Hash) -> Option<&Mesh> {
        self.meshes.iter().find(|mesh| mesh.hash() == hash)
    }

    /// Keeps and floods a plan that this node has signed.
    pub fn publish(&mut self, bound: BoundPlan, out: &mut Outbox) {
        let plan = &bound.plan;
        let same_turn = self.held.iter().find(|held| held.plan.turn.place == plan.turn.place);
        let base = same_turn.or(self.held.front());
        let change = base.map(|BoundPlan { plan: base, .. }| {
            let (delta, signature) = (plan.signed().delta_from(base.signed()), plan.signed().signature());
            Change { hash: plan.hash(), base: base.hash(), delta, signature }
        });
        self.own.push_front(bound.clone());
        self.own.truncate(OWN_KEPT.0);
        let mut bytes = 0;
        self.own.retain(|own| {
            bytes += own.plan.signed().size();
            bytes <= OWN_KEPT.1 && self.meshes.iter().any(|mesh| mesh.hash() == own.mesh.hash())
        });
        self.add(bound, None, change, out);
    }

    /// Keeps a plan, and passes it on if none is newer.
    fn add(&mut self, bound: BoundPlan, from: Option<LinkId>, change: Option<Change>, out: &mut Outbox) {
        let at = self.held.partition_point(|held| held.plan.number > bound.plan.number);
        if at == 0 {
            let links = self.meshes[0].neighbours(self.node).iter().map(|neighbour| neighbour.link);
            let links = links.filter(|&link| Some(link) != from && self.feeds(link)).collect();
            let change = change.map(|change| encode(&Message::Change(change)));
            match change.filter(|change| change.len() < bound.plan.signed().size()) {
                Some(change) => self.send_as(Form::Change, change, links, bound.plan.hash(), out),
                None => self.send(links, &bound, out),
            }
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
        self.take(link, bytes, out)
    }

    fn take(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) -> Option<BoundPlan> {
        match decode(bytes) {
            Some(Message::Plan(signed)) => return self.offer(link, signed, out),
            Some(Message::Change(change)) => return self.change(link, change, out),
            Some(Message::Want(hash)) => self.answer(link, hash, Form::Change, out),
            Some(Message::WantWhole(hash)) => self.answer(link, hash, Form::Whole, out),
            None => out.count(Counter::Malformed, 1),
        }
        None
    }

    /// Sends a plan whole, unless it is on its way in a form that `serves` the asker.
    fn answer(&mut self, link: LinkId, hash: Hash, serves: Form, out: &mut Outbox) {
        if let Some(bound) =
            self.get(hash).filter(|_| !self.is_on_its_way((link, hash), serves, out.now)).cloned()
        {
            self.budget(link).charge(out.now, (bound.plan.signed().size() / BYTES_PER_TOKEN) as u64);
            self.send(vec![link], &bound, out);
        }
    }

    fn change(&mut self, link: LinkId, change: Change, out: &mut Outbox) -> Option<BoundPlan> {
        if self.get(change.hash).is_some() {
            return None;
        }
        let Some(base) = self.get(change.base).map(|base| base.plan.clone()) else {
            out.send(link, Topic::Plan, &Message::WantWhole(change.hash));
            return None;
        };
        self.budget(link).charge(out.now, (base.signed().size() / BYTES_PER_TOKEN) as u64);
        let claimed = Claim::of(change.hash, Some(&change), || change.applied_to(base.signed()));
        self.judge(link, claimed, Some(change), out)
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
        let early = early.flat_map(|(link, plans)| plans.into_iter().rev().map(move |bytes| (link, bytes)));
        early.filter_map(|(link, bytes)| self.take(link, &bytes, out)).collect()
    }

    fn offer(&mut self, link: LinkId, signed: Signed<Plan>, out: &mut Outbox) -> Option<BoundPlan> {
        let hash = signed.hash();
        if self.get(hash).is_some() {
            return None;
        }
        self.judge(link, Claim::of(hash, None, || signed.read().ok()), None, out)
    }

    /// Takes a plan that is new here, with the change that it came as, if it did.
    fn judge(
        &mut self,
        link: LinkId,
        claimed: Option<Claim>,
        change: Option<Change>,
        out: &mut Outbox,
    ) -> Option<BoundPlan> {
        let Some(claimed) = claimed.filter(|plan| plan.heading().stream == self.stream) else {
            out.count(Counter::Malformed, 1);
            return None;
        };
        let heading = claimed.heading();
        let crowded =
            self.held.iter().filter(|held| held.plan.number == heading.number).count() >= Turn::MOST;
        if crowded || Some(heading.number) < self.oldest_kept() {
            return None;
        }
        let Some(mesh) = self.mesh(heading.topology).cloned() else {
            let early = self.early.entry(link).or_default();
            early.insert(
                0,
                encode(&change.map_or_else(|| Message::Plan(claimed.signed().clone()), Message::Change)),
            );
            early.truncate(Turn::MOST);
            while early.iter().map(Bytes::len).sum::<usize>() > EARLY_BYTES {
                early.pop();
            }
            return None;
        };
        let signer = heading.signer(&mesh);
        // A key that the newest topology has dropped must not sign new plans under an older one.
        let is_current = heading
            .source
            .is_some_and(|source| self.meshes[0].source_key(self.stream, source) == mesh.key(source));
        let plan = claimed.verify(signer, change.as_ref());
        out.count(Counter::Malformed, plan.is_none().into());
        let bound = BoundPlan { plan: plan.filter(|_| is_current)?, mesh };
        self.add(bound.clone(), Some(link), change, out);
        Some(bound)
    }

    fn send(&mut self, links: Vec<LinkId>, bound: &BoundPlan, out: &mut Outbox) {
        let message = encode(&Message::Plan(bound.plan.signed().clone()));
        self.send_as(Form::Whole, message, links, bound.plan.hash(), out);
    }

    fn send_as(&mut self, form: Form, message: Bytes, links: Vec<LinkId>, hash: Hash, out: &mut Outbox) {
        self.sent.retain(|_, &mut (at, _)| out.now.since(at) < ON_ITS_WAY);
        for link in links {
            if !self.is_on_its_way((link, hash), form, out.now) {
                self.sent.insert((link, hash), (out.now, form));
                out.send_at(
                    crate::upkeep::priority(&self.meshes[0], link),
                    link,
                    Topic::Plan,
                    message.clone(),
                );
            }
        }
    }

    fn is_on_its_way(&self, copy: (LinkId, Hash), least: Form, now: Time) -> bool {
        self.sent.get(&copy).is_some_and(|&(at, form)| now.since(at) < ON_ITS_WAY && form >= least)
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
    use rankcast_wire::Action;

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
            room: usize::MAX,
            held_keys: Vec::new(),
            entropy: [0; 32],
        };
        let (mut plans, mut out) = (Plans::new(&me, StreamId(0)), Outbox::new(Lane::Stream(StreamId(0))));
        plans.publish(BoundPlan { plan: plan.into(), mesh }, &mut out);
        plans.message(link, &want, &mut out);
        assert_eq!(out.actions.len(), 1);
        plans.link(link, true, &mut out);
        assert_eq!(out.actions.len(), 2, "a new session has lost what was queued");
        out.now = out.now + ON_ITS_WAY;
        plans.message(link, &want, &mut out);
        assert_eq!(out.actions.len(), 3);
    }

    /// Hands a lane what its neighbour has sent, and returns the bytes that took.
    fn carry(from: &mut Outbox, link: LinkId, (plans, out): &mut (Plans, Outbox)) -> usize {
        let take = |action| match action {
            Action::Message { link: on, bytes, .. } if on == link => {
                plans.message(link, &bytes, out);
                bytes.len()
            }
            _ => 0,
        };
        from.actions.drain(..).map(take).sum()
    }

    #[test]
    fn a_plan_travels_as_a_change_and_whole_to_a_node_that_has_missed_its_base() {
        let sample = Sample::new().stream("s", &["r"]);
        let mesh = (0..100).fold(sample, |sample, at| sample.receiver(&format!("x{at}"), &["r"])).mesh();
        let [mut source, mut relay] = ["s", "r"].map(|name| {
            let (node, key) = (mesh.node_named(name).unwrap(), Sample::key(name));
            let me = Identity {
                node,
                key,
                mesh: mesh.clone(),
                room: usize::MAX,
                held_keys: Vec::new(),
                entropy: [0; 32],
            };
            (Plans::new(&me, StreamId(0)), Outbox::new(Lane::Stream(StreamId(0))))
        });
        let draft =
            Planner::new(&mesh).plan(StreamId(0), source.0.node, &Conditions::default()).plans.remove(0);
        let link = draft.stages[1].feeds[0].link.unwrap();
        let publish = |(plans, out): &mut (Plans, Outbox), count, signer| {
            let plan = Verified::sign(Plan { number: (1, count), ..draft.packed() }, &Sample::key(signer));
            plans.publish(BoundPlan { plan: plan.clone().into(), mesh: mesh.clone() }, out);
            plan.hash()
        };
        publish(&mut source, 1, "s");
        assert!(carry(&mut source.1, link, &mut relay) > 1000);
        let second = publish(&mut source, 2, "s");
        assert!(carry(&mut source.1, link, &mut relay) < 200 && relay.0.get(second).is_some());

        publish(&mut source, 3, "s");
        source.1.actions.clear();
        let fourth = publish(&mut source, 4, "s");
        carry(&mut source.1, link, &mut relay);
        carry(&mut relay.1, link, &mut source);
        carry(&mut source.1, link, &mut relay);
        assert!(relay.0.get(fourth).is_some());

        let forged = publish(&mut source, 5, "x0");
        carry(&mut source.1, link, &mut relay);
        assert!(relay.0.get(forged).is_none() && relay.1.counters[Counter::Malformed] == 1);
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
            room: usize::MAX,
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
        let held: usize = plans.early.values().flatten().map(Bytes::len).sum();
        assert!((1..600_000).contains(&held), "{held} B");
    }
}
