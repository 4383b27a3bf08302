//! Flights and batches. A [`Batch`] or a [`Flight`] exists only if its bytes match a header that
//! the source signed.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use rankcast_topology::{
    Code, DeploymentId, Hash, NodeId, Rejected, SecretKey, Signable, Signed, StreamId, Topology, Verified,
};
use serde::{Deserialize, Serialize};

use crate::{History, Lineage, MAX_BATCH_BYTES, Time, api::Publish};

/// The most batches in a flight.
pub const MAX_FLIGHT_BATCHES: usize = 16;
/// The longest publisher id.
pub const MAX_PUBLISHER_BYTES: usize = 64;

/// How the ids start that are made up for one run of a program. The log keeps those apart from lasting ones.
pub const TEMPORARY_PUBLISHER: &str = "tmp~";

/// A batch's number in its stream. The first is 1.
pub type Seq = u64;
/// One run of one source as the stream's only writer. A later run has a higher epoch.
pub type Epoch = u64;

/// The first number of an era. An era's numbers last 278 years at 2,000 batches a second.
pub fn era_start(era: u16) -> Seq {
    (u64::from(era) << 44) + 1
}

/// The era that a number belongs to.
pub fn era_of(seq: Seq) -> u16 {
    (seq.saturating_sub(1) >> 44) as u16
}

/// The least gap between a busy stream's flights. Relays and receivers pay for the flights of every
/// stream, so it grows with the batches a second that all streams declare, to 8 ms at 12,000.
pub fn loaded_gap(topology: &Topology) -> Duration {
    const FULL_GAP: Duration = Duration::from_millis(8);
    const FULL_RATE: u32 = 12_000;
    let rate = topology.streams.values().map(|stream| stream.rate).fold(0, u32::saturating_add);
    FULL_GAP * rate.min(FULL_RATE) / FULL_RATE
}

/// The hash that a header holds for a batch: BLAKE3, keyed by the length, of the batch and some zeros.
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

/// What a source signs for consecutive batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlightHeader {
    /// The deployment.
    pub deployment: DeploymentId,
    /// The stream.
    pub stream: StreamId,
    /// The source that signed.
    pub signer: NodeId,
    /// The epoch that numbered these batches.
    pub epoch: Epoch,
    /// The hash of the signed plan that the flight follows.
    pub plan: Hash,
    /// The outer code.
    pub code: Code,
    /// When the earliest of these batches was published, on the stream clock.
    pub accepted: Time,
    /// The source's wall clock in Unix microseconds, for people. No promise rests on it.
    pub wall: u64,
    /// The first batch's number.
    pub first: Seq,
    /// The batches, in order.
    pub batches: Vec<BatchInfo>,
    /// A header that was signed before topology format 4 ends without it.
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "rankcast_topology::or_default_at_end"
    )]
    pub lineage: Option<Lineage>,
}

impl Signable for FlightHeader {
    const CONTEXT: &'static str = "rankcast flight header 1";
}

/// One batch's entry in a header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchInfo {
    /// Who published it.
    pub publisher: String,
    /// The publisher's own number for it.
    pub request: u64,
    /// Its length.
    pub len: u32,
    /// See [`batch_hash`].
    pub hash: Hash,
    /// The age in milliseconds past which it is stale.
    pub valid_for_ms: Option<u32>,
}

impl FlightHeader {
    /// Accepts a well-formed header that one of the stream's sources signed.
    pub fn verify(
        signed: Signed<Self>,
        topology: &Topology,
        stream: StreamId,
    ) -> Result<Verified<Self>, Rejected> {
        let claimed = signed.peek()?;
        let ours = topology
            .streams
            .get(&stream)
            .filter(|_| claimed.deployment == topology.deployment && claimed.stream == stream);
        let former = ours
            .ok_or(Rejected::Signer)?
            .former_keys
            .iter()
            .rev()
            .filter(|(node, _)| *node == claimed.signer);
        let mut keys =
            topology.source_key(stream, claimed.signer).into_iter().chain(former.map(|&(_, key)| key));
        let header =
            keys.find_map(|key| signed.clone().verify(|_| Some(key)).ok()).ok_or(Rejected::Signature)?;
        let sized = |batch: &BatchInfo| (1..=MAX_BATCH_BYTES).contains(&(batch.len as usize));
        let well_formed = (1..=MAX_FLIGHT_BATCHES).contains(&header.batches.len())
            && header.batches.iter().all(sized)
            && header.first < Seq::MAX / 2;
        if well_formed { Ok(header) } else { Err(Rejected::Malformed) }
    }

