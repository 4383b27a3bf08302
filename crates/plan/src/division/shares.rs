//! Shares of the capped links, for streams that split their flows.
//!
//! The division starts
//! in proportion to the declared rates. While some cut leaves a stream little room, each link's shares
//! move toward the streams whose cuts through it are tightest: multiplicative weights over a pool of
//! cuts, which max-flows refill. Every feed pays a toll in spares and evidence, so shares are also
//! gathered onto few links.

use std::{collections::BTreeSet, mem};

use rankcast_topology::{Role, StreamId, Topology};

use crate::{
    flow::{Edge, Flow, Network},
    graph::{Graph, Vertex, Way, WayId},
    tariff::Tariff,
};

/// A cut's level is the flow that its stream's shares carry, over n. This one leaves room for long
/// trails and for rounding, and nothing is gained by raising it further.
const AMPLE: f64 = 1.25;
/// A cut that stays below this level with its links to itself is left out, so that it costs nobody else.
const HOPELESS: f64 = 0.8;
/// Flows are whole numbers, so many to a level.
const UNITS: f64 = 1e6;
/// A cut weighs its level to the power of -2^SHARPNESS.
const SHARPNESS: u32 = 6;
/// Each cycle first gathers the shares, for as many steps as it says, and then evens out the levels.
const CYCLES: [usize; 6] = [0, 16, 32, 32, 16, 8];
const ROUNDS_IN_CYCLE: usize = 6;
const STEPS_IN_ROUND: usize = 8;
/// A hurried search ends once its flows have visited so many vertices, and so many more for each stream and node.
const EFFORT: (u64, u64) = (80_000, 12);
/// No share falls below this, or it could not grow again.
const LEAST_SHARE: f64 = 1e-3;

/// A stream's place in the topology's order, and ways that part one of its sources from a receiver.
type Cut = (usize, Vec<WayId>);

/// For each stream in the topology's order and each way, a share from 0 to 1.
#[derive(Clone, Debug)]
pub struct Shares(pub Vec<Vec<f64>>);

/// What a stream would pay on one way, in bytes a second.
#[derive(Clone, Copy)]
struct Price {
    /// For a feed of rank n.
    whole: f64,
    /// The part of that which even the thinnest feed costs, in spares and evidence.
    toll: f64,
}

impl Price {
    /// The flow that a budget carries, over n.
    fn worth(self, budget: f64) -> f64 {
        ((budget - self.toll) / (self.whole - self.toll)).clamp(0.0, AMPLE)
    }
}

struct Claim {
    /// One for each way.
    prices: Vec<Price>,
    sources: Vec<Vertex>,
    receivers: Vec<Vertex>,
}

/// The search for shares.
pub struct Divider<'a> {
    graph: &'a Graph,
    claims: Vec<Claim>,
    pub shares: Shares,
}

impl<'a> Divider<'a> {
    /// Starts in proportion to the declared rates, for `scale` times those.
    pub fn new(topology: &Topology, graph: &'a Graph, scale: f64) -> Self {
        let claims: Vec<_> =
            topology.streams.keys().map(|&id| Claim::new(topology, graph, id, scale)).collect();
        Self { graph, shares: Shares::proportional(topology, graph, &claims), claims }
    }

    /// Whether each source reaches each of its receivers by ways that are ample alone.
    pub fn leaves_wide_paths(&self) -> bool {
        self.claims.iter().enumerate().all(|(stream, claim)| {
            let wide = |way| self.shares.worth(self.graph, &self.claims, stream, way) >= AMPLE;
            claim.sources.iter().all(|&source| {
                let reached = self.graph.outward(source, wide);
                let taking = reached.iter().filter(|(at, _)| claim.receivers.binary_search(at).is_ok());
                taking.count() == claim.receivers.len()
            })
        })
    }

