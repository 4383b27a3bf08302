//! A set of addressees that is too large to list. Its batches carry its hash, and a node that cannot work the badges out
//! from its own topology fetches them once. See journal/large-groups.md.

use rankcast_topology::{Badge, Hash, Signed, StreamId, Topology};
use serde::{Deserialize, Serialize};

use super::{Addressees, Content, FlightHeader, Seal, attestation::Inclusion};

/// Stands for some badges, in the order of their ids at the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SetHash([u8; 16]);

impl SetHash {
    /// The hash of these badges.
    pub fn of(badges: &[Badge]) -> Self {
        let hash = blake3::derive_key("rankcast badge set 1", &crate::encode(&badges));
        Self(std::array::from_fn(|at| hash[at]))
    }
}

/// Shows that a source signed a batch for some addressees, so that nobody can have the mesh search for sets of its own making.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddressProof {
    pub(super) header: Signed<FlightHeader>,
    pub(super) generation: u8,
    /// For a batch in a bundle: its way to the header, its seal and its hash.
    pub(super) member: Option<(Inclusion, Option<Seal>, Hash)>,
}

impl AddressProof {
    /// The addressees, if one of the stream's sources signed them.
    pub fn verify(self, topology: &Topology, stream: StreamId) -> Option<Addressees> {
        let header = FlightHeader::verify(self.header, topology, stream).ok()?;
        match header.generations.get(usize::from(self.generation))?.content {
            Content::Batch(ref info) => Some(info.to.clone()),
            Content::Bundle { count, root } => {
                let (mut inclusion, seal, hash) = self.member?;
                inclusion.info.seal = seal;
                (inclusion.root(count, hash)? == root).then_some(inclusion.info.to)
            }
        }
    }
}
