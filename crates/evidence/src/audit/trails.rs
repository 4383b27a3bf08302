//! The audit of errors that reach no receiver's live decoder: those that a relay corrects, and those in parts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use rankcast_topology::{Hash, PublicKey};
use rankcast_wire::{Budget, Counter, Generation, Outbox};

use super::case::Case;
use crate::{Proof, Terms, Trail};

/// The work for errors of each rank: a second, and at once. That is 5% of a core, or a few hundred audits, and
/// holds up the live path for 10 ms at most.
const WORK: (f64, u64) = (50_000.0, 10_000);

/// A generation that has been decoded with errors.
#[derive(Clone, Debug)]
pub struct Tainted {
    /// Its flight.
    pub terms: Terms,
    /// The true batch.
    pub batch: Generation,
    /// The errors' rank.
    pub rank: usize,
    /// The trails that the packets came under, each alone or at the start of a voucher.
    pub trails: Vec<Bytes>,
}

impl Tainted {
    /// Whether one of the trails ends in a genuine statement that has this root for the generation.
    pub fn is_signed_for(&self, root: Hash) -> bool {
        let mut tips = self.trails.iter().filter_map(|bytes| Trail::new(self.terms.clone()).tip(bytes));
        tips.any(|tip| {
            tip.statement().mixed(self.batch.index() as u8).is_some_and(|mixed| mixed.root == root)
                && tip.is_genuine()
        })
    }
}

/// Convicts the first liar on each path of a trail. That takes no packets.
#[derive(Debug, Default)]
pub struct TrailAuditor {
    liars: BTreeSet<PublicKey>,
    /// Apart, so that a known liar's usual errors do not hide another's.
    budgets: BTreeMap<usize, Budget>,
}

impl TrailAuditor {
    /// Returns the proofs against keys that it has not convicted before.
    pub fn audit(&mut self, tainted: &Tainted, out: &mut Outbox) -> Vec<Proof> {
        let budget = self.budgets.entry(tainted.rank).or_insert(Budget::new(WORK.0, WORK.1));
        if !budget.has(out.now, 1) {
            out.count(Counter::AuditsSkipped, 1);
            return Vec::new();
        }
        let Some(mut case) = Case::of_trails(tainted) else { return Vec::new() };
        out.count(Counter::Audits, 1);
        case.convict(&self.liars);
        budget.charge(out.now, case.replay.work as u64);
        let is_new = |proof: &Proof| {
            proof.accused(tainted.terms.plan()).is_some_and(|(_, key)| self.liars.insert(key))
        };
        case.proofs.into_iter().filter(is_new).collect()
    }
}
