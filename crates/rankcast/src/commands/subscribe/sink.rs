//! What the outputs have in common.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::Result;
use rankcast_client::{Consumer, Event, Kind};
use tokio::task::{JoinHandle, spawn_blocking};

/// A batch, or under `--format json` any event, and when its age held.
pub struct Record {
    pub event: Event,
    pub as_of: Duration,
    /// Who answers it, if anyone.
    pub replier: Option<Consumer>,
}

impl Record {
    /// About how much of a reader's work it is.
    pub fn size(&self) -> usize {
        1 + if let Kind::Batch(batch) = &self.event.kind { batch.payload.len() } else { 0 }
    }
}

/// Where records go. They go in groups and from another thread, so that states are heard meanwhile.
pub trait Sink: Send + Sync {
    /// Whether a group of this size must be written before more is taken. What waits goes on ageing.
    fn is_full(&self, records: usize, bytes: usize) -> bool;

    /// Writes records in order, up to a failure or a stop.
    fn write(&self, records: &[Record], flags: &Flags) -> Result<()>;

    /// How many records are acknowledged, so that the position may pass them.
    fn acknowledged(&self) -> Result<u64>;

    /// Makes those outlast a power cut, if they do not yet.
    fn sync(&self) -> Result<()> {
        Ok(())
    }

    /// Whether a reader that is still there has records left to take, after so long a wait.
    fn is_awaiting_reader(&self, _: Duration) -> Result<bool> {
        Ok(false)
    }
}

/// What a write that is under way must know.
pub struct Flags {
    /// The end of a `--count` is near, and a reader may be waiting for it.
    pub ending: AtomicBool,
    /// No further record is to be begun.
    pub stopped: Arc<AtomicBool>,
}

impl Flags {
    pub fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }
}

/// Work on another thread, one piece at a time.
#[derive(Default)]
pub struct Task(Option<JoinHandle<Result<()>>>);

impl Task {
    pub fn is_running(&self) -> bool {
        self.0.is_some()
    }

    pub fn start(&mut self, work: impl FnOnce() -> Result<()> + Send + 'static) {
        assert!(self.0.replace(spawn_blocking(work)).is_none(), "the last piece has been joined");
    }

    /// Waits for any work to end. This is cancel safe.
    pub async fn join(&mut self) -> Result<()> {
        let Some(work) = &mut self.0 else { return Ok(()) };
        let result = work.await;
        self.0 = None;
        result?
    }
}
