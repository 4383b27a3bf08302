//! The batches that a receiver has verified, as runs.

use std::{collections::BTreeMap, ops::Range};

use rankcast_wire::{Epoch, Extent, Generation, History, Seq, receipt::Run};
use serde::{Deserialize, Serialize};

/// Past this the lowest are forgotten, and fetched again if somebody asks.
const MAX_RUNS: usize = 4096;

/// What a receipt needs to know of a verified generation.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    seq: Seq,
    run: Chain,
}

impl From<&Generation> for Arrival {
    fn from(batch: &Generation) -> Self {
        let (seq, epoch) = (batch.seq(), batch.header().epoch);
        Self {
            seq,
            run: Chain { end: batch.seqs().end, follows: batch.follows(), history: batch.history(), epoch },
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Chain {
    end: Seq,
    /// The history before its first batch.
    follows: History,
    /// Its last batch's history and epoch.
    history: History,
    epoch: Epoch,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Received {
    /// By their first numbers.
    runs: BTreeMap<Seq, Chain>,
    /// Below this number it has had two batches of one number.
    forked_below: Seq,
}

impl Received {
    /// Returns its numbers, if it is new.
    pub fn insert(&mut self, Arrival { seq, mut run }: Arrival) -> Option<Range<Seq>> {
        let seqs = seq..run.end;
        let mut before = self.runs.range(..=seq).next_back().map(|(&first, &before)| (first, before));
        if let Some((first, holder)) = before.take_if(|(_, before)| seq < before.end) {
            // Epochs only rise along one history, so a later one here has used the number again.
            if run.epoch <= holder.epoch {
                return None;
            }
            self.runs.remove(&first);
            self.forked_below = self.forked_below.max(holder.end);
        }
        // A generation comes whole, so a run that starts within it is of another history.
        let others = self.runs.extract_if(seq..run.end, |_, _| true);
        self.forked_below = others.map(|(_, other)| other.end).fold(self.forked_below, Seq::max);
        if let Some(&after) = self.runs.get(&run.end).filter(|after| after.follows == run.history) {
            self.runs.remove(&run.end);
            run = Chain { follows: run.follows, ..after };
        }
        match before.filter(|(_, before)| (before.end, before.history) == (seq, run.follows)) {
            Some((first, before)) => self.runs.insert(first, Chain { follows: before.follows, ..run }),
            None => self.runs.insert(seq, run),
        };
        if self.runs.len() > MAX_RUNS {
            self.runs.pop_first();
        }
        Some(seqs)
    }

    /// Fills its gaps from `seq` on with batches that are for others, and of no later epoch than this one. Returns whether
    /// that has joined two runs. See [`super::Responder::pass`].
    pub fn pass(&mut self, (mut seq, epoch): (Seq, Epoch), passage: impl super::Passage) -> bool {
        let mut has_joined = false;
        loop {
            let before =
                self.runs.range(..=seq).next_back().map(|(_, run)| *run).filter(|run| seq <= run.end);
            let start = before.map_or(seq, |run| run.end);
            let end = self.runs.range(start..).next().map_or(Seq::MAX, |(&first, _)| first);
            let history = before.map_or(0, |run| run.history);
            seq = match passage(start..end, history) {
                Some((seqs, [follows, reaches])) => {
                    let epoch = epoch.max(before.map_or(0, |run| run.epoch));
                    self.insert(Arrival {
                        seq: seqs.start,
                        run: Chain { end: seqs.end, follows, history: reaches, epoch },
                    });
                    has_joined |= seqs.end == end;
                    seqs.end
                }
                None if end == Seq::MAX => return has_joined,
                None => end,
            };
        }
    }

    /// The runs that start below `end`, the last first.
    pub fn runs_below(&self, end: Seq) -> impl Iterator<Item = Run> {
        self.runs.range(..end).rev().map(|(&first, run)| Run { seqs: first..run.end, history: run.history })
    }

    /// Carries a run of batches that it has handed out on to the last batch that it knows to follow them.
    pub fn prolong(&self, run: &mut Run) {
        let holder = self
            .runs_below(run.seqs.start.saturating_add(1))
            .next()
            .filter(|_| self.forked_below <= run.seqs.start);
        if let Some(Run { seqs, history }) = holder.filter(|holder| run.seqs.end < holder.seqs.end) {
            (run.seqs.end, run.history) = (seqs.end, history);
        }
    }

    /// The numbers among `seqs` that it has not had. Some of the ranges are empty.
    pub fn gaps(&self, seqs: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        let runs = self.runs.range(..seqs.end).map(|(&first, run)| first..run.end);
        runs.chain(std::iter::once(seqs.end..seqs.end))
            .scan(seqs.start, |from, run| Some(std::mem::replace(from, run.end.max(*from))..run.start))
    }

    /// The number after its last batch.
    pub fn end(&self) -> Seq {
        self.runs.last_key_value().map_or(0, |(_, run)| run.end)
    }

    /// The first number from `seq` on that the log holds and the receiver has not had, or else one past the log's end.
    pub fn first_missing(&self, mut seq: Seq, log: &Extent) -> Seq {
        seq = seq.max(log.oldest);
        let skip = |seq: Seq| {
            let run = self.runs.range(..=seq).next_back().map(|(&first, run)| first..run.end);
            run.iter().chain(&log.voids).find(|seqs| seqs.contains(&seq)).map(|seqs| seqs.end)
        };
        while let Some(end) = skip(seq) {
            seq = end;
        }
        seq
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes batches of the history that `epoch` wrote, and returns the runs' first and last numbers.
    fn take(received: &mut Received, epoch: Epoch, seqs: &[Seq]) -> Vec<(Seq, Seq)> {
        for &seq in seqs {
            let history = 100 * epoch + seq;
            received
                .insert(Arrival { seq, run: Chain { end: seq + 1, follows: history - 1, history, epoch } });
        }
        received.runs_below(Seq::MAX).map(|run| (run.seqs.start, run.seqs.end - 1)).collect()
    }

    #[test]
    fn a_run_spans_no_gap_whatever_the_order() {
        let received = &mut Received::default();
        assert_eq!(take(received, 1, &[5, 1, 2, 4, 2]), [(4, 5), (1, 2)]);
        assert_eq!(received.first_missing(1, &Extent { oldest: 1, next: 9, voids: Vec::new() }), 3);
        assert_eq!(take(received, 1, &[3]), [(1, 5)]);
    }

    #[test]
    fn a_run_is_not_prolonged_by_other_batches_of_its_numbers() {
        let prolonged = |received: &Received| {
            let mut run = Run { seqs: 1..3, history: 102 };
            received.prolong(&mut run);
            (run.seqs.end, run.history)
        };
        let received = &mut Received::default();
        take(received, 1, &[1, 2, 3, 5]);
        assert_eq!(prolonged(received), (4, 103));
        take(received, 2, &[1, 2, 3, 4]);
        assert_eq!(prolonged(received), (3, 102));
    }

    #[test]
    fn a_run_never_joins_two_histories() {
        let received = &mut Received::default();
        take(received, 1, &[1, 2, 3]);
        assert_eq!(take(received, 2, &[4, 5]), [(4, 5), (1, 3)]);
        assert_eq!(take(received, 2, &[3]), [(3, 5)]);
    }
}
