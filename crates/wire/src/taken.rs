//! What a consumer has said that it took at one receiver.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Seq,
    receipt::{Receipt, Run},
};

/// Consecutive batches that one receiver gave to a consumer's application, or that were for other receivers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// It keeps this as it grows.
    pub id: u64,
    /// The batches.
    pub run: Run,
    /// Those below this number are acknowledged.
    pub next: Seq,
    /// In order: those of them that the application did not act on.
    pub left_out: Vec<Range<Seq>>,
    /// An earlier run of the consumer may have acted on those below this number, so nothing is said of them.
    #[serde(default)]
    pub repeats_below: Seq,
}

/// Acknowledged batches that all fared alike.
#[derive(Clone, Debug)]
pub struct Span<'a> {
    /// Their numbers.
    pub seqs: Range<Seq>,
    /// If not, they were left out.
    pub is_taken: bool,
    /// Whether they were left out by a run that cannot speak for an earlier one.
    pub is_in_doubt: bool,
    run: &'a Run,
}

/// One consumer's readings of one stream, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Taken(Vec<Reading>);

#[derive(Deserialize)]
#[serde(untagged)]
enum Stored {
    Readings(Vec<Reading>),
    /// As release 0.5.0 saved it.
    Receipt(Receipt),
}

impl From<Stored> for Taken {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::Readings(readings) => Self(readings),
            Stored::Receipt(Receipt { runs, next }) => {
                let read = |run: Run| Reading {
                    id: 0,
                    next: next.min(run.seqs.end),
                    run,
                    left_out: Vec::new(),
                    repeats_below: 0,
                };
                Self(runs.into_iter().map(read).collect())
            }
        }
    }
}

impl Taken {
    /// Takes a statement, which may be a repeat or have been overtaken. Returns whether it is news.
    pub fn add(&mut self, Reading { id, run, next, mut left_out, repeats_below }: Reading) -> bool {
        let (first, next) = (run.seqs.start, next.min(run.seqs.end));
        let known =
            self.0.iter().rposition(|it| it.id == id && (it.run.seqs.start..=it.next).contains(&first));
        if next <= known.map_or(first, |at| self.0[at].next) {
            return false;
        }
        let at = known.unwrap_or_else(|| {
            self.0.push(Reading { id, run: run.clone(), next: first, left_out: Vec::new(), repeats_below });
            self.0.len() - 1
        });
        let kept = &mut self.0[at];
        kept.repeats_below = repeats_below;
        left_out.sort_unstable_by_key(|seqs| seqs.start);
        let new = left_out.into_iter().map(|seqs| seqs.start.max(kept.next)..seqs.end.min(next));
        for seqs in new.filter(|seqs| !seqs.is_empty()) {
            match kept.left_out.last_mut().filter(|last| seqs.start <= last.end) {
                Some(last) => last.end = last.end.max(seqs.end),
                None => kept.left_out.push(seqs),
            }
        }
        (kept.run.seqs.end, kept.run.history, kept.next) = (run.seqs.end, run.history, next);
        true
    }

    /// Puts in doubt what was left out from a number on, as a later run may get those batches again.
    pub fn in_doubt_from(&self, from: Seq) -> Self {
        let split = |reading: &Reading| {
            if reading.left_out.last().is_none_or(|last| last.end <= from) {
                return [Some(reading.clone()), None];
            }
            let (first, from) = (reading.run.seqs.start, from.max(reading.run.seqs.start));
            let doubted = Reading { repeats_below: Seq::MAX, ..reading.part(from..reading.next) };
            [(first < from).then(|| reading.part(first..from)), Some(doubted)]
        };
        Self(self.0.iter().flat_map(split).flatten().collect())
    }

    /// Whether any batch from this number on was left out.
    pub fn leaves_out_from(&self, from: Seq) -> bool {
        self.0.iter().filter_map(|reading| reading.left_out.last()).any(|last| from < last.end)
    }

    /// How many readings and ranges it holds.
    pub fn size(&self) -> usize {
        self.0.iter().map(|reading| 1 + reading.left_out.len()).sum()
    }

