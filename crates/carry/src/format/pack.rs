//! From packets to frames.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use rankcast_codec::erasure::{self, MAX_CHUNKS, MAX_DATA};
use rankcast_plan::{Feed, Loss};
use rankcast_topology::Link;

use super::{
    FRAME_HEAD_BYTES, Label,
    frame::{Head, Kind},
    manifest::{self, Part},
};

/// Frame lengths that suit manifest shards: shorter ones waste heads, and longer ones waste parity.
const SHARD_FRAMES: RangeInclusive<usize> = 700..=1800;
/// Shards go this many frames apart, so that a burst of loss takes few of them.
const SHARD_SPACING: usize = 4;

/// What shapes the frames on a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Framing {
    max_frame: u16,
    /// What parity is for. Top-ups leave nothing.
    loss: Option<Loss>,
    /// Whether it has no more parity than that loss calls for.
    is_lean: bool,
}

impl Framing {
    /// The framing of a feed over its link.
    pub fn new(link: &Link, feed: &Feed) -> Self {
        Self {
            max_frame: link.max_frame() as u16,
            loss: (!feed.has_top_ups()).then_some(feed.loss),
            is_lean: false,
        }
    }

    /// The framing of [extracts](crate::ExtractParcel), on whose lines every byte counts.
    pub fn with_parity(link: &Link, loss: Loss) -> Self {
        Self { max_frame: link.max_frame() as u16, loss: Some(loss), is_lean: true }
    }

    /// The loss that parity is for, if it is to have no more than that calls for.
    pub(super) fn lean(self) -> Option<Loss> {
        self.loss.filter(|_| self.is_lean)
    }

    /// The longest frame.
    pub fn max_frame(self) -> u16 {
        self.max_frame
    }

    /// How many chunks of parity go with so many of data.
    pub(super) fn spares(self, chunks: usize) -> usize {
        let spares = |loss: Loss| if self.is_lean { loss.parity(chunks) } else { loss.spares(chunks) };
        self.loss.map_or(0, |loss| spares(loss).min(MAX_CHUNKS - chunks))
    }

    /// Parity for chunks that lie back to back in `data`.
    fn parity(self, data: &[u8], chunk_len: usize) -> Vec<u8> {
        let chunks: Vec<_> = data.chunks(chunk_len).collect();
        let mut parity = vec![0; self.spares(chunks.len()) * chunk_len];
        erasure::encode(&chunks, &mut parity);
        parity
    }
}

/// How many packets of a slice go in each frame. The frames come out equally full.
pub fn packets_per_frame(packets: usize, packet_len: usize, max_frame: u16) -> usize {
    let most = usize::from(max_frame).saturating_sub(FRAME_HEAD_BYTES) / packet_len;
    packets.div_ceil(packets.div_ceil(most.max(1)).max(1)).max(1)
}

/// Consecutive frames of one length.
pub fn cut(buffer: Bytes, frame_len: usize) -> Vec<Bytes> {
    (0..buffer.len()).step_by(frame_len).map(|at| buffer.slice(at..at + frame_len)).collect()
}

/// The packets that a stage made for one generation. Each lies behind a frame head, so that every
/// link sends it from here.
#[derive(Clone, Debug)]
pub struct Sheet {
    pub generation: u8,
    packet_len: usize,
    bytes: Bytes,
}

/// A [`Sheet`] that waits for its emission's serial.
#[derive(Debug)]
pub enum Draft {
    Unnumbered {
        packet_len: usize,
        bytes: Vec<u8>,
    },
    /// It has gone ahead under a serial that its emission may not get.
    Numbered(u32, Sheet),
}

impl Draft {
    /// Has `write` put `width` packets into a buffer, at the stride that it is given.
    pub fn new<T>((width, packet_len): (u8, usize), write: impl FnOnce(&mut [u8], usize) -> T) -> (Self, T) {
        let stride = FRAME_HEAD_BYTES + packet_len;
        let mut bytes = vec![0; usize::from(width) * stride];
        let written = write(bytes.get_mut(FRAME_HEAD_BYTES..).unwrap_or_default(), stride);
        (Self::Unnumbered { packet_len, bytes }, written)
    }

