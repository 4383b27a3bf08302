//! What acknowledgements and the two ends' reports have shown of the path.

use std::time::{Duration, Instant};

use super::{CUT, HOST_DELAY, LEAST};
use crate::messages::{
    jitter::Jitter,
    loss::Tally,
    reports::{MOST_LAG, Report},
};

#[derive(Clone, Default)]
pub(super) struct Path {
    pub declared: Duration,
    /// The least round trip, once there is a sample.
    pub base: Option<Duration>,
    /// The same, but never raised by a delay that has lasted.
    pub floor: Option<Duration>,
    /// This end's report and the neighbour's, as last seen.
    pub near: Report,
    pub far: Report,
    pub jitter: Jitter,
    /// The newest sample of the queue.
    pub queued: Duration,
    /// The smoothed queue, as far as a busy host can explain it.
    pub busy: Duration,
    /// The packets delivered in a least round trip, when the window was last filled. It falls no faster than a cut.
    pub delivered: f64,
    pub round: Round,
    pub last_round: Round,
}

/// One round trip's acknowledgements.
#[derive(Clone, Default)]
pub(super) struct Round {
    pub began: Option<Instant>,
    /// The least sample, as one slow wake-up is no queue.
    pub round_trip: Option<Duration>,
    /// The sample that ends it, once its acknowledgement has been read through.
    pub last: Option<Duration>,
    pub filled: bool,
    pub fate: Tally,
}

impl Path {
    /// Takes one packet's round trip, and QUIC's `smoothed` one. Returns the least of this round.
    pub fn sample(&mut self, round_trip: Duration, smoothed: Duration) -> Duration {
        let least = |known: Option<Duration>| known.map_or(round_trip, |known| known.min(round_trip));
        let base = *self.base.insert(least(self.base));
        self.floor = Some(least(self.floor));
        self.queued = round_trip.saturating_sub(base + self.far.wait());
        self.busy = smoothed.saturating_sub(base).min(MOST_LAG);
        *self.round.round_trip.insert(least(self.round.round_trip))
    }

    /// Returns the round that this ends.
    pub fn begin_round(&mut self, now: Instant) -> Round {
        std::mem::replace(&mut self.round, Round { began: Some(now), ..Round::default() })
    }

    /// Takes the round's least sample. A round that was `throttled` does not show what the path delivers.
    pub fn end_round(&mut self, now: Instant, round_trip: Duration, throttled: bool) {
        let ended = self.begin_round(now);
        if ended.fate.flight <= 2.0 * LEAST {
            self.jitter.sample(round_trip.saturating_sub(self.least()));
        }
        if let Some(began) = ended.began.filter(|_| ended.filled && !throttled) {
            let delivered = ended.fate.acked * self.least().div_duration_f64(now - began).min(1.0);
            self.delivered = delivered.max(CUT * self.delivered);
        }
        self.last_round = ended;
    }

    /// The least round trip, or the declared one until there is a sample.
    pub fn least(&self) -> Duration {
        self.base.unwrap_or(self.declared)
    }

    /// Under jitter the least round trip is far below the usual one, and the shorter hold makes up for that.
    pub fn usual(&self) -> Duration {
        self.least() + self.far.hold.min(self.near.hold)
    }

    /// A round trip with no queue. This end's own waiting is not in the samples.
    pub fn empty(&self) -> Duration {
        self.base.unwrap_or_default() + self.far.wait()
    }

    /// The most packets that were in flight lately.
    pub fn flight(&self) -> f64 {
        self.round.fate.flight.max(self.last_round.fate.flight)
    }

    /// The bytes that it can hold, if it carries `rate` of them in a second.
    pub fn holds(&self, rate: f64) -> f64 {
        // One false sample, or a route that was shorter once, must not leave too little for the path as it is.
        let lately = self.last_round.round_trip.unwrap_or_default().min(self.declared);
        let round_trip = self.least().max(lately).mul_f64(1.25);
        let span = round_trip + HOST_DELAY + self.jitter.reach() + self.far.wait() + self.near.wait();
        (rate * span.as_secs_f64()).min(self.far.most_unacked(self.near, round_trip) as f64)
    }
}
