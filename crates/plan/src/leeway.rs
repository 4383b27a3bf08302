//! What a plan lets its source do to make flights cheaper, and the idle room that it leaves.

use std::time::Duration;

use rankcast_topology::{Topology, USUAL_WITHIN_MS};

use crate::{
    Feed, Plan,
    tariff::{Carriage, Tariff},
};

/// Of each millisecond of a stream's `within_ms`, what the forecast may use. The rest is for busy processors and disks.
const FORESEEN: Duration = Duration::from_micros(720);
/// What it may use while a flight goes round a failure, which seldom coincides with a slow disk.
const FORESEEN_ROUND: Duration = Duration::from_micros(880);
/// A detour that leaves less than this for a commit is late in any case, and so sets no limit.
const LEAST_COMMIT: Duration = Duration::from_millis(5);
/// With so many batches, a flight's fixed costs are under a fifth of a relay's work.
const AMPLE_BATCHES: u32 = 8;
/// What any flight takes at a hop, in wake-ups and signatures.
const FLIGHT_AT_A_HOP: Duration = Duration::from_micros(600);
/// What one byte of a flight takes at a relay with several children, in seconds.
const BYTE_AT_A_HOP: f64 = 250e-6 / 48_000.0;

/// How a source may shape its flights.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Leeway {
    /// Whether small flights may be [narrow](crate::cheapest_code).
    pub narrow: bool,
    /// The time that the slowest way's delays leave for gathering, committing and passing on a flight.
    pub slack: Duration,
    /// What each batch of the declared size adds to its flight's time on that way.
    pub per_batch: Duration,
    /// A flight of so many batches lingers no longer.
    pub ample: usize,
    /// The least time from one flight to the next.
    pub gap: Duration,
}

impl Leeway {
    /// What all the plans of a rota allow.
    pub fn of(plans: &[Plan], topology: &Topology) -> Self {
        let per_batch = |plan: &Plan| {
            let stream = topology.streams.get(&plan.stream)?;
            let crossing =
                f64::from(plan.fill_permille) / 1000.0 / (f64::from(stream.rate.max(1)) * plan.turn.share());
            Some(
                Duration::from_secs_f64(crossing + BYTE_AT_A_HOP * f64::from(stream.batch_bytes))
                    * plan.hops() as u32,
            )
        };
        let within_ms = plans.first().map_or(USUAL_WITHIN_MS, |plan| topology.within_ms(plan.stream));
        Self {
            gap: flight_gap(plans, topology),
            ample: (AMPLE_BATCHES * within_ms / USUAL_WITHIN_MS) as usize,
            narrow: plans.iter().all(|plan| plan.suits_narrow_flights(topology)),
            slack: plans.iter().map(|plan| slack(plan, topology, within_ms)).min().unwrap_or_default(),
            per_batch: plans.iter().filter_map(per_batch).max().unwrap_or_default(),
        }
    }
}

/// How full a stream's plans leave the mesh at the declared rates, if all streams fill their shares alike.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Room {
    /// The share of the fullest capped link, or 0.
    pub fullest_link: f64,
    /// Whether every link that carries a feed is capped.
    pub are_links_capped: bool,
    /// The share of the fullest node, if all declare their cores.
    pub fullest_node: Option<f64>,
    /// On a stream of small batches: what each costs a link beside its length, as so many more bytes.
    pub overhead_bytes: Option<f64>,
    /// If flights keep this far apart, that overhead is theirs, and batches that come closer together share it.
    pub flight_gap: Duration,
}

impl Room {
    /// What all the plans of a rota leave.
    pub fn of(plans: &[Plan], topology: &Topology) -> Self {
        let is_capped = |plan: &Plan| {
            let capacity = |feed: &Feed, link| {
                topology
                    .links
                    .get(&link)?
                    .seen_from(plan.stages.get(usize::from(feed.parent))?.node)?
                    .0
                    .capacity
            };
            plan.full_feeds(topology).all(|feed| feed.link.is_none_or(|link| capacity(feed, link).is_some()))
        };
        let overhead = |plan: &Plan| {
            // A large batch costs a feed of copies the most, beside a usual one.
            let mut feeds =
                plan.full_feeds(topology).filter(|feed| feed.has_copies()).chain(plan.full_feeds(topology));
            let (link, feed) = feeds.find_map(|feed| Some((topology.links.get(&feed.link?)?, feed)))?;
            let tariff = Tariff::new(topology, topology.streams.get(&plan.stream)?, 1.0);
            let tariff = if plans.iter().all(|plan| plan.suits_narrow_flights(topology)) {
                tariff
            } else {
                tariff.wide()
            };
            tariff.overhead(&Carriage::of(link, feed, 1))
        };
        Self {
            overhead_bytes: plans.first().and_then(overhead),
            flight_gap: flight_gap(plans, topology),
            fullest_link: plans.first().map_or(0.0, |plan| f64::from(plan.fill_permille) / 1000.0),
            are_links_capped: plans.iter().all(is_capped),
            fullest_node: plans.iter().try_fold(0.0, |most, it| Some(it.fullest_node(topology)?.max(most))),
        }
    }
}

/// The least time from one flight to the next, which the price of signed copies counts on.
fn flight_gap(plans: &[Plan], topology: &Topology) -> Duration {
    let copied = plans.iter().find(|plan| plan.full_feeds(topology).any(Feed::has_copies));
    let stream = copied.and_then(|plan| topology.streams.get(&plan.stream));
    Duration::from_secs_f64(stream.map_or(0.0, |stream| Tariff::new(topology, stream, 1.0).copy_gap()))
}

fn slack(plan: &Plan, topology: &Topology, within_ms: u32) -> Duration {
    let usual =
        (FORESEEN * within_ms).saturating_sub(delay(plan, topology) + FLIGHT_AT_A_HOP * plan.hops() as u32);
    // The plan's figure has the least grace in it.
    let detour =
        Duration::from_millis(plan.extensions.detour_ms.into()) + Feed::grace(within_ms) - Feed::GRACE;
    let round = (FORESEEN_ROUND * within_ms).saturating_sub(detour);
    if round < LEAST_COMMIT { usual } else { usual.min(round) }
}

/// The declared delays on the way to the farthest receiver.
fn delay(plan: &Plan, topology: &Topology) -> Duration {
    let reached = |emitted: &[Duration], feeds: &[Feed]| {
        let comes = |feed: &Feed| {
            let link = feed.link.and_then(|link| topology.links.get(&link));
            Some(*emitted.get(usize::from(feed.parent))? + link.map_or(Duration::ZERO, |link| link.delay))
        };
        Feed::usual(feeds).filter_map(comes).max().unwrap_or_default()
    };
    let mut emitted = Vec::new();
    plan.stages.iter().for_each(|stage| emitted.push(reached(&emitted, &stage.feeds)));
    plan.sinks.iter().map(|sink| reached(&emitted, &sink.feeds)).max().unwrap_or_default()
}
