//! The batches that a source has lately committed.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use rankcast_topology::NodeId;
use rankcast_wire::{Batch, Content, Extent, Flight, Seq, batch_hash, encode};

use super::NOTHING;
use crate::message::{Answer, Ask, Commit, Entry, Question, restarts};

/// A minute of a full stream. A monitor that is away for longer has the keepers read the log.
const KEPT_BYTES: usize = 6 << 20;
/// About 3 KB, so that one fits the least room. With the longest lists of addressees it is 140 KB.
const BATCHES_IN_A_COMMIT: usize = 64;

/// Encoded [`Commit`]s with their numbers, in order.
#[derive(Default)]
pub struct Commits {
    commits: VecDeque<(Range<Seq>, Bytes)>,
    bytes: usize,
}

impl Commits {
    /// Notes a flight, with the source that committed it, and its wall clock then.
    pub fn push(&mut self, flight: &Flight, source: NodeId, wall: u64) {
        let version = flight.header().version;
        let batches = Vec::from_iter(flight.generations().flat_map(|generation| {
            let own_hash =
                matches!(generation.info().content, Content::Batch(_)).then_some(generation.info().hash);
            generation
                .batches()
                .map(move |batch| (own_hash.unwrap_or_else(|| batch_hash(batch.payload())), batch))
        }));
        if self.commits.back().is_some_and(|(seqs, _)| seqs.end > flight.header().first) {
            *self = Self::default();
        }
        for batches in batches.chunks(BATCHES_IN_A_COMMIT) {
            let (first, mut previous) = (batches[0].1.seq(), None::<&Batch>);
            let entries = batches.iter().map(|(hash, batch)| {
                let info = batch.info();
                let is_another =
                    previous.replace(batch).is_none_or(|it| it.info().publisher != info.publisher);
                let (publisher, bytes) =
                    (is_another.then(|| info.publisher.clone()), batch.payload().len() as u32);
                Entry { publisher, request: info.request, bytes, hash: *hash, to: info.to.clone() }
            });
            let commit = encode(&Commit { first, source, wall, batches: entries.collect(), version });
            self.bytes += commit.len();
            // A copy has no spare capacity.
            self.commits.push_back((first..first + batches.len() as u64, Bytes::copy_from_slice(&commit)));
        }
        while let Some((_, oldest)) = self.commits.pop_front_if(|_| self.bytes > KEPT_BYTES) {
            self.bytes -= oldest.len();
        }
    }

    /// A source's answer, unless the question had better wait. It knows the `log` if it is the writer.
    pub fn answer(&self, ask: &Ask, log: Option<Extent>) -> Option<Answer> {
        let Question::Commits(seqs) = &ask.question else { return Some(NOTHING) };
        let next = log.as_ref().map(|log| log.next).filter(|&next| next > seqs.start);
        let (covers, commits) = self.read(seqs, ask.room).or(next.map(|next| (next..next, Vec::new())))?;
        Some(Answer::Commits { covers, commits, restarts: log.as_ref().map(restarts).unwrap_or_default() })
    }

    /// Forgets those that end before `seq`.
    pub(super) fn drop_below(&mut self, seq: Seq) {
        while let Some((_, oldest)) = self.commits.pop_front_if(|(held, _)| held.end <= seq) {
            self.bytes -= oldest.len();
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// The first consecutive commits that it has of these numbers.
    pub(super) fn read(&self, seqs: &Range<Seq>, room: u32) -> Option<(Range<Seq>, Vec<Bytes>)> {
        let first = self.commits.partition_point(|(held, _)| held.end <= seqs.start);
        let start = self.commits.get(first)?.0.start;
        let (mut end, mut commits, mut bytes) = (start, Vec::new(), 0);
        for (held, commit) in self.commits.range(first..) {
            if held.start != end || end >= seqs.end || bytes >= room as usize {
                break;
            }
            (end, bytes) = (held.end, bytes + commit.len());
            commits.push(commit.clone());
        }
        Some((start..end, commits))
    }
}
