//! How much QUIC may have in flight.
//!
//! Frames never back off, so messages must: on a bottleneck that the topology does not declare, a
//! burst of repair would cost frames, and so cause more repair. The window therefore shrinks when it
//! builds a queue on the path, or [causes loss](super::loss). Jitter, random loss and waiting inside the two
//! nodes change nothing. Delay that [cuts do not shorten](super::standing), or that lasts at the smallest window,
//! becomes the new normal.

mod path;
mod phase;
mod target;

use std::{
    any::Any,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

use self::{
    path::Path,
    phase::Phase,
    target::{QUEUE, Target},
};
use super::{
    loss::{Finding, Loss, Tally},
    repeats::LONG,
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
/// The smallest window, and the first on a link with no declared capacity, in packets.
const LEAST: f64 = 8.0;
const FIRST: f64 = 40.0;
/// The window during a burst. QUIC spreads a window over a round trip, so this sends a proof within a tenth of one.
const BURST: f64 = 512.0;
/// A window that has not been filled for this long says nothing of the path any more.
const UNUSED: Duration = Duration::from_secs(2);
/// What a cut leaves of the window that fits, so that the queue drains.
const CUT: f64 = 0.9;
/// Gentle growth, which makes up for a cut of a tenth in three rounds.
const LEAST_STEP: f64 = 0.04;
/// Each packet waits for its own bits to be sent, and perhaps for one other's. No smaller window ends that.
const UNQUEUED: f64 = 2.0;
/// Copies are futile after a round of so many packets that lost this share. One run of losses seldom does that.
const FUTILE: (f64, f64) = (64.0, 0.7);
/// On a path with this round trip or more, trials come too seldom to afford a wrong finding.
const FAR: Duration = Duration::from_millis(100);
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
    first: f64,
    window: f64,
    phase: Phase,
    path: Path,
    target: Target,
    share: Share,
    loss: Loss,
    widening: Widening,
    /// What a trial of loss allows.
    limit: Option<f64>,
    filled_at: Option<Instant>,
    /// Since when a queue has stood at the smallest window, and the least round trip since.
    stuck: Option<(Instant, Duration)>,
    standing: Option<Standing>,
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
            first: if provisioned { f64::INFINITY } else { FIRST },
            window: 0.0,
            loss: Loss::new(f64::from(terms.loss_permille) / 1e3),
            phase: Phase::SlowStart,
            path: Path { declared: terms.round_trip, ..Path::default() },
            target: Target::new(terms.carries_log),
            widening: Widening::default(),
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
        let most = self.path.holds(self.rate) / self.packet;
        // More would overflow the neighbour's sorter, which then gives up packets that are only late.
        let sorted = MOST_HELD as f64 * (1.0 + self.path.usual().div_duration_f64(self.path.far.hold));
        self.window = packets.min(most.min(sorted).max(2.0 * LEAST)).max(LEAST);
    }

    fn cut(&mut self, now: Instant, factor: f64) {
        // Spaced packets show no queue until the path is full. Cut far below that, the window would overshoot again.
        let kept = if self.gap().is_some() { self.window.min(CUT * self.path.delivered) } else { 0.0 };
        self.resize(kept.max(self.window * factor));
        self.phase = self.phase.after_cut(now, self.window);
    }

    /// A window may be thousands of times the flight that overflowed the path, and then no cut of it would hold anything back.
    fn shed_unused(&mut self, flooded: bool, before: Tally) {
        if flooded && 2.0 * before.flight < self.window {
            self.resize(before.flight);
        }
    }

    /// Whether the loss that is on trial may come of flooding a long path. A finding on light loss may be chance.
    fn may_have_flooded(&self) -> bool {
        self.loss.is_on_trial_for_much() && self.path.least() >= FAR
    }

    /// Lets the window double again, and take the room that frames have left.
    fn forget_cuts(&mut self) {
        (self.phase, self.widening) = (Phase::SlowStart, Widening::default());
    }

    /// Starts afresh once the feed is paused. What was lost beside it says nothing of the room without it.
    fn follow_pause(&mut self, now: Instant) {
        // Long bursts of loss pause it too. They leave the path as wide as it was, and copies need the window.
        // So may the last reports of a fade that has just ended.
        let is_clear =
            self.is_unqueued() || self.path.round.round_trip.is_some_and(|least| self.has_no_queue(least));
        if self.gate.drowned.swap(false, Relaxed) && (self.phase.has_found_path_full() || !is_clear) {
            (self.phase, self.widening) = (Phase::Restart, self.widening.afresh(self.path.least()));
            self.loss.dismiss(now);
            self.resize(FIRST);
            (self.limit, self.filled_at, self.path.delivered) = (None, None, 0.0);
            self.path.begin_round(now);
        }
    }

    /// Takes the round's least sample, and its `last`.
    fn end_round(&mut self, now: Instant, round_trip: Duration, last: Duration) {
        self.read_reports(now);
        self.path.end_round(now, round_trip, self.loss.is_on_trial());
        let empty = self.path.empty();
        let queue = self.allowed_queue(now, round_trip.saturating_sub(empty));
        // The least of a few samples still has the jitter of the way back, which this end's hold measures.
        let allowed = empty + queue + self.path.near.hold;
        let stuck = self.stuck.take();
        // A queue that overflows stays level too, whoever fills it.
        let overflows = self.target.is_lowered() || self.loss.is_suspect() || self.loss.is_on_trial();
        let (flight, framed) = (self.path.last_round.fate.flight, self.share.rate() / self.packet);
        self.standing = (round_trip > allowed && !overflows)
            .then(|| Standing::after(self.standing, now, [round_trip, last], empty, flight))
            .flatten();
        if let Some(foreign) = self.standing.take_if(|standing| standing.is_foreign(now, self.window, framed))
        {
            self.path.base = Some(round_trip.min(foreign.round_trip));
            self.forget_cuts();
            self.resize(foreign.flight);
        } else if round_trip > allowed && self.window.min(self.path.flight()) <= LEAST {
            let (since, least) =
                stuck.map_or((now, round_trip), |(since, least)| (since, least.min(round_trip)));
            self.stuck = Some((since, least));
            if now - since > LASTING {
                self.path.base = Some(least);
            }
        } else if round_trip > allowed {
            let fits = allowed.div_duration_f64(round_trip) * (1.0 - self.path.last_round.fate.share());
            self.cut(now, (CUT * fits).max(0.5));
        } else if self.path.last_round.filled && !self.loss.is_on_trial() {
            self.resize(self.window * (1.0 + self.step(now, queue)));
        }
        if self.path.last_round.filled {
            self.filled_at = Some(now);
        }
    }

    /// The share by which the window grows. A step is judged two rounds later, so it doubles only while no
    /// queue is near: none is building, and it has left the last one far behind.
    fn step(&self, now: Instant, queue: Duration) -> f64 {
        // One sample also has the jitter of the way back, which this end's hold measures.
        let empty = 1.0 - self.path.queued.saturating_sub(self.path.near.hold).div_duration_f64(queue / 2);
        empty.min(self.phase.most_growth(now, self.window, self.loss.is_suspect())).max(LEAST_STEP)
    }

    /// The time between full packets, on a slow path that has been found full, or may be. Bursts would overflow a short queue
    /// in a trial too, and its loss would pass for the path's own.
    fn gap(&self) -> Option<Duration> {
        Some(self.path.least().mul_f64(self.packet / self.window() as f64))
            .filter(|&gap| (self.phase.has_found_path_full() || self.may_have_flooded()) && gap >= SLOW)
    }

    /// Whether there is room for copies. Where packets queue, the path is full, and they would only add to its loss. A short
    /// queue shows only as loss, which they then fail to mend. They would also spoil a trial of it.
    fn is_idle(&self) -> bool {
        let fate = self.path.last_round.fate;
        2.0 * self.path.flight() < self.window
            && !(fate.total() >= FUTILE.0 && fate.share() > FUTILE.1 || self.may_have_flooded())
            && (self.path.busy < QUEUE || self.is_unqueued() && self.path.empty() >= LONG)
    }

    /// A copy that stands in for its packet comes late, so only a round's least sample shows a queue.
    fn is_unqueued(&self) -> bool {
        self.path.last_round.round_trip.is_some_and(|least| self.has_no_queue(least))
    }

    fn has_no_queue(&self, round_trip: Duration) -> bool {
        round_trip < self.path.empty() + QUEUE
    }

    /// The queue that messages may cause, given the one that stands.
    fn allowed_queue(&mut self, now: Instant, standing: Duration) -> Duration {
        let misses_frames = self.loss.is_far_above(f64::from(self.path.far.missing) / 100.0);
        let sending = self.path.least().mul_f64(UNQUEUED / self.window);
        self.target.update(now, standing, misses_frames).max(self.path.jitter.reach()).max(sending)
    }

    fn read_reports(&mut self, now: Instant) {
        let (reports, before) = (self.gate.reports(), self.path.far);
        (self.path.near, self.path.far) = (reports.near, reports.far);
        // A neighbour that starts to hold longer has found that much of the loss and delay was reordering.
        if self.path.far.hold > before.hold * 17 / 16 {
            self.loss.dismiss(now);
            self.phase = self.phase.without_cuts();
        }
    }

    fn count(&mut self, now: Instant, sent: Instant, acked: u64, lost: u64) {
        if !self.loss.is_on_trial() {
            self.target.before_trial = self.path.queued;
        }
        let flight = self.path.flight();
        let fate = Tally { acked: acked as f64 / self.packet, lost: lost as f64 / self.packet, flight };
        self.path.round.fate.add(Tally { flight: 0.0, ..fate });
        let flooded = self.may_have_flooded();
        match self.loss.count(now, sent, fate, self.window) {
            Some(Finding::Congestion { before, passed }) => {
                self.shed_unused(flooded, before);
                self.target.overflowed(now, self.target.before_trial);
                // If a fade ended during the trial, the loss before it says nothing of the path as it is.
                self.cut(now, 0.7_f64.min((1.0 - before.share()).max(passed / self.window)));
            }
            Some(Finding::Unclear { before }) => {
                self.shed_unused(flooded, before);
                self.cut(now, 0.5);
            }
            None => {}
        }
        self.limit = self.loss.limit(now);
    }
}

