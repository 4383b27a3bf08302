//! Answers of a few hundred bytes in place of a generation's packets.
//!
//! An auditor has the true packets, and has seen the errors that a liar added. If a relay's packets hold no others, a few
//! columns of them tell the auditor the rest. Neither end can see alone whether that is so, and to try it first would cost a
//! round trip. So the request has checksums that are blind to those errors, and a relay that fails them sends its packets whole.

use std::ops::Range;

use bytes::Bytes;
use rankcast_codec::{Errors, blind_checksum};
use rankcast_topology::Format;
use serde::{Deserialize, Serialize};

use super::{Found, Want};
use crate::{
    Cited,
    leaves::{HASH, Opening, leaves},
    statement::offsets,
};

/// Other errors pass all of them once in 2^28 times.
const CHECKS: usize = 4;
/// Errors of a higher rank are far beyond any code's bound.
pub(super) const MOST_COLUMNS: usize = 32;

/// Asks for some columns of the packets, if they differ from the true ones only by errors that the auditor knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SketchTerms {
    /// The checksums' weights follow from it. No liar can know it before it has signed.
    seed: u64,
    /// Each with its blinder for each checksum.
    pub(super) columns: Vec<(u16, [u8; CHECKS])>,
    /// Those of the true packets.
    checksums: [u8; CHECKS],
}

/// All that an auditor lacks of some packets and their opening.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sketch {
    /// The bytes of each packet in the columns.
    bytes: Bytes,
    /// The opening, without those packets' leaves.
    hashes: Bytes,
}

fn weights(seed: u64, packets: &[&[u8]]) -> [Vec<u8>; CHECKS] {
    let mut random = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut weights =
        [(); CHECKS].map(|()| vec![0; packets.first().map_or(0, |it| it.len()) + packets.len()]);
    weights.iter_mut().for_each(|weights| random.fill(weights));
    weights
}

/// For each of an opening's hashes, whether it is the leaf of a used packet.
fn used_leaves(slice: &Range<u8>, used: &[u8]) -> impl Iterator<Item = bool> {
    let mut leaves = offsets(used).map(|offset| Opening::first_leaf(slice) + offset).peekable();
    (0..).map(move |at| leaves.next_if_eq(&at).is_some())
}

impl SketchTerms {
    pub(crate) fn new(truth: &[&[u8]], errors: &Errors, seed: u64) -> Option<Self> {
        if errors.columns().len() > MOST_COLUMNS {
            return None;
        }
        let weights = weights(seed, truth);
        let blinders = weights.each_ref().map(|weights| Vec::from_iter(errors.blinders(weights)));
        let column = |(at, column)| Some((u16::try_from(column).ok()?, blinders.each_ref().map(|it| it[at])));
        let columns = errors.columns().enumerate().map(column).collect::<Option<_>>()?;
        let terms = Self { seed, columns, checksums: [0; CHECKS] };
        Some(Self { checksums: terms.checksums_of(truth)?, ..terms })
    }

    fn columns(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().map(|&(column, _)| column.into())
    }

    fn checksums_of(&self, packets: &[&[u8]]) -> Option<[u8; CHECKS]> {
        let (len, weights) = (packets.first()?.len(), weights(self.seed, packets));
        let checksum = |check: usize| {
            let blinders = self.columns().zip(self.columns.iter().map(|(_, blinders)| blinders[check]));
            blind_checksum(packets, &weights[check], blinders)
        };
        self.columns().all(|column| column < len).then(|| std::array::from_fn(checksum))
    }
}

impl Want {
    /// The answer of a relay that has sent these packets, with this opening of their slice.
    pub fn answer(&self, opening: Bytes, packets: &[&[u8]]) -> Found {
        let Self::Packets { slice, used, sketch, .. } = self;
        let Some(terms) = sketch.as_ref().filter(|it| it.checksums_of(packets) == Some(it.checksums)) else {
            return Found::Packets(Cited { opening, packets: packets.concat().into() });
        };
        let others = opening.chunks(HASH).zip(used_leaves(slice, used)).filter(|&(_, is_used)| !is_used);
        Found::Sketch(Sketch {
            bytes: packets.iter().flat_map(|packet| terms.columns().map(|column| packet[column])).collect(),
            hashes: others.flat_map(|(hash, _)| hash).copied().collect(),
        })
    }
}

impl Sketch {
    pub(crate) fn size(&self) -> usize {
        self.bytes.len() + self.hashes.len()
    }

    /// What it says that a relay sent in place of the `truth`. No root has yet vouched for that.
    pub(crate) fn complete(
        &self,
        (truth, errors): (&Cited, &Errors),
        (slice, used): (&Range<u8>, &[u8]),
        format: Format,
    ) -> Option<Cited> {
        let (mut packets, rank) = (truth.packets.to_vec(), errors.columns().len());
        let len = packets.len().checked_div(offsets(used).count())?;
        for (at, packet) in packets.chunks_mut(len).enumerate() {
            errors.spoil(packet, self.bytes.get(at * rank..(at + 1) * rank)?);
        }
        let indices = offsets(used).map(|offset| usize::from(slice.start) + offset);
        let own = leaves(format, indices.zip(packets.chunks(len)));
        let (mut own, mut others, mut opening) = (own.chunks(HASH), self.hashes.chunks(HASH), Vec::new());
        for is_used in used_leaves(slice, used).take(truth.opening.len() / HASH) {
            opening.extend_from_slice(if is_used { own.next() } else { others.next() }?);
        }
        Some(Cited { opening: opening.into(), packets: packets.into() })
    }
}
