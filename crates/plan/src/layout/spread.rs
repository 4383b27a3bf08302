//! Moves children off busy relays, in a layout that is one tree of whole feeds.
//!
//! A child can often take another parent, and that one may have to give up a child in turn. So this looks for such a chain,
//! as for an augmenting path in a semi-matching (Harvey, Ladner, Lovász and Tamir, 2003). No receiver ends further from the
//! source than the farthest must be, unless a node would otherwise pass what it has declared. See journal/node-loads.md.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
};

use rankcast_topology::Role;

use super::{
    ground::{Avoidance, Ground},
    legs::Legs,
    search::Price,
};
use crate::graph::{Graph, RESERVED, Vertex, WayId};

/// A node that is no fuller than this keeps its children, who are then as near to the source as can be.
const BUSY: f64 = 0.45;
/// To keep a node within what it declares, paths grow to twice the bound in so many steps, and then without limit.
const STEPS: i64 = 8;

/// Which moves a pass may make, within the bound.
#[derive(Clone, Copy, PartialEq)]
enum Moves {
    /// None that makes a path longer.
    Level,
    Any,
}

#[derive(Clone)]
struct Spreading<'a> {
    ground: &'a Ground<'a>,
    /// For each way, its length, if it is wide and not avoided.
    lengths: Vec<Option<i64>>,
    /// For each node, the way that feeds it, and the nodes that it feeds.
    feeds: Vec<Option<WayId>>,
    children: Vec<Vec<Vertex>>,
    /// The ways of the shortest good paths, parents first.
    shortest: Vec<WayId>,
    /// The longest path that a move may make.
    bound: i64,
}

/// Spreads the children of a tree. Other legs, and a tree with no busy node, stay as they are.
pub fn spread(ground: &Ground, legs: Legs) -> Legs {
    let Some(mut tree) = Spreading::new(ground, &legs) else { return legs };
    tree.shorten();
    // Each pass may cost receivers more time, and so is for fewer nodes.
    let stuck = tree.relieve(Moves::Level, |tree, node, _| tree.fill(node, 0) > BUSY);
    if stuck > BUSY {
        let is_fullest = |tree: &Spreading, node, stuck: f64| tree.fill(node, 0) > stuck.max(BUSY);
        tree.relieve(Moves::Any, |tree, node, stuck| {
            is_fullest(tree, node, stuck) || tree.declared_fill(node) > 1.0 - RESERVED
        });
    }
    tree.leave_room_for_orphans();
    // If some node must pass what it declares, it limits the mesh, and nobody takes a longer way to spare one that is less full.
    let mut longer = tree.clone();
    let fullest = longer.lengthen(1.0);
    if fullest > 1.0 {
        tree.lengthen(fullest);
    } else {
        tree = longer;
    }
    tree.legs()
}

/// The relay whose death would leave most receivers to `heir`, and how many. Each node has the way that `feeds` it.
pub fn orphans(graph: &Graph, feeds: &[Option<WayId>], heir: Vertex) -> (Vertex, usize) {
    let heads = graph.outbound[heir].iter().map(|&way| graph.ways[way].head);
    let parents = heads.filter(|&head| graph.roles[head] == Role::Receiver).filter_map(|head| feeds[head]);
    let mut parents =
        Vec::from_iter(parents.map(|way| graph.ways[way].tail).filter(|&parent| parent != heir));
    parents.sort_unstable();
    parents.chunk_by(|a, b| a == b).map(|it| (it[0], it.len())).max_by_key(|it| it.1).unwrap_or((heir, 0))
}

impl<'a> Spreading<'a> {
    fn new(ground: &'a Ground, legs: &Legs) -> Option<Self> {
        let (graph, n) = (ground.graph, ground.tariff.n);
        let (feeds, children) = (vec![None; graph.nodes.len()], vec![Vec::new(); graph.nodes.len()]);
        let mut tree = Self { ground, lengths: Vec::new(), feeds, children, shortest: Vec::new(), bound: 0 };
        for leg in &legs.all {
            let way = &graph.ways[leg.way];
            if leg.flow < n || tree.feeds[way.head].replace(leg.way).is_some() {
                return None;
            }
            tree.children[way.tail].push(way.head);
        }
        (0..graph.nodes.len()).find(|&node| !tree.children[node].is_empty() && tree.fill(node, 0) > BUSY)?;
        let ways = ground.footings.iter().enumerate().map(|(way, it)| {
            let is_good = it.avoidance == Avoidance::None
                && it.widest == n
                && !it.carriage.copies
                && !it.underprotected
                && !it.aside;
            is_good.then(|| Price::of(ground, way).cost)
        });
        tree.lengths = ways.collect();
        Some(tree)
    }

    fn ends(&self, way: WayId) -> (Vertex, Vertex) {
        (self.ground.graph.ways[way].tail, self.ground.graph.ways[way].head)
    }

    fn is_receiver(&self, node: Vertex) -> bool {
        self.ground.graph.roles[node] == Role::Receiver
    }

    fn count(&self, node: Vertex, more: usize) -> f64 {
        let is_fed = |&&child: &&Vertex| self.is_needed(child) && !self.ground.is_addressed_only(child);
        (self.children[node].iter().filter(is_fed).count() + more) as f64
    }

