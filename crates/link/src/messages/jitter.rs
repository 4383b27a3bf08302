//! How much of the round trip is jitter that keeps packets in order.
//!
//! Under load each packet then waits for the slowest before it, which looks like a queue. So jitter is
//! measured while next to nothing is in flight. Frames make queues too, but theirs either stand, and so take
//! no steps, or empty between bursts, and so often add nothing. Jitter does neither.

use std::time::Duration;

/// The most that one sample counts for.
const MOST: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub(super) struct Jitter {
    last: Duration,
    /// The mean step from one sample to the next.
    step: Duration,
    /// A low sample, as it falls much faster than it rises.
    low: Duration,
}

impl Jitter {
    /// Takes what a round trip had over the least.
    pub(super) fn sample(&mut self, excess: Duration) {
        let step = excess.abs_diff(std::mem::replace(&mut self.last, excess));
        self.step = (7 * self.step + step.min(MOST)) / 8;
        let weight = if excess < self.low { 4 } else { 24 };
        self.low = ((weight - 1) * self.low + excess.min(MOST)) / weight;
    }

    /// The most that it should add to a round trip.
    pub(super) fn reach(&self) -> Duration {
        8 * self.step.min(self.low)
    }
}
