//! Joins a session's measurements to what they steer: the scheduler, the window, the copies and the lanes.

use std::time::Duration;

use rankcast_wire::{Time, flow::Path};

use super::{
    Arrivals, Fates, Reports,
    estimator::{Estimator, LEAST_RATE, News, SETTLED},
    probe::Step,
    totals::RecentLoss,
};
use crate::{
    Gate, Terms,
    messages::{Conditions, HOST_DELAY, Loss, Sample, Sender},
};

/// A link counts as in use, and its loss as recent, for this long or sixteen round trips. A quiet one takes seconds to show it again.
const LATELY: Duration = Duration::from_secs(5);
/// Loss from this share on is met with copies and pings.
const HEAVY: f64 = 0.1;

pub(crate) struct Control {
    pub reports: Reports,
    estimator: Estimator,
    /// What pulses have said since the last update, if any came.
    heard: Option<Fates>,
    /// The neighbour's hold at the last update.
    hold: Duration,
    /// The session's least round trip, and the queue that the last sample showed beyond a datagram or two.
    least: Duration,
    queue: Duration,
    /// When the line was timed, until a sample has shown its queue, and when a ping last asked for one.
    timed_at: Option<Time>,
    pinged: Time,
    /// When the last packet that QUIC has lost was sent, and until when losses are from before a limit was found.
    lost_sent: Time,
    flooded_until: Time,
    /// Outward and inward, with this end's counts that the second has taken.
    loss: [RecentLoss; 2],
    counts: [u32; 3],
    /// What messages are to expect, and until when.
    expected: (Loss, Time),
}

impl Control {
    pub fn new(now: Time, terms: &Terms, gate: &Gate) -> Self {
        let (reports, heard, hold, queue, timed_at, pinged, lost_sent, flooded_until, loss, expected) =
            Default::default();
        let estimator = Estimator::new(now, gate.scheduler().sent, terms);
        Self {
            reports,
            estimator,
            heard,
            hold,
            least: Duration::MAX,
            queue,
            timed_at,
            pinged,
            lost_sent,
            flooded_until,
            loss,
            counts: Fates::counts(*gate.health()),
            expected,
        }
    }

    /// Takes what follows a pulse's flags.
    pub fn hear(&mut self, said: &[u8]) {
        // A frame that is later than the far end waits for counts as lost.
        let fates = self.reports.hear(said).filter(|_| self.jitter() < SETTLED / 2);
        self.heard = Some(self.heard.unwrap_or_default().plus(1.0, fates.unwrap_or_default()));
    }

    /// The bytes a second that this end and the neighbour have found their lines to carry, where that is less than declared.
    pub fn paces(&self) -> [Option<f64>; 2] {
        [
            Some(self.estimator.rate()).filter(|&rate| rate < self.estimator.declared_rate),
            self.reports.far.pace.map(|pace| f64::from(pace).max(LEAST_RATE)),
        ]
    }

    /// When it next needs an update, if it does.
    pub fn deadline(&self) -> Option<Time> {
        self.estimator.deadline()
    }

    pub fn conditions(&self) -> Conditions {
        let (rate, feed_rate) = (self.estimator.known(), self.estimator.mean(Duration::ZERO).feed);
        let is_lossy = matches!(self.expected.0, Loss::Heavy(_));
        Conditions { rate, feed_rate, is_lossy, near: self.reports.near, far: self.reports.far }
    }

