//! How one link has answered: how fast, how much at once, and whether it has let this node down.

use std::time::Duration;

use rankcast_wire::Time;

use super::{Key, MAX_WINDOW, path::Path};
use crate::routes::Route;

/// The window grows until answers wait this long in queues.
const QUEUE_TARGET: Duration = Duration::from_millis(100);
/// Frames share the live feed's queues, so they may fill less once they come at this many times the stream's
/// rate. Until then the delay may be a starved node's, which a smaller window would not cure.
const GAINING: f64 = 2.0;
const FRAMED_QUEUE_TARGET: Duration = Duration::from_millis(20);
/// Jitter, resent packets and faults further up make a path slow without filling it. So messages may always have
/// this long a part of the stream on its way.
const PIPELINE: Duration = Duration::from_millis(1500);
/// A link that answers nothing for this long, and for a round trip, has stalled. That wait says nothing of its pace.
const STALL: Duration = Duration::from_millis(200);
/// Above this it shrinks whatever the distance, and below its first size too. Each stream's window does, so
/// together they hold about this much of whatever a link really carries.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
/// A link whose answers wait this long even with a small window competes with those that lead the long way round.
const SLOW: Duration = Duration::from_millis(400);
/// Room for a busy node or a lost datagram, before an answer counts as overdue.
const MIN_PATIENCE: Duration = Duration::from_millis(30);
const MAX_PATIENCE: Duration = Duration::from_secs(3);
/// A measured round trip holds for this long.
const SAMPLE_LIFE: Duration = Duration::from_secs(10);
/// The first suspension. Each further one is twice as long.
const SUSPENSION: Duration = Duration::from_millis(500);
const MAX_DOUBLINGS: u32 = 6;
/// Failures and lies are forgiven after this long.
const MEMORY: Duration = Duration::from_secs(60);
/// So many coded answers in a row with no error show that plain ones are worth another try.
const TRUE_RUN: u32 = 64;
/// After frames were lost, the window keeps its queue this short, and grows with one answer in so many.
const WARY_QUEUE_TARGET: Duration = Duration::from_millis(10);
const WARY_GROWTH: u32 = 16;

/// One link's record.
#[derive(Clone, Copy, Default)]
pub(crate) struct Record {
    /// Requests that are neither answered nor overdue.
    pub waiting: usize,
    /// Until then it is taken to lack everything.
    pub lacks_until: Time,
    /// When it last answered.
    pub answered: Time,
    /// When the latest request that it has answered was sent.
    pub answered_up_to: Time,
    /// How far the window is from its first size, in halves.
    growth: isize,
    /// The mean round trip, and its mean deviation.
    round_trip: Option<(Duration, Duration)>,
    /// The mean round trip while the window is no larger than at first, which is then the path's own.
    unloaded: Duration,
    /// When its last stall ended.
    resumed: Time,
    strikes: u32,
    suspended_until: Time,
    coded_until: Time,
    true_run: u32,
    answers: u32,
    pub path: Path,
}

/// The order in which links are asked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Preference {
    suspended: bool,
    far: bool,
    /// A link is filled before the next is begun, which keeps flights whole.
    idle: bool,
    wait: Duration,
}

impl Record {
    /// How many requests may wait at once.
    pub fn window<K: Key>(&self, route: Route, now: Time) -> usize {
        let first = K::first_window(route);
        let most = match self.framed::<K>(route, now) {
            false => MAX_WINDOW,
            true if self.path.may_be_narrow() => first,
            true => route.most_framed.clamp(first, MAX_WINDOW),
        };
        first.saturating_add_signed(self.growth / 2).clamp(K::LEAST_WINDOW, most)
    }

    pub(super) fn preference<K: Key>(&self, route: Route, filling: bool, now: Time) -> Preference {
        let round_trip = self.round_trip(route, now);
        let load = self.waiting as f64 / self.window::<K>(route, now) as f64;
        // Nonces cannot fill a link, and each one that leaves the way to the log wanders alone.
        let clogged = K::SHARED && self.growth <= 0 && round_trip > 3 * route.distance + SLOW;
        Preference {
            suspended: self.is_suspended(now),
            far: !route.near || clogged,
            idle: !filling,
            wait: round_trip.mul_f64(1.0 + load),
        }
    }

    /// How long it may stay quiet before another link is asked too. Nodes nearer to the log have less
    /// patience, so the one beside a fault acts first.
    pub fn patience<K: Key>(&self, route: Route, now: Time) -> Duration {
        let deviation = self.measured(now).unwrap_or_default().1;
        // A nonce leaves a slow link only when a detour outruns it, so the link must not teach it to wait.
        let usual = if K::SHARED { self.round_trip(route, now) + deviation } else { 2 * route.distance };
        (MIN_PATIENCE + K::LEEWAY + route.distance + 2 * usual).min(MAX_PATIENCE)
    }

    fn round_trip(&self, route: Route, now: Time) -> Duration {
        self.measured(now).unwrap_or_default().0.max(2 * route.distance)
    }