impl Controller for Yielding {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        self.gate.burst.store(self.gate.burst.load(Relaxed).saturating_sub(bytes), Relaxed);
        self.follow_pause(now);
        self.share.measure(now);
        let round_trip = self.path.least();
        let sorted = round_trip + self.path.far.hold + self.path.near.hold;
        // Only a round's end shows that it was filled, and a queue makes that late.
        let round = sorted.max(self.path.last_round.round_trip.unwrap_or_default());
        if self.filled_at.take_if(|at| now - *at > UNUSED + 2 * round).is_some() {
            self.resize(self.first);
            self.forget_cuts();
        }
        // What the feed has ceased to send is known to fit. On a long path, doubling up to that would take many seconds.
        let vacated = self.share.vacated() * self.path.usual().as_secs_f64() / self.packet;
        if !self.phase.has_found_path_full() && vacated > self.window {
            self.resize(vacated);
        }
        self.gate.gap_us.store(self.gap().unwrap_or_default().as_micros() as u64, Relaxed);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, app_limited: bool, rtt: &RttEstimator) {
        let (round_trip, base) = (self.path.sample(now - sent, rtt.get()), self.path.least());
        let crossing = base.mul_f64(UNQUEUED / self.path.delivered.max(1.0));
        // On a trickle, the crossing itself can have become the new normal.
        let base = self.path.floor.filter(|&floor| base <= floor + crossing).unwrap_or(base);
        let is_full_size = bytes as f64 > FULL_SIZE * f64::from(self.mtu);
        if self.phase.has_found_path_full()
            && is_full_size
            && self.widening.sample(now, now - sent, base, crossing)
        {
            self.loss.dismiss(now);
            self.forget_cuts();
        }
        self.path.round.round_trip = Some(round_trip);
        self.path.round.filled |= !app_limited;
        if self.path.round.began.is_none_or(|began| sent >= began) {
            self.path.round.last = Some(now - sent);
        }
        self.count(now, sent, bytes, 0);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        // After lost acknowledgements, only the newest packet of the next one shows the round trip.
        if let Some((last, least)) = self.path.round.last.zip(self.path.round.round_trip) {
            self.end_round(now, least, last);
        }
        self.path.round.fate.flight = self.path.round.fate.flight.max(in_flight as f64 / self.packet);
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
            self.widening = self.widening.afresh(self.path.least());
        }
    }

    fn window(&self) -> u64 {
        if self.gate.probes.load(Relaxed) {
            return u64::MAX;
        }
        let packets = self.limit.map_or(self.window, |limit| limit.clamp(LEAST, self.window));
        let packets = packets + self.gate.pings.load(Relaxed) as f64;
        let bursts = self.gate.burst.load(Relaxed) > 0 && !self.phase.has_found_path_full();
        let packets =
            if bursts { packets.max(BURST.min(self.path.holds(self.rate) / self.packet)) } else { packets };
        let span = self.path.usual() + self.path.busy + HOST_DELAY;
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
        [control.path.near.hold, control.path.far.hold] = [Duration::from_secs(2); 2];
        control.resize(LEAST);
        control.share.measure(start);
        gate.offer(
            Time(0),
            Lane::Mesh,
            rankcast_wire::flow::Priority::Feed,
            vec![vec![0; 1_000].into(); 1_000],
        );
        control.share.measure(start + Duration::from_secs(1));
        assert!(control.window() >= 2 * 100_000, "{}", control.window());
    }
}
