//! A part that waits for others, with what it takes to find out who spoiled it.

use bytes::Bytes;
use rankcast_codec::{Shape, Truth};
use rankcast_evidence::emission_root;
use rankcast_topology::{Format, Hash, LinkId, PublicKey, Signed, Verified};
use rankcast_wire::{FlightHeader, Generation};
use serde::{Deserialize, Serialize};

use super::parcel::shape;

/// The longest trail that a part may have. That is twice a full flight's on a mesh of 160 relays.
pub(super) const MAX_TRAIL_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Part {
    /// Its own, since the source may have sent the batch in several flights.
    pub header: Signed<FlightHeader>,
    index: u8,
    /// The key that sealed it. Its sender may have another by the time that it is judged.
    sender: PublicKey,
    /// No more than n.
    pub packets: Bytes,
    /// Of all the packets that came.
    root: Hash,
    trail: Bytes,
}

/// A part with errors, which pooling has corrected. Unless its trail signs for it, its sender has sent false bytes.
#[derive(Debug)]
pub struct SpoiledPart {
    /// The link that brought it.
    pub link: LinkId,
    /// The key that sealed it.
    pub sender: PublicKey,
    /// The true batch, under the header that the part came with.
    pub batch: Generation,
    /// The errors' rank.
    pub rank: usize,
    /// The root over its packets.
    pub root: Hash,
    /// The trail that it came with, if any.
    pub trail: Bytes,
}

impl Part {
    /// `emission` is all its packets, and `trail` is empty if it came with none.
    pub fn new(
        header: &Verified<FlightHeader>,
        index: u8,
        shape: Shape,
        emission: &[&[u8]],
        trail: Bytes,
        sender: PublicKey,
    ) -> Self {
        let whole = emission.iter().copied().filter(|packet| packet.len() == shape.packet_len());
        Self {
            header: header.signed().clone(),
            index,
            sender,
            packets: emission[..emission.len().min(shape.n)].concat().into(),
            root: emission_root(Format::OLDEST_LIVE, whole),
            trail: Some(trail).filter(|trail| trail.len() <= MAX_TRAIL_BYTES).unwrap_or_default(),
        }
    }

    /// Holds it against the true batch. `header` is its own, verified.
    pub fn spoiled(
        self,
        link: LinkId,
        header: &Verified<FlightHeader>,
        truth: &Generation,
    ) -> Option<SpoiledPart> {
        let (batch, shape) = (
            Generation::verify(header, self.index.into(), truth.payload().clone())?,
            shape(header, self.index.into())?,
        );
        let packets = Vec::from_iter(self.packets.chunks_exact(shape.packet_len()));
        let rank = Truth::new(shape, batch.payload()).error(&packets)?.rank();
        (rank > 0).then_some(SpoiledPart {
            link,
            sender: self.sender,
            batch,
            rank,
            root: self.root,
            trail: self.trail,
        })
    }
}
