//! Takes what a node sends apart, and puts it together with other contents under that node's key.

use bytes::Bytes;
use rankcast_carry::{ExtractParcel, Framing, Label, Parcel};
use rankcast_evidence::{SignedExtracts, Statement, craft::Rewrite};
use rankcast_plan::{Loss, Plan};
use rankcast_protocol::{Input, MeshMessage, PlanMessage};
use rankcast_topology::{LinkId, Mesh, SecretKey, Signable, Signed, Verified};
use rankcast_wire::{Topic, decode, encode};

use crate::pieces;

/// A part of a message, or of a run of frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layer {
    /// The bytes on the link.
    Whole,
    /// What the sender signs: a statement, a plan, a report, a call or progress.
    Signed,
    /// A parcel's label.
    Label,
    /// A parcel's trail and leaves.
    Voucher,
    /// A parcel's first packet, which the sender then vouches for.
    Packet,
    /// The proof in a message.
    Proof,
    /// A message with its topic, which need not be one that its sender has any part in.
    Topic,
    /// The message that pieces make up.
    Pieces,
}

pub const LAYERS: [Layer; 8] = [
    Layer::Whole,
    Layer::Signed,
    Layer::Label,
    Layer::Voucher,
    Layer::Packet,
    Layer::Proof,
    Layer::Topic,
    Layer::Pieces,
];

/// What a sender knows.
pub struct Forger<'a> {
    pub key: &'a SecretKey,
    pub mesh: &'a Mesh,
    /// Any that its parcels may be under, by hash.
    pub plans: &'a [Signed<Plan>],
}

/// Gives the bytes to put in a layer's place.
pub type Change<'a> = &'a mut dyn FnMut(&[u8]) -> Vec<u8>;

