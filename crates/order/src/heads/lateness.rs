//! Tells from heartbeats that the live feed is piling up in a queue, at this node or on the way to it.
//!
//! Heartbeats wait behind frames at every node and on every link, so each comes later than the one before. They may be a
//! second apart, so [`rankcast_wire::Outbox::is_overloaded`] often knows sooner of the node's own queue.

use std::time::Duration;

use rankcast_wire::{Epoch, Seq, Time};

use crate::Reading;

/// Five times the delay that the mesh aims for, so that no ordinary hiccup comes near it.
const OVERLOAD: Duration = Duration::from_millis(250);
/// A queue of fewer batches is far from overflowing, and to fetch them by repair would only cost more.
const LEAST_QUEUE: f64 = 16.0;
/// A delay that lasts comes to count as the way's own, by this part of the time that passes.
const FORGIVEN: i64 = 20;

#[derive(Default)]
pub(super) struct Lateness {
    pub overloaded: bool,
    /// How much longer than usual the latest heartbeat took.
    latest: Duration,
    /// The usual offset from a writer's clock to this one's as a heartbeat comes, and when the last came.
    usual: Option<(Epoch, i64, Time)>,
    /// How far that one said the log reaches.
    announced: Seq,
    /// The reading and the offset of the latest that brought news, and how far that offset had jumped.
    news: Option<(Reading, i64, i64)>,
}

impl Lateness {
    /// Takes a heartbeat that has just come over `distance`, and says that the log reaches `next`.
    pub fn heard(&mut self, reading: Reading, next: Seq, distance: Duration, now: Time) {
        let offset = now.0.wrapping_sub(reading.time.0).cast_signed();
        // Relays hold back one that has no news, and a lost packet costs up to a round trip.
        let batches = next.saturating_sub(std::mem::replace(&mut self.announced, next));
        let (news, since) = (batches > 0, self.news.map_or(Time(0), |(before, ..)| before.time));
        let step = if news { self.step(reading, offset) } else { 0 };
        let usual =
            self.usual.filter(|&(known, ..)| known == reading.epoch).map_or(offset, |(_, usual, at)| {
                offset.min(usual.saturating_add(step + now.since(at).as_micros() as i64 / FORGIVEN))
            });
        self.usual = Some((reading.epoch, usual, now));
        let late =
            Duration::from_micros(if news { offset.abs_diff(usual) } else { 0 }).saturating_sub(2 * distance);
        let before = std::mem::replace(&mut self.latest, late);
        // After a stall they come late too, but each less so than the one before.
        let grows = late > OVERLOAD && (OVERLOAD / 4..late).contains(&before);
        let queued = batches as f64 * late.div_duration_f64(reading.time.since(since));
        self.overloaded = grows && queued >= LEAST_QUEUE || self.overloaded && late > OVERLOAD / 4;
    }

    /// Takes a reading from after the local time `drawn`. No queue explains the offset that it proves, so that is usual.
    pub fn tie(&mut self, reading: Reading, drawn: Time) {
        if let Some((_, usual, _)) = self.usual.as_mut().filter(|(epoch, ..)| *epoch == reading.epoch) {
            *usual = drawn.0.wrapping_sub(reading.time.0).cast_signed().max(*usual);
        }
    }

    /// How far the offset had jumped before this heartbeat, if this one shows that it was the writer's clock that
    /// stood still. A queue would go on growing, and after a stall heartbeats come in a rush.
    fn step(&mut self, reading: Reading, offset: i64) -> i64 {
        let (before, earlier, jump) =
            self.news.filter(|(before, ..)| before.epoch == reading.epoch).unwrap_or((reading, offset, 0));
        let (rise, least) = (offset.wrapping_sub(earlier), OVERLOAD.as_micros() as i64);
        let rush = -(reading.time.since(before.time).as_micros() as i64) / 2;
        // A stop is often followed by a rush, and what is left of the jump after that is the step.
        let left = if jump > least && rise < rush { jump } else { 0 };
        self.news = Some((reading, offset, left + rise));
        if jump > least && (rush..=least).contains(&rise) { jump } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it is overloaded after each of some heartbeats, which are signed 100 ms apart and take so long.
    fn verdicts(delays_ms: &[u64]) -> Vec<bool> {
        verdicts_at(10, delays_ms)
    }

    fn verdicts_at(batches_a_beat: u64, delays_ms: &[u64]) -> Vec<bool> {
        let mut lateness = Lateness::default();
        let hear = |(beat, delay): (u64, &u64)| {
            let reading = Reading { epoch: 1, time: Time(beat * 100_000) };
            lateness.heard(
                reading,
                batches_a_beat * beat,
                Duration::ZERO,
                Time(7_000_000 + beat * 100_000 + delay * 1000),
            );
            lateness.overloaded
        };
        (1..).zip(delays_ms).map(hear).collect()
    }

    #[test]
    fn a_queue_that_grows_is_overload_until_it_has_drained_and_a_stall_is_not() {
        assert_eq!(verdicts(&[5, 150, 300, 250, 160, 70]), [false, false, true, true, true, false]);
        assert_eq!(verdicts(&[5, 900, 810, 720, 630]), [false; 5]);
        assert_eq!(verdicts_at(1, &[5, 150, 300, 900, 1800]), [false, false, false, false, true]);
    }

    #[test]
    fn a_step_of_the_writers_clock_is_not_overload_and_hides_none() {
        assert_eq!(verdicts(&[5, 9005, 9010, 9070, 9005]), [false; 5]);
        assert_eq!(verdicts(&[5, 9205, 9105, 9005, 9005, 9010]), [false; 6], "a rush came first");
        assert_eq!(verdicts(&[5, 9005, 9010, 9150, 9300]), [false, false, false, false, true]);
        assert_eq!(verdicts(&[5, 400, 800, 1200]), [false, false, true, true]);
        assert!(verdicts(&[5, 400, 300, 200, 700, 600, 500])[6], "a starved node reads them in clumps");
    }
}
