//! Lists of runs of numbers, which must fit in a message however long they are.

use std::ops::Range;

use crate::{Seq, Time};

/// The most runs in one list of a message.
pub const MAX_RUNS: usize = 128;

/// All the runs if they fit, and else a part that the time chooses. Whoever gathers what it hears soon has them all,
/// however seldom or regularly it listens.
pub fn some_runs(runs: &[Range<Seq>], now: Time) -> Vec<Range<Seq>> {
    if runs.len() <= MAX_RUNS {
        return runs.to_vec();
    }
    let draw = u32::from_le_bytes(blake3::hash(&now.0.to_le_bytes()).as_bytes().as_chunks().0[0]);
    let mut parts = runs.chunks(MAX_RUNS);
    parts.nth(draw as usize % parts.len()).unwrap_or_default().to_vec()
}
