//! The batches that a receiver has missed for good. The tally is kept on disk, as a restart brings none back.

use std::time::Duration;

use rankcast_wire::{Outbox, Time, decode, encode};

use super::store;

pub const FILE: &str = "missed";
/// They travel among the counters, which relays and monitors of every release pass on.
pub const TOTAL: &str = "missed";
pub const SECONDS_AGO: &str = "missed_seconds_ago";

#[derive(Default)]
pub struct Missed {
    total: u64,
    /// The process's count as last seen. A new key starts this lane afresh, and not that count.
    counted: Option<u64>,
    /// At this time, the last of them was this long ago.
    last: Option<(Time, Duration)>,
}

impl Missed {
    /// Only the wall clock can say how long the node was down.
    pub fn load(&mut self, bytes: &[u8], out: &Outbox) -> Option<()> {
        let (total, wall) = decode::<(u64, u64)>(bytes)?;
        self.total = self.total.saturating_add(total);
        self.last.get_or_insert((out.now, Duration::from_micros(out.wall.saturating_sub(wall))));
        Some(())
    }

    /// Takes the process's count of expired batches. Returns whether it is news.
    pub fn count(&mut self, expired: u64, out: &mut Outbox) -> bool {
        let more = self.counted.replace(expired).map_or(0, |before| expired.saturating_sub(before));
        if more > 0 {
            (self.total, self.last) = (self.total.saturating_add(more), Some((out.now, Duration::ZERO)));
            store::save(FILE.into(), encode(&(self.total, out.wall)), out);
        }
        more > 0
    }

    /// What to tell monitors.
    pub fn counters(&self, now: Time) -> impl Iterator<Item = (String, u64)> {
        let ago = self.last.map(|(at, ago)| (ago + now.since(at)).as_secs());
        ago.into_iter().flat_map(|ago| [(TOTAL.into(), self.total), (SECONDS_AGO.into(), ago)])
    }
}
