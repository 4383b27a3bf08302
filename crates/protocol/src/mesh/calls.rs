//! Monitors' calls, which flood the mesh. Each node quotes the newest in its progress, which dates that by the
//! monitor's own clock. A node's own numbers cannot: they go back with its clock and its disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rankcast_topology::{DeploymentId, LinkId, Mesh, NodeId, Rejected, Role, Signable, Signed, Verified};
use rankcast_wire::{Budget, Carriage, Identity, Outbox, QUICK_BEAT, Time, Topic, encode};
use serde::{Deserialize, Serialize};

use super::{
    message::Message,
    progress::{Progress, period, unheard_after},
};

/// In periods of progress: half of the time after which a node is unheard, so that one whose numbers went back is heard again within it.
const CALL_EVERY: u32 = 2;
/// For how many periods a word that quotes a call may be new. That leaves room for one lost call, and a slow mesh.
const CURRENT_FOR: u32 = 5;
/// A word that quotes an older call than these is long past being heard.
const REMEMBERED: usize = 16;
/// How many of one monitor's calls a relay passes on, each second and at once: several times what it needs.
const PASSED: (f64, u64) = (1.0, 8);
/// A way has failed when this many calls in a row say so. One may have left before the first word could take it.
const TRIAL: u64 = 2;
/// A receiver that is heard gets one call in this time over a metered link, so what it quotes is still remembered.
const METERED_US: u64 = 60_000_000;
/// These take 4 KB on every link.
const MOST_UNHEARD: usize = 2000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    deployment: DeploymentId,
    monitor: NodeId,
    /// It rises, also across restarts: whoever holds a higher one hands that back.
    number: u64,
    /// The nodes whose words should try other ways.
    unheard: BTreeSet<NodeId>,
}

impl Signable for Call {
    const CONTEXT: &'static str = "rankcast call 1";
}

#[derive(Default)]
pub struct Calls {
    /// Each monitor's newest.
    held: BTreeMap<NodeId, Verified<Call>>,
    passed: BTreeMap<NodeId, Budget>,
    /// For each monitor, and this node or a neighbour: how many calls have said that the node is unheard.
    missed: BTreeMap<(NodeId, NodeId), u64>,
    /// When a call last gave way to a newer, which shows that its monitor runs and is within reach.
    pub renewed: Time,
    /// When this run made its first call, and its latest ones.
    began: Option<Time>,
    made: VecDeque<(u64, Time)>,
    due: Time,
    /// Each node's last word that was dated by a call, or from such a word.
    dated: BTreeMap<NodeId, Dated>,
}

struct Dated {
    run: u64,
    /// When it was said: by its node's clock, and as it counts by this one's.
    clock: Time,
    at: Time,
}

impl Calls {
    /// When this node next calls.
    pub fn deadline(&self, me: &Identity) -> Option<Time> {
        has_role(&me.mesh, me.node, Role::Monitor).then_some(self.due)
    }

    /// Makes a call, if one is due.
    pub fn call(&mut self, me: &Identity, is_heard: impl Fn(NodeId) -> bool, out: &mut Outbox) {
        if self.deadline(me).is_none_or(|due| out.now < due) {
            return;
        }
        let number = self.held.get(&me.node).map_or(0, |last| last.number.saturating_add(1)).max(out.wall);
        let listened = out.now.since(*self.began.get_or_insert(out.now)) >= unheard_after(&me.mesh, me.node);
        let nodes = me.mesh.nodes.keys().copied();
        let unheard = nodes.filter(|&node| listened && !is_heard(node)).take(MOST_UNHEARD).collect();
        let call = Call { deployment: me.mesh.deployment, monitor: me.node, number, unheard };
        let call = Verified::sign(call, &me.key);
        flood(me, &call, None, None, out);
        self.held.insert(me.node, call);
        self.renewed = out.now;
        self.made.truncate(REMEMBERED - 1);
        self.made.push_front((number, out.now));
        self.due = (out.now + CALL_EVERY * period(&me.mesh)).nearest_beat(out.phase());
    }

    /// Takes a neighbour's copy of a call.
    pub fn offer(
        &mut self,
        me: &Identity,
        link: LinkId,
        signed: Signed<Call>,
        out: &mut Outbox,
    ) -> Result<(), Rejected> {
        let claimed = signed.peek()?;
        if let Some(held) = self.held.get(&claimed.monitor).filter(|held| held.number >= claimed.number) {
            if held.number > claimed.number {
                out.send(link, Topic::Gossip, &Message::Call(held.signed().clone()));
            }
            return Ok(());
        }
        let entitled = claimed.deployment == me.mesh.deployment
            && has_role(&me.mesh, claimed.monitor, Role::Monitor)
            && claimed.unheard.len() <= MOST_UNHEARD;
        let call = signed.verify(|call| me.mesh.key(call.monitor).filter(|_| entitled))?;
        let passed = self.passed.entry(call.monitor).or_insert(Budget::new(PASSED.0, PASSED.1));
        if call.monitor == me.node {
            self.due = out.now;
        } else if has_role(&me.mesh, me.node, Role::Relay) && passed.take(out.now, 1) {
            flood(me, &call, self.held.get(&call.monitor), Some(link), out);
        }
        let near = me.mesh.neighbours(me.node).iter().map(|far| far.node).chain([me.node]);
        for node in BTreeSet::from_iter(near) {
            let missed = self.missed.entry((call.monitor, node)).or_default();
            *missed = if call.unheard.contains(&node) { *missed + 1 } else { *missed - *missed % TRIAL };
        }
        if self.held.insert(call.monitor, call).is_some() {
            self.renewed = out.now;
        }
        Ok(())
    }

