//! A whole parcel, for tools that read or rewrite traffic.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rankcast_plan::StageId;
use rankcast_topology::{LinkId, Signed};
use rankcast_wire::{Action, FlightHeader};
use serde::{Deserialize, Serialize};

use super::{
    Frame, Framing, Sheet, Unpacker,
    frame::{Head, Kind},
    manifest::Part,
    pack::{pack, with_manifest},
};

/// What a parcel holds. A receiver reads no more of the manifest until it audits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The flight's header.
    pub header: Signed<FlightHeader>,
    /// The stage that mixed.
    pub stage: StageId,
    /// A bit for each generation that it covers, lowest first.
    pub generations: u16,
    /// The feed's slice of the emission.
    pub packets: Range<u8>,
    /// [`Framing::max_frame`], from which follows how many packets share a frame, or else [`Label::INLINE`].
    pub max_frame: u16,
}

impl Label {
    /// The `max_frame` of a parcel whose packets have no frames of their own.
    pub const INLINE: u16 = 0;

    /// Whether the packets follow the voucher in the manifest.
    pub fn is_inline(&self) -> bool {
        self.max_frame == Self::INLINE
    }
}

/// One coded packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    /// Its generation's place in the flight.
    pub generation: u8,
    /// Its index in the emission.
    pub index: u8,
    /// Its coefficients, then its payload.
    pub bytes: Bytes,
}

impl Packet {
    /// Takes each generation's packets out, in the form that an intake takes.
    pub(crate) fn by_generation(
        packets: &mut [Self],
    ) -> impl Iterator<Item = (u8, impl ExactSizeIterator<Item = (u8, Bytes)>)> {
        Self::runs(packets).map(|(generation, run)| (generation, Self::take_all(run)))
    }

    /// Each generation's packets.
    pub(crate) fn runs(packets: &mut [Self]) -> impl Iterator<Item = (u8, &mut [Self])> {
        if !packets.is_sorted_by_key(|packet| packet.generation) {
            packets.sort_by_key(|packet| packet.generation);
        }
        packets.chunk_by_mut(|a, b| a.generation == b.generation).map(|run| (run[0].generation, run))
    }

    pub(crate) fn take_all(packets: &mut [Self]) -> impl ExactSizeIterator<Item = (u8, Bytes)> {
        packets.iter_mut().map(|packet| (packet.index, std::mem::take(&mut packet.bytes)))
    }
}

/// The slice of one emission that goes down one link. A node sends each in one
/// [`rankcast_wire::Action::Frames`], but for what goes ahead. [`Rejoiner`] undoes that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// Tells its frames from those of the sender's other emissions.
    pub serial: u32,
    /// What it holds.
    pub label: Label,
    /// See [`rankcast_evidence::Emission::voucher`].
    pub voucher: Bytes,
    /// The packets, by generation and then index.
    pub packets: Vec<Packet>,
}

impl Parcel {
    /// Reads the frames of one parcel, if they hold its manifest. It checks no signature.
    pub fn parse(frames: &[Bytes]) -> Option<Self> {
        let serial = Frame::parse(frames.first()?.clone())?.head.serial;
        let (mut unpacker, mut packets) = (Unpacker::default(), Vec::new());
        for frame in frames {
            let frame = Frame::parse(frame.clone()).filter(|frame| frame.head.serial == serial)?;
            unpacker.push(frame, &mut packets)?;
        }
        let label = unpacker.label()?;
        unpacker.open(&label, &label.header.peek().ok().filter(|header| header.code.k > 0)?, &mut packets);
        packets.sort_by_key(|packet| (packet.generation, packet.index));
        Some(Self { serial, label, voucher: unpacker.take_evidence()?.into_voucher(), packets })
    }

    /// Whether a frame is a shard of a parcel's manifest.
    pub fn is_manifest(frame: &Bytes) -> bool {
        Head::parse(frame).is_some_and(|head| head.kind == Kind::Manifest)
    }

    /// The frames that carry it. A packet that is missing from a generation is sent as zeros.
    ///
    /// # Panics
    /// If a generation's packets differ in length, or one lies beyond the label's slice.
    pub fn frames(&self, framing: Framing) -> Vec<Bytes> {
        self.reframe(framing, &[], |_| true)
    }

    /// [`Parcel::frames`], which takes the frames of generations that were not `altered` from those that it was
    /// `parsed` from.
    pub fn reframe(&self, framing: Framing, parsed: &[Bytes], altered: impl Fn(u8) -> bool) -> Vec<Bytes> {
        let generations = self.packets.chunk_by(|a, b| a.generation == b.generation);
        if self.label.is_inline() {
            let sheets = Vec::from_iter(generations.map(|packets| self.sheet(packets)));
            return pack(self.serial, &self.label, &self.voucher, &sheets, framing).frames;
        }
        let mut frames = Vec::with_capacity(self.packets.len());
        for packets in generations {
            let generation = packets[0].generation;
            if altered(generation) {
                self.sheet(packets).push_frames(
                    self.serial,
                    self.label.packets.clone(),
                    framing,
                    &mut frames,
                );
            } else {
                let its = |head: Head| head.kind != Kind::Manifest && head.generation == generation;
                frames.extend(parsed.iter().filter(|frame| Head::parse(frame).is_some_and(its)).cloned());
            }
        }
        with_manifest(self.serial, &self.label, &self.voucher, frames, framing).frames
    }

    fn sheet(&self, packets: &[Packet]) -> Sheet {
        let size = (self.label.packets.end, packets[0].bytes.len());
        Sheet::new(self.serial, packets[0].generation, size, |out, stride| {
            for packet in packets {
                out[usize::from(packet.index) * stride..][..size.1].copy_from_slice(&packet.bytes);
            }
        })
    }
}

/// Holds back what a relay sends ahead, so that each parcel leaves whole.
#[derive(Debug, Default)]
pub struct Rejoiner(BTreeMap<(u32, LinkId), Vec<Bytes>>);

impl Rejoiner {
    /// Some never get their manifest.
    const MOST_OPEN: usize = 64;

    /// Takes the runs with a preview out of `actions`, and puts their packets with their manifest when that comes.
    pub fn rejoin(&mut self, actions: &mut Vec<Action>) {
        actions.retain_mut(|action| {
            let Action::Frames { link, frames, .. } = action else { return true };
            let Some(head) = frames.first().and_then(|frame| Head::parse(frame)) else { return true };
            let parcel = (head.serial, *link);
            match Part::of(head) {
                None | Some(Part::Extracts) => {}
                Some(Part::Manifest) => drop(frames.splice(..0, self.0.remove(&parcel).unwrap_or_default())),
                Some(Part::Label | Part::Roots) => {
                    let packets = frames.drain(..).filter(|frame| !Parcel::is_manifest(frame));
                    self.0.entry(parcel).or_default().extend(packets);
                }
            }
            !frames.is_empty()
        });
        while self.0.len() > Self::MOST_OPEN {
            self.0.pop_first();
        }
    }
}
