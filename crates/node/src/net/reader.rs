//! One worker's reading of its sockets.

use std::{sync::Arc, time::Duration};

use rankcast_driver::{Datagrams, Route};
use rankcast_wire::Time;

use super::{Batch, Socket, shelf::Shelf};
use crate::{clock, shared::Shared};

/// The causes of drops cost tens of microseconds to look up, so drops gather for this long, well short of when a gap
/// counts as loss.
const GATHER: Duration = Duration::from_millis(20);
/// Or until there are this many. Twice as many full batches overrun the replay window, and count at once.
const GATHERED: u64 = 32;

pub(crate) struct Reader {
    worker: usize,
    sockets: Vec<Arc<Socket>>,
    version: u64,
    shelf: Shelf,
    bytes_read: usize,
    /// Drops whose cause has yet to be looked up, and when to.
    drops: Vec<(Arc<Socket>, u64)>,
    explain_at: Time,
}

impl Reader {
    pub(crate) fn new(worker: usize, stocked_bytes: usize) -> Self {
        let (sockets, version, drops, explain_at) = Default::default();
        Self { bytes_read: 0, worker, sockets, version, shelf: Shelf::new(stocked_bytes), drops, explain_at }
    }

    /// The sockets to wait for, in the order in which [`Reader::read`] numbers them.
    pub(crate) fn sockets(&mut self, shared: &Shared) -> &[Arc<Socket>] {
        if let Some(sockets) = shared.sockets.changed(self.worker, &mut self.version) {
            self.sockets = sockets;
        }
        &self.sockets
    }

    pub(crate) fn read(&mut self, socket: usize, shared: &Shared) -> Option<Datagrams> {
        let socket = &self.sockets[socket];
        let near = socket.address;
        let batch = socket.receive(&mut self.shelf.buffer).unwrap_or_else(|error| {
            shared.events.log("receive_error", format!("cannot receive on {near}: {error}"));
            None
        });
        let Batch { from, bytes, segment, dropped, reached } = batch?;
        let len = bytes.len();
        self.bytes_read += len;
        if dropped > 0 {
            self.drops.push((socket.clone(), dropped.into()));
            if self.drops.iter().map(|(_, dropped)| dropped).sum::<u64>() >= GATHERED {
                self.explain_at = Time(0);
            }
            self.explain_drops(clock::now(), shared);
        }
        Some(Datagrams { route: Route { near, far: from }, read: self.shelf.take(len), segment, reached })
    }

    /// How many bytes it has read since the last call.
    pub(crate) fn take_count(&mut self) -> usize {
        std::mem::take(&mut self.bytes_read)
    }

    /// When [`Reader::explain_drops`] is next due.
    pub(crate) fn deadline(&self) -> Option<Time> {
        (!self.drops.is_empty()).then_some(self.explain_at)
    }

    pub(crate) fn explain_drops(&mut self, now: Time, shared: &Shared) {
        if self.deadline().is_some_and(|due| due <= now) {
            self.explain_at = now + GATHER;
            shared.sockets.explain_drops(std::mem::take(&mut self.drops), now, shared);
        }
    }
}
