//! What the outputs have in common.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use rankcast_client::{Consumer, Event, Kind, Position};

use super::format;

/// A batch, or under `--format json` any event, and when its age held.
pub struct Record {
    pub event: Event,
    pub as_of: Duration,
    /// Where its stream resumes after it, if it moves that.
    pub after: Option<Position>,
    /// When it turns stale on the same clock, unless stale batches are wanted too.
    pub fresh_until: Option<Duration>,
    /// Whether an earlier run with the same consumer or position file may have had it.
    pub may_repeat: bool,
    /// Who answers it, if anyone.
    pub replier: Option<Consumer>,
}

impl Record {
    /// About how much of a reader's work it is.
    pub fn size(&self) -> usize {
        1 + if let Kind::Batch(batch) = &self.event.kind { batch.payload.len() } else { 0 }
    }
}

/// Tells of an event that is not written. Nobody need be reading, but a gap or a silence must not pass untold otherwise.
pub fn tell(Event { stream, kind }: &Event) -> Result<()> {
    match anstream::stderr().write_all(format!("{stream}: {}\n", format::notice(kind)).as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        told => told.context("cannot write to standard error"),
    }
}

/// Where records go. They go in groups and from another thread, so that states are heard meanwhile.
pub trait Sink: Send + Sync {
    /// Whether a group of this size must be written before more is taken. What waits goes on ageing.
    fn is_full(&self, records: usize, bytes: usize) -> bool;

    /// Writes records in order, up to a failure or a stop, and acknowledges those that it has written.
    fn write(&self, records: &[Record], shared: &Shared) -> Result<()>;

    /// Makes acknowledged records outlast a power cut, if they do not yet.
    fn sync(&self) -> Result<()> {
        Ok(())
    }
}

/// What the pump shares with a write that is under way.
#[derive(Default)]
pub struct Shared {
    /// How many records the position may pass.
    pub acknowledged: AtomicU64,
    /// The end of a `--count` is near, and a reader may be waiting for it.
    pub ending: AtomicBool,
    /// No further record is to be begun.
    pub stopped: Arc<AtomicBool>,
}

impl Shared {
    pub fn is_stopped(&self) -> bool {
        self.stopped.load(SeqCst)
    }
}
