//! The machine's two clocks.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use rankcast_wire::Time;
use rustix::time::{ClockId, clock_gettime};

/// A batch may have been published before its source's machine started. This is longer than any `valid_for`.
const HEAD_START: Duration = Duration::from_millis(1 << 32);

/// The time that lanes and shapers see: `CLOCK_MONOTONIC_RAW`, plus the time spent suspended. Time daemons slew
/// every other clock, by as much as 8%.
pub fn now() -> Time {
    static SUSPENDED: AtomicI64 = AtomicI64::new(i64::MIN);
    let nanos = |clock| {
        let time = clock_gettime(clock);
        time.tv_sec * 1_000_000_000 + time.tv_nsec
    };
    // A delay between the two readings makes this too low, so the highest yet is the best.
    let suspended = nanos(ClockId::Boottime) - nanos(ClockId::Monotonic);
    if suspended > SUSPENDED.load(Relaxed) {
        SUSPENDED.fetch_max(suspended, Relaxed);
    }
    Time((SUSPENDED.load(Relaxed) + nanos(ClockId::MonotonicRaw)) as u64 / 1_000) + HEAD_START
}

/// The wall clock in Unix microseconds.
pub fn wall() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

/// A moment of the last second, given by the wall clock. The limit bounds what a step of that clock can do.
pub(crate) fn recent(wall_us: u64) -> Time {
    // The wall clock is read first, so that a pause between the two cannot make the moment too early.
    let age = wall().saturating_sub(wall_us).min(1_000_000);
    Time(now().0.saturating_sub(age))
}
