//! What a child needs to mix a parcel's packets before its manifest has come: the label, and each generation's root.
//!
//! Both go as frames of the manifest's kind, which a head's generation tells apart. Nothing in them is signed but the header.

use rankcast_topology::Hash;

use super::{
    Frame, Framing, KEEPING_BYTES, Label, Packed, Packet, Sheet,
    frame::{Head, Kind},
    manifest::{self, Part, Shards},
    pack::{packet_frames, shard_frame_len},
};
use crate::generations::Generations;

/// The frames of some of an emission's generations, to go ahead of the manifest. `roots` are for these and all before them.
pub fn ahead(serial: u32, label: &Label, roots: &[Hash], sheets: &[Sheet], framing: Framing) -> Packed {
    let packets = packet_frames(serial, label, sheets, framing);
    let frame_len = shard_frame_len(&packets, framing);
    let mut frames = if roots.len() == sheets.len() {
        manifest::frames((serial, Part::Label), label, &[], |_| frame_len, framing)
    } else {
        Vec::new()
    };
    let head = Head { kind: Kind::Manifest, generation: Part::Roots as u8, index: roots.len() as u8, serial };
    let mut frame = Vec::with_capacity(frame_len);
    frame.extend(head.bytes());
    roots.iter().for_each(|root| frame.extend(root.0));
    frame.resize(frame_len, 0);
    frames.push(frame.into());
    let (evidence_bytes, packet_bytes) = (Packed::bytes(&frames), Packed::bytes(&packets));
    frames.extend(packets);
    Packed { frames, evidence_bytes, packet_bytes }
}

/// What has come of a parcel ahead of its manifest.
#[derive(Debug, Default)]
pub struct Preview {
    pub(super) label: Shards,
    /// The roots that the sender says it will sign, for the flight's first generations.
    pub roots: Vec<Hash>,
    /// In the order in which they came.
    pub packets: Vec<Packet>,
    pub(super) packet_bytes: usize,
}

impl Preview {
    /// Takes a frame of roots. Returns `None` if it is malformed.
    pub(super) fn add_roots(&mut self, Frame { head, body }: Frame) -> Option<()> {
        let roots =
            body.as_chunks().0.get(..head.index.into()).filter(|_| head.index <= Generations::MOST)?;
        self.roots.extend(roots.iter().skip(self.roots.len()).copied().map(Hash));
        Some(())
    }

    pub(super) fn held_bytes(&self) -> usize {
        self.label.held_bytes()
            + size_of_val(&self.roots[..])
            + self.packet_bytes.max(self.packets.capacity() * size_of::<Packet>())
            + KEEPING_BYTES
    }
}
