//! The manifest's erasure coding.
//!
//! It is cut into shards of one length, and those into blocks with parity of their own. A shard's
//! frame holds the manifest's length, the block's number, and then the shard.

use bytes::{Buf, Bytes};
use rankcast_codec::erasure::{self, MAX_DATA};

use super::{
    FRAME_HEAD_BYTES, Frame, Framing, KEEPING_BYTES, Label,
    frame::{Head, Kind},
};

const MAX_MANIFEST_BYTES: usize = 4 << 20;
const SHARD_HEAD_BYTES: usize = 5;

/// The manifest's frames, each `frame_len` long. The first starts with the label.
pub fn frames(serial: u32, label: &Label, voucher: &[u8], frame_len: usize, framing: Framing) -> Vec<Bytes> {
    let shard_len = frame_len - FRAME_HEAD_BYTES - SHARD_HEAD_BYTES;
    let mut manifest = [&rankcast_wire::encode(label), voucher].concat();
    let len = manifest.len() as u32;
    manifest.resize(manifest.len().next_multiple_of(shard_len), 0);

    let mut buffer = Vec::with_capacity(manifest.len() + manifest.len() / 4 + 4 * frame_len);
    for (block, data) in manifest.chunks(MAX_DATA * shard_len).enumerate() {
        let parity = framing.parity(data, shard_len);
        for (index, shard) in data.chunks(shard_len).chain(parity.chunks(shard_len)).enumerate() {
            buffer.extend(Head { kind: Kind::Manifest, generation: 0, index: index as u8, serial }.bytes());
            buffer.extend(len.to_le_bytes());
            buffer.push(block as u8);
            buffer.extend_from_slice(shard);
        }
    }
    super::pack::cut(buffer.into(), frame_len)
}

/// The block that a shard belongs to, from its frame's body.
pub fn block_of(body: &[u8]) -> u8 {
    body.get(SHARD_HEAD_BYTES - 1).copied().unwrap_or(0)
}

/// The chunks that have come of one erasure-coded block.
#[derive(Clone, Debug)]
pub struct Block {
    needed: usize,
    chunks: Vec<(usize, Vec<u8>)>,
}

impl Block {
    pub fn new(needed: usize) -> Self {
        Self { needed, chunks: Vec::new() }
    }

    /// Keeps a chunk, and says so, unless it is a duplicate or there are enough. It takes a copy, so
    /// that a few chunks do not hold on to a whole receive buffer.
    pub fn insert(&mut self, index: usize, chunk: &[u8]) -> bool {
        let wanted = !self.is_whole() && self.chunks.iter().all(|(held, _)| *held != index);
        if wanted {
            self.chunks.push((index, chunk.to_vec()));
        }
        wanted
    }

    pub fn is_whole(&self) -> bool {
        self.chunks.len() >= self.needed
    }

    /// Whether a chunk of data is known only through parity.
    pub fn used_parity(&self) -> bool {
        self.chunks.iter().any(|(index, _)| *index >= self.needed)
    }

    /// Appends the block's data to `data`.
    pub fn join(&self, data: &mut Vec<u8>) -> Option<()> {
        let start = data.len();
        data.resize(start + self.needed * self.chunks.first()?.1.len(), 0);
        let chunks: Vec<_> = self.chunks.iter().map(|(index, chunk)| (*index, &chunk[..])).collect();
        erasure::decode(self.needed, &chunks, &mut data[start..]).ok()
    }
}

/// A manifest, as its shards come.
#[derive(Clone, Debug, Default)]
pub struct Shards {
    len: usize,
    shard_len: usize,
    blocks: Vec<Block>,
    held_bytes: usize,
}

impl Shards {
    /// Takes a manifest frame. Returns `None` if it does not fit the others.
    pub fn insert(&mut self, Frame { head, mut body }: Frame) -> Option<()> {
        let len = body.try_get_u32_le().ok()? as usize;
        let block = usize::from(body.try_get_u8().ok()?);
        if self.blocks.is_empty() {
            let shards = len.div_ceil(body.len().max(1));
            if body.is_empty() || len > MAX_MANIFEST_BYTES || !(1..=256 * MAX_DATA).contains(&shards) {
                return None;
            }
            let block = |first| Block::new(MAX_DATA.min(shards - first));
            self.blocks = (0..shards).step_by(MAX_DATA).map(block).collect();
            (self.len, self.shard_len) = (len, body.len());
            self.held_bytes = size_of_val(&self.blocks[..]);
        }
        let fits = (len, body.len()) == (self.len, self.shard_len);
        if self.blocks.get_mut(block).filter(|_| fits)?.insert(head.index.into(), &body) {
            self.held_bytes += body.len() + KEEPING_BYTES;
        }
        Some(())
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn is_whole(&self) -> bool {
        !self.blocks.is_empty() && self.blocks.iter().all(Block::is_whole)
    }

    /// The label, if it has come. It usually lies in the first shard, and then nothing is decoded.
    pub fn label(&self) -> Option<Label> {
        let first = self.blocks.first()?.chunks.iter().find(|(index, _)| *index == 0);
        let early = first.and_then(|(_, shard)| rankcast_wire::decode(shard));
        early.or_else(|| rankcast_wire::decode(&self.join()?))
    }

    fn join(&self) -> Option<Vec<u8>> {
        if !self.is_whole() {
            return None;
        }
        let mut manifest = Vec::new();
        self.blocks.iter().try_for_each(|block| block.join(&mut manifest))?;
        manifest.truncate(self.len);
        Some(manifest)
    }
}

/// A parcel's voucher, still in its shards. A receiver seldom needs to put them together.
#[derive(Clone, Debug)]
pub struct Evidence(pub(super) Shards);

impl Evidence {
    /// The manifest without its label. It is empty if the sender's shards were nonsense.
    pub fn voucher(&self) -> Bytes {
        let manifest = Bytes::from(self.0.join().unwrap_or_default());
        postcard::take_from_bytes::<Label>(&manifest)
            .map_or(Bytes::new(), |(_, rest)| manifest.slice_ref(rest))
    }

    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes
    }
}
