//! Which of a stream's numbers a search must account for, and which of those have no record.

use std::ops::Range;

use rangemap::RangeSet;
use rankcast_wire::{Seq, era_start};

use crate::historian::span;

/// A batch without a record has no time, so it may be in any span that the records on either side of it do not rule out.
#[derive(Default)]
pub(crate) struct Coverage {
    pub recorded: RangeSet<Seq>,
    /// Those that the search has handed over.
    pub taken: RangeSet<Seq>,
    /// The numbers that are known to have been given out.
    used: RangeSet<Seq>,
    /// The last number that is known to be from before the span, and the first from after it.
    before: Seq,
    after: Option<Seq>,
}

impl Coverage {
    /// Notes records of these numbers, of an era that began at `first` and with these times, in a search for the `wanted` times.
    pub fn record(&mut self, seqs: &Range<Seq>, first: Seq, walls: &Range<u64>, wanted: &Range<u64>) {
        self.recorded.insert(seqs.clone());
        self.reach(first..seqs.end);
        if walls.start < wanted.start {
            self.before = self.before.max(seqs.start);
        }
        if walls.end > wanted.end {
            self.after = Some(self.after.unwrap_or(Seq::MAX).min(seqs.end - 1));
        }
    }

    /// Notes that an era has used these numbers, from its first on.
    pub fn reach(&mut self, seqs: Range<Seq>) {
        self.used.extend(Some(seqs).filter(|seqs| !seqs.is_empty()));
    }

    /// The numbers from which an era may have gone on within the span, unknown to the monitor. Only the latest era's end
    /// `is_known`, if any.
    pub fn open_ends(&self, is_known: bool) -> impl Iterator<Item = Seq> {
        let ends = self.used.iter().rev().skip(usize::from(is_known)).map(|used| used.end);
        let unbegun = (self.used.is_empty() && !is_known).then_some(era_start(0));
        ends.chain(unbegun).filter(|end| (self.before..self.after.unwrap_or(Seq::MAX)).contains(end))
    }

    /// The `wanted` numbers that may be from within the span, and have no record.
    pub fn lacking(&self, wanted: &Range<Seq>) -> Vec<Range<Seq>> {
        // A step of a wall clock may have turned the ends round, or put batches beyond them.
        let after = self.after.unwrap_or(Seq::MAX);
        let between = self.before.min(after)..self.before.max(after);
        let within = span(self.taken.iter().cloned().chain([between])).unwrap_or_default();
        let known = &self.recorded | &self.taken;
        let owed = self.used.iter().map(|used| {
            used.start.max(within.start).max(wanted.start)..used.end.min(within.end).min(wanted.end)
        });
        owed.filter(|seqs| !seqs.is_empty()).flat_map(|seqs| Vec::from_iter(known.gaps(&seqs))).collect()
    }
}
