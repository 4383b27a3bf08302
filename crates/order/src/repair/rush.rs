//! Lets tiny answers share a tick.
//!
//! A backlog of tiny flights comes as thousands of messages a second, and a tick takes longer than checking one of them.

use std::time::Duration;

use rankcast_wire::{Seq, Time};

use crate::fetch::Fetcher;

/// An answer that fits one packet is tiny.
const TINY_BYTES: usize = 1200;
/// With so many requests standing, no link runs dry within a [`STEP`].
const LEAST_WANTED: usize = 512;
const STEP: Duration = Duration::from_millis(2);

/// When the tick that has been put off is due.
#[derive(Default)]
pub(crate) struct Rush(Option<Time>);

impl Rush {
    /// Whether the tick after this message of repair can wait.
    pub fn defers(&mut self, message: &[u8], fetcher: &Fetcher<Seq>, now: Time) -> bool {
        message.len() <= TINY_BYTES
            && fetcher.len() >= LEAST_WANTED
            && now < *self.0.get_or_insert(now + STEP)
    }

    pub fn ticked(&mut self) {
        self.0 = None;
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0
    }
}
