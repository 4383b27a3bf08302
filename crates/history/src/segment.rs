//! The history's files. Each is a row of blocks, and is only ever added to, by one run of the monitor.
//!
//! A block is a [`Label`]'s length (1 B), the label, its checksum (4 B), a [`Block`], and its checksum. So a search passes
//! over a block without reading it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom},
    ops::Range,
};

use bytes::Bytes;
use rankcast_topology::{NodeId, StreamId, or_default_at_end};
use rankcast_wire::{Seq, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::message::Mark;

/// What the names of segments start with, in the node's data folder. In order of their names, they are in order of age.
pub const PREFIX: &str = "history-";
/// Well above the names of the largest topology.
const MAX_BLOCK_BYTES: u32 = 8 << 20;
const CHECKSUM_BYTES: usize = 4;

/// What a block holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Label {
    /// An [`Opening`].
    Opening,
    /// Commits of these numbers, at these wall times. With no numbers, it says that the log was restarted at that one.
    Commits(StreamId, Range<Seq>, Range<u64>),
    /// Marks within these numbers.
    Marks(StreamId, Range<Seq>),
}

/// See [`Label`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Block {
    /// First in each segment, and after each new topology.
    Opening(Opening),
    /// Each an encoded [`Commit`](crate::message::Commit).
    Commits(Vec<Bytes>),
    /// The marks of many receivers, and the places among them all of those that are in doubt.
    Marks(Vec<(NodeId, Vec<Step>)>, #[serde(deserialize_with = "or_default_at_end")] BTreeSet<usize>),
}

/// What ids stand for, which a later topology may not say.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opening {
    /// The sources and receivers.
    pub nodes: BTreeMap<NodeId, String>,
    /// The streams.
    pub streams: BTreeMap<StreamId, String>,
    /// Earlier blocks have marks only below these numbers.
    pub marked: BTreeMap<StreamId, Seq>,
    /// The receivers, each with its streams if it does not take all. Release 0.5.0 lists none.
    #[serde(deserialize_with = "or_default_at_end")]
    pub takes: BTreeMap<NodeId, Option<Vec<StreamId>>>,
    /// By when the monitor had this topology, in Unix microseconds.
    #[serde(deserialize_with = "or_default_at_end")]
    pub since: u64,
    /// Its version.
    #[serde(deserialize_with = "or_default_at_end")]
    pub version: u64,
}

/// A mark, as its difference from the one before in its block: in its first number, its length, and in its time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Step(i64, u64, i64);

/// Turns the marks of one block into steps, or back.
#[derive(Default)]
pub(crate) struct Steps(Seq, u64);

impl Steps {
    pub fn step_to(&mut self, Mark { seqs, wall_ms, .. }: &Mark) -> Step {
        let Self(first, wall) = std::mem::replace(self, Self(seqs.start, *wall_ms));
        Step(seqs.start.wrapping_sub(first) as i64, seqs.end - seqs.start, wall_ms.wrapping_sub(wall) as i64)
    }

    pub fn take(&mut self, Step(first, len, wall): Step, maybe_earlier: bool) -> Mark {
        *self = Self(self.0.wrapping_add_signed(first), self.1.wrapping_add_signed(wall));
        Mark { seqs: self.0..self.0.saturating_add(len), wall_ms: self.1, maybe_earlier }
    }
}

/// A block's bytes on the disk.
pub fn write(label: &Label, block: &Block) -> Bytes {
    let block = encode(block);
    let label = encode(&(label, block.len() as u32));
    [&[label.len() as u8][..], &label, &checksum(&label), &block, &checksum(&block)].concat().into()
}

pub(crate) fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|at| hash.as_bytes()[at])
}

/// The value in bytes that end with their checksum.
pub(crate) fn check<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    bytes
        .split_last_chunk()
        .filter(|(bytes, sum)| checksum(bytes) == **sum)
        .and_then(|(bytes, _)| decode(bytes))
}

/// The first `len` bytes of a file. It keeps its own place in it, as readers may share the file's.
struct Part<R> {
    file: R,
    at: u64,
    len: u64,
}

impl<R: Read + Seek> Read for Part<R> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let len = self.len.saturating_sub(self.at).min(bytes.len() as u64);
        self.file.seek(SeekFrom::Start(self.at))?;
        // An early end must not pass for a write that is under way.
        self.file.read_exact(&mut bytes[..len as usize]).map_err(io::Error::other)?;
        self.at += len;
        Ok(len as usize)
    }
}

impl<R: Seek> Seek for Part<R> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(SeekFrom::Start(self.at))?;
        self.file.seek(to).inspect(|&at| self.at = at)
    }
}

/// Reads one segment. It takes an end within a block for a write that is under way, or that a crash cut short.
pub(crate) struct Reader<R> {
    file: BufReader<Part<R>>,
    /// What is left of the block whose label was read last.
    unread: usize,
    pub is_damaged: bool,
}

impl<R: Read + Seek> Reader<R> {
    /// Reads up to `len`, and fails if the file no longer has that length.
    pub fn new(file: R, len: u64) -> Self {
        let file = Part { file, at: 0, len };
        Self { file: BufReader::with_capacity(64 << 10, file), unread: 0, is_damaged: false }
    }

    pub fn next_label(&mut self) -> io::Result<Option<Label>> {
        self.file.seek_relative(std::mem::take(&mut self.unread) as i64)?;
        let Some(len) = self.file.by_ref().bytes().next().transpose()? else { return Ok(None) };
        let Some((label, len @ ..=MAX_BLOCK_BYTES)) = self.read(usize::from(len) + CHECKSUM_BYTES)? else {
            return Ok(None);
        };
        self.unread = len as usize + CHECKSUM_BYTES;
        Ok(Some(label))
    }

    /// The last label's block.
    pub fn block(&mut self) -> io::Result<Option<Block>> {
        let len = std::mem::take(&mut self.unread);
        self.read(len)
    }

    fn read<T: DeserializeOwned>(&mut self, len: usize) -> io::Result<Option<T>> {
        let mut bytes = vec![0; len];
        match self.file.read_exact(&mut bytes) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
            read => read?,
        }
        let value = check(&bytes);
        self.is_damaged |= value.is_none() && !(bytes.ends_with(&[0]) && self.ends_in_zeros()?);
        Ok(value)
    }

    /// A power cut may leave a file longer than what reached the disk.
    fn ends_in_zeros(&mut self) -> io::Result<bool> {
        let at = self.file.stream_position()?;
        let other = self.file.by_ref().bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?;
        self.file.seek(SeekFrom::Start(at)).map(|_| other.is_none())
    }
}
