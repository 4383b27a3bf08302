//! Judges this node's links and its processor time for operators. Plans go by the [`Watch`](super::watch::Watch), which is slower
//! to judge, as each of its findings floods the mesh.

use std::{collections::BTreeMap, time::Duration};

use rankcast_plan::Loss;
use rankcast_receipts::ConsumerLag;
use rankcast_topology::{Format, LinkId, StreamId};
use rankcast_wire::{Counter, Counters, Identity, LinkFault, LinkHealth, Time};

use super::readings::{LinkReading, MOST_CONSUMERS, MOST_HOPS, MOST_LINKS, Readings};
use crate::stream::timing::Timing;

/// A sign must last this long to be a fault.
const ONSET: Duration = Duration::from_secs(2);
/// A fault ends so long after its last sign. That outlasts the loss of a session, after which a line must be timed again.
const HOLD: Duration = Duration::from_secs(10);
/// A link is slow if its round trip is so many times the declared one, and this much more.
const SLOW: (f64, Duration) = (1.5, Duration::from_millis(30));
/// The loss that the test for a lossy link looks for, and the logarithm of the odds that it asks for, which are a million to one.
const HEAVY_LOSS: f64 = 0.1;
const CONVINCED: f64 = 14.0;
/// The time in which past bytes, and past datagrams' fates, come to count half.
const HALF_LIVES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// A node is short of processor time if its work waits for this share of most of the last few such spans.
const STALLED: (f64, Duration) = (0.15, Duration::from_secs(1));

/// A fault that counts once its signs have lasted, and outlasts the last of them.
#[derive(Clone, Copy, Default)]
struct Debounced<T> {
    since: Option<Time>,
    /// The figure of the last sign that counted, and when that was.
    last: Option<(T, Time)>,
}

impl<T: Copy> Debounced<T> {
    fn note(&mut self, sign: Option<T>, onset: Duration, now: Time) {
        self.since = sign.map(|_| self.since.unwrap_or(now));
        if self.since.is_some_and(|since| now.since(since) >= onset || self.figure(now).is_some()) {
            self.last = sign.map(|figure| (figure, now));
        }
    }

    /// Its figure, while it stands.
    fn figure(self, now: Time) -> Option<T> {
        self.last.filter(|&(_, at)| now.since(at) < HOLD).map(|(figure, _)| figure)
    }
}

/// A ratio of two sums in which the past counts ever less.
#[derive(Clone, Copy, Default)]
struct Ratio(f64, f64);

impl Ratio {
    fn add(&mut self, kept: f64, part: f64, whole: f64) {
        *self = Self(kept * self.0 + part, kept * self.1 + whole);
    }

    fn value(self) -> f64 {
        if self.1 > 0.0 { self.0 / self.1 } else { 0.0 }
    }
}

#[derive(Default)]
struct LinkGauge {
    last: LinkHealth,
    was_up: bool,
    sending: Ratio,
    loss: Ratio,
    /// The logarithm of the odds that it has begun to lose heavily, as in Page's CUSUM test.
    suspicion: f64,
    /// The round trip of a line that is slow, and the share that a lossy one loses.
    slow: Debounced<u64>,
    lossy: Debounced<f64>,
    /// The rates of a line that is narrow.
    inward: Debounced<u64>,
    outward: Debounced<u64>,
}

/// What the topology says of a link, from this end.
#[derive(Clone, Copy)]
struct Declared {
    /// With the time to send a full datagram each way.
    round_trip: Duration,
    rate: Option<u64>,
    loss: Loss,
}

impl Declared {
    fn of(me: &Identity, id: LinkId) -> Option<Self> {
        let link = me.mesh.links.get(&id)?;
        let capacities = link.ends.iter().filter_map(|end| end.capacity);
        let sending_us: u64 = capacities.map(|bits| u64::from(link.mtu) * 8_000_000 / bits.max(1)).sum();
        Some(Self {
            round_trip: 2 * link.delay + Duration::from_micros(sending_us),
            rate: link.seen_from(me.node)?.0.capacity.map(|bits| bits / 8),
            loss: Loss::declared(&me.mesh, id),
        })
    }
}

