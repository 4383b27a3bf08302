//! What each end tells the other's window, in its pulses.
//!
//! After a pulse's flags come the hold and the lag in microseconds (4 B each), the missing frames in
//! percent (1 B), and the MiB that the sender lets wait behind lost packets (1 B, or none if it is 8).

use std::time::Duration;

use rankcast_wire::{LinkHealth, Time};

use super::sorter::MOST_HOLD;

/// What a neighbour may have unacknowledged: on any path, and on the longest.
const LEAST_UNACKED: usize = 8 << 20;
pub(super) const MOST_UNACKED: usize = 64 << 20;
/// In between it is this many bytes for each second of round trip. All that follows a lost packet stays for about
/// three, so repairs still go at twice the load from which they are frames.
const UNACKED_RATE: f64 = 120e6;
/// A node that is further behind than this is overloaded, and should be sent less.
pub(super) const MOST_LAG: Duration = Duration::from_millis(30);
/// A lag is remembered for one or two of these.
const SPELL: Duration = Duration::from_millis(50);
/// Less growth than this can wait for the next beat.
const HOLD_NEWS: Duration = Duration::from_micros(100);
const LAG_NEWS: Duration = Duration::from_millis(4);
/// Missing frames are counted over at least this many.
const JUDGED: u64 = 200;

/// What one end sees, and the other's acknowledgements cannot show.
#[derive(Clone, Copy, Default)]
pub(super) struct Report {
    /// How long packets wait behind a gap, in the sorter.
    pub(super) hold: Duration,
    /// How long they wait for the node's thread.
    pub(super) lag: Duration,
    /// The share of frames that are missing, in percent.
    pub(super) missing: u8,
    /// The bytes that may wait behind lost packets.
    room: usize,
}

impl Report {
    /// The most bytes that this end may be sent beyond the first that it has not acknowledged. Packets wait in its
    /// sorter and acknowledgements in the `sender`'s, on top of the path's `least` round trip.
    pub(super) fn most_unacked(self, sender: Self, least: Duration) -> usize {
        let round_trip = least + self.hold + sender.hold;
        ((UNACKED_RATE * round_trip.as_secs_f64()) as usize).min(self.room).max(LEAST_UNACKED)
    }

    /// What the node adds to a round trip, which is no queue on the path.
    pub(super) fn wait(self) -> Duration {
        self.hold + self.lag
    }
}

#[derive(Default)]
pub(crate) struct Reports {
    pub(super) near: Report,
    pub(super) far: Report,
    told: Report,
    /// When the spell began, and the worst lag in it.
    spell: (Time, Duration),
    /// The frames that had been received and lost when the missing were last counted.
    counted: (u64, u64),
}

impl Reports {
    /// Takes this end's hold, and how long the packets that it is about to answer have waited for it.
    pub(super) fn measure(&mut self, now: Time, hold: Duration, lag: Duration) {
        let (began, worst) = self.spell;
        if now >= began + SPELL {
            self.near.lag = if now < began + 2 * SPELL { worst } else { Duration::ZERO };
            self.spell = (now, Duration::ZERO);
        }
        self.spell.1 = self.spell.1.max(lag.min(MOST_LAG));
        (self.near.hold, self.near.lag) = (hold, self.near.lag.max(self.spell.1));
    }

    /// Whether the wait has grown by enough to be worth a pulse of its own.
    pub(crate) fn is_news(&self) -> bool {
        self.near.hold > self.told.hold * 17 / 16 + HOLD_NEWS || self.near.lag > self.told.lag + LAG_NEWS
    }

    /// Adds this end's report to a pulse.
    pub(crate) fn tell(&mut self, health: LinkHealth, pulse: &mut Vec<u8>) {
        let (received, lost) = (health.received - self.counted.0, health.lost - self.counted.1);
        if received + lost >= JUDGED {
            self.near.missing = (100.0 * lost as f64 / (received + lost) as f64) as u8;
            self.counted = (health.received, health.lost);
        }
        self.told = self.near;
        for wait in [self.near.hold, self.near.lag] {
            pulse.extend((wait.as_micros() as u32).to_be_bytes());
        }
        pulse.extend([self.near.missing, (MOST_UNACKED >> 20) as u8]);
    }

    /// The percentage of this end's frames that the neighbour is missing.
    pub(crate) fn missing(&self) -> u8 {
        self.far.missing
    }

    /// Takes what follows a pulse's flags.
    pub(crate) fn hear(&mut self, said: &[u8]) {
        let Some(&[h0, h1, h2, h3, l0, l1, l2, l3, missing]) = said.first_chunk() else { return };
        let wait = |bytes| Duration::from_micros(u32::from_be_bytes(bytes).into());
        let (hold, lag) = (wait([h0, h1, h2, h3]).min(MOST_HOLD), wait([l0, l1, l2, l3]).min(MOST_LAG));
        let room = said.get(9).map_or(0, |&mib| (usize::from(mib) << 20).min(MOST_UNACKED));
        self.far = Report { hold, lag, missing, room };
    }
}
