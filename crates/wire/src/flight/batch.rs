//! What subscribers get.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rankcast_topology::{MessageKey, NodeId, Topology, Verified};

use super::{
    AddressProof, Attestation, BatchInfo, FlightHeader, Generation, Seq, attestation::Inclusion, batch_hash,
};
use crate::History;

/// One client message, which a signed header vouches for. Clones are cheap.
///
/// A small one may keep alive the memory of its whole generation, which is at most that of the largest batch.
#[derive(Clone, Debug)]
pub struct Batch {
    generation: Generation,
    /// Present just if the generation is a whole bundle, or the batch has been opened.
    member: Option<Arc<Member>>,
}

/// A batch whose bytes are not just its generation's.
#[derive(Debug)]
pub(super) struct Member {
    pub place: u16,
    pub info: BatchInfo,
    pub payload: Bytes,
    /// What opened it.
    pub key: Option<MessageKey>,
}

impl Batch {
    pub(super) fn new(generation: Generation, member: Option<Member>) -> Self {
        Self { generation, member: member.map(Arc::new) }
    }

    pub(super) fn with_plaintext(self, key: MessageKey, payload: Bytes) -> Self {
        let (place, info) = (self.member.as_ref().map_or(0, |member| member.place), self.info().clone());
        Self::new(self.generation, Some(Member { place, info, payload, key: Some(key) }))
    }

    /// The header that vouches for it.
    pub fn header(&self) -> &Verified<FlightHeader> {
        self.generation.header()
    }

    /// Its place in the flight.
    pub fn index(&self) -> usize {
        (self.seq() - self.header().first) as usize
    }

    /// Its number in the stream.
    pub fn seq(&self) -> Seq {
        self.generation.seq() + self.member.as_ref().map_or(0, |member| member.place.into())
    }

    /// The history of a subscriber that has taken it.
    pub fn history(&self) -> History {
        self.generation.history()
    }

    /// The history of a subscriber that has taken the batch before it.
    pub fn follows(&self) -> History {
        if self.seq() == self.generation.seq() { self.generation.follows() } else { self.history() }
    }

    /// What its publisher said of it.
    pub fn info(&self) -> &BatchInfo {
        match (&self.member, self.generation.contents()) {
            (Some(member), _) => &member.info,
            (None, Ok(info)) => info,
            (None, Err(_)) => unreachable!("a bundle's batches are made with their entries"),
        }
    }

    /// Whether one of a topology's receivers is among its addressees, if that can be told.
    pub fn is_for(&self, receiver: NodeId, topology: &Topology) -> Option<bool> {
        self.info().to.include(receiver, topology)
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
        self.member.as_ref().map_or(self.generation.payload(), |member| &member.payload)
    }

    /// The bytes of an [`Attestation`] for it, which `rankcast verify` reads.
    pub fn attestation(&self) -> Bytes {
        let inclusion = self.inclusion();
        let opening = self.info().seal.zip(self.member.as_ref().and_then(|member| member.key));
        Attestation { header: self.header().signed().clone(), inclusion, opening }.bytes()
    }

    /// What shows that its addressees were signed. It must not have been opened.
    pub fn address_proof(&self) -> AddressProof {
        AddressProof {
            header: self.header().signed().clone(),
            generation: self.generation.index() as u8,
            member: self
                .inclusion()
                .map(|inclusion| (inclusion, self.info().seal, batch_hash(self.payload()))),
        }
    }

    pub(super) fn inclusion(&self) -> Option<Inclusion> {
        self.generation.inclusion(self.member.as_ref().map_or(0, |member| member.place), self.info())
    }
}