impl LinkGauge {
    /// Takes a link's health, `elapsed` after the last. Of the past, the shares `kept` still count.
    fn take(
        &mut self,
        health: LinkHealth,
        declared: Declared,
        (elapsed, kept): (Duration, [f64; 2]),
        now: Time,
    ) {
        let last = self.last;
        let rise = |count: fn(LinkHealth) -> u64| count(health).saturating_sub(count(last)) as f64;
        self.sending.add(kept[0], rise(|it| it.sent_bytes), elapsed.as_secs_f64());

        let allowed = declared.round_trip.mul_f64(SLOW.0) + SLOW.1;
        self.slow.note(
            Some(health.round_trip_us).filter(|&us| Duration::from_micros(us) > allowed),
            ONSET,
            now,
        );
        let outward =
            health.outward_rate.filter(|&rate| declared.rate.is_none_or(|declared| rate < declared / 2));
        self.outward.note(outward, ONSET, now);
        self.inward.note(health.inward_rate, Duration::ZERO, now);

        let (arrived, lost) = (rise(|it| it.received.saturating_sub(it.unsettled)), rise(|it| it.lost));
        let was_clear = self.suspicion == 0.0;
        if lost > 0.0 || !was_clear {
            // Only runs of losses are independent, so an outage counts as one.
            let usual = f64::from(declared.loss.permille) / 1e3 / f64::from(declared.loss.burst.max(1));
            let sound = (1.5 * usual + 0.002).min(0.8);
            let heavy = (3.0 * sound).clamp(HEAVY_LOSS, 0.9);
            let evidence = rise(|it| it.loss_runs) * (heavy / sound).ln()
                + arrived * ((1.0 - heavy) / (1.0 - sound)).ln();
            self.suspicion = (self.suspicion + evidence).clamp(0.0, CONVINCED + 2.0);
        }
        // The share of a link that turns out to be lossy is not thinned by the time before that.
        let begins = was_clear && self.suspicion > 0.0 && self.loss.value() < HEAVY_LOSS / 4.0;
        self.loss.add(if begins { 0.0 } else { kept[1] }, lost, arrived + lost);
        let is_lossy =
            self.suspicion >= if self.lossy.figure(now).is_some() { CONVINCED / 2.0 } else { CONVINCED };
        self.lossy.note(is_lossy.then(|| self.loss.value()), Duration::ZERO, now);
    }

    fn reading(&self, now: Time) -> LinkReading {
        let (slow, lossy) = (self.slow.figure(now), self.lossy.figure(now));
        LinkReading {
            round_trip_us: slow.unwrap_or(self.last.round_trip_us),
            is_slow: slow.is_some(),
            loss_permille: (1e3 * lossy.unwrap_or(self.loss.value())).round() as u16,
            is_lossy: lossy.is_some(),
            sending: self.sending.value() as u64,
            inward_rate: self.inward.figure(now),
            outward_rate: self.outward.figure(now),
        }
    }
}

/// What a receiver's stream tells the mesh lane of its deliveries.
#[derive(Clone, Debug)]
pub struct Deliveries {
    pub timing: Timing,
    pub consumers: Vec<ConsumerLag>,
}

/// What is wrong, without the figures.
#[derive(Default, PartialEq)]
struct Faults {
    is_short: bool,
    links: Vec<(LinkId, (LinkFault, bool))>,
    consumers: Vec<(StreamId, Option<String>)>,
}

#[derive(Default)]
pub struct Gauges {
    links: BTreeMap<LinkId, LinkGauge>,
    sampled: Time,
    /// When the present span began, and the node's stalled time by then.
    span: (Time, u64),
    /// The stalled share of each of the last few spans, the latest first.
    stalls: [f64; 5],
    /// Their median, while the node is short of processor time.
    short: Debounced<f64>,
    pub streams: BTreeMap<StreamId, Deliveries>,
    told: Faults,
}

