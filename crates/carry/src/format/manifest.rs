//! The manifest's erasure coding.
//!
//! It is cut into shards of one length, and those into blocks with parity of their own. A shard's
//! frame holds the manifest's length, the block's number, and then the shard.

use bytes::{Buf, BufMut, Bytes};
use rankcast_codec::erasure::{self, MAX_DATA};
use rankcast_topology::encode;
use serde::Serialize;
use smallvec::SmallVec;

use super::{
    FRAME_HEAD_BYTES, Frame, Framing, KEEPING_BYTES, Label,
    frame::{Head, Kind},
};

const MAX_MANIFEST_BYTES: usize = 4 << 20;
const SHARD_HEAD_BYTES: usize = 5;
/// The room that a first shard gets on its sender's word. It holds the manifest of a full flight near its source.
const RESERVED_SHARDS: usize = 24;
/// The seal, and the UDP and IPv4 headers.
const ENVELOPE_BYTES: usize = rankcast_wire::SEAL_BYTES + 28;
/// The shards of parity for about ten, at 1% loss.
const USUAL_PARITY: usize = 3;

/// What a frame of the manifest's kind is part of. It stands in the place of the head's generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Manifest = 0,
    /// A preview's label, which is coded as a manifest is.
    Label = 1,
    /// A preview's roots, of which the head's index says how many there are.
    Roots = 2,
    /// An [`ExtractParcel`](crate::ExtractParcel), which has no label.
    Extracts = 3,
}

impl Part {
    pub fn of(head: Head) -> Option<Self> {
        let part =
            [Self::Manifest, Self::Label, Self::Roots, Self::Extracts].get(usize::from(head.generation));
        part.copied().filter(|_| head.kind == Kind::Manifest)
    }
}

/// The frame length at which a manifest of `len` bytes takes the least of a link. Shorter shards make the parity smaller,
/// and each needs a datagram.
pub fn cheapest_frame(len: usize, framing: Framing) -> usize {
    const HEADS: usize = FRAME_HEAD_BYTES + SHARD_HEAD_BYTES;
    let (most, heads) = (usize::from(framing.max_frame()) - HEADS, HEADS + ENVELOPE_BYTES);
    let usual = || (USUAL_PARITY * len / heads).isqrt().max(len.div_ceil(most));
    HEADS + len.div_ceil(framing.lean().map_or_else(usual, |loss| loss.cheapest_shards(len, most, heads)))
}

/// The manifest's frames, which are as long as `frame_len` says for its length. The first starts with the label.
pub fn frames(
    (serial, part): (u32, Part),
    label: &impl Serialize,
    voucher: &[u8],
    frame_len: impl FnOnce(usize) -> usize,
    framing: Framing,
) -> Vec<Bytes> {
    let label = encode(label);
    let len = label.len() + voucher.len();
    let frame_len = frame_len(len);
    let shard_len = frame_len - FRAME_HEAD_BYTES - SHARD_HEAD_BYTES;
    let shards = len.div_ceil(shard_len);
    let blocks = (0..shards).step_by(MAX_DATA).map(|first| MAX_DATA.min(shards - first));
    let blocks = SmallVec::<[_; 1]>::from_iter(blocks.map(|data| (data, data + framing.spares(data))));

    let mut buffer = vec![0; blocks.iter().map(|(_, all)| all * frame_len).sum()];
    let (mut manifest, mut rest) = (label.chain(voucher), &mut buffer[..]);
    for (block, (data, all)) in blocks.into_iter().enumerate() {
        let frames;
        (frames, rest) = rest.split_at_mut(all * frame_len);
        for (index, mut frame) in frames.chunks_mut(frame_len).enumerate() {
            frame.put_slice(
                &Head { kind: Kind::Manifest, generation: part as u8, index: index as u8, serial }.bytes(),
            );
            frame.put_u32_le(len as u32);
            frame.put_u8(block as u8);
            frame.put((&mut manifest).take(if index < data { shard_len } else { 0 }));
        }
        let (data, parity) = frames.split_at_mut(data * frame_len);
        if let Some(parity) = parity.get_mut(frame_len - shard_len..) {
            let data = data.chunks(frame_len).map(|frame| &frame[frame_len - shard_len..]);
            erasure::encode_spaced(&SmallVec::<[_; MAX_DATA]>::from_iter(data), parity, frame_len);
        }
    }
    super::pack::cut(buffer.into(), frame_len)
}

/// The length of the manifest or the extracts that a frame says it is a shard of.
pub fn claimed_len(frame: &[u8]) -> Option<usize> {
    Part::of(Head::parse(frame)?).filter(|part| matches!(part, Part::Manifest | Part::Extracts))?;
    Some(u32::from_le_bytes(*frame[FRAME_HEAD_BYTES..].first_chunk()?) as usize)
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
    /// The shards in the order in which they came. They are copies, so that a few do not hold on to receive buffers.
    bytes: Vec<u8>,
    /// How many of the first shards came in their turn. Unless one was lost or overtaken, those are the manifest.
    in_turn: usize,
    blocks: SmallVec<[Places; 1]>,
    lacking: usize,
}

