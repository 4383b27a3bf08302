//! Verified generations in memory, for those who have yet to read them.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_wire::{Generation, Seq, Time};

use crate::routes::Routes;

/// A generation's share of a usual header, and of indexes.
const OVERHEAD: usize = 512;

/// The memory for the newest batches, which nobody is yet known to lack. By default, that is a third of a second at
/// the full rate.
pub(crate) fn newest_bytes(routes: &Routes) -> usize {
    routes.store_bytes() / 16
}

/// The memory that holding a generation takes.
pub(crate) fn weight(len: usize) -> usize {
    len + OVERHEAD
}

/// A position, and how many batches from there on are its share of a store.
pub(crate) type Reader = (Seq, u64);

/// What is kept of one generation.
pub(crate) trait Stored {
    fn seqs(&self) -> Range<Seq>;
    fn bytes(&self) -> usize;
    /// Whether it fills a gap.
    fn is_whole(&self) -> bool {
        true
    }
}

impl Stored for Generation {
    fn seqs(&self) -> Range<Seq> {
        Generation::seqs(self)
    }

    /// Any subscriber may ask for headers, and the generation then keeps its hash tree.
    fn bytes(&self) -> usize {
        bytes_as_sent(self) + self.tree_bytes()
    }
}

/// A generation's bytes, and its share of a header that addressees have swollen. That is held as signed, and as read.
pub(crate) fn bytes_as_sent(generation: &Generation) -> usize {
    let header = generation.header();
    let entry = header.signed().size() / header.generations.len();
    generation.payload().len() + 2 * entry.saturating_sub(OVERHEAD / 2)
}

/// One stream's generations, each with the time at which it came. No two overlap.
pub(crate) struct Store<T = Generation> {
    /// By their last batch's number.
    generations: BTreeMap<Seq, (T, Time)>,
    /// The numbers of those that are whole.
    held: RangeSet<Seq>,
    batches: u64,
    weight: usize,
}

impl<T> Default for Store<T> {
    fn default() -> Self {
        Self { generations: BTreeMap::new(), held: RangeSet::new(), batches: 0, weight: 0 }
    }
}

impl<T: Stored> Store<T> {
    pub fn get_mut(&mut self, seq: Seq) -> Option<&mut T> {
        self.generations
            .range_mut(seq..)
            .next()
            .map(|(_, (held, _))| held)
            .filter(|held| held.seqs().start <= seq)
    }

    /// The generation that has this batch.
    pub fn get(&self, seq: Seq) -> Option<&T> {
        self.next_from(seq).filter(|held| held.seqs().start <= seq)
    }

    fn next_from(&self, seq: Seq) -> Option<&T> {
        self.generations.range(seq..).next().map(|(_, (held, _))| held)
    }

    /// The lowest number held from `seq` on.
    pub fn first_from(&self, seq: Seq) -> Option<Seq> {
        self.next_from(seq).map(|held| held.seqs().start.max(seq))
    }

    /// The runs of these numbers that it lacks.
    pub fn gaps(&self, mut seqs: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        std::iter::from_fn(move || {
            let gap = self.held.gaps(Some(&seqs).filter(|seqs| !seqs.is_empty())?).next()?;
            seqs.start = gap.end;
            Some(gap)
        })
    }

    /// The lowest of these numbers that it holds whole.
    pub fn first_whole(&self, seqs: Range<Seq>) -> Option<Seq> {
        Some(self.held.overlapping(&seqs).next()?.start.max(seqs.start))
    }

    /// Takes out the lowest generation that has any of these numbers.
    pub fn take_within(&mut self, seqs: &Range<Seq>) -> Option<T> {
        let found = self.next_from(seqs.start).map(T::seqs).filter(|found| found.start < seqs.end)?;
        self.remove(found.end - 1)
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// How many batches fit in `budget`, if they are of the declared length or like those that it holds.
    pub fn room(&self, budget: usize, declared: usize) -> u64 {
        (budget / weight(declared).max(self.weight / self.batches.max(1) as usize)) as u64
    }

    /// It replaces whatever has any of its numbers.
    pub fn insert(&mut self, generation: T, now: Time) {
        let seqs = generation.seqs();
        while self.take_within(&seqs).is_some() {}
        (self.weight, self.batches) =
            (self.weight + weight(generation.bytes()), self.batches + (seqs.end - seqs.start));
        self.held.extend(generation.is_whole().then_some(seqs.clone()));
        self.generations.insert(seqs.end - 1, (generation, now));
    }

    fn remove(&mut self, last: Seq) -> Option<T> {
        let (generation, _) = self.generations.remove(&last)?;
        let seqs = generation.seqs();
        (self.weight, self.batches) =
            (self.weight - weight(generation.bytes()), self.batches - (seqs.end - seqs.start));
        self.held.remove(seqs);
        Some(generation)
    }

    /// Drops the generations that are `unwanted`.
    pub fn drop_if(&mut self, unwanted: impl Fn(&T) -> bool) {
        let lasts = self.generations.iter().filter(|(_, (held, _))| unwanted(held)).map(|(&last, _)| last);
        Vec::from_iter(lasts).into_iter().for_each(|last| _ = self.remove(last));
    }

    /// Drops generations that end below `seq`, from the lowest on, that have been held for at least `time`.
    pub fn drop_below(&mut self, seq: Seq, time: Duration, now: Time) {
        while let Some((&last, _)) =
            self.generations.first_key_value().filter(|&(&last, &(_, came))| last < seq && came + time <= now)
        {
            self.remove(last);
        }
    }

    /// Whether it holds a generation that lies behind all of these readers.
    pub fn has_passed(&self, readers: &[Reader]) -> bool {
        let lowest = self.generations.keys().next();
        lowest.is_some_and(|&last| readers.first().is_none_or(|&(position, _)| last < position))
    }

    /// Drops the generation that is furthest beyond the readers' shares. They must be sorted.
    pub fn evict(&mut self, readers: &[Reader]) -> Option<Range<Seq>> {
        let (ends, mut shared_to) =
            (readers.iter().skip(1).map(|&(position, _)| position).chain([Seq::MAX]), 0);
        let furthest = readers.iter().zip(ends).filter_map(|(&(position, share), end)| {
            shared_to = position.saturating_add(share).max(shared_to);
            let (&last, (held, _)) = self.generations.range(position..end).next_back()?;
            Some((i128::from(held.seqs().start) - i128::from(shared_to), last))
        });
        let last =
            if self.has_passed(readers) { *self.generations.keys().next()? } else { furthest.max()?.1 };
        self.remove(last).map(|generation| generation.seqs())
    }
}
