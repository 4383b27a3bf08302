//! Packs whole trees into the capped links, for all streams at once.
//!
//! A split flow pays for spares and evidence on each of its branches. A source that sends its flights
//! down different trees in turn spreads its load as widely, and pays for one. This looks for a few trees
//! for each source, and their parts of the flights, that leave the fullest link least full. It lowers
//! the sum of a high power of each way's fullness, by regrowing one tree at a time and moving parts
//! between trees.

use std::{collections::BTreeMap, rc::Rc};

use rankcast_topology::{StreamId, Topology};

use super::trees;
use crate::{
    Turn,
    graph::{Graph, Vertex, WayId},
    tariff::{LONGEST_CROSSING, Tariff},
};

/// Links that are no fuller than this leave no reason for another turn.
pub const ROOMY: f64 = 0.8;
/// Nor does a gain of less than this factor.
const GAIN: f64 = 1.01;
/// A turn has no fewer parts than this, so that its links carry enough to be judged by.
const LEAST_PARTS: u8 = 4;
/// A tree is refused if a way of it is this many hops from the source.
const DEEPEST: usize = 64;
/// The fullness of a way is raised to the power of 2^sharpness. A cycle starts sharp, so that first trees
/// are short wherever there is room. It then goes blunt, which shakes them loose, and sharp again.
const SHARPNESS: [u32; 5] = [5, 3, 4, 5, 6];
/// Fullness is counted against the fullest way's, or this if that is less. So room to spare goes to shorter paths.
const TIGHT: f64 = 0.9;
/// The most cycles for each number of trees. A large mesh gets fewer, and then fewer trees, so that
/// growing them looks at no more than `EFFORT` ways in all.
const CYCLES: usize = 4;
const EFFORT: usize = 250_000;

/// One tree, and how many of its source's flights go down it.
#[derive(Clone, Debug)]
pub struct Tree {
    /// Out of [`Turn::WHOLE`].
    pub parts: u8,
    /// For each way, the bytes a second if every flight did. It is 0 off the tree.
    pub bytes: Vec<f64>,
}

/// One source's trees.
#[derive(Clone, Debug)]
pub struct Grove {
    /// Its stream's place in the topology's order.
    pub stream: usize,
    pub id: StreamId,
    pub source: Vertex,
    pub trees: Vec<Tree>,
    /// For each way, the bytes a second of all turns.
    pub loads: Vec<f64>,
}

impl Grove {
    fn add(&mut self, turn: usize, parts: f64) {
        let share = parts / f64::from(Turn::WHOLE);
        self.loads.iter_mut().zip(&self.trees[turn].bytes).for_each(|(load, bytes)| *load += share * bytes);
    }

    fn recount(&mut self) {
        self.loads.fill(0.0);
        (0..self.trees.len()).for_each(|turn| self.add(turn, self.trees[turn].parts.into()));
    }
}

/// What one stream asks of the ways.
struct Demand {
    receivers: Vec<Vertex>,
    /// For each way that can take whole flights, a feed's bytes a second by the hops before it.
    prices: Vec<Option<Rc<[f64]>>>,
}

impl Demand {
    fn new(topology: &Topology, graph: &Graph, id: StreamId, scale: f64) -> Self {
        let (tariff, mut kinds) = (Tariff::new(topology, &topology.streams[&id], scale), BTreeMap::new());
        let prices = graph.ways.iter().map(|way| {
            let link = &topology.links[&way.link];
            let carriage = graph.declared(topology, way, 0);
            let whole = |hops| tariff.bytes(tariff.n, &graph.declared(topology, way, hops + 1));
            let prices: &Rc<[f64]> = kinds
                .entry((link.mtu, link.max_frame(), carriage.loss, carriage.top_ups))
                .or_insert_with(|| (0..DEEPEST).map(whole).collect());
            let crossing = prices[0] / tariff.rate * tariff.flight as f64 / way.capacity;
            (crossing <= LONGEST_CROSSING && tariff.is_wide(&carriage)).then(|| Rc::clone(prices))
        });
        Self { prices: prices.collect(), receivers: graph.receivers(topology, id) }
    }
}

