//! Answers requests for large sets of addressees, beside a stream's machine. A relay that cannot work one out from its
//! topology asks its neighbours, and keeps the answer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rankcast_topology::{Badge, LinkId, Mesh, NodeId, Role, StreamId};
use rankcast_wire::{AddressProof, BEAT, Budget, Counter, Identity, Outbox, SetHash, Time, Topic, decode};
use serde::{Deserialize, Serialize};

use crate::{Input, Machine, Note, Output};

/// The sets that a node keeps or searches for. Each takes 8 B an addressee.
const MOST_SETS: usize = 32;
/// The requests that one link may bring, each second and in a row. Each costs a signature's check.
const REQUESTS: (f64, u64) = (MOST_SETS as f64, MOST_SETS as u64);

/// A stream's message of [`Topic::Gossip`]. None is sent before a batch of topology format 7 calls for it.
#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Ask(Box<AddressProof>),
    Set(Vec<Badge>),
}

enum Set {
    Known(Vec<Badge>),
    Wanted { askers: BTreeSet<LinkId>, ask_at: Time },
}

pub struct WithBadgeSets<M> {
    machine: M,
    node: NodeId,
    stream: StreamId,
    mesh: Mesh,
    /// The latest first.
    sets: VecDeque<(SetHash, Set)>,
    budgets: BTreeMap<LinkId, Budget>,
}

impl<M> WithBadgeSets<M> {
    pub fn new(machine: M, me: &Identity, stream: StreamId) -> Self {
        let (sets, budgets) = Default::default();
        Self { machine, node: me.node, stream, mesh: me.mesh.clone(), sets, budgets }
    }

    fn asked(&mut self, link: LinkId, proof: AddressProof, out: &mut Outbox) -> Option<()> {
        let budget = self.budgets.entry(link).or_insert(Budget::new(REQUESTS.0, REQUESTS.1));
        let to = budget.take(out.now, 1).then(|| proof.clone().verify(&self.mesh, self.stream))??;
        let hash = to.set_hash()?;
        let held = self.sets.iter().position(|(known, _)| *known == hash).and_then(|at| self.sets.remove(at));
        let mut set = held.map_or(Set::Wanted { askers: BTreeSet::new(), ask_at: Time(0) }, |(_, set)| set);
        if matches!(set, Set::Wanted { .. }) {
            set = to.badges(&self.mesh).map_or(set, Set::Known);
        }
        match &mut set {
            Set::Known(badges) => out.send(link, Topic::Gossip, &Message::Set(badges.clone())),
            Set::Wanted { askers, ask_at } => {
                askers.insert(link);
                if out.now >= *ask_at && self.mesh.nodes.get(&self.node)?.role == Role::Relay {
                    *ask_at = out.now + BEAT / 2;
                    ask(proof, (self.node, self.stream), &self.mesh, out);
                }
            }
        }
        self.sets.truncate(MOST_SETS - 1);
        self.sets.push_front((hash, set));
        Some(())
    }

    fn answered(&mut self, badges: Vec<Badge>, out: &mut Outbox) {
        let hash = SetHash::of(&badges);
        if let Some((_, set)) = self.sets.iter_mut().find(|(known, _)| *known == hash)
            && let Set::Wanted { askers, .. } = set
        {
            askers.iter().for_each(|&link| out.send(link, Topic::Gossip, &Message::Set(badges.clone())));
            *set = Set::Known(badges);
        }
    }
}

/// Asks every neighbour that could know.
pub(super) fn ask(proof: AddressProof, (node, stream): (NodeId, StreamId), mesh: &Mesh, out: &mut Outbox) {
    let message = Message::Ask(Box::new(proof));
    for far in mesh
        .neighbours(node)
        .iter()
        .filter(|far| far.role != Role::Receiver && mesh.carries(far.node, stream))
    {
        out.send(far.link, Topic::Gossip, &message);
    }
}

impl<M: Machine> Machine for WithBadgeSets<M> {
    fn handle(&mut self, input: Input, out: &mut Output) {
        match &input {
            Input::Message { link, topic: Topic::Gossip, bytes } => {
                return match decode(bytes) {
                    Some(Message::Ask(proof)) => _ = self.asked(*link, *proof, &mut out.io),
                    Some(Message::Set(badges)) => self.answered(badges, &mut out.io),
                    None => out.io.count(Counter::Malformed, 1),
                };
            }
            Input::Topology(mesh) => {
                self.budgets.retain(|link, _| mesh.links.contains_key(link));
                self.mesh = mesh.clone();
            }
            Input::Note(Note::RivalKeys(mesh)) if mesh.hash() == self.mesh.hash() => self.mesh = mesh.clone(),
            _ => {}
        }
        self.machine.handle(input, out);
    }

    fn deadline(&self) -> Option<Time> {
        self.machine.deadline()
    }
}
