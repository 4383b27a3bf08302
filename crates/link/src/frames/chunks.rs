//! The memory that frames are opened into.

use std::{collections::VecDeque, ops::RangeInclusive};

use bytes::{Bytes, BytesMut};

/// Opened frames share allocations of this size at most: large enough to be cheap, and small enough that
/// one frame that is kept pins little else. Only a frame that is longer gets a longer one.
pub(super) const CHUNK_BYTES: usize = 13 << 10;
/// The lengths that are worth a whole chunk.
const USUAL: RangeInclusive<usize> = CHUNK_BYTES / 2..=CHUNK_BYTES;
/// More than a worker opens at once.
const REMEMBERED: usize = 32;

/// The latest chunks. One whose frames have all been dropped is likely to be still in the core's cache.
#[derive(Default)]
pub(super) struct Chunks(VecDeque<Bytes>);

impl Chunks {
    /// A chunk that holds these bytes. One long copy need not fetch the memory that it overwrites, as short ones do.
    pub(super) fn copy(&mut self, bytes: &[u8]) -> BytesMut {
        if !USUAL.contains(&bytes.len()) {
            return bytes.into();
        }
        let free = self.0.iter().rposition(Bytes::is_unique).and_then(|at| self.0.remove(at));
        let mut chunk = free.map_or_else(|| BytesMut::with_capacity(CHUNK_BYTES), BytesMut::from);
        chunk.clear();
        chunk.extend_from_slice(bytes);
        chunk
    }

    /// Makes a chunk ready to be shared among its frames.
    pub(super) fn share(&mut self, mut chunk: BytesMut) -> Bytes {
        // A split makes it counted once and for all, where each first clone would allocate a count.
        let chunk = chunk.split().freeze();
        if USUAL.contains(&chunk.len()) {
            self.0.push_back(chunk.clone());
            self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
        }
        chunk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chunk_is_used_again_only_when_its_frames_are_gone() {
        let mut chunks = Chunks::default();
        let mut frame = |byte| {
            let chunk = chunks.copy(&[byte; CHUNK_BYTES - 100]);
            chunks.share(chunk).slice(..1)
        };
        let (first, second) = (frame(1), frame(2));
        assert_eq!((first[0], second[0]), (1, 2));
        let place = first.as_ptr();
        drop(first);
        assert_eq!((frame(3).as_ptr(), second[0]), (place, 2));
    }
}
