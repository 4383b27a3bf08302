//! Finds, by its keepers' clocks, where a source's own has stood still.
//!
//! A receiver that was running sees such a stop in its ties. One that starts later has to be told.

use std::time::Duration;

use rankcast_topology::NodeId;
use rankcast_wire::Time;

use super::{
    head::{LEAST_STOP, Stamp, Stop},
    offset::Offset,
    witness::WATCH,
};

/// The stops that a head lists. Earlier ones are added to the first.
pub(crate) const MAX_STOPS: usize = 4;
/// A keeper's first answers may be slow, also after an absence. For this long, which spans a few polls, it takes the others' word where theirs is tighter.
/// From then on it goes by its own clock, since another may stop together with the source.
const YOUTH: Duration = Duration::from_secs(2);
/// Forty polls in that time leave a small part of the jitter, and are still a few kilobytes.
const YOUNG_POLL_GAP: Duration = Duration::from_millis(50);
/// Less than this is worn away by the allowance for drift within a youth.
const LEAST_JITTER: Duration = Duration::from_millis(2);

/// One run of a keeper, or a part of one between stops of its clock.
#[derive(Clone, Copy)]
struct Run {
    keeper: NodeId,
    id: u64,
    /// Whether the keeper has answered in a later one. It is then kept only while a gap before it is open.
    ended: bool,
    /// When the first poll that it answered started, and when that answer came. It saw no stop before its reading.
    first: Time,
    since: Time,
    /// When the latest poll that it answered started.
    last: Time,
    /// When its [`YOUTH`] ends.
    settled: Time,
    offset: Offset,
    /// Whether its latest answer was slower than its quickest by over [`LEAST_JITTER`].
    jitters: bool,
}

