//! Reads from a keeper's disk, for the holes of its children.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use rangemap::{RangeMap, RangeSet};
use rankcast_topology::LinkId;
use rankcast_wire::{Seq, Time};

/// A disk that has ended no read for this long is done without until it does, and what it did not give is not read again
/// for as long. That is a third of a request's life.
const STALL: Duration = Duration::from_secs(1);
/// Reads share the disk with commits, so they are few and short.
const MAX_READS: usize = 2;
const READ_BYTES: usize = 128 << 10;
const READ_BATCHES: RangeInclusive<usize> = 32..=512;

/// Flights to read from the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// Comes back with the result.
    pub ticket: u64,
    /// The batches wanted.
    pub seqs: Range<Seq>,
}

/// The most batches in one read, if they are declared to be so long.
fn most(batch_bytes: usize) -> u64 {
    (READ_BYTES / batch_bytes).clamp(*READ_BATCHES.start(), *READ_BATCHES.end()) as u64
}

/// How many batches are read ahead for all links together.
pub(super) fn ahead(batch_bytes: usize) -> u64 {
    2 * MAX_READS as u64 * most(batch_bytes)
}

/// The batches that wait for the disk. Links take turns, and each one's holes are read in its order.
#[derive(Default)]
pub(super) struct Reads {
    pub waiting: BTreeMap<LinkId, Vec<Range<Seq>>>,
    running: BTreeMap<u64, Range<Seq>>,
    /// What the disk has not given, and until when that stands.
    failed: RangeMap<Seq, Time>,
    tickets: u64,
    turn: Option<LinkId>,
    /// When a read last began on an idle disk, or ended.
    progressed: Time,
}

impl Reads {
    /// The numbers that cannot be read now, if the log ends at `next`.
    pub fn unreadable(&mut self, next: Seq, now: Time) -> RangeSet<Seq> {
        if self.running.is_empty() {
            self.progressed = now;
        }
        self.failed =
            std::mem::take(&mut self.failed).into_iter().filter(|&(_, until)| now < until).collect();
        let beyond = if now < self.progressed + STALL { next } else { 0 }..Seq::MAX;
        self.failed.iter().map(|(seqs, _)| seqs.clone()).chain([beyond]).collect()
    }

    /// The next read, of batches that are declared to be so long.
    pub fn next(&mut self, batch_bytes: usize) -> Option<Read> {
        if self.running.len() >= MAX_READS || self.waiting.is_empty() {
            return None;
        }
        let running = RangeSet::from_iter(self.running.values().cloned());
        let (before, after): (Vec<_>, Vec<_>) =
            self.waiting.iter().partition(|&(&link, _)| Some(link) <= self.turn);
        let (link, run) = after
            .into_iter()
            .chain(before)
            .find_map(|(&link, runs)| Some((link, runs.iter().find_map(|run| running.gaps(run).next())?)))?;
        let seqs = run.start..run.end.min(run.start + most(batch_bytes));
        (self.turn, self.tickets) = (Some(link), self.tickets + 1);
        self.running.insert(self.tickets, seqs.clone());
        Some(Read { ticket: self.tickets, seqs })
    }

    /// A read has ended, having `given` these numbers and reached the `end`. What follows a short read is read again.
    pub fn end(&mut self, ticket: u64, given: &RangeSet<Seq>, end: Option<Seq>, now: Time) {
        self.progressed = now;
        if let Some(asked) = self.running.remove(&ticket) {
            let read = asked.start..end.filter(|&end| end > asked.start).unwrap_or(asked.end).min(asked.end);
            self.failed.extend(given.gaps(&read).map(|gap| (gap, now + STALL)));
        }
    }

    /// When the holes that wait had better be filled elsewhere.
    pub fn stalls_at(&self) -> Option<Time> {
        (!self.running.is_empty() && !self.waiting.is_empty()).then(|| self.progressed + STALL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_take_turns_at_the_disk_and_each_is_read_for_in_its_own_order() {
        let waiting = [(LinkId(0), vec![900..902, 20..21]), (LinkId(1), vec![500..501, 30..31])];
        let mut reads = Reads { waiting: waiting.into(), ..Reads::default() };
        let order = std::iter::from_fn(|| {
            let Read { ticket, seqs } = reads.next(48_000)?;
            reads.end(ticket, &RangeSet::from([seqs.clone()]), Some(seqs.end), Time(5));
            reads.waiting.values_mut().for_each(|runs| runs.retain(|run| *run != seqs));
            Some(seqs)
        });
        assert_eq!(Vec::from_iter(order), [900..902, 500..501, 20..21, 30..31]);
    }
}
