//! What operators are told: each node's progress, bad links, and who is named or suspected.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{End, LinkId, Mesh, NodeId, Rejected, Role, Signed, Verified};
use rankcast_wire::{Event, Identity, LinkFault, Outbox, Time};

use super::{
    allowance::Allowances,
    board::{Board, Direction},
    calls::{Calls, Newest},
    charges::{Charges, LossyInputs},
    docket::{Case, Docket},
    entries::Entries,
    heard::{Heard, node_status},
    logged::Logged,
    progress::Progress,
    readings::Readings,
    record::Recorder,
    suspicions::Suspicions,
};
use crate::status::{BadLink, Named, NodeStatus, Status, Suspected, writers};

/// How long a relay stays listed as unverifiable.
const DOUBT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Overview {
    /// When it first reviewed anything.
    started: Option<Time>,
    heard: BTreeMap<NodeId, Heard>,
    newest: BTreeMap<NodeId, Newest>,
    pub logged: Logged,
    allowances: Allowances,
    recorder: Recorder,
    charges: Charges,
    lossy_inputs: LossyInputs,
    faults: BTreeSet<(Direction, LinkFault)>,
    /// Those that stand, and have yet to be logged.
    unlogged: BTreeSet<(Direction, LinkFault)>,
    pub suspicions: Suspicions,
    entries: Entries,
    unverifiable: BTreeMap<NodeId, Time>,
}

impl Overview {
    /// Takes another node's progress, and logs its new events.
    pub fn offer(
        &mut self,
        me: &Identity,
        signed: Signed<Progress>,
        calls: &mut Calls,
        out: &mut Outbox,
    ) -> Result<(), Rejected> {
        let mesh = &me.mesh;
        let progress = Progress::verify(signed, mesh)?;
        if !self.newest.entry(progress.node).or_default().take(&progress, me.node) {
            return Ok(());
        }
        let logged = self.logged.take(&progress);
        let fresh = progress.events.iter().filter(|&&(number, _)| number > logged);
        for event in fresh.filter_map(|(_, json)| serde_json::from_str::<Event>(json).ok()) {
            self.note(mesh, progress.node, &event, out.now);
            // A monitor makes these itself: naming takes a proof, and a node can suspect only its own links.
            if !matches!(
                event,
                Event::Named { .. }
                    | Event::Suspected { .. }
                    | Event::EntryLinks { .. }
                    | Event::Reported { .. }
                    | Event::Progress { .. }
            ) && self.allowances.take(progress.node, &event, out.now)
            {
                out.event(Event::Reported { by: mesh.node_name(progress.node), what: Box::new(event) });
            }
        }
        self.recorder.offer(mesh, &progress, out);
        let at = calls.said_by(me, &progress, out.now);
        self.keep(mesh, progress, at);
        Ok(())
    }

    pub fn keep(&mut self, mesh: &Mesh, progress: Verified<Progress>, at: Time) {
        self.entries.add(progress.node, &progress.sightings, at);
        let last = self.heard.remove(&progress.node);
        self.heard.insert(progress.node, Heard::new(mesh, progress, last, at));
    }

    pub fn hears(&self, mesh: &Mesh, node: NodeId, now: Time) -> bool {
        self.heard.get(&node).is_some_and(|heard| heard.is_current(mesh, now))
    }

    /// What a node has last told of its measurements, if it is heard.
    pub fn readings(&self, mesh: &Mesh, node: NodeId, now: Time) -> Option<&Readings> {
        self.heard.get(&node).filter(|heard| heard.is_current(mesh, now)).map(|heard| &heard.readings)
    }

    /// The directions that have a fault.
    pub fn faulty(&self) -> impl Iterator<Item = Direction> {
        self.faults.iter().map(|&(direction, _)| direction)
    }

    /// A link's faults, each with the end that it is towards.
    pub fn faults_of(&self, link: LinkId) -> impl Iterator<Item = (NodeId, LinkFault)> + Clone {
        let from = self.faults.range(((link, NodeId(0)), LinkFault::Down)..);
        from.take_while(move |((other, _), _)| *other == link).map(|&((_, to), fault)| (to, fault))
    }

