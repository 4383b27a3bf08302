//! One batch out of a bundle, for a receiver that takes only what is addressed to it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Content, FlightHeader, MAX_BUNDLE_BATCHES, Seal, attestation::Inclusion, batch_hash};

/// A bundled batch, with the way from it to its bundle's root. Nothing vouches for it until it
/// [is verified](super::Generation::verify_excerpt).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    pub(super) inclusion: Inclusion,
    pub(super) seal: Option<Seal>,
    pub(super) payload: Bytes,
}

impl Excerpt {
    /// The place in the flight of the bundle that it claims to be from.
    pub fn generation(&self) -> u8 {
        self.inclusion.generation
    }

    /// Its entry and its bytes, if the header vouches for them.
    pub(super) fn check(self, header: &FlightHeader) -> Option<(Inclusion, Bytes)> {
        let Self { mut inclusion, seal, payload } = self;
        let Content::Bundle { count, root } =
            header.generations.get(usize::from(inclusion.generation))?.content
        else {
            return None;
        };
        inclusion.info.seal = seal;
        let is_sound = inclusion.path.len() <= MAX_BUNDLE_BATCHES.ilog2() as usize
            && inclusion.root(count, batch_hash(&payload))? == root;
        is_sound.then_some((inclusion, payload))
    }
}
