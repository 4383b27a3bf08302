//! A capped link, as a node finds it at one input.

use std::{sync::OnceLock, time::Duration};

use rankcast_wire::{
    Time,
    flow::{Gauge, Path, Priority, Room},
};

#[derive(Debug)]
pub struct Line {
    rate: u64,
    queued: usize,
    urged: OnceLock<Time>,
}

impl Line {
    /// It sends `rate` bytes a second, and is `busy` for so long with what it has been given.
    pub fn new(rate: f64, busy: Duration) -> Self {
        Self { rate: rate as u64, queued: (rate * busy.as_secs_f64()) as usize, urged: OnceLock::new() }
    }
}

impl Gauge for Line {
    fn path(&self) -> Path {
        Path::default()
    }

    fn room(&self, now: Time, priority: Priority, coming: usize) -> Room {
        match priority {
            Priority::Control => Room::Now(usize::MAX),
            _ => Room::in_queue(now, self.queued + coming, self.rate),
        }
    }

    fn urge(&self, until: Time) {
        _ = self.urged.set(until);
    }

    fn urged_until(&self) -> Time {
        self.urged.get().copied().unwrap_or_default()
    }
}
