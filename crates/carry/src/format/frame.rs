//! The head of a frame.

use bytes::{Buf, Bytes};

/// What a frame adds to the packets in it.
pub const FRAME_HEAD_BYTES: usize = 6;

const VERSION: u8 = 1;

/// What a frame's body is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Consecutive packets of one generation, from `index` on.
    Packets = 0,
    /// Parity over the bodies of a generation's frames, when those hold several packets each.
    Parity = 1,
    /// A shard of the manifest.
    Manifest = 2,
    /// From a child: the frames that it has of a parcel whose others it wants again.
    Request = 3,
}

/// Two bits of version, two of kind and four of generation, then the index, then the serial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub kind: Kind,
    pub generation: u8,
    pub index: u8,
    /// See [`super::Serials`].
    pub serial: u32,
}

impl Head {
    /// Reads the head of a frame that has a body.
    pub fn parse(frame: &[u8]) -> Option<Self> {
        let [first, index, a, b, c, d, _, ..] = *frame else { return None };
        let kind = match (first >> 6, first >> 4 & 3) {
            (VERSION, 0) => Kind::Packets,
            (VERSION, 1) => Kind::Parity,
            (VERSION, 2) => Kind::Manifest,
            (VERSION, 3) => Kind::Request,
            _ => return None,
        };
        Some(Self { kind, generation: first & 15, index, serial: u32::from_le_bytes([a, b, c, d]) })
    }

    pub fn bytes(self) -> [u8; FRAME_HEAD_BYTES] {
        let [a, b, c, d] = self.serial.to_le_bytes();
        [VERSION << 6 | (self.kind as u8) << 4 | self.generation & 15, self.index, a, b, c, d]
    }
}

/// A parcel's frame whose head has been read.
#[derive(Debug)]
pub struct Frame {
    pub head: Head,
    /// Never empty.
    pub body: Bytes,
}

impl Frame {
    pub fn parse(mut bytes: Bytes) -> Option<Self> {
        let head = Head::parse(&bytes).filter(|head| head.kind != Kind::Request)?;
        bytes.advance(FRAME_HEAD_BYTES);
        Some(Self { head, body: bytes })
    }
}
