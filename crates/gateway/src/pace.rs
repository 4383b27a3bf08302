//! When a master's gateway may send, so that its batches wait here and not at the source.
//!
//! In the source's queue, a burst's first batches would all go ahead of its second ones, and no command would finish in time.

use std::{collections::BTreeSet, time::Duration};

/// What a source admits (docs/planning.md, "Overload"): so many times the declared rate, and so many batches at once.
const SLACK: f64 = 1.2;
const BURST: u32 = 32;
/// Even the lowest rate brings a ticket in about this time, while commands wait.
const LATELY: Duration = Duration::from_secs(2);
/// How long a stream counts as crowded after its last sign of that.
const CROWDED: Duration = Duration::from_secs(10);

/// Its times are on [`rankcast_client::clock::now`].
#[derive(Default)]
pub struct Pace {
    /// When the stream will have had room for all that is booked.
    booked_until: Duration,
    /// The least that a ticket has lately taken to come, and when it came. One station that stalls says nothing of the others.
    quickest: Option<(Duration, Duration)>,
    /// Other publishers may leave this one less than the declared rate. Until this time, commands go by the source's queue too.
    crowded_until: Duration,
    /// When each batch that has no number yet was sent, and the least that one has ever taken to get its own.
    unnumbered: BTreeSet<Duration>,
    least_to_number: Option<Duration>,
    last_numbered: Duration,
}

impl Pace {
    /// Books a command's two batches, and returns when to send the first. There is no room if it would then be too late for
    /// a command that `came` at that time. A `rate` of 0 is unknown.
    pub fn admit(
        &mut self,
        rate: u32,
        came: Duration,
        valid_for: Duration,
        now: Duration,
    ) -> Option<Duration> {
        if now < self.crowded_until && self.queued_for() > valid_for / 4 {
            self.note_crowding(now);
            return None;
        }
        let in_hand = (2 * self.round_trip(now).unwrap_or_default()).clamp(valid_for / 10, valid_for / 2);
        let latest = came + valid_for - in_hand;
        (self.opens(rate, now) <= latest.max(now)).then(|| self.book(2, rate, now))
    }

    /// Books so many batches behind all others, and returns when to send the first.
    pub fn book(&mut self, batches: u32, rate: u32, now: Duration) -> Duration {
        let start = self.opens(rate, now);
        self.booked_until = self.booked_until.max(now) + batches * gap(rate);
        start
    }

    /// A ticket has come after so long.
    pub fn measure(&mut self, round_trip: Duration, now: Duration) {
        if self.round_trip(now).is_none_or(|least| round_trip <= least) {
            self.quickest = Some((round_trip, now));
        }
    }

    /// A command had its ticket in time, and was too late all the same.
    pub fn note_crowding(&mut self, now: Duration) {
        self.crowded_until = now + CROWDED;
    }

    /// A batch is on its way to the source.
    pub fn send(&mut self, now: Duration) {
        self.unnumbered.insert(now);
    }

    /// The batch that was `sent` then waits no more. It was `numbered` at that time, or failed.
    pub fn settle(&mut self, sent: Duration, numbered: Option<Duration>) {
        self.unnumbered.remove(&sent);
        self.last_numbered = numbered.unwrap_or(self.last_numbered);
        let took = numbered.map(|now| now.saturating_sub(sent));
        self.least_to_number = self.least_to_number.into_iter().chain(took).min();
    }

    /// How long the oldest batch has waited while those before it got their numbers. A stall does not count until it ends.
    fn queued_for(&self) -> Duration {
        let waited = self.unnumbered.first().map(|&sent| self.last_numbered.saturating_sub(sent));
        waited.unwrap_or_default().saturating_sub(self.least_to_number.unwrap_or_default())
    }

    fn round_trip(&self, now: Duration) -> Option<Duration> {
        self.quickest.filter(|&(_, came)| now < came + LATELY).map(|(round_trip, _)| round_trip)
    }

    fn opens(&self, rate: u32, now: Duration) -> Duration {
        self.booked_until.saturating_sub((BURST - 2) * gap(rate)).max(now)
    }
}

fn gap(rate: u32) -> Duration {
    Duration::from_secs(1).checked_div(rate).unwrap_or_default().div_f64(SLACK)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sources_queue_keeps_commands_out_only_once_one_has_been_too_late() {
        let (mut pace, at) = (Pace::default(), Duration::from_secs);
        let admits = |pace: &mut Pace, now| pace.admit(100, at(now), at(3), at(now)).is_some();
        // A long line's own delay is no queue.
        pace.send(at(0));
        pace.settle(at(0), Some(at(1)));
        (10..=12).for_each(|now| pace.send(at(now)));
        pace.settle(at(10), Some(at(13)));
        assert!(admits(&mut pace, 13));
        pace.note_crowding(at(13));
        assert!(!admits(&mut pace, 13));
        pace.settle(at(11), None);
        assert!(admits(&mut pace, 13));
        // Nor is a stall, in which nothing gets a number.
        assert!(admits(&mut pace, 16));
        // Each refusal renews the rule, which otherwise lapses.
        pace.send(at(17));
        pace.settle(at(12), Some(at(20)));
        assert!(!admits(&mut pace, 20) && !admits(&mut pace, 29) && admits(&mut pace, 39));
    }

    #[test]
    fn a_burst_is_admitted_as_far_as_the_stream_has_room_before_its_round_trips() {
        let (now, valid_for) = (Duration::from_secs(100), Duration::from_secs(3));
        for (rate, round_trip_ms, room) in [(1, 0, 17), (100, 0, 178), (100, 500, 136), (2000, 0, 3256)] {
            let mut pace = Pace::default();
            // Neither an earlier stall counts, nor one slow station.
            pace.measure(valid_for, now - LATELY);
            assert_eq!(pace.round_trip(now), None);
            pace.measure(Duration::from_millis(round_trip_ms), now);
            pace.measure(valid_for, now);
            let starts = Vec::from_iter((0..9000).filter_map(|_| pace.admit(rate, now, valid_for, now)));
            assert!(starts.len().abs_diff(room) <= 1 && starts.is_sorted(), "{} at {rate}", starts.len());
            let later = now + Duration::from_secs(30);
            assert_eq!(pace.admit(rate, later, valid_for, later), Some(later));
        }
    }
}
