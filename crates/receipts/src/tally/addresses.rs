//! Whom the writer's latest batches are for, so that a wait seldom needs the batch itself.

use std::collections::VecDeque;

use rankcast_wire::{Addressees, Seq};

/// Eight seconds of a full stream in which each batch has other addressees. They take 1 MB, and 33 at worst.
const MAX_RUNS: usize = 1 << 14;

/// The first number of each run of batches that have the same addressees.
#[derive(Default)]
pub(super) struct Addresses(VecDeque<(Seq, Addressees)>);

impl Addresses {
    pub fn push(&mut self, seq: Seq, to: &Addressees) {
        if self.0.back().is_none_or(|(first, last)| *first < seq && last != to) {
            self.0.drain(..usize::from(self.0.len() == MAX_RUNS));
            self.0.push_back((seq, to.clone()));
        }
    }

    /// The addressees of a batch that has been committed, unless it is too old.
    pub fn get(&self, seq: Seq) -> Option<Addressees> {
        let run = self.0.partition_point(|(first, _)| *first <= seq).checked_sub(1)?;
        Some(self.0[run].1.clone())
    }
}
