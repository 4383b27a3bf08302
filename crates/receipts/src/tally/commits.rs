//! The histories by which a writer tells a receipt for its own batches from one for others of the same numbers.

use std::collections::VecDeque;

use rankcast_wire::{History, Seq, Time, receipt::Run};

/// Nine minutes of a full stream's flights, in 1.5 MB.
const MAX_FLIGHTS: usize = 1 << 16;

struct Commit {
    /// The log's end after it.
    next: Seq,
    history: History,
    at: Time,
}

/// Never empty. The first stands for all that came before it too.
pub(super) struct Commits(VecDeque<Commit>);

impl Commits {
    pub fn new(next: Seq, history: History, at: Time) -> Self {
        Self([Commit { next, history, at }].into())
    }

    pub fn push(&mut self, next: Seq, history: History, at: Time) {
        if next > self.next() {
            self.0.drain(..usize::from(self.0.len() == MAX_FLIGHTS));
            self.0.push_back(Commit { next, history, at });
        }
    }

    pub fn next(&self) -> Seq {
        self.0[self.0.len() - 1].next
    }

    /// See [`Query::anchor`](crate::message::Query::anchor).
    pub fn anchor(&self) -> Seq {
        self.0[0].next
    }

    /// Whether a run is of this log. A void changes no history, so one that ends where the anchor's void starts is.
    pub fn vouches_for(&self, run: &Run) -> bool {
        !run.seqs.is_empty()
            && run.history != 0
            && self.of(run.seqs.end - 1).is_some_and(|it| it.history == run.history)
    }

    /// When a batch was committed, at the latest.
    pub fn time_of(&self, seq: Seq) -> Time {
        self.of(seq).map_or(Time::NEVER, |commit| commit.at)
    }

    fn of(&self, seq: Seq) -> Option<&Commit> {
        self.0.get(self.0.partition_point(|commit| commit.next <= seq))
    }
}