    /// Forgets the oldest batches, until its [size](Self::size) is at most `most`.
    pub fn trim(&mut self, most: usize) {
        let mut excess = self.size().saturating_sub(most);
        self.0.retain_mut(|reading| {
            let gone = excess.min(1 + reading.left_out.len());
            excess -= gone;
            let stays = gone <= reading.left_out.len();
            if stays && let Some(last) = reading.left_out.drain(..gone).next_back() {
                reading.run.seqs.start = last.end;
            }
            stays
        });
    }

    /// The batches that the application got and acknowledged, oldest first.
    pub fn acknowledged(&self) -> impl DoubleEndedIterator<Item = Range<Seq>> {
        self.0.iter().map(|reading| reading.run.seqs.start..reading.next)
    }

    /// What became of its batches, oldest first.
    pub fn spans(&self) -> impl DoubleEndedIterator<Item = Span<'_>> {
        self.0.iter().flat_map(Reading::spans).filter(|span| !span.seqs.is_empty())
    }
}

impl Reading {
    fn part(&self, Range { start, end }: Range<Seq>) -> Self {
        let left_out = self.left_out.iter().map(|seqs| seqs.start.max(start)..seqs.end.min(end));
        Self {
            run: Run { seqs: start..self.run.seqs.end, ..self.run },
            next: end,
            left_out: left_out.filter(|seqs| !seqs.is_empty()).collect(),
            ..*self
        }
    }

    fn spans(&self) -> impl DoubleEndedIterator<Item = Span<'_>> {
        let Self { run, next, left_out, repeats_below, .. } = self;
        (0..=left_out.len()).flat_map(move |at| {
            let start = left_out[..at].last().map_or(run.seqs.start, |before| before.end);
            let out = left_out.get(at).cloned().unwrap_or(*next..*next);
            [
                Span { seqs: start..out.start, is_taken: true, is_in_doubt: false, run },
                Span {
                    seqs: out.start..out.end.min(*repeats_below),
                    is_taken: false,
                    is_in_doubt: true,
                    run,
                },
                Span {
                    seqs: out.start.max(*repeats_below)..out.end,
                    is_taken: false,
                    is_in_doubt: false,
                    run,
                },
            ]
        })
    }
}

impl Span<'_> {
    /// A receipt that covers these batches alone.
    pub fn receipt(&self) -> Receipt {
        let run = Run { seqs: self.seqs.start..self.run.seqs.end, history: self.run.history };
        Receipt { runs: vec![run], next: self.seqs.end }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(id: u64, seqs: Range<Seq>, next: Seq, left_out: &[Seq]) -> Reading {
        let left_out = left_out.iter().map(|&seq| seq..seq + 1).collect();
        Reading { id, run: Run { history: seqs.end, seqs }, next, left_out, repeats_below: 0 }
    }

    /// The numbers that its receipts show as taken, and as left out.
    fn fates(taken: &Taken) -> [Vec<Seq>; 2] {
        let shows =
            |seq, is_taken| taken.spans().any(|it| it.is_taken == is_taken && it.receipt().covers(seq));
        [true, false].map(|is_taken| (1..30).filter(|&seq| shows(seq, is_taken)).collect())
    }

    #[test]
    fn statements_may_be_repeated_and_come_in_any_order() {
        let statements =
            [reading(1, 2..9, 4, &[3, 6]), reading(1, 4..9, 8, &[3, 6]), reading(2, 11..20, 13, &[11])];
        for order in [[0, 1, 2], [1, 0, 2], [2, 1, 0]] {
            let mut taken = Taken::default();
            assert!(order.iter().all(|&at| taken.add(statements[at].clone())));
            assert!(!order.iter().any(|&at| at != 1 && taken.add(statements[at].clone())));
            assert_eq!(fates(&taken), [vec![2, 4, 5, 7, 12], vec![3, 6, 11]]);
        }
    }

    #[test]
    fn what_is_forgotten_is_neither_taken_nor_left_out() {
        let mut taken = Taken::default();
        taken.add(reading(1, 1..3, 3, &[1]));
        taken.add(reading(2, 3..10, 10, &[4, 6, 8]));
        taken.trim(2);
        assert_eq!(fates(&taken), [vec![7, 9], vec![8]]);
    }
}
