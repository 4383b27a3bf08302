//! The machine's two clocks.

use std::time::{SystemTime, UNIX_EPOCH};

use rankcast_wire::Time;
use rustix::time::{ClockId, clock_gettime};

/// The time that lanes and shapers see: `CLOCK_BOOTTIME`, which keeps counting through a suspend.
pub fn now() -> Time {
    let time = clock_gettime(ClockId::Boottime);
    Time(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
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
