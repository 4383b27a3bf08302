//! The ways as one stream sees them: how wide each is, and how much it would rather not use it.

use rankcast_topology::{StreamId, Topology};

use crate::{
    Conditions, Loss, TopUps,
    graph::{Graph, RESERVED, Vertex, WayId},
    tariff::{Carriage, Tariff},
};

/// The multiple of a stream that can be fetched beside its feed before anything goes to spares for bursts. At this
/// pace a receiver whose own feed is off gains a second in each second, which is all that is promised.
const CATCH_UP_PACE: f64 = 2.0;

/// Why to avoid a way, the mildest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Avoidance {
    None,
    /// Every byte on it is paid for.
    Metered,
    Drained,
    /// It is suspect, or leads to a quarantined relay.
    Distrusted,
    Down,
}

#[derive(Clone, Copy, Debug)]
pub struct Footing {
    pub avoidance: Avoidance,
    /// The stream's share, in bytes a second.
    pub share: f64,
    /// What this layout's flows may use.
    pub budget: f64,
    pub carriage: Carriage,
    /// What it loses, which may be more than its spares are for.
    pub loss: Loss,
    /// The spares that this calls for.
    pub spares: usize,
    /// The timing of top-ups, if it can have them.
    pub top_ups: Option<TopUps>,
    /// Whether it has given up spares that would not have fitted at all, and has no top-ups in their place.
    pub underprotected: bool,
    /// Whether it leads to a receiver that takes only what is addressed to it, and has no room even for that.
    pub is_too_narrow: bool,
    /// The largest flow of a single feed: n at most.
    pub widest: usize,
    /// Whether it lies off the tree that this turn is to follow while it can.
    pub aside: bool,
}

#[derive(Clone, Debug)]
pub struct Ground<'a> {
    pub graph: &'a Graph,
    pub tariff: Tariff,
    pub k: usize,
    pub stream: StreamId,
    pub source: Vertex,
    /// Those with no choice of uplink first, then the nearest.
    pub receivers: Vec<Vertex>,
    /// One for each way.
    pub footings: Vec<Footing>,
}

impl<'a> Ground<'a> {
    pub fn new(
        (topology, graph, declared): (&Topology, &'a Graph, &[Footing]),
        (stream, source): (StreamId, Vertex),
        tariff: Tariff,
        budget: impl Fn(WayId) -> f64,
        conditions: &Conditions,
    ) -> Self {
        let footing = |at: WayId| {
            let is_usual = !conditions.bear_on((graph.ways[at].link, graph.nodes[graph.ways[at].head]));
            let footing = if is_usual { declared[at] } else { Footing::new(topology, graph, at, conditions) };
            Footing { share: budget(at), budget: budget(at), ..footing }
        };
        let mut footings: Vec<_> = (0..graph.ways.len()).map(footing).collect();

        let mut hops = vec![None; graph.nodes.len()];
        for (vertex, depth) in graph.outward(source, |way| footings[way].avoidance != Avoidance::Down) {
            hops[vertex] = Some(depth);
        }
        for (way, footing) in graph.ways.iter().zip(&mut footings) {
            footing.carriage.trail = 1 + hops[way.tail].unwrap_or(0);
            // A node that is within reach must never wait for a feed that cannot come.
            if hops[way.head].is_some() && (footing.avoidance == Avoidance::Down || hops[way.tail].is_none())
            {
                footing.budget = 0.0;
            }
            if footing.budget.is_finite() {
                footing.economise(&tariff);
                footing.leave_room(&tariff);
            }
        }
        let mut receivers = graph.receivers(topology, stream);
        let farthest = receivers.iter().filter_map(|&receiver| hops[receiver]).max().unwrap_or(0);
        super::margin::widen(&mut footings, graph, tariff.rate, farthest);
        receivers.sort_by_key(|&receiver| {
            (graph.inbound[receiver].len() > 1, hops[receiver].unwrap_or(usize::MAX))
        });
        let mut ground =
            Self { graph, tariff, k: topology.code.k.into(), stream, source, receivers, footings };
        ground.choose_copies(topology);
        ground.size_lines(topology);
        ground.measure();
        ground
    }

    /// The ground for one of the trees that together put `loads` on the ways. It is as if every flight went
    /// down that tree, and had what all the trees leave over besides.
    pub fn along(&self, tree: &[f64], loads: &[f64]) -> Self {
        let mut ground = self.clone();
        for ((footing, &bytes), load) in ground.footings.iter_mut().zip(tree).zip(loads) {
            footing.aside = bytes == 0.0;
            if footing.budget > 0.0 && !footing.carriage.copies {
                footing.budget = bytes + (footing.budget - load).max(0.0);
            }
        }
        ground.measure();
        ground
    }

    /// Works out each way's width again, after its trail has changed.
    pub fn measure(&mut self) {
        for footing in &mut self.footings {
            footing.widest = self.tariff.widest(footing.budget, &footing.carriage);
        }
    }
}

impl Footing {
    /// Takes top-ups in place of spares that fit, if that leaves half as much again of the way to catching up.
    fn economise(&mut self, tariff: &Tariff) {
        let mut cheaper = self.carriage;
        (cheaper.loss, cheaper.top_ups) = (self.loss, self.top_ups.is_some());
        let [now, then] = [self.carriage, cheaper].map(|carriage| tariff.bytes(tariff.n, &carriage));
        let idle = self.budget / (1.0 - RESERVED) - now;
        if cheaper.top_ups && now <= self.budget && now - then > idle / 2.0 {
            self.carriage = cheaper;
        }
    }

