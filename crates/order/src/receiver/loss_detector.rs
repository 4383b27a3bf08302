//! Which missing batches the live feed will no longer bring.
//!
//! A batch that a later one has overtaken is lost once the reorder window has passed. One that only a head speaks of is
//! probably still on its way, since heads are neither paced nor mixed. It is lost only when the feed has stopped too.
//! As in TCP's RACK, a batch that comes after all widens its window for a while.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rankcast_wire::{Epoch, Seq, Time, earliest};

/// How long a batch may trail a later one before anything is known of the path.
const REORDER_WINDOW: Duration = Duration::from_millis(20);
/// Caps that window, and so what a relay gains by delaying batches.
const WIDEST: Duration = Duration::from_millis(300);
/// How long the feed may stand still behind a head, on top of a round trip to the log.
const SILENCE: Duration = Duration::from_millis(100);
/// How long a batch may trail a head even while the feed moves, which is all that a relay gains by dribbling.
const LONGEST_TRAIL: Duration = Duration::from_secs(2);

/// What can be expected of the live feed.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Feed {
    #[default]
    Running,
    /// It has stopped with no word.
    Silent,
    /// Its parents have said that it goes on, and its first flight has yet to come.
    Resumed,
    /// Its parents have said that nothing more comes.
    Ended,
}

/// The runs of numbers that were lately found missing in one way, and how late their batches came.
#[derive(Default)]
struct Holes {
    /// In order, each with the time at which it was noticed.
    runs: VecDeque<(Range<Seq>, Time)>,
    /// The most that a batch has lately trailed, and when.
    lateness: (Duration, Time),
}

impl Holes {
    fn push(&mut self, run: Range<Seq>, lost: Seq, now: Time) {
        while self.runs.pop_front_if(|(run, at)| run.end <= lost && now.since(*at) > LONGEST_TRAIL).is_some()
        {
        }
        self.runs.push_back((run, now));
    }

    /// The first run that does not lie wholly below `seq`.
    fn from(&self, seq: Seq) -> Option<&(Range<Seq>, Time)> {
        self.runs.get(self.runs.partition_point(|(run, _)| run.end <= seq))
    }

    fn arrived(&mut self, seq: Seq, most: Duration, now: Time) {
        let late =
            self.from(seq).filter(|(run, _)| run.contains(&seq)).map(|&(_, noticed)| now.since(noticed));
        if let Some(late) = late.filter(|&late| late * 3 / 2 >= self.window(now)) {
            self.lateness = (late.min(most), now);
        }
    }

    /// Half as much again as the lateness, which halves in twice the longest trail.
    fn window(&self, now: Time) -> Duration {
        let (lateness, at) = self.lateness;
        lateness.mul_f64(1.5 / (1.0 + now.since(at).div_duration_f64(2 * LONGEST_TRAIL).powi(2)))
    }
}

#[derive(Default)]
pub(super) struct LossDetector {
    feed: Feed,
    /// What is missing below this number is no longer on its way.
    lost: Seq,
    /// The number after the highest that has arrived, and when the live feed last moved.
    front: Seq,
    moved: Time,
    overtaken: Holes,
    announced: Holes,
    due: Option<Time>,
    /// How far the log is.
    distance: Duration,
    /// That of the latest writer that has been heard.
    epoch: Epoch,
}

impl LossDetector {
    /// A head that came over `distance` showed that these numbers are committed too.
    pub fn announce(&mut self, news: Range<Seq>, distance: Duration, now: Time) {
        self.announced.push(news, self.lost, now);
        self.distance = distance;
    }

    /// A writer's head ends at `next`. If it is that writer's first, what an earlier one has left unsent will never come live.
    pub fn note_writer(&mut self, epoch: Epoch, next: Seq) {
        if (1..epoch).contains(&self.epoch) {
            self.lost = self.lost.max(next);
        }
        self.epoch = self.epoch.max(epoch);
    }

