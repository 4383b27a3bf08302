//! What this receiver has handed to a consumer. A position alone would pass gaps, and batches that were read elsewhere,
//! off as taken.

use rankcast_wire::{
    History, Seq,
    receipt::{Receipt, Run},
};

/// A consumer's receipt reaches back over three gaps.
const MAX_RUNS: usize = 4;

/// What a subscription has sent of one stream, since it last said.
#[derive(Debug, Default)]
pub struct Sent {
    /// The position after it.
    pub next: Seq,
    /// The batches among it.
    pub runs: Vec<Run>,
    /// The last of them that is a piece of a file.
    pub last_piece: Option<Seq>,
}

impl Sent {
    /// Adds the next batches, which may have been for others.
    pub fn add(&mut self, seqs: std::ops::Range<Seq>, history: History) {
        let first =
            self.runs.pop_if(|last| last.seqs.end == seqs.start).map_or(seqs.start, |last| last.seqs.start);
        self.next = seqs.end;
        self.runs.push(Run { seqs: first..self.next, history });
    }
}

/// One consumer's, in one stream.
#[derive(Default)]
pub(super) struct Handed {
    runs: Vec<Run>,
    /// The number after the last batch or gap.
    next: Seq,
    /// The latest numbers, among which there was no piece of a file.
    plain: std::ops::Range<Seq>,
}

impl Handed {
    /// As far as an earlier run of the node has shown it.
    pub fn restore(taken: &Receipt) -> Self {
        Self { runs: taken.runs.clone(), next: taken.next, plain: 0..0 }
    }

    /// Whether the batch is known to be no piece of a file.
    pub fn is_plain(&self, seq: Seq) -> bool {
        self.plain.contains(&seq)
    }

    pub fn add(&mut self, sent: Sent) {
        self.plain = sent.last_piece.map_or(self.plain.start, |seq| seq + 1)..sent.next;
        self.next = sent.next;
        sent.runs.into_iter().for_each(|run| self.add_run(run));
    }

    /// A subscription begins at `next`. What earlier ones were handed from there on may now come as a gap.
    pub fn rewind(&mut self, next: Seq, history: History) {
        self.plain = next..next;
        self.runs.retain(|run| run.seqs.start < next);
        if let Some(last) = self.runs.last_mut().filter(|last| last.seqs.end > next) {
            (last.seqs.end, last.history) = (next, history);
        }
    }

    fn add_run(&mut self, mut run: Run) {
        self.runs.retain(|earlier| earlier.seqs.start < run.seqs.start);
        if let Some(joined) = self.runs.pop_if(|last| last.seqs.end >= run.seqs.start) {
            run.seqs.start = joined.seqs.start;
        }
        self.runs.push(run);
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
    }

    /// What an acknowledgement of all below `next` shows to be taken, unless the consumer got there at another receiver.
    pub fn acknowledge(&mut self, next: Seq) -> Option<Receipt> {
        if next > self.next {
            self.runs.clear();
        }
        let runs = Vec::from_iter(self.runs.iter().filter(|run| run.seqs.start < next).cloned());
        (!runs.is_empty()).then_some(Receipt { runs, next })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn handed(runs: &[(Seq, Seq)]) -> Handed {
        let mut handed = Handed::default();
        runs.iter().for_each(|&(first, next)| handed.add(sent(first..next)));
        handed
    }

    fn sent(seqs: std::ops::Range<Seq>) -> Sent {
        let mut sent = Sent::default();
        seqs.for_each(|seq| sent.add(seq..seq + 1, seq));
        sent
    }

    fn taken(handed: &mut Handed, next: Seq) -> Vec<Seq> {
        let receipt = handed.acknowledge(next).unwrap_or_default();
        (1..20).filter(|&seq| receipt.covers(seq)).collect()
    }

    #[test]
    fn only_what_was_both_handed_over_and_acknowledged_is_taken() {
        assert_eq!(taken(&mut handed(&[(2, 3), (3, 4), (6, 9)]), 8), [2, 3, 6, 7]);
    }

    #[test]
    fn what_a_killed_consumer_left_unread_until_it_expired_is_not_taken() {
        let handed = &mut handed(&[(2, 9)]);
        handed.rewind(4, 3);
        handed.add(sent(7..9));
        assert_eq!(taken(handed, 9), [2, 3, 7, 8]);
    }

    #[test]
    fn a_position_that_was_reached_elsewhere_shows_nothing_here() {
        let handed = &mut handed(&[(2, 5)]);
        assert_eq!(taken(handed, 9), [0; 0]);
        handed.add(sent(9..10));
        assert_eq!(taken(handed, 10), [9]);
    }
}
