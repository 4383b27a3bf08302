//! How much QUIC may have in flight.
//!
//! Frames never back off, so messages must: on a bottleneck that the topology does not declare, a
//! burst of repair would cost frames, and so cause more repair. The window therefore shrinks when it
//! builds a queue on the path, or [causes loss](super::loss). Jitter, random loss and waiting inside the two
//! nodes change nothing. Delay that [cuts do not shorten](super::standing), or that lasts at the smallest window,
//! becomes the new normal.

use std::{
    any::Any,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

use super::{
    jitter::Jitter,
    loss::{Finding, Loss, Tally},
    repeats::LONG,
    reports::{MOST_LAG, Report},
    share::Share,
    slow::{SLOW, Widening},
    sorter::MOST_HELD,
    standing::{LASTING, Standing},
};
use crate::{Gate, Terms};

/// The bytes a second that the window may grow to where the topology sets no cap.
const UNCAPPED_RATE: f64 = 400e6;
/// What the window allows beyond the round trip, for busy hosts at both ends.
pub(super) const HOST_DELAY: Duration = Duration::from_millis(3);
/// The queue that messages may cause. The log may cause more, as no frame is sent without it.
const QUEUE: Duration = Duration::from_millis(8);
const LOG_QUEUE: Duration = Duration::from_millis(30);
/// Less queue than this cannot be told from noise.
const LEAST_QUEUE: Duration = Duration::from_millis(1);
/// How long an overflow lowers the queue that is allowed.
const SHALLOW_FOR: Duration = Duration::from_secs(10);
/// A report of missing frames may be about those sent this long ago.
const REPORT_AGE: Duration = Duration::from_millis(300);
/// The smallest window, and the first on a link with no declared capacity, in packets.
const LEAST: f64 = 8.0;
const FIRST: f64 = 40.0;
/// A window that has not been filled for this long says nothing of the path any more.
const UNUSED: Duration = Duration::from_secs(2);
/// Growth is gentle for this long after a cut.
const WARY: Duration = Duration::from_millis(500);
/// What a cut leaves of the window that fits, so that the queue drains.
const CUT: f64 = 0.9;
/// Gentle growth, which makes up for a cut of a tenth in three rounds.
const LEAST_STEP: f64 = 0.04;
/// Each packet waits for its own bits to be sent, and perhaps for one other's. No smaller window ends that.
const UNQUEUED: f64 = 2.0;
/// A packet with this share of the most bytes takes as long as a full one to cross a bottleneck.
const FULL_SIZE: f64 = 0.9;

/// Sizes are in packets.
#[derive(Clone)]
pub(super) struct Yielding {
    gate: Arc<Gate>,
    packet: f64,
    /// The largest packet that QUIC still sends. It falls back to 1,200 B for good after bursts of loss, as a fade brings.
    mtu: u16,
    rate: f64,
    queue: Duration,
    first: f64,
    window: f64,
    share: Share,
    loss: Loss,
    /// This end's report and the neighbour's, as last seen.
    near: Report,
    far: Report,
    /// The smoothed queue, as far as a busy host can explain it.
    busy: Duration,
    /// The least round trip of the path, or the declared one until there is a sample.
    base: Option<Duration>,
    declared_round_trip: Duration,
    jitter: Jitter,
    widening: Widening,
    round: Round,
    last_round: Round,
    /// The newest sample of the queue, and the one when loss last grew heavy.
    queued: Duration,
    overflow: Duration,
    /// Half the queue at which the path last overflowed, and when.
    shallow: Option<(Duration, Instant)>,
    cut_at: Option<Instant>,
    /// Whether the feed has drowned the path, so that the room which frames leave is unknown.
    drowned: bool,
    /// The window that the last cut left, unless that was the first.
    held: Option<f64>,
    /// What the path delivered in its least round trip, when the window was last filled. It falls no faster than a cut.
    delivered: f64,
    /// What a trial of loss allows.
    limit: Option<f64>,
    filled_at: Option<Instant>,
    /// Since when a queue has stood at the smallest window, and the least round trip since.
    stuck: Option<(Instant, Duration)>,
    standing: Option<Standing>,
}

/// One round trip's acknowledgements.
#[derive(Clone, Default)]
struct Round {
    began: Option<Instant>,
    /// The least sample, as one slow wake-up is no queue.
    round_trip: Option<Duration>,
    filled: bool,
    fate: Tally,
}

impl Yielding {
    pub(super) fn new(terms: &Terms, gate: Arc<Gate>) -> Self {
        let provisioned = terms.carries_log || terms.capacity.is_some();
        let mut this = Self {
            share: Share::new(gate.clone()),
            gate,
            packet: terms.max_datagram as f64,
            mtu: terms.max_datagram as u16,
            rate: terms.rate().unwrap_or(UNCAPPED_RATE),
            queue: if terms.carries_log { LOG_QUEUE } else { QUEUE },
            first: if provisioned { f64::INFINITY } else { FIRST },
            window: 0.0,
            loss: Loss::new(f64::from(terms.loss_permille) / 1e3),
            near: Report::default(),
            far: Report::default(),
            busy: Duration::ZERO,
            base: None,
            declared_round_trip: terms.round_trip,
            jitter: Jitter::default(),
            widening: Widening::default(),
            round: Round::default(),
            last_round: Round::default(),
            queued: Duration::ZERO,
            overflow: Duration::ZERO,
            shallow: None,
            cut_at: None,
            drowned: false,
            held: None,
            delivered: 0.0,
            limit: None,
            filled_at: None,
            stuck: None,
            standing: None,
        };
        this.resize(this.first);
        this
    }

    /// Sets the window, within what the link can hold.
    fn resize(&mut self, packets: f64) {
        // One false sample, or a route that was shorter once, must not leave too little for the path as it is.
        let lately = self.last_round.round_trip.unwrap_or_default().min(self.declared_round_trip);
        let path = self.path().max(lately).mul_f64(1.25);
        let span = path + HOST_DELAY + self.jitter.reach() + self.far.wait() + self.near.wait();
        let most =
            (self.rate * span.as_secs_f64()).min(self.far.most_unacked(self.near, path) as f64) / self.packet;
        // More would overflow the neighbour's sorter, which then gives up packets that are only late.
        let sorted = MOST_HELD as f64 * (1.0 + self.usual().div_duration_f64(self.far.hold));
        self.window = packets.min(most.min(sorted).max(2.0 * LEAST)).max(LEAST);
    }

    fn cut(&mut self, now: Instant, factor: f64) {
        // Spaced packets show no queue until the path is full. Cut far below that, the window would overshoot again.
        let kept = if self.gap().is_some() { self.window.min(CUT * self.delivered) } else { 0.0 };
        self.resize(kept.max(self.window * factor));
        // One cut may be for a fade or a stall, which will not come again at this window. A bottleneck will.
        self.held = self.cut_at.replace(now).map(|_| self.window);
    }

    /// Lets the window double again, and take the room that frames have left.
    fn forget_cuts(&mut self) {
        (self.cut_at, self.held, self.drowned, self.widening) = Default::default();
    }

    /// Starts afresh once the feed is paused. What was lost beside it says nothing of the room without it.
    fn follow_pause(&mut self, now: Instant) {
        if self.gate.drowned.swap(false, Relaxed) {
            let widening = self.widening.afresh(self.path());
            self.forget_cuts();
            self.widening = widening;
            self.loss.dismiss(now);
            self.resize(FIRST);
            (self.drowned, self.limit, self.filled_at, self.delivered) = (true, None, None, 0.0);
            self.round = Round { began: Some(now), ..Round::default() };
        }
    }

    /// Takes the round's least sample, and its `last`.
    fn end_round(&mut self, now: Instant, round_trip: Duration, last: Duration) {
        self.read_reports(now);
        let ended = std::mem::replace(&mut self.round, Round { began: Some(now), ..Round::default() });
        if ended.fate.flight <= 2.0 * LEAST {
            self.jitter.sample(round_trip.saturating_sub(self.base.unwrap_or(round_trip)));
        }
        if let Some(began) = ended.began.filter(|_| ended.filled && !self.loss.is_on_trial()) {
            let delivered = ended.fate.acked * self.path().div_duration_f64(now - began).min(1.0);
            self.delivered = delivered.max(CUT * self.delivered);
        }
        self.last_round = ended;
        // This end's own waiting is not in the samples.
        let empty = self.base.unwrap_or(round_trip) + self.far.wait();
        let queue = self.allowed_queue(now, round_trip.saturating_sub(empty));
        // The least of a few samples still has the jitter of the way back, which this end's hold measures.
        let allowed = empty + queue + self.near.hold;
        let stuck = self.stuck.take();
        // A queue that overflows stays level too, whoever fills it.
        let overflows = self.shallow.is_some() || self.loss.is_suspect() || self.loss.is_on_trial();
        let (flight, framed) = (self.last_round.fate.flight, self.share.rate() / self.packet);
        self.standing = (round_trip > allowed && !overflows)
            .then(|| Standing::after(self.standing, now, [round_trip, last], empty, flight))
            .flatten();
        if let Some(foreign) = self.standing.take_if(|standing| standing.is_foreign(now, self.window, framed))
        {
            self.base = Some(round_trip.min(foreign.round_trip));
            self.forget_cuts();
            self.resize(foreign.flight);
        } else if round_trip > allowed && self.window.min(self.flight()) <= LEAST {
            let (since, least) =
                stuck.map_or((now, round_trip), |(since, least)| (since, least.min(round_trip)));
            self.stuck = Some((since, least));
            if now - since > LASTING {
                self.base = Some(least);
            }
        } else if round_trip > allowed {
            let fits = allowed.div_duration_f64(round_trip) * (1.0 - self.last_round.fate.share());
            self.cut(now, (CUT * fits).max(0.5));
        } else if self.last_round.filled && !self.loss.is_on_trial() {
            self.resize(self.window * (1.0 + self.step(now, queue)));
        }
        if self.last_round.filled {
            self.filled_at = Some(now);
        }
    }

    /// The share by which the window grows. A step is judged two rounds later, so it doubles only while no
    /// queue is near: none is building, and it has left the last one far behind.
    fn step(&self, now: Instant, queue: Duration) -> f64 {
        if self.cut_at.is_some_and(|at| now - at < WARY) || self.held.is_some() && self.loss.is_suspect() {
            return LEAST_STEP;
        }
        // One sample also has the jitter of the way back, which this end's hold measures.
        let empty = 1.0 - self.queued.saturating_sub(self.near.hold).div_duration_f64(queue / 2);
        let beyond = self.held.map_or(1.0, |held| (self.window / held - 1.0) / 2.0);
        empty.min(beyond).max(LEAST_STEP)
    }

    fn path(&self) -> Duration {
        self.base.unwrap_or(self.declared_round_trip)
    }

    /// Under jitter the least round trip is far below the usual one, and the shorter hold makes up for that.
    fn usual(&self) -> Duration {
        self.path() + self.far.hold.min(self.near.hold)
    }

    fn was_full(&self) -> bool {
        self.drowned || self.cut_at.is_some()
    }

    /// The time between full packets, on a slow path that has been found full.
    fn gap(&self) -> Option<Duration> {
        Some(self.path().mul_f64(self.packet / self.window() as f64))
            .filter(|&gap| self.was_full() && gap >= SLOW)
    }

    /// The most that was in flight lately.
    fn flight(&self) -> f64 {
        self.round.fate.flight.max(self.last_round.fate.flight)
    }

    /// Whether there is room for copies. Where packets queue, the path is full, and they would only add to its loss.
    fn is_idle(&self) -> bool {
        // A copy that stands in for its packet comes late, so only a round's least sample shows a queue.
        let empty = self.base.unwrap_or_default() + self.far.wait();
        let is_unqueued = self.last_round.round_trip.is_some_and(|least| least < empty + QUEUE);
        2.0 * self.flight() < self.window && (self.busy < QUEUE || is_unqueued && empty >= LONG)
    }

    /// The queue that messages may cause, given the one that stands.
    fn allowed_queue(&mut self, now: Instant, standing: Duration) -> Duration {
        self.shallow.take_if(|(_, at)| now - *at > SHALLOW_FOR);
        // A full queue drops frames, which come in bursts, and may spare packets that follow acknowledgements.
        if self.loss.is_far_above(f64::from(self.far.missing) / 100.0)
            && self.shallow.is_none_or(|(_, at)| now - at > REPORT_AGE)
        {
            self.overflowed(now, standing);
        }
        let sending = self.base.unwrap_or_default().mul_f64(UNQUEUED / self.window);
        let queue = self.shallow.map_or(self.queue, |(shallow, _)| shallow.min(self.queue));
        queue.max(self.jitter.reach()).max(sending)
    }

    fn overflowed(&mut self, now: Instant, queue: Duration) {
        if queue > 2 * LEAST_QUEUE {
            self.shallow = Some((queue / 2, now));
        }
    }

    fn read_reports(&mut self, now: Instant) {
        let (reports, before) = (self.gate.reports(), self.far);
        (self.near, self.far) = (reports.near, reports.far);
        // A neighbour that starts to hold longer has found that much of the loss and delay was reordering.
        if self.far.hold > before.hold * 17 / 16 {
            self.loss.dismiss(now);
            (self.cut_at, self.held) = (None, None);
        }
    }

    fn count(&mut self, now: Instant, sent: Instant, acked: u64, lost: u64) {
        if !self.loss.is_on_trial() {
            self.overflow = self.queued;
        }
        let flight = self.flight();
        let fate = Tally { acked: acked as f64 / self.packet, lost: lost as f64 / self.packet, flight };
        self.round.fate.add(Tally { flight: 0.0, ..fate });
        match self.loss.count(now, sent, fate, self.window) {
            Some(Finding::Congestion(lost)) => {
                self.overflowed(now, self.overflow);
                self.cut(now, 0.7_f64.min(1.0 - lost));
            }
            Some(Finding::Unclear) => self.cut(now, 0.5),
            None => {}
        }
        self.limit = self.loss.limit(now);
    }
}

impl Controller for Yielding {
    fn on_sent(&mut self, now: Instant, _: u64, _: u64) {
        self.follow_pause(now);
        self.share.measure(now);
        let round_trip = self.path();
        let sorted = round_trip + self.far.hold + self.near.hold;
        // Only a round's end shows that it was filled, and a queue makes that late.
        let round = sorted.max(self.last_round.round_trip.unwrap_or_default());
        if self.filled_at.take_if(|at| now - *at > UNUSED + 2 * round).is_some() {
            self.resize(self.first);
            self.forget_cuts();
        }
        // What the feed has ceased to send is known to fit. On a long path, doubling up to that would take many seconds.
        let vacated = self.share.vacated() * self.usual().as_secs_f64() / self.packet;
        if !self.was_full() && vacated > self.window {
            self.resize(vacated);
        }
        self.gate.gap_us.store(self.gap().unwrap_or_default().as_micros() as u64, Relaxed);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        let least = |known: Option<Duration>| known.map_or(now - sent, |known| known.min(now - sent));
        let round_trip = least(self.round.round_trip);
        let base = least(self.base);
        (self.base, self.queued) = (Some(base), (now - sent).saturating_sub(base + self.far.wait()));
        self.busy = rtt.get().saturating_sub(base).min(MOST_LAG);
        let crossing = base.mul_f64(UNQUEUED / self.delivered.max(1.0));
        let is_full_size = bytes as f64 > FULL_SIZE * f64::from(self.mtu);
        if self.was_full() && is_full_size && self.widening.sample(now, now - sent, base, crossing) {
            self.loss.dismiss(now);
            self.forget_cuts();
        }
        self.round.round_trip = Some(round_trip);
        self.round.filled |= !app_limited;
        if self.round.began.is_none_or(|began| sent >= began) {
            self.end_round(now, round_trip, now - sent);
        }
        self.count(now, sent, bytes, 0);
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.round.fate.flight = self.round.fate.flight.max(in_flight as f64 / self.packet);
        self.gate.pings.store(0, Relaxed);
        self.gate.idle.store(self.is_idle(), Relaxed);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, _: bool, lost: u64) {
        self.read_reports(now);
        if self.is_idle() {
            self.gate.idle_loss.fetch_add(lost, Relaxed);
        }
        self.count(now, sent, 0, lost);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        if std::mem::replace(&mut self.mtu, mtu) != mtu {
            self.widening = self.widening.afresh(self.path());
        }
    }

    fn window(&self) -> u64 {
        let packets = self.limit.map_or(self.window, |limit| limit.clamp(LEAST, self.window));
        let packets = packets + self.gate.pings.load(Relaxed) as f64;
        let span = self.usual() + self.busy + HOST_DELAY;
        (packets * self.packet).max(self.share.of(self.rate) * span.as_secs_f64()) as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for Yielding {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::{LinkId, NodeId, Sample};
    use rankcast_wire::{Lane, Time};

    use super::*;

    #[test]
    fn the_smallest_window_still_sends_a_tenth_of_what_frames_do_under_jitter() {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        let terms = Terms::new(&mesh, NodeId(0), LinkId(0)).unwrap();
        let (gate, start) = (Arc::new(Gate::new(&terms)), Instant::now());
        let mut control = Yielding::new(&terms, gate.clone());
        [control.near.hold, control.far.hold] = [Duration::from_secs(2); 2];
        control.resize(LEAST);
        control.share.measure(start);
        gate.offer(Time(0), Lane::Mesh, vec![vec![0; 1_000].into(); 1_000]);
        control.share.measure(start + Duration::from_secs(1));
        assert!(control.window() >= 2 * 100_000, "{}", control.window());
    }
}
