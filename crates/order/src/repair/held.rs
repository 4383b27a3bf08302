//! What a relay holds of a generation: the whole, or packets that it has mixed.

use std::ops::Range;

use bytes::Bytes;
use rankcast_topology::{LinkId, Verified};
use rankcast_wire::{FlightHeader, Generation, Seq};

use super::{parcel::shape, part::MAX_TRAIL_BYTES};
use crate::{
    message::{Body, RepairMessage, Serial},
    store::{Stored, bytes_as_sent},
};

/// One generation of an emission.
pub(crate) struct Packets {
    pub header: Verified<FlightHeader>,
    pub generation: u8,
    pub buffer: Bytes,
    /// From one packet's start to the next.
    pub stride: usize,
    /// The emission's evidence, which all its generations share.
    pub trail: Bytes,
}

/// A batch that a relay has decoded for its store from packets with errors, or whose packets it could not check. No receiver may ever get those.
#[derive(Debug)]
pub struct Corrected {
    /// The batch.
    pub batch: Generation,
    /// The errors' rank, or 0 if none has been seen.
    pub rank: usize,
    /// The evidence that came with the packets.
    pub trail: Bytes,
}

impl Stored for Packets {
    fn seqs(&self) -> Range<Seq> {
        self.header.seqs_of(self.generation)
    }

    fn bytes(&self) -> usize {
        self.buffer.len() + self.trail.len() / self.header.generations.len().max(1)
    }
}

impl Packets {
    /// Whether a child would take them as a part.
    pub(super) fn can_be_part(&self) -> bool {
        self.trail.len() <= MAX_TRAIL_BYTES
    }

    pub(super) fn each(&self) -> Vec<&[u8]> {
        let len = shape(&self.header, self.generation.into()).map(|shape| shape.packet_len());
        self.buffer.chunks(self.stride).filter_map(|packet| packet.get(..len?)).collect()
    }

    pub(super) fn message(&self, serial: Option<Serial>) -> RepairMessage {
        let (packets, trail) = (self.each().concat().into(), self.trail.clone());
        let batches = vec![(self.generation, Body::Vouched { packets, trail })];
        RepairMessage::Batches { header: self.header.signed().clone(), batches, serial }
    }
}

pub(crate) enum Held {
    Whole(Generation),
    /// Packets that do not decode, and the links that they have been sent on in answer.
    Part(Packets, Vec<LinkId>),
}

impl Held {
    pub fn header(&self) -> &Verified<FlightHeader> {
        match self {
            Self::Whole(batch) => batch.header(),
            Self::Part(packets, _) => &packets.header,
        }
    }
}

impl Stored for Held {
    fn seqs(&self) -> Range<Seq> {
        match self {
            Self::Whole(batch) => batch.seqs(),
            Self::Part(packets, _) => packets.seqs(),
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Self::Whole(batch) => bytes_as_sent(batch),
            Self::Part(packets, _) => packets.bytes(),
        }
    }

    fn is_whole(&self) -> bool {
        matches!(self, Self::Whole(_))
    }
}
