//! What the links and processors can carry from one stream's log to one subscriber, at one moment.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::{
    algo::{dijkstra, dinics},
    graph::{DiGraph, NodeIndex},
};
use rankcast_topology::Role;

use super::{
    delivery::Subscription,
    moment::Moment,
    traffic::{Traffic, Volume},
};
use crate::records::{Micros, micros};

/// The bytes a second of a link with no cap: far above any load, and small enough to add up.
const UNLIMITED: f64 = 1e12;
/// The batches that one core passes on in a second. Real relays at low rates, where little is shared, do about that.
const BATCHES_PER_CORE: f64 = 2000.0;
/// The share of a core that keeping one link up takes: 20 pulses a second each way, with a wake for each.
const UPKEEP: f64 = 0.001;
/// What each of a node's links adds to a live batch's work, as it may have to be sealed and sent on all.
const FAN_OUT: f64 = 0.1;
/// The share of a link that plans may use.
const PLANNED: f64 = 0.9;
/// A liar within t can force batches to cross its links coded, with 2t more packets and their coefficients.
const CODED: f64 = 1.1 / 1.4;

/// The two ways to catch up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Feed {
    /// New batches come live, and what is left of each link carries the gap.
    On,
    /// Everything is fetched, over all that others do not need.
    Off,
}

/// The paths from the log at one moment.
pub struct Flow {
    /// Over the quickest path.
    pub round_trip: Micros,
    /// Whether the live feed fits.
    pub fed: bool,
    /// The bytes a second that can be fetched, by [`Feed`].
    pub room: [f64; 2],
}

/// What a link's direction, or a node, has to pass traffic with.
#[derive(Clone, Copy)]
enum Limit {
    None,
    Link { bytes: f64, from: usize, to: usize, coded: bool },
    Processor { batches: f64, live_work: f64, node: usize },
}

/// One direction of a link, the way through a node, or the way from the log into one of its nodes.
#[derive(Clone, Copy)]
struct Edge {
    limit: Limit,
    round_trip_ms: f64,
    /// Keepers serve what is fetched, and only sources send live.
    live: bool,
}

/// Works out one subscription's flows.
pub struct Router<'a> {
    subscription: &'a Subscription<'a>,
    traffic: &'a Traffic<'a>,
    /// When its subscriber got each batch, by stream and request.
    got: BTreeMap<(usize, u64), Micros>,
    /// The mean bytes of a fetched batch.
    mean: f64,
    /// For a link's direction, the receivers that it can lead to.
    beyond: BTreeMap<(usize, usize), BTreeSet<&'a str>>,
}

impl<'a> Router<'a> {
    /// `own` are all of its subscriber's subscriptions.
    pub fn new(subscription: &'a Subscription, own: &[&Subscription], traffic: &'a Traffic) -> Self {
        let (mut got, mut all) = (BTreeMap::new(), Volume::default());
        for each in own {
            for batch in each.batches() {
                got.extend(batch.delivered.map(|at| ((each.stream, batch.request), at)));
                all += Volume::of(batch.len);
            }
        }
        let mean = all.fetched() / all.batches.max(1.0);
        Self { subscription, traffic, got, mean, beyond: BTreeMap::new() }
    }

    /// The flow at `at`, if there is a path.
    pub fn flow(&mut self, mesh: &Moment<'a>, at: Micros) -> Option<Flow> {
        let (graph, log, sink) = self.graph(mesh);
        let round_trip_ms =
            *dijkstra(&graph, log, Some(sink), |edge| edge.weight().round_trip_ms).get(&sink)?;
        let max_flow = |width: &dyn Fn(&Edge) -> f64| {
            dinics(&graph.map(|_, _| (), |_, edge| width(edge).clamp(0.0, UNLIMITED) as u64), log, sink).0
                as f64
        };
        // In millionths of the feed, as flows are whole numbers.
        let feeds = max_flow(&|edge| if edge.live { 1e6 * self.feeds(mesh, edge.limit, at) } else { 0.0 });
        let room = [Feed::On, Feed::Off].map(|feed| max_flow(&|edge| self.spare(mesh, edge.limit, at, feed)));
        Some(Flow { round_trip: micros(round_trip_ms / 1e3), fed: feeds >= 1e6, room })
    }

