//! The batches that a relay or a source has seen lately.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use rankcast_wire::{Batch, Seq, Time};

use crate::routes::Routes;

/// What all of a node's streams may hold together, and what one may.
const MEMORY: usize = 96 << 20;
const STREAM_MEMORY: usize = 32 << 20;
const LIFE: Duration = Duration::from_secs(10);
/// Old batches go in steps of this long, so that they cost few timers.
const SWEEP: Duration = Duration::from_secs(2);

/// The memory that holding a batch takes, with its share of the header and of indexes.
pub(crate) fn weight(len: usize) -> usize {
    len + 512
}

/// Verified batches. The first in is the first out.
#[derive(Default)]
pub(super) struct Cache {
    batches: BTreeMap<Seq, Batch>,
    arrivals: VecDeque<(Time, Seq)>,
    weight: usize,
    budget: usize,
}

impl Cache {
    /// Takes this stream's share of the node's memory.
    pub fn share_memory(&mut self, routes: &Routes) {
        self.budget = (MEMORY / routes.streams()).min(STREAM_MEMORY);
    }

    pub fn get(&self, seq: Seq) -> Option<&Batch> {
        self.batches.get(&seq)
    }

    pub fn insert(&mut self, batch: Batch, now: Time) {
        let (seq, len) = (batch.seq(), batch.payload().len());
        if self.batches.insert(seq, batch).is_none() {
            self.arrivals.push_back((now, seq));
            self.weight += weight(len);
            self.sweep(now);
        }
    }

    pub fn sweep(&mut self, now: Time) {
        while let Some((_, seq)) =
            self.arrivals.pop_front_if(|(at, _)| self.weight > self.budget || now >= *at + LIFE)
        {
            self.weight -= self.batches.remove(&seq).map_or(0, |batch| weight(batch.payload().len()));
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.arrivals.front().map(|&(at, _)| at + LIFE + SWEEP)
    }
}
