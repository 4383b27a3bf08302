//! The requests that wait for a keeper's disk.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use rankcast_topology::LinkId;
use rankcast_wire::{Seq, Time};

use crate::fetch::Asked;

/// A disk that has ended no read for this long is done without until it does. That is a third of a request's life.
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

/// The batches that wait for the disk. Links take turns, and each one's longest wait ends first.
#[derive(Default)]
pub(super) struct Reads {
    /// Each with the time at which it came, and at which an answer ceases to be of use.
    waiting: BTreeMap<LinkId, BTreeMap<Seq, (Time, Time)>>,
    running: BTreeMap<u64, Range<Seq>>,
    tickets: u64,
    turn: Option<LinkId>,
    /// When a read last ended, or the disk was last idle.
    progressed: Time,
}

impl Reads {
    /// Queues a request, unless its link has `most` already.
    pub fn add(&mut self, Asked { link, key, until }: Asked<Seq>, most: usize, now: Time) -> bool {
        if self.running.is_empty() {
            self.progressed = now;
        }
        let waiting = self.waiting.entry(link).or_default();
        let fits = waiting.len() < most;
        waiting.extend(fits.then_some((key, (now, until))));
        fits
    }

    /// Renews or cancels a request. Returns whether it still waits here.
    pub fn renew(&mut self, Asked { link, key, until }: Asked<Seq>, now: Time) -> bool {
        let waiting = self.waiting.entry(link).or_default();
        let came = waiting.remove(&key).filter(|_| now < until);
        waiting.extend(came.map(|(came, _)| (key, (came, until))));
        came.is_some()
    }

    /// A link came up or went down, which ends its requests.
    pub fn link(&mut self, link: LinkId) {
        self.waiting.remove(&link);
    }

    /// The next read, of batches that are declared to be so long.
    pub fn next(&mut self, batch_bytes: usize) -> Option<Read> {
        let most = (READ_BYTES / batch_bytes).clamp(*READ_BATCHES.start(), *READ_BATCHES.end()) as u64;
        if self.running.len() >= MAX_READS {
            return None;
        }
        let unread = |seq: &Seq| !self.running.values().any(|seqs| seqs.contains(seq));
        let (before, after): (Vec<_>, Vec<_>) =
            self.waiting.iter().partition(|&(&link, _)| Some(link) <= self.turn);
        let (link, seqs) = after.into_iter().chain(before).find_map(|(&link, seqs)| {
            let (&first, _) = seqs.iter().filter(|(seq, _)| unread(seq)).min_by_key(|(_, (came, _))| came)?;
            let seqs = seqs.range(first + 1..).map(|(&seq, _)| seq).filter(unread);
            let run = seqs.zip(first + 1..first + most).take_while(|(seq, next)| seq == next).count();
            Some((link, first..first + 1 + run as u64))
        })?;
        self.turn = Some(link);
        self.tickets += 1;
        self.running.insert(self.tickets, seqs.clone());
        Some(Read { ticket: self.tickets, seqs })
    }

    /// A read has ended. Returns what it was for.
    pub fn end(&mut self, ticket: u64, now: Time) -> Option<Range<Seq>> {
        self.progressed = now;
        self.running.remove(&ticket)
    }

    /// Removes the requests for these numbers, and returns them.
    pub fn settle(&mut self, seqs: Range<Seq>) -> Vec<Asked<Seq>> {
        let mut settled = Vec::new();
        self.waiting.retain(|&link, waiting| {
            let taken = waiting.extract_if(seqs.clone(), |_, _| true);
            settled.extend(taken.map(|(key, (_, until))| Asked { link, key, until }));
            !waiting.is_empty()
        });
        settled
    }

    /// When the requests that wait had better be met elsewhere.
    pub fn stalls_at(&self) -> Option<Time> {
        let waits = !self.running.is_empty() && self.waiting.values().any(|seqs| !seqs.is_empty());
        waits.then(|| self.progressed + STALL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_for_old_batches_do_not_overtake_one_that_waits_for_a_busy_disk() {
        let mut reads = Reads::default();
        for (key, at) in [(10, 1), (900, 2), (901, 2), (20, 3), (30, 4)] {
            assert!(reads.add(Asked { link: LinkId(0), key, until: Time::NEVER }, 8, Time(at)));
        }
        let order = std::iter::from_fn(|| {
            let ticket = reads.next(48_000)?.ticket;
            reads.end(ticket, Time(5)).inspect(|seqs| drop(reads.settle(seqs.clone())))
        });
        assert_eq!(Vec::from_iter(order), [10..11, 900..902, 20..21, 30..31]);
    }
}
