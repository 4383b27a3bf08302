//! The messages of [`Topic::Evidence`]. None is signed: roots vouch for all that is fetched.

use std::ops::Range;

use rankcast_topology::{Hash, LinkId, or_default_at_end};
use rankcast_wire::{Action, Counter, Lane, Outbox, Topic, decode, encode};
use serde::{Deserialize, Serialize};

use super::sketch::{MOST_COLUMNS, Sketch, SketchTerms};
use crate::{Cited, MAX_PROOF_BYTES};

/// A bit for each packet of the widest slice.
const MAX_USED_BYTES: usize = 32;

/// What auditors and [`crate::Witness`]es say to each other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// The stream is dirty downstream, so hold on to what you send. It travels up the plan.
    Dirty,
    /// A request for the relay at the end of the route.
    Ask(Route, Want),
    /// The reply, on its way back. A relay that lacks what is wanted sends none.
    Answer(Route, Found),
}

/// The links from an auditor to a relay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// The auditor's own number for the request.
    pub id: u64,
    /// The links, from the auditor's end.
    pub links: Vec<LinkId>,
    /// Which of them the message is crossing.
    pub hop: u8,
}

/// What an auditor wants of one generation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// Packets that a child cites.
    Packets {
        /// The hash of the statement that they were sent under.
        statement: Hash,
        /// The generation.
        generation: u8,
        /// The child's slice.
        slice: Range<u8>,
        /// As in [`crate::Input::used`].
        used: Vec<u8>,
        /// From format 7: when less than the whole packets will do.
        #[serde(deserialize_with = "or_default_at_end", skip_serializing_if = "Option::is_none")]
        sketch: Option<SketchTerms>,
    },
}

/// What was wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// For [`Want::Packets`].
    Packets(Cited),
    /// The same, where the request's [`SketchTerms`] are met.
    Sketch(Sketch),
}

impl Found {
    /// The bytes that it counts for against a link's share.
    pub(crate) fn size(&self) -> usize {
        match self {
            Self::Packets(cited) => cited.packets.len(),
            Self::Sketch(sketch) => sketch.size(),
        }
    }
}

impl Message {
    /// Reads a message that a relay or an auditor has a use for. A larger answer would fit no proof.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        match Some(bytes).filter(|bytes| bytes.len() <= MAX_PROOF_BYTES).and_then(decode)? {
            Self::Ask(_, Want::Packets { used, .. }) if used.len() > MAX_USED_BYTES => None,
            Self::Ask(_, Want::Packets { sketch: Some(it), .. }) if it.columns.len() > MOST_COLUMNS => None,
            message => Some(message),
        }
    }

    /// Sends it to a lane of a neighbour, and returns its length.
    pub fn send(&self, link: LinkId, lane: Lane, out: &mut Outbox) -> usize {
        let bytes = encode(self);
        let len = bytes.len();
        out.count(Counter::InquiryBytes, len as u64);
        out.actions.push(Action::message(link, lane, Topic::Evidence, bytes));
        len
    }
}
