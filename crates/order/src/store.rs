//! Verified batches in memory, for those who have yet to read them.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_wire::{Batch, Seq, Time};

use crate::routes::Routes;

/// The memory for the newest batches, which nobody is yet known to lack. By default, that is a third of a second at
/// the full rate.
pub(crate) fn newest_bytes(routes: &Routes) -> usize {
    routes.store_bytes() / 16
}

/// The memory that holding a batch takes, with its share of the header and of indexes.
pub(crate) fn weight(len: usize) -> usize {
    len + 512
}

/// A position, and how many batches from there on are its share of a store.
pub(crate) type Reader = (Seq, u64);

/// What is kept of one batch.
pub(crate) trait Stored {
    fn seq(&self) -> Seq;
    fn bytes(&self) -> usize;
}

impl Stored for Batch {
    fn seq(&self) -> Seq {
        Batch::seq(self)
    }

    fn bytes(&self) -> usize {
        self.payload().len()
    }
}

/// One stream's batches, each with the time at which it came.
pub(crate) struct Store<T = Batch> {
    batches: BTreeMap<Seq, (T, Time)>,
    held: RangeSet<Seq>,
    weight: usize,
}

impl<T> Default for Store<T> {
    fn default() -> Self {
        Self { batches: BTreeMap::new(), held: RangeSet::new(), weight: 0 }
    }
}

impl<T: Stored> Store<T> {
    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut T> {
        self.batches.get_mut(&seq).map(|(batch, _)| batch)
    }

    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.batches.get(&seq).map(|(batch, _)| batch)
    }

    /// The lowest number held from `seq` on.
    pub fn first_from(&self, seq: Seq) -> Option<Seq> {
        self.batches.range(seq..).next().map(|(&seq, _)| seq)
    }

    /// The runs of these numbers that it lacks.
    pub fn gaps(&self, seqs: &Range<Seq>) -> Vec<Range<Seq>> {
        if seqs.is_empty() { Vec::new() } else { self.held.gaps(seqs).collect() }
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// How many batches fit in `budget`, if they are of the declared length or like those that it holds.
    pub fn room(&self, budget: usize, declared: usize) -> u64 {
        (budget / weight(declared).max(self.weight / self.batches.len().max(1))) as u64
    }

    pub fn insert(&mut self, batch: T, now: Time) {
        let seq = batch.seq();
        self.weight += weight(batch.bytes());
        match self.batches.insert(seq, (batch, now)) {
            Some((replaced, _)) => self.weight -= weight(replaced.bytes()),
            None => self.held.insert(seq..seq + 1),
        }
    }

    fn remove(&mut self, seq: Seq) {
        if let Some((batch, _)) = self.batches.remove(&seq) {
            self.held.remove(seq..seq + 1);
            self.weight -= weight(batch.bytes());
        }
    }

    /// Drops the batches that are `unwanted`.
    pub fn drop_if(&mut self, unwanted: impl Fn(&T) -> bool) {
        let seqs = self.batches.iter().filter(|(_, (batch, _))| unwanted(batch)).map(|(&seq, _)| seq);
        Vec::from_iter(seqs).into_iter().for_each(|seq| self.remove(seq));
    }

    /// Drops batches below `seq`, from the lowest on, that have been held for at least `time`.
    pub fn drop_below(&mut self, seq: Seq, time: Duration, now: Time) {
        while let Some((&first, _)) =
            self.batches.first_key_value().filter(|&(&first, &(_, came))| first < seq && came + time <= now)
        {
            self.remove(first);
        }
    }

    /// Whether it holds a batch that lies behind all of these readers.
    pub fn has_passed(&self, readers: &[Reader]) -> bool {
        self.first_from(0).is_some_and(|first| readers.first().is_none_or(|&(lowest, _)| first < lowest))
    }

    /// Drops the batch that is furthest beyond the readers' shares. They must be sorted.
    pub fn evict(&mut self, readers: &[Reader]) -> Option<Seq> {
        let (ends, mut shared_to) =
            (readers.iter().skip(1).map(|&(position, _)| position).chain([Seq::MAX]), 0);
        let furthest = readers.iter().zip(ends).filter_map(|(&(position, share), end)| {
            shared_to = position.saturating_add(share).max(shared_to);
            let (&seq, _) = self.batches.range(position..end).next_back()?;
            Some((i128::from(seq) - i128::from(shared_to), seq))
        });
        let seq = if self.has_passed(readers) { self.first_from(0)? } else { furthest.max()?.1 };
        self.remove(seq);
        Some(seq)
    }
}
