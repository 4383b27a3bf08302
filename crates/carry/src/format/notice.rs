//! The small frames of dormant feeds: a parent's notice, and a child's call, mute or wake.

use bytes::{BufMut, Bytes};
use rankcast_wire::Seq;

use super::frame::{FRAME_HEAD_BYTES, Head, Kind};

/// All are requests, which a head's generation tells from those for top-ups.
const NOTICE: u8 = 1;
const CALL: u8 = 2;
const MUTE: u8 = 3;
const WAKE: u8 = 4;
const ENTRY_BYTES: usize = size_of::<Seq>() + 1;

/// A frame about some flights, each named by the number after its last batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signal {
    /// The parent has had each for so many milliseconds.
    Notice(Vec<(Seq, u8)>),
    /// The child wants each, and has called for it so often before.
    Call(Vec<(Seq, u8)>),
    /// The child wants only notices of its usual feed, until it next calls.
    Mute,
    /// The child wants every flight of a dormant or muted feed.
    Wake,
}

impl Signal {
    /// So many flights fit the frame of the smallest MTU. Any more are left out.
    pub const MOST_FLIGHTS: usize = 48;
    /// A call for nothing: the child wants no flight that it has not called for.
    pub const DISMISSAL: Self = Self::Call(Vec::new());

    pub fn parse(frame: &[u8]) -> Option<Self> {
        let signal = match Head::parse(frame).filter(|head| head.kind == Kind::Request)?.generation {
            NOTICE => Self::Notice,
            CALL => Self::Call,
            MUTE => return Some(Self::Mute),
            WAKE => return Some(Self::Wake),
            _ => return None,
        };
        let entries = frame[FRAME_HEAD_BYTES..].as_chunks::<ENTRY_BYTES>().0.iter().take(Self::MOST_FLIGHTS);
        Some(signal(entries.map(|&[end @ .., count]| (Seq::from_le_bytes(end), count)).collect()))
    }

    /// The frame, and a copy: a lone flight has no later one to make up for a loss. Both leave in one system call.
    pub fn frames(&self) -> Vec<Bytes> {
        let (generation, flights) = match self {
            Self::Notice(flights) => (NOTICE, &flights[..]),
            Self::Call(flights) => (CALL, &flights[..]),
            Self::Mute => (MUTE, &[][..]),
            Self::Wake => (WAKE, &[][..]),
        };
        let mut frame = Head { kind: Kind::Request, generation, index: 0, serial: 0 }.bytes().to_vec();
        for &(end, count) in flights.iter().take(Self::MOST_FLIGHTS) {
            frame.put_u64_le(end);
            frame.put_u8(count);
        }
        // A frame with no body is malformed.
        frame.resize(frame.len().max(FRAME_HEAD_BYTES + 1), 0);
        vec![frame.into(); 2]
    }
}
