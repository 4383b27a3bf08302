//! Audits of packets that no decoder saw and whose batch is not at hand, which wait for it to be fetched.

use std::collections::{BTreeMap, VecDeque};

use rankcast_evidence::{Finding, Job};
use rankcast_topology::LinkId;
use rankcast_wire::{Budget, Counter, Generation, Outbox, Seq};

use super::deferred::{Audit, excess};

/// Fetches for each uplink and finding: a second, and at once. One audit of a lie names the liar, so more
/// would only take the links' room from delivery.
const FETCHES: (f64, u64) = (2.0, 8);
/// What two uplinks can ask for in 12 s, and about 4 MB of the usual batches.
const MAX_WAITING: usize = 64;

#[derive(Debug, Default)]
pub struct Refetch {
    /// Its part of the node's declared memory.
    pub allowance: Option<usize>,
    /// Oldest first.
    waiting: VecDeque<Audit>,
    /// Apart, so that neither another uplink's packets nor unchecked ones can hide those known to be wrong.
    budgets: BTreeMap<(Option<LinkId>, Finding), Budget>,
}

impl Refetch {
    /// Returns the batch to fetch, if the budget allows the audit.
    pub fn add(&mut self, audit: Audit, out: &mut Outbox) -> Option<Seq> {
        let affords = |link| {
            let budget = self.budgets.entry((link, audit.finding));
            budget.or_insert_with(|| Budget::new(FETCHES.0, FETCHES.1)).take(out.now, 1)
        };
        if !audit.arrivals.iter().map(|arrival| arrival.feed.link).any(affords) {
            out.count(Counter::AuditsSkipped, 1);
            return None;
        }
        if self.waiting.len() == MAX_WAITING {
            self.waiting.pop_front();
        }
        let seq = audit.seq();
        self.waiting.push_back(audit);
        while let Some(at) = excess(self.waiting.iter().enumerate(), self.allowance) {
            self.waiting.remove(at);
        }
        Some(seq)
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Audit> {
        self.waiting.iter()
    }

    /// The audits that waited for this batch.
    pub fn learn(&mut self, batch: &Generation) -> Vec<Job> {
        let mut jobs = Vec::new();
        while let Some(at) = self.waiting.iter().position(|audit| audit.seq() == batch.seq()) {
            jobs.extend(self.waiting.remove(at).map(|audit| audit.with(batch.clone())));
        }
        jobs
    }
}
