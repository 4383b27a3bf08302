//! The batches that a receiver has missed for good. The tally is kept on disk, as a restart brings none back.

use std::time::Duration;

use rankcast_wire::{Counter, Counters, Outbox, Time, decode, encode};

use super::store;

pub const FILE: &str = "missed";
/// They travel among the counters, which relays and monitors of every release pass on.
pub const TOTAL: &str = "missed";
pub const SECONDS_AGO: &str = "missed_seconds_ago";

#[derive(Default)]
pub struct Missed {
    total: u64,
    /// The process's counts as last seen. A new key starts this lane afresh, and not those counts.
    counted: Option<[u64; 2]>,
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

    /// Takes the process's counts, and returns whether they are news. A void is a gap of unknown size, so it adds no batches.
    pub fn count(&mut self, counters: &Counters, out: &mut Outbox) -> bool {
        let counts = [Counter::Expired, Counter::Voided].map(|counter| counters[counter]);
        let before = self.counted.replace(counts).unwrap_or(counts);
        let more = counts[0].saturating_sub(before[0]);
        let is_news = more > 0 || counts[1] > before[1];
        if is_news {
            (self.total, self.last) = (self.total.saturating_add(more), Some((out.now, Duration::ZERO)));
            store::save(FILE.into(), encode(&(self.total, out.wall)), out);
        }
        is_news
    }

    /// What to tell monitors.
    pub fn counters(&self, now: Time) -> impl Iterator<Item = (String, u64)> {
        let ago = self.last.map(|(at, ago)| (ago + now.since(at)).as_secs());
        ago.into_iter().flat_map(|ago| [(TOTAL.into(), self.total), (SECONDS_AGO.into(), ago)])
    }
}
