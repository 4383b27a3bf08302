//! Credit for frames, so that none is lost to a socket whose reader is off its core.
//!
//! A socket holds some tens of milliseconds of a heavy stream, and less of the burst that follows a stall. A hole there wastes
//! all the work above it, and its repair crosses every queue twice. So a reader *grants* credit: it says how far it has read
//! each lane, and how many more datagrams its socket holds. The sender's [`Throttle`](super::Throttle) keeps the rest back.
//!
//! Grants have a slot of their own, so that they wait behind no frames. They go by the numbers that datagrams claim before
//! they are opened. A forged number can only bring a grant that is ignored, or one that is too generous.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use rankcast_topology::StreamId;
use rankcast_wire::Time;

/// A window's worth of datagrams brings so many grants, so that one can be lost.
const GRANTS_A_WINDOW: u32 = 3;
const ENTRY_BYTES: usize = 13;
/// So many fit the smallest MTU.
const MOST_ENTRIES: usize = 32;

/// A reader's word about one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The low bits of the number after the last datagram that it has read.
    pub read: u32,
    /// How many more its socket holds.
    pub window: u32,
    /// At the reader: when that datagram reached its machine. At the sender: when the grant would have come if it had been read at once.
    pub reached: Time,
}

/// A session's grants, both ways.
#[derive(Default)]
pub(super) struct Credit {
    /// What this end would grant now, and how far it had read when it last did.
    given: BTreeMap<StreamId, (Grant, u32)>,
    /// The neighbour's latest, and when each came.
    pub taken: BTreeMap<StreamId, (Grant, Time)>,
}

impl Credit {
    /// Notes a read, and returns the grants to send if they are due. All streams' go together.
    pub fn read(&mut self, stream: StreamId, grant: Grant, is_probe: bool, now: Time) -> Option<Vec<u8>> {
        let (latest, told) =
            self.given.entry(stream).or_insert((grant, grant.read.wrapping_sub(grant.window)));
        *latest = grant;
        if !is_probe && grant.read.wrapping_sub(*told) < grant.window / GRANTS_A_WINDOW {
            return None;
        }
        *told = grant.read;
        let others = self.given.iter_mut().filter(|(_, (latest, told))| latest.read != *told);
        let others = others.map(|(&stream, (latest, told))| {
            *told = latest.read;
            (stream, *latest)
        });
        let mut bytes = Vec::new();
        for (stream, Grant { read, window, reached }) in
            [(stream, grant)].into_iter().chain(others).take(MOST_ENTRIES)
        {
            bytes.put_u8(stream.0);
            bytes.put_u32(read);
            bytes.put_u32(window);
            bytes.put_u32(now.since(reached).as_micros().try_into().unwrap_or(u32::MAX));
        }
        Some(bytes)
    }

    /// Takes the neighbour's grants, which reached this machine `now`.
    pub fn take(&mut self, bytes: &[u8], now: Time) {
        for mut entry in bytes.as_chunks::<ENTRY_BYTES>().0.iter().map(|entry| &entry[..]) {
            let (stream, read, window) = (StreamId(entry.get_u8()), entry.get_u32(), entry.get_u32());
            let reached = Time(now.0.saturating_sub(entry.get_u32().into()));
            self.taken.insert(stream, (Grant { read, window, reached }, now));
        }
    }
}
