//! What the window's past says of the path, and so how fast the window may grow.
//!
//! ```text
//! SlowStart ──a cut──▶ Recovery ──another──▶ Avoidance
//!                         ▲
//!   Restart ──a cut───────┘
//! ```
//!
//! Any phase goes to `Restart` when a feed that drowned the path is paused. Any goes to `SlowStart` when the window has
//! been unused, the path has widened, or its queue has proved to be somebody else's.

use std::time::{Duration, Instant};

/// Growth is gentle for this long after a cut.
const WARY: Duration = Duration::from_millis(500);

/// In the last two, `restarted` tells which of the first two the cuts began in.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// The path has not been found full.
    SlowStart,
    /// The feed has drowned the path, so the room that frames leave is unknown.
    Restart,
    /// One cut may be for a fade or a stall, which will not come again at this window.
    Recovery { cut_at: Instant, restarted: bool },
    /// A bottleneck does come again, near the `threshold` that the last cut left.
    Avoidance { cut_at: Instant, threshold: f64, restarted: bool },
}

impl Phase {
    /// After a cut that has left this `window`.
    pub fn after_cut(self, now: Instant, window: f64) -> Self {
        match self {
            Self::SlowStart | Self::Restart => {
                Self::Recovery { cut_at: now, restarted: self == Self::Restart }
            }
            Self::Recovery { restarted, .. } | Self::Avoidance { restarted, .. } => {
                Self::Avoidance { cut_at: now, threshold: window, restarted }
            }
        }
    }

    /// As it was before its cuts, which have proved spurious.
    pub fn without_cuts(self) -> Self {
        match self {
            Self::Restart
            | Self::Recovery { restarted: true, .. }
            | Self::Avoidance { restarted: true, .. } => Self::Restart,
            _ => Self::SlowStart,
        }
    }

    pub fn has_found_path_full(self) -> bool {
        self != Self::SlowStart
    }

    /// The largest share by which this `window` may grow in a round, where that is more than the least step.
    pub fn most_growth(self, now: Instant, window: f64, loss_is_suspect: bool) -> f64 {
        match self {
            Self::Recovery { cut_at, .. } | Self::Avoidance { cut_at, .. } if now - cut_at < WARY => 0.0,
            Self::Avoidance { .. } if loss_is_suspect => 0.0,
            Self::Avoidance { threshold, .. } => (window / threshold - 1.0) / 2.0,
            Self::SlowStart | Self::Restart | Self::Recovery { .. } => 1.0,
        }
    }
}
