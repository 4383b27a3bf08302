//! Large messages that travel as frames, which cost a third of what a link's messages do and never wait
//! for a lost packet. A message is cut into blocks of equal pieces, and each block gets spares.
//!
//! A frame holds the caller's label, which says what message it is of, then the message's length, the
//! block, the piece's place in it, and the piece. Nothing here sends again or slows down: callers do.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use rankcast_codec::erasure::{self, MAX_DATA};
use rankcast_plan::Loss;

/// What a piece's frame holds after its label.
const HEAD_BYTES: usize = 7;
/// What holding a piece costs beyond its bytes.
const KEEPING_BYTES: usize = 128;
/// A frame shares its memory with those that came with it. A shorter piece is copied, or it could pin a hundred
/// times its weight.
const LEAST_SHARED: usize = 1024;

/// One piece of a message.
pub struct Piece {
    layout: Layout,
    block: u16,
    /// Its place in the block. Spares follow the data.
    chunk: u8,
    bytes: Bytes,
}

impl Piece {
    /// Reads what follows a frame's label, unless it is malformed or of a message longer than `most`.
    pub fn parse(mut bytes: Bytes, most: usize) -> Option<Self> {
        let (len, block, chunk) = (bytes.len() > HEAD_BYTES)
            .then(|| (bytes.get_u32_le() as usize, bytes.get_u16_le(), bytes.get_u8()))?;
        let layout = Layout { len, piece: bytes.len() };
        (len <= most && usize::from(block) < layout.blocks()).then_some(Self { layout, block, chunk, bytes })
    }
}

/// The pieces that have come of one message.
#[derive(Default)]
pub struct Partial {
    layout: Option<Layout>,
    /// Each block's pieces, sorted by their place. A block takes no more than it needs.
    blocks: BTreeMap<u16, Vec<(usize, Bytes)>>,
    pieces: usize,
}

impl Partial {
    /// Takes a piece. Returns false if it does not fit the others.
    pub fn add(&mut self, Piece { layout, block, chunk, bytes }: Piece) -> bool {
        if *self.layout.get_or_insert(layout) != layout {
            return false;
        }
        // Short pieces get no room in advance, or one could take many times its weight.
        let room = if layout.piece < LEAST_SHARED { 0 } else { layout.data(block.into()) };
        let held = self.blocks.entry(block).or_insert_with(|| Vec::with_capacity(room));
        if held.len() < layout.data(block.into())
            && let Err(place) = held.binary_search_by_key(&chunk.into(), |&(chunk, _)| chunk)
        {
            let bytes = if bytes.len() < LEAST_SHARED { Bytes::copy_from_slice(&bytes) } else { bytes };
            held.insert(place, (chunk.into(), bytes));
            self.pieces += 1;
        }
        true
    }

    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        self.layout.map_or(0, |layout| self.pieces * (layout.piece + KEEPING_BYTES))
    }

    /// Whether enough have come.
    pub fn is_whole(&self) -> bool {
        self.layout.is_some_and(|layout| self.pieces == layout.pieces())
    }

    /// The message, if it is whole. Nothing has checked its contents.
    pub fn join(&self) -> Option<Bytes> {
        let layout = self.layout.filter(|_| self.is_whole())?;
        let mut message = Vec::with_capacity(layout.pieces() * layout.piece);
        for pieces in self.blocks.values() {
            let chunks: Vec<_> = pieces.iter().map(|(chunk, piece)| (*chunk, &piece[..])).collect();
            erasure::append_data(&chunks, &mut message).ok()?;
        }
        message.truncate(layout.len);
        Some(message.into())
    }
}

/// How a message of `len` bytes falls into pieces of `piece` bytes. The last is padded with zeros.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Layout {
    len: usize,
    piece: usize,
}

impl Layout {
    fn pieces(self) -> usize {
        self.len.div_ceil(self.piece)
    }

    fn blocks(self) -> usize {
        self.pieces().div_ceil(MAX_DATA)
    }

    /// How many pieces of data a block has.
    fn data(self, block: usize) -> usize {
        (self.pieces() - block * MAX_DATA).min(MAX_DATA)
    }
}

/// Cuts a message, which is not empty and is `parts` end to end, for links that carry `max_frame` bytes and lose `loss`.
pub fn cut(label: &[u8], parts: &[Bytes], max_frame: usize, loss: Loss) -> Vec<Bytes> {
    cut_with(label, parts, max_frame, |data| loss.spares(data))
}