impl Gauges {
    /// Takes every link's health, and the node's totals.
    pub fn sample(
        &mut self,
        me: &Identity,
        (links, counters): (&[(LinkId, LinkHealth)], &Counters),
        is_up: impl Fn(LinkId) -> bool,
        now: Time,
    ) {
        let elapsed = now.since(std::mem::replace(&mut self.sampled, now));
        let kept = HALF_LIVES.map(|half| 0.5_f64.powf(elapsed.div_duration_f64(half)));
        self.links.retain(|link, _| me.mesh.links.contains_key(link));
        for &(link, health) in links {
            let Some(declared) = Declared::of(me, link) else { continue };
            let gauge = self.links.entry(link).or_default();
            // What an outage loses says nothing of the line when it works.
            if std::mem::replace(&mut gauge.was_up, is_up(link)) && gauge.was_up {
                gauge.take(health, declared, (elapsed, kept), now);
            }
            gauge.last = health;
        }
        let (length, stalled) = (now.since(self.span.0), counters[Counter::StalledMicroseconds]);
        if length >= STALLED.1 {
            let share = stalled.saturating_sub(self.span.1) as f64 / length.as_micros() as f64;
            self.stalls.rotate_right(1);
            self.stalls[0] = share.min(1.0);
            let mut sorted = self.stalls;
            sorted.sort_unstable_by(f64::total_cmp);
            // One long pause falls in one or two spans.
            let median = sorted[sorted.len() / 2];
            self.short.note((median >= STALLED.0).then_some(median), Duration::ZERO, now);
            self.span = (now, stalled);
        }
    }

    /// Whether a fault has begun or ended since the last call.
    pub fn take_news(&mut self, me: &Identity, now: Time) -> bool {
        let Readings { stalled, links, consumers, .. } = self.readings(me, |_| false, false, now);
        let faults = Faults {
            is_short: stalled.is_some(),
            links: links
                .into_iter()
                .flat_map(|(link, it)| it.faults().map(move |fault| (link, fault)))
                .collect(),
            consumers: consumers.into_iter().map(|(stream, consumer)| (stream, consumer.name)).collect(),
        };
        std::mem::replace(&mut self.told, faults) != self.told
    }

    /// All that is wrong, with the links that are `wanted`, and the streams if those are.
    pub fn readings(
        &self,
        me: &Identity,
        wanted: impl Fn(LinkId) -> bool,
        with_streams: bool,
        now: Time,
    ) -> Readings {
        if me.mesh.format < Format::Seven {
            return Readings::default();
        }
        let links = self.links.iter().map(|(&link, gauge)| (link, gauge.reading(now)));
        let links = links.filter(|(link, reading)| reading.faults().next().is_some() || wanted(*link));
        let consumers = self.consumers().filter(|(_, consumer)| consumer.slow || with_streams);
        let mut consumers = Vec::from_iter(consumers.map(|(stream, consumer)| (stream, consumer.clone())));
        consumers.sort_by_key(|(_, consumer)| !consumer.slow);
        consumers.truncate(MOST_CONSUMERS);
        let stream = |(&id, Deliveries { timing, .. }): (&StreamId, &Deliveries)| {
            let mut route = (*timing.route).clone();
            route.hops.truncate(4 * MOST_HOPS / self.streams.len().max(4));
            (id, (route, timing.recent(now)))
        };
        Readings {
            stalled: self.short.figure(now).map(|share| (1e3 * share) as u16),
            links: links.take(MOST_LINKS).collect(),
            consumers,
            streams: with_streams.then(|| self.streams.iter().map(stream).collect()),
        }
    }

    pub fn consumers(&self) -> impl Iterator<Item = (StreamId, &ConsumerLag)> {
        self.streams
            .iter()
            .flat_map(|(&stream, it)| it.consumers.iter().map(move |consumer| (stream, consumer)))
    }
}