    pub fn held_bytes(&self) -> usize {
        match self {
            Self::Unnumbered { bytes, .. } => bytes.len(),
            Self::Numbered(_, sheet) => sheet.bytes.len(),
        }
    }

    pub fn number(&mut self, serial: u32, generation: u8) -> Sheet {
        let (packet_len, mut bytes) = match self {
            Self::Unnumbered { packet_len, bytes } => (*packet_len, std::mem::take(bytes)),
            Self::Numbered(given, sheet) if *given == serial => return sheet.clone(),
            Self::Numbered(_, sheet) => (sheet.packet_len, sheet.bytes.to_vec()),
        };
        for (frame, index) in bytes.chunks_mut(FRAME_HEAD_BYTES + packet_len).zip(0..=u8::MAX) {
            let head = Head { kind: Kind::Packets, generation, index, serial };
            frame[..FRAME_HEAD_BYTES].copy_from_slice(&head.bytes());
        }
        let sheet = Sheet { generation, packet_len, bytes: bytes.into() };
        *self = Self::Numbered(serial, sheet.clone());
        sheet
    }
}

impl Sheet {
    /// [`Draft::new`], for an emission that has its serial.
    pub fn new(serial: u32, generation: u8, size: (u8, usize), write: impl FnOnce(&mut [u8], usize)) -> Self {
        Draft::new(size, write).0.number(serial, generation)
    }

    /// The buffer from the first packet on, and the stride.
    pub fn into_packets(self) -> (Bytes, usize) {
        (self.bytes.slice(FRAME_HEAD_BYTES.min(self.bytes.len())..), FRAME_HEAD_BYTES + self.packet_len)
    }

    pub fn packet(&self, index: u8) -> Bytes {
        let span = self.span(index);
        self.bytes.slice(span.start + FRAME_HEAD_BYTES..span.end)
    }

    fn span(&self, index: u8) -> Range<usize> {
        let stride = FRAME_HEAD_BYTES + self.packet_len;
        usize::from(index) * stride..(usize::from(index) + 1) * stride
    }

    pub(super) fn push_frames(
        &self,
        serial: u32,
        slice: Range<u8>,
        framing: Framing,
        frames: &mut Vec<Bytes>,
    ) {
        match packets_per_frame(slice.len(), self.packet_len, framing.max_frame) {
            1 => frames.extend(slice.map(|index| self.bytes.slice(self.span(index)))),
            each => frames.extend(self.bundle(serial, slice, each, framing)),
        }
    }

    /// Frames of `each` packets, and their parity.
    fn bundle(&self, serial: u32, slice: Range<u8>, each: usize, framing: Framing) -> Vec<Bytes> {
        let (count, body_len) = (slice.len().div_ceil(each), each * self.packet_len);
        let mut bodies = Vec::with_capacity(count * body_len);
        slice
            .clone()
            .for_each(|index| bodies.extend_from_slice(&self.bytes[self.span(index)][FRAME_HEAD_BYTES..]));
        bodies.resize(count * body_len, 0);
        // A slice with more frames than a block holds is mostly spares already.
        let parity = if count <= MAX_DATA { framing.parity(&bodies, body_len) } else { Vec::new() };

        let data_heads = slice.step_by(each).map(|index| (Kind::Packets, index));
        let parity_heads = (count..).map(|index| (Kind::Parity, index as u8));
        let mut buffer = Vec::with_capacity(2 * bodies.len());
        for ((kind, index), body) in
            data_heads.chain(parity_heads).zip(bodies.chunks(body_len).chain(parity.chunks(body_len)))
        {
            buffer.extend(Head { kind, generation: self.generation, index, serial }.bytes());
            buffer.extend_from_slice(body);
        }
        cut(buffer.into(), FRAME_HEAD_BYTES + body_len)
    }
}