    /// A generation has arrived, `live` or by repair.
    pub fn arrive(&mut self, seqs: Range<Seq>, live: bool, now: Time) {
        if live {
            self.overtaken.arrived(seqs.start, WIDEST, now);
            self.announced.arrived(seqs.start, LONGEST_TRAIL, now);
            self.feed = if self.feed == Feed::Ended { Feed::Ended } else { Feed::Running };
        }
        if seqs.start > self.front.max(1) {
            self.overtaken.push(self.front..seqs.start, self.lost, now);
        }
        // What repair brings ahead of the losses stands for the feed.
        if seqs.end > self.front && (live || self.is_unfed() && seqs.start >= self.lost) {
            self.moved = now;
        }
        self.front = self.front.max(seqs.end);
    }

    /// The feed is bringing a flight that takes long to come whole.
    pub fn moves(&mut self, now: Time) {
        self.moved = now;
    }

    /// Takes whether any parent still feeds this node.
    pub fn set_fed(&mut self, is_fed: bool) {
        self.feed = match self.feed {
            _ if !is_fed => Feed::Ended,
            Feed::Ended => Feed::Resumed,
            feed => feed,
        };
    }

    /// The usual feeds have offered all of a flight, which may have come by repair already. A feed that has been resumed takes
    /// over from there. If it had to win a race first, it might never: repair goes ahead of it on their link.
    pub fn offered(&mut self) {
        self.feed = if self.feed == Feed::Resumed { Feed::Running } else { self.feed };
    }

    /// Whether the next batches will come only by repair.
    pub fn is_unfed(&self) -> bool {
        self.feed != Feed::Running
    }

    /// Declares lost what has had its time, and returns [`Self::lost`].
    pub fn update(&mut self, now: Time) -> Seq {
        let silence = SILENCE + 2 * self.distance;
        loop {
            let overtaken = self.overtaken.from(self.lost);
            self.lost = self.lost.max(overtaken.map_or(self.front, |(run, _)| run.start));
            let overtaken =
                overtaken.map(|(run, at)| (run.end, *at + REORDER_WINDOW.max(self.overtaken.window(now))));
            let announced = self.announced.from(self.lost).map(|&(ref run, at)| {
                let due = match self.feed {
                    Feed::Ended => self.moved + silence,
                    _ => at.max(self.moved) + silence.max(self.announced.window(now)),
                };
                (run.end, due.min(at + LONGEST_TRAIL))
            });
            let holes = [overtaken, announced];
            self.due = earliest(holes.map(|hole| hole.map(|(_, due)| due)));
            let Some((end, _)) = holes.into_iter().flatten().find(|&(_, due)| due <= now) else {
                return self.lost;
            };
            self.lost = end;
            if self.feed == Feed::Running && end > self.front {
                self.feed = Feed::Silent;
            }
        }
    }

    /// What is missing below this number is no longer on its way.
    pub fn lost(&self) -> Seq {
        self.lost
    }

    /// That of the latest writer that has been heard.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(ms: u64) -> Time {
        Time(ms * 1000)
    }

    #[test]
    fn a_feed_that_was_late_is_waited_for_unless_it_has_ended() {
        let lost = |is_fed| {
            let mut detector = LossDetector::default();
            detector.announce(1..500, Duration::ZERO, ms(0));
            detector.arrive(1..2, true, ms(900));
            detector.set_fed(is_fed);
            detector.update(ms(1000))
        };
        assert_eq!([true, false].map(lost), [2, 500]);
    }

    #[test]
    fn nothing_is_expected_of_an_ended_feed_until_it_has_been_resumed_and_has_brought_a_batch() {
        let mut detector = LossDetector::default();
        detector.set_fed(false);
        detector.announce(1..500, Duration::ZERO, ms(200));
        assert_eq!(detector.update(ms(200)), 500);
        let unfed = [(false, true), (true, false), (true, true)].map(|(is_fed, live)| {
            detector.set_fed(is_fed);
            detector.arrive(500..501, live, ms(201));
            detector.is_unfed()
        });
        assert_eq!(unfed, [true, true, false]);
    }
}
