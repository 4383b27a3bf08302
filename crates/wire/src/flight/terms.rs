//! What a request says beyond its bytes.

use rankcast_topology::Directory;
use serde::{Deserialize, Serialize};

use super::{Addressees, addressees::names_digest};

/// A digest of a request's `valid_for`, and of the names of its addressees: enough to notice a publisher's mistake. A
/// repeat has the same names, even if a group has changed since. Its `valid_for` is stored, and may differ.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestTerms {
    valid_for: u32,
    to: u32,
}

/// The digest of no `valid_for`, and of everyone. It is stored in one byte.
const NONE: u32 = 1;
/// That of addressees whose names were not signed.
const UNNAMED: u32 = 2;

impl RequestTerms {
    /// The default. Release 0.5.0 recorded none.
    pub const UNKNOWN: Self = Self { valid_for: 0, to: 0 };

    /// Those of a signed batch.
    pub fn signed(valid_for_ms: Option<u32>, to: &Addressees) -> Self {
        let to = if to.is_everyone() { NONE } else { to.names().map_or(UNNAMED, of_names) };
        Self { valid_for: of_validity(valid_for_ms), to }
    }

    /// Whether a request that was logged with them may have had these addressees.
    pub fn allow_names(self, to: &[String]) -> bool {
        match to.iter().all(|name| Directory::is_all(name)) {
            _ if self == Self::UNKNOWN => true,
            true => self.to == NONE,
            false => [UNNAMED, of_names(names_digest(to))].contains(&self.to),
        }
    }
}

fn of_validity(valid_for_ms: Option<u32>) -> u32 {
    valid_for_ms.map_or(NONE, |ms| ms.saturating_add(NONE + 1))
}

fn of_names(digest: [u8; 4]) -> u32 {
    u32::from_le_bytes(digest).max(UNNAMED + 1)
}
