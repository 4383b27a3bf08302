//! Ties each group to its place. After a power cut, blocks that were never written may show what a
//! removed segment held there, and those frames' own checksums are sound.

use serde::{Deserialize, Serialize};

use crate::{entry::FRAME_HEAD, epoch::Position, message::Bequest};

/// The most [`Addendum::earlier_ends`]. Each takes about 10 bytes of every group, until the epoch's entries leave the index.
pub const MAX_EARLIER_ENDS: usize = 4;

/// Follows the state that ends a group, as an `Option`, so that the zeros or nothing that releases
/// up to 0.2.0 stored read as none.
#[derive(Debug, Serialize, Deserialize)]
pub struct Seal {
    /// The segment and offset of its own frame.
    pub at: (u64, u64),
    /// A checksum of the heads of all the segment's earlier frames, and so of their bytes.
    pub chain: u32,
    pub bequest: Option<Bequest>,
    /// Where its group begins. All before that had been synced. Releases before 0.4.0 stored zeros or nothing.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub start: u64,
}

/// Follows a seal, except in a segment of format 1, which has something else there. Releases before 0.7.0 stored zeros or nothing.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Addendum {
    /// The last entry of each epoch before that of the state's commit mark, newest first. Without these, damage to one
    /// seal and one opening would hide that a whole group of an earlier epoch is committed.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub earlier_ends: Vec<Position>,
    /// The [birth](rankcast_wire::disk::Outcome::Synced) of the file that it was written to. A segment's second seal has
    /// it. The first is written before that is known, and has the previous segment's. The others have 0.
    #[serde(deserialize_with = "rankcast_topology::or_default_at_end")]
    pub birth: u64,
}

/// Follows a segment's frames, as they are written or read.
pub struct Sealer {
    segment: u64,
    chain: crc32fast::Hasher,
}

impl Sealer {
    pub fn new(segment: u64) -> Self {
        Self { segment, chain: crc32fast::Hasher::new() }
    }

    pub fn add(&mut self, frame: &[u8]) {
        self.chain.update(&frame[..FRAME_HEAD.min(frame.len())]);
    }

    /// The seal of a frame that comes next, at this offset.
    pub fn seal(&self, offset: u64) -> Seal {
        Seal { at: (self.segment, offset), chain: self.chain.clone().finalize(), bequest: None, start: 0 }
    }
}
