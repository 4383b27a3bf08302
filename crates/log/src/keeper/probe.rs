//! Whether a keeper's disk can be read. Batches must outlast a disk that cannot, and yet expire in spite of damage.
//!
//! Bytes that fail their checksum are damage. A read that the disk refuses may work later, so that entry is not given up.
//! And after any read has failed, the keeper reads what it wrote last: damage spares what is written after it.

use std::collections::BTreeSet;

use rankcast_wire::{
    Outbox,
    disk::{Done, Outcome},
};

use crate::{
    entry::open_frame,
    epoch::Position,
    store::{HUNG_BEATS, Store, token},
};

/// A second, in which a peer has usually supplied an entry that could not be read.
const MENDING_BEATS: u32 = 10;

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
    /// The entries whose last reads were refused, and the beats for which there have been any.
    refused: BTreeSet<Position>,
    refused_beats: u32,
}

impl Probe {
    /// Whether reads fail, or hang.
    pub fn is_unreadable(&self) -> bool {
        self.failed || self.beats >= HUNG_BEATS || self.is_refusing()
    }

    /// Whether some entry has been refused for a while, and not been mended.
    pub fn is_refusing(&self) -> bool {
        self.refused_beats >= MENDING_BEATS
    }

    /// Whether the disk refused the last read of an entry.
    pub fn has_refused(&self, at: Position) -> bool {
        self.refused.contains(&at)
    }

    /// Notes whether the disk refused a read of an entry.
    pub fn note_entry(&mut self, at: Position, is_refused: bool) {
        _ = if is_refused { self.refused.insert(at) } else { self.refused.remove(&at) };
    }

    /// Returns the first refused entry that is still `lacking`, and forgets those that are not. It is called at each beat.
    pub fn review(&mut self, lacking: impl Fn(Position) -> bool) -> Option<Position> {
        self.refused.retain(|&at| lacking(at));
        self.refused_beats = if self.refused.is_empty() { 0 } else { self.refused_beats.saturating_add(1) };
        self.refused.first().copied()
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
        (self.suspect, self.failed, self.under_way, self.beats) = (!sound, !sound, false, 0);
    }
}
