//! A token bucket, kept as the time at which all that was spent will have left.

use std::time::Duration;

use rankcast_wire::Time;

/// Room that nothing wanted is kept this long, on a host whose timers are on time.
pub(super) const BURST: Duration = Duration::from_millis(4);
/// A sender may run this far ahead, so that a fast link sends batches, and not single datagrams.
pub(super) const AHEAD: Duration = Duration::from_micros(500);

pub(crate) struct Bucket {
    /// In bytes a second. It may be infinite.
    rate: f64,
    /// In microseconds.
    free_at: f64,
    kept: Duration,
    /// Room that something waited for is kept this long, or a full link would never make up for a late timer.
    late: Duration,
    /// Other room is kept this long.
    idle: Duration,
    /// The most bytes that are kept.
    depth: f64,
}

impl Bucket {
    pub fn new(rate: f64, depth: f64, late: Duration) -> Self {
        Self { rate, free_at: 0.0, kept: BURST, late, idle: BURST, depth }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// A higher rate pays what is owed sooner.
    pub fn set_rate(&mut self, now: Time, rate: f64) {
        if rate > self.rate && self.ready_at() > now {
            self.free_at = now.0 as f64 + (self.free_at - now.0 as f64) * self.rate / rate;
        }
        self.rate = rate;
    }

    /// Takes how late the host's timers usually are. Work then comes in rushes, and a queue that ran empty in one says nothing
    /// of the next.
    pub fn set_lag(&mut self, lag: Duration) {
        self.idle = lag.min(self.late).max(BURST);
    }

    pub fn ready_at(&self) -> Time {
        Time(self.free_at.ceil() as u64)
    }

    /// The bytes that may go now, or else when to ask again. The last datagram may overdraw them.
    pub fn allowance(&self, now: Time) -> Result<usize, Time> {
        (self.ready_at() <= now)
            .then(|| self.bytes_in((now + AHEAD).0 as f64 - self.start(now)))
            .ok_or(self.ready_at())
    }

    /// What it sends in so many microseconds.
    pub fn bytes_in(&self, micros: f64) -> usize {
        (micros * self.rate / 1e6).ceil() as usize
    }

    /// Takes so many bytes, behind which `more_wait` or none do.
    pub fn spend(&mut self, now: Time, bytes: usize, more_wait: bool) {
        self.free_at = self.start(now) + 1e6 * bytes as f64 / self.rate;
        self.kept = if more_wait { self.late } else { self.idle };
    }

    fn start(&self, now: Time) -> f64 {
        self.free_at.max(now.0 as f64 - (self.kept.as_micros() as f64).min(1e6 * self.depth / self.rate))
    }
}
