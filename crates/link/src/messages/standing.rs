//! Whether a queue is of the window's making.
//!
//! One that is gets shorter as less is in flight. One that others cause does not, and over a round trip of seconds it
//! would take a minute of cuts to learn that at the smallest window.

use std::time::{Duration, Instant};

/// A queue that outlasts its cuts by this long is part of the path.
pub(super) const LASTING: Duration = Duration::from_millis(500);
/// A queue is level while it stays within one part in so many.
const PARTS: u32 = 8;
/// With this share left in flight, a queue of the link's own would have fallen by over twice that.
const TELLING: f64 = 0.7;

/// A queue that has stayed level.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    since: Instant,
    /// The round trip then, and the packets that were in flight.
    pub(super) round_trip: Duration,
    pub(super) flight: f64,
}

impl Standing {
    /// What stands after a round with these samples, on a path that takes `empty` without a queue. If the round itself was
    /// not level, its least sample may be of a smaller `flight`, and shows nothing.
    pub(super) fn after(
        before: Option<Self>,
        now: Instant,
        [least, last]: [Duration; 2],
        empty: Duration,
        flight: f64,
    ) -> Option<Self> {
        let is_level = |other: Duration| PARTS * other.abs_diff(least) < least.saturating_sub(empty);
        let before = before.filter(|before| is_level(before.round_trip));
        is_level(last).then(|| before.unwrap_or(Self { since: now, round_trip: least, flight }))
    }

    /// Whether others cause it, as it still stands under this `window`. The link's own frames, `framed` packets a second,
    /// are in it too, and where they are most of it a cut hardly shows.
    pub(super) fn is_foreign(self, now: Instant, window: f64, framed: f64) -> bool {
        let frames = framed * self.round_trip.as_secs_f64();
        now - self.since > LASTING && window + frames <= TELLING * (self.flight + frames)
    }
}
