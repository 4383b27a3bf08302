//! Tells a slow line to a source from one that has stalled, as TCP does where large packets are lost.

use std::time::Duration;

use tokio::time::Instant;

/// Four of the longest round trips that clients bear, for a line with a deep queue or a few retransmissions.
const LONGEST_QUIET: Duration = Duration::from_secs(6);

pub(super) struct Uplink {
    /// The source's last count of bytes.
    received: u64,
    /// When that grew, or else the first sending after that, if there has been one.
    quiet_since: Instant,
    has_sent: bool,
}

impl Uplink {
    pub fn new() -> Self {
        Self { received: 0, quiet_since: Instant::now(), has_sent: false }
    }

    pub fn sent(&mut self) {
        if !std::mem::replace(&mut self.has_sent, true) {
            self.quiet_since = Instant::now();
        }
    }

    /// Takes the source's count, which is 0 if it keeps none.
    pub fn moves(&mut self, received: u64) -> bool {
        if received != self.received {
            *self = Self { received, ..Self::new() };
        }
        received == 0 || self.quiet_since.elapsed() < LONGEST_QUIET
    }
}
