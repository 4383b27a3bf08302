//! What shows a third party that the source signed one batch.
//!
//! Nodes check a bundle whole, by one quick hash. Its header also holds the root of a Merkle tree over its batches, so
//! that one of them can be vouched for without the rest.

use bytes::Bytes;
use rankcast_topology::{Hash, MessageKey, Signed, Verified, take_decoded};
use serde::{Deserialize, Serialize};

use super::{BatchInfo, Content, FlightHeader, Seal, Seq, batch_hash};
use crate::{decode, encode};

const LEAF: &[u8; 32] = b"rankcast bundle leaf 1 .........";
const NODE: &[u8; 32] = b"rankcast bundle node 1 .........";
/// Stands where an [`Inclusion`] would start with its generation, which is never this high.
const OPENED: u8 = 0xFF;

/// A signed header, and for a batch that shares its generation, the way from it to the header.
#[derive(Clone, Debug)]
pub struct Attestation {
    /// The flight's header.
    pub header: Signed<FlightHeader>,
    pub(super) inclusion: Option<Inclusion>,
    /// For a sealed batch: its seal, and the key that opens it and no other.
    pub(super) opening: Option<(Seal, MessageKey)>,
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
        Some(match take_decoded(bytes)? {
            (header, [OPENED, rest @ ..]) => {
                let (inclusion, opening) = decode(rest)?;
                Self { header, inclusion, opening: Some(opening) }
            }
            (header, rest) => Self { header, inclusion: decode(rest), opening: None },
        })
    }

    /// The header, and then whatever else it has.
    pub fn bytes(&self) -> Bytes {
        match (&self.inclusion, &self.opening) {
            (None, None) => encode(&self.header),
            (Some(inclusion), None) => encode(&(&self.header, inclusion)),
            (inclusion, Some(opening)) => encode(&(&self.header, OPENED, inclusion, opening)),
        }
    }

    /// The hash of `payload` as it travelled, unless it cannot be what was sealed.
    pub fn hash_of(&self, payload: &[u8]) -> Option<Hash> {
        let Some((seal, key)) = self.opening else { return Some(batch_hash(payload)) };
        let (ciphertext, tag) = key.encrypt(payload);
        (tag == seal.tag).then(|| batch_hash(&ciphertext))
    }

    /// The batches that it shows `payload` to be. `header` is its own, verified.
    pub fn vouches_for(&self, header: &Verified<FlightHeader>, payload: &[u8]) -> Vec<(Seq, BatchInfo)> {
        let Some(hash) = self.hash_of(payload) else { return Vec::new() };
        let seal = self.opening.map(|(seal, _)| seal);
        let vouched = (0..).zip(&header.generations).filter_map(|(index, generation)| {
            let first = header.seqs_of(index).start;
            match &generation.content {
                Content::Batch(info) => {
                    ((generation.hash, info.seal) == (hash, seal)).then(|| (first, info.clone()))
                }
                &Content::Bundle { count, root } => {
                    let mut proof = self.inclusion.clone().filter(|proof| proof.generation == index)?;
                    proof.info.seal = seal;
                    (proof.root(count, hash)? == root).then(|| (first + Seq::from(proof.place), proof.info))
                }
            }
        });
        vouched.collect()
    }
}

impl Inclusion {
    pub fn root(&self, count: u16, batch: Hash) -> Option<Hash> {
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
    let bytes = match info.seal {
        None => postcard::to_extend(info, bytes),
        Some(seal) => postcard::to_extend(&(info, seal), bytes),
    };
    blake3::keyed_hash(LEAF, &bytes.expect("entries always encode")).into()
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
    pub fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.shrink_to_fit();
        let above = |level: &Vec<Hash>| (level.len() > 1).then(|| level.chunks(2).map(node).collect());
        Self(std::iter::successors(Some(leaves), above).collect())
    }

    /// The most memory that one of so many leaves takes.
    pub fn bytes(leaves: usize) -> usize {
        let levels = leaves.next_power_of_two().ilog2() as usize + 1;
        (2 * leaves + levels) * size_of::<Hash>() + 2 * levels * size_of::<Vec<Hash>>()
    }

    pub fn root(&self) -> Hash {
        self.0[self.0.len() - 1][0]
    }

    pub fn path(&self, place: u16) -> Vec<Hash> {
        let levels = self.0.iter().enumerate();
        levels.filter_map(|(height, level)| level.get(usize::from(place) >> height ^ 1).copied()).collect()
    }
}
