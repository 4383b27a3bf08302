//! Which charter applies at each place in a keeper's log.

use std::sync::Arc;

use rankcast_wire::charter::Charter;
use serde::{Deserialize, Serialize};

/// The charters that differ from the one before, each with the index from which it applies.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Charters(Vec<(u64, Arc<Charter>)>);

impl Charters {
    /// For a log that starts under this one.
    pub fn starting(charter: Option<Arc<Charter>>) -> Self {
        Self(charter.into_iter().map(|charter| (0, charter)).collect())
    }

    fn upto(&self, index: u64) -> usize {
        self.0.partition_point(|&(from, _)| from <= index)
    }

    /// The latest at or before an entry (rule 1).
    pub fn at(&self, index: u64) -> Option<&Arc<Charter>> {
        self.0[..self.upto(index)].last().map(|(_, charter)| charter)
    }

    /// Takes the charter in the log's last entry.
    pub fn push(&mut self, index: u64, charter: &Arc<Charter>) {
        if self.0.last().is_none_or(|(_, last)| last != charter) {
            self.0.push((index, charter.clone()));
        }
    }

    /// Drops those after `index`.
    pub fn cut(&mut self, index: u64) {
        self.0.truncate(self.upto(index));
    }

    /// Drops those that no longer apply from `index` on.
    pub fn expire(&mut self, index: u64) {
        self.0.drain(..self.upto(index).saturating_sub(1));
    }
}
