//! A flight's header.

use std::ops::Range;

use rankcast_topology::{
    Code, DeploymentId, Hash, NodeId, Office, Rejected, Signable, Signed, StreamId, Topology, Unverified,
    Verified,
};
use serde::{Deserialize, Serialize};

use super::{
    Addressees, Epoch, MAX_BUNDLE_BATCHES, MAX_FLIGHT_GENERATIONS, OwnCounts, Seal, Seq, layout::Layout,
};
use crate::{Lineage, MAX_BATCH_BYTES, Time};

/// What a source signs for consecutive batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Layout", try_from = "Layout")]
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
    /// The generations, in order.
    pub generations: Vec<GenerationInfo>,
    /// A header that was signed before topology format 4 ends without it.
    pub lineage: Option<Lineage>,
    /// The source's topology version, which tells the history whom these batches were for. Earlier releases may leave it out.
    pub version: Option<u64>,
    /// From topology format 7: for the `addressed_only` receivers that these batches are for, up to the last of them.
    pub counts: Option<Box<OwnCounts>>,
}

impl Signable for FlightHeader {
    const CONTEXT: &'static str = "rankcast flight header 1";
}

/// One generation's entry in a header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct GenerationInfo {
    /// Its length.
    pub len: u32,
    /// See [`batch_hash`](super::batch_hash).
    pub hash: Hash,
    /// What its bytes are.
    pub content: Content,
}

/// What a generation holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum Content {
    /// One batch.
    Batch(BatchInfo),
    /// From topology format 5: several, each a [`Record`](super::Record).
    Bundle {
        /// How many.
        count: u16,
        /// For [attestations](super::Attestation).
        root: Hash,
    },
}

/// What a publisher says of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchInfo {
    /// Who published it.
    pub publisher: String,
    /// The publisher's own number for it.
    pub request: u64,
    /// The age in milliseconds past which it is stale.
    pub valid_for_ms: Option<u32>,
    /// Whom it is for.
    pub to: Addressees,
    /// If it travels encrypted. Each encoding places this itself, so that other batches take no byte for it.
    #[serde(skip)]
    pub seal: Option<Seal>,
}

impl GenerationInfo {
    /// How many batches it holds.
    pub fn batches(&self) -> u64 {
        if let Content::Bundle { count, .. } = self.content { count.into() } else { 1 }
    }
}

impl FlightHeader {
    /// Accepts a well-formed header that one of the stream's sources signed.
    pub fn verify(
        signed: Signed<Self>,
        topology: &Topology,
        stream: StreamId,
    ) -> Result<Verified<Self>, Rejected> {
        Self::verify_read(signed.read()?, topology, stream)
    }

    /// [`FlightHeader::verify`], for a header that has been read already.
    pub fn verify_read(
        claimed: Unverified<Self>,
        topology: &Topology,
        stream: StreamId,
    ) -> Result<Verified<Self>, Rejected> {
        let signer = claimed.signer;
        if (claimed.deployment, claimed.stream) != (topology.deployment, stream) {
            return Err(Rejected::Signer);
        }
        let keys = [Office::Source, Office::FormerSource]
            .into_iter()
            .flat_map(|it| topology.keys_in(it, stream, signer));
        let header = claimed.verify(keys)?;
        let sized = |generation: &GenerationInfo| {
            (1..=MAX_BATCH_BYTES).contains(&(generation.len as usize))
                && (1..=MAX_BUNDLE_BATCHES as u64).contains(&generation.batches())
        };
        let well_formed = (1..=MAX_FLIGHT_GENERATIONS).contains(&header.generations.len())
            && header.generations.iter().all(sized)
            && header.first < Seq::MAX / 2;
        if well_formed { Ok(header) } else { Err(Rejected::Malformed) }
    }

    /// The batches' numbers.
    pub fn seqs(&self) -> Range<Seq> {
        self.first..self.first_of(self.generations.len())
    }

    /// The numbers of one generation's batches.
    pub fn seqs_of(&self, generation: u8) -> Range<Seq> {
        self.first_of(generation.into())..self.first_of(usize::from(generation) + 1)
    }

    /// How many batches these generations hold.
    pub fn batches_in(&self, generations: impl IntoIterator<Item = u8>) -> u64 {
        generations
            .into_iter()
            .filter_map(|at| self.generations.get(usize::from(at)))
            .map(GenerationInfo::batches)
            .sum()
    }

    /// It saturates, as the header may be unchecked.
    fn first_of(&self, generation: usize) -> Seq {
        self.generations
            .iter()
            .take(generation)
            .map(GenerationInfo::batches)
            .fold(self.first, Seq::saturating_add)
    }
}
