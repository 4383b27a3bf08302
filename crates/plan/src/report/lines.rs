//! What line a receiver needs if it takes only what is addressed to it.

use std::collections::BTreeSet;

use rankcast_topology::Topology;
use serde::Serialize;

use crate::{
    Loss,
    graph::{Graph, RESERVED},
    rota::Rota,
    tariff::{Carriage, Tariff},
};

/// One uplink of such a receiver.
#[derive(Clone, Debug, Serialize)]
pub struct Line {
    /// The receiver.
    pub receiver: String,
    /// The link.
    pub link: String,
    /// The capacity toward the receiver that its declared load needs, with all its streams' heartbeats.
    pub needed_kbit: u64,
    /// Whether it declares less.
    pub is_too_narrow: bool,
    /// Whether plans use it while nothing has failed.
    pub is_used: bool,
}

/// Takes each stream's rota.
pub fn lines(topology: &Topology, graph: &Graph, rotas: &[Rota]) -> Vec<Line> {
    let tariffs =
        Vec::from_iter(topology.streams.iter().map(|(&id, it)| (id, Tariff::new(topology, it, 1.0))));
    let sinks = rotas.iter().flat_map(|rota| &rota.turns).flat_map(|(_, layout)| &layout.sinks);
    let used = BTreeSet::from_iter(sinks.flat_map(|sink| &sink.feeds).filter_map(|feed| feed.link));
    let line = |way: &crate::graph::Way| {
        let node = graph.nodes[way.head];
        let (room, own) = way.line.zip(topology.addressed_only(node))?;
        let loss = Loss { burst: 1, ..Loss::declared(topology, way.link) };
        let carriage = Carriage::new(&topology.links[&way.link], loss, 0).of_copies(loss);
        let taken = tariffs.iter().filter(|&&(id, _)| topology.carries(node, id));
        let bytes: f64 = taken.map(|(_, tariff)| tariff.own_bytes(own, &carriage)).sum();
        Some(Line {
            receiver: topology.node_name(node),
            link: topology.link_name(way.link),
            needed_kbit: (bytes * 8e-3 / (1.0 - RESERVED)).ceil() as u64,
            is_too_narrow: bytes > room,
            is_used: used.contains(&way.link),
        })
    };
    graph.ways.iter().filter_map(line).collect()
}
