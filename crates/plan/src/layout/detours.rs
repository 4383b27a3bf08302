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
    graph::{Graph, Vertex, Way, WayId},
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
    /// For each way, whether it is a dormant feed.
    pub dormant: Vec<bool>,
    /// When a flight reaches the end of the longest detour that is in no doubt.
    pub longest: Length,
}

/// What searches read of a way, close together. Each relay's ways are read once for every relay above it.
#[derive(Clone, Copy)]
struct Hop {
    length: Length,
    tail: u32,
    head: u32,
    /// Whether it is all that its head needs, or would feed an idle relay.
    is_feed: bool,
    /// Whether it could be a dormant feed, and whether it is one.
    is_free: bool,
    is_dormant: bool,
    /// Whether its tail usually hangs on its head.
    runs_back: bool,
}

#[derive(Clone, Copy)]
struct Node {
    /// When a flight reaches it while nothing fails, and when in the present search.
    usual: Length,
    reached: Length,
    state: State,
    is_planned: bool,
    carries: bool,
}

/// Where a node stands in the search round one failure.
#[derive(Clone, Copy, PartialEq)]
enum State {
    Unaffected,
    /// It hangs on what has failed. This is the best way to it so far, if it is within reach.
    CutOff(u32),
    ReachedBy(u32),
    Dead,
}

/// The relays and the receivers that a node feeds or would feed. For an idle relay, also the way that would feed it.
#[derive(Clone, Default)]
struct Family {
    feed: Option<WayId>,
    relays: Vec<Vertex>,
    receivers: Vec<Vertex>,
}

struct Search<'a> {
    graph: &'a Graph,
    hops: Vec<Hop>,
    nodes: Vec<Node>,
    families: Vec<Family>,
    /// The nodes that are cut off, each with when and by which way it can be reached.
    open: BinaryHeap<Reverse<(Length, u32)>>,
    longest: Length,
}

impl Detours {
    /// Takes each way's use and length, and each node's post.
    pub fn find(graph: &Graph, source: Vertex, ways: &[(Use, Length)], posts: &[Post]) -> Self {
        let mut search = Search::new(graph, ways, posts);
        search.hang_idle_relays();
        let Family { relays, receivers, .. } = &search.families[source];
        let mut stranded = [&relays[..], receivers].concat();
        for relay in
            (0..posts.len()).filter(|&at| graph.roles[at] == Role::Relay && posts[at].planned.is_some())
        {
            stranded.extend(search.go_round(relay, true));
        }
        // Those that cannot do without their parent may still do without the link to it.
        for node in stranded {
            search.go_round(node, false);
        }
        search.cover_standbys();
        let standbys = search.nodes.iter().zip(&search.families).filter(|(node, _)| node.carries);
        let standbys =
            BTreeSet::from_iter(standbys.filter_map(|(node, family)| Some((node.usual, family.feed?))));
        Self {
            standbys: standbys.into_iter().map(|(_, way)| way).collect(),
            dormant: search.hops.iter().map(|hop| hop.is_dormant).collect(),
            longest: search.longest,
        }
    }
}

impl<'a> Search<'a> {
    fn new(graph: &'a Graph, ways: &[(Use, Length)], posts: &[Post]) -> Self {
        let node = |post: &Post| {
            let (usual, is_planned) = (post.planned.unwrap_or(NOWHERE), post.planned.is_some());
            Node { usual, reached: usual, state: State::Unaffected, is_planned, carries: is_planned }
        };
        let mut families = vec![Family::default(); posts.len()];
        let hop = |(&Way { tail, head, .. }, &(used, length))| {
            if matches!(used, Use::Whole | Use::Part) {
                let Family { relays, receivers, .. } = &mut families[tail];
                (if graph.roles[head] == Role::Relay { relays } else { receivers }).push(head);
            }
            let (is_feed, is_free) =
                (used == Use::Whole, used == Use::Free && posts[tail].gives && posts[head].takes);
            Hop {
                length,
                tail: tail as u32,
                head: head as u32,
                is_feed,
                is_free,
                is_dormant: false,
                runs_back: false,
            }
        };
        let hops = graph.ways.iter().zip(ways).map(hop).collect();
        Self {
            graph,
            hops,
            nodes: posts.iter().map(node).collect(),
            families,
            open: BinaryHeap::new(),
            longest: 0,
        }
    }

