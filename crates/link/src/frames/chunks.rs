//! The memory that frames are opened into.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

/// Opened frames share allocations of this size at most: large enough to be cheap, and small enough that
/// one frame that is kept pins little else. Only a frame that is longer gets a longer one.
pub(super) const CHUNK_BYTES: usize = 13 << 10;
/// More than a worker opens at once.
const REMEMBERED: usize = 32;

/// The latest chunks. One whose frames have all been dropped is still in the core's cache, and need not be
/// cleared, since only what is written into it is handed out.
#[derive(Default)]
pub(super) struct Chunks(VecDeque<Bytes>);

impl Chunks {
    /// At least `len` bytes of any value.
    pub(super) fn take(&mut self, len: usize) -> BytesMut {
        if !(CHUNK_BYTES / 2..=CHUNK_BYTES).contains(&len) {
            return BytesMut::zeroed(len);
        }
        let free = self.0.iter().rposition(Bytes::is_unique).and_then(|at| self.0.remove(at));
        free.map_or_else(|| BytesMut::zeroed(CHUNK_BYTES), BytesMut::from)
    }

    /// Makes a chunk ready to be shared among its frames.
    pub(super) fn share(&mut self, mut chunk: BytesMut) -> Bytes {
        // A split makes it counted once and for all, where each first clone would allocate a count.
        let chunk = chunk.split().freeze();
        if chunk.len() == CHUNK_BYTES {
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
            let mut chunk = chunks.take(CHUNK_BYTES - 100);
            let old = std::mem::replace(&mut chunk[0], byte);
            (old, chunks.share(chunk).slice(..1))
        };
        let (first, second) = (frame(1), frame(2));
        assert_eq!((first.1[0], second.0), (1, 0));
        drop(first);
        assert_eq!((frame(3).0, second.1[0]), (1, 2));
    }
}
