//! Conditional requests. An auditor can usually compute the packets that a liar's child used, but not the liar's others, without
//! whose leaves it cannot check the liar's root. So it sends a digest of its guess. If that is right, the answer is a few hashes.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Found, Want};
use crate::{
    Cited,
    leaves::{HASH, Opening},
    statement::offsets,
};

/// A digest of the leaves of the packets that are wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guess([u8; 16]);

/// An opening's hashes, each with whether it is the leaf of a used packet.
fn hashes<'a>(opening: &'a [u8], slice: &Range<u8>, used: &[u8]) -> impl Iterator<Item = (&'a [u8], bool)> {
    let mut leaves = offsets(used).map(|offset| Opening::first_leaf(slice) + offset).peekable();
    opening.chunks(HASH).enumerate().map(move |(at, hash)| (hash, leaves.next_if_eq(&at).is_some()))
}

impl Guess {
    pub(crate) fn of(opening: &[u8], slice: &Range<u8>, used: &[u8]) -> Self {
        let (mut hasher, mut digest) = (blake3::Hasher::new(), [0; 16]);
        hashes(opening, slice, used)
            .filter(|&(_, is_used)| is_used)
            .for_each(|(leaf, _)| _ = hasher.update(leaf));
        hasher.finalize_xof().fill(&mut digest);
        Self(digest)
    }
}

impl Want {
    /// The answer of a relay that has this opening of the slice, and can give the packets.
    pub fn answer(&self, opening: Bytes, packets: impl FnOnce() -> Option<Bytes>) -> Option<Found> {
        let Self::Packets { slice, used, guess, .. } = self;
        if guess.is_none_or(|guess| guess != Guess::of(&opening, slice, used)) {
            return Some(Found::Packets(Cited { opening, packets: packets()? }));
        }
        let others = hashes(&opening, slice, used).filter(|&(_, is_used)| !is_used);
        Some(Found::Hashes(others.flat_map(|(hash, _)| hash).copied().collect()))
    }
}

impl Found {
    /// The bytes that it counts for against a link's share.
    pub(crate) fn size(&self) -> usize {
        match self {
            Self::Packets(cited) => cited.packets.len(),
            Self::Hashes(hashes) => hashes.len(),
        }
    }

    /// What it says the packets are, to an auditor that has `guessed` them. Nothing has been checked.
    pub(crate) fn cited(self, guessed: &Cited, slice: &Range<u8>, used: &[u8]) -> Option<Cited> {
        let others = match self {
            Self::Packets(cited) => return Some(cited),
            Self::Hashes(others) => others,
        };
        let (mut others, mut opening) = (others.chunks(HASH), Vec::new());
        for (own, is_used) in hashes(&guessed.opening, slice, used) {
            opening.extend_from_slice(if is_used { own } else { others.next()? });
        }
        Some(Cited { opening: opening.into(), packets: guessed.packets.clone() })
    }
}