    /// Whether a node is a receiver, or leads to one.
    fn is_needed(&self, node: Vertex) -> bool {
        self.is_receiver(node) || self.children[node].iter().any(|&child| self.is_needed(child))
    }

    /// How full a node would be with so many `more` children.
    fn fill(&self, node: Vertex, more: usize) -> f64 {
        self.ground.graph.machines[node].fill(self.count(node, more))
    }

    /// The length of a node's path, if that is good all along and does not pass `avoided`.
    fn distance(&self, mut node: Vertex, avoided: Option<Vertex>) -> Option<i64> {
        let mut distance = 0;
        while node != self.ground.source {
            let way = self.feeds[node].filter(|_| Some(node) != avoided)?;
            (distance, node) = (distance + self.lengths[way]?, self.ends(way).0);
        }
        Some(distance)
    }

    /// The length of the longest good path down from a node.
    fn height(&self, node: Vertex) -> i64 {
        let below = |&child: &Vertex| Some(self.lengths[self.feeds[child]?]? + self.height(child));
        self.children[node].iter().filter_map(below).max().unwrap_or(0)
    }

    /// Makes a way its head's feed, and returns the one before.
    fn hang(&mut self, way: WayId) -> Option<WayId> {
        let (tail, head) = self.ends(way);
        let former = self.feeds[head].replace(way);
        if let Some(parent) = former.map(|former| self.ends(former).0) {
            self.children[parent].retain(|&child| child != head);
        }
        self.children[tail].push(head);
        former
    }

    /// Lets the relays that feed nobody take children. Until one does, it counts for nothing at its own parent.
    fn hang_idle_relays(&mut self) {
        for way in self.shortest.clone() {
            let (tail, head) = self.ends(way);
            if !self.is_receiver(head) && self.feeds[head].is_none() && self.distance(tail, None).is_some() {
                self.hang(way);
            }
        }
    }

    /// Takes them out again.
    fn prune(&mut self) {
        for mut node in 0..self.feeds.len() {
            while !self.is_receiver(node)
                && self.children[node].is_empty()
                && let Some(way) = self.feeds[node].take()
            {
                let parent = self.ends(way).0;
                self.children[parent].retain(|&child| child != node);
                node = parent;
            }
        }
    }

    /// Sets the bound by the farthest receiver's shortest path, and gives any that lies beyond it its own shortest.
    fn shorten(&mut self) {
        let graph = self.ground.graph;
        let mut shortest: Vec<Option<(i64, WayId)>> = vec![None; self.feeds.len()];
        let onward = |node: Vertex, so_far: i64| {
            let lengths = &self.lengths;
            graph.outbound[node].iter().filter_map(move |&way| Some(Reverse((so_far + lengths[way]?, way))))
        };
        let mut open = BinaryHeap::from_iter(onward(self.ground.source, 0));
        while let Some(Reverse((distance, way))) = open.pop() {
            if let found @ None = &mut shortest[graph.ways[way].head] {
                *found = Some((distance, way));
                open.extend(onward(graph.ways[way].head, distance));
            }
        }
        let mut ways = Vec::from_iter(shortest.iter().flatten().copied());
        ways.sort_unstable();
        self.shortest = ways.into_iter().map(|(_, way)| way).collect();
        let served =
            (0..self.feeds.len()).filter(|&node| self.is_receiver(node) && self.feeds[node].is_some());
        let served = Vec::from_iter(served.filter_map(|node| Some((node, shortest[node]?.0))));
        self.bound = served.iter().map(|&(_, distance)| distance).max().unwrap_or(0);
        for (mut node, _) in served {
            if self.distance(node, None).is_some_and(|distance| distance > self.bound) {
                let mut path = Vec::new();
                while let Some((_, way)) = shortest[node] {
                    node = self.ends(way).0;
                    path.push(way);
                }
                path.into_iter().rev().for_each(|way| _ = self.hang(way));
            }
        }
        self.prune();
    }

    /// Takes one child at a time from the fullest node that `needs` that, until none can give one up. Returns the fill of the
    /// fullest that could not, which `needs` is told too.
    fn relieve(&mut self, moves: Moves, needs: impl Fn(&Self, Vertex, f64) -> bool) -> f64 {
        let entry = |tree: &Self, node: Vertex, stuck| {
            let is_needy = !tree.children[node].is_empty() && needs(tree, node, stuck);
            is_needy.then(|| (tree.fill(node, 0).to_bits(), node))
        };
        let mut stuck = 0.0_f64;
        let mut open =
            BinaryHeap::from_iter((0..self.feeds.len()).filter_map(|node| entry(self, node, stuck)));
        // A move to an idle relay adds to a node above it, so moves need not come to an end by themselves.
        for _ in 0..4 * self.feeds.len() {
            let Some((_, node)) = open.pop() else { break };
            if entry(self, node, stuck).is_none() {
                continue;
            }
            let cheapest = self.chain(node, Moves::Level);
            let chain = cheapest.or_else(|| (moves == Moves::Any).then(|| self.chain(node, moves))?);
            match chain.filter(|chain| self.follow(chain, moves)) {
                Some(chain) => {
                    open.extend([node, self.ends(chain[0]).0].iter().filter_map(|&it| entry(self, it, stuck)))
                }
                None => stuck = stuck.max(self.fill(node, 0)),
            }
        }
        self.prune();
        stuck
    }

