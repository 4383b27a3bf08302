//! This machine's clock, and what is known of the one at the other end of a call.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use nix::time::ClockId;

/// How often each end of a call sends a reading of its clock.
pub const INTERVAL: Duration = Duration::from_millis(500);
/// Readings count for two rounds of at least this long. With [`INTERVAL`], a stop misleads for under 2 s.
const ROUND: Duration = Duration::from_millis(750);
/// Receivers count a short stop of a source's clock in the ages of what is dated up to this long after it.
const READING_LIFE: Duration = Duration::from_secs(2);
/// The most that a date is put back to stay within that. For more, a new reading is worth a round trip.
const MOST_BACKDATED: Duration = Duration::from_millis(100);
/// Two machines' clocks are taken to drift apart by at most one part in this many.
const DRIFT: u32 = 5_000;

/// The clocks that count through a suspend, that do not, and that no time daemon slews.
#[cfg(target_os = "linux")]
const CLOCKS: [ClockId; 3] =
    [ClockId::CLOCK_BOOTTIME, ClockId::CLOCK_MONOTONIC, ClockId::CLOCK_MONOTONIC_RAW];
#[cfg(not(target_os = "linux"))]
const CLOCKS: [ClockId; 3] = [ClockId::CLOCK_MONOTONIC; 3];

/// It goes through libc, where tests can stop or slew a clock.
fn nanos(clock: ClockId) -> i64 {
    let time = Duration::from(clock.now().expect("the system has this clock"));
    time.as_nanos() as i64
}

/// The clock of ages and leases. Unlike `Instant`, it is not slewed, and counts through a suspend.
pub fn now() -> Duration {
    static SUSPENDED: AtomicI64 = AtomicI64::new(i64::MIN);
    let [boot, awake, raw] = CLOCKS;
    // A delay between the two readings makes this too low, so the highest yet is the best.
    let suspended = nanos(boot) - nanos(awake);
    let suspended = SUSPENDED.fetch_max(suspended, Relaxed).max(suspended);
    Duration::from_nanos((suspended + nanos(raw)) as u64)
}

/// Linux's `CLOCK_BOOTTIME`, which another process can read in one call.
pub(crate) fn boot_time() -> Duration {
    Duration::from_nanos(nanos(CLOCKS[0]) as u64)
}

/// A lower bound on a peer's clock, from the readings that it has sent.
///
/// A reading that was held up on its way says less than one before it. But so does one from a clock that has
/// stopped, so the best of the recent ones counts.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    /// The best reading of the last round and of this one.
    best: [Reading; 2],
    round_began: Duration,
}

/// The peer's clock showed `shown` some time before ours showed `heard`.
#[derive(Clone, Copy, Debug)]
struct Reading {
    shown: Duration,
    heard: Duration,
}

impl Reading {
    fn at_least(self, time: Duration) -> Duration {
        let (since, until) = (time.saturating_sub(self.heard), self.heard.saturating_sub(time));
        (self.shown + since).saturating_sub(until + (since + until) / DRIFT)
    }
}

impl PeerClock {
    /// Starts from a first reading.
    pub fn new(shown_us: u64, now: Duration) -> Self {
        Self { best: [Reading { shown: Duration::from_micros(shown_us), heard: now }; 2], round_began: now }
    }

    /// Takes a reading that has just come.
    pub fn hear(&mut self, shown_us: u64, now: Duration) {
        let reading = Reading { shown: Duration::from_micros(shown_us), heard: now };
        if now >= self.round_began + ROUND {
            (self.best, self.round_began) = ([self.best[1], reading], now);
        } else if reading.shown >= self.best[1].at_least(now) {
            self.best[1] = reading;
        }
    }

    /// The least microseconds that the peer's clock shows when ours shows `time`.
    pub fn at_least(&self, time: Duration) -> u64 {
        let [last, this] = self.best.map(|reading| reading.at_least(time));
        micros(last.max(this))
    }

    /// The same for an offer, by no reading that is too old for it.
    pub(crate) fn date(&self, made: Duration) -> u64 {
        let [last, this] = self.best.map(|reading| reading.at_least(made).min(reading.shown + READING_LIFE));
        micros(last.max(this))
    }

    /// Whether that is close enough.
    pub(crate) fn can_date(&self, made: Duration) -> bool {
        self.at_least(made) - self.date(made) <= micros(MOST_BACKDATED)
    }
}

fn micros(time: Duration) -> u64 {
    u64::try_from(time.as_micros()).unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    #[test]
    fn a_peers_clock_is_never_overestimated_and_a_late_reading_changes_nothing() {
        let mut peer = PeerClock::new(60_000_000, ms(10_000));
        assert_eq!([ms(5_000), ms(15_000)].map(|time| peer.at_least(time)), [54_999_000, 64_999_000]);
        peer.hear(61_000_000, ms(15_000));
        assert_eq!(peer.at_least(ms(15_000)), 64_999_000);
    }

    #[test]
    fn an_offer_is_dated_at_most_2_s_after_a_reading() {
        let mut source = PeerClock::new(0, ms(0));
        assert_eq!((source.date(ms(2050)), source.can_date(ms(2050))), (2_000_000, true));
        assert!(!source.can_date(ms(5000)));
        // Its clock has stood still for 80 ms.
        source.hear(4_920_000, ms(5000));
        assert_eq!((source.date(ms(5000)), source.can_date(ms(5000))), (4_920_000, true));
    }

    #[test]
    fn a_stop_of_the_peers_clock_misleads_for_under_2_s() {
        for (readings_before, stop) in (1..5).flat_map(|count| [100, 300, 5000].map(|stop| (count, stop))) {
            let mut peer = PeerClock::new(0, ms(0));
            (1..readings_before).for_each(|at| peer.hear(at * 500_000, ms(at * 500)));
            let last = readings_before + 3;
            (readings_before..=last).for_each(|at| peer.hear(at * 500_000, ms(at * 500 + stop)));
            assert_eq!(peer.at_least(ms(last * 500 + stop)), last * 500_000);
        }
    }
}
