//! From frames to packets.

use std::{collections::BTreeMap, mem, ops::Range};

use bytes::Bytes;
use rankcast_wire::FlightHeader;

use super::{
    Evidence, Frame, KEEPING_BYTES, Label, Packet, Preview,
    frame::Kind,
    manifest::{Block, Part, Shards},
    pack::packets_per_frame,
};
use crate::generations::Generations;

/// Puts one parcel back together. It gives each packet once, as soon as the label is known.
#[derive(Debug, Default)]
pub struct Unpacker {
    shards: Shards,
    evidence_taken: bool,
    /// Frames that came before the label.
    early: Vec<Frame>,
    early_bytes: usize,
    contents: Option<Contents>,
    /// Until the manifest's label is accepted.
    preview: Option<Box<Preview>>,
}

/// What the label promises.
#[derive(Debug)]
struct Contents {
    /// The label, while it is only a preview's.
    previewed: Option<Label>,
    slice: Range<u8>,
    /// For each generation of the flight, if the parcel has it.
    rows: Vec<Option<Row>>,
    bundles: BTreeMap<u8, Block>,
    bundle_bytes: usize,
}

/// One generation of a parcel.
#[derive(Clone, Copy, Debug)]
struct Row {
    packet_len: usize,
    per_frame: usize,
    seen: [u64; 4],
}

impl Unpacker {
    /// Takes one of the parcel's frames. Returns `None` if it is malformed.
    pub fn push(&mut self, frame: Frame, packets: &mut Vec<Packet>) -> Option<()> {
        match (frame.head.kind, &mut self.contents) {
            (Kind::Manifest, _) if self.evidence_taken => {}
            (Kind::Manifest, _) => match Part::of(frame.head)? {
                Part::Manifest => self.shards.insert(frame)?,
                Part::Label => self.preview.get_or_insert_default().label.insert(frame)?,
                Part::Roots => self.preview.get_or_insert_default().add_roots(frame)?,
                Part::Extracts => return None,
            },
            (_, Some(contents)) if contents.previewed.is_some() => {
                let preview = self.preview.get_or_insert_default();
                preview.packet_bytes += frame.body.len() + KEEPING_BYTES;
                contents.push(frame, &mut preview.packets)?;
            }
            (_, Some(contents)) => contents.push(frame, packets)?,
            (_, None) => {
                self.early_bytes += frame.body.len() + KEEPING_BYTES;
                self.early.push(frame);
            }
        }
        Some(())
    }

    /// The label, once it has come.
    pub fn label(&self) -> Option<Label> {
        self.shards.label()
    }

    /// Whether the whole manifest is here.
    pub fn has_manifest(&self) -> bool {
        self.shards.is_whole()
    }

    /// The label of a preview, once all of it has come.
    pub fn preview_label(&self) -> Option<Option<Label>> {
        self.preview.as_ref().filter(|it| it.label.is_whole()).map(|it| it.label.label())
    }

    /// Accepts a preview's label. Its packets can then be looked at, but are given only with the manifest.
    pub fn open_preview(&mut self, label: Label, header: &FlightHeader) {
        let Some(mut preview) = self.preview.take_if(|_| !label.is_inline()) else { return };
        preview.packet_bytes = self.early_bytes;
        preview.packets.reserve_exact(header.generations.len() * label.packets.len());
        let contents = self.lay_out(&label, header, &mut preview.packets);
        (self.contents, self.preview) =
            (Some(Contents { previewed: Some(label), ..contents }), Some(preview));
    }

    pub fn preview(&self) -> Option<&Preview> {
        self.preview.as_deref()
    }

    /// Whether a manifest's label bears out any preview's. It may cover fewer generations.
    pub fn allows(&self, label: &Label) -> bool {
        let previewed = self.contents.as_ref().and_then(|contents| contents.previewed.as_ref());
        previewed.is_none_or(|it| {
            *it == Label { generations: label.generations | it.generations, ..label.clone() }
        })
    }

    /// Accepts a label that it [allows](Unpacker::allows), and gives the packets that came before it. The header's code must be valid.
    pub fn open(&mut self, label: &Label, header: &FlightHeader, packets: &mut Vec<Packet>) {
        let Some((contents, mut preview)) = self.contents.as_mut().zip(self.preview.take()) else {
            self.contents = Some(self.lay_out(label, header, packets));
            return;
        };
        let covered = Generations(label.generations);
        (0..).zip(&mut contents.rows).filter(|&(at, _)| !covered.has(at)).for_each(|(_, row)| *row = None);
        preview.packets.retain(|packet| covered.has(packet.generation));
        preview.packets.append(packets);
        (*packets, contents.previewed) = (preview.packets, None);
    }