    /// Takes what acknowledgements have shown: any `sample` for the window, and the fates of QUIC's `packets` with when the last
    /// lost one was sent. Returns whether to ask the neighbour for a report.
    pub fn update(
        &mut self,
        now: Time,
        sample: Option<Sample>,
        (mut packets, lost_sent): (Fates, Option<Time>),
        terms: &Terms,
        gate: &Gate,
        sender: &mut Sender,
    ) -> bool {
        let (pulsed, line) = (self.heard.take(), self.estimator.line());
        let has_lost = packets.lost > 0.0;
        // What was lost at an earlier rate says nothing of this one, and these losses may go back as far as the last.
        if lost_sent.is_some_and(|sent| std::mem::replace(&mut self.lost_sent, sent) < self.estimator.lowered)
        {
            (packets.lost, packets.runs) = (0.0, 0.0);
        }
        let (fates, inward) = (
            packets.plus(1.0, pulsed.unwrap_or_default()),
            Fates::since(&mut self.counts, Fates::counts(*gate.health())),
        );
        let round_trip = sender.window.base().max(terms.round_trip) + self.reports.far.hold;
        self.loss.iter_mut().zip([fates, inward]).for_each(|(loss, fates)| loss.add(now, fates));
        if now < self.flooded_until {
            self.loss[0] = RecentLoss::default();
        }
        let loss = self.loss[0].share(terms.loss());
        // A neighbour that starts to hold packets for longer has found that much of the loss and delay was reordering.
        let is_reordered =
            self.reports.far.hold > std::mem::replace(&mut self.hold, self.reports.far.hold) * 17 / 16;
        if is_reordered {
            self.estimator.dismiss(now, round_trip);
        }
        // Jitter that reorders several datagrams spreads them as a slow line would.
        let is_blurred = |line: u32| {
            line < u32::MAX && f64::from(line) * self.jitter().as_secs_f64() > 2.0 * terms.mtu as f64
        };
        let far = self
            .reports
            .far
            .arrivals
            .map(|far| Arrivals { line: if is_blurred(far.line) { u32::MAX } else { far.line }, ..far });
        let drain = sample.and_then(|sample| self.watch_queue(sample, terms));
        let was_free = self.estimator.limit().is_none();
        let news = News {
            packets,
            pulsed,
            arrivals: far,
            loss,
            round_trip,
            least: self.least.min(round_trip),
            queue: self.queue,
        };
        let step = self.estimator.update(now, gate.scheduler().sent, news);
        gate.scheduler().set_rate(now, self.estimator.rate(), self.estimator.wants_pairs());
        if let Some(Step::Borrow(bytes, until)) = step {
            gate.scheduler().lend(bytes, until);
        }
        drain.into_iter().for_each(|queue| gate.scheduler().pause(now, queue));
        let is_timed =
            line.is_none() && self.estimator.line().is_some() || matches!(step, Some(Step::Drain { .. }));
        self.timed_at = self.timed_at.or(is_timed.then_some(now));
        if was_free && self.estimator.limit().is_some() {
            self.flooded_until = now + round_trip + SETTLED;
        }
        // Frames are not acknowledged, so they show no queue by themselves.
        let sending = self.estimator.mean(Duration::ZERO);
        let may_be_full =
            line.is_none() && far.is_some_and(|far| far.line > 0 && f64::from(far.line) < sending.all);
        let is_due =
            pulsed.is_some() && now >= self.pinged + round_trip.max(SETTLED) && sending.in_trains > 0.0;
        if is_timed || is_due && (loss > HEAVY || may_be_full) {
            (self.pinged, sender.chase) = (now, true);
        }
        if is_reordered || self.estimator.line().is_some() != line.is_some() {
            sender.window.forget_cuts();
        }
        let conditions = self.conditions();
        sender.window.update(now, sample, conditions);
        self.expect(now, has_lost, sender.window.base());
        sender.repeats.far_lag = self.reports.far.lag;
        (sender.repeats.loss, sender.repeats.round_trip) =
            (self.expected.0, sender.window.base().max(terms.round_trip + terms.full_exchange()));

        let (limit, spacing) = (self.paces()[0], gate.spacing());
        let is_used = now < spacing.timed.max(gate.framed_at()) + LATELY
            || limit.is_some()
            || self.reports.far.pace.is_some();
        (self.reports.near.arrivals, self.reports.near.pace) =
            (is_used.then(|| spacing.arrivals(now)), limit.map(|limit| limit as u32));
        drop(spacing);
        self.reports.near.probes = self.estimator.deadline().is_some();
        let rate = Some(conditions.rate).filter(|rate| rate.is_finite()).map(|rate| rate as u64);
        let mut outlook = gate.outlook();
        outlook.path = Path {
            rate,
            feed_rate: conditions.feed_rate as u64,
            least_round_trip: sender.window.base(),
            loss: loss as f32,
        };
        outlook.message_rate = sender.window.rate();
        self.estimator.asks(now, round_trip)
    }

    /// How far the path reorders datagrams. Copies make the neighbour hold packets too, but for under half a round trip.
    fn jitter(&self) -> Duration {
        Some(self.reports.far.hold).filter(|&hold| hold > self.least / 2).unwrap_or_default()
    }

    /// Notes the queue that a sample shows. Returns it if it is the first since the line was timed. What was sent before that may
    /// have filled a deep queue, which the line's own rate would take minutes to drain.
    fn watch_queue(&mut self, sample: Sample, terms: &Terms) -> Option<Duration> {
        self.least = self.least.min(sample.least);
        let own = Duration::from_secs_f64(2.0 * terms.mtu as f64 / self.estimator.known()).max(HOST_DELAY);
        self.queue = match self.reports.near.is_starved() || self.reports.far.is_starved() {
            true => Duration::ZERO,
            false => sample.least.saturating_sub(self.least + self.reports.far.wait() + own),
        };
        self.timed_at.take_if(|at| sample.sent >= *at).map(|_| self.queue.min(LATELY))
    }

    /// Frames show loss sooner than QUIC does, above all to an end that sends only requests.
    fn expect(&mut self, now: Time, has_lost: bool, round_trip: Duration) {
        // A late frame counts as lost too.
        let is_reordered = self.reports.near.hold.max(self.reports.far.hold) > round_trip / 2;
        let heavy = self.loss.iter().filter(|loss| loss.share(0.0) >= HEAVY && !is_reordered);
        let memory = 16 * (round_trip + HOST_DELAY);
        let until = now + LATELY.max(memory);
        self.expected = match (heavy.map(RecentLoss::run).reduce(f64::max), self.expected) {
            // A quiet link sees only the ends of runs.
            (Some(run), (Loss::Heavy(held), _)) => (Loss::Heavy(run.max(held)), until),
            (Some(run), _) => (Loss::Heavy(run), until),
            (_, held @ (Loss::Heavy(_), at)) if now < at && !is_reordered => held,
            _ if has_lost => (Loss::Light, now + memory),
            (_, held @ (Loss::Light, at)) if now < at => held,
            _ => Default::default(),
        };
    }
}