/// The index of each of a block's shards, and its place among those that came.
type Places = SmallVec<[(u8, u16); 16]>;

impl Shards {
    /// Takes a manifest frame. Returns `None` if it does not fit the others.
    pub fn insert(&mut self, Frame { head, mut body }: Frame) -> Option<()> {
        let len = body.try_get_u32_le().ok()? as usize;
        let block = usize::from(body.try_get_u8().ok()?);
        let shards = len.div_ceil(body.len().max(1));
        if self.blocks.is_empty() {
            if body.is_empty() || len > MAX_MANIFEST_BYTES || !(1..=256 * MAX_DATA).contains(&shards) {
                return None;
            }
            self.blocks.resize(shards.div_ceil(MAX_DATA), Places::new());
            (self.len, self.shard_len, self.lacking) = (len, body.len(), shards);
        }
        let fits = (len, body.len()) == (self.len, self.shard_len);
        let places = self.blocks.get_mut(block).filter(|_| fits)?;
        let (needed, place) = (MAX_DATA.min(shards - block * MAX_DATA), shards - self.lacking);
        if places.len() < needed && places.iter().all(|&(index, _)| index != head.index) {
            places.push((head.index, place as u16));
            let is_in_turn = (block, head.index.into()) == (place / MAX_DATA, place % MAX_DATA);
            self.in_turn += usize::from(is_in_turn && place == self.in_turn);
            if self.bytes.len() == self.bytes.capacity() {
                self.bytes.reserve_exact(self.lacking.min(place.max(RESERVED_SHARDS)) * body.len());
            }
            self.bytes.extend_from_slice(&body);
            self.lacking -= 1;
        }
        Some(())
    }

    pub fn held_bytes(&self) -> usize {
        let shards = self.bytes.len().checked_div(self.shard_len).unwrap_or(0);
        self.bytes.capacity() + shards * KEEPING_BYTES + size_of_val(&self.blocks[..])
    }

    pub fn is_whole(&self) -> bool {
        !self.blocks.is_empty() && self.lacking == 0
    }

    /// The label, if it has come. It usually lies in the first shard, and then nothing is decoded.
    pub fn label(&self) -> Option<Label> {
        let early = rankcast_wire::decode(&self.bytes[..self.in_turn * self.shard_len]);
        early.or_else(|| rankcast_wire::decode(&self.join()?))
    }

    /// Takes so many bytes off the end of a whole manifest.
    pub fn split_off(&mut self, bytes: usize) -> Option<Bytes> {
        let manifest = Bytes::from(self.join()?);
        self.len = self.len.checked_sub(bytes)?;
        Some(manifest.slice(self.len..))
    }

    fn join(&self) -> Option<Vec<u8>> {
        if !self.is_whole() {
            return None;
        }
        let mut manifest = Vec::with_capacity(self.bytes.len());
        for places in &self.blocks {
            let shard = |place: u16| &self.bytes[usize::from(place) * self.shard_len..][..self.shard_len];
            let mut shards =
                Vec::from_iter(places.iter().map(|&(index, place)| (index.into(), shard(place))));
            shards.sort_unstable_by_key(|&(index, _)| index);
            erasure::append_data(&shards, &mut manifest).ok()?;
        }
        manifest.truncate(self.len);
        Some(manifest)
    }

    /// Its bytes, once it is whole.
    pub fn into_manifest(mut self) -> Option<Vec<u8>> {
        if self.in_turn * self.shard_len < self.len {
            return self.join();
        }
        self.bytes.truncate(self.len);
        Some(self.bytes)
    }
}

/// A parcel's voucher, still in its shards. A receiver seldom needs to put them together.
#[derive(Clone, Debug)]
pub struct Evidence(pub(super) Shards);

impl Evidence {
    /// The manifest without its label. It is empty if the sender's shards were nonsense.
    pub fn voucher(&self) -> Bytes {
        without_label(self.0.join())
    }

    /// The same, without a copy if no shard was lost.
    pub fn into_voucher(self) -> Bytes {
        without_label(self.0.into_manifest())
    }

    pub fn held_bytes(&self) -> usize {
        self.0.held_bytes()
    }
}

fn without_label(manifest: Option<Vec<u8>>) -> Bytes {
    let manifest = Bytes::from(manifest.unwrap_or_default());
    postcard::take_from_bytes::<Label>(&manifest).map_or(Bytes::new(), |(_, rest)| manifest.slice_ref(rest))
}
