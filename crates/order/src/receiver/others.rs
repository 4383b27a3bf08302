//! The batches that a receiver has seen, or been shown, to be for others. A subscription loses nothing when those expire.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;
use rankcast_topology::{NodeId, Topology};
use rankcast_wire::{Generation, History, Seq};

use super::{denials::Denials, membership::Membership};

/// Past this the lowest runs are forgotten, as if the receiver had never seen them.
const MAX_RUNS: usize = 1024;

#[derive(Default)]
pub(super) struct Others {
    pub membership: Membership,
    pub denials: Denials,
    seqs: RangeSet<Seq>,
    /// The log's history at the end of each run.
    histories: BTreeMap<Seq, History>,
}

impl Others {
    /// A generation replaces whatever had its numbers before.
    pub fn note(&mut self, generation: &Generation, me: NodeId, topology: &Topology) {
        self.seqs.remove(generation.seqs());
        let mut last = None;
        for (seq, to) in generation.addressed() {
            let known = last.take().filter(|(same, _)| *same == to);
            let is_others =
                known.map_or_else(|| self.membership.is_among(&to, me, topology) == Some(false), |it| it.1);
            last = Some((to, is_others));
            if is_others {
                self.seqs.insert(seq..seq + 1);
                self.histories.remove(&seq);
                self.histories
                    .extend((!self.seqs.contains(&(seq + 1))).then(|| (seq + 1, generation.history())));
            }
        }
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

    /// Forgets all if a thief may have signed some, or if ids may have meant this receiver after all.
    pub fn set_mesh(&mut self, me: NodeId, before: &Topology, topology: &Topology) {
        let doubts = |it: &Topology| {
            (it.additions.past.revoked.len(), it.doubtful_ids().filter(|it| it.0 == me).count(), it.badge(me))
        };
        if doubts(before) != doubts(topology) {
            (self.seqs, self.histories) = Default::default();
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
            .max()
    }

    /// The start of the first run after `seq`.
    pub fn next_run(&self, seq: Seq) -> Option<Seq> {
        let denied = self.denials.runs().filter(|run| run.start > seq);
        denied.chain(self.seqs.overlapping(seq..Seq::MAX).next()).map(|run| run.start).min()
    }

    /// The log's history up to `seq` if a run ends there, or else 0.
    pub fn history_at(&self, seq: Seq) -> History {
        self.histories.get(&seq).copied().unwrap_or_default()
    }
}
