//! What the kernel does with datagrams that have reached a machine.

use std::collections::{BTreeMap, VecDeque};

use rankcast_driver::{Datagrams, Placement, Route};
use rankcast_link::{Kind, runs};
use rankcast_wire::Lane;

/// What the kernel keeps for a socket where `net.core.rmem_max` has been raised to a usual 4 MiB.
pub const SOCKET_BYTES: usize = 4 << 20;

/// The worker whose socket takes a batch. As in the runtime, the first datagram decides.
pub fn steer(datagrams: &Datagrams, placement: &Placement) -> usize {
    let bytes = &datagrams.read.bytes;
    match runs(&bytes[..datagrams.segment.min(bytes.len())], datagrams.segment).next() {
        Some((Kind::Frames(lane @ Lane::Stream(_)), _)) => placement.worker(lane),
        _ => 0,
    }
}

#[derive(Default)]
pub struct Socket {
    unread: VecDeque<Datagrams>,
    bytes: usize,
    /// The datagrams that found it full. The kernel tells of them with its next read.
    overflowed: BTreeMap<Route, u64>,
}

impl Socket {
    /// Returns whether there was room.
    pub fn push(&mut self, datagrams: Datagrams) -> bool {
        let has_room = self.bytes < SOCKET_BYTES;
        if has_room {
            self.bytes += datagrams.read.bytes.len();
            self.unread.push_back(datagrams);
        } else {
            *self.overflowed.entry(datagrams.route).or_default() += datagrams.count();
        }
        has_room
    }

    /// The next batch, and how many datagrams of its route have been dropped.
    pub fn pop(&mut self) -> Option<(Datagrams, u64)> {
        let datagrams = self.unread.pop_front()?;
        self.bytes -= datagrams.read.bytes.len();
        let dropped = self.overflowed.remove(&datagrams.route).unwrap_or(0);
        Some((datagrams, dropped))
    }

    pub fn is_empty(&self) -> bool {
        self.unread.is_empty()
    }
}
