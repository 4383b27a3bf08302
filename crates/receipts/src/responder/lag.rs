//! How far a receiver's applications are behind the log, for its operators.
//!
//! That is measured at the last place that the receiver can see. A consumer has a batch once it has acknowledged it, and
//! any other subscriber once its application has read it. With no subscriber, the receiver has it once it has verified it.
//!
//! A consumer that does not read here counts too, from the first batch for this receiver that it has not acknowledged.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_wire::{BEAT, Extent, Seq, Time, api::Waiting};
use serde::{Deserialize, Serialize};

use super::{readers::Readers, received::Received, timeline::Timeline};

/// A batch is overdue so long after the receiver has learned of it. That is one period of its reports to monitors.
const OVERDUE: Duration = Duration::from_secs(2);
/// Nothing fetches what a receiver with no subscriber has missed. So it is behind only while its feed fails, and for so long
/// afterwards that several reports say so.
const SHOWN: Duration = OVERDUE.saturating_mul(4);
/// A consumer at another receiver passes the batches that are for this one alone, and may say so only 5 s later.
const TO_HEAR: Duration = Duration::from_secs(8);
/// A consumer that has left a batch waiting for so long has been retired, as operators have let a day of alerts pass.
/// Its batches still count.
const TO_RETIRE: Duration = Duration::from_secs(24 * 3600);

/// How far the slowest is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lag {
    /// How many batches it has yet to get through.
    pub batches: u64,
    /// Whether it is late with them.
    pub is_behind: bool,
}

/// How far one consumer is behind.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerLag {
    /// Its name. The slowest subscriber that has none is listed too, while it is behind every consumer that reads here.
    pub name: Option<String>,
    /// How many batches it has yet to get through.
    pub lag: u64,
    /// How long ago the receiver learned of the oldest of them.
    pub age_ms: u64,
    /// Whether it has stopped reading at this receiver.
    pub absent: bool,
    /// Whether an overdue batch waits for it, and not for the mesh.
    pub slow: bool,
}

#[derive(Default)]
pub(super) struct Gauge {
    timeline: Timeline,
    /// For each of `unacknowledged`: the first batch that it owed when it was last looked at, and since when.
    owed: BTreeMap<String, (Seq, Time)>,
    /// Where the log has lately ended, each with when that was seen first.
    ends: VecDeque<(Seq, Time)>,
    /// The latest of those that is overdue.
    overdue: (Seq, Time),
    /// For each consumer that reads here and owes an acknowledgement: the first batch that it owes one for.
    unacknowledged: BTreeMap<String, Seq>,
    absent: BTreeMap<String, Absent>,
}

/// A consumer that does not read here.
struct Absent {
    /// The first number that it may need.
    next: Seq,
    is_elsewhere: bool,
    /// Since when some batch has waited for it.
    since: Option<Time>,
}

/// The numbers from `from` to `end` that are batches.
fn real(log: &Extent, from: Seq, end: Seq) -> u64 {
    let void = log.voids.iter().map(|void| void.end.min(end).saturating_sub(void.start.max(from)));
    end.saturating_sub(from).saturating_sub(void.sum())
}

impl Absent {
    /// Returns the first batch that waits for it, and whether operators should hear of that once it is overdue.
    fn look(&mut self, log: &Extent, own_from: impl Fn(Seq) -> Seq, now: Time) -> Option<(Seq, bool)> {
        // One that reads elsewhere has had a gap for what has expired, and acknowledges that only with the next batch.
        let next = own_from(if self.is_elsewhere { self.next.max(log.oldest) } else { self.next });
        self.next = next;
        self.since.take_if(|_| next >= log.next);
        (next < log.next).then(|| self.since.get_or_insert(now))?;
        Some((next, self.is_missed(now)))
    }

    fn is_missed(&self, now: Time) -> bool {
        let patience = if self.is_elsewhere { TO_HEAR } else { Duration::ZERO };
        self.since.is_some_and(|since| (patience..TO_RETIRE).contains(&now.since(since)))
    }
}

