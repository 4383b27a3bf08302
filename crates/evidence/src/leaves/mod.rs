//! The Merkle tree over one generation's packets: leaves, groups of eight leaves, and a root.
//!
//! The plan fixes the tree's shape, and the topology's [`Format`] its hash function.

mod hashing;
mod lanes;

use std::ops::Range;

use bytes::Bytes;
use rankcast_topology::{Format, Hash};
use smallvec::SmallVec;

use self::hashing::{hash_all, root};
pub(crate) use self::lanes::LANES;

pub(crate) const HASH: usize = 32;
const GROUP: usize = 8;

/// The hashes of the groups of a usual emission, which need no allocation.
type Groups = SmallVec<[u8; 8 * HASH]>;

fn append_groups(format: Format, first: usize, leaves: &[u8], to: &mut Groups) {
    let groups = (first..).zip(leaves.chunks(GROUP * HASH));
    hash_all(format, hashing::GROUP, groups, |hashes| to.extend_from_slice(hashes));
}

/// The root that a statement has for these packets, if they are all of an emission's for one generation.
pub fn emission_root<'a>(format: Format, packets: impl Iterator<Item = &'a [u8]>) -> Hash {
    Tree::over(format, packets).root
}

/// The leaves of some packets, which come with their indices.
pub(crate) fn leaves<'a>(
    format: Format,
    packets: impl Iterator<Item = (usize, &'a [u8])>,
) -> SmallVec<[u8; LANES * HASH]> {
    let mut leaves = SmallVec::new();
    hash_all(format, hashing::LEAF, packets, |hashes| leaves.extend_from_slice(hashes));
    leaves
}

/// A whole tree.
#[derive(Clone, Debug)]
pub(crate) struct Tree {
    leaves: Vec<u8>,
    groups: Groups,
    pub root: Hash,
}

impl Tree {
    pub fn over<'a>(format: Format, packets: impl Iterator<Item = &'a [u8]>) -> Self {
        Self::beside(format, packets, &[]).0
    }

    /// The tree over `packets`, and from the same passes the leaves of `others`, which come with their indices.
    pub fn beside<'a>(
        format: Format,
        packets: impl Iterator<Item = &'a [u8]>,
        others: &[(u8, &'a [u8])],
    ) -> (Self, Vec<u8>) {
        let all = packets.enumerate().chain(others.iter().map(|&(index, packet)| (index.into(), packet)));
        let mut leaves = SmallVec::<[u8; 128 * HASH]>::new();
        hash_all(format, hashing::LEAF, all, |hashes| leaves.extend_from_slice(hashes));
        let (own, others) = leaves.split_at(leaves.len() - others.len() * HASH);
        (Self::of_leaves(format, own.to_vec()), others.to_vec())
    }

    pub fn of_leaves(format: Format, leaves: Vec<u8>) -> Self {
        let mut groups = Groups::new();
        append_groups(format, 0, &leaves, &mut groups);
        Self { root: root(format, &groups), leaves, groups }
    }

    pub fn size(&self) -> usize {
        self.leaves.len() + self.groups.len()
    }

    /// Appends the [`Opening`] of a slice.
    pub fn open(&self, slice: &Range<u8>, out: &mut Vec<u8>) {
        let Layout { groups, leaves, .. } = Layout::new(self.leaves.len() / HASH, slice);
        out.extend_from_slice(&self.groups[..groups.start * HASH]);
        out.extend_from_slice(&self.leaves[leaves.start * HASH..leaves.end * HASH]);
        out.extend_from_slice(&self.groups[groups.end * HASH..]);
    }
}

/// The groups that a slice touches, their leaves, and how many hashes open it.
struct Layout {
    groups: Range<usize>,
    leaves: Range<usize>,
    hashes: usize,
}

impl Layout {
    fn new(width: usize, slice: &Range<u8>) -> Self {
        let end = usize::from(slice.end).min(width);
        let groups = usize::from(slice.start).min(end) / GROUP..end.div_ceil(GROUP);
        let leaves = groups.start * GROUP..(groups.end * GROUP).min(width);
        Self { hashes: width.div_ceil(GROUP) - groups.len() + leaves.len(), groups, leaves }
    }
}

