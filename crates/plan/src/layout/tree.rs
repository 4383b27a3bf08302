//! Mends a layout that is one tree of whole feeds, as on any mesh without caps.
//!
//! Only what hangs below a fault is routed again, by one search for all of it. The tree that is mended is always the
//! healthy mesh's, so a plan still depends on the faults alone and not on their order.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use super::{
    Ground, Layout,
    ground::Avoidance,
    legs::Legs,
    routes::{Router, Served},
    search::Price,
    spread::spread,
};
use crate::{
    Conditions,
    graph::{Vertex, WayId},
};

/// The ways of a healthy mesh's layout, parents first.
#[derive(Debug)]
pub struct Tree(Vec<WayId>);

#[derive(Clone, Copy, Default)]
struct Node {
    /// The way that feeds it or would, and the cost of its whole path.
    feed: Option<WayId>,
    cost: Option<i64>,
    children: i64,
    /// Whether it is in the healthy tree, and whether it has been laid in the mended one.
    is_usual: bool,
    is_laid: bool,
    /// Whether its path has a way that is down.
    is_cut_off: bool,
}

struct Mending<'a> {
    ground: &'a Ground<'a>,
    nodes: Vec<Node>,
}

/// Whether each way carries either all of the stream or nothing, whatever else is laid.
fn is_open(ground: &Ground) -> bool {
    let mut ways = ground.graph.ways.iter().zip(&ground.footings);
    ways.all(|(way, it)| {
        way.capacity.is_infinite() && way.line.is_none() && (it.widest == ground.tariff.n || it.budget == 0.0)
    })
}

impl Tree {
    /// For the ground of a healthy mesh, if a tree serves all its receivers.
    pub fn new(ground: &Ground) -> Option<Self> {
        let mut router = is_open(ground).then(|| Router::shortest(ground))?;
        let serves_all = ground.receivers.iter().all(|&receiver| router.serve(receiver).cut.is_none());
        let legs = spread(ground, router.legs);
        let (ways, mut fed) = (Vec::from_iter(legs.all.iter().map(|leg| leg.way)), BTreeSet::new());
        (serves_all && ways.iter().all(|&way| fed.insert(ground.graph.ways[way].head))).then_some(Self(ways))
    }

    /// The layout for a ground with these conditions, unless they have made a way narrow.
    pub fn mend(&self, ground: &Ground, conditions: &Conditions) -> Option<Layout> {
        let graph = is_open(ground).then_some(ground.graph)?;
        let mut mending = Mending { ground, nodes: vec![Node::default(); graph.nodes.len()] };
        mending.nodes[ground.source] = Node { cost: Some(0), is_laid: true, ..Node::default() };
        for &way in &self.0 {
            let ends = &graph.ways[way];
            mending.nodes[ends.head].is_usual = true;
            if !conditions.bear_on((ends.link, graph.nodes[ends.head])) {
                mending.hang(way);
            }
        }
        mending.hang_relays();

        let (mut legs, mut served) = (Legs::new(graph), BTreeMap::new());
        let heads = self.0.iter().map(|&way| graph.ways[way].head);
        for receiver in heads.filter(|&head| graph.outbound[head].is_empty()) {
            if mending.nodes[receiver].feed.is_none() {
                let (_, way) = graph.inbound[receiver].iter().filter_map(|&way| mending.offer(way)).min()?;
                mending.hang(way);
            }
            mending.lay(receiver, &mut legs);
            if mending.nodes[receiver].is_cut_off {
                served.insert(receiver, Served { cut: Some(mending.cut(receiver)), ..Served::default() });
            }
        }
        Some(Layout::of(ground, legs, &served)).filter(|layout| layout.overloaded.is_empty())
    }
}

impl Mending<'_> {
    /// Hangs a way's head on its tail, if that has a path.
    fn hang(&mut self, way: WayId) {
        let ends = &self.ground.graph.ways[way];
        let Node { cost: Some(cost), is_cut_off, .. } = self.nodes[ends.tail] else { return };
        self.nodes[ends.tail].children += i64::from(self.nodes[ends.head].is_usual);
        let head = &mut self.nodes[ends.head];
        (head.feed, head.cost) = (Some(way), Some(cost + Price::of(self.ground, way).cost));
        head.is_cut_off = is_cut_off || self.ground.footings[way].avoidance == Avoidance::Down;
    }

    /// What it would cost to hang a way's head on it. Of equal paths, one that exists is the cheaper.
    fn offer(&self, way: WayId) -> Option<(i64, WayId)> {
        let ends = &self.ground.graph.ways[way];
        let is_wanted = self.nodes[ends.head].feed.is_none() && self.ground.footings[way].widest > 0;
        let (tail, price) = (&self.nodes[ends.tail], is_wanted.then(|| Price::of(self.ground, way))?);
        Some((tail.cost? + price.cost + price.crowding * tail.children + i64::from(!tail.is_laid), way))
    }

    /// Hangs on every relay that has no path, whether or not a receiver will need it.
    fn hang_relays(&mut self) {
        let graph = self.ground.graph;
        let offers = graph.onward.iter().flatten().filter_map(|&way| self.offer(way));
        let mut open = BinaryHeap::from_iter(offers.map(Reverse));
        while let Some(Reverse((cost, way))) = open.pop() {
            match self.offer(way) {
                // Its tail has got more children meanwhile.
                Some(offer) if offer.0 > cost => open.push(Reverse(offer)),
                Some(_) => {
                    self.hang(way);
                    let onward = graph.onward[graph.ways[way].head].iter();
                    open.extend(onward.filter_map(|&way| self.offer(way)).map(Reverse));
                }
                None => {}
            }
        }
    }

    /// Lays what is missing of a node's path.
    fn lay(&mut self, mut vertex: Vertex, legs: &mut Legs) {
        let mut path = Vec::new();
        while let Node { feed: Some(way), is_laid: is_laid @ false, .. } = &mut self.nodes[vertex] {
            (*is_laid, vertex) = (true, self.ground.graph.ways[*way].tail);
            path.push(*way);
        }
        for way in path.into_iter().rev() {
            legs.lay_from_trunk(self.ground, way);
            legs.extend_trunk(self.ground, way);
        }
    }

    /// The ways that are down around the part of the mesh that a receiver is cut off with.
    fn cut(&self, receiver: Vertex) -> Vec<WayId> {
        let Ground { graph, footings, .. } = self.ground;
        let (mut part, mut open, mut cut) = (BTreeSet::from([receiver]), vec![receiver], Vec::new());
        while let Some(vertex) = open.pop() {
            for &way in
                graph.inbound[vertex].iter().filter(|&&way| self.nodes[graph.ways[way].tail].cost.is_some())
            {
                if footings[way].avoidance == Avoidance::Down {
                    cut.push(way);
                } else if part.insert(graph.ways[way].tail) {
                    open.push(graph.ways[way].tail);
                }
            }
        }
        cut.retain(|&way| !part.contains(&graph.ways[way].tail));
        cut
    }
}
