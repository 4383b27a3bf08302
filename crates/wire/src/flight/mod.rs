//! Flights, generations and batches. Each exists only if its bytes match a header that the source signed.

mod addressees;
mod attestation;
mod badge_set;
mod batch;
mod bundle;
mod excerpt;
mod generation;
mod header;
mod layout;
mod own_counter;
mod own_counts;
mod packer;
mod seal;
mod terms;
#[cfg(test)]
mod tests;

use std::{ops::Range, time::Duration};

pub use addressees::{Addressees, MAX_ADDRESS_BYTES};
pub use attestation::Attestation;
pub use badge_set::{AddressProof, SetHash};
pub use batch::Batch;
pub use bundle::{MAX_BUNDLE_BATCHES, Record};
use bytes::Bytes;
pub use excerpt::Excerpt;
pub use generation::Generation;
pub use header::{BatchInfo, Content, FlightHeader, GenerationInfo};
pub use own_counter::OwnCounter;
pub use own_counts::{OwnCounts, Seat};
pub use packer::{Hashed, Packed, Packer};
use rankcast_topology::{Code, Hash, SecretKey, Topology, Verified, flight_gap};
pub use seal::{Seal, request_fingerprint};
use serde::{Deserialize, Serialize};
pub use terms::RequestTerms;

/// The most generations in a flight.
pub const MAX_FLIGHT_GENERATIONS: usize = 16;
/// The longest publisher id.
pub const MAX_PUBLISHER_BYTES: usize = 64;

/// How the ids start that are made up for one run of a program. The log keeps those apart from lasting ones.
pub const TEMPORARY_PUBLISHER: &str = "tmp~";

/// A batch's number in its stream. The first is 1.
pub type Seq = u64;
/// One run of one source as the stream's only writer. A later run has a higher epoch.
pub type Epoch = u64;

/// The lowest number of an era. An era's numbers last 278 years at 2,000 batches a second.
pub fn era_start(era: u16) -> Seq {
    (u64::from(era) << 44) + 1
}

/// The number of a stream's first batch in the era of `seq`, on the side of any split that used `seq`.
pub fn first_of_era(
    topology: &rankcast_topology::Topology,
    stream: rankcast_topology::StreamId,
    seq: Seq,
) -> Seq {
    let start = era_start(era_of(seq));
    let firsts = topology.era_offsets(stream, era_of(seq)).map(|offset| start.saturating_add(offset));
    firsts.filter(|&first| first <= seq).max().unwrap_or(start)
}

/// The era that a number belongs to.
pub fn era_of(seq: Seq) -> u16 {
    (seq.saturating_sub(1) >> 44) as u16
}

/// The [`flight_gap`] for all of a topology's streams.
pub fn loaded_gap(topology: &Topology) -> Duration {
    flight_gap(topology.streams.values().map(|stream| stream.rate).fold(0, u32::saturating_add))
}

/// The hash that a header holds for a generation: BLAKE3, keyed by the length, of its bytes and some zeros.
///
/// BLAKE3 hashes 16 chunks of 1 KiB at once, and a ragged end one piece after another. Zeros that round
/// the end up to a power of two make a batch of 48,000 B a third quicker to hash.
pub fn batch_hash(payload: &[u8]) -> Hash {
    const STRIDE: usize = 16 * blake3::CHUNK_LEN;
    let mut key = *b"rankcast batch hash 1 ..........";
    key[24..].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    let mut hasher = blake3::Hasher::new_keyed(&key);
    let (body, end) = payload.split_at(payload.len() / STRIDE * STRIDE);
    hasher.update(body);
    if end.len() > blake3::CHUNK_LEN {
        let mut padded = [0; STRIDE];
        padded[..end.len()].copy_from_slice(end);
        hasher.update(&padded[..end.len().next_power_of_two()]);
    } else {
        hasher.update(end);
    }
    hasher.finalize().into()
}

/// A signed header with all of its batches.
#[derive(Clone, Debug)]
pub struct Flight {
    header: Verified<FlightHeader>,
    payloads: Vec<Bytes>,
}

impl Flight {
    /// Accepts `payloads` if they are the header's generations.
    pub fn verify(header: Verified<FlightHeader>, payloads: Vec<Bytes>) -> Option<Self> {
        let matches =
            |(index, payload): (usize, &Bytes)| Generation::verify(&header, index, payload.clone()).is_some();
        (payloads.len() == header.generations.len() && payloads.iter().enumerate().all(matches))
            .then_some(Self { header, payloads })
    }

    /// Signs `header`, with these generations in place of those that it lists.
    pub fn sign_packed(
        header: FlightHeader,
        Packed((generations, payloads)): Packed,
        key: &SecretKey,
    ) -> Self {
        Self { header: Verified::sign(FlightHeader { generations, ..header }, key), payloads }
    }

    /// The same, with a generation for each batch.
    pub fn sign(header: FlightHeader, batches: Vec<Hashed>, key: &SecretKey) -> Self {
        Self::sign_packed(header, Packed(batches.into_iter().map(Hashed::alone).unzip()), key)
    }

    /// The same batches under a header that names another plan.
    pub fn replan(&self, plan: Hash, code: Code, key: &SecretKey) -> Self {
        let header = FlightHeader { plan, code, ..FlightHeader::clone(&self.header) };
        Self { header: Verified::sign(header, key), payloads: self.payloads.clone() }
    }

    /// The header.
    pub fn header(&self) -> &Verified<FlightHeader> {
        &self.header
    }

    /// The generations' bytes, in order.
    pub fn payloads(&self) -> &[Bytes] {
        &self.payloads
    }

    /// The generations, in order.
    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        let payloads = self.payloads.iter().cloned().enumerate();
        payloads.map(|(index, payload)| Generation::verified(&self.header, index, payload))
    }

    /// The batches, in order.
    pub fn batches(&self) -> impl Iterator<Item = Batch> {
        self.generations().flat_map(Generation::batches)
    }
}

/// Which numbers a stream's log has committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The source has expired everything below this number.
    pub oldest: Seq,
    /// Everything below this number is committed, expired or void.
    pub next: Seq,
    /// Numbers that a restart of the log gave up. Batches that had them may be lost.
    pub voids: Vec<Range<Seq>>,
}
