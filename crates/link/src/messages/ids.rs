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
