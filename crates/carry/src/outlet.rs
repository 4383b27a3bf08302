//! Where a node's emissions leave it.

use rankcast_evidence::{Emission, Terms};
use rankcast_plan::Feed;
use rankcast_topology::{NodeId, SecretKey};
use rankcast_wire::{Counter, Identity, Outbox};

use crate::{
    format::{Framing, Label, Packed, Serials, Sheet, pack},
    generations::Generations,
    switch::Muted,
    top_up::Retained,
};

/// A signed emission with its packets.
#[derive(Debug)]
pub struct Emitted {
    pub serial: u32,
    pub emission: Emission,
    pub sheets: Vec<Sheet>,
}

impl Emitted {
    pub fn generations(&self) -> Generations {
        self.sheets.iter().map(|sheet| sheet.generation).collect()
    }
}

/// Numbers a node's emissions, and sends each child its slice.
#[derive(Debug)]
pub struct Outlet {
    pub node: NodeId,
    pub key: SecretKey,
    pub muted: Muted,
    pub retained: Retained,
    pub serials: Serials,
}

impl Outlet {
    pub fn new(identity: &Identity) -> Self {
        let [a, b, c, d, ..] = identity.seed("emission serials");
        let serials = Serials::new(u32::from_le_bytes([a, b, c, d]));
        Self {
            node: identity.node,
            key: identity.key.clone(),
            muted: Muted::default(),
            retained: Retained::default(),
            serials,
        }
    }

    /// Sends to those of `children` that lie across a link. Children with one slice share its frames.
    pub fn send(&mut self, terms: &Terms, children: Vec<&Feed>, emitted: &Emitted, out: &mut Outbox) {
        let mesh = &terms.plan().mesh;
        let mut parcels: Vec<(_, Packed)> = Vec::new();
        self.retained.sweep(out.now);
        for feed in children {
            let Some((&id, link)) = feed.link.and_then(|link| mesh.links.get_key_value(&link)) else {
                continue;
            };
            let kind = (&feed.packets, Framing::new(link, feed));
            let at = parcels.iter().position(|(packed, _)| *packed == kind).unwrap_or_else(|| {
                parcels.push((kind, parcel(terms, feed, emitted, kind.1)));
                parcels.len() - 1
            });
            let packed = &parcels[at].1;
            out.count(Counter::EvidenceBytesSent, packed.evidence_bytes);
            out.count(Counter::PacketBytesSent, packed.packet_bytes);
            if let Some(top_ups) = terms.plan().top_ups(feed) {
                self.retained.keep(id, top_ups, &packed.frames, out.now);
            }
            out.frames(id, packed.frames.clone());
        }
    }
}

fn parcel(terms: &Terms, feed: &Feed, emitted: &Emitted, framing: Framing) -> Packed {
    let label = Label {
        header: terms.header().signed().clone(),
        stage: feed.parent,
        generations: emitted.generations().0,
        packets: feed.packets.clone(),
        max_frame: framing.max_frame(),
    };
    pack(emitted.serial, &label, &emitted.emission.voucher(&feed.packets), &emitted.sheets, framing)
}
