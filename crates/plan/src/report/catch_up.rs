//! Whether each receiver can make up an outage of its own, and what that asks of the nodes' stores.
//!
//! Relays that hold whole batches keep the stream for it, and it reads that with its feed off. What they lack comes
//! over the capacity that plans leave idle. If that cannot outrun the stream, the feed stays on meanwhile, and the
//! receiver must store it until the gap is closed.
//!
//! A pace is a multiple of the load that the receiver takes, as all of its streams catch up together.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::{NodeId, Role, Stream, StreamId, Topology};
use serde::Serialize;

use crate::{
    Feed,
    flow::{Edge, Network},
    graph::{Graph, RESERVED, Vertex, WayId},
    layout::Layout,
    rota::Rota,
    tariff::{HEADER_BYTES, OVERHEAD},
};

/// The outage that the promise covers.
pub const OUTAGE_S: f64 = 30.0;
/// The time in which a link comes back and the fetching starts, as the rule for what is recoverable allows it.
const REACTION_S: f64 = 3.0;
/// Nodes serve no neighbour faster.
const TOP_PACE: f64 = 4.0;

/// How a stream's receivers make up an outage.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CatchUp {
    /// The receiver that takes longest.
    pub receiver: String,
    /// How long. None if it would lose batches, or never be current again.
    pub seconds: Option<f64>,
    /// Every receiver that would.
    pub unable: Vec<String>,
}

/// The memory in which a source, relay or receiver keeps batches for those who are behind.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Store {
    /// The node.
    pub node: String,
    /// Its `store_mb`.
    pub mb: usize,
    /// How long the declared load takes to fill it.
    pub seconds: f64,
    /// What it must hold, because the links above it cannot bring that again in time.
    pub needed_seconds: f64,
}

/// The receivers that some live traffic is for.
#[derive(Clone, Copy, Default, PartialEq)]
enum Audience {
    #[default]
    Nobody,
    One(NodeId),
    Several,
}

impl Audience {
    fn add(&mut self, other: Self) {
        *self = match (*self, other) {
            (Self::Nobody, any) | (any, Self::Nobody) => any,
            (a, b) if a == b => a,
            _ => Self::Several,
        };
    }
}

/// The nodes that keep the stream for a receiver whose feed is off.
#[derive(Default)]
struct Replay {
    holders: Vec<NodeId>,
    /// The bytes a second from them to the receiver.
    width: f64,
}

/// The room that all streams' plans leave.
struct Room<'a> {
    topology: &'a Topology,
    graph: &'a Graph,
    loads: Vec<f64>,
    audiences: Vec<Audience>,
    needed: BTreeMap<NodeId, f64>,
}

/// Takes each stream's rota. A stream's figure is None if no cap slows any of its receivers.
pub fn catch_up(topology: &Topology, graph: &Graph, rotas: &[Rota]) -> (Vec<Option<CatchUp>>, Vec<Store>) {
    let loads = (0..graph.ways.len()).map(|way| rotas.iter().filter_map(|rota| rota.loads.get(way)).sum());
    let audiences = vec![Audience::Nobody; graph.ways.len()];
    let mut room = Room { topology, graph, loads: loads.collect(), audiences, needed: BTreeMap::new() };
    rotas.iter().flat_map(|rota| &rota.turns).for_each(|(_, layout)| room.add_audiences(layout));
    let streams = topology.streams.keys().zip(rotas).map(|(&id, rota)| room.stream(id, rota)).collect();
    let stores = topology.nodes.iter().filter(|&(&id, node)| {
        matches!(node.role, Role::Source | Role::Relay | Role::Receiver) && room.load(id) > 0.0
    });
    let store = |(&id, _)| Store {
        node: topology.node_name(id),
        mb: topology.store_bytes(id) / 1_000_000,
        seconds: room.stored(id),
        needed_seconds: room.needed.get(&id).copied().unwrap_or(0.0),
    };
    (streams, stores.map(store).collect())
}