    pub fn node_status(&self, mesh: &Mesh, board: &Board, node: NodeId, now: Time) -> NodeStatus {
        node_status(mesh, board, node, self.heard.get(&node), now)
    }

    /// The faults that nodes' gauges have found. An end that is short of time drops datagrams, which says nothing of the line.
    fn gauged<'a>(&'a self, mesh: &'a Mesh, now: Time) -> impl Iterator<Item = (Direction, LinkFault)> + 'a {
        let telling = self
            .heard
            .iter()
            .filter(move |(_, it)| !it.readings.links.is_empty() && it.is_current(mesh, now));
        let is_short =
            move |end: &End| self.readings(mesh, end.node, now).is_some_and(|it| it.stalled.is_some());
        let faults = telling.flat_map(|(&node, heard)| heard.readings.faults(mesh, node));
        faults.filter(move |((link, _), fault)| {
            *fault == LinkFault::Slow || !mesh.links[link].ends.iter().any(is_short)
        })
    }

    /// Remembers a relay that a receiver could not verify.
    pub fn note(&mut self, mesh: &Mesh, by: NodeId, event: &Event, now: Time) {
        if let Event::Unverifiable { relay } = event
            && mesh.nodes.get(&by).is_some_and(|node| node.role == Role::Receiver)
        {
            self.unverifiable.extend(mesh.node_named(relay).map(|relay| (relay, now)));
        }
    }

    /// Forgets what was said by or of keys that the topology no longer lists.
    pub fn set_mesh(&mut self, before: &Mesh, mesh: &Mesh) {
        let same = |node: &NodeId| mesh.key(*node) == before.key(*node);
        self.heard.retain(|node, _| same(node));
        self.newest.retain(|node, _| same(node));
        self.unverifiable.retain(|node, _| same(node));
        self.entries.forget(|relay| !same(&relay));
        self.faults.retain(|&((link, node), kind)| {
            kind != LinkFault::FalsePackets || mesh.far_key(node, link) == before.far_key(node, link)
        });
    }

    /// Tells operators of new faults: all of them on a monitor, and elsewhere the node's own.
    pub fn review(&mut self, me: &Identity, everyone: bool, board: &Board, out: &mut Outbox) {
        let mesh = &me.mesh;
        self.started.get_or_insert(out.now);
        // A monitor holds no plans, so for all that it knows any input may feed a relay.
        let mut withholding = BTreeSet::new();
        if everyone {
            withholding = self.charges.standing(mesh, board, |_| true, out.now);
            self.lossy_inputs.review(mesh, board, out.now);
            withholding.retain(|&charge| !self.lossy_inputs.explain(mesh, charge));
        }
        let found = board
            .findings_of(mesh, if everyone { NodeId(0)..=NodeId(!0) } else { me.node..=me.node })
            .flat_map(|(direction, finding)| finding.faults().map(move |fault| (direction, fault)));
        let withheld =
            withholding.into_iter().map(|(direction, _)| (direction, board.kind_of_charge(mesh, direction)));
        let faults: BTreeSet<_> = found.chain(withheld).chain(self.gauged(mesh, out.now)).collect();
        let known = std::mem::take(&mut self.faults);
        self.unlogged.retain(|fault| faults.contains(fault));
        self.unlogged.extend(faults.difference(&known));
        let allowed = |&fault: &_| self.allowances.take_fault(fault, out.now);
        for (direction, kind) in Vec::from_iter(self.unlogged.extract_if(.., allowed)) {
            let BadLink { link, ends, .. } = bad_link(mesh, direction, kind);
            out.event(Event::BadLink { link, ends, kind });
        }
        for &(direction, _) in faults.iter().filter(|(_, kind)| *kind == LinkFault::FalsePackets) {
            if self.suspicions.add(mesh, direction, out) {
                out.event(suspicion(me, direction));
            }
        }
        self.faults = faults;
        self.entries.review(mesh, everyone, out);
    }

