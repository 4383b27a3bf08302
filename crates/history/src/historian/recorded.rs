//! The batches that were recorded last, so that no receiver's time for another batch of their number is taken for theirs.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_topology::StreamId;
use rankcast_wire::{Seq, decode};

use crate::message::{Commit, Digits, Mark, check_digits};

/// A minute of a full stream, in 3 MB at most.
const MAX_COMMITS: usize = 16_384;

/// Each stream's latest commits, by their first numbers.
#[derive(Default)]
pub(super) struct Recorded(BTreeMap<StreamId, BTreeMap<Seq, Box<[Digits]>>>);

impl Recorded {
    pub fn note(&mut self, stream: StreamId, commits: &[Bytes]) {
        let own = self.0.entry(stream).or_default();
        for Commit { first, batches, .. } in commits.iter().filter_map(|commit| decode(commit)) {
            own.entry(first)
                .or_insert_with(|| batches.iter().map(|entry| check_digits(&entry.hash)).collect());
            if own.len() > MAX_COMMITS {
                own.pop_first();
            }
        }
    }

    /// Whether a mark's last batch, which has these digits, is known to be another than was recorded.
    pub fn contradicts(&self, stream: StreamId, mark: &Mark, digits: Digits) -> bool {
        let commit = self.0.get(&stream).and_then(|own| own.range(..mark.seqs.end).next_back());
        let recorded = commit.and_then(|(first, all)| all.get((mark.seqs.end - 1 - first) as usize));
        recorded.is_some_and(|&recorded| recorded != digits)
    }
}
