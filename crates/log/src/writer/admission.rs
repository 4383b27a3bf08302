//! Holds a stream to its declared rate, in batches and in bytes.

use rankcast_topology::Stream;
use rankcast_wire::{Budget, Time};

/// How far above its declared rate a stream may run, so that it can work off a backlog.
const SLACK: f64 = 1.2;
/// A stream that has been quiet may send this many microseconds' worth at once...
const BURST_US: f64 = 100_000.0;
/// ...or this many usual batches, if that is more.
const BURST_BATCHES: f64 = 32.0;
/// On capped links, both stop short of that: the rate at this share of the fullest link, and a burst at
/// this many microseconds of its time. Beyond those, the link would shed packets.
const MOST_FILL: f64 = 0.92;
const MOST_QUEUE_US: f64 = 50_000.0;

/// Two budgets, whose tokens are microseconds of the stream's time.
pub struct Admission {
    batches: Budget,
    bytes: Budget,
    batch_us: f64,
    byte_us: f64,
    burst_us: u64,
    /// The share of the fullest link that the declared rate takes.
    fill: f64,
}

impl Admission {
    pub fn new(stream: &Stream) -> Self {
        let budget = Budget::new(1e6, 0);
        let mut admission =
            Self { batches: budget, bytes: budget, batch_us: 0.0, byte_us: 0.0, burst_us: 0, fill: 0.0 };
        admission.adjust(stream, None);
        admission
    }

    /// Takes a new declared rate, or a new plan's fill. What has been charged stands.
    pub fn adjust(&mut self, stream: &Stream, fill: Option<f64>) {
        self.fill = fill.unwrap_or(self.fill);
        let slack = (MOST_FILL / self.fill).clamp(1.0, SLACK);
        self.batch_us = 1e6 / (slack * f64::from(stream.rate.max(1)));
        self.byte_us = self.batch_us / f64::from(stream.batch_bytes.max(1));
        self.burst_us = BURST_US.max(BURST_BATCHES * self.batch_us).min(MOST_QUEUE_US / self.fill) as u64;
    }

    /// When the next batch may go.
    pub fn opens(&self) -> Time {
        Time(self.repaid().0.saturating_sub(self.burst_us - 1))
    }

    fn repaid(&self) -> Time {
        self.batches.holds_at(0).max(self.bytes.holds_at(0))
    }

    /// The microseconds until the whole burst is there again.
    pub fn owed(&self, now: Time) -> u64 {
        self.repaid().0.saturating_sub(now.0)
    }

    /// Takes on what an earlier writer owed, and the batches that it admitted after it had said so.
    pub fn resume(&mut self, owed: u64, later_batches: u64, now: Time) {
        // Word may be old, and so miss any number of batches that have long been paid for.
        let later = (later_batches as f64 * self.batch_us).min(self.burst_us as f64) as u64;
        let owed = owed.saturating_add(later).min(2 * self.burst_us);
        self.batches.charge(now, owed);
        self.bytes.charge(now, owed);
    }

    /// Charges for a batch.
    pub fn charge(&mut self, len: u32, now: Time) {
        self.batches.charge(now, self.batch_us as u64);
        self.bytes.charge(now, (self.byte_us * f64::from(len)) as u64);
    }
}
