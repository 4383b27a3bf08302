//! Operations on the files of a node's folder.
//!
//! One lane's operations take effect in the order that it asked. They are answered in that order too,
//! except that others may overtake a read. Whatever was written since the last answered [`Op::Sync`] may
//! be lost or torn in a crash. A file of whole blocks may then also end in what a removed one held.

#[cfg(feature = "sim")]
mod memory;
#[cfg(feature = "sim")]
mod tear;

use bytes::Bytes;
#[cfg(feature = "sim")]
pub use {memory::MemoryDisk, tear::tear};

/// An append that starts and ends at a multiple of this goes straight to the disk, past the system's cache.
pub const BLOCK_BYTES: usize = 4096;

/// An operation, and a token of the lane's choosing that comes back with its result.
#[derive(Debug)]
pub struct Request {
    pub token: u64,
    pub op: Op,
}

/// Something to do to the folder.
#[derive(Debug)]
pub enum Op {
    /// Lists the files whose names start with `prefix`.
    List { prefix: String },
    /// Reads up to `len` bytes.
    Read { file: String, offset: u64, len: usize },
    /// Adds to the end of a file, creating it if need be.
    Append { file: String, parts: Vec<Bytes> },
    /// Makes a file's contents and its name durable.
    Sync { file: String },
    /// Atomically and durably sets a file's contents.
    Replace { file: String, bytes: Bytes },
    /// Frees all after a file's first `len` bytes, which needs no room. A crash may undo it.
    Truncate { file: String, len: u64 },
    /// Removes a file. A read of it that has not been answered may fail, or give other bytes.
    Remove { file: String },
    /// Atomically and durably gives a file another name, which needs no room.
    Rename { file: String, to: String },
    /// Asks how much more the disk would take.
    Room,
}

/// The result of a [`Request`]. An error is the system's own message.
#[derive(Clone, Debug)]
pub struct Done {
    pub token: u64,
    pub result: Result<Outcome, String>,
}

/// Whether an operation's error says that its file does not exist.
pub fn is_missing(error: &str) -> bool {
    error.starts_with("No such file")
}

/// Whether an operation's error says that the disk, or the user's share of it, is full.
pub fn is_full(error: &str) -> bool {
    error.starts_with("No space left") || error.to_lowercase().contains("quota exceeded")
}

/// What an operation gave.
#[derive(Clone, Debug)]
pub enum Outcome {
    /// Names and lengths, sorted by name.
    Listed(Vec<(String, u64)>),
    /// The bytes, which end early where the file does.
    Read(Bytes),
    /// The free bytes.
    Room(u64),
    /// The file is durable. With it comes its *birth*: a number that no crash changes, and that a copy of the file does
    /// not share. It is 0 where the file system keeps none.
    Synced(u64),
    /// Any other operation succeeded.
    Changed,
}
