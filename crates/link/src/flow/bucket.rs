//! A token bucket, kept as the time at which all that was spent will have left.

use std::time::Duration;

use rankcast_wire::Time;

/// Room that nothing wanted is kept this long.
pub(super) const BURST: Duration = Duration::from_millis(4);
/// A sender may run this far ahead, so that a fast link sends batches, and not single datagrams.
pub(super) const AHEAD: Duration = Duration::from_micros(500);
/// A sender that comes so late for its turn has stood still, and is expected to do so again for this long.
const STALL: (Duration, Duration) = (Duration::from_millis(16), Duration::from_secs(1));

pub(crate) struct Bucket {
    /// In bytes a second. It may be infinite.
    rate: f64,
    /// In microseconds.
    free_at: f64,
    /// When it was last spent, and whether more waited behind that.
    spent_at: Time,
    is_awaited: bool,
    /// Room that something waited for is kept this long, or a full link would never make up for a late timer.
    late: Duration,
    /// Until when all room is kept that long, as the sender has been standing still. Its work then comes in rushes too, and a
    /// queue that one rush has left empty says nothing of the next.
    stalls_until: Time,
    /// The most bytes that are kept.
    depth: f64,
}

impl Bucket {
    pub fn new(rate: f64, depth: f64, late: Duration) -> Self {
        Self { rate, free_at: 0.0, spent_at: Time(0), is_awaited: false, late, stalls_until: Time(0), depth }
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
        let start = self.start(now);
        if self.is_awaited && now >= self.ready_at() + STALL.0 && self.spent_at + STALL.0 <= now && crate::messages::knob(128) {
            self.stalls_until = now + STALL.1;
        }
        (self.free_at, self.spent_at) = (start + 1e6 * bytes as f64 / self.rate, now);
        self.is_awaited = more_wait || crate::messages::knob(32);
    }

    fn start(&self, now: Time) -> f64 {
        let kept = if self.is_awaited || now < self.stalls_until { self.late } else { BURST };
        self.free_at.max(now.0 as f64 - (kept.as_micros() as f64).min(1e6 * self.depth / self.rate))
    }
}
