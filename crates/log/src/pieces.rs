//! Entries that travel as frames, each labelled with its entry's position. The parts of a peer's answer
//! travel alike, under a position that the keeper who asked made up.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use rankcast_pieces::{Partial, Piece};
use rankcast_plan::Loss;
use rankcast_topology::{Link, NodeId};
use rankcast_wire::{MAX_BATCH_BYTES, MAX_FLIGHT_GENERATIONS};

use crate::epoch::Position;

/// A full flight, with ample room for its header.
const MAX_ENTRY_BYTES: usize = (MAX_FLIGHT_GENERATIONS + 1) * MAX_BATCH_BYTES;
/// A writer's widest window. It holds two thirds of a second of 2,000 of the largest batches a second.
pub const MAX_WINDOW: u64 = 64 << 20;
/// Past this all pieces are dropped, and the writer sends them again.
const MAX_BYTES: usize = 2 * MAX_WINDOW as usize;

/// Cuts what is `parts` end to end, to suit the worst of `links`.
pub fn cut<'a>(at: Position, parts: &[Bytes], links: impl IntoIterator<Item = &'a Link>) -> Vec<Bytes> {
    let worst = |(frame, loss), link: &Link| (link.max_frame().min(frame), link.loss.max(loss));
    let (max_frame, loss) = links.into_iter().fold((usize::MAX, 0.0), worst);
    let label = [at.epoch, at.index].map(u64::to_le_bytes);
    rankcast_pieces::cut(label.as_flattened(), parts, max_frame, Loss::independent(loss))
}

fn parse(mut frame: Bytes) -> Option<(Position, Piece)> {
    let at = Position { epoch: frame.try_get_u64_le().ok()?, index: frame.try_get_u64_le().ok()? };
    Some((at, Piece::parse(frame, MAX_ENTRY_BYTES)?))
}

/// A keeper's pieces, until they make the entry that its log needs next.
#[derive(Default)]
pub struct Arrivals {
    entries: BTreeMap<Position, (NodeId, Partial)>,
    bytes: usize,
}

impl Arrivals {
    /// Takes a piece, unless the log is at `tip` or past it. Returns whether it was well formed.
    pub fn add(&mut self, source: NodeId, frame: Bytes, tip: Position) -> bool {
        let Some((at, piece)) = parse(frame) else { return false };
        if at <= tip {
            return true;
        }
        if self.bytes > MAX_BYTES {
            *self = Self::default();
        }
        let (sender, partial) = self.entries.entry(at).or_insert((source, Partial::default()));
        let before = partial.weight();
        let fits = *sender == source && partial.add(piece);
        self.bytes += partial.weight() - before;
        fits
    }

    /// The frame of the entry that follows `tip` in its epoch, unchecked, and who sent it, once it is whole.
    pub fn take_after(&mut self, tip: Position) -> Option<(NodeId, Bytes)> {
        let next = Position { index: tip.index.checked_add(1)?, ..tip };
        loop {
            let first = self.entries.first_entry()?;
            let whole = *first.key() == next && first.get().1.is_whole();
            if *first.key() > tip && !whole {
                return None;
            }
            let (source, partial) = first.remove();
            self.bytes -= partial.weight();
            if whole {
                return Some((source, partial.join()?));
            }
        }
    }
}