/// The leaves of the groups that a slice touches, checked against a root by the other groups' hashes.
/// With it, any packet of the slice can be checked, whichever others were lost.
#[derive(Clone, Debug)]
pub(crate) struct Opening {
    format: Format,
    bytes: Bytes,
    first: usize,
    leaves: Range<usize>,
}

impl Opening {
    pub fn len(width: u8, slice: &Range<u8>) -> usize {
        Layout::new(width.into(), slice).hashes * HASH
    }

    /// Which of the hashes that open a slice is the leaf of the slice's first packet.
    pub fn first_leaf(slice: &Range<u8>) -> usize {
        usize::from(slice.start) / GROUP + usize::from(slice.start) % GROUP
    }

    pub fn verify(
        format: Format,
        bytes: Bytes,
        width: u8,
        slice: &Range<u8>,
        expected: &Hash,
    ) -> Option<Self> {
        let layout = Layout::new(width.into(), slice);
        if bytes.len() != layout.hashes * HASH {
            return None;
        }
        let leaves = layout.groups.start * HASH..(layout.groups.start + layout.leaves.len()) * HASH;
        let mut all = Groups::from_slice(&bytes[..leaves.start]);
        append_groups(format, layout.groups.start, &bytes[leaves.clone()], &mut all);
        all.extend_from_slice(&bytes[leaves.end..]);
        (root(format, &all) == *expected).then_some(Self {
            format,
            bytes,
            first: layout.leaves.start,
            leaves,
        })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The leaf of the packet at an index of the emission.
    pub fn leaf(&self, index: usize) -> Option<&[u8; HASH]> {
        self.bytes[self.leaves.clone()].as_chunks().0.get(index.checked_sub(self.first)?)
    }

    /// For each packet, whether the root vouches for it at its index.
    pub fn vouches(&self, packets: &[(u8, Bytes)]) -> SmallVec<[bool; LANES]> {
        let actual =
            leaves(self.format, packets.iter().map(|(index, packet)| (usize::from(*index), &packet[..])));
        let matches =
            |((index, _), leaf): (&(u8, Bytes), &[u8; HASH])| self.leaf(usize::from(*index)) == Some(leaf);
        packets.iter().zip(actual.as_chunks().0).map(matches).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packets() -> Vec<Bytes> {
        (0..50).map(|index| [vec![index; 1400], vec![0; 21]].concat().into()).collect()
    }

    fn tree(format: Format) -> Tree {
        Tree::over(format, packets().iter().map(|packet| &packet[..]))
    }

    /// Saved proofs rest on these.
    #[test]
    fn roots_are_pinned() {
        let roots = [Format::One, Format::Two].map(|format| tree(format).root.to_string());
        assert_eq!(
            roots,
            [
                "ea1a78eb5eb8a1e1d69a3a9e637993ae4fc3e1aa8886a358c223c246a9920a85",
                "1253f77c102c55f1c71d63b90b2ec007ceef75a68ccf1814ebbfb68fb5fdefc1"
            ]
        );
    }

    #[test]
    fn a_root_vouches_for_a_packet_only_at_its_place_and_length() {
        for (format, other) in [(Format::One, Format::Two), (Format::Two, Format::One)] {
            let (tree, packets, slice, mut bytes) = (tree(format), packets(), 10..50, Vec::new());
            tree.open(&slice, &mut bytes);
            let verify =
                |format, bytes: &[u8]| Opening::verify(format, bytes.to_vec().into(), 50, &slice, &tree.root);
            let (true_one, longer) = (packets[20].clone(), [&packets[20][..], &[0]].concat().into());
            let tried =
                [(20, true_one.clone()), (21, true_one.clone()), (20, true_one.slice(..1420)), (20, longer)];
            assert_eq!(verify(format, &bytes).unwrap().vouches(&tried)[..], [true, false, false, false]);
            assert!(verify(other, &bytes).is_none());
            bytes[HASH..][..2 * GROUP * HASH].rotate_left(GROUP * HASH);
            assert!(verify(format, &bytes).is_none(), "two groups changed places");
        }
    }
}
