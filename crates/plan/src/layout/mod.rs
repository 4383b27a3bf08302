//! Lays out one stream within its shares of the links: flows, then legs, then stages and slices.

mod assemble;
mod ground;
mod legs;
mod margin;
mod routes;
mod search;
mod slices;
mod stages;

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::PlanKind;

pub use self::{
    ground::Ground,
    search::{Ask, Search},
};
use self::{
    legs::Legs,
    routes::{Router, Served},
};
use crate::{
    Sink, Stage,
    graph::{Vertex, WayId},
};

/// How often a layout is tried again, with what the last one showed.
const LEAN_ROUNDS: usize = 5;
const PROTECTING_ROUNDS: usize = 3;
/// Spreading second flows over narrow ways is slow on a large mesh, so it stops after this many steps.
const SPREADING_EFFORT: u64 = 300_000;

/// A plan's body, and what is expected of it.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub stages: Vec<Stage>,
    pub sinks: Vec<Sink>,
    /// The receivers that get less than rank n, and the ways to blame.
    pub unserved: BTreeMap<Vertex, Vec<WayId>>,
    pub forecasts: BTreeMap<Vertex, Forecast>,
    /// For each way, the bytes a second.
    pub loads: Vec<f64>,
    /// For each way, the statements in its longest trail.
    trails: Vec<usize>,
    /// The ways whose load is beyond the stream's share.
    pub overloaded: Vec<WayId>,
    /// The largest load, over the stream's share of its way.
    pub fill: f64,
}

/// How a flight reaches one receiver.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    pub hops: usize,
    pub delay: Duration,
    /// The stages that may have a part in it, the source included.
    pub ancestors: usize,
}

/// Every receiver's first flow.
struct Lean {
    legs: Legs,
    served: BTreeMap<Vertex, Served>,
    layout: Layout,
}

impl Layout {
    pub fn new(mut ground: Ground, kind: PlanKind) -> Self {
        let lean = Lean::settle(&mut ground);
        match kind {
            PlanKind::Lean => lean.layout,
            PlanKind::NMinusOne => lean.protect(&mut ground),
        }
    }

    fn of(ground: &Ground, legs: Legs, served: &BTreeMap<Vertex, Served>) -> Self {
        let mut layout = assemble::assemble(ground, legs);
        let overloaded = |&way: &WayId| layout.loads[way] > ground.footings[way].budget;
        let used = layout.loads.iter().zip(&ground.footings).filter(|(load, _)| **load > 0.0);
        layout.fill = used.map(|(load, footing)| load / footing.budget).fold(0.0, f64::max);
        layout.overloaded = (0..layout.loads.len()).filter(overloaded).collect();
        layout
            .unserved
            .extend(served.iter().filter_map(|(&receiver, served)| Some((receiver, served.cut.clone()?))));
        layout
    }

    fn faults(&self) -> (usize, usize) {
        (self.overloaded.len(), self.unserved.len())
    }

    /// Leaves room for the trails that this layout turned out to have, and more with each round.
    fn teach(&self, ground: &mut Ground, round: usize) {
        for (footing, &trail) in ground.footings.iter_mut().zip(&self.trails) {
            footing.carriage.trail = footing.carriage.trail.max(trail + trail * round / 4);
        }
        ground.measure();
    }
}

impl Lean {
    /// A way's width depends on its trail, which is known only afterwards. And whether a flow can be
    /// laid depends on those before it. So this tries until neither is in the way.
    fn settle(ground: &mut Ground) -> Self {
        let mut best = Self::attempt(ground);
        let mut last = None;
        for round in 0..LEAN_ROUNDS {
            let Self { served, layout, .. } = last.as_ref().unwrap_or(&best);
            if !layout.overloaded.is_empty() {
                layout.teach(ground, round);
            } else if served.values().all(|served| !served.jammed) {
                break;
            }
            ground.receivers.sort_by_key(|receiver| !served[receiver].jammed);
            let next = Self::attempt(ground);
            (best, last) =
                if next.layout.faults() < best.layout.faults() { (next, None) } else { (best, Some(next)) };
        }
        best
    }

    fn attempt(ground: &Ground) -> Self {
        let mut router = Router::shortest(ground);
        let served = ground.receivers.iter().map(|&receiver| (receiver, router.serve(receiver))).collect();
        Self { layout: Layout::of(ground, router.legs.clone(), &served), legs: router.legs, served }
    }

    /// Adds second paths. They lengthen trails, which must not cost anyone their first.
    fn protect(mut self, ground: &mut Ground) -> Layout {
        let sound = |receiver: &Vertex| self.served[receiver].cut.is_none() && !self.served[receiver].exposed;
        ground.receivers.retain(sound);
        let mut effort = 0;
        for round in 0..PROTECTING_ROUNDS {
            let mut router = Router::thrifty(ground, self.legs.clone());
            let narrow = ground.footings.iter().any(|footing| (1..ground.tariff.n).contains(&footing.widest));
            for &receiver in &ground.receivers {
                router.protect(receiver, narrow && effort + router.effort() < SPREADING_EFFORT);
            }
            effort += router.effort();
            let layout = Layout::of(ground, router.legs, &self.served);
            if layout.overloaded == self.layout.overloaded && layout.unserved == self.layout.unserved {
                return layout;
            }
            // Plan for the longest trail everywhere, and spare the first flows that have no room for it.
            let longest = layout.trails.iter().max().map_or(0, |trail| trail + trail * round / 2);
            ground
                .footings
                .iter_mut()
                .for_each(|footing| footing.carriage.trail = footing.carriage.trail.max(longest));
            ground.measure();
            for (way, footing) in ground.footings.iter().enumerate() {
                if footing.widest < self.legs.laid(way) || layout.overloaded.contains(&way) {
                    self.legs.freeze(way);
                }
            }
        }
        self.layout
    }
}