impl Forger<'_> {
    /// The input with one layer changed, if it has that layer and the result can be sent.
    pub fn rewrite(&self, input: &Input, layer: Layer, change: Change) -> Option<Input> {
        match *input {
            Input::Message { link, topic, ref bytes } if layer == Layer::Topic => {
                let changed = change(&[&encode(&topic)[..], bytes].concat());
                let (topic, bytes) = postcard::take_from_bytes(&changed).ok()?;
                Some(Input::Message { link, topic, bytes: Bytes::copy_from_slice(bytes) })
            }
            Input::Message { link, topic, ref bytes } => {
                Some(Input::Message { link, topic, bytes: self.message(topic, bytes, layer, change)? })
            }
            Input::Frames { link, ref frames } => {
                let max_frame = self.mesh.links[&link].max_frame();
                let mut frames = match layer {
                    Layer::Pieces => pieces::rewrite(frames, max_frame, change)?,
                    Layer::Whole => decode(&change(&encode(frames)))?,
                    _ if let Some(parcel) = ExtractParcel::parse(frames) => {
                        self.extracts(link, parcel, layer, change)?
                    }
                    _ => self.parcel(link, Parcel::parse(frames)?, layer, change)?,
                };
                frames.retain(|frame| frame.len() <= max_frame);
                Some(Input::Frames { link, frames })
            }
            _ => None,
        }
    }

    fn message(&self, topic: Topic, bytes: &[u8], layer: Layer, change: Change) -> Option<Bytes> {
        if layer == Layer::Whole {
            return Some(change(bytes).into());
        }
        if (layer, topic) == (Layer::Signed, Topic::Plan) {
            let PlanMessage::Plan(mut plan) = decode(bytes)? else { return None };
            self.sign_again(&mut plan, change)?;
            return Some(encode(&PlanMessage::Plan(plan)));
        }
        let mut message = decode(bytes).filter(|_| topic == Topic::Gossip)?;
        match (layer, &mut message) {
            (Layer::Signed, MeshMessage::Report(report) | MeshMessage::Excuse(report)) => {
                self.sign_again(report, change)?
            }
            (Layer::Signed, MeshMessage::Call(call)) => self.sign_again(call, change)?,
            (Layer::Signed, MeshMessage::Progress { progress, .. }) => self.sign_again(progress, change)?,
            (Layer::Proof, MeshMessage::Proof { proof, .. }) => *proof = change(proof).into(),
            _ => return None,
        }
        Some(encode(&message))
    }

    fn parcel(&self, link: LinkId, mut parcel: Parcel, layer: Layer, change: Change) -> Option<Vec<Bytes>> {
        let header = parcel.label.header.peek().ok()?;
        let mut plan = self.plans.iter().find(|plan| plan.hash() == header.plan)?.peek().ok()?.unpacked();
        plan.narrow(self.mesh, header.code);
        let feeds = plan.stages.iter().flat_map(|stage| &stage.feeds);
        let mut feeds = feeds.chain(plan.sinks.iter().flat_map(|sink| &sink.feeds));
        let feed = feeds.find(|feed| (feed.link, feed.parent) == (Some(link), parcel.label.stage))?;
        match layer {
            Layer::Label => parcel.label = decode::<Label>(&change(&encode(&parcel.label)))?,
            Layer::Voucher => parcel.voucher = change(&parcel.voucher).into(),
            Layer::Signed => {
                let (mut trail, leaves): (Vec<Signed<Statement>>, _) =
                    postcard::take_from_bytes(&parcel.voucher).ok()?;
                self.sign_again(trail.last_mut()?, change)?;
                parcel.voucher = [&encode(&trail), leaves].concat().into();
            }
            Layer::Packet => self.spoil(&mut parcel, plan.stages[usize::from(feed.parent)].width, change)?,
            Layer::Whole | Layer::Proof | Layer::Topic | Layer::Pieces => return None,
        }
        parcel.packets.retain(|packet| parcel.label.packets.contains(&packet.index));
        Some(parcel.frames(Framing::new(&self.mesh.links[&link], feed)))
    }

    fn extracts(
        &self,
        link: LinkId,
        mut parcel: ExtractParcel,
        layer: Layer,
        change: Change,
    ) -> Option<Vec<Bytes>> {
        let (signed, mut extracts) = (&parcel.signed, parcel.signed.extracts.clone());
        let sign = |extracts| SignedExtracts::sign(&signed.header, signed.stage, extracts, self.key);
        parcel.signed = match layer {
            Layer::Label => decode(&change(&encode(signed)))?,
            Layer::Signed => sign(decode(&change(&encode(&extracts)))?),
            Layer::Packet => {
                let first = extracts.first_mut()?;
                first.bytes = change(&first.bytes).into();
                sign(extracts)
            }
            _ => return None,
        };
        Some(parcel.frames(Framing::with_parity(&self.mesh.links[&link], Loss::independent(0.01))))
    }

    fn spoil(&self, parcel: &mut Parcel, width: u8, change: Change) -> Option<()> {
        let first = parcel.packets.first_mut()?;
        let (generation, mut bytes) = (first.generation, change(&first.bytes));
        bytes.resize(first.bytes.len(), 0);
        first.bytes = bytes.into();
        let mut emission = vec![Bytes::new(); width.into()];
        for packet in parcel.packets.iter().filter(|packet| packet.generation == generation) {
            *emission.get_mut(usize::from(packet.index))? = packet.bytes.clone();
        }
        let (mut rewrite, _) = Rewrite::new(&parcel.voucher)?;
        rewrite.vouch_for(self.mesh.format, generation, emission);
        parcel.voucher = rewrite.sign(self.key).voucher(&parcel.voucher, width, &parcel.label.packets);
        Some(())
    }

    fn sign_again<T: Signable>(&self, signed: &mut Signed<T>, change: Change) -> Option<()> {
        let value = decode(&change(&encode(&signed.peek().ok()?)))?;
        *signed = Verified::<T>::sign(value, self.key).signed().clone();
        Some(())
    }
}
