//! Audits that have outlived their flight.
//!
//! An audit needs the true batch and waits for late packets. Without this, a liar could escape by slowing the
//! repair of what it had spoiled, or by filling the receiver's memory until the flight was shed.

use std::{collections::BTreeMap, mem};

use rankcast_evidence::{Arrival, Finding, Job, Terms};
use rankcast_wire::{Generation, Seq};

use super::refetch::Refetch;

/// More than the 20 generations within which a liar must be named, and about 2 MB of the usual batches.
const MAX_WAITING: usize = 32;
/// What one table of waiting audits may hold: twice what the larger does of the usual batches.
const MAX_WAITING_BYTES: usize = 8 << 20;

/// A [`Job`] without its batch.
#[derive(Debug)]
pub struct Audit {
    pub terms: Terms,
    pub generation: u8,
    pub finding: Finding,
    pub arrivals: Vec<Arrival>,
}

impl Audit {
    pub fn seq(&self) -> Seq {
        self.terms.header().seqs_of(self.generation).start
    }

    pub fn with(self, batch: Generation) -> Job {
        let Self { terms, generation, finding, arrivals } = self;
        Job { terms, generation, batch, finding, arrivals }
    }
}

/// The audit that must go if these hold too much. It is the largest, so that one uplink's displace no others.
pub fn excess<'a, K: Ord>(
    audits: impl Iterator<Item = (K, &'a Audit)> + Clone,
    allowance: Option<usize>,
) -> Option<K> {
    let sizes = audits.map(|(key, audit)| (Arrival::bytes(&audit.arrivals), key));
    let full = sizes.clone().map(|(bytes, _)| bytes).sum::<usize>()
        > MAX_WAITING_BYTES.min(allowance.unwrap_or(usize::MAX));
    sizes.max().filter(|_| full).map(|(_, key)| key)
}

#[derive(Debug, Default)]
pub struct Deferred {
    waiting: BTreeMap<Seq, Audit>,
    pub refetch: Refetch,
    ready: Vec<Job>,
    allowance: Option<usize>,
}

impl Deferred {
    /// Its two tables hold no more than so many bytes between them.
    pub fn within(bytes: usize) -> Self {
        let mut deferred = Self { allowance: Some(bytes / 2), ..Self::default() };
        deferred.refetch.allowance = deferred.allowance;
        deferred
    }

    /// Of those that wait for their batch the oldest stay, since they are repaired first.
    pub fn add(&mut self, audit: Audit, batch: Option<Generation>) {
        if let Some(batch) = batch {
            return self.ready.push(audit.with(batch));
        }
        self.waiting.insert(audit.seq(), audit);
        if self.waiting.len() > MAX_WAITING {
            self.waiting.pop_last();
        }
        while let Some(&seq) = excess(self.waiting.iter(), self.allowance) {
            self.waiting.remove(&seq);
        }
    }

    pub fn learn(&mut self, batch: &Generation) {
        self.ready.extend(self.waiting.remove(&batch.seq()).map(|audit| audit.with(batch.clone())));
        self.ready.extend(self.refetch.learn(batch));
    }

    /// Gives up on the batches below `next`.
    pub fn advance(&mut self, next: Seq) {
        self.waiting.retain(|&seq, _| seq >= next);
    }

    /// The bytes that the waiting audits hold.
    pub fn held_bytes(&self) -> usize {
        self.waiting.values().chain(self.refetch.waiting()).map(|audit| Arrival::bytes(&audit.arrivals)).sum()
    }

    pub fn has_jobs(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take_jobs(&mut self) -> Vec<Job> {
        mem::take(&mut self.ready)
    }
}
