//! The batches that a receiver has seen, or been shown, to be for others. A subscription loses nothing when those expire.

use std::{collections::BTreeMap, ops::Range};

use rangemap::{RangeMap, RangeSet};
use rankcast_topology::{NodeId, StreamId, Topology};
use rankcast_wire::{Generation, History, Seat, Seq, only_branch};

use super::{
    accounts::{Accounts, Mark},
    denials::Denials,
    membership::Membership,
};
use crate::{heads::Denial, routes::Routes};

/// Past this the lowest runs are forgotten, as if the receiver had never seen them.
const MAX_RUNS: usize = 1024;

#[derive(Default)]
pub(super) struct Others {
    pub membership: Membership,
    pub denials: Denials,
    /// Those of a receiver that is `addressed_only`.
    pub accounts: Option<Box<Accounts>>,
    seqs: RangeSet<Seq>,
    /// The log's history at the end of each run.
    histories: BTreeMap<Seq, History>,
}

impl Others {
    /// A generation replaces whatever had its numbers before.
    pub fn note(&mut self, generation: &Generation, me: NodeId, topology: &Topology) {
        self.seqs.remove(generation.seqs());
        let mut last = None;
        let mut marks = RangeMap::from_iter(self.accounts.as_ref().map(|_| (generation.seqs(), Mark::Own)));
        for (seq, to) in generation.addressed() {
            let known = last.take().filter(|(same, _)| *same == to);
            let is_own = known.map_or_else(|| self.membership.is_among(&to, me, topology), |it| it.1);
            last = Some((to, is_own));
            if self.accounts.is_some() && is_own != Some(true) {
                marks.insert(seq..seq + 1, if is_own.is_some() { Mark::Others } else { Mark::Open });
            }
            if is_own == Some(false) {
                self.seqs.insert(seq..seq + 1);
                self.histories.remove(&seq);
                self.histories
                    .extend((!self.seqs.contains(&(seq + 1))).then(|| (seq + 1, generation.history())));
            }
        }
        self.accounts.iter_mut().for_each(|accounts| accounts.generation(generation, &marks));
        // A denial that this belies is from before numbers were used again.
        let is_belied = |run: &Range<Seq>| {
            let seqs = run.start.max(generation.seq())..run.end.min(generation.seqs().end);
            !seqs.is_empty() && self.seqs.gaps(&seqs).next().is_some()
        };
        if self.denials.runs().any(is_belied) {
            self.denials.forget();
        }
        while let Some(lowest) = self.seqs.first().filter(|_| self.seqs.len() > MAX_RUNS).cloned() {
            self.histories = self.histories.split_off(&(lowest.end + 1));
            self.seqs.remove(lowest);
        }
    }

    /// Takes a denial that has been verified, if it was asked for.
    pub fn take(&mut self, denial: &Denial, routes: &Routes) {
        if Some(denial.question.badge) == routes.mesh.badge(routes.node) {
            let is_for_gap = self.denials.take(denial);
            if let Some(accounts) = &mut self.accounts
                && (accounts.questions.close(denial) || is_for_gap)
            {
                accounts.denial(denial);
            }
        }
    }

    /// Keeps accounts just while a topology has the receiver take only its own batches.
    pub fn take_seat(&mut self, me: NodeId, stream: StreamId, topology: &Topology) {
        match Seat::of(topology, stream, me) {
            Some(seat) => self.accounts.get_or_insert_default().set_seat(seat),
            None => self.accounts = None,
        }
    }

    /// Forgets all if a thief may have signed some, or if ids may have meant this receiver after all.
    pub fn set_mesh(&mut self, me: NodeId, before: &Topology, topology: &Topology) {
        let doubts = |it: &Topology| {
            (it.additions.past.revoked.len(), it.doubtful_ids().filter(|it| it.0 == me).count(), it.badge(me))
        };
        if doubts(before) != doubts(topology) {
            (self.seqs, self.histories, self.accounts) = Default::default();
            self.denials.forget();
        }
        self.membership.set_mesh(me, before, topology);
    }

    /// The end of the run that holds `seq`.
    pub fn end_of_run(&self, seq: Seq) -> Option<Seq> {
        self.denials
            .runs()
            .filter(|run| run.contains(&seq))
            .chain(self.seqs.get(&seq))
            .map(|run| run.end)
            .chain(self.accounts.as_ref().and_then(|accounts| accounts.end_of_others(seq)))
            .max()
    }

    /// Where a gap from `seq` ends: at the next run, or where a keeper must be asked again.
    pub fn end_of_gap(&self, seq: Seq) -> Option<Seq> {
        let denied = self.denials.runs().filter(|run| run.start > seq);
        let counted = self.accounts.as_ref().and_then(|it| it.others_from(seq).find(|run| run.start > seq));
        let runs = denied.chain(counted).chain(self.seqs.overlapping(seq..Seq::MAX).next());
        runs.map(|run| run.start).chain(self.denials.cut_short_after(seq)).min()
    }

    /// Whether a position may pass over others' expired batches.
    pub fn let_pass(&self, next: Seq, history: History) -> bool {
        let vouches = |it: &Accounts| it.end_of_others(next).is_some() && !it.disagrees(next, history);
        self.denials.let_pass(next, history) || self.accounts.as_deref().is_some_and(vouches)
    }

    /// Whether any of some numbers may be a batch that the receiver is to be sent.
    pub fn may_be_sent(&self, seqs: Range<Seq>) -> bool {
        self.accounts.as_ref().is_none_or(|accounts| accounts.unpassed(seqs).next().is_some())
    }

    /// The log's history up to `seq`, or only its branch, or else 0.
    pub fn history_at(&self, seq: Seq) -> History {
        let accounts = self.accounts.as_deref();
        let hashed = self.histories.get(&seq).copied().or_else(|| accounts?.history_at(seq));
        let branch =
            || accounts.and_then(|it| it.branch_before(seq)).or_else(|| self.denials.branch_before(seq));
        hashed.or_else(|| branch().map(only_branch)).unwrap_or_default()
    }
}
