//! When a consumer's run began, in a form that outlasts a restart of the node, and owes nothing to a wall clock.

use std::{sync::LazyLock, time::Duration};

use rankcast_wire::{Time, encode};
use serde::{Deserialize, Serialize};

/// Stands for the clock that this process reads.
static CLOCK: LazyLock<Option<u64>> = LazyLock::new(|| {
    let hash = blake3::hash(&encode(&crate::clock::identity()?));
    hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
});

/// The age that a run gave, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Birth {
    clock: Option<u64>,
    age: Duration,
    as_of: Time,
}

impl Birth {
    pub(super) fn of_age(age: Duration) -> Self {
        Self { clock: *CLOCK, age, as_of: crate::now() }
    }

    /// Whether one from the disk is on the present clock.
    pub(super) fn is_of_this_boot(&self) -> bool {
        self.clock.is_some() && self.clock == *CLOCK && self.as_of <= crate::now()
    }

    /// How long ago the run began.
    pub fn age(self) -> Duration {
        self.age.saturating_add(crate::now().since(self.as_of))
    }
}