    fn hang_idle_relays(&mut self) {
        let givers =
            (0..self.nodes.len()).filter(|&at| self.nodes[at].carries && !self.graph.onward[at].is_empty());
        let mut open = BinaryHeap::from_iter(givers.map(|at| Reverse((self.nodes[at].usual, at))));
        while let Some(Reverse((reached, tail))) = open.pop() {
            for &way in &self.graph.onward[tail] {
                let Hop { head, length, is_free, .. } = self.hops[way];
                let (node, at) = (&mut self.nodes[head as usize], reached + length);
                if !node.carries && at < node.usual && is_free {
                    (node.usual, node.reached, self.families[head as usize].feed) = (at, at, Some(way));
                    open.push(Reverse((at, head as usize)));
                }
            }
        }
        for head in 0..self.nodes.len() {
            if let Some(way) = self.families[head].feed {
                self.families[self.hops[way].tail as usize].relays.push(head);
            }
        }
        for &way in self.graph.onward.iter().flatten() {
            let hop = &mut self.hops[way];
            let head = &self.families[hop.head as usize];
            hop.is_feed |= head.feed == Some(way);
            hop.runs_back = head.relays.contains(&(hop.tail as usize));
        }
    }

    /// Cuts off a node that `dies`, or else loses its feeds, and reaches what hangs on it again. Returns those relays.
    fn cut_off(&mut self, failed: Vertex, dies: bool) -> Vec<Vertex> {
        let (graph, mut below, mut next) = (self.graph, vec![failed], 0);
        self.nodes[failed].state = if dies { State::Dead } else { State::CutOff(0) };
        while let Some(&relay) = below.get(next) {
            self.nodes[relay].reached = NOWHERE;
            let is_new = |child: &&Vertex| {
                mem::replace(&mut self.nodes[**child].state, State::CutOff(0)) == State::Unaffected
            };
            below.extend(self.families[relay].relays.iter().filter(|&&child| child != failed).filter(is_new));
            next += 1;
        }
        for &vertex in &below {
            for &way in &graph.inbound[vertex] {
                let Hop { tail, is_free, .. } = self.hops[way];
                if self.nodes[tail as usize].state == State::Unaffected && (vertex != failed || is_free) {
                    self.relax(way);
                }
            }
        }
        while let Some(Reverse((_, way))) = self.open.pop() {
            let head = self.hops[way as usize].head as usize;
            if self.nodes[head].state == State::CutOff(way) {
                self.nodes[head].state = State::ReachedBy(way);
                graph.onward[head].iter().for_each(|&way| self.relax(way));
            }
        }
        below
    }

    fn relax(&mut self, way: WayId) {
        let (head, way) = (self.hops[way].head as usize, way as u32);
        if let State::CutOff(best) = self.nodes[head].state
            && let Some(at) =
                self.over(way as usize).filter(|&at| (at, way) < (self.nodes[head].reached, best))
        {
            (self.nodes[head].reached, self.nodes[head].state) = (at, State::CutOff(way));
            self.open.push(Reverse((at, way)));
        }
    }

    fn restore(&mut self, below: Vec<Vertex>) {
        for vertex in below {
            let node = &mut self.nodes[vertex];
            (node.reached, node.state) = (node.usual, State::Unaffected);
        }
    }

    /// When and by which way a node that was cut off is reached again.
    fn detour_to(&self, vertex: Vertex) -> Option<(Length, WayId)> {
        let Node { reached, state: State::ReachedBy(way), .. } = self.nodes[vertex] else { return None };
        Some((reached, way as usize))
    }

