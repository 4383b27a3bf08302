//! What shows a third party that the source signed one batch.
//!
//! Nodes check a bundle whole, by one quick hash. Its header also holds the root of a Merkle tree over its batches, so
//! that one of them can be vouched for without the rest.

use bytes::Bytes;
use rankcast_topology::{Hash, Signed, Verified, take_decoded};
use serde::{Deserialize, Serialize};

use super::{BatchInfo, Content, FlightHeader, Seq, batch_hash};
use crate::{decode, encode};

const LEAF: &[u8; 32] = b"rankcast bundle leaf 1 .........";
const NODE: &[u8; 32] = b"rankcast bundle node 1 .........";

/// A signed header, and for a batch that shares its generation, the way from it to the header.
#[derive(Clone, Debug)]
pub struct Attestation {
    /// The flight's header.
    pub header: Signed<FlightHeader>,
    pub(super) inclusion: Option<Inclusion>,
}

/// An inclusion proof.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Inclusion {
    pub generation: u8,
    pub place: u16,
    pub info: BatchInfo,
    /// The siblings, from the leaf up.
    pub path: Vec<Hash>,
}

impl Attestation {
    /// Reads [`Self::bytes`]. It checks no signature.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        take_decoded(bytes).map(|(header, rest)| Self { header, inclusion: decode(rest) })
    }

    /// The header, and then the proof if there is one.
    pub fn bytes(&self) -> Bytes {
        self.inclusion
            .as_ref()
            .map_or_else(|| encode(&self.header), |inclusion| encode(&(&self.header, inclusion)))
    }

    /// The batches that it shows `payload` to be. `header` is its own, verified.
    pub fn vouches_for(&self, header: &Verified<FlightHeader>, payload: &[u8]) -> Vec<(Seq, BatchInfo)> {
        let hash = batch_hash(payload);
        let vouched = (0..).zip(&header.generations).filter_map(|(index, generation)| {
            let first = header.seqs_of(index).start;
            match &generation.content {
                Content::Batch(info) => (generation.hash == hash).then(|| (first, info.clone())),
                &Content::Bundle { count, root } => {
                    let proof = self.inclusion.as_ref().filter(|proof| proof.generation == index)?;
                    (proof.root(count, hash)? == root)
                        .then(|| (first + Seq::from(proof.place), proof.info.clone()))
                }
            }
        });
        vouched.collect()
    }
}

impl Inclusion {
    fn root(&self, count: u16, batch: Hash) -> Option<Hash> {
        let (mut hash, mut path, mut place, mut width) =
            (leaf(&self.info, batch), self.path.iter(), self.place, count);
        while width > 1 {
            if place % 2 == 1 {
                hash = node(&[*path.next()?, hash]);
            } else if place < width - 1 {
                hash = node(&[hash, *path.next()?]);
            }
            (place, width) = (place / 2, width.div_ceil(2));
        }
        (self.place < count).then_some(hash)
    }
}

pub(super) fn leaf(info: &BatchInfo, batch: Hash) -> Hash {
    let mut bytes = Vec::with_capacity(128);
    bytes.extend_from_slice(&batch.0);
    blake3::keyed_hash(LEAF, &postcard::to_extend(info, bytes).expect("entries always encode")).into()
}

/// A last node that has no sibling stands for itself.
fn node(children: &[Hash]) -> Hash {
    let [left, right] = children else { return children[0] };
    blake3::keyed_hash(NODE, [left.0, right.0].as_flattened()).into()
}

/// The levels of a bundle's tree, from the leaves to the root.
#[derive(Debug)]
pub(super) struct Tree(Vec<Vec<Hash>>);

impl Tree {
    /// Takes at least one leaf.
    pub fn new(leaves: Vec<Hash>) -> Self {
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| level.chunks(2).map(node).collect());
        Self(std::iter::successors(Some(leaves), above).collect())
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    pub fn path(&self, place: u16) -> Vec<Hash> {
        let levels = self.0.iter().enumerate();
        levels.filter_map(|(height, level)| level.get(usize::from(place) >> height ^ 1).copied()).collect()
    }
}
