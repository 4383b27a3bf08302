//! Exactly which batches a relay has lacked. An `addressed_only` receiver's own may be too few to show in any share of the
//! stream, so its charges cite some, and each relay above it looks them up here.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rankcast_wire::{Seq, Time};

/// A charge cites so many batches.
pub type Cited = [Seq; 3];

/// Beyond so many, the oldest two become one. So a link cannot have one gap forgotten by making more.
const MOST_RUNS: usize = 64;
/// Longer than a charge cites the same batches.
const MEMORY: Duration = Duration::from_secs(60);

/// Runs of numbers, each with the time from which it is overdue.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// The first number that has neither come nor been missed, while any is owed.
    next: Option<Seq>,
    runs: VecDeque<(Range<Seq>, Time)>,
}

impl Gaps {
    /// Whether it has lately lacked this batch.
    pub fn has(&self, seq: Seq, now: Time) -> bool {
        self.runs.iter().any(|(run, due)| run.contains(&seq) && (*due..*due + MEMORY).contains(&now))
    }

    pub(crate) fn add(&mut self, run: Range<Seq>, due: Time) {
        if !run.is_empty() {
            self.runs.retain(|&(_, old)| due < old + MEMORY);
            self.runs.push_back((run, due));
            self.trim();
        }
    }

    /// Expects every number below `end`, except those below `floor`, which were never sent.
    pub(crate) fn expect(&mut self, Range { start: floor, end }: Range<Seq>, due: Time) {
        let next = self.next.unwrap_or(end);
        self.add(next.max(floor)..end, due);
        self.next = Some(next.max(end));
    }

    /// Nothing more is owed until the next [`Gaps::expect`].
    pub(crate) fn release(&mut self) {
        self.next = None;
    }

    /// These came in time, and have overtaken any others from `floor` on.
    pub(crate) fn came(&mut self, floor: Seq, seqs: Range<Seq>, now: Time) {
        if let Some(next) = self.next {
            self.add(next.max(floor)..seqs.start, now);
            self.next = Some(next.max(seqs.end));
        }
        while let Some(at) =
            self.runs.iter().position(|(run, _)| run.start < seqs.end && seqs.start < run.end)
        {
            let Some((run, due)) = self.runs.remove(at) else { break };
            let rests = [seqs.end..run.end, run.start..seqs.start].into_iter();
            rests.filter(|rest| !rest.is_empty()).for_each(|rest| self.runs.insert(at, (rest, due)));
        }
        self.trim();
    }

    fn trim(&mut self) {
        if self.runs.len() > MOST_RUNS
            && let Some((oldest, _)) = self.runs.pop_front()
        {
            let run = &mut self.runs[0].0;
            *run = run.start.min(oldest.start)..run.end.max(oldest.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lacked(gaps: &Gaps, now: Time) -> Vec<Seq> {
        (0..1000).filter(|&seq| gaps.has(seq, now)).collect()
    }

    #[test]
    fn it_holds_what_was_owed_and_is_overdue() {
        let mut gaps = Gaps::default();
        gaps.expect(0..10, Time(0));
        gaps.came(0, 12..14, Time(0));
        gaps.expect(0..18, Time(5));
        gaps.came(0, 15..17, Time(1));
        assert_eq!(lacked(&gaps, Time(1)), [10, 11]);
        gaps.came(100, 101..102, Time(2));
        gaps.release();
        gaps.expect(100..200, Time(3));
        assert_eq!(lacked(&gaps, Time(5)), [10, 11, 14, 17, 100]);
        assert_eq!(lacked(&gaps, Time(5) + MEMORY), [0; 0]);
    }

    #[test]
    fn more_gaps_displace_none() {
        let mut gaps = Gaps::default();
        gaps.expect(0..0, Time(0));
        (0..500).for_each(|at| gaps.came(0, 2 * at + 1..2 * at + 2, Time(0)));
        assert!(gaps.runs.len() <= MOST_RUNS && (0..500).all(|at| gaps.has(2 * at, Time(0))));
    }
}
