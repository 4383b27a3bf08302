//! What an `addressed_only` receiver knows of each number, though it is sent only its own batches. A subscription goes past
//! a number only if the log has signed that it is another's. See journal/addressed-only.md.
//!
//! Numbers can be used twice once a log has been put back. So whatever is taken here names the [`Branch`] of its numbers and
//! of the one before them, and all is forgotten if two accounts disagree. Forgetting costs only a question.

mod questions;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, ops::Range};

use questions::Questions;
use rangemap::RangeMap;
use rankcast_wire::{Branch, Generation, History, OwnCounts, Seat, Seq, branch, conflict};

use crate::{heads::Denial, repair::overlap};

/// Past this many runs, or histories, the lower half of the numbers is forgotten.
const MAX_RUNS: usize = 4096;
/// The counts that wait for batches on their way. If they wait in vain, a denial stands in.
const MAX_UNMET: usize = 16;
/// A denial that names no branch is of no use, so it fetches this many batches, whoever they are for, and asks again.
const UNLINKED: u64 = 64;

/// What is known of a number. One with no mark is *unaccounted for*.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mark {
    /// The batch is for other receivers. Its branch is known, and so is that of the one before.
    Others,
    /// The batch may be for this receiver, which must see it.
    Open,
    /// The batch has been seen, and is for this receiver.
    Own,
}

/// How a position goes on without the batch that it has come to.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Passage {
    /// It cannot.
    Barred,
    /// Its history is not the log's.
    Forked,
    /// All is for others up to this number, where the log has this history.
    To(Seq, History),
}

#[derive(Default)]
pub(super) struct Accounts {
    /// The receiver's seat in this topology, and in the last one that gave it another. The writer may hold either.
    seats: [Option<Seat>; 2],
    marks: RangeMap<Seq, Mark>,
    branches: RangeMap<Seq, Branch>,
    /// The log's history up to some numbers. Positions stop only at those, so that each has one.
    histories: BTreeMap<Seq, History>,
    /// Runs, each with how many own batches it holds, of which fewer have been seen.
    unmet: Vec<(Range<Seq>, u64)>,
    /// The lowest number of which more has been learnt since [`Self::take_news`].
    news: Option<Seq>,
    /// A number up to which one branch has had two histories, as when a writer's memory was put back. Positions from there on
    /// may be of either, and their branch cannot tell.
    pub fork: Option<Seq>,
    /// Nothing below this number needs a question, unless a subscription comes to it.
    pub surveyed: Seq,
    pub questions: Questions,
}

impl Accounts {
    pub fn set_seat(&mut self, seat: Seat) {
        if self.seats[0] != Some(seat) {
            self.seats = [Some(seat), self.seats[0]];
        }
    }

    /// Takes a generation with a mark for each of its batches.
    pub fn generation(&mut self, generation: &Generation, marks: &RangeMap<Seq, Mark>) {
        self.seen(generation.seqs(), [generation.follows(), generation.history()], marks);
        if let Some(counts) = &generation.header().counts {
            self.counts(counts, generation.header().seqs().end, generation.history());
        }
    }

    fn seen(&mut self, seqs: Range<Seq>, histories: [History; 2], marks: &RangeMap<Seq, Mark>) {
        if marks.iter().any(|(run, &mark)| mark == Mark::Own && self.count(run, Mark::Others) > 0) {
            self.forget();
        }
        let is_linked = self.link(&seqs, histories);
        for (run, &mark) in marks.iter() {
            self.mark(run.clone(), if mark == Mark::Others && !is_linked { Mark::Open } else { mark });
        }
        // An own batch that comes late may complete earlier counts.
        let late = Vec::from_iter(self.unmet.extract_if(.., |(run, _)| !overlap(run, &seqs).is_empty()));
        late.into_iter().for_each(|(run, count)| self.meet(run, count));
    }

    /// Takes a writer's counts up to `end`, where the log has this history.
    pub fn counts(&mut self, counts: &OwnCounts, end: Seq, history: History) {
        let count = self.seats.iter().flatten().find_map(|&seat| counts.of(seat));
        if let Some(count) = count.filter(|_| counts.from < end) {
            self.counted(counts.from..end, [counts.follows, history], count);
        }
    }

