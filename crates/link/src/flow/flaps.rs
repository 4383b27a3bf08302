//! Tells a line that fades again and again from a shaper whose token bucket only makes it seem to.

use std::time::Duration;

use rankcast_wire::Time;

use super::{estimator::MEMORY, spacing::OUTLIER};

/// No token bucket delivers so many times its rate for this long.
const WIDE: (f64, Duration) = (3.2, Duration::from_millis(200));
/// A line that has done so counts as flapping through fades that last about as long as batches are kept.
const REMEMBERED: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Flaps {
    /// The bytes a second of the last fade.
    faded: f64,
    /// Since when every report has shown far more than that.
    wide_since: Option<Time>,
    /// Until when a return to that rate is a flap.
    until: Time,
}

impl Flaps {
    /// Takes the bytes a second that were `delivered`, and the rate of any fade that seems to have `ended`.
    pub fn hear(&mut self, now: Time, ended: Option<f64>, delivered: f64) {
        self.faded = ended.unwrap_or(self.faded);
        let is_wide = self.faded > 0.0 && delivered > WIDE.0 * self.faded;
        self.wide_since = is_wide.then(|| self.wide_since.unwrap_or(now));
        if self.wide_since.is_some_and(|since| now >= since + WIDE.1) {
            self.until = now + REMEMBERED;
        }
    }

    /// A probe has found the line wider than this rate, maybe too late for the link to use that.
    pub fn leave(&mut self, now: Time, rate: f64) {
        (self.faded, self.until) = (rate, self.until.max(now + MEMORY));
    }

    /// Whether a line that has narrowed to this rate is flapping.
    pub fn is_back_at(&self, now: Time, rate: f64) -> bool {
        now < self.until && rate < self.faded * OUTLIER
    }
}
