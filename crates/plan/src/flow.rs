//! Cheapest flows from one origin to one sink after another.
//!
//! Successive shortest paths. Each search runs backwards from the sink, guided by the distances from
//! the origin, so it seldom visits more than the neighbourhood of the path that it finds.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

/// The cost of an edge that is not there.
pub const FAR: i64 = i64::MAX / 4;

#[derive(Clone, Copy, Debug)]
pub struct Edge {
    pub tail: usize,
    pub head: usize,
    /// Never negative.
    pub cost: i64,
}

/// What reached a sink.
#[derive(Clone, Debug, Default)]
pub struct Flow {
    pub value: i64,
    /// Each edge that carries some, and how much.
    pub edges: Vec<(usize, i64)>,
    /// If it is less than was asked: the edges of the smallest cut that lies nearest to the sink.
    pub cut: Vec<usize>,
}

#[derive(Clone, Debug, Default)]
struct Place {
    is_origin: bool,
    /// From the first origin.
    distance: i64,
    /// What this sink's searches have added to `distance`, to keep reduced costs from going negative.
    lift: i64,
    /// Its part of [`Network::inbound`].
    inbound: Range<usize>,
    /// The outbound edges that this sink's flow has touched.
    carrying: Vec<usize>,
}

#[derive(Debug)]
pub struct Network {
    edges: Vec<Edge>,
    /// The edges, in the order of their heads.
    inbound: Vec<usize>,
    places: Vec<Place>,
    flows: Vec<i64>,
    /// For each vertex: the last search that came there, its distance from the sink, and the edge that leads there.
    seen: Vec<(u64, i64, usize)>,
    search: u64,
    /// The vertices that the last search settled.
    settled: Vec<usize>,
    /// The vertices with a lift or a flow to clear.
    touched: Vec<usize>,
    /// How many vertices all searches have settled.
    pub effort: u64,
}

impl Network {
    pub fn new(vertices: usize, edges: Vec<Edge>, origin: usize) -> Self {
        let mut places = vec![Place { distance: FAR, ..Place::default() }; vertices];
        let (inbound, ranges) = grouped(vertices, edges.iter().map(|edge| edge.head).enumerate());
        places.iter_mut().zip(ranges).for_each(|(place, range)| place.inbound = range);
        // Of parallel edges in a row, the dearer ones shorten no path.
        let is_dearer = |at: usize, edge: &Edge| {
            edges[..at].last().is_some_and(|last| {
                (last.tail, last.head) == (edge.tail, edge.head) && last.cost <= edge.cost
            })
        };
        let useful = edges.iter().enumerate().filter(|&(at, edge)| edge.cost < FAR && !is_dearer(at, edge));
        let (outbound, ranges) =
            grouped(vertices, useful.map(|(_, edge)| ((edge.head, edge.cost), edge.tail)));
        let mut distances = vec![FAR; vertices];
        distances[origin] = 0;
        let mut heap = BinaryHeap::from([Reverse((0, origin))]);
        while let Some(Reverse((distance, vertex))) = heap.pop() {
            for &(head, cost) in &outbound[ranges[vertex].clone()] {
                // A vertex with one way on, or none, need not wait in the heap.
                let mut next = Some((head, distance + cost));
                while let Some((head, distance)) = next.filter(|&(head, distance)| distance < distances[head])
                {
                    distances[head] = distance;
                    let onward = &outbound[ranges[head].clone()];
                    next = if let [(head, cost)] = *onward { Some((head, distance + cost)) } else { None };
                    if onward.len() > 1 {
                        heap.push(Reverse((distance, head)));
                    }
                }
            }
        }
        places.iter_mut().zip(distances).for_each(|(place, distance)| place.distance = distance);
        places[origin].is_origin = true;
        Self {
            flows: vec![0; edges.len()],
            edges,
            inbound,
            places,
            seen: vec![(0, 0, 0); vertices],
            search: 0,
            settled: Vec::new(),
            touched: Vec::new(),
            effort: 0,
        }
    }

    /// The cost of the cheapest path from the origin, whatever the capacities, if there is one.
    pub fn distance(&self, vertex: usize) -> Option<i64> {
        Some(self.places[vertex].distance).filter(|&distance| distance < FAR)
    }

    pub fn cost(&self, edge: usize) -> i64 {
        self.edges[edge].cost
    }

    /// Changes an edge's cost. That must make no path cheaper than the cheapest was at first.
    pub fn set_cost(&mut self, edge: usize, cost: i64) {
        self.edges[edge].cost = cost;
    }

