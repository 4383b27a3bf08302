//! Monotonic time, which the caller passes in.

use std::{ops::Add, time::Duration};

use rankcast_topology::NodeId;
use serde::{Deserialize, Serialize};

/// Microseconds on one process's monotonic clock. It keeps counting through a pause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// Later than any time that a clock shows.
    pub const NEVER: Time = Time(u64::MAX);

    /// The time since `earlier`, or zero if that is later.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// The first of a node's beats after this time. Whatever can wait for a beat shares one wake-up with the
    /// rest, and with the beats of every period that divides this one.
    pub fn next_beat(self, period: Duration, node: NodeId) -> Time {
        let period = period.as_micros() as u64;
        Time(self.0 + period - (self.0 + u64::from(node.0) * 7_919) % period)
    }
}

impl From<Time> for Duration {
    fn from(time: Time) -> Self {
        Self::from_micros(time.0)
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(span.as_micros()).unwrap_or(u64::MAX)))
    }
}

/// The first of several deadlines.
pub fn earliest(deadlines: impl IntoIterator<Item = Option<Time>>) -> Option<Time> {
    deadlines.into_iter().flatten().min()
}
