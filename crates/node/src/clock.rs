//! The machine's two clocks.

use std::{
    cell::{Cell, RefCell},
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use nix::{
    sys::time::TimeValLike,
    time::{ClockId, clock_gettime},
};
use rankcast_wire::Time;

/// A batch may have been published before its source's machine started. This is longer than any `valid_for`.
const HEAD_START: Duration = Duration::from_millis(1 << 32);

/// The time that lanes and shapers see: `CLOCK_MONOTONIC_RAW`, plus the time spent suspended. Time daemons slew
/// every other clock, by as much as 8%.
pub fn now() -> Time {
    static SUSPENDED: AtomicI64 = AtomicI64::new(i64::MIN);
    thread_local!(static CHECKED: Cell<i64> = const { Cell::new(i64::MIN) });
    // The coarse wall clock is far cheaper to read than the others, and has moved after any suspend.
    let tick = nanos(ClockId::CLOCK_REALTIME_COARSE);
    if CHECKED.replace(tick) != tick {
        // A delay between the two readings makes this too low, so the highest yet is the best.
        SUSPENDED.fetch_max(nanos(ClockId::CLOCK_BOOTTIME) - nanos(ClockId::CLOCK_MONOTONIC), Relaxed);
    }
    Time((SUSPENDED.load(Relaxed) + nanos(ClockId::CLOCK_MONOTONIC_RAW)) as u64 / 1_000) + HEAD_START
}

/// What [`now`] counts from: the machine's boot, and the shift that a container may have.
pub(crate) fn identity() -> Option<(Vec<u8>, Vec<u8>)> {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    Some((boot, std::fs::read("/proc/self/timens_offsets").unwrap_or_default()))
}

/// The wall clock in Unix microseconds.
pub fn wall() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

/// A past moment, given by the wall clock. If that has stepped since, it is now: a moment that is too
/// late makes one round trip look long, but one that is too early would pass for the path's shortest.
pub(crate) fn recent(wall_us: u64) -> Time {
    thread_local!(static STEPS: RefCell<Steps> = const { RefCell::new(Steps::UNKNOWN) });
    let steady = || nanos(ClockId::CLOCK_MONOTONIC) / 1_000;
    // The wall clock is read first, so that a pause between the two cannot make the moment too early.
    let age = STEPS.with_borrow_mut(|steps| steps.age(wall_us, steady(), wall(), steady()));
    Time(now().0.saturating_sub(age))
}

fn nanos(clock: ClockId) -> i64 {
    clock_gettime(clock).expect("Linux has these clocks").num_nanoseconds()
}

/// Finds the wall clock's steps. It is slewed with `CLOCK_MONOTONIC`, so only a step changes their difference.
struct Steps {
    /// The least and the most that the difference can be, in microseconds.
    difference: (i64, i64),
    /// What the wall clock said when the last step was found.
    found: u64,
}

impl Steps {
    const UNKNOWN: Self = Self { difference: (i64::MAX, i64::MIN), found: 0 };

    /// How long ago `moment` was, given a reading of the wall clock between two of `CLOCK_MONOTONIC`.
    fn age(&mut self, moment: u64, before: i64, wall: u64, after: i64) -> u64 {
        // Each reading is rounded down.
        let (least, most) = (wall as i64 - after - 1, wall as i64 - before + 1);
        self.difference = (self.difference.0.max(least), self.difference.1.min(most));
        if self.difference.0 > self.difference.1 {
            *self = Self { difference: (least, most), found: wall };
        }
        if moment > self.found { wall.saturating_sub(moment) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_of_the_wall_clock_never_makes_a_moment_older() {
        for step in [200_000_i64, 300, -200_000] {
            let (mut steps, wall) = (Steps::UNKNOWN, |at: i64| (at + 1_000_000_000) as u64);
            steps.age(wall(0), 10, wall(10), 10);
            assert_eq!(steps.age(wall(1_000), 1_500, wall(6_000), 9_000), 5_000, "a pause is no step");
            // Both waited in the socket while it stepped.
            assert_eq!(steps.age(wall(10_000), 12_000, wall(12_000 + step), 12_000), 0);
            assert_eq!(steps.age(wall(10_500), 13_000, wall(13_000 + step), 13_000), 0);
            assert_eq!(steps.age(wall(14_000 + step), 15_000, wall(15_000 + step), 15_000), 1_000);
        }
    }
}
