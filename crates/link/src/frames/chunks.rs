//! The memory that frames are opened into.

use std::{
    collections::VecDeque,
    ops::{Deref, RangeInclusive},
    sync::Arc,
};

use bytes::{Bytes, BytesMut};

/// Opened frames share allocations of this size at most: large enough to be cheap, and small enough that
/// one frame that is kept pins little else. Only a frame that is longer gets a longer one.
pub(super) const CHUNK_BYTES: usize = 13 << 10;
/// The lengths that are worth a whole chunk.
const USUAL: RangeInclusive<usize> = CHUNK_BYTES / 2..=CHUNK_BYTES;
/// More than a worker opens at once.
const REMEMBERED: usize = 32;

/// A frame that was opened in a socket's buffer pins all of that. This many serve the largest flight twice over, and
/// are all that a neighbour can pin by having a frame of each kept.
const MOST_ADOPTED: usize = 40;

#[derive(Default)]
pub(super) struct Chunks {
    /// One whose frames have all been dropped is likely to be still in the core's cache.
    latest: VecDeque<Bytes>,
    /// Each adopted buffer holds a clone.
    adopted: Arc<()>,
}

struct Adopted<B> {
    buffer: B,
    _counted: Arc<()>,
}

impl<B: Deref<Target = [u8]>> AsRef<[u8]> for Adopted<B> {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Chunks {
    pub(super) fn may_adopt(&self) -> bool {
        Arc::strong_count(&self.adopted) <= MOST_ADOPTED
    }

    /// Makes a socket's buffer ready to be shared among its frames.
    pub(super) fn adopt(&self, buffer: impl Deref<Target = [u8]> + Send + 'static) -> Bytes {
        Bytes::from_owner(Adopted { buffer, _counted: Arc::clone(&self.adopted) })
    }

    /// A chunk that holds these bytes. One long copy need not fetch the memory that it overwrites, as short ones do.
    pub(super) fn copy(&mut self, bytes: &[u8]) -> BytesMut {
        if !USUAL.contains(&bytes.len()) {
            return bytes.into();
        }
        let free = self.latest.iter().rposition(Bytes::is_unique).and_then(|at| self.latest.remove(at));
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
            self.latest.push_back(chunk.clone());
            self.latest.drain(..self.latest.len().saturating_sub(REMEMBERED));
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
