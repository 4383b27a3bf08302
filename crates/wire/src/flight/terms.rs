//! What a request says beyond its bytes.

use rankcast_topology::Directory;
use serde::{Deserialize, Serialize};

use super::{Addressees, addressees::names_digest};

/// A digest of a request's `valid_for`, and of the names of its addressees: enough to notice a publisher's mistake. A
/// repeat has the same, even if a group has changed since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTerms(u32);

impl RequestTerms {
    /// The default. Release 0.5.0 recorded none.
    pub const UNKNOWN: Self = Self(0);
    /// For everyone, and for ever. It is stored in one byte.
    const PLAIN: Self = Self(1);

    /// Those of a signed batch.
    pub fn signed(valid_for_ms: Option<u32>, to: &Addressees) -> Self {
        Self::digest(valid_for_ms, (!to.is_everyone()).then(|| to.names()))
    }

    /// Whether a request that was logged with them may be the one that is offered now.
    pub fn allow(self, valid_for_ms: Option<u32>, to: &[String]) -> bool {
        let is_addressed = !to.iter().all(|name| Directory::is_all(name));
        let matches = |names| self == Self::digest(valid_for_ms, is_addressed.then_some(names));
        self == Self::UNKNOWN || matches(Some(names_digest(to))) || matches(None)
    }

    /// `names` is there for an addressed batch, with their digest if that is known.
    fn digest(valid_for_ms: Option<u32>, names: Option<Option<[u8; 4]>>) -> Self {
        if valid_for_ms.is_none() && names.is_none() {
            return Self::PLAIN;
        }
        let mut buffer = [0; 16];
        let hash = blake3::hash(
            postcard::to_slice(&(valid_for_ms, names), &mut buffer).expect("they take 12 B at most"),
        );
        Self(u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])).max(Self::PLAIN.0 + 1))
    }
}
