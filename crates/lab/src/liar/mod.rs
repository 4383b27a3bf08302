//! Relays that lie. Each wraps a real relay's lane, holds its key, and rewrites what the lane sends.

mod accuse;
mod choice;
mod confess;
mod copies;
mod errors;
mod extracts;
mod parcels;
mod repairs;
mod top_ups;
mod vouchers;
mod withhold;
mod words;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use rankcast_carry::Rejoiner;
use rankcast_plan::Plan;
use rankcast_protocol::{Input, Machine, Output, PlanMessage};
use rankcast_topology::{LinkId, Signed, StreamId};
use rankcast_wire::{Identity, Lane, Time, Topic, decode, earliest};

use self::{
    choice::Choices, confess::Confessions, parcels::Parcels, top_ups::TopUps, withhold::Held, words::Words,
};
use crate::scenario::{Liar, LiarLog};

/// A relay keeps no more plans than this.
const PLANS_KEPT: usize = 4 * rankcast_plan::Turn::MOST;

/// Wraps one lane of a relay so that it tells these lies. All liars of a run get the same `seed`.
pub fn wrap(
    machine: Box<dyn Machine>,
    identity: &Identity,
    lane: Lane,
    seed: u64,
    liars: &[(Liar, Arc<dyn LiarLog>)],
) -> Box<dyn Machine> {
    let scripts = liars.iter().map(|(liar, log)| Script { liar: liar.clone(), log: Arc::clone(log) });
    let stream = if let Lane::Stream(stream) = lane { Some(stream) } else { None };
    Box::new(Lying {
        machine,
        relay: Relay {
            me: identity.clone(),
            seed,
            scripts: scripts.collect(),
            plans: VecDeque::new(),
            earlier: Vec::new(),
            up: BTreeSet::new(),
        },
        stream,
        choices: Choices::default(),
        rejoiner: Rejoiner::default(),
        parcels: Parcels::default(),
        confessions: Confessions::default(),
        top_ups: TopUps::default(),
        held: Held::default(),
        words: Words::default(),
    })
}

/// One way in which the relay lies, with its record.
struct Script {
    liar: Liar,
    log: Arc<dyn LiarLog>,
}

impl Script {
    fn is_running(&self) -> bool {
        let now = self.log.now();
        self.liar.from <= now && self.liar.until.is_none_or(|until| now < until)
    }

    fn lies_to(&self, neighbour: &str) -> bool {
        self.liar.victims.is_empty() || self.liar.victims.iter().any(|victim| victim == neighbour)
    }
}

/// What the liar knows.
struct Relay {
    me: Identity,
    seed: u64,
    scripts: Vec<Script>,
    /// Nothing crosses the other links, so a lie there would spoil nothing.
    up: BTreeSet<LinkId>,
    /// The last topology of each other t, whose flights may still be on their way.
    earlier: Vec<rankcast_topology::Mesh>,
    /// Newest first.
    plans: VecDeque<(rankcast_topology::Hash, Signed<Plan>, Plan)>,
}

impl Relay {
    /// The name of the node at the far end of a link.
    fn neighbour(&self, link: LinkId) -> &str {
        let mesh = &self.me.mesh;
        mesh.neighbour(self.me.node, link).map_or("", |neighbour| &mesh.nodes[&neighbour.node].name)
    }

    fn learn(&mut self, input: &Input) {
        match input {
            Input::Link { link, up: true } => _ = self.up.insert(*link),
            Input::Link { link, up: false } => _ = self.up.remove(link),
            Input::Key(key) => self.me.key = (**key).clone(),
            Input::Topology(mesh) => {
                let before = std::mem::replace(&mut self.me.mesh, mesh.clone());
                self.earlier.push(before);
                self.earlier.retain(|earlier| earlier.code.t != mesh.code.t);
            }
            Input::Message { topic: Topic::Plan, bytes, .. } => {
                let held = |hash| self.plans.iter().find(|held| held.0 == hash).map(|held| held.1.clone());
                let Some(plan) = decode(bytes).and_then(|message: PlanMessage| message.plan(held)) else {
                    return;
                };
                let hash = plan.hash();
                if self.plans.iter().all(|held| held.0 != hash) {
                    self.plans.push_front((hash, plan.signed().clone(), Plan::clone(&plan).unpacked()));
                    self.plans.truncate(PLANS_KEPT);
                }
            }
            _ => {}
        }
    }
}

struct Lying {
    machine: Box<dyn Machine>,
    relay: Relay,
    stream: Option<StreamId>,
    choices: Choices,
    rejoiner: Rejoiner,
    parcels: Parcels,
    confessions: Confessions,
    top_ups: TopUps,
    held: Held,
    words: Words,
}

impl Machine for Lying {
    fn handle(&mut self, mut input: Input, out: &mut Output) {
        let earlier = std::mem::take(&mut out.io.actions);
        self.relay.learn(&input);
        let mut answers = self.top_ups.intercept(&mut input, &mut out.io);
        if let Some(input) = self.confessions.intercept(input, &self.relay, &mut out.io) {
            self.machine.handle(input, out);
            self.confessions.amend(&mut out.io.actions);
        }
        if let Some(stream) = self.stream {
            self.rejoiner.rejoin(&mut out.io.actions);
            withhold::drop_data(&self.relay, stream, &mut out.io.actions, out.io.now);
            self.words.say(&self.relay, stream, &mut out.io);
            self.parcels.rewrite(&self.relay, &mut self.choices, &mut self.confessions, out);
            extracts::rewrite(&self.relay, &mut self.choices, &mut out.io.actions);
            repairs::rewrite(&self.relay, &mut self.choices, &mut out.io.actions);
        }
        self.top_ups.keep(&self.relay, &out.io);
        out.io.actions.append(&mut answers);
        self.held.delay(&self.relay, &mut out.io);
        out.io.actions.splice(..0, earlier);
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.machine.deadline(), self.held.deadline()])
    }
}
