//! Finds, by its keepers' clocks, where a source's own has stood still.
//!
//! A receiver that was running sees such a stop in its ties. One that starts later has to be told.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::Time;

use super::head::{LEAST_STOP, Stamp, Stop};

/// The stops that a head lists. Earlier ones are added to the first.
pub(crate) const MAX_STOPS: usize = 4;
/// Five keepers, and a restart of every one.
const MAX_RUNS: usize = 10;

/// A source's recent stops.
#[derive(Default)]
pub(super) struct Stops {
    /// The latest stamp of each keeper's run, and when its poll started. Oldest first.
    stamps: VecDeque<(Stamp, Time)>,
    /// From the first stamp or the first epoch up to this time, every stop has been found.
    watched: Option<Time>,
    found: Vec<Stop>,
    /// Whether one has been found, or could not be ruled out, since this was last taken.
    pub news: bool,
}

impl Stops {
    /// The source may take batches from now on, so a time without stamps counts as unwatched.
    pub fn begin(&mut self, now: Time) {
        self.watched.get_or_insert(now);
    }

    /// Takes a keeper's answer to the poll that started at `started`.
    pub fn stamp(&mut self, now: Stamp, started: Time) {
        if self.stamps.is_empty() && self.watched.is_some() {
            // The source has been taking batches, and its clock may have stopped before any keeper read this poll.
            self.add(unwatched(started));
            self.watched = self.watched.max(Some(started));
        }
        let watched = *self.watched.get_or_insert(started);
        let known = self.stamps.iter().position(|(then, _)| then.run == now.run);
        if let Some((then, earlier)) = known.and_then(|place| self.stamps.remove(place)) {
            if earlier > watched {
                self.add(unwatched(earlier));
            }
            self.watched = Some(watched.max(started));
            let (theirs, ours) = (now.time.since(then.time), started.since(earlier));
            let between = self.found.iter().filter(|stop| earlier < stop.before && stop.before <= started);
            let explained = ours + between.map(|stop| stop.lost).filter(|&lost| lost < Duration::MAX).sum();
            // The clocks' rates may differ by 0.1%.
            if theirs.saturating_sub(explained) > ours / 1000 + now.within() + LEAST_STOP {
                self.add(Stop { before: started, lost: theirs + then.within() - explained });
            }
        }
        self.stamps.push_back((now, started));
        self.stamps.drain(..self.stamps.len().saturating_sub(MAX_RUNS));
    }

    fn add(&mut self, stop: Stop) {
        self.news = true;
        self.found.insert(self.found.partition_point(|found| found.before <= stop.before), stop);
        if self.found.len() > MAX_STOPS {
            let first = self.found.remove(0);
            self.found[0].lost = self.found[0].lost.saturating_add(first.lost);
        }
    }

    /// The stops that unexpired batches may span, for a head that is read at `time`.
    pub fn until(&mut self, time: Time, retention: Duration) -> Vec<Stop> {
        self.found.retain(|stop| time < stop.before + 2 * retention);
        // The answer of a keeper that kept running may yet come.
        let open = self.watched.filter(|&watched| watched < time).map(|_| unwatched(time));
        self.news |= open.is_some();
        self.found.iter().copied().chain(open).collect()
    }
}

/// No keeper that ran all through a time before this has answered, so a stop of any length may lie in it.
fn unwatched(before: Time) -> Stop {
    Stop { before, lost: Duration::MAX }
}
