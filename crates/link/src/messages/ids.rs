//! The connection ids that an endpoint gives out.
//!
//! A stateless reset looks like a packet, with random bytes for its id and its number. A mark in each true id
//! tells them apart, so that a reset does not wait in the sorter for packets that never were.

use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator, RandomConnectionIdGenerator};

/// Their length. The id that a dialer makes up for its first packets is longer.
pub(super) const ID_BYTES: usize = 8;
/// Each begins with this, which leaves 48 bits to chance.
pub(super) const MARK: &[u8] = b"rc";

/// From format 7, it has this in its place in a copy of a packet.
const COPY_MARK: &[u8] = b"cr";

/// Marks a packet as a copy, unless it is of the handshake.
pub(super) fn mark_copy(packet: &mut [u8]) {
    replace_mark(packet, MARK, COPY_MARK);
}

/// Makes a copy the packet that it is a copy of. Returns whether it was one.
pub(super) fn unmark_copy(packet: &mut [u8]) -> bool {
    replace_mark(packet, COPY_MARK, MARK)
}

fn replace_mark(packet: &mut [u8], old: &[u8], new: &[u8]) -> bool {
    // A long header has QUIC's version there.
    packet.get_mut(1..=MARK.len()).filter(|mark| *mark == old).map(|mark| mark.copy_from_slice(new)).is_some()
}

pub(super) struct MarkedIds;

impl ConnectionIdGenerator for MarkedIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let rest = RandomConnectionIdGenerator::new(ID_BYTES - MARK.len()).generate_cid();
        ConnectionId::new(&[MARK, &rest].concat())
    }

    fn cid_len(&self) -> usize {
        ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
