//! One worker's reading of its sockets.

use std::{sync::Arc, time::Duration};

use rankcast_driver::{Datagrams, Route};
use rankcast_wire::{Time, earliest};

use super::{Batch, Socket, shelf::Shelf, spill};
use crate::{clock, shared::Shared};

/// The causes of drops cost tens of microseconds to look up, so drops gather for this long, well short of when a gap
/// counts as loss.
const GATHER: Duration = Duration::from_millis(20);
/// Or until there are this many. Twice as many full batches overrun the replay window, and count at once.
const GATHERED: u64 = 32;
/// A socket that has brought nothing for this long is not worth waking for.
const QUIET: Duration = Duration::from_millis(100);

pub(crate) struct Reader {
    worker: usize,
    sockets: Vec<Arc<Socket>>,
    version: u64,
    intake: Intake,
    /// The declared bytes a second of the node's busiest stream.
    load: u64,
    /// For worker 0: the other workers' sockets that may need a [spill], how often to look in on them, and when next.
    watched: Vec<(usize, Arc<Socket>)>,
    period: Duration,
    watch_at: Time,
}

/// What it takes to read any socket.
struct Intake {
    shelf: Shelf,
    bytes_read: usize,
    /// Drops whose cause has yet to be looked up, and when to.
    drops: Vec<(Arc<Socket>, u64)>,
    explain_at: Time,
}

impl Reader {
    pub(crate) fn new(worker: usize, stocked_bytes: usize, load: u64) -> Self {
        let (sockets, version, watched, period, watch_at) = Default::default();
        let intake = Intake {
            shelf: Shelf::new(stocked_bytes),
            bytes_read: 0,
            drops: Vec::new(),
            explain_at: Time(0),
        };
        Self { worker, sockets, version, intake, load, watched, period, watch_at }
    }

    /// The sockets to wait for, in the order in which [`Reader::read`] numbers them.
    pub(crate) fn sockets(&mut self, shared: &Shared) -> &[Arc<Socket>] {
        if let Some(mut all) = shared.sockets.changed(&mut self.version) {
            self.sockets =
                all.extract_if(.., |(worker, _)| *worker == self.worker).map(|(_, it)| it).collect();
            let buffer = all.iter().map(|(_, socket)| socket.buffer_bytes).min().filter(|_| self.worker == 0);
            let period = buffer.and_then(|bytes| spill::period(bytes, self.load));
            (self.watched, self.period) = period.map(|period| (all, period)).unwrap_or_default();
        }
        &self.sockets
    }

    /// The sockets that worker 0 has read for this one, of which the kernel says nothing.
    pub(crate) fn spilled(&self) -> impl Iterator<Item = usize> {
        (0..self.sockets.len()).filter(|&socket| !self.sockets[socket].spill.is_empty())
    }

    pub(crate) fn read(&mut self, socket: usize, shared: &Shared) -> Option<Datagrams> {
        let socket = &self.sockets[socket];
        socket.spill.next(|| self.intake.read(socket, shared))
    }

    /// What its sockets at one address hold of each of so many `streams`. Worker 0's first has none if it has others.
    pub(crate) fn room(&self, streams: usize) -> usize {
        let Some(first) = self.sockets.first() else { return 0 };
        let sockets = self.sockets.iter().filter(|socket| socket.address == first.address).count();
        first.buffer_bytes / streams.div_ceil((sockets - usize::from(self.worker == 0)).max(1))
    }

    /// How many bytes it has read since the last call.
    pub(crate) fn take_count(&mut self) -> usize {
        std::mem::take(&mut self.intake.bytes_read)
    }

    /// Does what is due, and returns when more will be.
    pub(crate) fn advance(&mut self, now: Time, shared: &Shared) -> Option<Time> {
        if self.watch_at <= now {
            self.watch_at = now + self.period;
            for (worker, socket) in &self.watched {
                if now.since(socket.spill.latest()) > self.period {
                    socket.spill.fill(|| self.intake.read(socket, shared));
                }
                if !socket.spill.is_empty() {
                    shared.mailboxes[*worker].ring();
                }
            }
        }
        self.intake.explain_drops(now, shared);
        let is_busy = self.watched.iter().any(|(_, socket)| now.since(socket.spill.latest()) < QUIET);
        let has_drops = !self.intake.drops.is_empty();
        earliest([is_busy.then_some(self.watch_at), has_drops.then_some(self.intake.explain_at)])
    }
}

impl Intake {
    fn read(&mut self, socket: &Arc<Socket>, shared: &Shared) -> Option<Datagrams> {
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

    fn explain_drops(&mut self, now: Time, shared: &Shared) {
        if !self.drops.is_empty() && self.explain_at <= now {
            self.explain_at = now + GATHER;
            shared.sockets.explain_drops(std::mem::take(&mut self.drops), now, shared);
        }
    }
}
