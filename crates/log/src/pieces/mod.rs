//! Entries that travel as frames, which cost a third of what messages do and never wait for a
//! lost packet. An entry is cut into blocks of equal pieces, and each block gets spares.

mod arrivals;

pub use arrivals::Arrivals;
use bytes::{Buf, BufMut, Bytes};
use rankcast_codec::erasure::{self, MAX_DATA};
use rankcast_plan::Loss;
use rankcast_wire::{MAX_BATCH_BYTES, MAX_FLIGHT_BATCHES};

use crate::epoch::Position;

/// The bytes of a [`Head`].
const HEAD_BYTES: usize = 23;
/// A full flight, with ample room for its header.
const MAX_ENTRY_BYTES: usize = (MAX_FLIGHT_BATCHES + 1) * MAX_BATCH_BYTES;

/// What a piece starts with.
struct Head {
    at: Position,
    /// The length of the entry's frame.
    len: u32,
    block: u16,
    /// Its place in the block. Spares follow the data.
    chunk: u8,
}

impl Head {
    fn put(&self, to: &mut Vec<u8>) {
        to.put_u64_le(self.at.epoch);
        to.put_u64_le(self.at.index);
        to.put_u32_le(self.len);
        to.put_u16_le(self.block);
        to.put_u8(self.chunk);
    }

    /// Takes it off the front of a piece.
    fn take(piece: &mut Bytes) -> Option<Self> {
        (piece.len() > HEAD_BYTES).then(|| Self {
            at: Position { epoch: piece.get_u64_le(), index: piece.get_u64_le() },
            len: piece.get_u32_le(),
            block: piece.get_u16_le(),
            chunk: piece.get_u8(),
        })
    }
}

/// How an entry of `len` bytes falls into pieces of `piece` bytes. The last is padded with zeros.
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

/// Cuts an entry's frame, which is `parts` end to end, for links that carry `max_frame` bytes and lose `loss`.
pub fn cut(at: Position, parts: &[Bytes], max_frame: usize, loss: Loss) -> Vec<Bytes> {
    let len: usize = parts.iter().map(Bytes::len).sum();
    let layout = Layout { len, piece: len.div_ceil(len.div_ceil(max_frame - HEAD_BYTES)) };
    let stride = HEAD_BYTES + layout.piece;
    let mut rest = Parts { first: &[], later: parts };
    let (mut pieces, mut parity) = (Vec::new(), Vec::new());
    for block in 0..layout.blocks() {
        let data = layout.data(block);
        let spares = loss.spares(data);
        let head = |chunk: usize| Head { at, len: len as u32, block: block as u16, chunk: chunk as u8 };
        let mut bytes = Vec::with_capacity((data + spares) * stride);
        for chunk in 0..data {
            head(chunk).put(&mut bytes);
            rest.pour(layout.piece, &mut bytes);
        }
        parity.resize(spares * layout.piece, 0);
        erasure::encode(
            &bytes.chunks(stride).map(|piece| &piece[HEAD_BYTES..]).collect::<Vec<_>>(),
            &mut parity,
        );
        for (spare, chunk) in parity.chunks(layout.piece).zip(data..) {
            head(chunk).put(&mut bytes);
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
    use rankcast_topology::NodeId;

    use super::*;

    const AT: Position = Position { epoch: 3, index: 9 };
    const BEFORE: Position = Position { index: 8, ..AT };

    #[test]
    fn any_pieces_that_number_the_data_give_the_entry_and_one_fewer_do_not() {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        for lens in [&[1][..], &[1427], &[200, 1228], &[91_328], &[900, 48_000, 1, 43_000], &[49_152; 16]] {
            let parts: Vec<Bytes> = lens.iter().map(|&len| rng.random_iter().take(len).collect()).collect();
            let pieces = cut(AT, &parts, 1450, Loss::independent(0.02));
            assert!(pieces.iter().all(|piece| piece.len() <= 1450));
            let layout = Layout { len: lens.iter().sum(), piece: pieces[0].len() - HEAD_BYTES };
            let mut enough = Vec::new();
            for (block, pieces) in pieces.chunk_by(|a, b| a[20..22] == b[20..22]).enumerate() {
                let mut pieces = pieces.to_vec();
                pieces.shuffle(rng);
                enough.extend(pieces.drain(..layout.data(block)));
            }
            enough.shuffle(rng);
            let (last, mut arrivals) = (enough.pop().unwrap(), Arrivals::default());
            for piece in enough.iter().chain(&enough) {
                assert!(arrivals.add(NodeId(1), piece.clone(), BEFORE));
            }
            assert!(arrivals.take_after(BEFORE).is_none());
            arrivals.add(NodeId(1), last, BEFORE);
            assert_eq!(arrivals.take_after(BEFORE), Some((NodeId(1), parts.concat().into())));
        }
    }

    #[test]
    fn pieces_with_any_head_cause_no_panic() {
        let rng = &mut ChaCha8Rng::seed_from_u64(2);
        let pieces = cut(AT, &[vec![7; 3000].into()], 60, Loss::default());
        let mut arrivals = Arrivals::default();
        for _ in 0..200 {
            for piece in &pieces {
                let mut piece = piece.to_vec();
                match rng.random_range(0..40) {
                    0 => piece[rng.random_range(16..HEAD_BYTES)] = rng.random(),
                    1 => piece.truncate(rng.random_range(0..60)),
                    _ => {}
                }
                arrivals.add(NodeId(1), piece.into(), BEFORE);
            }
            assert!(arrivals.take_after(BEFORE).is_none_or(|(_, frame)| frame.len() <= MAX_ENTRY_BYTES));
            arrivals.take_after(AT);
        }
    }
}