    /// Each node is a way in and a way out, with its processor between them.
    fn graph(&mut self, mesh: &Moment<'a>) -> (DiGraph<(), Edge>, NodeIndex, NodeIndex) {
        let (scenario, receiver) = (mesh.scenario, mesh.nodes[self.subscription.receiver]);
        let stream = &scenario.streams[self.subscription.stream];
        let mut graph = DiGraph::new();
        let (log, sink) = (graph.add_node(()), graph.add_node(()));
        let free = Edge { limit: Limit::None, round_trip_ms: 0.0, live: true };
        let mut ways = BTreeMap::new();
        for (node, spec) in scenario.nodes.iter().enumerate().filter(|&(node, _)| mesh.running[node]) {
            let (sends, keeps) = (stream.sources.contains(&spec.name), stream.keepers.contains(&spec.name));
            if !(sends || keeps || spec.role == Role::Relay || node == receiver) {
                continue;
            }
            let (way_in, way_out) = (graph.add_node(()), graph.add_node(()));
            let links = mesh.hops[node].len() as f64;
            let processor = |share| Limit::Processor {
                batches: BATCHES_PER_CORE * (share - UPKEEP * links),
                live_work: 1.0 + FAN_OUT * links,
                node,
            };
            let limit = mesh.cpu_shares[node].map_or(Limit::None, processor);
            graph.add_edge(way_in, way_out, Edge { limit, ..free });
            if sends || keeps {
                graph.add_edge(log, way_in, Edge { live: sends, ..free });
            } else if node == receiver {
                graph.add_edge(way_out, sink, free);
            }
            ways.insert(node, (way_in, way_out));
        }
        for (&from, &(_, way_out)) in ways.iter().filter(|(from, _)| **from != receiver) {
            for hop in &mesh.hops[from] {
                let errors = mesh.errors(from, hop).filter(|&errors| errors <= scenario.t.into());
                let onward = hop.to == receiver || scenario.nodes[hop.to].role == Role::Relay;
                let (Some(errors), Some(&(way_in, _)), true) = (errors, ways.get(&hop.to), onward) else {
                    continue;
                };
                let both = mesh.conditions[hop.link];
                let arrives = 1.0 - both[hop.side].loss - both[hop.side].corruption;
                let limit = both[hop.side].capacity_mbit[hop.side].map_or(Limit::None, |mbit| {
                    self.beyond.entry((from, hop.to)).or_insert_with(|| beyond(mesh, from, hop.to));
                    Limit::Link { bytes: mbit * 1e6 / 8.0 * arrives, from, to: hop.to, coded: errors > 0 }
                });
                let round_trip_ms = both.iter().map(|way| way.delay_ms + way.jitter_ms).sum();
                graph.add_edge(way_out, way_in, Edge { limit, round_trip_ms, live: true });
            }
        }
        (graph, log, sink)
    }

    /// How many times the live feed fits.
    fn feeds(&self, mesh: &Moment, limit: Limit, at: Micros) -> f64 {
        let (live, _) = self.load(mesh, limit, at, Feed::On);
        match limit {
            Limit::None => UNLIMITED,
            Limit::Link { bytes, .. } => PLANNED * bytes / live.live().max(1.0),
            Limit::Processor { batches, live_work, .. } => {
                PLANNED * batches / (live_work * live.batches).max(1.0)
            }
        }
    }

    /// The bytes a second that are left for fetching.
    fn spare(&self, mesh: &Moment, limit: Limit, at: Micros, feed: Feed) -> f64 {
        let (live, late) = self.load(mesh, limit, at, feed);
        match limit {
            Limit::None => UNLIMITED,
            Limit::Link { bytes, coded, .. } => {
                (bytes - live.live()) * if coded { CODED } else { 1.0 } - late.fetched()
            }
            Limit::Processor { batches, live_work, .. } => {
                (batches - live_work * live.batches - late.batches) * self.mean
            }
        }
    }

    /// What it has to carry first: the live feed, and older batches for others. Those that this subscriber
    /// lacked too are left out, as one copy serves both.
    fn load(&self, mesh: &Moment, limit: Limit, at: Micros, feed: Feed) -> (Volume, Volume) {
        let (mut live, mut late) = (Volume::default(), Volume::default());
        let (scenario, &Subscription { receiver, pace, .. }) = (mesh.scenario, self.subscription);
        let (sender, beyond) = match limit {
            Limit::None => return (live, late),
            Limit::Link { from, to, .. } => (&scenario.nodes[from], self.beyond.get(&(from, to))),
            Limit::Processor { node, .. } => (&scenario.nodes[node], None),
        };
        // To a slow reader, its receiver's prompt one is another.
        let other = |name: &&str| {
            (*name != receiver || pace.is_some())
                && (sender.role != Role::Receiver || *name == receiver)
                && beyond.is_none_or(|beyond| beyond.contains(name))
        };
        for (index, second) in self.traffic.at(at) {
            let stream = &scenario.streams[index];
            let (sends, keeps) =
                (stream.sources.contains(&sender.name), stream.keepers.contains(&sender.name));
            if !(sends || keeps || matches!(sender.role, Role::Relay | Role::Receiver)) {
                continue;
            }
            let own = feed == Feed::On && scenario.nodes[mesh.nodes[receiver]].takes(stream);
            let commits = (sends || keeps) && beyond.is_none();
            if commits || (!keeps && (own || second.current.iter().any(other))) {
                live += second.acknowledged;
            }
            for (&request, (len, takers)) in &second.late {
                let lacked = pace.is_none()
                    && scenario.nodes[mesh.nodes[receiver]].takes(stream)
                    && self.got.get(&(index, request)).is_none_or(|&got| got >= at);
                if !lacked && takers.iter().any(other) {
                    late += Volume::of(*len);
                }
            }
        }
        (live, late)
    }
}

/// The receivers that a link can lead to, without turning back through its sender.
fn beyond<'a>(mesh: &Moment<'a>, from: usize, to: usize) -> BTreeSet<&'a str> {
    let nodes = &mesh.scenario.nodes;
    let (mut seen, mut open) = (BTreeSet::from([from, to]), vec![to]);
    while let Some(node) = open.pop() {
        let hops = mesh.hops[node].iter().filter(|_| nodes[node].role == Role::Relay);
        open.extend(hops.map(|hop| hop.to).filter(|&next| seen.insert(next)));
    }
    seen.into_iter()
        .map(|node| &nodes[node])
        .filter(|node| node.role == Role::Receiver)
        .map(|node| &*node.name)
        .collect()
}
