//! The last hop to a receiver that takes only what is addressed to it. See journal/extracts.md.
//!
//! Its parents decode the generations that may hold its batches, and each pushes it one parcel of signed
//! [extracts](rankcast_evidence::Extract). A flight that has nothing for it costs it nothing. So such a feed has no notices and no
//! top-ups, and the receiver needs no plan to read it. Like any feed, it ends while its line has no room for it (F11).

mod children;
mod inbox;
mod owed;

use bytes::Bytes;
pub(crate) use children::{Children, Pusher};
pub(crate) use inbox::Inbox;
use rankcast_evidence::SignedExtracts;
use rankcast_wire::decode;

use crate::format::{Frame, Framing, Head, Part, Shards, manifest};

/// The extracts that go down one link for one flight. They travel as a manifest does, with its parity.
#[derive(Clone, Debug)]
pub struct ExtractParcel {
    /// Tells its frames from those of the sender's other parcels.
    pub serial: u32,
    /// What it holds.
    pub signed: SignedExtracts,
}

impl ExtractParcel {
    /// Reads the frames of one parcel. It checks no signature.
    pub fn parse(frames: &[Bytes]) -> Option<Self> {
        let (serial, mut shards) = (Self::head(frames.first()?)?.serial, Shards::default());
        frames.iter().try_for_each(|frame| shards.insert(Frame::parse(frame.clone())?))?;
        Some(Self { serial, signed: decode(&shards.into_manifest()?)? })
    }

    /// The frames that carry it.
    pub fn frames(&self, framing: Framing) -> Vec<Bytes> {
        let frame_len = |len| manifest::cheapest_frame(len, framing);
        manifest::frames((self.serial, Part::Extracts), &self.signed, &[], frame_len, framing)
    }

    fn head(frame: &[u8]) -> Option<Head> {
        Head::parse(frame).filter(|&head| Part::of(head) == Some(Part::Extracts))
    }
}