    /// Lays the detours for when a node `dies`, or else loses its feeds. Returns its children that get none.
    fn go_round(&mut self, failed: Vertex, dies: bool) -> Vec<Vertex> {
        let below = self.cut_off(failed, dies);
        let mut ends = Vec::with_capacity(below.len());
        for &relay in below.iter().filter(|&&at| self.nodes[at].is_planned) {
            match self.detour_to(relay) {
                Some(end) => ends.push(end),
                None => {
                    ends.extend(self.families[relay].receivers.iter().filter_map(|&at| self.best_uplink(at)))
                }
            }
        }
        let relays = self.families[failed].relays.iter().copied();
        let stranded =
            relays.filter(|&at| self.nodes[at].is_planned && self.nodes[at].reached == NOWHERE).collect();
        for (at, way) in ends {
            self.longest = self.longest.max(if at < DOUBTFUL { at } else { 0 });
            self.lay(way);
        }
        self.restore(below);
        stranded
    }

    /// Gives receivers' standbys detours of their own, among the relays that carry the stream anyway. One that hung on
    /// the failed relay too could not make up for what loss then takes from a usual feed.
    fn cover_standbys(&mut self) {
        let graph = self.graph;
        self.hops.iter_mut().for_each(|hop| hop.is_free &= self.nodes[hop.tail as usize].carries);
        let uplinks =
            self.hops.iter().filter(|hop| hop.is_dormant && graph.roles[hop.head as usize] != Role::Relay);
        let mut open =
            Vec::from_iter(uplinks.map(|hop| hop.tail as usize).filter(|&at| !self.nodes[at].is_planned));
        let [mut is_standby, mut is_above] = [(); 2].map(|()| vec![false; self.nodes.len()]);
        open.iter().for_each(|&at| is_standby[at] = true);
        while let Some(child) = open.pop() {
            let tails = graph.inbound[child].iter().map(|&way| self.hops[way].tail as usize);
            let parents = tails
                .filter(|&at| graph.roles[at] == Role::Relay && self.families[at].relays.contains(&child));
            open.extend(parents.filter(|&at| !mem::replace(&mut is_above[at], true)));
        }
        for relay in
            Vec::from_iter((0..self.nodes.len()).filter(|&at| is_above[at] && self.nodes[at].is_planned))
        {
            let below = self.cut_off(relay, true);
            let ends = Vec::from_iter(
                below.iter().filter(|&&at| is_standby[at]).filter_map(|&at| self.detour_to(at)),
            );
            ends.into_iter().filter(|&(at, _)| at < DOUBTFUL).for_each(|(_, way)| self.lay(way));
            self.restore(below);
        }
    }

    fn best_uplink(&self, receiver: Vertex) -> Option<(Length, WayId)> {
        self.graph.inbound[receiver].iter().filter_map(|&way| Some((self.over(way)?, way))).min()
    }

    /// When a flight would have crossed a way, if it can.
    fn over(&self, way: WayId) -> Option<Length> {
        let hop = &self.hops[way];
        let tail = &self.nodes[hop.tail as usize];
        let at = tail.reached.checked_add(hop.length)? + if tail.carries { 0 } else { ADDING };
        if hop.is_feed {
            return Some(at);
        }
        // Only the first hop of a detour waits, and a flight that runs against the tree needs no call either.
        let waking = match tail.state {
            State::Unaffected => WAKING + 2 * hop.length,
            State::ReachedBy(by) if hop.runs_back && self.hops[by as usize].runs_back => 0,
            _ => 2 * hop.length,
        };
        hop.is_free.then_some(at + waking + if hop.is_dormant { 0 } else { ADDING })
    }

    /// Lays the path that ends with a way, back to where it meets one that is laid.
    fn lay(&mut self, last: WayId) {
        let mut next = Some(last);
        while let Some(way) = next {
            self.hops[way].is_dormant = !self.hops[way].is_feed;
            let mut tail = self.hops[way].tail as usize;
            next = self.detour_to(tail).map(|(_, way)| way);
            self.nodes[tail].state = State::Unaffected;
            while !mem::replace(&mut self.nodes[tail].carries, true)
                && let Some(feed) = self.families[tail].feed
            {
                tail = self.hops[feed].tail as usize;
            }
        }
    }
}
