//! Entries that travel as frames, each labelled with its entry's position. The parts of a peer's answer
//! travel alike, under a position that the keeper who asked made up.

use std::{collections::BTreeMap, time::Duration};

use bytes::{Buf, Bytes};
use rankcast_pieces::{Partial, Piece};
use rankcast_plan::Loss;
use rankcast_topology::{Link, NodeId};
use rankcast_wire::{Epoch, MAX_BATCH_BYTES, MAX_FLIGHT_GENERATIONS};

use crate::epoch::Position;

/// What each frame starts with. A position may start with any byte, even that of a repair's frames.
const PIECE: u8 = 1;
/// A full flight, with ample room for its header.
const MAX_ENTRY_BYTES: usize = (MAX_FLIGHT_GENERATIONS + 1) * MAX_BATCH_BYTES;
/// A writer's widest window. It holds two thirds of a second of 2,000 of the largest batches a second.
pub const MAX_WINDOW: u64 = 64 << 20;
/// Past this all pieces are dropped, and the writer sends them again.
const MAX_BYTES: usize = 2 * MAX_WINDOW as usize;

const LEAST_REST: Duration = Duration::from_millis(50);
const MOST_REST: Duration = Duration::from_secs(30);
/// Frames that have served for this long have a clean record again.
pub const PROBATION: Duration = Duration::from_secs(2);

/// How long to use messages after frames have failed, given how long they `served` since their `last` rest.
pub fn next_rest(last: Duration, served: Duration) -> Duration {
    if served < PROBATION { (4 * last).clamp(LEAST_REST, MOST_REST) } else { LEAST_REST }
}

/// Cuts what is `parts` end to end, to suit the worst of `links`.
pub fn cut<'a>(at: Position, parts: &[Bytes], links: impl IntoIterator<Item = &'a Link>) -> Vec<Bytes> {
    let worst = |(frame, loss), link: &Link| (link.max_frame().min(frame), link.loss.max(loss));
    let (max_frame, loss) = links.into_iter().fold((usize::MAX, 0.0), worst);
    let label = [&[PIECE][..], &at.epoch.to_le_bytes(), &at.index.to_le_bytes()].concat();
    rankcast_pieces::cut(&label, parts, max_frame, Loss::independent(loss))
}

/// Whether a frame's position is in this epoch.
pub fn is_of(frame: &[u8], epoch: Epoch) -> bool {
    frame.strip_prefix(&[PIECE]).is_some_and(|rest| rest.starts_with(&epoch.to_le_bytes()))
}

fn parse(mut frame: Bytes) -> Option<(Position, Piece)> {
    frame.try_get_u8().ok().filter(|&kind| kind == PIECE)?;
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

    /// Whether the entry that follows `tip` is lost: two later ones have come whole, which no reordering explains.
    pub fn has_lost(&self, tip: Position) -> bool {
        self.entries.range(tip..).filter(|(_, (_, partial))| partial.is_whole()).nth(1).is_some()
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

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;
    use rankcast_wire::is_repair;

    use super::*;

    #[test]
    fn a_part_is_lost_once_two_later_ones_are_whole() {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        let (mut parts, taken) = (Arrivals::default(), Position { epoch: 1, index: 1 });
        for (index, is_lost) in [(3, false), (4, true)] {
            for frame in cut(Position { epoch: 1, index }, &["part".into()], mesh.links.values()) {
                assert!(parts.add(NodeId(0), frame, taken));
            }
            assert_eq!((parts.take_after(taken), parts.has_lost(taken)), (None, is_lost));
        }
    }

    #[test]
    fn no_position_makes_a_piece_pass_for_a_repairs() {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        for at in (1..=256).map(|epoch| Position { epoch, index: 1 }) {
            let frame = cut(at, &["entry".into()], mesh.links.values()).remove(0);
            assert!(!is_repair(&frame) && is_of(&frame, at.epoch));
            assert_eq!(parse(frame).unwrap().0, at);
        }
    }
}
