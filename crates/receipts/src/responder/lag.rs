//! How far a receiver's applications are behind the log, for its operators.
//!
//! That is measured at the last place that the receiver can see. A consumer has a batch once it has acknowledged it, and
//! any other subscriber once its application has read it. With no subscriber, the receiver has it once it has verified it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_wire::{BEAT, Extent, Seq, Time};

use super::{readers::Readers, received::Received};

/// A batch is overdue so long after the receiver has learned of it. That is one period of its reports to monitors.
const OVERDUE: Duration = Duration::from_secs(2);
/// Nothing fetches what a receiver with no subscriber has missed. So it is behind only while its feed fails, and for so long
/// afterwards that several reports say so.
const SHOWN: Duration = OVERDUE.saturating_mul(4);

/// How far the slowest is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lag {
    /// How many batches it has yet to get through.
    pub batches: u64,
    /// Whether it is late with them.
    pub is_behind: bool,
}

#[derive(Default)]
pub(super) struct Gauge {
    /// Where the log has lately ended, each with when that was seen first.
    ends: VecDeque<(Seq, Time)>,
    /// The latest of those that is overdue.
    overdue: (Seq, Time),
    /// For each connected consumer that owes an acknowledgement: the first batch that it owes one for.
    unacknowledged: BTreeMap<String, Seq>,
}

impl Gauge {
    pub fn set_unacknowledged(&mut self, consumer: String, first: Option<Seq>) {
        match first {
            Some(first) => self.unacknowledged.insert(consumer, first),
            None => self.unacknowledged.remove(&consumer),
        };
    }

    /// The receiver has been running since the log ended at `end_at_start`.
    pub fn read(
        &mut self,
        readers: &Readers,
        received: &Received,
        log: &Extent,
        end_at_start: Seq,
        now: Time,
    ) -> Lag {
        while let Some(end) = self.ends.pop_front_if(|(_, seen)| now.since(*seen) >= OVERDUE) {
            self.overdue = end;
        }
        if self
            .ends
            .back()
            .map_or(self.overdue.0 != log.next, |&(end, seen)| end != log.next && now >= seen + BEAT)
        {
            self.ends.push_back((log.next, now));
        }
        let (due, seen) = self.overdue;
        let real = |from: Seq, end: Seq| {
            let void = log.voids.iter().map(|void| void.end.min(end).saturating_sub(void.start.max(from)));
            end.saturating_sub(from).saturating_sub(void.sum())
        };
        match readers.hindmost().into_iter().chain(self.unacknowledged.values().copied()).min() {
            Some(next) => Lag { batches: real(next, log.next), is_behind: real(next, due.min(log.next)) > 0 },
            None => {
                let from = end_at_start.max(log.oldest);
                let lacks =
                    |seq: Seq| (from..log.next).contains(&seq) && received.first_missing(seq, log) == seq;
                Lag {
                    batches: received.gaps(from..log.next).map(|gap| real(gap.start, gap.end)).sum(),
                    is_behind: due.checked_sub(1).is_some_and(lacks) && now.since(seen) < OVERDUE + SHOWN,
                }
            }
        }
    }
}
