//! A ring of messages, with one writer and one reader.
//!
//! A message is its length in four bytes, and then its bytes, padded to a multiple of four. It never wraps: a length of
//! `SKIP` says that the next is at the ring's beginning. A writer that finds the ring empty begins there too, so a reader
//! that keeps up touches only as much memory as one burst takes, and finds it in the cache.
//!
//! Each side keeps its own position to itself, and checks the one that its peer shows.

use std::io;

use bytes::{Buf, Bytes, BytesMut};

pub use crate::region::Word;
use crate::{
    OwnRegion, PeerRegion, broken,
    region::{CAPACITY, OwnWords},
};

const LENGTH_BYTES: usize = 4;
const SKIP: u32 = u32::MAX;
/// The longest message.
pub const MAX_MESSAGE_BYTES: usize = CAPACITY - LENGTH_BYTES;

/// One side's ends of both rings.
pub fn ends(own: OwnRegion, peer: PeerRegion) -> (Writer, Reader) {
    let reader = Reader {
        own: own.words().clone(),
        peer: peer.clone(),
        read: 0,
        restarts: 0,
        copies: BytesMut::new(),
    };
    (Writer { own, peer, written: 0, unread: 0, restarts: 0 }, reader)
}

fn offset(position: u32) -> usize {
    position as usize % CAPACITY
}

/// The first position from this one on that is at the ring's beginning.
fn next_lap(position: u32) -> u32 {
    position.wrapping_add(offset(position.wrapping_neg()) as u32)
}

fn distance(from: u32, to: u32) -> usize {
    to.wrapping_sub(from) as usize
}

fn footprint(length: usize) -> usize {
    LENGTH_BYTES + length.next_multiple_of(LENGTH_BYTES)
}

/// Writes this side's ring.
pub struct Writer {
    own: OwnRegion,
    peer: PeerRegion,
    written: u32,
    /// The bytes before `written` that the reader is not known to be done with.
    unread: usize,
    restarts: u32,
}

impl Writer {
    /// Has `fill` write a message of this length, and returns whether there was room for it.
    pub fn push(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> io::Result<bool> {
        if length > MAX_MESSAGE_BYTES {
            let problem = format!("a message has {length} bytes, and may have {MAX_MESSAGE_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, problem));
        }
        // A reader that has yet to see a restart shows a position from before it.
        self.unread = self.unread.min(distance(self.peer.load(Word::Read), self.written));
        if self.unread == 0 {
            (self.written, self.restarts) = (next_lap(self.written), self.restarts.wrapping_add(1));
            self.own.words().store(Word::Restarts, self.restarts);
        }
        let (size, tail) = (footprint(length), CAPACITY - offset(self.written));
        let skipped = if size > tail { tail } else { 0 };
        if self.unread + skipped + size > CAPACITY {
            return Ok(false);
        }
        if skipped > 0 {
            self.claim(SKIP, skipped);
        }
        fill(&mut self.claim(length as u32, size)[..length]);
        self.own.words().store(Word::Written, self.written);
        Ok(true)
    }

    /// Takes the next `size` bytes, and returns what follows the `length` in them.
    fn claim(&mut self, length: u32, size: usize) -> &mut [u8] {
        let at = offset(self.written);
        (self.written, self.unread) = (self.written.wrapping_add(size as u32), self.unread + size);
        let (head, body) = self.own.data(at..at + size).split_at_mut(LENGTH_BYTES);
        head.copy_from_slice(&length.to_ne_bytes());
        body
    }
}

/// Reads the peer's ring.
pub struct Reader {
    own: OwnWords,
    peer: PeerRegion,
    read: u32,
    restarts: u32,
    /// It is empty between messages. Its memory is used again once they have been dropped.
    copies: BytesMut,
}

impl Reader {
    /// A copy of the next message, if there is one.
    pub fn pop(&mut self) -> io::Result<Option<Bytes>> {
        let written = self.peer.load(Word::Written);
        if written == self.read {
            return Ok(None);
        }
        // The ring is not empty, so the writer cannot restart again meanwhile.
        let restarts = self.peer.load(Word::Restarts);
        if std::mem::replace(&mut self.restarts, restarts) != restarts || self.length() == SKIP {
            self.read = next_lap(self.read);
        }
        let (at, length) = (offset(self.read) + LENGTH_BYTES, self.length() as usize);
        if length > CAPACITY - at || !(footprint(length)..=CAPACITY).contains(&distance(self.read, written)) {
            return Err(broken("has damaged its ring"));
        }
        self.peer.copy(at..at + length, &mut self.copies);
        self.read = self.read.wrapping_add(footprint(length) as u32);
        self.own.store(Word::Read, self.read);
        Ok(Some(self.copies.split().freeze()))
    }

    fn length(&mut self) -> u32 {
        let at = offset(self.read);
        self.peer.copy(at..at + LENGTH_BYTES, &mut self.copies);
        self.copies.get_u32_ne()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn ring() -> (Writer, Reader) {
        let [(near, near_file), (far, far_file)] = [(); 2].map(|()| OwnRegion::new().unwrap());
        (ends(near, PeerRegion::map(&far_file).unwrap()).0, ends(far, PeerRegion::map(&near_file).unwrap()).1)
    }

    #[test]
    fn messages_come_whole_and_in_order_through_skips_restarts_and_the_wrap_of_positions() {
        let ((mut writer, mut reader), mut rng) = (ring(), StdRng::seed_from_u64(1));
        let (mut sent, mut wraps) = (VecDeque::new(), 0);
        let near_the_wrap = (8 * CAPACITY as u32).wrapping_neg();
        (writer.written, reader.read) = (near_the_wrap, near_the_wrap);
        writer.own.words().store(Word::Written, near_the_wrap);
        reader.own.store(Word::Read, near_the_wrap);
        for step in 0..20_000 {
            if rng.random_bool(if step / 100 % 4 == 0 { 0.7 } else { 0.4 }) {
                let length = rng.random_range(0..=MAX_MESSAGE_BYTES) >> rng.random_range(0..20);
                let before = writer.written;
                if writer.push(length, |bytes| bytes.fill(step as u8)).unwrap() {
                    sent.push_back(Bytes::from(vec![step as u8; length]));
                }
                assert!(!sent.is_empty(), "an empty ring takes any message");
                wraps += u32::from(writer.written < before);
            } else {
                assert!(reader.pop().unwrap() == sent.pop_front());
            }
        }
        assert!(wraps > 0);
    }

    #[test]
    fn a_reader_that_keeps_up_uses_only_the_beginning() {
        let (mut writer, mut reader) = ring();
        for _ in 0..5000 {
            assert!(writer.push(1000, |_| ()).unwrap() && reader.pop().unwrap().is_some());
            assert_eq!(offset(writer.written), 1004);
        }
    }

    #[test]
    fn the_longest_message_fits_and_a_longer_one_is_an_error() {
        let (mut writer, mut reader) = ring();
        for length in [1, MAX_MESSAGE_BYTES, MAX_MESSAGE_BYTES, 0] {
            assert!(writer.push(length, |_| ()).unwrap());
            assert_eq!(reader.pop().unwrap().unwrap().len(), length);
        }
        assert!(writer.push(MAX_MESSAGE_BYTES + 1, |_| ()).is_err());
    }
}
