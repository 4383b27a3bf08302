//! How many bytes a subscriber could have been sent, over time.

use super::{
    Judge,
    delivery::{Batch, Subscription},
    flow::{Feed, Router},
    moment::{Limits, Moment},
    spans::Spans,
    traffic::Traffic,
};
use crate::records::{Micros, SECOND, seconds};

/// The connected time that a mesh has to notice a loss and find a way round it. A link may take as long
/// to be found down.
pub const REACTION: Micros = 3 * SECOND;
/// The round trips that a handshake and a first request take, and that a request and its retries take.
const ROUND_TRIPS: Micros = 3;
/// Longer than any lag or retention time, so the mesh's first and last states may be cut off there.
const EVER: Micros = 4000 * SECOND;

/// A stretch of connected time in which nothing changes.
#[derive(Clone)]
struct Stretch {
    from: Micros,
    to: Micros,
    /// The time to react, round trips included.
    reaction: Micros,
    /// Bytes a second, by [`Feed`].
    rate: [f64; 2],
}

/// What one subscription's paths could carry.
pub struct Room {
    stretches: Vec<Stretch>,
    /// When the live feed fitted.
    fed: Spans,
}

impl Room {
    /// `own` are all of its subscriber's subscriptions.
    pub fn new(judge: &Judge, subscription: &Subscription, own: &[&Subscription], traffic: &Traffic) -> Self {
        let (zero, end) = (judge.records.manifest.zero, judge.records.end);
        let connected = &judge.timeline.connected[subscription.stream][subscription.receiver];
        let (mut router, busy) = (Router::new(subscription, own, traffic), subscription.busy(zero));
        let mut room = Self { stretches: Vec::new(), fed: Spans::default() };
        let ticks = (zero..=end + SECOND).step_by(SECOND as usize);
        // The limits so far, each with when it ended, or will at the earliest.
        let mut history: Vec<(Limits, Micros)> = Vec::new();
        Moment::replay(judge.records, ticks, |mesh, from, to| {
            let limits = mesh.limits();
            history.pop_if(|(last, _)| *last == limits);
            history.push((limits, to));
            let Some((since, _)) = connected.iter().find(|&(since, until)| since <= from && from < until)
            else {
                return;
            };
            let (from, to) = (from.max(zero - EVER), to.min(end + EVER));
            let Some(flow) = router.flow(mesh, from) else { return };
            let wait = ROUND_TRIPS * flow.round_trip;
            let mut start = from.max(since.saturating_add(wait));
            if start < to && flow.fed && subscription.pace.is_none() {
                room.fed.push(start, to);
            }
            // Nobody can use a limit's end before news of it has gone round, so it holds for `wait` longer.
            let held = history[..history.len() - 1].iter().filter(|(_, ended)| ended + wait > start);
            let mut parts: Vec<_> = held
                .filter_map(|(limits, ended)| {
                    Some((ended + wait, router.flow(&mesh.under(limits), from)?.room))
                })
                .collect();
            parts.push((to, flow.room));
            for (index, &(until, _)) in parts.iter().enumerate() {
                let (from, to) = (start, until.min(to));
                if from < to {
                    let reading = 1.0 - busy.within(from, to) as f64 / (to - from) as f64;
                    let least =
                        |feed: usize| parts[index..].iter().map(|part| part.1[feed]).fold(f64::MAX, f64::min);
                    let rate = [0, 1].map(|feed| least(feed) * reading);
                    room.stretches.push(Stretch { from, to, reaction: REACTION + wait, rate });
                    start = to;
                }
            }
        });
        room
    }

    fn after(&self, at: Micros) -> &[Stretch] {
        &self.stretches[self.stretches.partition_point(|stretch| stretch.to <= at)..]
    }

    /// When `amount` has added up from `at` on, at each stretch's `rate` for a second.
    fn reached(&self, at: Micros, mut amount: f64, rate: impl Fn(&Stretch) -> f64) -> Option<Micros> {
        self.after(at).iter().find_map(|stretch| {
            let (from, rate) = (stretch.from.max(at), rate(stretch));
            let wait = amount / rate;
            amount -= rate * seconds(stretch.to - from);
            (amount < 0.0).then(|| from + (wait * SECOND as f64).round() as Micros)
        })
    }

    /// When the mesh has had its time to react to something that happened at `at`.
    pub fn ready(&self, at: Micros) -> Option<Micros> {
        self.reached(at, 1.0, |stretch| 1.0 / seconds(stretch.reaction))
    }

    /// Whether the live feed fitted whenever the batch can have been sent, and for a reaction time around.
    pub fn fed(&self, batch: &Batch) -> bool {
        let at = batch.acknowledged;
        self.ready(at).is_some_and(|ready| self.fed.covers(batch.due - (ready - at), ready))
    }

    /// When `bytes` can have been fetched from `at` on, at no more than `most` in a second.
    pub fn carried(&self, at: Micros, bytes: f64, feed: Feed, most: f64) -> Option<Micros> {
        self.reached(at, bytes, |stretch| stretch.rate[feed as usize].min(most))
    }

    /// The bytes that can have been fetched from `start` until each of `times`, which are in order.
    pub fn totals(&self, start: Micros, feed: Feed, times: impl Iterator<Item = Micros>) -> Vec<f64> {
        let (mut total, mut last) = (0.0, start);
        let add = |at: Micros| {
            for stretch in self.after(last).iter().take_while(|stretch| stretch.from < at) {
                total += stretch.rate[feed as usize] * seconds(stretch.to.min(at) - stretch.from.max(last));
            }
            last = at;
            total
        };
        times.map(add).collect()
    }
}
