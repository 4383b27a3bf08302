//! What a relay holds of a generation: the whole, or packets that it has mixed.

use std::{collections::VecDeque, ops::Range, time::Duration};

use bytes::Bytes;
use rankcast_topology::{LinkId, Verified};
use rankcast_wire::{FlightHeader, Generation, Seq, Time};

use super::{parcel::shape, part::MAX_TRAIL_BYTES};
use crate::{
    message::{Body, RepairMessage},
    store::{Stored, bytes_as_sent, weight},
};

/// A link is found down within 3 s, and the flights that were on it are a little older.
const RECENT: Duration = Duration::from_secs(4);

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

impl Packets {
    pub(super) fn seqs(&self) -> Range<Seq> {
        self.header.seqs_of(self.generation)
    }

    fn bytes(&self) -> usize {
        self.buffer.len() + self.trail.len() / self.header.generations.len().max(1)
    }

    /// Whether a child would take them as a part.
    pub(super) fn can_be_part(&self) -> bool {
        self.trail.len() <= MAX_TRAIL_BYTES
    }

    pub(super) fn each(&self) -> Vec<&[u8]> {
        let len = shape(&self.header, self.generation.into()).map(|shape| shape.packet_len());
        self.buffer.chunks(self.stride).filter_map(|packet| packet.get(..len?)).collect()
    }

    pub(super) fn message(&self) -> RepairMessage {
        let (packets, trail) = (self.each().concat().into(), self.trail.clone());
        let batches = vec![(self.generation, Body::Vouched { packets, trail })];
        RepairMessage::Batches { header: self.header.signed().clone(), batches }
    }
}

pub(super) enum Held {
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
}

/// The newest emissions, as they were sent. A child may have missed them, though it is not yet known to be away.
#[derive(Default)]
pub(super) struct Recent {
    packets: VecDeque<(Time, Packets)>,
    pub bytes: usize,
}

impl Recent {
    pub fn push(&mut self, packets: Packets, now: Time) {
        self.bytes += weight(packets.bytes());
        self.packets.push_back((now, packets));
    }

    /// Lets go of what is too old, or does not fit in `budget`.
    pub fn trim(&mut self, budget: usize, now: Time) {
        while let Some((_, old)) =
            self.packets.pop_front_if(|(at, _)| self.bytes > budget || *at + RECENT <= now)
        {
            self.bytes -= weight(old.bytes());
        }
    }

    fn position(&self, seq: Seq) -> Option<usize> {
        self.packets.front().filter(|(_, oldest)| oldest.header.first <= seq)?;
        self.packets.iter().rposition(|(_, packets)| packets.seqs().contains(&seq))
    }

    /// The latest emission of the generation that holds `seq`.
    pub fn get(&self, seq: Seq) -> Option<&Packets> {
        Some(&self.packets[self.position(seq)?].1)
    }

    /// Takes out what [`Self::get`] gives.
    pub fn remove(&mut self, seq: Seq) -> Option<Packets> {
        let (_, packets) = self.packets.remove(self.position(seq)?)?;
        self.bytes -= weight(packets.bytes());
        Some(packets)
    }

    pub fn take(&mut self) -> Vec<Packets> {
        self.bytes = 0;
        self.packets.drain(..).map(|(_, packets)| packets).collect()
    }
}