/// The same, with so many `spares` for a block of so many pieces.
pub fn cut_with(
    label: &[u8],
    parts: &[Bytes],
    max_frame: usize,
    spares: impl Fn(usize) -> usize,
) -> Vec<Bytes> {
    let len: usize = parts.iter().map(Bytes::len).sum();
    let head_bytes = label.len() + HEAD_BYTES;
    let layout = Layout { len, piece: len.div_ceil(len.div_ceil(max_frame - head_bytes)) };
    let stride = head_bytes + layout.piece;
    let mut rest = Parts { first: &[], later: parts };
    let (mut pieces, mut parity) = (Vec::new(), Vec::new());
    for block in 0..layout.blocks() {
        let data = layout.data(block);
        let spares = spares(data);
        let put_head = |chunk: usize, to: &mut Vec<u8>| {
            to.put_slice(label);
            to.put_u32_le(len as u32);
            to.put_u16_le(block as u16);
            to.put_u8(chunk as u8);
        };
        let mut bytes = Vec::with_capacity((data + spares) * stride);
        for chunk in 0..data {
            put_head(chunk, &mut bytes);
            rest.pour(layout.piece, &mut bytes);
        }
        parity.resize(spares * layout.piece, 0);
        erasure::encode(
            &bytes.chunks(stride).map(|piece| &piece[head_bytes..]).collect::<Vec<_>>(),
            &mut parity,
        );
        for (spare, chunk) in parity.chunks(layout.piece).zip(data..) {
            put_head(chunk, &mut bytes);
            bytes.extend_from_slice(spare);
        }
        let mut bytes = Bytes::from(bytes);
        pieces.extend((0..data + spares).map(|_| bytes.split_to(stride)));
    }
    pieces
}

/// What is left of some parts, with zeros after them.
struct Parts<'a> {
    first: &'a [u8],
    later: &'a [Bytes],
}

impl Parts<'_> {
    fn pour(&mut self, len: usize, to: &mut Vec<u8>) {
        let end = to.len() + len;
        loop {
            let taken;
            (taken, self.first) = self.first.split_at(self.first.len().min(end - to.len()));
            to.extend_from_slice(taken);
            match self.later.split_first() {
                Some((first, later)) if to.len() < end => (self.first, self.later) = (first, later),
                _ => return to.resize(end, 0),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn any_pieces_that_number_the_data_give_the_message_and_one_fewer_do_not() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for lens in [&[1][..], &[1427], &[200, 1228], &[91_328], &[900, 48_000, 1, 43_000], &[49_152; 16]] {
            let parts: Vec<Bytes> = lens.iter().map(|&len| rng.random_iter().take(len).collect()).collect();
            let frames = cut(&[9; 16], &parts, 1450, Loss::independent(0.02));
            assert!(frames.iter().all(|frame| frame.len() <= 1450 && frame.starts_with(&[9; 16])));
            let piece = |frame: &Bytes| Piece::parse(frame.slice(16..), 1 << 20).unwrap();
            let mut enough = Vec::new();
            for (block, frames) in frames.chunk_by(|a, b| piece(a).block == piece(b).block).enumerate() {
                let (mut frames, data) = (frames.to_vec(), piece(&frames[0]).layout.data(block));
                frames.shuffle(rng);
                enough.extend(frames.drain(..data));
            }
            enough.shuffle(rng);
            let (last, mut partial) = (enough.pop().unwrap(), Partial::default());
            assert!(enough.iter().chain(&enough).all(|frame| partial.add(piece(frame))));
            assert!(partial.join().is_none());
            partial.add(piece(&last));
            assert_eq!(partial.join(), Some(parts.concat().into()));
        }
    }

    #[test]
    fn short_pieces_do_not_pin_the_buffers_that_they_came_in() {
        let mut partial = Partial::default();
        for frame in cut(&[], &[vec![7; 3000].into()], HEAD_BYTES + 1, Loss::default()).iter().take(100) {
            let buffer = Bytes::from([frame, &[0; 13_000][..]].concat());
            assert!(partial.add(Piece::parse(buffer.slice(..frame.len()), 4000).unwrap()));
            assert!(buffer.is_unique(), "{} bytes are held, and {} counted", buffer.len(), partial.weight());
        }
    }

    #[test]
    fn pieces_with_any_head_cause_no_panic() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let frames = cut(&[], &[vec![7; 3000].into()], 44, Loss::default());
        for _ in 0..200 {
            let mut partial = Partial::default();
            for frame in &frames {
                let mut frame = frame.to_vec();
                match rng.random_range(0..40) {
                    0 => frame[rng.random_range(..HEAD_BYTES)] = rng.random(),
                    1 => frame.truncate(rng.random_range(0..44)),
                    _ => {}
                }
                Piece::parse(frame.into(), 4000).map(|piece| partial.add(piece));
            }
            assert!(partial.join().is_none_or(|message| message.len() <= 4000));
        }
    }
}
