//! Telling the kinds of datagram on a link apart.
//!
//! QUIC always sets one of the first byte's top two bits. Every other datagram starts with a
//! big-endian slot: a stream's id, the mesh or audit lane, a pulse, a knock or soft state.

use rankcast_topology::StreamId;
use rankcast_wire::Lane;

/// The most bytes in a batch of datagrams that one system call sends.
pub const MAX_BATCH_BYTES: usize = 65_507;
/// The most datagrams in such a batch.
pub const MAX_BATCH_DATAGRAMS: usize = 64;

/// Each slot has its own keys and numbers.
pub(crate) type Slot = u16;

const MESH: Slot = 256;
const AUDIT: Slot = 257;
pub(crate) const PULSE: Slot = 258;
/// Says, with no proof, that its sender has no session.
pub(crate) const KNOCK: &[u8] = b"\x01\x03rankcast knock";
pub(crate) const SOFT: Slot = 260;
/// The slot before it begins a label.
pub(crate) const GRANTS: Slot = 262;

pub(crate) fn slot_of(lane: Lane) -> Slot {
    match lane {
        Lane::Stream(stream) => stream.0.into(),
        Lane::Mesh => MESH,
        Lane::Audit => AUDIT,
    }
}

pub(crate) fn lane_of(slot: Slot) -> Option<Lane> {
    match slot {
        MESH => Some(Lane::Mesh),
        AUDIT => Some(Lane::Audit),
        _ => u8::try_from(slot).ok().map(|stream| Lane::Stream(StreamId(stream))),
    }
}

pub(crate) fn is_quic(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first & 0xc0 != 0)
}

pub(crate) fn slot_in(datagram: &[u8]) -> Option<Slot> {
    datagram.first_chunk().map(|&slot| Slot::from_be_bytes(slot))
}

/// The low bits of a sealed datagram's number.
pub(crate) fn number_in(sealed: &[u8]) -> Option<u32> {
    sealed.get(size_of::<Slot>()..)?.first_chunk().map(|&number| u32::from_be_bytes(number))
}

/// Who a datagram claims to be for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A lane, by way of [`crate::Channel::open`].
    Frames(Lane),
    /// [`crate::Link::receive`]: a session's messages, and their acknowledgements.
    Messages,
    /// The same, for what starts a session and keeps it alive: knocks, handshakes and pulses. They should not wait
    /// behind the others, or a busy node loses its sessions and cannot start new ones.
    Session,
}

fn kind(datagram: &[u8]) -> Kind {
    // Only the handshake has long headers, which set the top bit (RFC 9000, section 17.2).
    if datagram.first().is_some_and(|first| first & 0xc0 == 0x40) || slot_in(datagram) == Some(SOFT) {
        return Kind::Messages;
    }
    slot_in(datagram).and_then(lane_of).map_or(Kind::Session, Kind::Frames)
}

/// Splits a batch of `segment`-byte datagrams into runs of one kind. Receive offload may have
/// merged datagrams of several.
pub fn runs(mut batch: &[u8], segment: usize) -> impl Iterator<Item = (Kind, &[u8])> {
    let segment = segment.max(1);
    std::iter::from_fn(move || {
        let first = kind(batch.chunks(segment).next()?);
        let len = batch.chunks(segment).take_while(|next| kind(next) == first).map(<[u8]>::len).sum();
        Some((first, batch.split_off(..len)?))
    })
}