    /// Covers shorter bursts, or none, until the way has room for catching up. A generation that falls short
    /// costs one repair, and a way with no room loses batches.
    fn leave_room(&mut self, tariff: &Tariff) {
        if self.carriage.top_ups || self.budget == 0.0 {
            return;
        }
        let most = self.budget / (1.0 - RESERVED) - CATCH_UP_PACE * tariff.fetched();
        let fits = tariff.bytes(tariff.n, &self.carriage) <= self.budget;
        while self.carriage.loss.burst > 1 && tariff.bytes(tariff.n, &self.carriage) > most {
            // A quarter at a time, as each step works the spares out again.
            self.carriage.loss.burst -= self.carriage.loss.burst.div_ceil(4);
            self.underprotected = !fits;
        }
    }

    /// A footing with no share yet.
    pub fn new(topology: &Topology, graph: &Graph, way: WayId, conditions: &Conditions) -> Self {
        let way = &graph.ways[way];
        let (link, head) = (&topology.links[&way.link], graph.nodes[way.head]);
        let direction = (way.link, head);
        let avoidance = if conditions.down.contains(&direction) {
            Avoidance::Down
        } else if conditions.suspect.contains(&direction) || conditions.quarantined.contains(&head) {
            Avoidance::Distrusted
        } else if link.drained || topology.nodes[&head].drained {
            Avoidance::Drained
        } else if topology.is_metered(way.link) {
            Avoidance::Metered
        } else {
            Avoidance::None
        };
        let (n, tail, declared) =
            (topology.code.n(), graph.nodes[way.tail], Loss::declared(topology, way.link));
        let measured = conditions.loss.get(&direction).map(|loss| Loss {
            permille: loss.permille.max(declared.permille),
            burst: loss.burst.max(declared.burst),
        });
        let loss = measured.unwrap_or(declared);
        let mut carriage = Carriage::preferred(topology, way.link, tail, loss, 0);
        if measured.is_some() && !carriage.top_ups {
            // Loss that nobody declared may be congestion, which more spares would only feed.
            carriage.loss = loss.within(n, declared.spares(n).max(n / 2));
        }
        Self {
            avoidance,
            share: 0.0,
            budget: 0.0,
            carriage,
            loss,
            spares: loss.spares(n),
            top_ups: TopUps::new(topology, way.link, tail, loss),
            underprotected: false,
            is_too_narrow: false,
            widest: 0,
            aside: false,
        }
    }
}