    pub fn status(&self, me: &Identity, everyone: bool, board: &Board, docket: &Docket, now: Time) -> Status {
        let mesh = &me.mesh;
        let losses: BTreeMap<_, _> =
            board.findings(mesh).filter_map(|(direction, f)| Some((direction, f.loss?))).collect();
        let bad_link = |&(direction @ (link, to), kind)| {
            let reading = |end| self.readings(mesh, end, now)?.links.get(&link);
            let (hearer, sender) = (reading(to), mesh.neighbour(to, link).and_then(|far| reading(far.node)));
            let gauged = hearer.filter(|it| it.is_lossy).map(|it| it.loss_permille);
            let narrow = sender.and_then(|it| it.outward_rate).or(hearer.and_then(|it| it.inward_rate));
            BadLink {
                loss: losses
                    .get(&direction)
                    .map(|loss| loss.permille)
                    .or(gauged)
                    .map(|it| f32::from(it) / 1000.0),
                delay_ms: hearer.filter(|_| kind == LinkFault::Slow).map(|it| it.round_trip_us as f64 / 2e3),
                capacity_mbit: narrow
                    .filter(|_| kind == LinkFault::Narrow)
                    .map(|bytes| bytes as f64 * 8.0 / 1e6),
                ..bad_link(mesh, direction, kind)
            }
        };
        let nodes = mesh.nodes.keys().filter(|&&node| everyone || node == me.node);
        let nodes = Vec::from_iter(nodes.map(|&node| self.node_status(mesh, board, node, now)));
        let suspected = Vec::from_iter(self.suspicions.all(mesh).map(|it| suspected(mesh, it)));
        let named = self.named(mesh, docket, &suspected);
        let liars = named.iter().filter_map(|named| mesh.node_named(&named.relay)).collect();
        Status {
            node: mesh.node_name(me.node),
            version: mesh.version,
            named,
            suspected,
            explained: self.entries.explained(&liars, now).map(|node| mesh.node_name(node)).collect(),
            bad_links: self.faults.iter().map(bad_link).collect(),
            entry_links: self.entries.links(mesh),
            unverifiable: self
                .unverifiable
                .iter()
                .filter(|&(_, &at)| now.since(at) < DOUBT)
                .map(|(&relay, _)| mesh.node_name(relay))
                .collect(),
            linked_keepers: (!everyone)
                .then(|| board.linked_keepers(me).into_iter().map(|node| mesh.node_name(node)).collect()),
            uptime_ms: everyone.then(|| now.since(self.started.unwrap_or(now)).as_millis() as u64),
            writers: writers(mesh, &nodes, everyone),
            nodes,
        }
    }

    fn named(&self, mesh: &Mesh, docket: &Docket, suspected: &[Suspected]) -> Vec<Named> {
        let named = |(relay, case): (NodeId, &Case)| {
            let ((entry_links, affected), relay) = (self.entries.of(mesh, relay), mesh.node_name(relay));
            let accusations = suspected.iter().filter(|it| it.ends[0] == relay);
            let witnesses = accusations.map(|it| it.ends[1].clone()).collect();
            let (proof, offence) = (Some(case.path.clone()), case.offence.to_string());
            Named { relay, proof, offence, entry_links, affected, witnesses }
        };
        docket.cases().into_iter().map(named).collect()
    }
}

/// The node that got false bytes knows who sealed them. To any other, it is one node's word against another's.
fn suspicion(me: &Identity, direction @ (link, accuser): Direction) -> Event {
    let from_relay = me.mesh.neighbour(accuser, link).is_some_and(|sender| sender.role == Role::Relay);
    match suspected(&me.mesh, direction) {
        Suspected { ends: [relay, _], .. } if accuser == me.node && from_relay => {
            Event::Named { relay, proof: None }
        }
        Suspected { link, ends } => Event::Suspected { link, ends },
    }
}

fn suspected(mesh: &Mesh, direction: Direction) -> Suspected {
    let BadLink { link, ends, .. } = bad_link(mesh, direction, LinkFault::FalsePackets);
    Suspected { link, ends }
}

fn bad_link(mesh: &Mesh, (link, node): Direction, kind: LinkFault) -> BadLink {
    let sender = mesh.neighbour(node, link).map(|sender| mesh.node_name(sender.node)).unwrap_or_default();
    BadLink {
        link: mesh.link_name(link),
        ends: [sender, mesh.node_name(node)],
        kind,
        loss: None,
        delay_ms: None,
        capacity_mbit: None,
    }
}
