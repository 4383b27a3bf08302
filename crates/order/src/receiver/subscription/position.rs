//! A subscription's place in the stream, and what its client has been told of the way there.

use std::ops::Range;

use rangemap::RangeSet;
use rankcast_wire::{History, Seq, conflict, hashed_history};

use crate::receiver::losses::Owed;

/// How many of its gaps it tells apart. A timely subscriber that lags gets about one a second.
const MAX_SKIPPED: usize = 1024;

#[derive(Default)]
pub(in crate::receiver) struct Position {
    /// The next number to deliver.
    pub next: Seq,
    /// The log's up to there, or only its branch, or 0, until a batch or a head has shown it.
    pub(super) history: History,
    /// Whether its client has yet to be told that nothing before `next` is vouched for.
    pub(super) unvouched: bool,
    /// The batches from here to `next` were for others, and its client has yet to be told.
    pub(super) passed: Option<Seq>,
    /// Which of the batches that expire before it has them are the receiver's loss.
    pub owed: Owed,
    /// Whether the stream has given numbers below `next` to other batches than its client got.
    pub forked: bool,
    /// The batches that it was given a gap for.
    pub skipped: RangeSet<Seq>,
    /// Where it began, and whether that was at a position which its client gave.
    pub began: Seq,
    pub is_resumed: bool,
}

impl Position {
    pub fn new(next: Seq, history: History) -> Self {
        Self { next, history, began: next, ..Self::default() }
    }

    /// Takes the log's history up to `next`.
    pub fn compare(&mut self, history: History) {
        self.forked |= conflict(history, self.history);
        if hashed_history(self.history) == 0 && history != 0 && !self.forked {
            self.history = history;
        }
    }

    pub(super) fn note_skipped(&mut self, seqs: Range<Seq>) {
        self.skipped.insert(seqs);
        // Joining the oldest two can only hold a receipt back.
        let first = self.skipped.first().filter(|_| self.skipped.len() > MAX_SKIPPED).cloned();
        if let Some((first, second)) = first.zip(self.skipped.iter().nth(1).cloned()) {
            self.skipped.insert(first.start..second.end);
        }
    }
}
