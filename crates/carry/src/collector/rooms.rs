//! Memory for decoded batches, which is used again and again.

use bytes::{Bytes, BytesMut};
use rankcast_wire::Generation;

/// Old batches often lapse several at a time.
const MOST_RETURNED: usize = 16;

#[derive(Debug, Default)]
pub struct Rooms(Vec<BytesMut>);

impl Rooms {
    /// Starts with `count` rooms whose pages have been touched. Touching a page for the first time can
    /// cost several times as much as decoding into it, which a busy stream cannot make up for.
    pub fn prepared(count: usize, len: usize) -> Self {
        Self((0..count).map(|_| std::iter::repeat_n(1_u8, len).collect()).collect())
    }

    /// `len` bytes of any value.
    pub fn take(&mut self, len: usize) -> BytesMut {
        let spare = self.0.pop().filter(|spare| fits(spare, len));
        let mut room = spare.unwrap_or_else(|| BytesMut::with_capacity(len));
        room.resize(len, 0);
        room
    }

    /// The first `len` bytes of a room.
    pub fn cut(mut room: BytesMut, len: usize) -> Bytes {
        room.truncate(len);
        if fits(&room, len) { room.freeze() } else { Bytes::copy_from_slice(&room) }
    }

    /// Takes a batch's memory, if nothing else holds it.
    pub fn recycle(&mut self, batch: Generation) {
        let payload = batch.payload().clone();
        drop(batch);
        if self.0.len() < MOST_RETURNED {
            self.0.extend(payload.try_into_mut().ok());
        }
    }
}

/// Stores count a batch by its length, so a small one must not pin much more.
fn fits(room: &BytesMut, len: usize) -> bool {
    (len..len * 9 / 8).contains(&room.capacity())
}
