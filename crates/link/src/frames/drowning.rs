//! Holds the live feed back from a link that it drowns.
//!
//! The feed never backs off, and goes off only when those below say that they are behind. They learn that from
//! heartbeats, which a link that has faded far below the feed loses with everything else. Frames that lose so much decode to
//! nothing, so the sender drops them for as long as that word needs.

use std::time::Duration;

use rankcast_wire::Time;

/// The percentage of missing frames that no plan's spares cover, among those that the declared loss leaves. It is clear of
/// the half that reordering alone can give, since a late frame counts both as lost and as received.
const HOPELESS: u16 = 60;
/// The loss must outlast a short outage, which the neighbour finds in 200 ms and reports until 200 more frames have come.
const LASTING: (Duration, u64) = (Duration::from_millis(500), 400);
/// A receiver asks for what a heartbeat speaks of within 2 s, and says that it is behind soon after.
const PAUSE: Duration = Duration::from_secs(3);
/// On top of that, QUIC needs up to three to find what it has lost, and one takes a heartbeat down and the word back.
const ROUND_TRIPS: u32 = 4;

#[derive(Default)]
pub(crate) struct Drowning {
    /// The live frames that have been let through.
    sent: u64,
    /// Since when the neighbour has reported hopeless loss, and how many had been sent by then.
    since: Option<(Time, u64)>,
    paused_until: Time,
    /// When the feed began after a pause or a silence, and when it last passed.
    flowing: (Time, Time),
}

impl Drowning {
    /// Whether so many live frames may go.
    pub(crate) fn admit(&mut self, now: Time, frames: usize) -> bool {
        if now < self.paused_until {
            return false;
        }
        let (began, last) = self.flowing;
        self.flowing = (if now < last + PAUSE { began } else { now }, now);
        self.sent += frames as u64;
        true
    }

    /// Takes the percentage of frames that the neighbour is `missing`, and the `declared` loss in thousandths. Returns
    /// whether a pause begins.
    pub(crate) fn hear(&mut self, now: Time, missing: u8, declared: u16, round_trip: Duration) -> bool {
        let least = HOPELESS + (100 - HOPELESS) * declared.min(1000) / 1000;
        // For a round trip, reports are still about the frames before the silence.
        let hopeless = u16::from(missing) >= least && now >= self.flowing.0 + round_trip;
        self.since = self.since.or(Some((now, self.sent))).filter(|_| hopeless);
        let lasted =
            self.since.take_if(|(at, sent)| now >= *at + LASTING.0 && self.sent >= *sent + LASTING.1);
        if lasted.is_some() {
            self.paused_until = now + PAUSE + ROUND_TRIPS * round_trip;
        }
        lasted.is_some()
    }
}
