//! The plans that a node holds, and the flights that are fresh under them.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rankcast_evidence::Terms;
use rankcast_plan::TopUps;
use rankcast_topology::{Hash, LinkId};
use rankcast_wire::{FlightHeader, Seq, Time};

use crate::{generations::Generations, route::Route};

/// How long a flight is remembered by its hash. After that its number marks it as a replay.
const FRESH: Duration = Duration::from_secs(1);
const MAX_FRESH: usize = 4096;
/// How long a plan still serves flights in transit after a newer one has come. After that they are stale.
const OVERLAP: Duration = Duration::from_secs(5);
const MAX_ROTAS: usize = 4;

/// Counts the flights that have reached this node.
pub type FlightId = u64;

/// A flight whose header has been verified.
#[derive(Debug)]
pub struct Fresh {
    pub id: FlightId,
    pub terms: Terms,
    pub route: Arc<Route>,
    /// Whether it had had its turn when it came.
    pub stale: bool,
    /// For each feed, the generations that have been offered at least once, and twice.
    offers: Vec<[Generations; 2]>,
}

impl Fresh {
    /// Notes a parcel, and returns the generations that its feed offers for the first time. An honest
    /// stage emits a generation at most twice, so a third offer is refused.
    pub fn offer(&mut self, feed: usize, generations: Generations) -> Option<Generations> {
        let [once, twice] = &mut self.offers[feed];
        if !(generations & *twice).is_empty() {
            return None;
        }
        let first = generations & !*once;
        *twice |= generations & *once;
        *once |= generations;
        Some(first)
    }

    /// Whether the usual feeds from other nodes have each offered every generation.
    pub fn is_covered(&self) -> bool {
        let all = Generations::below(self.terms.header().generations.len());
        let mut feeds = self.route.feeds.iter().zip(&self.offers);
        feeds.all(|(feed, &[once, _])| feed.is_dormant() || feed.link.is_none() || once == all)
    }
}

#[derive(Debug)]
struct HeldPlan {
    route: Arc<Route>,
    /// Flights that start below this number have had their turn.
    floor: Seq,
}

/// The plans of one number.
#[derive(Debug, Default)]
struct HeldRota {
    /// By their places.
    turns: BTreeMap<u8, HeldPlan>,
    superseded: Option<Time>,
}

/// A plan's topology version and number. A later plan compares higher.
type Seniority = (u64, (u64, u32));

/// What a header that is not in the window would be, if its signature held.
pub enum Freshness {
    New(Arc<Route>),
    Stale(Arc<Route>),
    PlanMissing,
}

#[derive(Debug, Default)]
pub struct Window {
    rotas: BTreeMap<Seniority, HeldRota>,
    /// The newest plan that no longer serves. Taking it again would let its old flights be replayed.
    retired: Option<Seniority>,
    /// Nothing walks through it, so its order cannot show.
    fresh: HashMap<Hash, Fresh>,
    /// Those that came in time, and those that came stale, which must not displace them.
    arrivals: [VecDeque<(Time, Hash)>; 2],
    count: FlightId,
}

impl Window {
    pub fn add_plan(&mut self, route: Route, now: Time) {
        let seniority = (route.plan.mesh.version, route.plan.plan.number);
        if Some(seniority) > self.retired {
            let turn = self.rotas.entry(seniority).or_default().turns.entry(route.plan.plan.turn.place);
            turn.or_insert(HeldPlan { route: Arc::new(route), floor: 0 });
        }
        self.rotas.values_mut().rev().skip(1).for_each(|rota| _ = rota.superseded.get_or_insert(now));
        self.sweep(now);
    }

    /// One for each turn of the newest rota.
    pub fn newest_routes(&self) -> impl Iterator<Item = &Route> {
        let newest = self.rotas.values().next_back().into_iter();
        newest.flat_map(|rota| rota.turns.values()).map(|plan| &*plan.route)
    }

    /// The timing of a link's top-ups, under the newest plan that gives it any.
    pub fn top_ups(&self, link: LinkId) -> Option<TopUps> {
        self.serving().find_map(|route| route.top_ups.get(&link).copied())
    }

    /// The routes that flights may still follow, newest first.
    pub fn serving(&self) -> impl Iterator<Item = &Route> {
        let serving = self.rotas.iter().rev().filter(|&(&seniority, _)| Some(seniority) > self.retired);
        serving.flat_map(|(_, rota)| rota.turns.values()).map(|plan| &*plan.route)
    }

    /// The route of a plan, whether that still serves or not.
    pub fn route(&self, plan: Hash) -> Option<&Route> {
        let mut routes = self.rotas.values().flat_map(|rota| rota.turns.values()).map(|held| &*held.route);
        routes.find(|route| route.plan.plan.hash() == plan)
    }

    pub fn get(&mut self, header: &Hash) -> Option<&mut Fresh> {
        self.fresh.get_mut(header)
    }

    pub fn freshness(&self, header: &FlightHeader) -> Freshness {
        let mut plans =
            self.rotas.iter().flat_map(|(&at, rota)| rota.turns.values().map(move |plan| (at, plan)));
        match plans.find(|(_, plan)| plan.route.plan.plan.hash() == header.plan) {
            Some((seniority, plan)) if header.first < plan.floor || Some(seniority) <= self.retired => {
                Freshness::Stale(Arc::clone(&plan.route))
            }
            Some((_, plan)) => Freshness::New(Arc::clone(&plan.route)),
            None => Freshness::PlanMissing,
        }
    }

    pub fn insert(&mut self, terms: Terms, route: Arc<Route>, stale: bool, now: Time) -> FlightId {
        let (hash, offers) = (terms.header().hash(), vec![Default::default(); route.feeds.len()]);
        self.count += 1;
        self.arrivals[usize::from(stale)].push_back((now, hash));
        self.fresh.insert(hash, Fresh { id: self.count, terms, route, stale, offers });
        self.count
    }

    pub fn sweep(&mut self, now: Time) {
        while let Some((_, hash)) = self.arrivals.iter_mut().find_map(|arrivals| {
            let crowded = arrivals.len() > MAX_FRESH;
            arrivals.pop_front_if(|(came, _)| crowded || now.since(*came) >= FRESH)
        }) {
            let Some(flight) = self.fresh.remove(&hash) else { continue };
            let mut plans = self.rotas.values_mut().flat_map(|rota| rota.turns.values_mut());
            if let Some(plan) = plans.find(|plan| plan.route.plan.plan.hash() == flight.terms.header().plan) {
                plan.floor = plan.floor.max(flight.terms.header().seqs().end);
            }
        }
        let over = |rota: &HeldRota| rota.superseded.is_some_and(|at| now.since(at) >= OVERLAP);
        let retired = self.rotas.iter().take_while(|(_, rota)| over(rota)).last();
        self.retired = self.retired.max(retired.map(|(&seniority, _)| seniority));
        while self.rotas.len() > MAX_ROTAS {
            self.retired = self.retired.max(self.rotas.pop_first().map(|(seniority, _)| seniority));
        }
    }
}