    fn counted(&mut self, seqs: Range<Seq>, histories: [History; 2], count: u64) {
        if self.link(&seqs, histories) {
            self.meet(seqs, count);
        }
    }

    /// Once it has seen as many own batches as a run holds, all other numbers there are others'.
    fn meet(&mut self, seqs: Range<Seq>, count: u64) {
        if self.count(&seqs, Mark::Own) == count {
            return self.mark(seqs, Mark::Others);
        } else if seqs.end - seqs.start - self.count(&seqs, Mark::Others) == count {
            // Every number that is left is an own batch, so no keeper need say which are.
            self.mark(seqs.clone(), Mark::Open);
        }
        if self.unmet.len() == MAX_UNMET {
            // The first reaches furthest back, and the last furthest ahead.
            self.unmet.remove(MAX_UNMET / 2);
        }
        self.unmet.push((seqs, count));
    }

    /// How many of some numbers have a mark.
    fn count(&self, seqs: &Range<Seq>, mark: Mark) -> u64 {
        let runs = self.marks.overlapping(seqs).filter(|&(_, &known)| known == mark);
        runs.map(|(run, _)| crate::repair::count(&overlap(run, seqs))).sum()
    }

    /// Takes a denial for this receiver.
    pub fn denial(&mut self, denial: &Denial) {
        let seqs = denial.question.first..denial.end;
        let runs = denial.runs.iter().map(|run| overlap(run, &seqs)).filter(|run| !run.is_empty());
        if runs.clone().any(|run| self.count(&run, Mark::Own) > 0) {
            self.forget();
        }
        let histories = [denial.history, denial.reaches];
        let is_linked = self.link_branches(&seqs, [denial.follows, denial.reaches_branch], histories);
        if denial.reaches_branch.is_none() {
            return self.mark(seqs.start..seqs.end.min(seqs.start + UNLINKED), Mark::Open);
        }
        // With no branch before it, only the first batch itself can show what it follows.
        let linked = seqs.start + u64::from(!is_linked)..seqs.end;
        runs.for_each(|run| self.mark(overlap(&run, &linked), Mark::Others));
        self.mark(seqs, Mark::Open);
    }

    /// Takes the log's history up to `next`, unless the accounts are of another.
    pub fn history(&mut self, next: Seq, history: History) {
        if history != 0 && !self.disagrees(next, history) && self.histories.insert(next, history).is_none() {
            self.note_news(next - 1);
        }
    }

    /// The log's history up to `next`, if that is known.
    pub fn history_at(&self, next: Seq) -> Option<History> {
        self.histories.get(&next).copied()
    }

    /// The branch of that history, which is known for more numbers.
    pub fn branch_before(&self, next: Seq) -> Option<Branch> {
        self.branches.get(&next.saturating_sub(1)).copied()
    }

    /// Whether the accounts are of a log that had another history up to `next`.
    pub fn disagrees(&self, next: Seq, history: History) -> bool {
        history != 0 && self.branch_before(next).is_some_and(|known| known != branch(history))
            || self.histories.get(&next).is_some_and(|&known| conflict(known, history))
    }

    /// Takes the histories before and after some numbers that one writer gave. Returns whether both are known.
    fn link(&mut self, seqs: &Range<Seq>, histories: [History; 2]) -> bool {
        self.link_branches(seqs, histories.map(|it| (it != 0).then(|| branch(it))), histories)
    }

    fn link_branches(
        &mut self,
        seqs: &Range<Seq>,
        [before, own]: [Option<Branch>; 2],
        [follows, reaches]: [History; 2],
    ) -> bool {
        let runs = [(seqs.start.saturating_sub(1)..seqs.start, before), (seqs.clone(), own)];
        let runs = runs.into_iter().filter_map(|(run, it)| Some((run, it?))).filter(|it| !it.0.is_empty());
        let ends = [(seqs.start, follows), (seqs.end, reaches)];
        let is_fork = |&(next, history): &(Seq, History)| {
            self.history_at(next)
                .is_some_and(|known| conflict(known, history) && branch(known) == branch(history))
        };
        self.fork = ends.into_iter().filter(is_fork).map(|(next, _)| next).chain(self.fork).min();
        // A keeper whose history has lost may have given those.
        let is_stray = |(run, it): (Range<Seq>, Branch)| {
            self.histories.range(run.start + 1..=run.end).any(|(_, &known)| branch(known) != it)
        };
        let is_new = |(run, _): &(Range<Seq>, Branch)| self.branches.gaps(run).next().is_some();
        if runs.clone().any(|(run, it)| self.branches.overlapping(run).any(|(_, &known)| known != it))
            || runs.clone().filter(is_new).any(is_stray)
            || ends.iter().any(|&(next, history)| self.disagrees(next, history))
        {
            self.forget();
        }
        self.branches.extend(runs);
        ends.into_iter().for_each(|(next, history)| self.history(next, history));
        own.is_some() && (before.is_some() || seqs.start == 1)
    }