    pub fn measured(&self, now: Time) -> Option<(Duration, Duration)> {
        self.round_trip.filter(|_| now.since(self.answered) < SAMPLE_LIFE)
    }

    /// It answered a request that was sent at `sent`.
    pub fn sample<K: Key>(&mut self, sent: Time, route: Route, now: Time) {
        let (took, measured) = (now.since(sent), self.measured(now));
        let smooth = |(mean, deviation): (Duration, Duration)| {
            ((7 * mean + took) / 8, (3 * deviation + took.abs_diff(mean)) / 4)
        };
        if measured.is_some_and(|(mean, _)| now.since(sent.max(self.answered)) > STALL.max(mean)) {
            self.resumed = now;
        }
        self.round_trip = Some(measured.map_or((took, took / 2), smooth));
        (self.answered, self.answered_up_to) = (now, self.answered_up_to.max(sent));
        if measured.is_none() {
            self.growth = self.growth.min(0);
        }
        self.answers = self.answers.wrapping_add(1);
        self.steer::<K>(now.since(sent.max(self.resumed)), route, now);
    }

    /// Moves the window after an answer that took so long.
    fn steer<K: Key>(&mut self, took: Duration, route: Route, now: Time) {
        let (window, framed) = (self.window::<K>(route, now), self.framed::<K>(route, now));
        let wary = framed && self.path.has_lately_lost(now);
        let gains = window as f64 >= GAINING * route.rate as f64 * took.as_secs_f64();
        if self.growth <= 0 {
            self.unloaded = (7 * self.unloaded + took.min(MAX_ROUND_TRIP)) / 8;
        }
        let target = match (wary, gains) {
            // A window that is already small only follows gross delay, since other traffic may cause the rest.
            _ if self.growth <= 0 => MAX_ROUND_TRIP,
            (true, _) => 2 * route.distance + WARY_QUEUE_TARGET,
            _ if !framed && (window as f64) < route.rate as f64 * PIPELINE.as_secs_f64() => MAX_ROUND_TRIP,
            (false, true) if framed => 3 * route.distance + FRAMED_QUEUE_TARGET,
            (false, true) => 3 * route.distance + QUEUE_TARGET,
            // Jitter and resent packets can make a path far slower than its declared distance.
            (false, false) => (3 * route.distance).max(2 * self.unloaded) + QUEUE_TARGET,
        };
        let may_grow = !wary || self.answers.is_multiple_of(WARY_GROWTH);
        if took > 2 * MAX_ROUND_TRIP && self.growth > 0 {
            self.growth = 0;
        } else if took > target.min(MAX_ROUND_TRIP) {
            self.growth -= isize::from(window > K::LEAST_WINDOW);
        } else if may_grow && 2 * (self.waiting + 1) >= window {
            self.growth += if self.growth < 0 { 1 } else { 2 };
            // Growth past a limit would only have to be undone.
            self.growth = self.growth.min(growth::<K>(self.window::<K>(route, now), route) + 1);
        }
    }

    /// Whether to ask for answers as frames.
    pub fn framed<K: Key>(&self, route: Route, now: Time) -> bool {
        K::FRAMED && route.framed && self.path.takes_frames(now)
    }

    /// The frames that answered a request sent at `sent` were lost.
    pub fn lost<K: Key>(&mut self, sent: Time, route: Route, now: Time) {
        let window = self.window::<K>(route, now);
        if self.path.lost(sent, window, now) {
            self.growth = growth::<K>((window / 2).max(K::LEAST_WINDOW), route);
        }
    }

    pub fn is_suspended(&self, now: Time) -> bool {
        now < self.suspended_until
    }

    /// It failed where another link did not.
    pub fn strike(&mut self, now: Time) {
        if !self.is_suspended(now) {
            self.growth = self.growth.min(0);
        }
        self.suspend(now);
    }

    fn suspend(&mut self, now: Time) {
        if self.is_suspended(now) {
            return;
        }
        if now.since(self.suspended_until) > MEMORY {
            self.strikes = 0;
        }
        self.suspended_until = now + SUSPENSION * (1 << self.strikes);
        self.strikes = (self.strikes + 1).min(MAX_DOUBLINGS);
    }

    /// It answered where another link did not.
    pub fn pardon(&mut self, now: Time) {
        self.suspended_until = self.suspended_until.min(now);
    }

    /// Its answer failed the check.
    pub fn lied(&mut self, now: Time) {
        self.suspend(now);
        (self.coded_until, self.true_run) = (now + MEMORY, 0);
    }

    /// A coded answer decoded. Those cost as much as the live feed, so they end once they are `clean`.
    pub fn decoded(&mut self, clean: bool) {
        self.true_run = if clean { self.true_run.saturating_add(1) } else { 0 };
    }

    /// Whether to ask it for coded answers.
    pub fn coded(&self, now: Time) -> bool {
        now < self.coded_until && self.true_run < TRUE_RUN
    }
}

/// The growth that gives a window of this size.
fn growth<K: Key>(window: usize, route: Route) -> isize {
    2 * (window as isize - K::first_window(route) as isize)
}
