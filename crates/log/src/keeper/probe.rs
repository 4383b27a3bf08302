//! Whether a keeper's disk can be read at all. Batches must outlast a disk that cannot, and yet expire in spite of damage.
//!
//! So after a read has failed, the keeper reads what it wrote last. Damage spares what is written after it, and so
//! cannot hold up expiry while the log grows.

use rankcast_wire::{
    Outbox,
    disk::{Done, Outcome},
};

use crate::{
    entry::open_frame,
    store::{HUNG_BEATS, Store, token},
};

/// How reads have gone lately.
#[derive(Default)]
pub struct Probe {
    /// No read has succeeded since one failed.
    suspect: bool,
    /// Nor did a probe.
    failed: bool,
    under_way: bool,
    /// The beats for which reads have waited, with none answered.
    beats: u32,
}

impl Probe {
    /// Whether reads fail, or hang.
    pub fn is_unreadable(&self) -> bool {
        self.failed || self.beats >= HUNG_BEATS
    }

    /// Notes that a read has ended, and whether it gave anything sound.
    pub fn note(&mut self, sound: bool) {
        (self.suspect, self.failed, self.beats) = (!sound, self.failed && !sound, 0);
    }

    /// Probes a suspect disk. `reading` says whether other reads are under way.
    pub fn beat(&mut self, reading: bool, store: &Store, out: &mut Outbox) {
        self.beats = self.beats.saturating_add((reading || self.under_way).into());
        if let Some(op) = store.last_frame().filter(|_| self.suspect && !self.under_way) {
            self.under_way = true;
            out.disk(token::PROBE, op);
        }
    }

    /// Takes a probe's result.
    pub fn finish(&mut self, done: Done) {
        let sound = matches!(done.result, Ok(Outcome::Read(frame)) if open_frame::<()>(&frame).is_some());
        *self = Self { suspect: !sound, failed: !sound, ..Self::default() };
    }
}
