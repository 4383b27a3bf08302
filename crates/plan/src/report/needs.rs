//! What each node needs of its machine at the declared rates, by [the table of costs](crate::cost).

use std::collections::BTreeMap;

use rankcast_topology::{NodeId, Role, Topology};
use serde::Serialize;

use crate::{
    Conditions, Feed,
    division::Division,
    graph::{Graph, Vertex},
    rota::Rota,
    tariff::{Carriage, Tariff},
};

/// What all streams take of one node's machine.
#[derive(Clone, Debug, Serialize)]
pub struct Needs {
    /// The node.
    pub node: String,
    /// Its role.
    pub role: Role,
    /// While every relay works.
    pub usual: Demand,
    /// From the death of the relay that leaves it most to send, until the next plan.
    pub after_a_death: Demand,
    /// That relay, if there is one.
    pub worst_death: Option<String>,
    /// The part of a core that its busiest stream needs of one thread.
    pub busiest_thread: f64,
    /// The `memory_mb` that the live feed needs. More lets its store hold more.
    pub memory_mb: u32,
    /// For a keeper's log, or a monitor's history.
    pub disk_mb: u64,
}

/// A node's processor time and traffic.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Demand {
    /// Zen 5 cores.
    pub cores: f64,
    /// In the fuller direction, with IP headers.
    pub gbit: f64,
    /// The larger of their shares of its `cores` and its `nic_mbit`, if it declares either.
    pub share: Option<f64>,
}

impl Demand {
    /// Whether it is more than the node declares.
    pub fn is_too_much(&self) -> bool {
        self.share > Some(1.0)
    }
}

/// The needs of a valid topology's nodes, the most cores first. It is far quicker than a whole [report](super::Report).
pub fn needs(topology: &Topology) -> Vec<Needs> {
    let (division, sound) = (Division::new(topology, 1.0), Conditions::default());
    let rota = |id, source| {
        let ground = division.ground(topology, id, source, &sound)?;
        let mut rota = Rota::new(&division, &ground);
        rota.add_standbys(topology, &ground, &sound, &[]);
        Some(rota)
    };
    let rotas = topology.streams.iter().map(|(&id, stream)| rota(id, stream.sources[0]).unwrap_or_default());
    of_rotas(topology, &division.graph, &Vec::from_iter(rotas))
}

/// The same, from each stream's rota.
pub(super) fn of_rotas(topology: &Topology, graph: &Graph, rotas: &[Rota]) -> Vec<Needs> {
    let bytes = |ways: &[usize]| -> f64 {
        rotas.iter().flat_map(|rota| ways.iter().filter_map(|&way| rota.loads.get(way))).sum()
    };
    let woken = woken(topology, graph, rotas);
    let needs = |(at, &node): (Vertex, &NodeId)| {
        let (machine, role) = (&graph.machines[at], graph.roles[at]);
        // A standby must be able to do what the first source does.
        let first = topology.streams.values().find(|it| it.sources.contains(&node)).map(|it| it.sources[0]);
        let planned = first.and_then(|first| graph.vertex(first)).unwrap_or(at);
        let (taken, sent) = (bytes(&graph.inbound[at]), bytes(&graph.outbound[planned]));
        let feeds = |bytes: f64| bytes / machine.work.feed_bytes.max(1.0);
        // Some receivers take far less than the coded feed.
        let part = if role == Role::Receiver && topology.addressed_only(node).is_none() {
            feeds(taken).min(1.0)
        } else {
            1.0
        };
        // Decoding for children that take only what is addressed to them costs about what one other child does.
        let decoding = f64::from(graph.outbound[planned].iter().any(|&way| graph.ways[way].line.is_some()));
        let demand = |sent: f64| {
            let (cores, bytes) =
                (part * machine.cores(feeds(sent) + decoding), taken.max(sent + machine.work.log_bytes));
            Demand { cores, gbit: bytes * 8e-9, share: machine.share(cores, bytes) }
        };
        let deaths = woken.get(&graph.nodes[planned]).into_iter().flatten();
        let worst = deaths.max_by(|a, b| a.1.total_cmp(b.1));
        let kept = topology.streams.iter().filter(|(_, it)| it.keepers.contains(&node));
        let history = if role == Role::Monitor { topology.history_bytes(node) } else { 0 };
        let disk = history + kept.map(|(&id, _)| topology.keeper_room(id, 0)).sum::<u64>();
        Needs {
            node: topology.node_name(node),
            role,
            usual: demand(sent),
            after_a_death: demand(sent + worst.map_or(0.0, |(_, &bytes)| bytes)),
            worst_death: worst.map(|(&dead, _)| topology.node_name(dead)),
            busiest_thread: part * machine.serial,
            memory_mb: topology.needed_mb(node),
            disk_mb: disk.div_ceil(1_000_000),
        }
    };
    let mut all = Vec::from_iter(graph.nodes.iter().enumerate().map(needs));
    all.sort_by(|a, b| b.usual.cores.total_cmp(&a.usual.cores));
    all
}

/// For each parent of dormant feeds, and each relay whose death would wake some of them: their bytes a second.
fn woken(topology: &Topology, graph: &Graph, rotas: &[Rota]) -> BTreeMap<NodeId, BTreeMap<NodeId, f64>> {
    let mut woken = BTreeMap::<_, BTreeMap<_, f64>>::new();
    for (stream, rota) in topology.streams.values().zip(rotas) {
        let (tariff, mut alike) = (Tariff::new(topology, stream, 1.0), BTreeMap::new());
        for (turn, layout) in &rota.turns {
            let parent = |feed: &Feed| layout.stages[usize::from(feed.parent)].node;
            let is_relay =
                |&node: &NodeId| graph.vertex(node).is_some_and(|at| graph.roles[at] == Role::Relay);
            let stages = layout.stages.iter().map(|it| &it.feeds);
            for feeds in stages.chain(layout.sinks.iter().map(|it| &it.feeds)) {
                for feed in feeds.iter().filter(|feed| feed.is_dormant()) {
                    let Some(link) = feed.link.map(|link| &topology.links[&link]) else { continue };
                    let whole = *alike
                        .entry((feed.loss, link.mtu))
                        .or_insert_with(|| tariff.bytes(tariff.n, &Carriage::new(link, feed.loss, 1)));
                    let bytes = whole * turn.share() * (feed.packets.len() as f64 / tariff.n as f64).min(1.0);
                    for dead in Feed::usual(feeds).map(parent).filter(is_relay) {
                        *woken.entry(parent(feed)).or_default().entry(dead).or_default() += bytes;
                    }
                }
            }
        }
    }
    woken
}
