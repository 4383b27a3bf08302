//! A child's request for a top-up. It lists the frames that came, since without the manifest it cannot know which
//! there were.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};

use super::frame::{Head, Kind};

/// With every index set, this many groups fill the frame of the smallest MTU. A flight has 16 generations.
const MAX_GROUPS: usize = 32;

/// A kind of frame, and its generation or its block of the manifest.
type Group = (u8, u8);

/// Some of a parcel's frames: for each group, a bit for each index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FrameSet(BTreeMap<Group, [u8; 32]>);

impl FrameSet {
    /// Adds a frame, unless the set is full. It would then merely be sent again.
    pub fn insert(&mut self, head: Head, body: &[u8]) {
        let group = group(head, body);
        if self.0.len() < MAX_GROUPS || self.0.contains_key(&group) {
            self.0.entry(group).or_default()[usize::from(head.index / 8)] |= 1 << (head.index % 8);
        }
    }

    pub fn contains(&self, head: Head, body: &[u8]) -> bool {
        let has = |bits: &[u8; 32]| bits[usize::from(head.index / 8)] >> (head.index % 8) & 1 == 1;
        self.0.get(&group(head, body)).is_some_and(has)
    }

    /// The frame that asks for all of a parcel's other frames. Its index is the round.
    pub fn request(&self, serial: u32, round: u8) -> Bytes {
        let mut frame = Head { kind: Kind::Request, generation: 0, index: round, serial }.bytes().to_vec();
        frame.push(self.0.len() as u8);
        for (&(kind, number), bits) in &self.0 {
            let len = bits.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
            frame.put_slice(&[kind, number, len as u8]);
            frame.put_slice(&bits[..len]);
        }
        frame.into()
    }

    /// Reads a request's body.
    pub fn parse(mut body: &[u8]) -> Option<Self> {
        let mut set = Self::default();
        for _ in 0..body.try_get_u8().ok()? {
            let (&[kind, number, len], rest) = body.split_first_chunk()?;
            let bits;
            (bits, body) = rest.split_at_checked(len.into())?;
            set.0.entry((kind, number)).or_default().get_mut(..bits.len())?.copy_from_slice(bits);
        }
        Some(set)
    }
}

fn group(head: Head, body: &[u8]) -> Group {
    let number = if head.kind == Kind::Manifest { super::manifest::block_of(body) } else { head.generation };
    (head.kind as u8, number)
}
