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

/// One run of a keeper.
#[derive(Clone, Copy)]
struct Run {
    /// When the first poll that it answered started, and when that answer came. It saw no stop before its reading.
    first: Time,
    since: Time,
    /// Its latest stamp, and when that poll started.
    stamp: Stamp,
    last: Time,
}

/// A source's recent stops.
#[derive(Default)]
pub(super) struct Stops {
    /// The one that answered last is last.
    runs: VecDeque<Run>,
    /// From the first epoch up to this time, every stop has been found.
    watched: Option<Time>,
    found: Vec<Stop>,
    /// What was watched when a head last listed a time that may yet be.
    doubted: Option<Time>,
    /// Whether one has been found, or could not be ruled out, since this was last taken.
    pub news: bool,
}

impl Stops {
    /// The source may take batches from now on, so a time without stamps counts as unwatched.
    pub fn begin(&mut self, now: Time) {
        self.watched.get_or_insert(now);
    }

    /// Takes a keeper's answer to the poll that started at `started`. Polls wait for `patience`. Returns whether another
    /// poll must follow at once, for the other keepers to watch the time up to a new run's first answer.
    pub fn stamp(&mut self, now: Stamp, started: Time, patience: Duration) -> bool {
        let known = self.runs.iter().position(|run| run.stamp.run == now.run);
        let known = known.and_then(|place| self.runs.remove(place));
        if let Some(Run { stamp: then, last: earlier, .. }) = known {
            let (theirs, ours) = (now.time.since(then.time), started.since(earlier));
            let between = self.found.iter().filter(|stop| earlier < stop.before && stop.before <= started);
            let explained = ours + between.map(|stop| stop.lost).filter(|&lost| lost < Duration::MAX).sum();
            // The clocks' rates may differ by 0.1%.
            if theirs.saturating_sub(explained) > ours / 1000 + now.within() + LEAST_STOP {
                self.add(Stop { before: started, lost: theirs + then.within() - explained });
            }
        }
        let (first, since) = known.map_or((started, started + now.within()), |run| (run.first, run.since));
        self.runs.push_back(Run { first, since, stamp: now, last: started });
        // A gap before the run that is about to be forgotten cannot stay open.
        let crowded = self.runs.len() > MAX_RUNS && Some(self.runs[0].since) > self.watched;
        // A keeper that kept running may be slower to answer than one that has restarted.
        let (gaps, watched) = self.gaps(|run| crowded || run.since + patience < started);
        gaps.into_iter().for_each(|gap| self.add(gap));
        self.watched = watched;
        self.runs.drain(..self.runs.len().saturating_sub(MAX_RUNS));
        known.is_none() && self.watched.is_some()
    }

    /// Follows the runs on from what is watched, and lists the gaps between them. It ends at one that it may not `pass`.
    fn gaps(&self, pass: impl Fn(&Run) -> bool) -> (Vec<Stop>, Option<Time>) {
        let Some(mut watched) = self.watched else { return Default::default() };
        let (mut runs, mut gaps) = (Vec::from_iter(&self.runs), Vec::new());
        runs.sort_by_key(|run| run.since);
        for (place, run) in runs.iter().enumerate() {
            if run.since > watched {
                if !pass(run) {
                    break;
                }
                // A receiver counts only what is listed as before its first tie, which may be from any of these polls.
                gaps.extend(runs[place..].iter().map(|run| run.first).min().map(unwatched));
            }
            watched = watched.max(run.since).max(run.last);
        }
        (gaps, Some(watched))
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
        let (open, _) = self.gaps(|_| self.watched < Some(time));
        self.news |= !open.is_empty() && std::mem::replace(&mut self.doubted, self.watched) != self.watched;
        self.found.iter().copied().chain(open).collect()
    }
}

/// No keeper that ran all through a time before this has answered, so a stop of any length may lie in it.
fn unwatched(before: Time) -> Stop {
    Stop { before, lost: Duration::MAX }
}
