//! What a run of entries adds up to: the next number, and each publisher's last request. It
//! outlives the entries, so that a retry after their expiry is still recognised.

use std::{collections::BTreeMap, ops::Range};

pub use rankcast_topology::MAX_PUBLISHERS;
use rankcast_wire::{
    Epoch, History, RequestTerms, Seq, TEMPORARY_PUBLISHER,
    api::{Digest, Fingerprint},
};
use serde::{Deserialize, Serialize};

pub use crate::receipts::{Receipt, Receipts};
use crate::{address_index::AddressIndex, bloom::Bloom, epoch::Position};

/// The most temporary ids that it remembers beside the lasting ones, which need outlast only a failover. Every checkpoint holds them all.
const MAX_TEMPORARY: usize = 1024;
/// The most restarts of the log that it remembers. A head that lists them all must fit in a message.
const MAX_VOIDS: usize = 2048;

/// An entry without its batches' bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub epoch: Epoch,
    /// The number after its last batch.
    pub next: Seq,
    /// Empty for the opening of an epoch.
    pub receipts: Receipts,
    /// The history up to it. A checkpoint lists these last.
    #[serde(skip)]
    pub history: History,
}

impl Step {
    /// Its batches' numbers.
    pub fn seqs(&self) -> Range<Seq> {
        self.next.saturating_sub(self.receipts.len() as u64)..self.next
    }

    /// Its batches' numbers and receipts.
    pub fn numbered(&self) -> impl DoubleEndedIterator<Item = (Seq, Receipt<&str>)> {
        let first = self.seqs().start;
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
    pub fingerprint: Fingerprint,
    /// Of all its requests, unless some are unknown. It travels in the [`Annex`].
    #[serde(skip)]
    pub digest: Option<Digest>,
    /// The last request's terms, which travel in the [`Annex`] too.
    #[serde(skip)]
    pub terms: RequestTerms,
}

/// The sum of all entries up to one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    pub at: Position,
    pub next: Seq,
    pub voids: Vec<Range<Seq>>,
    pub publishers: BTreeMap<String, Publisher>,
    /// The lasting ids that have been displaced. They travel in the [`Annex`].
    #[serde(skip)]
    displaced: Bloom,
    /// So does this.
    #[serde(skip)]
    pub history: History,
    /// This follows the annex, where release 0.6.0 neither looks nor writes. A promise leaves it out.
    #[serde(skip)]
    pub addresses: AddressIndex,
}

/// The part of a ledger that comes last in whatever holds one, where releases up to 0.3.0 neither look nor write.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(bound(deserialize = "T: Default + Deserialize<'de>"))]
pub struct Annex<T = Vec<RequestTerms>> {
    /// In the order of the publishers.
    digests: Vec<Option<Digest>>,
    displaced: Bloom,
    /// Before release 0.4.0 the annex ends without it.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    history: History,
    /// In the order of the publishers. Before release 0.6.0 the annex ends without them.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    terms: T,
}

impl<T> Annex<T> {
    /// Exchanges the terms. A checkpoint has them apart from the rest, as other fields came after that before they did.
    pub fn with_terms<U>(self, terms: U) -> (Annex<U>, T) {
        (Annex { digests: self.digests, displaced: self.displaced, history: self.history, terms }, self.terms)
    }
}

pub fn is_temporary(publisher: &str) -> bool {
    publisher.starts_with(TEMPORARY_PUBLISHER)
}

impl Default for Ledger {
    fn default() -> Self {
        let (at, voids, publishers, displaced, addresses) = Default::default();
        Self { at, next: 1, voids, publishers, displaced, history: 0, addresses }
    }
}

impl Ledger {
    pub fn annex(&self) -> Annex {
        let digests = self.publishers.values().map(|known| known.digest).collect();
        let terms = self.publishers.values().map(|known| known.terms).collect();
        Annex { digests, displaced: self.displaced.clone(), history: self.history, terms }
    }

    /// Takes the annex that came after it, if one did.
    pub fn attach(&mut self, annex: Option<Annex>) {
        let Annex { digests, displaced, history, terms } = annex.unwrap_or_default();
        self.publishers.values_mut().zip(terms).for_each(|(known, terms)| known.terms = terms);
        self.publishers.values_mut().zip(digests).for_each(|(known, digest)| known.digest = digest);
        (self.displaced, self.history) = (displaced, history);
    }

    /// Adds the next entry.
    pub fn apply(&mut self, step: &Step) {
        step.note_void(self.next, &mut self.voids);
        step.numbered().for_each(|(seq, receipt)| self.record(seq, receipt));
        self.addresses.add(step.seqs(), &step.receipts.addresses);
        (self.next, self.history) = (step.next, step.history);
        self.at = Position { epoch: step.epoch, index: self.at.index + 1 };
    }

    /// Adds one batch.
    pub fn record(&mut self, seq: Seq, receipt: Receipt<&str>) {
        let mut latest = Publisher {
            first: receipt.request,
            last: receipt.request,
            seq,
            fingerprint: receipt.fingerprint,
            terms: receipt.terms,
            digest: (receipt.request == 1).then(|| Digest::default().then(receipt.fingerprint)),
        };
        self.next = seq + 1;
        if let Some(known) = self.publishers.get_mut(receipt.publisher) {
            if known.last.checked_add(1) == Some(receipt.request) {
                latest.first = known.first;
                latest.digest = known.digest.map(|digest| digest.then(receipt.fingerprint));
            }
            *known = latest;
            return;
        }
        if let Some(displaced) = self.displaced_by(receipt.publisher).map(|(name, _)| name.clone()) {
            self.publishers.remove(&displaced);
            if !is_temporary(&displaced) {
                self.displaced.insert(&displaced);
            }
        }
        self.publishers.insert(receipt.publisher.into(), latest);
    }

    /// Whom a publisher's next batch would displace. Any of its kind that is gone was idle for longer still.
    pub fn displaced_by(&self, publisher: &str) -> Option<(&String, &Publisher)> {
        if self.publishers.contains_key(publisher) {
            return None;
        }
        let temporary = is_temporary(publisher);
        let kind = self.publishers.iter().filter(|(name, _)| is_temporary(name) == temporary);
        let full = kind.clone().count() >= if temporary { MAX_TEMPORARY } else { MAX_PUBLISHERS };
        kind.filter(|_| full).min_by_key(|(_, known)| known.seq)
    }

    /// Whether this lasting id has been displaced. A few others seem so too.
    pub fn has_displaced(&self, publisher: &str) -> bool {
        !is_temporary(publisher)
            && !self.publishers.contains_key(publisher)
            && self.displaced.may_hold(publisher)
    }

    /// Whether a restart of the log may have lost this publisher's latest requests.
    pub fn may_have_lost(&self, publisher: &str) -> bool {
        let seq = self.publishers.get(publisher).map_or(0, |known| known.seq);
        self.voids.last().is_some_and(|void| seq < void.start)
    }
}
