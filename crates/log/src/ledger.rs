//! What a run of entries adds up to: the next number, and each publisher's last request. It
//! outlives the entries, so that a retry after their expiry is still recognised.

use std::{collections::BTreeMap, ops::Range};

pub use rankcast_topology::MAX_PUBLISHERS;
use rankcast_wire::{BatchInfo, Epoch, Seq};
use serde::{Deserialize, Serialize};

use crate::epoch::Position;

/// The most restarts of the log that it remembers.
const MAX_VOIDS: usize = 16;

/// Which request a batch was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub publisher: String,
    pub request: u64,
    /// The start of the batch's hash: enough to notice a publisher's mistake.
    pub fingerprint: [u8; 8],
}

impl Receipt {
    pub fn of(batch: &BatchInfo) -> Self {
        let fingerprint = std::array::from_fn(|at| batch.hash.0[at]);
        Self { publisher: batch.publisher.clone(), request: batch.request, fingerprint }
    }
}

/// An entry without its batches' bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub epoch: Epoch,
    /// The number after its last batch.
    pub next: Seq,
    /// Empty for the opening of an epoch.
    pub receipts: Box<[Receipt]>,
}

impl Step {
    /// Its batches' numbers and receipts.
    pub fn numbered(&self) -> impl DoubleEndedIterator<Item = (Seq, &Receipt)> {
        let first = self.next.saturating_sub(self.receipts.len() as u64);
        self.receipts.iter().enumerate().map(move |(at, receipt)| (first + at as u64, receipt))
    }

    /// Adds the numbers that it skips to `voids`, given the log's next number before it.
    pub fn note_void(&self, next: Seq, voids: &mut Vec<Range<Seq>>) {
        if self.receipts.is_empty() && self.next > next {
            voids.push(next..self.next);
            voids.drain(..voids.len().saturating_sub(MAX_VOIDS));
        }
    }
}

/// What the log remembers of one publisher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publisher {
    /// Every request from this one to `last` is in the log. It moves when the publisher resumes past a gap.
    pub first: u64,
    pub last: u64,
    /// The last request's number in the stream.
    pub seq: Seq,
    /// The last request's fingerprint.
    pub fingerprint: [u8; 8],
}

/// The sum of all entries up to one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub at: Position,
    pub next: Seq,
    pub voids: Vec<Range<Seq>>,
    pub publishers: BTreeMap<String, Publisher>,
}

impl Default for Ledger {
    fn default() -> Self {
        Self { at: Position::default(), next: 1, voids: Vec::new(), publishers: BTreeMap::new() }
    }
}

impl Ledger {
    /// Adds the next entry.
    pub fn apply(&mut self, step: &Step) {
        step.note_void(self.next, &mut self.voids);
        step.numbered().for_each(|(seq, receipt)| self.record(seq, receipt));
        self.next = step.next;
        self.at = Position { epoch: step.epoch, index: self.at.index + 1 };
    }

    /// Adds one batch.
    pub fn record(&mut self, seq: Seq, receipt: &Receipt) {
        let mut latest = Publisher {
            first: receipt.request,
            last: receipt.request,
            seq,
            fingerprint: receipt.fingerprint,
        };
        self.next = seq + 1;
        if let Some(known) = self.publishers.get_mut(&receipt.publisher) {
            if known.last.checked_add(1) == Some(receipt.request) {
                latest.first = known.first;
            }
            *known = latest;
            return;
        }
        if let Some(displaced) = self.displaced().map(|(name, _)| name.clone()) {
            self.publishers.remove(&displaced);
        }
        self.publishers.insert(receipt.publisher.clone(), latest);
    }

    /// Whom a new publisher would displace.
    pub fn displaced(&self) -> Option<(&String, &Publisher)> {
        let full = self.publishers.len() >= MAX_PUBLISHERS;
        full.then(|| self.publishers.iter().min_by_key(|(_, publisher)| publisher.seq)).flatten()
    }

    /// Whether a restart of the log may have lost this publisher's latest requests.
    pub fn may_have_lost(&self, publisher: &str) -> bool {
        let seq = self.publishers.get(publisher).map_or(0, |known| known.seq);
        self.voids.last().is_some_and(|void| seq < void.start)
    }

    /// Whether this publisher may have been displaced.
    pub fn may_have_displaced(&self, publisher: &str) -> bool {
        self.publishers.len() >= MAX_PUBLISHERS && !self.publishers.contains_key(publisher)
    }
}