    /// How often a node's words have failed to reach a monitor for a whole trial.
    pub fn failures(&self, monitor: NodeId, node: NodeId) -> u64 {
        self.missed.get(&(monitor, node)).map_or(0, |missed| missed / TRIAL)
    }

    /// A neighbour's link has come up, so the ways of its words were not why it was unheard.
    pub fn link_up(&mut self, me: &Identity, link: LinkId) {
        let far = me.mesh.neighbour(me.node, link).map(|far| far.node);
        self.missed.retain(|&(_, node), _| Some(node) != far);
    }

    /// Brings a neighbour up to date.
    pub fn sync(&self, me: &Identity, link: LinkId, out: &mut Outbox) {
        let forwards = has_role(&me.mesh, me.node, Role::Relay);
        for call in self.held.values().filter(|call| forwards || call.monitor == me.node) {
            out.send(link, Topic::Gossip, &Message::Call(call.signed().clone()));
        }
    }

    /// Forgets the calls of keys that the topology no longer lists.
    pub fn set_mesh(&mut self, before: &Mesh, mesh: &Mesh) {
        self.held.retain(|&monitor, _| mesh.key(monitor) == before.key(monitor));
        self.passed.retain(|monitor, _| self.held.contains_key(monitor));
        self.missed
            .retain(|(monitor, node), _| self.held.contains_key(monitor) && mesh.nodes.contains_key(node));
        self.dated.retain(|&node, _| mesh.key(node) == before.key(node));
    }

    /// What this node's progress quotes, among its counters.
    pub fn quotes(&self) -> impl Iterator<Item = (String, u64)> {
        self.held.values().map(|call| (quote_name(call.monitor), call.number))
    }

    /// On a monitor: the latest time at which a word that has just come counts as said.
    ///
    /// Calls do not cross a link that the feed overfills. So a word is also as much later than the last of its run as
    /// the node's own clock says, which holding it back does not change.
    pub fn said_by(&mut self, me: &Identity, progress: &Progress, now: Time) -> Time {
        let Some(began) = self.deadline(me).and(self.began) else { return now };
        let (call, run, clock) = (quoted(progress, me.node), progress.number.0, progress.clock);
        let current_for = CURRENT_FOR * period(&me.mesh);
        let by_call = self.made.iter().find(|&&(number, _)| number == call).map(|&(_, at)| at + current_for);
        let last = self.dated.get(&progress.node).filter(|last| last.run == run);
        let by_clock = last.map(|last| last.at + clock.since(last.clock).min(now.since(last.at)));
        let Some(at) = by_call.max(by_clock).map(|at| now.min(at)) else {
            return now.min(began + current_for);
        };
        self.dated.insert(progress.node, Dated { run, clock, at });
        at
    }
}

/// How far one node's words to one monitor have got.
#[derive(Clone, Copy, Default)]
pub struct Newest {
    /// The highest number.
    number: (u64, u64),
    /// The highest call that was quoted, and the highest number with it.
    called: (u64, (u64, u64)),
}

impl Newest {
    /// Whether a word is news. No word is that twice.
    pub fn take(&mut self, progress: &Progress, monitor: NodeId) -> bool {
        let (before, called) = (*self, (quoted(progress, monitor), progress.number));
        *self = Self { number: before.number.max(progress.number), called: before.called.max(called) };
        progress.number > before.number || called > before.called
    }
}

fn quote_name(monitor: NodeId) -> String {
    format!("_call_{}", monitor.0)
}

fn quoted(progress: &Progress, monitor: NodeId) -> u64 {
    progress.counter(&quote_name(monitor)).unwrap_or(0)
}

fn has_role(mesh: &Mesh, node: NodeId, role: Role) -> bool {
    mesh.nodes.get(&node).is_some_and(|node| node.role == role)
}

fn flood(
    me: &Identity,
    call: &Verified<Call>,
    before: Option<&Verified<Call>>,
    from: Option<LinkId>,
    out: &mut Outbox,
) {
    let message = encode(&Message::Call(call.signed().clone()));
    let is_for_all = before.is_none_or(|before| before.number / METERED_US != call.number / METERED_US);
    let onward = me.mesh.neighbours(me.node).iter().filter(|far| Some(far.link) != from);
    for far in
        onward.filter(|far| is_for_all || !me.mesh.is_metered(far.link) || call.unheard.contains(&far.node))
    {
        let carriage = if far.role == Role::Receiver { Carriage::OnBeat(QUICK_BEAT) } else { Carriage::Soft };
        out.send_by(carriage, far.link, Topic::Gossip, message.clone());
    }
}