    /// The best shares that it finds, after their worst level. If `hurried`, it keeps within [`EFFORT`].
    pub fn search(self, hurried: bool) -> (f64, Shares) {
        if self.claims.len() == 1 || self.leaves_wide_paths() {
            return (AMPLE, self.shares);
        }
        let Self { graph, claims, mut shares } = self;
        let size = (claims.len() * graph.nodes.len()) as u64;
        let mut effort = if hurried { EFFORT.0 + EFFORT.1 * size } else { u64::MAX };
        let (mut pool, mut least, mut best) = (BTreeSet::new(), f64::INFINITY, (0.0, shares.clone()));
        for gathering in CYCLES {
            for round in 0..ROUNDS_IN_CYCLE {
                let Some(tight) = shares.tight_cuts(graph, &claims, &mut effort) else { return best };
                if tight.is_empty() {
                    return (AMPLE, shares);
                }
                let (strain, worst) = shares.strain(graph, &claims, &tight);
                if strain < least {
                    (least, best) = (strain, (worst, shares.clone()));
                }
                pool.extend(tight);
                for step in round * STEPS_IN_ROUND..(round + 1) * STEPS_IN_ROUND {
                    shares.step(graph, &claims, &pool, step < gathering);
                }
            }
        }
        best
    }
}

impl Shares {
    fn proportional(topology: &Topology, graph: &Graph, claims: &[Claim]) -> Self {
        let wants = |(&stream, claim): (&StreamId, &Claim)| {
            let carries = |vertex: Vertex| topology.carries(graph.nodes[vertex], stream);
            graph
                .ways
                .iter()
                .zip(&claim.prices)
                .map(|(way, price)| if carries(way.tail) && carries(way.head) { price.whole } else { 0.0 })
                .collect()
        };
        let mut shares = Self(topology.streams.keys().zip(claims).map(wants).collect());
        (0..graph.ways.len()).for_each(|way| shares.normalise(way));
        shares
    }

    fn normalise(&mut self, way: WayId) {
        let total = self.0.iter().map(|shares| shares[way]).sum::<f64>().max(f64::MIN_POSITIVE);
        self.0.iter_mut().for_each(|shares| shares[way] /= total);
    }

    /// The bytes a second that a stream may use.
    pub fn budget(&self, graph: &Graph, stream: usize, way: WayId) -> f64 {
        let share = self.0[stream][way];
        if share > 0.0 { share * graph.ways[way].capacity } else { 0.0 }
    }

    fn worth(&self, graph: &Graph, claims: &[Claim], stream: usize, way: WayId) -> f64 {
        claims[stream].prices[way].worth(self.budget(graph, stream, way))
    }

    fn level(&self, graph: &Graph, claims: &[Claim], (stream, ways): &Cut) -> f64 {
        ways.iter().map(|&way| self.worth(graph, claims, *stream, way)).sum()
    }

    /// What the search lowers: the reciprocal of the worst level, plus the levels that fall short of 1.
    /// The worst level comes with it.
    fn strain(&self, graph: &Graph, claims: &[Claim], cuts: &BTreeSet<Cut>) -> (f64, f64) {
        let levels = || cuts.iter().map(|cut| self.level(graph, claims, cut));
        let worst = levels().fold(AMPLE, f64::min).max(0.01);
        (1.0 / worst + levels().map(|level| (1.0 - level).max(0.0)).sum::<f64>(), worst)
    }

    /// Each receiver's smallest cut, where that is not ample, if they are found with the `effort` that is left.
    fn tight_cuts(&self, graph: &Graph, claims: &[Claim], effort: &mut u64) -> Option<BTreeSet<Cut>> {
        let mut cuts = BTreeSet::new();
        for (stream, claim) in claims.iter().enumerate() {
            let units = |way| (self.worth(graph, claims, stream, way) * UNITS) as i64;
            let capacities: Vec<_> = (0..graph.ways.len()).map(units).collect();
            let hopeful = |ways: &Vec<WayId>| {
                ways.iter().map(|&way| claim.prices[way].worth(graph.ways[way].capacity)).sum::<f64>()
                    >= HOPELESS
            };
            for &source in &claim.sources {
                let found = smallest_cuts(graph, &capacities, (source, &claim.receivers), effort)?;
                cuts.extend(found.into_iter().filter(hopeful).map(|ways| (stream, ways)));
            }
        }
        Some(cuts)
    }

