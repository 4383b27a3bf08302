//! The time that the lab's records carry.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crate::records::Micros;

/// Unix time as the first host has it. No step of a wall clock moves it.
#[derive(Clone, Copy)]
pub struct Clock {
    origin: Instant,
    wall: Micros,
    offset: &'static AtomicI64,
}

impl Clock {
    /// On a host whose wall clock now shows `wall`.
    pub fn new(wall: Micros) -> Self {
        Self { origin: Instant::now(), wall, offset: Box::leak(Box::default()) }
    }

    /// This host's own time.
    pub fn local(&self) -> Micros {
        self.wall + self.origin.elapsed().as_micros() as Micros
    }

    /// How far the first host's time is ahead of that.
    pub fn offset(&self) -> Micros {
        self.offset.load(Relaxed)
    }

    pub fn set_offset(&self, offset: Micros) {
        self.offset.store(offset, Relaxed);
    }

    pub fn now(&self) -> Micros {
        self.local() + self.offset()
    }

    pub fn until(&self, at: Micros) -> Duration {
        Duration::from_micros(at.saturating_sub(self.now()).max(0) as u64)
    }
}
