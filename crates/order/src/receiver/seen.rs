//! Numbers that have been dealt with, so that each is counted once.

use std::ops::Range;

use rangemap::RangeSet;
use rankcast_wire::Seq;

/// Past this the lowest runs are forgotten, which at worst counts a batch twice.
const MAX_RUNS: usize = 4096;

#[derive(Default)]
pub(super) struct Seen(RangeSet<Seq>);

impl Seen {
    /// The lowest number from `seq` on that is not among them.
    pub fn first_unseen(&self, seq: Seq) -> Seq {
        self.0.get(&seq).map_or(seq, |run| run.end)
    }

    /// Adds some numbers, and returns how many are new.
    pub fn insert(&mut self, seqs: Range<Seq>) -> u64 {
        let new = self.0.gaps(&seqs).map(|gap| gap.end - gap.start).sum();
        self.0.insert(seqs);
        if let Some(lowest) = self.0.first().filter(|_| self.0.len() > MAX_RUNS) {
            self.0.remove(lowest.clone());
        }
        new
    }
}
