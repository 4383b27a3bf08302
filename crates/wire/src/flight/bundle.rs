//! The bytes of a generation that several batches share.
//!
//! ```text
//! bundle = end × count ‖ record × count ‖ publisher × any
//! ```
//!
//! Each `end` is a little-endian `u16`, counted from the first record, so any batch is found without reading the others.
//! A record is a [`Head`] and then the batch. A publisher is its id and one of its request numbers.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_topology::Hash;
use serde::{Deserialize, Serialize};

use super::{
    Addressees, BatchInfo, Content, GenerationInfo, Hashed, MAX_ADDRESS_BYTES, MAX_PUBLISHER_BYTES, Seal,
    attestation::{Tree, leaf},
    batch_hash,
};
use crate::MAX_BATCH_BYTES;

/// The most batches in a bundle. Only those of under 17 B reach it before they fill the generation.
pub const MAX_BUNDLE_BATCHES: usize = 2048;
const END_BYTES: usize = size_of::<u16>();
/// What the varints of a head and of a publisher take at most.
const MOST_VARINT_BYTES: usize = 32;
const _: () = assert!(MAX_BATCH_BYTES <= u16::MAX as usize);

#[derive(Serialize, Deserialize)]
struct Head<'a> {
    /// Where its publisher is, counted from the first.
    publisher: u16,
    /// How far its request number is past the publisher's, modulo 2^64.
    request: u64,
    terms: Terms,
    to: &'a [u8],
}

/// A batch's validity in milliseconds and its seal, with one byte for which of them it has.
#[derive(Serialize, Deserialize)]
enum Terms {
    Neither,
    Validity(u32),
    Seal(Seal),
    Both(u32, Seal),
}

/// One batch, as it lies in a generation.
pub struct Record<'a> {
    /// Who published it.
    pub publisher: &'a str,
    /// The publisher's own number for it.
    pub request: u64,
    /// Its bytes.
    pub payload: &'a [u8],
    /// If they are encrypted.
    pub seal: Option<Seal>,
    /// The age in milliseconds past which it is stale.
    pub valid_for_ms: Option<u32>,
    to: &'a [u8],
}

impl<'a> Record<'a> {
    /// The batches in a bundle of `count`, up to the first that is malformed.
    pub fn all(bundle: &'a [u8], count: u16) -> impl Iterator<Item = Self> {
        (0..count).map_while(move |place| Self::read(bundle, count, place))
    }

    /// The batch at `place` in a bundle of `count`, if it is well formed.
    pub(super) fn read(bundle: &'a [u8], count: u16, place: u16) -> Option<Self> {
        let (ends, records) = bundle.split_at_checked(usize::from(count) * END_BYTES)?;
        let end =
            |place: u16| Some(usize::from(u16::from_le_bytes(*ends.as_chunks().0.get(usize::from(place))?)));
        let record = records.get(place.checked_sub(1).map_or(Some(0), end)?..end(place)?)?;
        let (Head { publisher, request, terms, to }, payload) = postcard::take_from_bytes(record).ok()?;
        let publisher = records.get(end(count - 1)? + usize::from(publisher)..)?;
        let (publisher, base): (&str, u64) = postcard::from_bytes(publisher).ok()?;
        let (valid_for_ms, seal) = match terms {
            Terms::Neither => (None, None),
            Terms::Validity(ms) => (Some(ms), None),
            Terms::Seal(seal) => (None, Some(seal)),
            Terms::Both(ms, seal) => (Some(ms), Some(seal)),
        };
        let fits =
            !payload.is_empty() && publisher.len() <= MAX_PUBLISHER_BYTES && to.len() <= MAX_ADDRESS_BYTES;
        fits.then_some(Self {
            publisher,
            request: base.wrapping_add(request),
            payload,
            seal,
            valid_for_ms,
            to,
        })
    }

    /// Whom it is for.
    pub fn addressees(&self) -> Addressees {
        Addressees::from_bytes(self.to).unwrap_or_default()
    }

    pub(super) fn info(&self) -> Option<BatchInfo> {
        let Self { publisher, request, valid_for_ms, to, seal, .. } = *self;
        Some(BatchInfo {
            publisher: publisher.into(),
            request,
            valid_for_ms,
            to: Addressees::from_bytes(to)?,
            seal,
        })
    }
}

/// A bundle that takes more batches.
#[derive(Debug, Default)]
pub(super) struct Bundle {
    ends: Vec<u8>,
    records: Vec<u8>,
    publishers: Vec<u8>,
    /// Where each publisher is, and the request number that stands there.
    known: BTreeMap<String, (u16, u64)>,
    leaves: Vec<Hash>,
}

impl Bundle {
    pub fn has_room(&self, Hashed { info, payload, .. }: &Hashed) -> bool {
        let more =
            END_BYTES + MOST_VARINT_BYTES + info.publisher.len() + info.to.bytes().len() + payload.len();
        let more = more + info.seal.map_or(0, |seal| size_of_val(&seal));
        self.leaves.len() < MAX_BUNDLE_BATCHES
            && self.ends.len() + self.records.len() + self.publishers.len() + more <= MAX_BATCH_BYTES
    }

    pub fn push(&mut self, batch: Hashed) {
        assert!(self.has_room(&batch));
        self.leaves.push(leaf(&batch.info, batch.hash));
        let BatchInfo { publisher, request, valid_for_ms, to, seal } = batch.info;
        let terms = match (valid_for_ms, seal) {
            (None, None) => Terms::Neither,
            (Some(ms), None) => Terms::Validity(ms),
            (None, Some(seal)) => Terms::Seal(seal),
            (Some(ms), Some(seal)) => Terms::Both(ms, seal),
        };
        let (publisher, base) = *self.known.entry(publisher).or_insert_with_key(|id| {
            let at = self.publishers.len() as u16;
            self.publishers.extend_from_slice(&crate::encode(&(id, request)));
            (at, request)
        });
        let head = Head { publisher, request: request.wrapping_sub(base), terms, to: to.bytes() };
        self.records =
            postcard::to_extend(&head, std::mem::take(&mut self.records)).expect("heads always encode");
        self.records.extend_from_slice(&batch.payload);
        self.ends.extend((self.records.len() as u16).to_le_bytes());
    }

    pub fn close(self) -> (GenerationInfo, Bytes) {
        let bytes = Bytes::from([self.ends, self.records, self.publishers].concat());
        let content =
            Content::Bundle { count: self.leaves.len() as u16, root: Tree::new(self.leaves).root() };
        (GenerationInfo { len: bytes.len() as u32, hash: batch_hash(&bytes), content }, bytes)
    }
}
