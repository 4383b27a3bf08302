//! How long a stream's batches take to a receiver, beside how long its plan says that they should. This is for operators
//! only, as it compares two wall clocks.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use rankcast_plan::{
    BoundPlan, Feed,
    tariff::{Carriage, Tariff},
};
use rankcast_topology::{LinkId, Mesh, NodeId, StreamId};
use rankcast_wire::{Counter, Generation, Outbox, Time};
use serde::{Deserialize, Serialize};

use crate::status::{DELAY_BOUNDS_MS, Delays};

/// Anything longer is a wrong clock.
const LONGEST: Duration = Duration::from_secs(3600);
/// What a flight takes at a node, in wake-ups and signatures.
pub const AT_A_HOP: Duration = Duration::from_micros(600);
/// The recent batches are those of one or two such spans.
const SPAN: Duration = Duration::from_secs(2);

/// The way by which the newest plans feed one receiver.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Route {
    pub source: Option<NodeId>,
    /// Parents come before their children, and the dormant feeds of those children last.
    pub hops: Vec<Hop>,
    /// What the commit and the slowest of the usual feeds should take.
    pub planned: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hop {
    pub link: LinkId,
    pub to: NodeId,
    pub is_dormant: bool,
}

impl Route {
    /// A batch that takes longer than this is late.
    pub fn late_after(&self, mesh: &Mesh, stream: StreamId) -> Duration {
        Duration::from_millis(mesh.within_ms(stream).into()).max(self.planned.saturating_mul(2))
    }

    /// Adds one plan of a rota.
    fn add(&mut self, BoundPlan { plan, mesh }: &BoundPlan, receiver: NodeId) -> Option<()> {
        self.source = plan.source;
        let (stream, sink) = (mesh.streams.get(&plan.stream)?, plan.sink(receiver)?);
        let tariff = Tariff::new(mesh, stream, 1.0);
        let crossing = |feed: &Feed| {
            let link = mesh.links.get(&feed.link?)?;
            let sending = |bits: u64| {
                let bytes = tariff.bytes(feed.flow.into(), &Carriage::of(link, feed, 1));
                Duration::try_from_secs_f64(8.0 * bytes / tariff.rate * tariff.flight as f64 / bits as f64)
                    .ok()
            };
            let capacity = link.seen_from(plan.stage(feed.parent)?.node)?.0.capacity;
            Some(link.delay + capacity.and_then(sending).unwrap_or_default())
        };
        let takes = |feed: Option<&Feed>| AT_A_HOP + feed.and_then(crossing).unwrap_or_default();
        let usual = Vec::from_iter(Feed::usual(&sink.feeds).cloned());
        let emitted = plan.emitted(&usual, |_, feed| takes(feed));
        let stages = emitted.keys().filter_map(|&id| plan.stage(id));
        let above = stages.flat_map(|stage| stage.feeds.iter().map(|feed| (feed, stage.node)));
        let mut top_up = Duration::ZERO;
        let mut known = BTreeSet::from_iter(self.hops.iter().map(|hop| (hop.link, hop.to, hop.is_dormant)));
        for (feed, to) in above.chain(sink.feeds.iter().map(|feed| (feed, receiver))) {
            let (Some(link), is_dormant) = (feed.link, feed.is_dormant()) else { continue };
            if known.insert((link, to, is_dormant)) {
                self.hops.push(Hop { link, to, is_dormant });
            }
            if feed.has_top_ups() && !is_dormant {
                top_up = top_up.max(2 * mesh.links.get(&link)?.delay);
            }
        }
        self.hops.retain(|hop| !hop.is_dormant || !known.contains(&(hop.link, hop.to, false)));
        self.hops.sort_by_key(|hop| hop.is_dormant);
        let arrives = usual.iter().filter_map(|feed| Some(*emitted.get(&feed.parent)? + takes(Some(feed))));
        self.planned =
            self.planned.max(commit(mesh, plan.source?, &stream.keepers) + arrives.max()? + top_up);
        Some(())
    }
}

/// The round trip to a majority of the keepers.
fn commit(mesh: &Mesh, source: NodeId, keepers: &[NodeId]) -> Duration {
    let nearest = |&keeper: &NodeId| {
        mesh.neighbours(source).iter().filter(|far| far.node == keeper).map(|far| far.delay).min()
    };
    let mut delays = Vec::from_iter(keepers.iter().filter_map(nearest));
    delays.sort_unstable();
    2 * delays.get(delays.len() / 2).copied().unwrap_or_default()
}

/// Some batches' delays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub batches: u64,
    pub late: u64,
    pub sum_us: u64,
}

impl Sample {
    fn plus(self, more: Self) -> Self {
        Self {
            batches: self.batches + more.batches,
            late: self.late + more.late,
            sum_us: self.sum_us.saturating_add(more.sum_us),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Timing {
    /// The number of the plans that `route` is of.
    plan: (u64, u32),
    pub route: Arc<Route>,
    pub all: Delays,
    /// When the latest span with a batch began, its batches, and those of the span just before it.
    began: Time,
    spans: [Sample; 2],
}

impl Timing {
    pub fn add_plan(&mut self, bound: &BoundPlan, receiver: NodeId) {
        if bound.plan.number > self.plan {
            (self.plan, self.route) = (bound.plan.number, Arc::default());
        }
        if bound.plan.number == self.plan {
            Arc::make_mut(&mut self.route).add(bound, receiver);
            self.all.late_after_us =
                Some(self.route.late_after(&bound.mesh, bound.plan.stream).as_micros() as u64);
        }
    }

    /// Takes a generation that has just come. None is late before there is a plan.
    pub fn time(&mut self, batch: &Generation, out: &mut Outbox) {
        let delay = Duration::from_micros(out.wall.saturating_sub(batch.header().wall)).min(LONGEST);
        let batches = batch.seqs().end - batch.seq();
        let is_late = self.all.late_after_us.is_some_and(|allowed| delay > Duration::from_micros(allowed));
        let new = Sample {
            batches,
            late: batches * u64::from(is_late),
            sum_us: batches * delay.as_micros() as u64,
        };
        out.count(Counter::Timed, new.batches);
        out.count(Counter::DelayMicroseconds, new.sum_us);
        out.count(Counter::Late, new.late);
        self.all.batches[DELAY_BOUNDS_MS.partition_point(|&ms| Duration::from_millis(ms) < delay)] += batches;
        self.all.sum_us = self.all.sum_us.saturating_add(new.sum_us);
        let since = out.now.since(self.began);
        if since >= SPAN {
            self.spans =
                [Sample::default(), if since < 2 * SPAN { self.spans[0] } else { Sample::default() }];
            self.began = out.now;
        }
        self.spans[0] = self.spans[0].plus(new);
    }

    /// The latest few seconds' batches, unless they came a minute ago.
    pub fn recent(&self, now: Time) -> Sample {
        if now.since(self.began) < 30 * SPAN { self.spans[0].plus(self.spans[1]) } else { Sample::default() }
    }
}
