//! The one rate of a link's outward direction (F1): the declared capacity, or less on either of two kinds of evidence.
//!
//! A slow line shows in the [spacing](super::Spacing) of what arrives, at once and whatever else it loses. Any other limit shows
//! only as loss, which is for the [`Policer`] to judge.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::Time;

use super::{
    Arrivals,
    flaps::Flaps,
    policer::{Policer, heavy},
    probe::{Probe, Step},
    spacing::{GAPS, OUTLIER},
    totals::{Fates, Sent},
};
use crate::Terms;

/// No report takes a rate below the least capacity that a topology may declare, in bytes a second.
pub(super) const LEAST_RATE: f64 = 1_250.0;
/// The share of a measured line that is used, so that a queue drains.
const USE: f64 = 0.98;
/// Rates that differ by less than this factor count as the same.
const ALIKE: f64 = 1.1;
/// A probe shows twice the rate at most. One that shows this much more may have found no limit at all.
const WIDER: f64 = 1.6;
/// A link that sends this share of its rate has a use for more.
const FULL: f64 = 0.75;
/// Rates are means over this long, and the counts behind them are taken a fortieth of it apart.
const SPAN: Duration = Duration::from_secs(1);
/// The far end counts a frame as lost within 200 ms of its gap, and a queue may have held that back.
pub(super) const SETTLED: Duration = Duration::from_millis(250);
/// A shorter queue is no sign of an overfilled line.
const QUEUE: Duration = Duration::from_micros(62_500);
/// Evidence lapses after this long.
pub(super) const MEMORY: Duration = Duration::from_secs(10);

/// What a link has just learnt, and what it knows besides.
#[derive(Clone, Copy)]
pub(crate) struct News {
    /// The fates of QUIC's packets, and those of sealed datagrams if a pulse has come.
    pub packets: Fates,
    pub pulsed: Option<Fates>,
    pub arrivals: Option<Arrivals>,
    /// The share that has been lost of late.
    pub loss: f64,
    /// The round trip to allow for, and the least that was measured.
    pub round_trip: Duration,
    pub least: Duration,
    /// The queue that the last round trip showed.
    pub queue: Duration,
}

pub(crate) struct Estimator {
    pub declared_rate: f64,
    declared_loss: f64,
    /// The log waits for disks, which looks like a queue. Its window deals with a real one.
    carries_log: bool,
    /// The line's rate by spacing, if it is what limits the link.
    line: Option<f64>,
    /// When the link last sent trains, which would have shown a wider line.
    timed: Time,
    /// When it last seemed to widen, and from what.
    widened: Option<(Time, f64)>,
    /// If that proved false, the line has a token bucket, and only this shows that it has widened.
    probe: Option<Probe>,
    flaps: Flaps,
    policer: Policer,
    /// The counts of the last [`SPAN`], round trip and queue, the oldest first, each with the rate that was kept to.
    history: VecDeque<(Time, Sent, f64)>,
    /// When the rate was last lowered.
    pub lowered: Time,
}

impl Estimator {
    pub fn new(now: Time, sent: Sent, terms: &Terms) -> Self {
        Self {
            declared_rate: terms.rate(),
            declared_loss: terms.loss(),
            carries_log: terms.carries_log,
            line: None,
            timed: now,
            widened: None,
            probe: None,
            flaps: Flaps::default(),
            policer: Policer::new(terms.loss()),
            history: [(now, sent, terms.rate())].into(),
            lowered: now,
        }
    }

    /// The bytes a second that the link is known to carry, if that is less than declared.
    pub fn limit(&self) -> Option<f64> {
        self.line.into_iter().chain(self.policer.limit()).reduce(f64::min)
    }

    /// The line's rate by spacing, if that limits the link.
    pub fn line(&self) -> Option<f64> {
        self.line
    }

    /// Whether pairs of datagrams would show that this line has widened.
    pub fn wants_pairs(&self) -> bool {
        self.line.is_some() && self.probe.is_none()
    }

    /// The same, or else the declared rate, which may be infinite.
    pub fn known(&self) -> f64 {
        self.limit().unwrap_or(self.declared_rate)
    }

    /// The bytes a second that it sends at most. A trial has shown nothing yet, so only the scheduler follows it.
    pub fn rate(&self) -> f64 {
        self.policer.rate().min(self.known())
    }

    /// The bytes a second in the [`SPAN`] that ended so long `ago`.
    pub fn mean(&self, ago: Duration) -> Sent {
        let now = self.history[self.history.len() - 1].0;
        let [(began, before, _), (ended, sent, _)] =
            [ago + SPAN, ago].map(|ago| self.history[self.index(now, ago)]);
        sent.rates(before, ended.since(began).max(SPAN))
    }

    /// Takes the link's counts, and what has just become known. Returns what a probe of a shaper asks for.
    pub(super) fn update(&mut self, now: Time, sent: Sent, news: News) -> Option<Step> {
        let before = self.rate();
        self.take(now, sent, news);
        let step = self.hear_tally(now, sent, news);
        self.probe.take_if(|_| self.line.is_none());
        self.lowered = if self.rate() * ALIKE < before { now } else { self.lowered };
        debug_assert!(self.rate() >= LEAST_RATE.min(self.declared_rate) && self.rate() <= self.declared_rate);
        step
    }