    fn lay_out(&mut self, label: &Label, header: &FlightHeader, packets: &mut Vec<Packet>) -> Contents {
        let row = |(generation, batch): (u8, &rankcast_wire::GenerationInfo)| {
            let packet_len = header.code.packet_len(batch.len as usize);
            let per_frame = packets_per_frame(label.packets.len(), packet_len, label.max_frame);
            Generations(label.generations).has(generation).then_some(Row {
                packet_len,
                per_frame,
                seen: [0; 4],
            })
        };
        let rows = (0..Generations::MOST).zip(&header.generations).map(row).collect();
        let mut contents = Contents {
            previewed: None,
            slice: label.packets.clone(),
            rows,
            bundles: BTreeMap::new(),
            bundle_bytes: 0,
        };
        if label.is_inline() {
            contents.take_inline(&mut self.shards, packets);
        }
        packets.reserve(self.early.len());
        for frame in mem::take(&mut self.early) {
            contents.push(frame, packets);
        }
        self.early_bytes = 0;
        contents
    }

    /// The evidence, once, when all of it has come.
    pub fn take_evidence(&mut self) -> Option<Evidence> {
        self.evidence_taken |= self.shards.is_whole();
        self.shards.is_whole().then(|| Evidence(mem::take(&mut self.shards)))
    }

    pub fn held_bytes(&self) -> usize {
        self.shards.held_bytes()
            + self.preview.as_ref().map_or(0, |preview| preview.held_bytes())
            + self.early_bytes
            + self.contents.as_ref().map_or(0, |c| c.bundle_bytes)
    }
}

impl Contents {
    /// A manifest that is too short for its packets gives none.
    fn take_inline(&mut self, manifest: &mut Shards, packets: &mut Vec<Packet>) {
        let len = |row: &Row| self.slice.len() * row.packet_len;
        let Some(mut bytes) = manifest.split_off(self.rows.iter().flatten().map(len).sum()) else { return };
        for (generation, row) in (0..).zip(&mut self.rows).filter_map(|(at, row)| Some((at, row.as_mut()?))) {
            row.split(generation, self.slice.clone(), &bytes.split_to(len(row)), packets);
        }
    }

    fn push(&mut self, Frame { head, body }: Frame, packets: &mut Vec<Packet>) -> Option<()> {
        let generation = head.generation;
        let row = self.rows.get_mut(usize::from(generation))?.as_mut()?;
        if row.per_frame == 1 {
            let fits = head.kind == Kind::Packets
                && self.slice.contains(&head.index)
                && body.len() == row.packet_len;
            if fits && row.is_new(head.index) {
                packets.push(Packet { generation, index: head.index, bytes: body });
            }
            return fits.then_some(());
        }
        let frames = self.slice.len().div_ceil(row.per_frame);
        let offset = usize::from(head.index.wrapping_sub(self.slice.start));
        let fits = match head.kind {
            Kind::Packets => self.slice.contains(&head.index) && offset.is_multiple_of(row.per_frame),
            _ => usize::from(head.index) >= frames,
        };
        if !fits || body.len() != row.per_frame * row.packet_len {
            return None;
        }

        let mut chunk = usize::from(head.index);
        if head.kind == Kind::Packets {
            chunk = offset / row.per_frame;
            row.split(generation, head.index..self.slice.end, &body, packets);
        }
        let block = self.bundles.entry(generation).or_insert_with(|| Block::new(frames));
        if block.insert(chunk, &body) {
            self.bundle_bytes += body.len();
            if block.is_whole() {
                // A block that needs nothing takes no more chunks.
                let block = mem::replace(block, Block::new(0));
                self.bundle_bytes -= frames * body.len();
                if block.used_parity() {
                    let mut bodies = Vec::new();
                    block.join(&mut bodies)?;
                    row.split(generation, self.slice.clone(), &bodies.into(), packets);
                }
            }
        }
        Some(())
    }
}

impl Row {
    fn is_new(&mut self, index: u8) -> bool {
        let (word, bit) = (&mut self.seen[usize::from(index / 64)], 1 << (index % 64));
        mem::replace(word, *word | bit) & bit == 0
    }

    /// Gives those of the packets in `bytes` that are new.
    fn split(&mut self, generation: u8, indices: Range<u8>, bytes: &Bytes, packets: &mut Vec<Packet>) {
        for (index, packet) in indices.zip(bytes.chunks_exact(self.packet_len)) {
            if self.is_new(index) {
                packets.push(Packet { generation, index, bytes: bytes.slice_ref(packet) });
            }
        }
    }
}
