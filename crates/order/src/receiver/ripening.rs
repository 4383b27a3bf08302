//! Which missing batches have had their time to arrive.
//!
//! A batch that a later one has overtaken is probably lost. One that only a head speaks of is probably still
//! on its way, since heads are neither paced nor mixed. That one is repaired only when the live feed has also
//! stopped, so a mesh that is merely overloaded is not asked to carry everything twice.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rankcast_wire::{Epoch, Seq, Time, earliest};

/// How long a batch may trail a later one before anything is known of the path.
const REORDER_GRACE: Duration = Duration::from_millis(20);
/// The same for a head, on top of a round trip to the log.
const HEAD_GRACE: Duration = Duration::from_millis(100);
/// How long a batch may trail a head even while the live feed moves.
const LONGEST_TRAIL: Duration = Duration::from_secs(2);
/// Caps what is learned from overtaken batches, and so what a relay gains by delaying them.
const MAX_LATENESS: Duration = Duration::from_millis(300);
/// What is learned from a late batch is halved after this long.
const HALF_LIFE: Duration = Duration::from_secs(4);
const MAX_HOLES: usize = 256;

/// The runs of numbers that were lately found missing in one way, and how late their batches came.
#[derive(Default)]
struct Holes {
    /// In order, each with the time at which it was noticed.
    runs: VecDeque<(Range<Seq>, Time)>,
    /// The most that a batch has lately trailed, and when.
    lateness: (Duration, Time),
}

impl Holes {
    fn push(&mut self, run: Range<Seq>, now: Time) {
        if self.runs.len() == MAX_HOLES {
            self.runs.pop_front();
        }
        self.runs.push_back((run, now));
    }

    /// The first run that does not lie wholly below `seq`.
    fn from(&self, seq: Seq) -> Option<(Range<Seq>, Time)> {
        self.runs.get(self.runs.partition_point(|(run, _)| run.end <= seq)).cloned()
    }

    fn arrived(&mut self, seq: Seq, most: Duration, now: Time) {
        if let Some((_, noticed)) = self.from(seq).filter(|(run, _)| run.contains(&seq))
            && now.since(noticed) >= self.lateness(now)
        {
            self.lateness = (now.since(noticed).min(most), now);
        }
    }

    fn lateness(&self, now: Time) -> Duration {
        let (lateness, at) = self.lateness;
        lateness.div_f64(1.0 + now.since(at).div_duration_f64(HALF_LIFE).powi(2))
    }

    fn grace(&self, least: Duration, now: Time) -> Duration {
        least.max(self.lateness(now) * 3 / 2)
    }
}

/// The line below which repair may start.
#[derive(Default)]
pub(super) struct Ripening {
    /// What is missing below this number is no longer on its way.
    ripe: Seq,
    due: Option<Time>,
    /// The number after the highest that has arrived, and when the live feed last raised it.
    front: Seq,
    advanced: Time,
    overtaken: Holes,
    announced: Holes,
    /// How far the log is.
    distance: Duration,
    /// That of the latest writer that has been heard.
    epoch: Epoch,
}

impl Ripening {
    /// A head that came over `distance` showed that these numbers are committed too.
    pub fn announce(&mut self, news: Range<Seq>, distance: Duration, now: Time) {
        self.announced.push(news, now);
        self.distance = distance;
    }

    /// A writer's head ends at `next`. If it is that writer's first, what an earlier one has left unsent will never come live.
    pub fn note_writer(&mut self, epoch: Epoch, next: Seq) {
        if (1..epoch).contains(&self.epoch) {
            self.ripe = self.ripe.max(next);
        }
        self.epoch = self.epoch.max(epoch);
    }

    /// A generation has arrived, `live` or by repair.
    pub fn arrive(&mut self, Range { start: seq, end }: Range<Seq>, live: bool, now: Time) {
        if live {
            self.overtaken.arrived(seq, MAX_LATENESS, now);
            self.announced.arrived(seq, LONGEST_TRAIL, now);
        }
        if seq > self.front.max(1) {
            self.overtaken.push(self.front..seq, now);
        }
        if end > self.front {
            self.front = end;
            self.advanced = if live { now } else { self.advanced };
        }
    }

    /// Moves the line as far as the time allows, and returns it. A receiver that is `behind` expects nothing of a feed
    /// that already stands still, however late that feed was.
    pub fn update(&mut self, behind: bool, now: Time) -> Seq {
        loop {
            let overtaken = self.overtaken.from(self.ripe);
            self.ripe = self.ripe.max(overtaken.as_ref().map_or(self.front, |(run, _)| run.start));
            let overtaken =
                overtaken.map(|(run, noticed)| (run.end, noticed + self.overtaken.grace(REORDER_GRACE, now)));
            let announced = self.announced.from(self.ripe).map(|(run, noticed)| {
                let least = HEAD_GRACE + 2 * self.distance;
                let usual = noticed.max(self.advanced) + self.announced.grace(least, now);
                (run.end, (if behind { self.advanced + least } else { usual }).min(noticed + LONGEST_TRAIL))
            });
            let holes = [overtaken, announced];
            self.due = earliest(holes.map(|hole| hole.map(|(_, due)| due)));
            match holes.into_iter().flatten().find(|&(_, due)| due <= now) {
                Some((end, _)) => self.ripe = end,
                None => return self.ripe,
            }
        }
    }

    /// What is missing below this number is no longer on its way.
    pub fn ripe(&self) -> Seq {
        self.ripe
    }

    /// When more ripens.
    pub fn deadline(&self) -> Option<Time> {
        self.due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receiver_that_is_behind_does_not_wait_for_a_feed_that_was_late_and_has_stopped() {
        let ripe = |behind| {
            let (ms, mut ripening) = (|ms: u64| Time(ms * 1000), Ripening::default());
            ripening.announce(1..500, Duration::ZERO, ms(0));
            ripening.arrive(1..2, true, ms(900));
            ripening.update(behind, ms(1000))
        };
        assert_eq!([false, true].map(ripe), [2, 500]);
    }
}
