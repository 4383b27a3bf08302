//! How long a worker keeps having to wait for a processor.
//!
//! On a full machine every answer is late. A node that took that for faults would end sessions and search for other ways,
//! which keeps the machine full. So its patience grows with its own lag. No neighbour's word can raise that.

use std::time::Duration;

use rankcast_wire::Time;

/// Every worker's timers wake it about this often, so each such span has a sample.
const SPAN: Duration = Duration::from_millis(250);
/// So many are remembered, which covers two rounds of ties.
const SPANS: usize = 8;
/// The worst few count for nothing, since a pause says nothing of the next moment.
const OUTLIERS: usize = 2;
/// An idle machine's timers are not as late as this, and at the other end a link's rounds are at their longest.
const RANGE: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(250)];

/// One worker's lag.
#[derive(Default)]
pub struct Lag {
    /// The longest wait in each span, the present one first.
    waits: [Duration; SPANS],
    span_ends: Time,
    usual: Duration,
}

impl Lag {
    /// Takes a wake-up that was due by `expected`, and returns the lag.
    pub fn woke(&mut self, now: Time, expected: Time) -> Duration {
        self.waits[0] = self.waits[0].max(now.since(expected));
        if now >= self.span_ends {
            let mut waits = self.waits;
            waits.sort_unstable();
            let usual = waits[SPANS - 1 - OUTLIERS];
            self.usual = if usual < RANGE[0] { Duration::ZERO } else { usual.min(RANGE[1]) };
            self.waits.rotate_right(1);
            (self.waits[0], self.span_ends) = (Duration::ZERO, now + SPAN);
        }
        self.usual
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_that_recur_are_lag_and_a_pause_is_not() {
        let (mut lag, mut now) = (Lag::default(), Time(0));
        let lags = [5000, 0, 40, 40, 40, 0, 0, 0, 0, 0, 0].map(|late| {
            let expected = now + SPAN;
            now = expected + Duration::from_millis(late);
            lag.woke(now, expected).as_millis()
        });
        assert_eq!(lags, [0, 0, 0, 40, 40, 40, 40, 40, 40, 40, 0]);
    }
}
