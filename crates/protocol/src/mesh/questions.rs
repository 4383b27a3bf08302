//! A monitor's questions about one receiver's route. They flood the relays only while an operator asks. Those whom they
//! concern answer with [readings](super::readings) in their next few words.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{DeploymentId, Format, LinkId, NodeId, Rejected, Role, Signable, Signed, Verified};
use rankcast_wire::{Budget, Identity, Outbox, Time, Topic};
use serde::{Deserialize, Serialize};

use super::{message::Message, progress::PERIOD};

/// A monitor repeats a question so often while its operator goes on asking.
const REPEAT: Duration = PERIOD;
/// Nodes answer for this long, which leaves room for a lost question.
const ANSWERED_FOR: Duration = REPEAT.saturating_mul(3);
/// How many questions a monitor asks, each second and at once. Other nodes take twice as many.
const ASKED: (f64, u64) = (4.0, 8);
/// How long a number is remembered, in case its monitor's clock has gone back.
const MEMORY: Duration = Duration::from_secs(60);
const MOST_LINKS: usize = 2048;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    deployment: DeploymentId,
    monitor: NodeId,
    number: u64,
    receiver: NodeId,
    links: BTreeSet<LinkId>,
}

impl Signable for Question {
    const CONTEXT: &'static str = "rankcast question 1";
}

/// One monitor's newest question, and what it may still ask.
struct Asker {
    number: u64,
    at: Time,
    budget: Budget,
}

#[derive(Default)]
pub struct Questions {
    askers: BTreeMap<NodeId, Asker>,
    /// On a monitor: when it last asked about each receiver, and about which links.
    asked: BTreeMap<NodeId, (Time, BTreeSet<LinkId>)>,
    /// Until when this node tells of its streams, and of each link.
    streams_until: Time,
    links_until: BTreeMap<LinkId, Time>,
}

impl Questions {
    /// Asks about a receiver and some links, unless this monitor has just done so.
    pub fn ask(
        &mut self,
        me: &Identity,
        receiver: NodeId,
        links: impl Iterator<Item = LinkId>,
        out: &mut Outbox,
    ) {
        let (now, links) = (out.now, BTreeSet::from_iter(links));
        let links = BTreeSet::from_iter(links.into_iter().take(MOST_LINKS));
        self.asked.retain(|_, (at, _)| now.since(*at) < REPEAT);
        let is_asked = self.asked.get(&receiver).is_some_and(|(_, asked)| asked.is_superset(&links));
        let fresh = Asker { number: 0, at: now, budget: Budget::new(ASKED.0, ASKED.1) };
        let asker = self.askers.entry(me.node).or_insert(fresh);
        if me.mesh.format < Format::Seven || is_asked || !asker.budget.take(now, 1) {
            return;
        }
        asker.number = out.wall.max(asker.number + 1);
        self.asked.insert(receiver, (now, links.clone()));
        let question = Question {
            deployment: me.mesh.deployment,
            monitor: me.node,
            number: asker.number,
            receiver,
            links,
        };
        flood(me, &Verified::sign(question, &me.key), None, out);
    }

    /// Takes a neighbour's copy of a question. Returns whether it asks this node for more than it is telling.
    pub fn offer(
        &mut self,
        me: &Identity,
        from: LinkId,
        signed: Signed<Question>,
        out: &mut Outbox,
    ) -> Result<bool, Rejected> {
        let (claimed, mesh, now) = (signed.peek()?, &me.mesh, out.now);
        let is_old = |asker: &Asker| asker.number >= claimed.number && now.since(asker.at) < MEMORY;
        if claimed.monitor == me.node || self.askers.get(&claimed.monitor).is_some_and(is_old) {
            return Ok(false);
        }
        let question = signed.verify(|question| {
            let monitor = mesh.nodes.get(&question.monitor).filter(|node| node.role == Role::Monitor)?;
            (question.deployment == mesh.deployment && question.links.len() <= MOST_LINKS)
                .then_some(monitor.key)
        })?;
        let fresh = Asker { number: 0, at: now, budget: Budget::new(2.0 * ASKED.0, 2 * ASKED.1) };
        let asker = self.askers.entry(question.monitor).or_insert(fresh);
        (asker.number, asker.at) = (question.number, now);
        if !asker.budget.take(now, 1) {
            return Ok(false);
        }
        if mesh.nodes.get(&me.node).is_some_and(|node| node.role == Role::Relay) {
            flood(me, &question, Some(from), out);
        }
        let (until, mut is_new) = (now + ANSWERED_FOR, false);
        self.links_until.retain(|_, until| now < *until);
        for far in mesh.neighbours(me.node).iter().filter(|far| question.links.contains(&far.link)) {
            is_new |= self.links_until.insert(far.link, until).is_none();
        }
        if question.receiver == me.node {
            is_new |= std::mem::replace(&mut self.streams_until, until) <= now;
        }
        Ok(is_new)
    }

    pub fn wants_streams(&self, now: Time) -> bool {
        now < self.streams_until
    }

    pub fn wants(&self, link: LinkId, now: Time) -> bool {
        self.links_until.get(&link).is_some_and(|&until| now < until)
    }
}

/// Sends a question to every relay, and to the other neighbours that it concerns.
fn flood(me: &Identity, question: &Verified<Question>, from: Option<LinkId>, out: &mut Outbox) {
    let message = Message::Question(question.signed().clone());
    for far in me.mesh.neighbours(me.node).iter().filter(|far| Some(far.link) != from) {
        if far.role == Role::Relay || question.links.contains(&far.link) {
            out.send(far.link, Topic::Gossip, &message);
        }
    }
}
