//! What the two ends of a feed tell each other on [`Topic::Feed`].
//!
//! A child's word lapses unless it is renewed, so a lost message or a restart never leaves one off.

use std::time::Duration;

use bytes::Bytes;
use rankcast_topology::LinkId;
use rankcast_wire::{BEAT, Counter, Outbox, Topic, flow::FeedEnd};

/// A child's word is renewed on each [`BEAT`], and outlasts two lost renewals.
pub const LAPSE: Duration = BEAT.saturating_mul(3);

/// Why a child declines its feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decline {
    /// It would only store the feed until it has caught up, or all of its own children would.
    Behind,
    /// It has no time or no memory for the feed.
    Unable,
}

/// One whole message. A parent speaks only from format 7 on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    /// From a child: it declines its feed, or takes it again.
    Declined(Option<Decline>),
    /// From a parent: no more flights follow, or they do again.
    Ended(Option<FeedEnd>),
}

impl Word {
    /// The message.
    pub fn bytes(self) -> Bytes {
        Bytes::from_static(match self {
            Self::Declined(Some(Decline::Unable)) => &[0],
            Self::Declined(Some(Decline::Behind)) => &[0, 1],
            Self::Declined(None) => &[2],
            Self::Ended(None) => &[3],
            Self::Ended(Some(why)) => return Bytes::copy_from_slice(&[3, why as u8]),
        })
    }

    pub(crate) fn read(bytes: &[u8], out: &mut Outbox) -> Option<Self> {
        let word = match bytes {
            [0] => Some(Self::Declined(Some(Decline::Unable))),
            [0, 1] => Some(Self::Declined(Some(Decline::Behind))),
            // A node of 0.6.0 adds a byte if it is idle.
            [2] | [2, 1] => Some(Self::Declined(None)),
            [3] => Some(Self::Ended(None)),
            [3, why @ ..] => rankcast_wire::decode(why).map(|why| Self::Ended(Some(why))),
            _ => None,
        };
        out.count(Counter::Malformed, word.is_none().into());
        word
    }

    pub(crate) fn say(self, link: LinkId, out: &mut Outbox) {
        out.send_bytes(link, Topic::Feed, self.bytes());
    }
}
