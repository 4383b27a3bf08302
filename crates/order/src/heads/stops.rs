//! Finds, by its keepers' clocks, where a source's own has stood still.
//!
//! A receiver that was running sees such a stop in its ties. One that starts later has to be told.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::Time;

use super::head::{LEAST_STOP, Stamp, Stop};

/// The stops that a head lists. Earlier ones are added to the first.
const MAX_STOPS: usize = 4;
/// Five keepers, and a restart of every one.
const MAX_RUNS: usize = 10;

/// A source's recent stops.
#[derive(Default)]
pub(super) struct Stops {
    /// The latest stamp of each keeper's run since the last stop, and when its poll started. Oldest first.
    stamps: VecDeque<(Stamp, Time)>,
    found: Vec<Stop>,
}

impl Stops {
    /// Takes the stamps of a poll that started at `started`. Returns the stops that unexpired batches may span.
    pub fn polled(&mut self, stamps: &[Stamp], started: Time, retention: Duration) -> &[Stop] {
        let lost = stamps.iter().filter_map(|now| {
            let (then, earlier) = self.stamps.iter().find(|(then, _)| then.run == now.run)?;
            let (theirs, ours) = (now.time.since(then.time), started.since(*earlier));
            // The clocks' rates may differ by 0.1%.
            let proven = theirs > ours + ours / 1000 + now.within() + LEAST_STOP;
            proven.then(|| theirs + then.within() - ours)
        });
        if let Some(lost) = lost.min() {
            self.found.push(Stop { before: started, lost });
            self.stamps.clear();
        }
        if self.found.len() > MAX_STOPS {
            let first = self.found.remove(0);
            self.found[0].lost += first.lost;
        }
        self.found.retain(|stop| started < stop.before + 2 * retention);
        self.stamps.retain(|(then, _)| stamps.iter().all(|now| now.run != then.run));
        self.stamps.extend(stamps.iter().map(|&stamp| (stamp, started)));
        self.stamps.drain(..self.stamps.len().saturating_sub(MAX_RUNS));
        &self.found
    }
}