    fn take(&mut self, now: Time, sent: Sent, news: News) {
        if self.history.back().is_none_or(|&(at, ..)| now >= at + SPAN / 40) {
            self.timed = if self.history.back().is_some_and(|(_, last, _)| last.in_trains < sent.in_trains) {
                now
            } else {
                self.timed
            };
            self.line.take_if(|_| now >= self.probe.as_ref().map_or(self.timed, |probe| probe.used) + MEMORY);
            self.history.push_back((now, sent, self.rate()));
        }
        while self
            .history
            .get(1)
            .is_some_and(|&(at, ..)| now >= at + SPAN + news.round_trip + news.queue.min(MEMORY))
        {
            self.history.pop_front();
        }
        if let Some(far) = news.pulsed.and(news.arrivals).filter(|far| far.line > 0) {
            self.hear_line(now, far.line, news);
        }
        self.policer.update(now, sent, news, self.line.unwrap_or(self.declared_rate), self.line.is_some());
    }

    /// The place of the latest counts that are at least so long `ago`, or else of the oldest.
    fn index(&self, now: Time, ago: Duration) -> usize {
        self.history.partition_point(|&(at, ..)| at + ago <= now).saturating_sub(1)
    }

    /// Forgets the loss so far, which has proved to be reordering.
    pub fn dismiss(&mut self, now: Time, round_trip: Duration) {
        self.policer.restart(now, round_trip);
    }

    /// Takes the rate that the far end has found by spacing.
    fn hear_line(&mut self, now: Time, reported: u32, News { loss, round_trip, arrivals, queue, .. }: News) {
        let line =
            if reported == u32::MAX { f64::INFINITY } else { (USE * f64::from(reported)).max(LEAST_RATE) };
        let delivered = arrivals.map_or(0.0, |far| f64::from(far.delivered));
        // Datagrams that left apart arrive apart, and a limit that costs nothing is not worth its timers.
        let is_dense = |sent: Sent| sent.in_trains > sent.all / 2.0 || sent.all > 4.0 * line;
        let overfills = |sent: Sent| is_dense(sent) && sent.all * ALIKE > line;
        // Those of a burst may have left the far end's memory too. A line that was really overfilled has lost or queued some.
        // Others' traffic makes queues as well. Behind its own, the line is never idle, and what was timed left that much earlier.
        let has_queued = queue > QUEUE
            && !self.carries_log
            && 2.0 * delivered > line
            && overfills(self.mean(round_trip + queue - QUEUE));
        let sending = self.mean(round_trip);
        let is_proved = overfills(sending) && (self.line.is_some() || has_queued)
            || is_dense(sending) && loss > heavy(self.declared_loss);
        // The pace that the link itself kept, while it sent what was timed, says nothing of the line.
        let timed = round_trip + Duration::from_secs_f64((GAPS * 1500) as f64 / line).min(SPAN) + SETTLED / 2;
        let then = self.history.range(self.index(now, timed)..=self.index(now, round_trip));
        let kept = then.fold(self.known(), |least, &(.., rate)| least.min(rate));
        let is_narrower = is_proved
            && line
                < kept * if self.line.is_some() || self.widened.is_some() { USE * USE } else { 1.0 / ALIKE };
        // No bucket is so deep that a line would go on delivering several times as much.
        let outrun = self.widened.take_if(|(at, rate)| {
            self.probe.is_none() && (delivered > 2.0 * WIDER * *rate || now >= *at + MEMORY)
        });
        self.flaps.hear(now, outrun.map(|(_, rate)| rate), delivered);
        match self.line {
            Some(known) if line > known * ALIKE && self.probe.is_none() => {
                self.widened = self.widened.or((line > known * OUTLIER).then_some((now, known)));
                // Pairs show twice the rate at which they left, which may be from before the last reading.
                self.line = Some(line).filter(|&line| line < (WIDER * kept).min(self.declared_rate));
            }
            _ if is_narrower => {
                // A shaper's token bucket lets a few datagrams through at once, whenever it has been sent less than it may.
                // It then comes back to its rate. A plain line that was read too low at first stays above that reading.
                // Jitter makes readings come and go too, but a line that it has blurred delivers far less than they say.
                let is_shaped = self.probe.is_some()
                    || self.widened.is_some_and(|(_, rate)| line < rate * ALIKE && rate < line * WIDER);
                // Loans take several round trips, so a line that flaps is better flooded now and then.
                self.probe = (is_shaped && !self.flaps.is_back_at(now, line) && 2.0 * delivered > line)
                    .then(|| self.probe.take().unwrap_or(Probe::new(now)));
                self.line = Some(line);
            }
            _ => return,
        }
        self.policer.restart(now, round_trip);
    }

    /// Whether the link uses most of a timed line, and nothing else holds it back.
    fn is_full(&self) -> bool {
        self.line.is_some_and(|line| self.mean(Duration::ZERO).all > FULL * line && self.rate() == line)
    }

    /// When a probe may want a report.
    pub fn deadline(&self) -> Option<Time> {
        self.probe.as_ref().map(|probe| probe.ask_at)
    }

    /// Whether it does now.
    pub fn asks(&mut self, now: Time, round_trip: Duration) -> bool {
        let is_full = self.is_full();
        self.probe.as_mut().is_some_and(|probe| probe.asks(now, round_trip, is_full))
    }

    /// Takes the far end's tally, if the line is a shaper's.
    fn hear_tally(&mut self, now: Time, sent: Sent, news: News) -> Option<Step> {
        let (line, is_full) = (self.line?, self.is_full());
        let step = self.probe.as_mut()?.hear(now, sent, news, line, is_full)?;
        match step {
            Step::Borrow(..) => {}
            Step::Drain { carried } => {
                self.line = Some(line.max(USE * carried)).filter(|&line| line < self.declared_rate)
            }
            Step::Widened => {
                (self.line, self.widened) = (None, Some((now, line)));
                self.flaps.leave(now, line);
                self.policer.restart(now, news.round_trip);
            }
        }
        Some(step)
    }
}
