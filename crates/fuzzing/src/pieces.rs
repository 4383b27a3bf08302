//! Changes the message that a run of pieces holds, and cuts it again.

use bytes::Bytes;
use rankcast_carry::Parcel;
use rankcast_pieces::{Partial, Piece, cut};
use rankcast_plan::Loss;
use rankcast_wire::{MAX_MESSAGE_BYTES, is_repair};

use crate::layers::Change;

const REPAIR_LABEL_BYTES: usize = 5;
const ENTRY_LABEL_BYTES: usize = 16;
/// A log entry starts with its length and its checksum.
const ENTRY_HEAD_BYTES: usize = 8;

/// What a run of frames carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    Parcel,
    Repair,
    /// An entry of the log, for a keeper.
    Entry,
    /// Marks, reports, and parts of any of the others.
    Rest,
}

pub fn cargo(frames: &[Bytes]) -> Cargo {
    if Parcel::parse(frames).is_some() {
        Cargo::Parcel
    } else if frames.first().is_some_and(|frame| is_repair(frame)) {
        Cargo::Repair
    } else if join(frames, ENTRY_LABEL_BYTES).is_some() {
        Cargo::Entry
    } else {
        Cargo::Rest
    }
}

/// The label and the message of the first frame's pieces.
fn join(frames: &[Bytes], label_bytes: usize) -> Option<(&[u8], Bytes)> {
    let (label, mut partial) = (frames.first()?.get(..label_bytes)?, Partial::default());
    for frame in frames.iter().filter(|frame| frame.starts_with(label)) {
        partial.add(Piece::parse(frame.slice(label_bytes..), MAX_MESSAGE_BYTES)?);
    }
    Some((label, partial.join()?))
}

/// The frames of a changed repair, or of a changed entry under a true checksum.
pub fn rewrite(frames: &[Bytes], max_frame: usize, change: Change) -> Option<Vec<Bytes>> {
    let (label, message) = match cargo(frames) {
        Cargo::Repair => join(frames, REPAIR_LABEL_BYTES).map(|(label, repair)| (label, change(&repair)))?,
        Cargo::Entry => {
            let (label, entry) = join(frames, ENTRY_LABEL_BYTES)?;
            let body = change(entry.get(ENTRY_HEAD_BYTES..)?);
            let head = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
            (label, [head.as_flattened(), &body].concat())
        }
        Cargo::Parcel | Cargo::Rest => return None,
    };
    (!message.is_empty()).then(|| cut(label, &[message.into()], max_frame, Loss::independent(0.01)))
}
