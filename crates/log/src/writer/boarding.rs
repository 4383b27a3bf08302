//! The flight that is not closed yet.

use std::time::Duration;

use rankcast_plan::{Leeway, cheapest_code};
use rankcast_topology::{Code, USUAL_WITHIN_MS};
use rankcast_wire::{GenerationInfo, Hashed, Packer, Seq, Time};

/// A flight's batches all get the age of its earliest, so they were published within this long for each millisecond of
/// `within_ms`. By default that is several times the gap between a busy stream's flights, and a quarter of what ages may be off by.
const SPREAD: Duration = Duration::from_micros(500);

/// The code for a flight of these generations, under a topology whose own is `full`.
pub fn code_for(generations: &[GenerationInfo], full: Code, leeway: Leeway) -> Code {
    if leeway.narrow { cheapest_code(full, generations.iter().map(|it| it.len as usize)) } else { full }
}

/// A batch with its number in the stream, and when it was published.
pub struct Numbered {
    pub batch: Hashed,
    pub seq: Seq,
    pub made: Time,
}

/// Consecutive batches of about one age.
pub struct Boarding {
    pub first: Seq,
    pub batches: usize,
    pub bytes: u64,
    pub packer: Packer,
    pub earliest: Time,
    latest: Time,
}

impl Boarding {
    /// An empty flight that will start with `first`.
    pub fn new(first: &Numbered) -> Self {
        Self {
            first: first.seq,
            batches: 0,
            bytes: 0,
            packer: Packer::default(),
            earliest: first.made,
            latest: first.made,
        }
    }

    pub fn suits(&self, next: &Numbered, within_ms: u32) -> bool {
        self.latest.max(next.made).since(self.earliest.min(next.made))
            <= SPREAD * within_ms.max(USUAL_WITHIN_MS)
            && self.packer.has_room(&next.batch)
    }

    pub fn push(&mut self, Numbered { batch, seq, made }: Numbered) {
        debug_assert_eq!(seq, self.first + self.batches as u64);
        (self.earliest, self.latest) = (self.earliest.min(made), self.latest.max(made));
        (self.batches, self.bytes) = (self.batches + 1, self.bytes + u64::from(batch.bytes()));
        self.packer.push(batch);
    }
}