    /// The batches' numbers.
    pub fn seqs(&self) -> Range<Seq> {
        self.first..self.first + self.batches.len() as u64
    }
}

/// Bytes that match their entry in a signed header. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Batch {
    header: Verified<FlightHeader>,
    index: usize,
    payload: Bytes,
}

impl Batch {
    /// Accepts `payload` if it is the header's batch at `index`.
    pub fn verify(header: &Verified<FlightHeader>, index: usize, payload: Bytes) -> Option<Self> {
        let info = header.batches.get(index)?;
        (info.len as usize == payload.len() && info.hash == batch_hash(&payload)).then(|| Self {
            header: header.clone(),
            index,
            payload,
        })
    }

    /// The header that vouches for it.
    pub fn header(&self) -> &Verified<FlightHeader> {
        &self.header
    }

    /// Its place in the flight.
    pub fn index(&self) -> usize {
        self.index
    }

    /// Its number in the stream.
    pub fn seq(&self) -> Seq {
        self.header.first + self.index as u64
    }

    /// The history of a subscriber that has taken it.
    pub fn history(&self) -> History {
        self.header.lineage.unwrap_or_default().after
    }

    /// The history of a subscriber that has taken the batch before it.
    pub fn follows(&self) -> History {
        if self.index == 0 { self.header.lineage.unwrap_or_default().before } else { self.history() }
    }

    /// Its entry in the header.
    pub fn info(&self) -> &BatchInfo {
        &self.header.batches[self.index]
    }

    /// The age past which it is stale.
    pub fn valid_for(&self) -> Option<Duration> {
        self.info().valid_for_ms.map(|ms| Duration::from_millis(ms.into()))
    }

    /// Whether it is stale at this age, or at an unknown one.
    pub fn is_stale(&self, age: Option<Duration>) -> bool {
        self.valid_for().is_some_and(|valid_for| age.is_none_or(|age| age > valid_for))
    }

    /// Its bytes.
    pub fn payload(&self) -> &Bytes {
        &self.payload
    }
}

/// A batch with the entry that a header will hold for it, so that a source hashes it only once.
#[derive(Clone, Debug)]
pub struct Hashed {
    info: BatchInfo,
    payload: Bytes,
}

impl Hashed {
    /// Hashes a batch of at most [`MAX_BATCH_BYTES`].
    pub fn new(Publish { publisher, request, valid_for_ms, payload, .. }: Publish) -> Self {
        let (len, hash) = (payload.len() as u32, batch_hash(&payload));
        Self { info: BatchInfo { publisher, request, len, hash, valid_for_ms }, payload }
    }

    /// Its entry.
    pub fn info(&self) -> &BatchInfo {
        &self.info
    }
}

/// A signed header with all of its batches.
#[derive(Clone, Debug)]
pub struct Flight {
    header: Verified<FlightHeader>,
    payloads: Vec<Bytes>,
}

impl Flight {
    /// Accepts `payloads` if they are the header's batches.
    pub fn verify(header: Verified<FlightHeader>, payloads: Vec<Bytes>) -> Option<Self> {
        let matches =
            |(index, payload): (usize, &Bytes)| Batch::verify(&header, index, payload.clone()).is_some();
        (payloads.len() == header.batches.len() && payloads.iter().enumerate().all(matches))
            .then_some(Self { header, payloads })
    }

    /// Signs `header`, with `batches` in place of those that it lists.
    pub fn sign(mut header: FlightHeader, batches: Vec<Hashed>, key: &SecretKey) -> Self {
        let payloads;
        (header.batches, payloads) = batches.into_iter().map(|batch| (batch.info, batch.payload)).unzip();
        Self { header: Verified::sign(header, key), payloads }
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

    /// The batches' bytes, in order.
    pub fn payloads(&self) -> &[Bytes] {
        &self.payloads
    }

    /// The batches, in order.
    pub fn batches(&self) -> impl Iterator<Item = Batch> {
        let batch = |(index, payload)| Batch { header: self.header.clone(), index, payload };
        self.payloads.iter().cloned().enumerate().map(batch)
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
