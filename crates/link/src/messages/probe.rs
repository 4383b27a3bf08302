//! Bounds the time for which QUIC waits in silence for an acknowledgement.
//!
//! `quinn-proto` sends no acknowledgement while messages wait for its window. So two ends whose windows are full of lost
//! packets each wait for the other. Its own probes back off without limit, and that waiting passes for a longer round trip.
//! Pulses keep the session up meanwhile, so a link that has long mended could carry no message for minutes.

use std::time::Duration;

use quinn_proto::Connection;
use rankcast_wire::Time;

/// QUIC's first probes have had their turn after so many round trips, and no less than this.
const ROUND_TRIPS: u32 = 4;
const LEAST_WAIT: Duration = Duration::from_secs(1);

/// While something is unacknowledged: when to look next, and how many acknowledgements had come at the last look.
#[derive(Default)]
pub(crate) struct Probe(Option<(Time, u64)>);

impl Probe {
    /// Whether one packet should go now, whatever the window.
    pub(crate) fn take(&mut self, now: Time, quic: &mut Connection, round_trip: Duration) -> bool {
        // QUIC has a timer only while something is unacknowledged.
        if quic.poll_timeout().is_none() {
            self.0 = None;
            return false;
        }
        if self.deadline().is_some_and(|due| now < due) {
            return false;
        }
        let acks = quic.stats().frame_rx.acks;
        let last = self.0.replace((now + LEAST_WAIT.max(ROUND_TRIPS * round_trip), acks));
        last.is_some_and(|(_, before)| before == acks)
    }

    pub(crate) fn deadline(&self) -> Option<Time> {
        self.0.map(|(due, _)| due)
    }
}
