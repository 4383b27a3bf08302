//! Cheap trees that bring a whole stream from a source to all its receivers.

use std::{cmp::Reverse, collections::BinaryHeap, mem};

use rankcast_topology::Role;

use crate::graph::{Graph, Vertex, WayId};

/// What a hop counts as beside its delay, in seconds.
const HOP: f64 = 0.0007;

/// A way of a tree, and the hops from the source to its tail.
pub type Branch = (WayId, usize);

#[derive(Clone, Copy)]
struct Place {
    /// What it would cost to join the tree, with the delay from the source.
    cost: f64,
    by: WayId,
    /// Its hops from the source, once it is on the tree.
    depth: Option<usize>,
}

/// Joins the cheapest receiver to the tree until all are on it. A way's `price` is paid once, and its
/// seconds by every receiver behind it, so where no way is dear the tree has the shortest paths. An
/// infinite price bars a way. There is no tree if that leaves a receiver out of reach.
pub fn grow(graph: &Graph, source: Vertex, receivers: &[Vertex], price: &[f64]) -> Option<Vec<Branch>> {
    let length = |way: WayId| graph.ways[way].delay.as_secs_f64() + HOP;
    let mut places = vec![Place { cost: f64::INFINITY, by: 0, depth: None }; graph.nodes.len()];
    let mut wanted = vec![false; graph.nodes.len()];
    receivers.iter().for_each(|&receiver| wanted[receiver] = true);
    places[source] = Place { cost: 0.0, by: 0, depth: Some(0) };
    // Costs are never negative, so their bits sort as they do.
    let (mut heap, mut tree, mut path) = (BinaryHeap::from([Reverse((0, source))]), Vec::new(), Vec::new());
    while let Some(Reverse((bits, vertex))) = heap.pop() {
        let cost = places[vertex].cost;
        if bits > cost.to_bits() {
            continue;
        }
        for &way in &graph.outbound[vertex] {
            let (head, cost) = (graph.ways[way].head, cost + price[way] + length(way));
            let of_use = wanted[head] || graph.roles[head] == Role::Relay;
            if of_use && places[head].depth.is_none() && cost < places[head].cost {
                places[head] = Place { cost, by: way, depth: None };
                heap.push(Reverse((cost.to_bits(), head)));
            }
        }
        let mut at = if mem::take(&mut wanted[vertex]) { vertex } else { continue };
        while places[at].depth.is_none() {
            path.push(places[at].by);
            at = graph.ways[places[at].by].tail;
        }
        for way in path.drain(..).rev() {
            let (tail, head) = (places[graph.ways[way].tail], graph.ways[way].head);
            places[head] = Place { cost: tail.cost + length(way), by: way, depth: Some(tail.depth? + 1) };
            tree.push((way, tail.depth?));
            heap.extend((head != vertex).then_some(Reverse((places[head].cost.to_bits(), head))));
        }
    }
    wanted.iter().all(|wanted| !wanted).then_some(tree)
}
