//! Whether a link's path has room for repairs that come as frames.
//!
//! Frames do not yield to the live feed as messages do. So a path gets them only while it shows itself fast,
//! and while it does not lose them.

use std::time::Duration;

use rankcast_wire::Time;

/// A path on which this share of the messages lately came slowly is narrower than the topology says.
const NARROW: f32 = 0.35;
/// Above this share it may be. It starts there, so it shows itself fast before the window grows.
const SUSPECT: f32 = 0.15;
const UNTRIED: f32 = 0.2;
/// About so many messages count as lately.
const TIMED: f32 = 16.0;
/// A loss is remembered for this long.
const WARY: Duration = Duration::from_secs(2);
/// Frames that are lost even with a window this small are of no use.
const LEAST_WINDOW: usize = 4;
/// How long a path that has failed gets messages instead.
const BARRED: Duration = Duration::from_secs(20);

/// How frames have fared on one link.
#[derive(Clone, Copy, Default)]
pub(crate) struct Path {
    /// It stays unknown where a pacer keeps frames within the link's capacity.
    slow_share: Option<f32>,
    lost_at: Option<Time>,
    barred_until: Time,
}

impl Path {
    pub fn takes_frames(&self, now: Time) -> bool {
        now >= self.barred_until
    }

    pub fn may_be_narrow(&self) -> bool {
        self.slow_share > Some(SUSPECT)
    }

    pub fn has_lately_lost(&self, now: Time) -> bool {
        self.lost_at.is_some_and(|at| now.since(at) < WARY)
    }

    /// A message's frames came `fast`, or were spread out.
    pub fn timed(&mut self, fast: bool, now: Time) {
        if !self.takes_frames(now) {
            return;
        }
        let share = self.slow_share.get_or_insert(UNTRIED);
        *share += (f32::from(!fast) - *share) / TIMED;
        if *share > NARROW {
            self.barred_until = now + BARRED;
        }
    }

    /// The answer to a request sent at `sent` was lost, with the window at this size. Returns whether that is
    /// news: all that were on their way together count once.
    pub fn lost(&mut self, sent: Time, window: usize, now: Time) -> bool {
        if self.lost_at.is_some_and(|at| sent < at) {
            return false;
        }
        self.lost_at = Some(now);
        if window <= LEAST_WINDOW {
            self.barred_until = now + BARRED;
        }
        true
    }
}