impl Room<'_> {
    fn add_audiences(&mut self, layout: &Layout) {
        let mut of_stages = vec![Audience::Nobody; layout.stages.len()];
        let sinks = layout.sinks.iter().map(|sink| (sink.node, &sink.feeds, None));
        // Children come after their parents.
        let stages =
            layout.stages.iter().enumerate().rev().map(|(at, stage)| (stage.node, &stage.feeds, Some(at)));
        for (node, feeds, stage) in sinks.chain(stages) {
            let audience = stage.map_or(Audience::One(node), |at| of_stages[at]);
            for feed in Feed::usual(feeds) {
                of_stages[usize::from(feed.parent)].add(audience);
                self.way(node, feed).into_iter().for_each(|way| self.audiences[way].add(audience));
            }
        }
    }

    fn stream(&mut self, id: StreamId, rota: &Rota) -> Option<CatchUp> {
        let graph = self.graph;
        let source = graph.vertex(*self.topology.streams[&id].sources.first()?)?;
        let edges = graph.ways.iter().map(|way| Edge { tail: way.tail, head: way.head, cost: 1 });
        let mut network = Network::new(graph.nodes.len(), edges.collect(), source);
        let mut times = Vec::new();
        // One that takes only what is addressed to it fetches only that.
        let takes_all = |&receiver: &Vertex| self.topology.addressed_only(graph.nodes[receiver]).is_none();
        for receiver in Vec::from_iter(graph.receivers(self.topology, id).into_iter().filter(takes_all)) {
            let load = OVERHEAD * self.load(graph.nodes[receiver]);
            let top = (TOP_PACE * load) as i64;
            let [feed_on, feed_off] = [None, Some(graph.nodes[receiver])].map(|unfed| {
                let width = |way: WayId| (self.width(way, unfed) as i64).min(top);
                network.flow(receiver, top, width).value as f64 / top as f64 * TOP_PACE
            });
            if feed_off < TOP_PACE {
                times.push((self.receiver(receiver, rota, feed_on, feed_off), graph.nodes[receiver]));
            }
        }
        let &(seconds, slowest) = times.iter().rev().max_by(|a, b| a.0.total_cmp(&b.0))?;
        let unable = times.iter().filter(|(seconds, _)| seconds.is_infinite());
        Some(CatchUp {
            receiver: self.topology.node_name(slowest),
            seconds: seconds.is_finite().then_some(seconds),
            unable: unable.map(|&(_, receiver)| self.topology.node_name(receiver)).collect(),
        })
    }

    /// How long a receiver takes, given the paces at which it can fetch from the log. Infinite if it is unable.
    fn receiver(&mut self, receiver: Vertex, rota: &Rota, feed_on: f64, feed_off: f64) -> f64 {
        let node = self.graph.nodes[receiver];
        let replay = |(_, layout): &(_, Layout)| {
            self.replay(node, &layout.sinks.iter().find(|sink| sink.node == node)?.feeds, node, layout)
        };
        let replays = rota.turns.iter().map(replay).collect::<Option<Vec<_>>>().unwrap_or_default();
        let holders = Vec::from_iter(replays.iter().flat_map(|replay| &replay.holders).copied());
        let kept = holders.iter().map(|&holder| self.stored(holder)).reduce(f64::min).unwrap_or(0.0);
        let width = replays.iter().map(|replay| replay.width).fold(f64::INFINITY, f64::min);
        let pace = (width / (OVERHEAD * self.load(node))).clamp(feed_off, TOP_PACE);
        if kept >= OUTAGE_S {
            return merge_time(pace);
        }
        // The gap's last batch expires one retention time after the return.
        let deadline = self.topology.retention.as_secs_f64() - REACTION_S;
        // A relay that keeps the stream can leave the feed out whenever that frees the link that limits the pace.
        let refetch = if holders.is_empty() { feed_on } else { feed_off };
        let gap_time = kept / pace + (OUTAGE_S - kept) / refetch;
        if merge_time(feed_off).is_infinite() {
            if gap_time <= deadline {
                self.need(node, gap_time);
            } else if pace > 1.0 {
                let enough = (OUTAGE_S - deadline * refetch) / (1.0 - refetch / pace);
                holders.into_iter().for_each(|holder| self.need(holder, enough.min(OUTAGE_S)));
            }
        }
        let fits = gap_time <= deadline.min(self.stored(node));
        merge_time(feed_off).min(if fits { gap_time.max(merge_time(pace)) } else { f64::INFINITY })
    }

    /// Who replays `node`'s feeds when `receiver` has turned its own off. None if one of them holds only parts.
    fn replay(&self, node: NodeId, feeds: &[Feed], receiver: NodeId, layout: &Layout) -> Option<Replay> {
        let (mut replay, mut counted) = (Replay::default(), BTreeSet::new());
        for feed in Feed::usual(feeds) {
            let parent = &layout.stages[usize::from(feed.parent)];
            let is_freed = |way: WayId| self.audiences[way] == Audience::One(receiver);
            let own = Feed::usual(&parent.feeds).all(|feed| self.way(parent.node, feed).is_none_or(is_freed));
            let above = (own && !parent.feeds.is_empty())
                .then(|| self.replay(parent.node, &parent.feeds, receiver, layout))
                .flatten();
            let whole = usize::from(parent.need) >= self.topology.code.n();
            let above = above
                .or_else(|| whole.then(|| Replay { holders: vec![parent.node], width: f64::INFINITY }))?;
            let width = self.way(node, feed).map_or(f64::INFINITY, |way| self.width(way, Some(receiver)));
            replay.width += if counted.insert(feed.link) { width.min(above.width) } else { 0.0 };
            replay.holders.extend(above.holders);
        }
        Some(replay)
    }

    fn way(&self, node: NodeId, feed: &Feed) -> Option<WayId> {
        let inbound = &self.graph.inbound[self.graph.vertex(node)?];
        inbound.iter().copied().find(|&way| Some(self.graph.ways[way].link) == feed.link)
    }

    /// The bytes a second that a way has for fetching, while the `unfed` receiver's feed is off.
    fn width(&self, way: WayId, unfed: Option<NodeId>) -> f64 {
        let freed = unfed.is_some_and(|unfed| self.audiences[way] == Audience::One(unfed));
        let (live, way) = (if freed { 0.0 } else { self.loads[way] }, &self.graph.ways[way]);
        (way.capacity / (1.0 - RESERVED) - live).max(0.0)
            * (1.0 - f64::from(self.topology.links[&way.link].loss))
    }

    /// The bytes a second of the streams that a node carries.
    fn load(&self, node: NodeId) -> f64 {
        let bytes = |stream: &Stream| {
            let own = self.topology.addressed_only(node).map(<(u32, u32)>::from);
            let (rate, batch_bytes) = own.unwrap_or((stream.rate, stream.batch_bytes));
            f64::from(rate) * (f64::from(batch_bytes) + HEADER_BYTES)
        };
        let carried = self.topology.streams.iter().filter(|&(&id, _)| self.topology.carries(node, id));
        carried.map(|(_, stream)| bytes(stream)).sum()
    }

    /// The seconds of its load that a node's store holds.
    fn stored(&self, node: NodeId) -> f64 {
        self.topology.store_bytes(node) as f64 / self.load(node)
    }

    fn need(&mut self, node: NodeId, seconds: f64) {
        let needed = self.needed.entry(node).or_default();
        *needed = needed.max(seconds);
    }
}

/// How long a receiver whose feed is off takes to be current, since the stream runs on while it reads at `pace`.
fn merge_time(pace: f64) -> f64 {
    OUTAGE_S / (pace - 1.0).max(0.0)
}
