//! Keeps a socket from overflowing while its worker is held up.
//!
//! A usual kernel buffer holds 25 ms of a heavy stream, and a busy machine keeps a thread off its core for longer. So worker 0
//! looks in on such sockets, and moves what their workers have left unread into a queue that they read first.

use std::{
    collections::VecDeque,
    sync::{
        Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use rankcast_driver::{BACKLOG_BYTES, Datagrams};
use rankcast_wire::Time;

use crate::shared::lock;

/// Worker 0 looks in no more often than the first. If the second would do, the kernel's buffer is enough by itself.
const PERIODS: (Duration, Duration) = (Duration::from_millis(3), Duration::from_millis(30));
/// What a batch costs beyond its bytes.
const KEEPING_BYTES: usize = 256;

/// How often to look in on a socket of so many `buffer_bytes` that takes a stream of this `load`, if at all: three times
/// while it fills. The kernel doubles the buffer, and coding and its own bookkeeping nearly double the load.
pub(super) fn period(buffer_bytes: usize, load: u64) -> Option<Duration> {
    let period = Duration::from_secs_f64(buffer_bytes as f64 / load.max(1) as f64 / 3.0);
    (period < PERIODS.1).then_some(period.max(PERIODS.0))
}

/// What has been read from one socket for its worker. The socket is read only under this lock, which keeps the order.
#[derive(Default)]
pub(super) struct Spill {
    queue: Mutex<VecDeque<Datagrams>>,
    bytes: AtomicUsize,
    /// When the batch that was last read from the socket reached the machine.
    latest: AtomicU64,
}

impl Spill {
    pub(super) fn is_empty(&self) -> bool {
        self.bytes.load(SeqCst) == 0
    }

    pub(super) fn latest(&self) -> Time {
        Time(self.latest.load(SeqCst))
    }

    /// For the socket's worker: the next batch, from here or else by `read`.
    pub(super) fn next(&self, read: impl FnOnce() -> Option<Datagrams>) -> Option<Datagrams> {
        let mut queue = lock(&self.queue);
        let spilled = queue.pop_front().inspect(|batch| _ = self.bytes.fetch_sub(weight(batch), SeqCst));
        spilled.or_else(|| read().inspect(|batch| self.latest.store(batch.reached.0, SeqCst)))
    }

    /// For worker 0: takes what `read` gives while there is room. It never waits for a worker that is reading.
    pub(super) fn fill(&self, mut read: impl FnMut() -> Option<Datagrams>) {
        let mut room = BACKLOG_BYTES.saturating_sub(self.bytes.load(SeqCst));
        while room > 0
            && let Ok(mut queue) = self.queue.try_lock()
            && let Some(batch) = read()
        {
            room = room.saturating_sub(weight(&batch));
            self.bytes.fetch_add(weight(&batch), SeqCst);
            self.latest.store(batch.reached.0, SeqCst);
            queue.push_back(batch);
        }
    }
}

fn weight(batch: &Datagrams) -> usize {
    batch.read.held + KEEPING_BYTES
}