/// A parcel's frames, in the order to send them.
#[derive(Clone, Debug)]
pub struct Packed {
    pub frames: Vec<Bytes>,
    /// The bytes of the manifest's frames.
    pub evidence_bytes: u64,
    /// The bytes of the other frames.
    pub packet_bytes: u64,
}

impl Packed {
    pub fn bytes(frames: &[Bytes]) -> u64 {
        frames.iter().map(|frame| frame.len() as u64).sum()
    }

    pub fn send(self, link: rankcast_topology::LinkId, out: &mut rankcast_wire::Outbox) {
        out.count(rankcast_wire::Counter::EvidenceBytesSent, self.evidence_bytes);
        out.count(rankcast_wire::Counter::PacketBytesSent, self.packet_bytes);
        out.frames(link, self.frames);
    }
}

/// Lays out the label's slice of `sheets`.
pub fn pack(serial: u32, label: &Label, voucher: &[u8], sheets: &[Sheet], framing: Framing) -> Packed {
    if label.is_inline() {
        return inline(serial, label, voucher, sheets, framing);
    }
    with_manifest(serial, label, voucher, packet_frames(serial, label, sheets, framing), framing)
}

pub(super) fn packet_frames(serial: u32, label: &Label, sheets: &[Sheet], framing: Framing) -> Vec<Bytes> {
    let mut packets = Vec::with_capacity(sheets.len() * label.packets.len());
    sheets.iter().for_each(|sheet| sheet.push_frames(serial, label.packets.clone(), framing, &mut packets));
    packets
}

/// Shards as long as the packets' frames can go among them without breaking the run.
pub(super) fn shard_frame_len(packets: &[Bytes], framing: Framing) -> usize {
    let run_len = packets.first().map(Bytes::len).filter(|len| SHARD_FRAMES.contains(len));
    run_len.unwrap_or(usize::from(framing.max_frame).min(*SHARD_FRAMES.end()))
}

fn inline(serial: u32, label: &Label, voucher: &[u8], sheets: &[Sheet], framing: Framing) -> Packed {
    let mut rest = voucher.to_vec();
    for sheet in sheets {
        label
            .packets
            .clone()
            .for_each(|index| rest.extend_from_slice(&sheet.bytes[sheet.span(index)][FRAME_HEAD_BYTES..]));
    }
    let frames = manifest::frames(
        (serial, Part::Manifest),
        label,
        &rest,
        |len| manifest::cheapest_frame(len, framing),
        framing,
    );
    let bytes: usize = frames.iter().map(Bytes::len).sum();
    let packet_bytes = rest.len() - voucher.len();
    Packed { frames, evidence_bytes: (bytes - packet_bytes) as u64, packet_bytes: packet_bytes as u64 }
}

/// Puts the manifest's frames among those of the packets.
pub(super) fn with_manifest(
    serial: u32,
    label: &Label,
    voucher: &[u8],
    packets: Vec<Bytes>,
    framing: Framing,
) -> Packed {
    let frame_len = shard_frame_len(&packets, framing);
    let run = packets
        .iter()
        .take_while(|frame| frame.len() == frame_len && SHARD_FRAMES.contains(&frame_len))
        .count();
    let shards = manifest::frames((serial, Part::Manifest), label, voucher, |_| frame_len, framing);
    let between = (run / shards.len()).min(SHARD_SPACING - 1);

    let (evidence_bytes, packet_bytes) = (Packed::bytes(&shards), Packed::bytes(&packets));
    let mut frames = Vec::with_capacity(shards.len() + packets.len());
    let mut packets = packets.into_iter();
    for shard in shards {
        frames.push(shard);
        frames.extend(packets.by_ref().take(between));
    }
    frames.extend(packets);
    Packed { frames, evidence_bytes, packet_bytes }
}
