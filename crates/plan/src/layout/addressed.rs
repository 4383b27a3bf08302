//! The last hop to receivers that take only what is addressed to them. See journal/extracts.md.
//!
//! Their lines carry none of the stream's load, so they cap nothing. But their parents must get the whole of it, to decode.

use rankcast_topology::Topology;

use super::{Ground, ground::Avoidance};
use crate::{
    Loss,
    graph::{Vertex, WayId},
};

impl Ground<'_> {
    /// Gives each such line the most parity that it has room for. Its streams share it equally.
    pub(super) fn size_lines(&mut self, topology: &Topology) {
        for (way, footing) in self.graph.ways.iter().zip(&mut self.footings) {
            let node = self.graph.nodes[way.head];
            let Some((line, own)) = way.line.zip(topology.addressed_only(node)) else { continue };
            let streams = topology.streams.keys().filter(|&&stream| topology.carries(node, stream)).count();
            let declared = Loss::declared(topology, way.link);
            let carriages = [footing.loss, declared, Loss { burst: 1, ..declared }]
                .map(|it| footing.carriage.of_copies(it));
            let fitting =
                carriages.into_iter().find(|it| streams as f64 * self.tariff.own_bytes(own, it) <= line);
            (footing.carriage, footing.is_too_narrow) = (fitting.unwrap_or(carriages[2]), fitting.is_none());
        }
    }

    pub(super) fn is_addressed_only(&self, receiver: Vertex) -> bool {
        self.graph.inbound[receiver].first().is_some_and(|&way| self.graph.ways[way].line.is_some())
    }

    /// Such a receiver's uplinks, the best first, each with whether it is worth using beside a better one.
    pub(super) fn lines(&self, receiver: Vertex) -> Vec<(WayId, bool)> {
        let Self { graph, footings, .. } = self;
        let rank = |&way: &WayId| {
            let above = graph.inbound[graph.ways[way].tail].iter().map(|&way| footings[way].avoidance).min();
            let worst = footings[way].avoidance.max(above.unwrap_or(Avoidance::None));
            (footings[way].is_too_narrow, worst, graph.ways[way].delay, way)
        };
        let mut ranks = Vec::from_iter(graph.inbound[receiver].iter().map(rank));
        ranks.sort_unstable();
        let all_too_narrow = ranks[0].0;
        let line = |(is_too_narrow, .., way): (bool, Avoidance, _, WayId)| {
            let is_spared = matches!(footings[way].avoidance, Avoidance::Metered | Avoidance::Drained);
            (way, !is_spared && is_too_narrow == all_too_narrow)
        };
        ranks.into_iter().map(line).collect()
    }
}