    /// Moves each way's shares toward the streams whose cuts weigh most on it.
    fn step(&mut self, graph: &Graph, claims: &[Claim], pool: &BTreeSet<Cut>, gather: bool) {
        let weight = |level: f64| (0..SHARPNESS).fold(AMPLE / level.max(0.01), |weight, _| weight * weight);
        // A stream with no known cut through a way may have one that is only just ample.
        let mut pulls = vec![vec![1.0; graph.ways.len()]; claims.len()];
        for cut in pool {
            let weight = weight(self.level(graph, claims, cut));
            cut.1.iter().for_each(|&way| pulls[cut.0][way] += weight);
        }
        for way in 0..graph.ways.len() {
            if pulls.iter().all(|pulls| pulls[way] == 1.0) {
                continue;
            }
            for (stream, (shares, pulls)) in
                self.0.iter_mut().zip(&pulls).enumerate().filter(|(_, (shares, _))| shares[way] > 0.0)
            {
                let share = shares[way].max(LEAST_SHARE);
                // Equal streams would stay equal for ever, so each way favours one a little.
                let favour = if (way + stream) % claims.len() == 0 { 1.1 } else { 1.0 };
                let growth =
                    if gather { root(favour * share / claims[stream].prices[way].whole, 3) } else { 1.0 };
                shares[way] = share * growth * root(pulls[way], SHARPNESS);
            }
            self.normalise(way);
        }
    }
}

impl Claim {
    fn new(topology: &Topology, graph: &Graph, id: StreamId, scale: f64) -> Self {
        let stream = &topology.streams[&id];
        let tariff = Tariff::new(topology, stream, scale);
        let sources: Vec<_> = stream.sources.iter().filter_map(|&source| graph.vertex(source)).collect();
        let mut hops = vec![0; graph.nodes.len()];
        sources
            .iter()
            .take(1)
            .flat_map(|&source| graph.outward(source, |_| true))
            .for_each(|(at, depth)| hops[at] = depth);
        let price = |way: &Way| {
            // On a crowded mesh, a trail is about twice as long as the shortest path.
            let carriage = graph.declared(topology, way, 1 + 2 * hops[way.tail]);
            let [half, whole] = [tariff.n / 2, tariff.n].map(|flow| tariff.bytes(flow, &carriage));
            Price { whole, toll: (2.0 * half - whole).clamp(0.0, 0.5 * whole) }
        };
        Self {
            prices: graph.ways.iter().map(price).collect(),
            sources,
            receivers: graph.receivers(topology, id),
        }
    }
}

/// The smallest cut of each receiver whose max-flow is not ample.
fn smallest_cuts(
    graph: &Graph,
    capacities: &[i64],
    (source, receivers): (Vertex, &[Vertex]),
    effort: &mut u64,
) -> Option<Vec<Vec<WayId>>> {
    let edges = graph.ways.iter().map(|way| Edge { tail: way.tail, head: way.head, cost: 0 }).collect();
    let mut network = Network::new(graph.nodes.len(), edges, source);
    let ample = (AMPLE * UNITS) as i64;
    let relays = graph.outward(source, |_| true).into_iter().map(|(vertex, _)| vertex);
    let relays = relays.filter(|&vertex| graph.roles[vertex] == Role::Relay);
    let mut cuts = Vec::new();
    for vertex in relays.chain(receivers.iter().copied()) {
        let Flow { value, mut cut, .. } = network.flow(vertex, ample, |way| capacities[way]);
        *effort = effort.saturating_sub(mem::take(&mut network.effort));
        if *effort == 0 {
            return None;
        }
        if graph.roles[vertex] == Role::Receiver {
            cut.retain(|&way| network.distance(graph.ways[way].tail).is_some());
            cut.sort_unstable();
            cuts.extend(Some(cut).filter(|cut| !cut.is_empty()));
        } else if value == ample {
            // It lies on the source's side of every tight cut. Letting flows start there keeps searches local.
            network.add_origin(vertex);
        }
    }
    Some(cuts)
}

/// The square root, taken `times` times.
fn root(x: f64, times: u32) -> f64 {
    (0..times).fold(x, |x, _| x.sqrt())
}
