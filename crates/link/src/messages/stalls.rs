//! How much stalls add to a round trip, as on a radio link, or between hosts that wait for a processor.
//!
//! Acknowledgements keep coming through a queue, and cease in a stall. They also cease behind a longer path, or a standing
//! queue of others' traffic, if little is in flight. But those stay, and after a stall round trips are soon short again.

use std::time::Duration;

use rankcast_wire::Time;

/// A shorter silence may be a burst of frames passing a bottleneck.
const SHORTEST: Duration = Duration::from_millis(16);
/// A longer stall is an outage.
const LONGEST: Duration = Duration::from_millis(250);
/// The memory of a stall fades in about this time.
const MEMORY: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Stalls {
    /// The most that they have lately added. A round trip can meet several.
    pub longest: Duration,
    /// When the last acknowledgement came.
    heard: Time,
    /// How late the latest was that has lately ended a silence, and until when a prompter one shows that for a stall.
    suspect: (Duration, Time),
}

impl Stalls {
    /// Takes an acknowledgement that `came` after a `round_trip`, on a path whose least is `base`.
    pub fn note(&mut self, came: Time, round_trip: Duration, base: Duration) {
        let (gap, late) = (came.since(self.heard), round_trip.saturating_sub(base));
        self.heard = self.heard.max(came);
        self.longest = self.longest.mul_f64(1.0 - gap.div_duration_f64(MEMORY).min(1.0));
        let suspect = if came < self.suspect.1 { self.suspect.0 } else { Duration::ZERO };
        if suspect >= late + SHORTEST {
            self.longest = self.longest.max((suspect - late).min(LONGEST));
        } else if gap.min(late) >= SHORTEST && late > suspect {
            self.suspect = (late, came + 2 * (base + LONGEST));
        }
    }
}
