//! Clocks and timers.

use std::sync::atomic::Ordering::Relaxed;

use libc::{c_int, clockid_t, itimerspec};

use super::{nanos, original, timespec};
use crate::{Nanos, PROCESS, Timeline, account, timeline::WAS_READ};

/// How far a clock is ahead of the virtual monotonic one, unless it counts processor time.
pub fn offset(timeline: &Timeline, clock: clockid_t) -> Option<Nanos> {
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => Some(timeline.wall_offset()),
        libc::CLOCK_MONOTONIC
        | libc::CLOCK_MONOTONIC_COARSE
        | libc::CLOCK_MONOTONIC_RAW
        | libc::CLOCK_BOOTTIME => Some(0),
        _ => None,
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut libc::timespec) -> c_int {
    let Some((process, offset)) = PROCESS.get().and_then(|it| Some((it, offset(it.timeline, clock)?))) else {
        // SAFETY: the arguments are the caller's.
        return unsafe { original::clock_gettime(clock, time) };
    };
    // This is the clock of a node's lanes and shapers. Work that they had not paid for by then would overlap a link's delay.
    // The allocator reads the others, and must not be entered again.
    if clock == libc::CLOCK_MONOTONIC_RAW {
        account::settle();
    }
    if !WAS_READ.load(Relaxed) {
        WAS_READ.store(true, Relaxed);
    }
    // SAFETY: the caller gives room for a time.
    unsafe { time.write(timespec(process.timeline.now() + offset)) };
    0
}

/// It serves timers that ring once, after a span. One that is set for longer than a [`LEAD`](crate::LEAD) rings early.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn timerfd_settime(
    fd: c_int,
    flags: c_int,
    new: *const itimerspec,
    old: *mut itimerspec,
) -> c_int {
    // SAFETY: the caller gives a setting.
    let mut setting = unsafe { *new };
    if let Some(process) = PROCESS.get().filter(|_| nanos(&setting.it_value) > 0) {
        assert!(flags == 0 && nanos(&setting.it_interval) == 0, "this kind of timer is not dilated");
        let due = account::position(process) + nanos(&setting.it_value);
        setting.it_value = timespec(process.timeline.step(due).max(1));
    }
    // SAFETY: the setting lives through the call, and the rest is the caller's.
    unsafe { original::timerfd_settime(fd, flags, &setting, old) }
}