impl Gauge {
    pub fn set_waiting(&mut self, consumer: String, from: Option<Waiting>) {
        self.unacknowledged.remove(&consumer);
        self.absent.remove(&consumer);
        match from {
            Some(Waiting::Unacknowledged(first)) => _ = self.unacknowledged.insert(consumer, first),
            Some(from @ (Waiting::Absent(next) | Waiting::Elsewhere(next))) => {
                let is_elsewhere = matches!(from, Waiting::Elsewhere(_));
                self.absent.insert(consumer, Absent { next, is_elsewhere, since: None });
            }
            None => {}
        }
    }

    /// The receiver has been running since the log ended at `end_at_start`.
    pub fn read(
        &mut self,
        (readers, received): (&Readers, &Received),
        log: &Extent,
        end_at_start: Seq,
        own_from: impl Fn(Seq) -> Seq,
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
            self.timeline.push(log.next, now);
        }
        let (due, seen) = self.overdue;
        let real = |from, end| real(log, from, end);
        let from = |next| Lag { batches: real(next, log.next), is_behind: real(next, due.min(log.next)) > 0 };
        let mut lag = match readers.hindmost().into_iter().chain(self.unacknowledged.values().copied()).min()
        {
            Some(next) => from(next),
            None => {
                let from = end_at_start.max(log.oldest);
                let lacks =
                    |seq: Seq| (from..log.next).contains(&seq) && received.first_missing(seq, log) == seq;
                Lag {
                    batches: received.gaps(from..log.next).map(|gap| real(gap.start, gap.end)).sum(),
                    is_behind: due.checked_sub(1).is_some_and(lacks) && now.since(seen) < OVERDUE + SHOWN,
                }
            }
        };
        for (next, is_missed) in self.absent.values_mut().filter_map(|it| it.look(log, &own_from, now)) {
            let its = from(next);
            lag.batches = lag.batches.max(its.batches);
            lag.is_behind |= its.is_behind && is_missed;
        }
        lag
    }

    /// Lists the consumers that owe something, and those others that it is told the `names` of.
    pub fn consumers<'a>(
        &mut self,
        names: impl Iterator<Item = &'a String>,
        (readers, received): (&Readers, &Received),
        log: &Extent,
        now: Time,
    ) -> Vec<ConsumerLag> {
        self.owed.retain(|name, (first, _)| self.unacknowledged.get(name) == Some(first));
        for (name, &first) in &self.unacknowledged {
            self.owed.entry(name.clone()).or_insert((first, now));
        }
        let due = self.overdue.0.min(log.next);
        let at = |name: Option<&String>, next: Seq| ConsumerLag {
            name: name.cloned(),
            lag: real(log, next, log.next),
            age_ms: self.timeline.learned(next).map_or(0, |at| now.since(at).as_millis() as u64),
            absent: false,
            slow: real(log, next, due) > 0 && received.first_missing(next, log) >= due,
        };
        let mut all = BTreeMap::from_iter(names.map(|name| (Some(name), at(Some(name), log.next))));
        for (name, &(first, since)) in &self.owed {
            // One that sits on a batch is slow, however late the next ones are.
            let lag = at(Some(name), first);
            all.insert(Some(name), ConsumerLag { slow: lag.slow || now.since(since) >= OVERDUE, ..lag });
        }
        for (name, absent) in &self.absent {
            let slow = absent.is_missed(now) && real(log, absent.next, due) > 0;
            all.insert(Some(name), ConsumerLag { absent: true, slow, ..at(Some(name), absent.next) });
        }
        let is_last = |&next: &Seq| next < due && self.unacknowledged.values().all(|&first| next < first);
        all.extend(readers.hindmost().filter(is_last).map(|next| (None, at(None, next))));
        all.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_absent_consumer_is_behind_for_a_day_and_counts_in_the_lag_for_good() {
        let (mut gauge, log) = (Gauge::default(), Extent { oldest: 7, next: 9, voids: Vec::new() });
        gauge.set_waiting("trial".into(), Some(Waiting::Absent(4)));
        let shown = [0, 3, 86_399, 86_400].map(|seconds| {
            let now = Time(1_000_000 * seconds);
            let lag = gauge.read((&Readers::default(), &Received::default()), &log, 9, |seq| seq, now);
            (lag.is_behind, lag.batches)
        });
        assert_eq!(shown, [(false, 5), (true, 5), (true, 5), (false, 5)]);
    }
}
