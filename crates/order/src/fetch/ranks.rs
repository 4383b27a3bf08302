//! How those who wait at a node share a link's window.

use std::time::Duration;

use super::Owner;

/// Beside anyone else, replays get one of so many parts. The rest outruns the stream on any link that can carry its live feed.
const REPLAY_PARTS: usize = 8;

/// The owners that get more or less than an equal share.
#[derive(Default)]
pub(crate) struct Ranks {
    /// The subscriptions that must outrun the stream. Each gets as much as all after it together.
    pub favoured: Vec<Owner>,
    /// Those that chose to read old batches. New ones may keep coming, so no fair share of theirs would ever end.
    pub replays: Vec<Owner>,
    pub background: Background,
}

/// Owners that get only what the others leave of a link. Answers come in order, so theirs must not queue for long.
#[derive(Default)]
pub(crate) struct Background {
    pub owners: Vec<Owner>,
    /// They ask only while the link, at its present pace, can answer all that is in flight within this time.
    pub answer_time: Duration,
}

impl Ranks {
    /// The part of `window` that `owner` gets, while `others` have requests in it.
    pub fn share(&self, window: usize, owner: Owner, others: impl Iterator<Item = Owner>) -> usize {
        let is_replay = self.replays.contains(&owner);
        let before = self.favoured.iter().position(|&it| it == owner).unwrap_or(self.favoured.len());
        let (mut halvings, mut left, mut mixed) = (0, 1, false);
        for other in others {
            if self.replays.contains(&other) != is_replay {
                mixed = true;
            } else if self.favoured[..before].contains(&other) {
                halvings += 1;
            } else {
                left += 1;
            }
        }
        let window = match (mixed, is_replay) {
            (false, _) => window,
            (true, false) => window - window / REPLAY_PARTS,
            (true, true) => window.div_ceil(REPLAY_PARTS),
        };
        window.div_ceil(if before < self.favoured.len() { left.min(2) } else { left } << halvings)
    }
}
