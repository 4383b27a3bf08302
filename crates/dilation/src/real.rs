//! The real clocks. These are raw system calls, which do not pass through the C library.

use std::fs;

use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::Nanos;

pub const SECOND: Nanos = 1_000_000_000;

fn read(clock: ClockId) -> Nanos {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(clock);
    tv_sec * SECOND + tv_nsec
}

pub fn now() -> Nanos {
    read(ClockId::Monotonic)
}

/// How far the wall clock is ahead of [`now`].
pub fn wall_offset() -> Nanos {
    read(ClockId::Realtime) - now()
}

/// The user and system time that this thread has used.
pub fn thread_cpu() -> Nanos {
    read(ClockId::ThreadCPUTime)
}

/// How long this thread has been ready to run without a core, if the kernel counts that.
pub fn thread_delay() -> Option<Nanos> {
    fs::read_to_string("/proc/thread-self/schedstat").ok()?.split(' ').nth(1)?.parse().ok()
}

/// A signal may end it early.
pub fn sleep(span: Nanos) {
    let _ = rustix::thread::nanosleep(&Timespec { tv_sec: span / SECOND, tv_nsec: span % SECOND });
}
