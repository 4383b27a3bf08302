//! Finds the ways by which flights would get round any one relay or link that fails.
//!
//! Relays that the layout leaves idle are first hung on it by shortest paths. Then each relay is taken out in turn,
//! and whatever hung on it is reached again from the rest, by Dijkstra's search. The ways of those paths that carry
//! nothing become dormant feeds, and the idle relays on them become standbys.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
    mem,
};

use rankcast_topology::Role;

use crate::{
    Feed,
    graph::{Graph, Vertex, WayId},
};

/// Lengths are in microseconds.
pub type Length = u64;

const NOWHERE: Length = Length::MAX;
/// What it counts to wake a feed: the child's wait.
const WAKING: Length = Feed::GRACE.as_micros() as Length;
/// What it counts to add a dormant feed or a standby, so that of two like detours one is shared.
const ADDING: Length = 300;
/// A way that is down or suspect counts for more than any path without one. It is taken only where there is no other
/// detour, and then serves as soon as it works again: a relay that restarts waits for no plan.
pub const DOUBTFUL: Length = 100_000_000;

/// What a way may do for a detour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// It has no room for the stream, or must not carry it.
    Closed,
    Free,
    /// It is all that its head needs.
    Whole,
    /// It brings its head a part.
    Part,
}

/// What a node may do for a detour.
#[derive(Clone, Copy, Debug)]
pub struct Post {
    /// When the layout brings it a flight, if it does.
    pub planned: Option<Length>,
    /// Whether it may be a dormant feed's parent, and whether its child.
    pub gives: bool,
    pub takes: bool,
}

/// What a layout needs besides.
#[derive(Debug, Default)]
pub struct Detours {
    /// The way that feeds each standby, parents first.
    pub standbys: Vec<WayId>,
    pub dormant: BTreeSet<WayId>,
    /// When a flight reaches the end of the longest detour that is in no doubt.
    pub longest: Length,
}

#[derive(Clone, Debug)]
struct Node {
    post: Post,
    /// When a flight reaches it while nothing fails.
    usual: Length,
    /// For an idle relay: the way that would feed it.
    feed: Option<WayId>,
    carries: bool,
    /// The relays, and the receivers, that it feeds or would feed.
    relays: Vec<Vertex>,
    receivers: Vec<Vertex>,
    /// While it hangs on what has failed: when a flight reaches it now, and by which way.
    cut_off: Option<(Length, WayId)>,
}

struct Search<'a> {
    graph: &'a Graph,
    ways: &'a [(Use, Length)],
    nodes: Vec<Node>,
    /// For each node, its ways to relays.
    onward: Vec<Vec<WayId>>,
    /// For each node, the ways into it with their tails, and whether it is cut off. Most ways into
    /// such nodes come from others, and these tell so within the processor's cache.
    inward: Vec<Vec<(WayId, Vertex)>>,
    is_below: Vec<bool>,
    dormant: Vec<bool>,
    longest: Length,
}

impl Detours {
    /// Takes each way's use and length, and each node's post.
    pub fn find(graph: &Graph, source: Vertex, ways: &[(Use, Length)], posts: &[Post]) -> Self {
        let mut search = Search::new(graph, ways, posts);
        search.hang_idle_relays();
        let mut stranded = search.nodes[source].children();
        for relay in
            (0..posts.len()).filter(|&at| graph.roles[at] == Role::Relay && posts[at].planned.is_some())
        {
            stranded.extend(search.go_round(relay, true));
        }
        // Those that cannot do without their parent may still do without the link to it.
        for node in stranded {
            search.go_round(node, false);
        }
        let standbys = search.nodes.iter().filter(|node| node.carries);
        let standbys = BTreeSet::from_iter(standbys.filter_map(|node| Some((node.usual, node.feed?))));
        Self {
            standbys: standbys.into_iter().map(|(_, way)| way).collect(),
            dormant: (0..ways.len()).filter(|&way| search.dormant[way]).collect(),
            longest: search.longest,
        }
    }
}

impl Node {
    fn children(&self) -> Vec<Vertex> {
        [&self.relays[..], &self.receivers].concat()
    }

    fn reached(&self) -> Length {
        self.cut_off.map_or(self.usual, |(at, _)| at)
    }
}

impl<'a> Search<'a> {
    fn new(graph: &'a Graph, ways: &'a [(Use, Length)], posts: &[Post]) -> Self {
        let node = |&post: &Post| Node {
            post,
            usual: post.planned.unwrap_or(NOWHERE),
            feed: None,
            carries: post.planned.is_some(),
            relays: Vec::new(),
            receivers: Vec::new(),
            cut_off: None,
        };
        let nodes = posts.iter().map(node).collect();
        let to_relay = |way: &&WayId| graph.roles[graph.ways[**way].head] == Role::Relay;
        let onward =
            graph.outbound.iter().map(|all| all.iter().filter(to_relay).copied().collect()).collect();
        let inward = graph
            .inbound
            .iter()
            .map(|all| all.iter().map(|&way| (way, graph.ways[way].tail)).collect())
            .collect();
        let is_below = vec![false; posts.len()];
        let mut search = Self {
            graph,
            ways,
            nodes,
            onward,
            inward,
            is_below,
            dormant: vec![false; ways.len()],
            longest: 0,
        };
        for (way, _) in graph.ways.iter().zip(ways).filter(|(_, it)| matches!(it.0, Use::Whole | Use::Part)) {
            let (is_relay, parent) = (search.is_relay(way.head), &mut search.nodes[way.tail]);
            (if is_relay { &mut parent.relays } else { &mut parent.receivers }).push(way.head);
        }
        search
    }

    fn is_relay(&self, vertex: Vertex) -> bool {
        self.graph.roles[vertex] == Role::Relay
    }

