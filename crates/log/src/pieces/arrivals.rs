//! A keeper's pieces, until they make the entry that its log needs next.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_codec::erasure;
use rankcast_topology::NodeId;

use super::{Head, Layout, MAX_ENTRY_BYTES};
use crate::epoch::Position;

/// Twice a writer's widest window. Past this all are dropped, and the writer sends them again.
const MAX_BYTES: usize = 32 << 20;
/// What a piece costs beyond its bytes.
const KEEPING_BYTES: usize = 128;

/// The entries of which some pieces have come.
#[derive(Default)]
pub struct Arrivals {
    entries: BTreeMap<Position, Partial>,
    bytes: usize,
}

struct Partial {
    source: NodeId,
    layout: Layout,
    /// Each block's pieces, sorted by their place. A block takes no more than it needs.
    blocks: BTreeMap<u16, Vec<(usize, Bytes)>>,
    pieces: usize,
}

impl Arrivals {
    /// Takes a piece, unless the log is at `tip` or past it. Returns whether it was well formed.
    pub fn add(&mut self, source: NodeId, mut piece: Bytes, tip: Position) -> bool {
        let Some(Head { at, len, block, chunk }) = Head::take(&mut piece) else { return false };
        let layout = Layout { len: len as usize, piece: piece.len() };
        if layout.len > MAX_ENTRY_BYTES || usize::from(block) >= layout.blocks() {
            return false;
        }
        if at <= tip {
            return true;
        }
        if self.bytes > MAX_BYTES {
            *self = Self::default();
        }
        let blocks = BTreeMap::new();
        let partial = self.entries.entry(at).or_insert(Partial { source, layout, blocks, pieces: 0 });
        if (partial.source, partial.layout) != (source, layout) {
            return false;
        }
        let held = partial.blocks.entry(block).or_default();
        if held.len() < layout.data(block.into())
            && let Err(place) = held.binary_search_by_key(&chunk.into(), |&(chunk, _)| chunk)
        {
            held.insert(place, (chunk.into(), piece));
            partial.pieces += 1;
            self.bytes += layout.piece + KEEPING_BYTES;
        }
        true
    }

    /// The frame of the entry that follows `tip` in its epoch, unchecked, and who sent it, once it is whole.
    pub fn take_after(&mut self, tip: Position) -> Option<(NodeId, Bytes)> {
        let next = Position { index: tip.index.checked_add(1)?, ..tip };
        loop {
            let first = self.entries.first_entry()?;
            let whole = *first.key() == next && first.get().pieces == first.get().layout.pieces();
            if *first.key() > tip && !whole {
                return None;
            }
            let partial = first.remove();
            self.bytes -= partial.pieces * (partial.layout.piece + KEEPING_BYTES);
            if whole {
                return Some((partial.source, partial.join()?));
            }
        }
    }
}

impl Partial {
    fn join(&self) -> Option<Bytes> {
        let mut frame = Vec::with_capacity(self.layout.pieces() * self.layout.piece);
        for pieces in self.blocks.values() {
            let chunks: Vec<_> = pieces.iter().map(|(chunk, piece)| (*chunk, &piece[..])).collect();
            erasure::append_data(&chunks, &mut frame).ok()?;
        }
        frame.truncate(self.layout.len);
        Some(frame.into())
    }
}
