//! Cuts a file into batches, and puts it together whole or not at all.
//!
//! Each [`Piece`] says which file it is of and where it lies, so other batches and other files may come between them.

mod inbox;
mod outgoing;
mod versions;

use bytes::Bytes;
use rankcast_topology::take_decoded;
use serde::{Deserialize, Serialize};

pub use inbox::{Inbox, Verdict};
pub use outgoing::Outgoing;

/// The consumer that receives files. No other's reply to a piece counts.
pub const CONSUMER: &str = "files";
/// The largest file.
pub const MAX_FILE_BYTES: u64 = 1 << 30;
/// With its head, a piece is no larger than a stream's usual batch of 48,000 B.
const PIECE_BYTES: u64 = 47_600;
/// What Linux's file systems allow.
const MAX_NAME_BYTES: usize = 255;
const MARK: &[u8] = b"rankcast file 1\n";

/// One sending of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transfer {
    id: [u8; 16],
    /// The file's name, with no folder.
    pub name: String,
    /// Its length.
    pub size: u64,
    /// Its BLAKE3 hash.
    hash: [u8; 32],
}

/// A batch that is part of a file.
#[derive(Debug)]
pub struct Piece {
    transfer: Transfer,
    offset: u64,
    bytes: Bytes,
}

impl Piece {
    /// Reads a batch, unless it is something else.
    pub fn parse(batch: &Bytes) -> Option<Self> {
        let ((transfer, offset), bytes): ((Transfer, u64), _) = take_decoded(batch.strip_prefix(MARK)?)?;
        let fits =
            offset.checked_add(bytes.len() as u64)? <= transfer.size && transfer.size <= MAX_FILE_BYTES;
        (fits && is_plain(&transfer.name)).then(|| Self { transfer, offset, bytes: batch.slice_ref(bytes) })
    }

    /// What it is part of.
    pub fn transfer(&self) -> &Transfer {
        &self.transfer
    }
}

/// Whether a name stays within its folder, and can be neither a draft's nor that of a hidden file of settings.
fn is_plain(name: &str) -> bool {
    let is_special = |letter: char| letter == '/' || letter.is_control();
    (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.starts_with('.') && !name.contains(is_special)
}
