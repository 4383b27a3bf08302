//! Whether a relay goes without its live feed for lack of time.
//!
//! ```text
//!         its queue grows              its queue has drained
//! Coping ────────────────▶ Overloaded ──────────────────────▶ Recovering
//!    ▲──────────────────────── no child is behind ────────────────┘
//! ```
//!
//! A relay that took its feed back as soon as its queue had drained would fill it again at once. Its children could deliver
//! nothing of that feed, as the repair of their gap would wait behind it.

use std::time::Duration;

use rankcast_wire::Time;

/// A child may be behind for reasons of its own, and must not keep the others on repair for longer.
const LONGEST_RECOVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Strain {
    Coping,
    Overloaded,
    Recovering { since: Time },
}

impl Strain {
    pub fn next(self, queue_grows: bool, child_is_behind: bool, now: Time) -> Self {
        match self {
            _ if queue_grows => Self::Overloaded,
            Self::Overloaded => Self::Recovering { since: now },
            Self::Recovering { since } if child_is_behind && now < since + LONGEST_RECOVERY => self,
            Self::Recovering { .. } | Self::Coping => Self::Coping,
        }
    }
}
