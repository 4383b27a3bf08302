//! The warning that batches may repeat after a crash.
//!
//! The next run may stop short of what the crashed one had written. So a file beside the position says when the crash
//! was found, until each stream has had a batch that is younger.

use std::{collections::BTreeSet, fs, path::PathBuf, thread, time::Duration};

use rankcast_client::{Batch, clock};
use rankcast_node::folder;

use super::{
    append::boot_id,
    position_file::{PositionFile, key},
};

/// Ages are too high by less, so a batch that is published after the run that found a crash shows as younger.
const SHORTEST_RUN: Duration = Duration::from_millis(250);

pub struct Repeats {
    path: PathBuf,
    /// On [`clock::boot_time`].
    found: Duration,
    /// By [`key`]: the streams whose next batch a crashed run may have had.
    streams: BTreeSet<String>,
    has_warned: bool,
}

impl Repeats {
    /// Returns nothing unless a crash may still cause repeats.
    pub fn open(file: &PositionFile) -> Option<Self> {
        let path = file.path.with_added_extension("crashed");
        let saved = if file.may_repeat { Vec::new() } else { fs::read(&path).ok()? };
        let (streams, found) = (file.positions.keys().cloned().collect(), clock::boot_time());
        let mut repeats = Self { path, found, streams, has_warned: false };
        match serde_json::from_slice::<(String, Duration, BTreeSet<String>)>(&saved) {
            Ok((boot, found, streams)) => {
                repeats.found = if boot == boot_id() { found } else { Duration::ZERO };
                repeats.streams.retain(|stream| streams.contains(stream));
            }
            Err(_) => repeats.save(),
        }
        Some(repeats)
    }

    pub fn warn(&mut self) {
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "an earlier run may have written more than it saved, so this start may repeat batches"
            );
        }
    }

    /// Takes a batch whose age held `as_of` that time, and returns whether it may be a repeat.
    pub fn note(&mut self, stream: &str, batch: &Batch, as_of: Duration) -> bool {
        if batch.age.is_some_and(|age| self.found + age < as_of) {
            self.streams.remove(&key(stream));
        } else if self.streams.contains(&key(stream)) {
            self.warn();
        }
        self.streams.contains(&key(stream))
    }

    /// Ends a run whose position has passed the batches that were noted.
    pub fn end(&self) {
        self.save();
        thread::sleep(SHORTEST_RUN.saturating_sub(clock::boot_time().saturating_sub(self.found)));
    }

    /// A failure costs only the warning.
    fn save(&self) {
        let text = serde_json::json!([boot_id(), self.found, self.streams]).to_string();
        _ = match self.streams.is_empty() {
            true => fs::remove_file(&self.path),
            // An empty file takes no room, and stands for all streams.
            false => folder::replace(&self.path, text.as_bytes()).or_else(|_| fs::write(&self.path, "")),
        };
    }
}