    fn is_free(&self, way: WayId) -> bool {
        let ends = &self.graph.ways[way];
        self.ways[way].0 == Use::Free && self.nodes[ends.tail].post.gives && self.nodes[ends.head].post.takes
    }

    fn hang_idle_relays(&mut self) {
        let givers = self.nodes.iter().enumerate().filter(|(_, node)| node.carries && node.post.gives);
        let mut open = BinaryHeap::from_iter(givers.map(|(at, node)| Reverse((node.usual, at))));
        while let Some(Reverse((reached, tail))) = open.pop() {
            for &way in &self.onward[tail] {
                let (head, at) = (self.graph.ways[way].head, reached + self.ways[way].1);
                let node = &self.nodes[head];
                if !node.carries && at < node.usual && self.is_free(way) {
                    (self.nodes[head].usual, self.nodes[head].feed) = (at, Some(way));
                    open.push(Reverse((at, head)));
                }
            }
        }
        for head in 0..self.nodes.len() {
            if let Some(way) = self.nodes[head].feed {
                self.nodes[self.graph.ways[way].tail].relays.push(head);
            }
        }
    }

    /// Lays the detours for when a node `dies`, or else loses its feeds. Returns its children that get none.
    fn go_round(&mut self, failed: Vertex, dies: bool) -> Vec<Vertex> {
        let (mut below, mut next) = (vec![failed], 0);
        self.nodes[failed].cut_off = Some((NOWHERE, 0));
        while let Some(&relay) = below.get(next) {
            for at in 0..self.nodes[relay].relays.len() {
                let child = self.nodes[relay].relays[at];
                below.extend(self.nodes[child].cut_off.replace((NOWHERE, 0)).is_none().then_some(child));
            }
            next += 1;
        }
        let is_open = |search: &Self, way: WayId| {
            search.graph.ways[way].head != failed || !dies && search.ways[way].0 == Use::Free
        };
        below.iter().for_each(|&vertex| self.is_below[vertex] = true);
        let entries = below.iter().flat_map(|&vertex| &self.inward[vertex]);
        let entries = entries.filter(|&&(_, tail)| !self.is_below[tail]).map(|(way, _)| way);
        let mut open = BinaryHeap::from_iter(entries.filter_map(|&way| self.over(way)).map(Reverse));
        while let Some(Reverse((at, way))) = open.pop() {
            let head = self.graph.ways[way].head;
            if self.nodes[head].reached() == NOWHERE && is_open(self, way) {
                self.nodes[head].cut_off = Some((at, way));
                let waits =
                    |way: &&WayId| self.nodes[self.graph.ways[**way].head].cut_off == Some((NOWHERE, 0));
                let onward = self.onward[head].iter().filter(waits);
                open.extend(onward.filter_map(|&way| self.over(way)).map(Reverse));
            }
        }

        let (mut ends, mut stranded) = (Vec::new(), Vec::new());
        for node in below.iter().map(|&at| &self.nodes[at]).filter(|node| node.post.planned.is_some()) {
            match node.cut_off {
                Some((at, way)) if at < NOWHERE => ends.push((at, way)),
                _ => ends.extend(node.receivers.iter().filter_map(|&receiver| self.best_uplink(receiver))),
            }
        }
        let relays = self.nodes[failed].relays.iter().map(|&at| (at, &self.nodes[at]));
        stranded.extend(
            relays
                .filter(|(_, node)| node.post.planned.is_some() && node.reached() == NOWHERE)
                .map(|it| it.0),
        );
        for (at, way) in ends {
            self.longest = self.longest.max(if at < DOUBTFUL { at } else { 0 });
            self.lay(way);
        }
        below
            .into_iter()
            .for_each(|vertex| (self.nodes[vertex].cut_off, self.is_below[vertex]) = (None, false));
        stranded
    }

    fn best_uplink(&self, receiver: Vertex) -> Option<(Length, WayId)> {
        self.graph.inbound[receiver].iter().filter_map(|&way| self.over(way)).min()
    }

    fn is_feed(&self, way: WayId) -> bool {
        self.ways[way].0 == Use::Whole || self.nodes[self.graph.ways[way].head].feed == Some(way)
    }

    /// When a flight would have crossed a way, if it can.
    fn over(&self, way: WayId) -> Option<(Length, WayId)> {
        let ends = &self.graph.ways[way];
        let (tail, head) = (&self.nodes[ends.tail], &self.nodes[ends.head]);
        let mut at = tail.reached().checked_add(self.ways[way].1)? + if tail.carries { 0 } else { ADDING };
        if !self.is_feed(way) {
            // Only the first hop of a detour waits, and a flight that runs against the tree needs no call either.
            let waking = match tail.cut_off {
                None => WAKING + 2 * self.ways[way].1,
                Some((_, by))
                    if head.relays.contains(&ends.tail)
                        && tail.relays.contains(&self.graph.ways[by].tail) =>
                {
                    0
                }
                Some(_) => 2 * self.ways[way].1,
            };
            at += self.is_free(way).then_some(waking + if self.dormant[way] { 0 } else { ADDING })?;
        }
        Some((at, way))
    }

    /// Lays the path that ends with a way, back to where it meets one that is laid.
    fn lay(&mut self, last: WayId) {
        let mut next = Some(last);
        while let Some(way) = next {
            self.dormant[way] = !self.is_feed(way);
            let mut tail = self.graph.ways[way].tail;
            next = self.nodes[tail].cut_off.take().map(|(_, way)| way);
            while let (false, Some(feed)) =
                (mem::replace(&mut self.nodes[tail].carries, true), self.nodes[tail].feed)
            {
                tail = self.graph.ways[feed].tail;
            }
        }
    }
}