/// For each stream and way, the most that any one of its sources would load it with.
pub fn stream_loads<'a>(
    groves: impl Iterator<Item = &'a Grove>,
    streams: usize,
    ways: usize,
) -> Vec<Vec<f64>> {
    let mut all = vec![vec![0.0f64; ways]; streams];
    for grove in groves {
        all[grove.stream].iter_mut().zip(&grove.loads).for_each(|(most, &load)| *most = most.max(load));
    }
    all
}

/// What the other groves leave to one.
struct Strain {
    /// For each way: other streams' load, that of the stream's other sources, and the fullness of a byte.
    ways: Vec<[f64; 3]>,
    sharpness: u32,
}

impl Strain {
    fn of(&self, way: WayId, load: f64) -> f64 {
        let [others, sibling, per_byte] = self.ways[way];
        (0..self.sharpness).fold(((others + load.max(sibling)) * per_byte).clamp(0.01, 100.0), |x, _| x * x)
    }

    /// What it adds to the strain to put a share of the flights on some ways.
    fn added(&self, loads: &[f64], share: f64, bytes: impl Iterator<Item = (WayId, f64)>) -> f64 {
        bytes.map(|(way, bytes)| self.of(way, loads[way] + share * bytes) - self.of(way, loads[way])).sum()
    }
}

struct Packer<'a> {
    graph: &'a Graph,
    demands: Vec<Demand>,
    groves: Vec<Grove>,
}

/// A grove for each source, and how full they leave the fullest way.
pub fn pack(topology: &Topology, graph: &Graph, scale: f64) -> Option<(f64, Vec<Grove>)> {
    let demands = topology.streams.keys().map(|&id| Demand::new(topology, graph, id, scale)).collect();
    let groves = topology.streams.iter().enumerate().flat_map(|(stream, (&id, spec))| {
        let sources = spec.sources.iter().filter_map(|&source| graph.vertex(source));
        sources.map(move |source| Grove {
            stream,
            id,
            source,
            trees: Vec::new(),
            loads: vec![0.0; graph.ways.len()],
        })
    });
    let mut packer = Packer { graph, demands, groves: groves.collect() };
    let cycle = SHARPNESS.len() * packer.groves.len() * graph.ways.len();
    let effort = |trees: usize| cycle * (1..=trees).sum::<usize>();
    let cycles = (EFFORT / effort(Turn::MOST).max(1)).clamp(1, CYCLES);
    let mut best = (f64::INFINITY, Vec::new());
    for trees in (1..=Turn::MOST).take_while(|&trees| trees == 1 || effort(trees) <= EFFORT) {
        let (gain, found) = (if best.0 <= 1.0 { GAIN } else { 1.0 }, packer.search(trees, cycles)?);
        if found.0 * gain < best.0 {
            best = found;
        }
        if best.0 <= ROOMY {
            break;
        }
    }
    best.1.iter_mut().for_each(|grove| grove.trees.retain(|tree| tree.parts > 0));
    Some(best)
}

