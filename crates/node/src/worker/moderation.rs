//! Limits how often a trickle of datagrams may wake a worker, as a network card moderates its interrupts.
//!
//! A slow line spreads a flight's datagrams out, and a worker that woke for each few would spend more on waking than on
//! the flight. Past the limit it rests, deaf to its sockets, and then reads all that has come.

use std::time::Duration;

use rankcast_wire::Time;

/// A trickle gets one wake-up in this time, which is also the most that a hop is delayed.
const GAP: Duration = Duration::from_millis(1);
/// So many wake-ups in a row are free, so that a lone command or a short exchange never waits.
const BURST: u32 = 8;
/// A round that reads this much is worth its wake-up. It is what a line of 260 Mbit/s brings in one gap.
const TRICKLE_BYTES: usize = 32 << 10;

/// A token bucket, kept as the time at which it is full again.
#[derive(Default)]
pub(super) struct Moderation {
    full_at: Time,
}

impl Moderation {
    /// Notes that the worker had slept until `now`, and then read so many `bytes`.
    pub(super) fn woke(&mut self, now: Time, bytes: usize) {
        // A rest is cut short only by a timer or by mail, which would have woken it anyway.
        if (1..TRICKLE_BYTES).contains(&bytes) && self.rest(now).is_none() {
            self.full_at = self.full_at.max(now) + GAP;
        }
    }

    /// How much longer the worker should rest, if at all.
    pub(super) fn rest(&self, now: Time) -> Option<Duration> {
        self.full_at.since(now).checked_sub(BURST * GAP).filter(|rest| !rest.is_zero())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wake-ups in a second in which so many bytes come every 100 µs, and the longest rest.
    fn wakes(bytes: usize) -> (u32, Duration) {
        let (mut moderation, mut now, mut wakes, mut longest) =
            (Moderation::default(), Time(0), 0, Duration::ZERO);
        while now < Time(1_000_000) {
            let rest = moderation.rest(now).unwrap_or_default();
            let steps = rest.as_micros().div_ceil(100).max(1) as usize;
            (now, wakes, longest) = (Time(now.0 + 100 * steps as u64), wakes + 1, longest.max(rest));
            moderation.woke(now, steps * bytes);
        }
        (wakes, longest)
    }

    #[test]
    fn a_trickle_wakes_a_worker_once_a_gap_and_a_torrent_never_waits() {
        let (count, longest) = wakes(1_500);
        assert!((1_000..=1_010).contains(&count) && longest <= GAP, "{count}, {longest:?}");
        assert_eq!(wakes(65_000), (10_000, Duration::ZERO));
    }
}
