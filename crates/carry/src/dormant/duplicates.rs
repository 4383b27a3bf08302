//! A leaky bucket for flights that come twice.
//!
//! Two ways that are both nearly full take turns at being late. Each call then gains a few milliseconds, and its copy makes both
//! later. So a child that has had its share of duplicates waits longer before it calls. A dead relay brings none.

use std::time::Duration;

/// One flight in so many may come twice, and so many in a row: those of the time that it takes to mute a slow feed.
const ONE_IN: u32 = 16;
const BURST: u32 = 32;
/// Beyond that, waits are so many times as long.
const BACKOFF: u32 = 4;

#[derive(Debug, Default)]
pub struct Duplicates {
    level: u32,
}

impl Duplicates {
    pub fn flight(&mut self) {
        self.level = self.level.saturating_sub(1);
    }

    pub fn duplicate(&mut self) {
        self.level = (self.level + ONE_IN).min(2 * BURST * ONE_IN);
    }

    pub fn stretch(&self, wait: Duration) -> Duration {
        if self.level > BURST * ONE_IN { wait * BACKOFF } else { wait }
    }
}
