//! Changes the message that a run of pieces holds, and cuts it again.

use bytes::Bytes;
use rankcast_carry::{ExtractParcel, Parcel};
use rankcast_pieces::{Partial, Piece, cut};
use rankcast_plan::Loss;
use rankcast_wire::{MAX_MESSAGE_BYTES, is_repair};

use crate::layers::Change;

const REPAIR_LABEL_BYTES: usize = 5;
const LOG_LABEL_BYTES: usize = 17;
/// A log entry starts with its length and its checksum.
const ENTRY_HEAD_BYTES: usize = 8;

/// What a run of frames carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cargo {
    Parcel,
    /// What a flight has for an `addressed_only` receiver.
    Extracts,
    Repair,
    /// An entry of the log, for a keeper.
    Entry,
    /// A part of a keeper's answer to a peer.
    Answer,
    /// Marks, reports, and parts of any of the others.
    Rest,
}

pub fn cargo(frames: &[Bytes]) -> Cargo {
    if ExtractParcel::parse(frames).is_some() {
        Cargo::Extracts
    } else if Parcel::parse(frames).is_some() {
        Cargo::Parcel
    } else if frames.first().is_some_and(|frame| is_repair(frame)) {
        Cargo::Repair
    } else if let Some((_, message)) = join(frames, LOG_LABEL_BYTES) {
        let is_entry = message.get(ENTRY_HEAD_BYTES..).is_some_and(|body| entry(body) == message);
        if is_entry { Cargo::Entry } else { Cargo::Answer }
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

fn entry(body: &[u8]) -> Vec<u8> {
    [[body.len() as u32, crc32fast::hash(body)].map(u32::to_le_bytes).as_flattened(), body].concat()
}

/// The frames of the changed message. An entry keeps a true checksum.
pub fn rewrite(frames: &[Bytes], max_frame: usize, change: Change) -> Option<Vec<Bytes>> {
    let cargo = cargo(frames);
    let (label, message) =
        join(frames, if cargo == Cargo::Repair { REPAIR_LABEL_BYTES } else { LOG_LABEL_BYTES })?;
    let changed = match cargo {
        Cargo::Repair | Cargo::Answer => change(&message),
        Cargo::Entry => entry(&change(&message[ENTRY_HEAD_BYTES..])),
        Cargo::Parcel | Cargo::Extracts | Cargo::Rest => return None,
    };
    (!changed.is_empty()).then(|| cut(label, &[changed.into()], max_frame, Loss::independent(0.01)))
}
