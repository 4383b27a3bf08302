//! How streams divide capped links.
//!
//! Each source plans alone, so all must come to the same division from the topology alone. It uses only
//! arithmetic that IEEE 754 defines exactly. Shares go by rate if that leaves every receiver a wide path.
//! Otherwise whole `trees` are tried, which a source's flights take in turns (`packing`). They cost less
//! than split flows, but gain nothing from mixing. So where they do not fit, `shares` follow the cuts.

mod packing;
mod shares;
mod trees;

use rankcast_topology::{NodeId, StreamId, Topology};

use self::{
    packing::{Grove, ROOMY, Tree, pack, stream_loads},
    shares::{Divider, Shares},
};
use crate::{
    Conditions, Turn,
    graph::Graph,
    layout::{Footing, Ground},
    tariff::Tariff,
};

/// A topology's links, divided for some multiple of its declared rates.
#[derive(Debug)]
pub struct Division {
    pub graph: Graph,
    /// Each way as the topology declares it.
    footings: Vec<Footing>,
    shares: Shares,
    /// One for each source, or none at all.
    groves: Vec<Grove>,
    scale: f64,
}

impl Division {
    pub fn new(topology: &Topology, scale: f64) -> Self {
        let graph = Graph::new(topology);
        let (shares, groves) = divide(topology, &graph, scale);
        let footing = |way| Footing::new(topology, &graph, way, &Conditions::default());
        Self { footings: (0..graph.ways.len()).map(footing).collect(), graph, shares, groves, scale }
    }

    /// What a stream has to work with, if the topology has that stream and source.
    pub fn ground(
        &self,
        topology: &Topology,
        stream: StreamId,
        source: NodeId,
        conditions: &Conditions,
    ) -> Option<Ground<'_>> {
        let place = topology.streams.keys().position(|&id| id == stream)?;
        let tariff = Tariff::new(topology, &topology.streams[&stream], self.scale);
        let budget = |way| self.shares.budget(&self.graph, place, way);
        let from = (stream, self.graph.vertex(source)?);
        Some(Ground::new((topology, &self.graph, &self.footings), from, tariff, budget, conditions))
    }

    /// The ground of each turn, if the source has trees.
    pub fn turns<'a>(&self, whole: &Ground<'a>) -> Option<Vec<(Turn, Ground<'a>)>> {
        let Grove { trees, loads, .. } =
            self.groves.iter().find(|grove| (grove.id, grove.source) == (whole.stream, whole.source))?;
        let turn =
            |(place, tree): (u8, &Tree)| (Turn { place, parts: tree.parts }, whole.along(&tree.bytes, loads));
        Some((0..).zip(trees).map(turn).collect())
    }
}

fn divide(topology: &Topology, graph: &Graph, scale: f64) -> (Shares, Vec<Grove>) {
    let divider = Divider::new(topology, graph, scale);
    if divider.leaves_wide_paths() {
        return (divider.search(false).1, Vec::new());
    }
    let Some((peak, groves)) = pack(topology, graph, scale) else {
        return (divider.search(true).1, Vec::new());
    };
    let shares = around(&groves, graph, divider.shares.clone());
    if peak <= 1.0 {
        return (shares, groves);
    }
    // Either may leave some receivers short. The one that comes nearer to fitting leaves fewer.
    let (level, by_cuts) = divider.search(true);
    (if level * peak > 1.0 { by_cuts } else { shares }, Vec::new())
}

/// Shares that hold each stream's trees with some room. What is left of a way goes by rate.
fn around(groves: &[Grove], graph: &Graph, mut by_rate: Shares) -> Shares {
    let loads = stream_loads(groves.iter(), by_rate.0.len(), graph.ways.len());
    for (at, way) in graph.ways.iter().enumerate().filter(|(_, way)| way.capacity.is_finite()) {
        let total: f64 = loads.iter().map(|loads| loads[at]).sum();
        let whole = total.max(ROOMY * way.capacity);
        for (shares, loads) in by_rate.0.iter_mut().zip(&loads) {
            shares[at] = loads[at] / whole + shares[at] * (1.0 - total / whole);
        }
    }
    by_rate
}