/// A source's stops.
#[derive(Default)]
pub(super) struct Stops {
    /// In the order of their first answers.
    runs: Vec<Run>,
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
        if self.watched.is_none() {
            self.watched = Some(now);
            self.runs.iter_mut().for_each(|run| run.offset.reset());
        }
    }

    /// Takes a keeper's answer to the poll that started at `started`. Polls wait for `patience`. Returns whether another
    /// poll must follow at once, for the other keepers to watch the time up to a new run's first answer.
    pub fn stamp(&mut self, keeper: NodeId, stamp: Stamp, started: Time, patience: Duration) -> bool {
        let (offset, now) = (Offset::new(stamp, started), started + stamp.within());
        // A keeper whose own clock has stopped was not watching, and may have missed a stop of the source's.
        let watched_on = |run: &Run| run.offset.lost_by_keeper(offset, started.since(run.last)) <= LEAST_STOP;
        let known = self.runs.iter().rposition(|run| run.id == stamp.run);
        let known = known.filter(|&place| watched_on(&self.runs[place]));
        let place = known.unwrap_or(self.runs.len());
        if known.is_none() {
            let mut offset = offset;
            for run in self.runs.iter_mut().filter(|run| run.keeper == keeper) {
                (run.ended, offset.transit) = (true, offset.transit.min(run.offset.transit));
            }
            let (id, first, since, last) = (stamp.run, started, now, started);
            self.runs.push(Run {
                keeper,
                id,
                ended: false,
                first,
                since,
                last,
                settled: now + YOUTH,
                offset,
                jitters: false,
            });
        }
        let run = &mut self.runs[place];
        let watched = self.watched.map_or(Duration::ZERO, |watched| watched.min(started).since(run.last));
        run.offset.follow(offset, started.since(run.last), watched);
        if started > run.last + WATCH + YOUTH {
            run.settled = now + YOUTH;
        }
        let between = self.found.iter().filter(|stop| run.last < stop.before && stop.before <= started);
        run.offset.explain(between.map(|stop| stop.lost).filter(|&lost| lost < Duration::MAX).sum());
        (run.last, run.ended) = (started, false);
        run.jitters = stamp.within() > run.offset.transit + LEAST_JITTER;
        let is_young = started < run.settled;
        if is_young {
            run.offset.mark(now);
        }
        // Jitter adds a little, with each new run, to what may have been lost. Once that is listed, later batches are free of it.
        if run.offset.proven() > LEAST_STOP || !is_young && run.offset.lasting() > 2 * patience {
            let lost = run.offset.unseen();
            run.offset.explain(lost);
            self.add(Stop { before: started, lost });
        }
        // A keeper that kept running may be slower to answer than one that has restarted.
        let (gaps, watched) = self.gaps(|run| run.since + patience < started);
        gaps.into_iter().for_each(|gap| self.add(gap));
        self.watched = watched;
        self.hand_on();
        self.runs.retain(|run| !run.ended || watched.is_some_and(|watched| run.since > watched));
        known.is_none() && self.watched.is_some()
    }

    /// How soon to poll again. A young run takes over the jitter of the quickest answers in its youth, so it needs many.
    pub fn poll_gap(&self, now: Time) -> Duration {
        let running = || self.runs.iter().filter(|run| !run.ended);
        let is_loose = running().any(|run| now < run.settled) && running().any(|run| run.jitters);
        if is_loose { YOUNG_POLL_GAP } else { WATCH }
    }

    /// Tells young runs what the others make of the time before their answers.
    fn hand_on(&mut self) {
        for place in 0..self.runs.len() {
            let Run { since, offset, .. } = self.runs[place];
            let Some(marked) = offset.marked() else { continue };
            let others = self.runs[..place].iter().chain(&self.runs[place + 1..]);
            let vouchers = others.clone().filter(|it| it.offset.reaches_back && it.last >= marked);
            let lost = vouchers.map(|it| it.offset.bequest()).min();
            // The tightest may have stopped together with the source.
            let proofs = others.filter(|it| it.offset.proven() > Duration::ZERO);
            let lost = lost.map(|lost| proofs.map(|it| it.offset.bequest()).fold(lost, Duration::max));
            let offset = &mut self.runs[place].offset;
            lost.into_iter().for_each(|lost| offset.inherit(lost));
            // What no other has watched is listed as a gap.
            offset.reaches_back |= Some(since) <= self.watched;
        }
    }

    /// By a run that has just answered, the most that the source's clock can have lost beyond the listed stops.
    pub fn unseen(&self, run: u64) -> Duration {
        self.runs.iter().rfind(|it| it.id == run).map_or(Duration::ZERO, |run| run.offset.unseen())
    }

    /// Follows the runs on from what is watched, and lists the gaps between them. It ends at one that it may not `pass`.
    fn gaps(&self, pass: impl Fn(&Run) -> bool) -> (Vec<Stop>, Option<Time>) {
        let Some(mut watched) = self.watched else { return Default::default() };
        let (runs, mut gaps) = (&self.runs, Vec::new());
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

    /// The stops for a head that is read at `time`. None is too old, since a batch may wait for its keepers for any time.
    pub fn until(&mut self, time: Time) -> Vec<Stop> {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stop_is_listed_however_long_ago_it_was() {
        let (secs, mut stops) = (|secs: u64| Time(secs * 1_000_000), Stops::default());
        for (ours, theirs) in [(1, 1), (2, 22), (1000, 1020)] {
            let stamp = Stamp { run: 1, time: secs(theirs), within_us: 0 };
            stops.stamp(NodeId(0), stamp, secs(ours), Duration::from_secs(1));
            stops.begin(secs(ours));
        }
        let [stop] = stops.until(secs(1000))[..] else { panic!("the stop is forgotten") };
        assert_eq!((stop.before, stop.lost.as_secs()), (secs(2), 20));
    }

    #[test]
    fn a_keeper_that_was_away_for_hours_brings_no_doubt_back() {
        let mut stops = Stops::default();
        for second in 1..20_000 {
            let started = Time(second * 1_000_000);
            for keeper in (0..2).filter(|&keeper| keeper == 0 || !(10..19_990).contains(&second)) {
                // Its clock is fast by 0.01%, and its first answer on returning is slow.
                let time = Time(started.0 + keeper * second * 100 + 500);
                let within_us = if (keeper, second) == (1, 19_990) { 300_000 } else { 1000 };
                let stamp = Stamp { run: keeper, time, within_us };
                stops.stamp(NodeId(keeper as _), stamp, started, Duration::from_millis(500));
            }
            stops.begin(started + Duration::from_millis(1));
        }
        assert!(!stops.news && stops.unseen(1) < Duration::from_millis(5), "{:?}", stops.unseen(1));
    }
}