    /// What has been seen outranks a signed word, and that outranks a doubt.
    fn mark(&mut self, seqs: Range<Seq>, mark: Mark) {
        if seqs.is_empty() {
            return;
        }
        let weaker =
            self.marks.overlapping(&seqs).filter(|&(_, &known)| known == Mark::Open && mark != known);
        for run in Vec::from_iter(weaker.map(|(run, _)| overlap(run, &seqs)).chain(self.marks.gaps(&seqs))) {
            self.note_news(run.start);
            self.marks.insert(run, mark);
        }
    }

    fn note_news(&mut self, seq: Seq) {
        self.news = Some(self.news.map_or(seq, |news| news.min(seq)));
    }

    /// The lowest number of which more has been learnt since the last call.
    pub fn take_news(&mut self) -> Option<Seq> {
        self.news.take()
    }

    /// Keeps its memory within bounds. Call it between inputs.
    pub fn prune(&mut self) {
        let middles = [
            middle(self.marks.len(), self.marks.iter().map(|(run, _)| run.start)),
            middle(self.branches.len(), self.branches.iter().map(|(run, _)| run.end)),
            middle(self.histories.len(), self.histories.keys().copied()),
        ];
        if let Some(middle) = middles.into_iter().flatten().max() {
            self.marks.remove(0..middle);
            self.branches.remove(0..middle - 1);
            self.histories = self.histories.split_off(&middle);
            self.unmet.retain(|(seqs, _)| seqs.start >= middle);
        }
    }

    pub fn forget(&mut self) {
        (self.marks, self.branches, self.histories, self.unmet) = Default::default();
    }

    /// The runs of others' batches that end after `seq`.
    pub fn others_from(&self, seq: Seq) -> impl Iterator<Item = &Range<Seq>> {
        self.marks.overlapping(seq..Seq::MAX).filter(|&(_, &mark)| mark == Mark::Others).map(|(run, _)| run)
    }

    /// The end of the run of others' batches that holds `seq`.
    pub fn end_of_others(&self, seq: Seq) -> Option<Seq> {
        self.marks.get_key_value(&seq).filter(|&(_, &mark)| mark == Mark::Others).map(|(run, _)| run.end)
    }

    /// The runs of `seqs` that are not known to be for others, each with whether it is accounted for.
    pub fn unpassed(&self, seqs: Range<Seq>) -> impl Iterator<Item = (Range<Seq>, bool)> {
        let mut next = seqs.start;
        std::iter::from_fn(move || {
            let start = Some(self.end_of_others(next).unwrap_or(next)).filter(|&start| start < seqs.end)?;
            let marked = self.marks.overlapping(start..seqs.end).next().map(|(run, _)| run);
            let is_accounted = marked.is_some_and(|run| run.start <= start);
            next =
                marked.map_or(seqs.end, |run| if is_accounted { run.end } else { run.start }).min(seqs.end);
            Some((start..next, is_accounted))
        })
    }

    /// How a position with this history, or with 0 for none, goes on over others' batches, to no further than `limit`.
    pub fn pass(&self, (next, history): (Seq, History), limit: Seq) -> Passage {
        let Some(end) = self.end_of_others(next).filter(|_| next < limit) else { return Passage::Barred };
        if self.disagrees(next, history) {
            return Passage::Forked;
        }
        let last = self.histories.range(next + 1..=end.min(limit)).next_back();
        last.map_or(Passage::Barred, |(&next, &history)| Passage::To(next, history))
    }
}

/// The middle one of some rising numbers, if they are too many.
fn middle(len: usize, mut seqs: impl Iterator<Item = Seq>) -> Option<Seq> {
    (len > MAX_RUNS).then(|| seqs.nth(len / 2))?
}
