//! What lies on every path from a stream's source to a receiver. One tree answers that for all receivers, where a search
//! for flows takes a dozen for each.

use petgraph::{
    algo::dominators::{self, simple_fast},
    graph::{DiGraph, NodeIndex},
};

use crate::{
    graph::{Vertex, WayId},
    layout::Ground,
};

/// The dominator tree of a graph whose nodes are the vertices, and then the ways.
pub(super) struct Dominators {
    tree: dominators::Dominators<NodeIndex>,
    source: Vertex,
    vertices: usize,
}

impl Dominators {
    /// For paths over the ways that can carry a flow of `least`.
    pub fn new(ground: &Ground, least: usize) -> Self {
        let (ways, vertices) = (&ground.graph.ways, ground.graph.nodes.len());
        let mut graph = DiGraph::<(), ()>::new();
        let nodes = Vec::from_iter((0..vertices + ways.len()).map(|_| graph.add_node(())));
        for (at, way) in ways.iter().enumerate().filter(|&(at, _)| ground.footings[at].widest >= least) {
            let [tail, middle, head] = [way.tail, vertices + at, way.head].map(|at| nodes[at]);
            graph.extend_with_edges([(tail, middle), (middle, head)]);
        }
        Self { tree: simple_fast(&graph, nodes[ground.source]), source: ground.source, vertices }
    }

    /// The relays and the ways on every path to a receiver, sorted, if it has a path.
    pub fn of(&self, receiver: Vertex) -> Option<(Vec<Vertex>, Vec<WayId>)> {
        let above = self.tree.strict_dominators(NodeIndex::new(receiver))?.map(NodeIndex::index);
        let mut relays = Vec::from_iter(above.filter(|&at| at != self.source));
        relays.sort_unstable();
        let ways = relays.split_off(relays.partition_point(|&at| at < self.vertices));
        Some((relays, ways.into_iter().map(|at| at - self.vertices).collect()))
    }
}
