//! The one rate of a link's outward direction (F1): the declared capacity, or less on either of two kinds of evidence.
//!
//! A slow line shows in the [spacing](super::Spacing) of what arrives, at once and whatever else it loses. Any other limit shows
//! only as loss, which is for the [`Policer`] to judge.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::Time;

use super::{
    Arrivals,
    policer::{Policer, heavy},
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
    pub round_trip: Duration,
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
    /// While it is taken for a shaper: when to try whether that has widened. And how long the last such wait was.
    retry: (Option<Time>, Duration),
    /// Until when it is not taken for one, as it has lately been far wider, and may well be again.
    flaps_until: Time,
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
            retry: (None, Duration::ZERO),
            flaps_until: now,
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

    /// Takes the link's counts, and what has just become known.
    pub fn update(&mut self, now: Time, sent: Sent, news: News) {
        let before = self.rate();
        self.take(now, sent, news);
        self.lowered = if self.rate() * ALIKE < before { now } else { self.lowered };
        debug_assert!(self.rate() >= LEAST_RATE.min(self.declared_rate) && self.rate() <= self.declared_rate);
    }

    fn take(&mut self, now: Time, sent: Sent, news: News) {
        if self.history.back().is_none_or(|&(at, ..)| now >= at + SPAN / 40) {
            self.timed = if self.history.back().is_some_and(|(_, last, _)| last.in_trains < sent.in_trains) {
                now
            } else {
                self.timed
            };
            self.line.take_if(|_| now >= self.timed + MEMORY);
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
        // A shaper's bucket hides a wider line from probes, and steps of a few percent would miss a short spell of it.
        if self.retry.0.take_if(|at| now >= *at).is_some() && self.policer.limit().is_some() {
            self.widened = self.widened.map(|(_, rate)| (now, rate));
            self.policer.restart(now, news.round_trip, None);
        }
        self.policer.update(now, sent, news, self.line.unwrap_or(self.declared_rate), self.line.is_some());
    }

    /// The place of the latest counts that are at least so long `ago`, or else of the oldest.
    fn index(&self, now: Time, ago: Duration) -> usize {
        self.history.partition_point(|&(at, ..)| at + ago <= now).saturating_sub(1)
    }

    /// Forgets the loss so far, which has proved to be reordering.
    pub fn dismiss(&mut self, now: Time, round_trip: Duration) {
        self.policer.restart(now, round_trip, None);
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
        if self.widened.take_if(|(_, rate)| delivered > 2.0 * WIDER * *rate).is_some() {
            (self.flaps_until, self.retry) = (now + MEMORY, (None, Duration::ZERO));
        }
        self.widened.take_if(|(at, _)| now >= *at + MEMORY && self.policer.limit().is_none());
        let policed = match self.line {
            Some(known) if line > known * ALIKE => {
                self.widened = self.widened.or((line > known * OUTLIER).then_some((now, known)));
                self.line = Some(line).filter(|&line| line < (WIDER * known).min(self.declared_rate));
                None
            }
            // A shaper's token bucket lets a few datagrams through at once, whenever it has been sent less than it may.
            _ if is_narrower
                && now >= self.flaps_until
                && self.widened.is_some_and(|(_, rate)| line < rate * WIDER && rate < line * WIDER) =>
            {
                (self.line, self.widened) = (None, Some((now, line)));
                let wait = (self.retry.1 * 3 / 2)
                    .clamp(2 * SPAN + 8 * round_trip, MEMORY.max(2 * SPAN + 8 * round_trip));
                self.retry = (Some(now + wait), wait);
                Some(line)
            }
            _ if is_narrower => {
                self.line = Some(line);
                None
            }
            _ => return,
        };
        self.policer.restart(now, round_trip, policed);
    }
}