    /// Lets flows start at one more vertex. They are then no longer the cheapest.
    pub fn add_origin(&mut self, vertex: usize) {
        self.places[vertex].is_origin = true;
    }

    /// Sends `amount` to `sink`, or as much as `capacity` allows, as cheaply as possible.
    pub fn flow(&mut self, sink: usize, amount: i64, capacity: impl Fn(usize) -> i64) -> Flow {
        let mut flow = Flow::default();
        while flow.value < amount {
            let Some(origin) = self.search(sink, &capacity) else {
                let crossing = |edge: &usize| self.seen[self.edges[*edge].tail].0 != self.search;
                let inbound = self
                    .settled
                    .iter()
                    .flat_map(|&vertex| &self.inbound[self.places[vertex].inbound.clone()]);
                flow.cut = inbound.copied().filter(crossing).collect();
                break;
            };
            flow.value += self.augment(origin, sink, amount - flow.value, &capacity);
        }
        for vertex in self.touched.drain(..) {
            self.places[vertex].lift = 0;
            let carried =
                self.places[vertex].carrying.drain(..).map(|at| (at, std::mem::take(&mut self.flows[at])));
            flow.edges.extend(carried.filter(|&(_, amount)| amount > 0));
        }
        flow
    }

    /// Finds the nearest origin from which more can flow.
    fn search(&mut self, sink: usize, capacity: impl Fn(usize) -> i64) -> Option<usize> {
        self.search += 1;
        self.settled.clear();
        self.seen[sink] = (self.search, 0, 0);
        let (mut heap, mut order) = (BinaryHeap::with_capacity(64), 0u32);
        heap.push(Reverse((0, order, sink as u32)));
        while let Some(Reverse((reach, _, vertex))) = heap.pop() {
            let vertex = vertex as usize;
            let here = &self.places[vertex];
            if reach > self.seen[vertex].1 {
                continue;
            }
            self.settled.push(vertex);
            self.effort += 1;
            if here.is_origin {
                for &settled in &self.settled {
                    self.places[settled].lift += reach - self.seen[settled].1;
                }
                self.touched.extend(&self.settled);
                return Some(vertex);
            }
            let potential = here.distance + here.lift;
            for at in self.inbound[here.inbound.clone()].iter().chain(&here.carrying).copied() {
                let Edge { tail, head, cost } = self.edges[at];
                let (from, cost) = if head == vertex { (tail, cost) } else { (head, -cost) };
                let there = &self.places[from];
                let reach = reach + cost + there.distance + there.lift - potential;
                let (search, best, _) = self.seen[from];
                // Room comes last, as it is the dearest to work out.
                if (search != self.search || reach < best)
                    && there.distance < FAR
                    && if head == vertex { self.flows[at] < capacity(at) } else { self.flows[at] > 0 }
                {
                    self.seen[from] = (self.search, reach, at);
                    order += 1;
                    heap.push(Reverse((reach, order, from as u32)));
                }
            }
        }
        None
    }

    /// Sends up to `most` along the path that the last search found, and says how much.
    fn augment(&mut self, origin: usize, sink: usize, most: i64, capacity: impl Fn(usize) -> i64) -> i64 {
        let (mut path, mut vertex, mut amount) = (Vec::new(), origin, most);
        while vertex != sink {
            let at = self.seen[vertex].2;
            let forward = self.edges[at].tail == vertex;
            amount = amount.min(if forward { capacity(at) - self.flows[at] } else { self.flows[at] });
            vertex = if forward { self.edges[at].head } else { self.edges[at].tail };
            path.push((at, forward));
        }
        for (at, forward) in path {
            self.flows[at] += if forward { amount } else { -amount };
            let carrying = &mut self.places[self.edges[at].tail].carrying;
            if !carrying.contains(&at) {
                carrying.push(at);
            }
        }
        amount
    }
}

/// Sorts items by their vertices, and gives each vertex's range of them.
fn grouped<T: Copy + Default>(
    vertices: usize,
    items: impl Iterator<Item = (T, usize)> + Clone,
) -> (Vec<T>, Vec<Range<usize>>) {
    let (mut ranges, mut total) = (vec![0..0; vertices], 0);
    items.clone().for_each(|(_, vertex)| ranges[vertex].end += 1);
    for range in &mut ranges {
        (*range, total) = (total..total, total + range.end);
    }
    let mut sorted = vec![T::default(); total];
    for (item, vertex) in items {
        sorted[ranges[vertex].end] = item;
        ranges[vertex].end += 1;
    }
    (sorted, ranges)
}
