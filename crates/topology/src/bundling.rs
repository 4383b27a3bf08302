//! What a stream of small batches comes to, once they share generations.

use std::time::Duration;

use crate::{MAX_BATCH_BYTES, Stream, Topology};

/// The longest batch that shares a generation. Three fit in one. Sharing costs a copy and a second hash, and would save a
/// larger batch under a fifth of its bytes on a link.
pub const MAX_BUNDLED_BYTES: usize = 16_000;
/// What a bundle holds for each batch beyond its bytes: its entry, a few addressees, and a publisher's id to itself.
pub const RECORD_BYTES: usize = 40;
/// A flight that would have more is taken for several.
const USUAL_GENERATIONS: usize = 8;

/// The least gap between a busy stream's flights, where streams declare so many batches a second in all. Relays and
/// receivers pay for every flight, so it grows with that, to 8 ms at 12,000.
pub fn flight_gap(rate: u32) -> Duration {
    const FULL_GAP: Duration = Duration::from_millis(8);
    const FULL_RATE: u32 = 12_000;
    FULL_GAP * rate.min(FULL_RATE) / FULL_RATE
}

/// The usual flight of a stream whose batches are sure to share generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BundledFlight {
    /// Its batches, at least.
    pub batches: usize,
    /// The generations that they take.
    pub generations: usize,
    /// The length of each.
    pub generation_bytes: usize,
}

impl Topology {
    /// The flight of a stream at `rate`, if its batches are small and come too quickly to travel alone.
    pub fn bundled_flight(&self, stream: &Stream, rate: u32) -> Option<BundledFlight> {
        let (batches, len) = ((flight_gap(rate) * rate).as_secs() as usize, stream.batch_bytes as usize);
        (batches > 1 && len <= MAX_BUNDLED_BYTES).then(|| {
            let each = MAX_BATCH_BYTES / (len + RECORD_BYTES);
            let batches = batches.min(USUAL_GENERATIONS * each);
            let generations = batches.div_ceil(each);
            BundledFlight {
                batches,
                generations,
                generation_bytes: batches.div_ceil(generations) * (len + RECORD_BYTES),
            }
        })
    }

    /// The generations a second that a stream makes at its declared rate, and the length of each.
    pub fn generations(&self, stream: &Stream) -> (u64, usize) {
        self.bundled_flight(stream, stream.rate).map_or(
            (stream.rate.into(), stream.batch_bytes as usize),
            |flight| {
                (
                    u64::from(stream.rate) * flight.generations as u64 / flight.batches as u64,
                    flight.generation_bytes,
                )
            },
        )
    }
}
