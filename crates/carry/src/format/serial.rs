//! Serials tell a sender's emissions apart.
//!
//! Each of its stages counts in a series of its own, and sends every emission to all its children. So a gap in a
//! series shows a child that a whole parcel was lost.

use std::{collections::BTreeMap, ops::Range};

/// The bits that count, below those that name the series. They last for hours at the full rate.
const COUNT: u32 = 0x00FF_FFFF;

/// The serials that one sender has given out.
#[derive(Clone, Debug)]
pub struct Serials {
    /// Random, so that a restart repeats none.
    start: u32,
    counts: BTreeMap<u8, u32>,
}

impl Serials {
    pub fn new(start: u32) -> Self {
        Self { start, counts: BTreeMap::new() }
    }

    /// For a node's `nth` stage in the plan at this `place` of its rota.
    pub fn next(&mut self, place: u8, nth: usize) -> u32 {
        let series = (nth as u8) << 3 | place;
        let count = self.counts.entry(series).or_insert(self.start);
        *count = count.wrapping_add(1);
        u32::from(series) << 24 | *count & COUNT
    }
}

/// The newest serial that a child has seen in each of one parent's series.
#[derive(Debug, Default)]
pub struct Newest(BTreeMap<u8, u32>);

impl Newest {
    /// Notes a serial, and returns those that it has passed over.
    pub fn pass(&mut self, serial: u32) -> Range<u32> {
        let newest = self.0.entry((serial >> 24) as u8).or_insert(serial);
        let skipped = newest.saturating_add(1)..serial;
        if serial.wrapping_sub(*newest) & COUNT <= COUNT / 2 {
            *newest = serial;
        }
        skipped
    }
}