impl Packer<'_> {
    /// Gives each grove another turn, and returns the best that some cycles then find, with its peak.
    fn search(&mut self, turns: usize, cycles: usize) -> Option<(f64, Vec<Grove>)> {
        let parts = if turns == 1 { Turn::WHOLE } else { 0 };
        let bare = Tree { parts, bytes: vec![0.0; self.graph.ways.len()] };
        self.groves.iter_mut().for_each(|grove| grove.trees.push(bare.clone()));
        let mut best = (f64::INFINITY, Vec::new());
        for sharpness in SHARPNESS.repeat(cycles) {
            for at in 0..self.groves.len() {
                let strain = self.strain(at, sharpness);
                for turn in (0..turns).rev() {
                    self.regrow(at, turn, &strain)?;
                    for other in (0..turns).filter(|&other| other != turn) {
                        shift(&mut self.groves[at], other, turn, &strain);
                    }
                }
            }
            let peak = self.peak();
            if peak < best.0 {
                best = (peak, self.groves.clone());
            }
            if peak <= ROOMY {
                break;
            }
        }
        Some(best)
    }

    fn peak(&self) -> f64 {
        let loads = stream_loads(self.groves.iter(), self.demands.len(), self.graph.ways.len());
        let total = |way: WayId| loads.iter().map(|loads| loads[way]).sum::<f64>();
        self.graph.ways.iter().enumerate().map(|(at, way)| total(at) / way.capacity).fold(0.0, f64::max)
    }

    fn strain(&self, at: usize, sharpness: u32) -> Strain {
        let others = self.groves.iter().enumerate().filter(|&(other, _)| other != at).map(|(_, grove)| grove);
        let loads = stream_loads(others, self.demands.len(), self.graph.ways.len());
        let (stream, peak) = (self.groves[at].stream, self.peak().max(TIGHT));
        let way = |way: WayId| {
            let (total, sibling) = (loads.iter().map(|loads| loads[way]).sum::<f64>(), loads[stream][way]);
            [total - sibling, sibling, 1.0 / (peak * self.graph.ways[way].capacity)]
        };
        Strain { ways: (0..self.graph.ways.len()).map(way).collect(), sharpness }
    }

    /// Grows a turn's tree afresh, and keeps the better of the two.
    fn regrow(&mut self, at: usize, turn: usize, strain: &Strain) -> Option<()> {
        let grove = &mut self.groves[at];
        let (demand, parts) = (&self.demands[grove.stream], grove.trees[turn].parts);
        grove.add(turn, -f64::from(parts));
        let share = f64::from(parts.max(LEAST_PARTS)) / f64::from(Turn::WHOLE);
        let price = |(way, prices): (WayId, &Option<Rc<[f64]>>)| match prices {
            Some(prices) => strain.added(&grove.loads, share, [(way, prices[0])].into_iter()),
            None => f64::INFINITY,
        };
        let prices: Vec<_> = demand.prices.iter().enumerate().map(price).collect();
        let mut bytes = vec![0.0; prices.len()];
        for (way, hops) in trees::grow(self.graph, grove.source, &demand.receivers, &prices)? {
            bytes[way] = *demand.prices[way].as_ref()?.get(hops)?;
        }
        let cost = |bytes: &[f64]| {
            strain.added(&grove.loads, share, bytes.iter().copied().enumerate().filter(|way| way.1 > 0.0))
        };
        let old = &grove.trees[turn].bytes;
        if old.iter().all(|&bytes| bytes == 0.0) || cost(&bytes) <= cost(old) {
            grove.trees[turn].bytes = bytes;
        }
        grove.recount();
        Some(())
    }
}

/// Moves parts between two turns while that lowers the strain. Neither is left with a sliver.
fn shift(grove: &mut Grove, from: usize, to: usize, strain: &Strain) {
    let [old, new] = [from, to].map(|turn| &grove.trees[turn]);
    let changes = new.bytes.iter().zip(&old.bytes).map(|(new, old)| new - old).enumerate();
    let changes: Vec<_> = changes.filter(|&(_, change)| change != 0.0).collect();
    let (had, both) = (new.parts, new.parts + old.parts);
    if both == 0 {
        return;
    }
    let cost = |parts: u8| {
        let share = (f64::from(parts) - f64::from(had)) / f64::from(Turn::WHOLE);
        strain.added(&grove.loads, share, changes.iter().copied())
    };
    // The strain is convex in the parts.
    let between: Vec<_> = (LEAST_PARTS..=both.saturating_sub(LEAST_PARTS)).collect();
    let lowest = between.get(between.partition_point(|&parts| cost(parts + 1) < cost(parts)));
    // Where it makes no difference, one tree takes all.
    let choices = [Some(0), Some(both), Some(had), lowest.or(between.last()).copied()].into_iter().flatten();
    let best = choices.map(|parts| (cost(parts), parts)).min_by(|a, b| a.0.total_cmp(&b.0));
    let parts = best.map_or(had, |(_, parts)| parts);
    if parts != had {
        (grove.trees[to].parts, grove.trees[from].parts) = (parts, both - parts);
        grove.recount();
    }
}