    /// Lets paths grow until no node needs more than this share of what it declares. Returns the most that one then needs.
    fn lengthen(&mut self, limit: f64) -> f64 {
        let fullest = |tree: &Self| {
            let parents = (0..tree.feeds.len()).filter(|&node| !tree.children[node].is_empty());
            parents.map(|node| tree.declared_fill(node)).fold(0.0, f64::max)
        };
        let least = self.bound;
        for bound in (1..=STEPS).map(|step| least + least * step / STEPS).chain([i64::MAX]) {
            if fullest(self) > limit {
                self.bound = bound;
                self.hang_idle_relays();
                self.relieve(Moves::Any, |tree, node, _| tree.declared_fill(node) > limit);
            }
        }
        fullest(self)
    }

    fn declared_fill(&self, node: Vertex) -> f64 {
        self.ground.graph.machines[node].declared_fill(self.count(node, 0))
    }

    /// The declared share of a node that it would need with so many `more` children, and the worst death's orphans.
    fn fill_after_a_death(&self, node: Vertex, more: usize) -> f64 {
        let orphans = orphans(self.ground.graph, &self.feeds, node).1;
        self.ground.graph.machines[node].declared_fill(self.count(node, more + orphans))
    }

    /// A receiver whose parent dies turns to its other uplink at once. So that relay gives up other children, if it must.
    fn leave_room_for_orphans(&mut self) {
        let graph = self.ground.graph;
        for node in 0..self.feeds.len() {
            for child in self.children[node].clone() {
                if self.fill_after_a_death(node, 0) <= 1.0 {
                    break;
                }
                let (dead, _) = orphans(graph, &self.feeds, node);
                let has_room = |&&way: &&WayId| {
                    let taker = self.ends(way).0;
                    taker != node && taker != dead && self.fill_after_a_death(taker, 1) <= 1.0 - RESERVED
                };
                if let Some(&way) =
                    graph.inbound[child].iter().filter(has_room).find(|&&it| self.may_hang(it, Moves::Any))
                {
                    self.hang(way);
                }
            }
        }
        self.prune();
    }

    /// Whether a way's head may take it as its feed.
    fn may_hang(&self, way: WayId, moves: Moves) -> bool {
        let (tail, head) = self.ends(way);
        let path =
            || Some((self.lengths[way]? + self.distance(tail, Some(head))?, self.distance(head, None)?));
        path().is_some_and(|(new, old)| {
            new <= old || moves == Moves::Any && new + self.height(head) <= self.bound
        })
    }

    /// The fewest moves that take a child from `full` and leave every other node less full than that was, the last one first.
    fn chain(&self, full: Vertex, moves: Moves) -> Option<Vec<WayId>> {
        let (graph, level) = (self.ground.graph, self.fill(full, 0));
        // For each node that would get a child, the way to that child, and the node that has it now.
        let (mut reached, mut open) = (vec![None; self.feeds.len()], VecDeque::from([full]));
        while let Some(node) = open.pop_front() {
            let needed = self.children[node].iter().filter(|&&child| self.is_needed(child));
            let mut ways = Vec::from_iter(needed.flat_map(|&child| graph.inbound[child].iter().copied()));
            // A receiver's move changes no other path.
            ways.sort_by_key(|&way| {
                (!self.is_receiver(self.ends(way).1), self.children[self.ends(way).0].len())
            });
            for way in ways {
                let mut taker = self.ends(way).0;
                if taker == full || reached[taker].is_some() || !self.may_hang(way, moves) {
                    continue;
                }
                reached[taker] = Some((way, node));
                if self.fill(taker, 1) < level {
                    let back = std::iter::from_fn(|| reached[taker].inspect(|&(_, giver)| taker = giver));
                    return Some(back.map(|(way, _)| way).collect());
                }
                open.push_back(taker);
            }
        }
        None
    }

    /// Makes all these moves, or none if one of them rules out another.
    fn follow(&mut self, chain: &[WayId], moves: Moves) -> bool {
        let mut formers = Vec::new();
        for &way in chain {
            if !self.may_hang(way, moves) {
                formers.into_iter().rev().for_each(|former| _ = self.hang(former));
                return false;
            }
            formers.extend(self.hang(way));
        }
        true
    }

    fn legs(&self) -> Legs {
        let (mut legs, mut open) = (Legs::new(self.ground.graph), VecDeque::from([self.ground.source]));
        while let Some(node) = open.pop_front() {
            let ways = self.ground.graph.outbound[node].iter();
            for &way in ways.filter(|&&way| self.feeds[self.ends(way).1] == Some(way)) {
                legs.lay_from_trunk(self.ground, way);
                legs.extend_trunk(self.ground, way);
                open.push_back(self.ends(way).1);
            }
        }
        legs
    }
}
