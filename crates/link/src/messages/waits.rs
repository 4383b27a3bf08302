//! How long packets wait inside the two nodes, which the window must not take for a queue on the path.
//!
//! Each end tells the other in its pulses: microseconds (4 B), after the flags.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use super::sorter::MOST_HOLD;

#[derive(Default)]
pub(crate) struct Waits {
    near: AtomicU32,
    far: AtomicU32,
    told: AtomicU32,
}

impl Waits {
    /// The wait at this end.
    pub(super) fn near(&self) -> Duration {
        Duration::from_micros(self.near.load(Relaxed).into())
    }

    /// The wait at the neighbour.
    pub(super) fn far(&self) -> Duration {
        Duration::from_micros(self.far.load(Relaxed).into()).min(MOST_HOLD)
    }

    pub(super) fn set_near(&self, wait: Duration) {
        self.near.store(wait.as_micros() as u32, Relaxed);
    }

    /// Whether the wait has grown by too much to leave for the next beat.
    pub(crate) fn is_news(&self) -> bool {
        self.near.load(Relaxed) > self.told.load(Relaxed) / 16 * 17 + 100
    }

    /// What a pulse says.
    pub(crate) fn tell(&self) -> [u8; 4] {
        let near = self.near.load(Relaxed);
        self.told.store(near, Relaxed);
        near.to_be_bytes()
    }

    /// Takes what a pulse said. A build that does not sort says nothing.
    pub(crate) fn hear(&self, said: &[u8]) {
        self.far.store(said.first_chunk().map_or(0, |&said| u32::from_be_bytes(said)), Relaxed);
    }
}
