//! When a master's gateway may send, so that its batches wait here and not at the source.
//!
//! In the source's queue, a burst's first batches would all go ahead of its second ones, and no command would finish in time.

use std::time::Duration;

/// What a source admits (docs/planning.md, "Overload"): so many times the declared rate, and so many batches at once.
const SLACK: f64 = 1.2;
const BURST: u32 = 32;
/// The part of a burst that interrogations may take.
const SPARE: u32 = 4;
/// Even the lowest rate brings a ticket in about this time, while commands wait.
const LATELY: Duration = Duration::from_secs(2);

/// Its times are on [`rankcast_client::clock::now`].
#[derive(Default)]
pub struct Pace {
    /// When the stream will have had room for all that is booked.
    booked_until: Duration,
    /// The least that a ticket has lately taken to come, and when it came. One station that stalls says nothing of the others.
    quickest: Option<(Duration, Duration)>,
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

    /// Books one batch if that leaves commands nearly a whole burst. Otherwise it returns when to ask again.
    pub fn book_spare(&mut self, rate: u32, now: Duration) -> Option<Duration> {
        let free = self.booked_until.saturating_sub(SPARE * gap(rate));
        if now < free {
            return Some(free);
        }
        self.book(1, rate, now);
        None
    }

    /// A ticket has come after so long.
    pub fn measure(&mut self, round_trip: Duration, now: Duration) {
        if self.round_trip(now).is_none_or(|least| round_trip <= least) {
            self.quickest = Some((round_trip, now));
        }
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
