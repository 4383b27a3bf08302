//! The beat that a mesh's upkeep shares.
//!
//! Waking costs an idle node far more than what it then does. So whatever can wait does so until a beat, and beats go by
//! the wall clock, so that a relay's neighbours all speak at once. A wrong wall clock costs only wake-ups.

use std::time::Duration;

use rankcast_topology::NodeId;

use crate::Time;

/// The beat of an idle link. Slower timers are multiples of it.
pub const BEAT: Duration = Duration::from_millis(500);
/// For what should not wait that long. It divides [`BEAT`].
pub const QUICK_BEAT: Duration = Duration::from_millis(50);
/// A prime number of microseconds, which spreads consecutive nodes over any period.
const SPREAD: u64 = 7_919;

/// Where beats fall: what is added to the monotonic clock to make them multiples of their period.
#[derive(Clone, Copy, Debug, Default)]
pub struct Phase(u64);

impl Phase {
    /// The whole mesh's, from the two clocks at one moment.
    pub fn common(now: Time, wall: u64) -> Self {
        Self(wall.wrapping_sub(now.0))
    }

    /// One that is no other node's.
    pub fn own(node: NodeId) -> Self {
        Self(u64::from(node.0) * SPREAD)
    }

    /// A relay's toward its receivers. It is late enough to bring the answers to what they asked on the common beat, and
    /// differs among relays, so that receivers that share a machine do not all check signatures at once.
    pub fn downward(self, relay: NodeId) -> Self {
        let half = QUICK_BEAT.as_micros() as u64 / 2;
        Self(self.0.wrapping_sub(half + Self::own(relay).0 % half))
    }
}

impl Time {
    /// The first beat after this time. It shares a wake-up with the beats of every period that divides this one.
    pub fn next_beat(self, period: Duration, phase: Phase) -> Time {
        let period = period.as_micros() as u64;
        Time(self.0 + period - self.0.wrapping_add(phase.0) % period)
    }

    /// The [`BEAT`] that is nearest to this time.
    pub fn nearest_beat(self, phase: Phase) -> Time {
        Time(self.0.saturating_sub(BEAT.as_micros() as u64 / 2)).next_beat(BEAT, phase)
    }
}
