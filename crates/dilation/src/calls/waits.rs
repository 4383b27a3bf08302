//! Sleeps, polls and locks.

use std::{
    arch::naked_asm,
    ptr::{from_ref, null},
    slice,
};

use libc::{c_int, c_long, clockid_t, epoll_event, nfds_t, pollfd, sigset_t};

use super::{clocks::offset, errno, nanos, original, set_errno, timespec};
use crate::{Nanos, PROCESS, Process, account, card::MODERATION, real};

const MILLISECOND: Nanos = 1_000_000;

/// Like [`account::wait`], for a system call whose `errno` must outlast the accounting.
fn wait<T>(
    process: &Process,
    until: Option<Nanos>,
    mut call: impl FnMut(Option<Nanos>) -> Option<T>,
) -> Option<T> {
    let (outcome, error) = account::wait(process, until, |step| Some((call(step)?, errno())))?;
    set_errno(error);
    Some(outcome)
}

fn after(process: &Process, span: Nanos) -> Nanos {
    process.timeline.now() + span
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_nanosleep(
    clock: clockid_t,
    flags: c_int,
    time: *const libc::timespec,
    left: *mut libc::timespec,
) -> c_int {
    let Some((process, offset)) = PROCESS.get().and_then(|it| Some((it, offset(it.timeline, clock)?))) else {
        // SAFETY: the arguments are the caller's.
        return unsafe { original::clock_nanosleep(clock, flags, time, left) };
    };
    // SAFETY: the caller gives a time.
    let time = nanos(unsafe { &*time });
    let until = if flags & libc::TIMER_ABSTIME == 0 { after(process, time) } else { time - offset };
    account::wait(process, Some(until), |step| {
        step.into_iter().for_each(real::sleep);
        None::<()>
    });
    0
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn nanosleep(time: *const libc::timespec, left: *mut libc::timespec) -> c_int {
    // SAFETY: the arguments are the caller's.
    unsafe {
        match PROCESS.get() {
            Some(_) => clock_nanosleep(libc::CLOCK_MONOTONIC, 0, time, left),
            None => original::nanosleep(time, left),
        }
    }
}

/// Polls for a real span, or with none for good. It passes over each socket whose next datagrams are still in the card.
///
/// # Safety
/// `mask` is null, or points to a set of signals.
unsafe fn poll_once(
    process: &Process,
    fds: &mut [pollfd],
    step: Option<Nanos>,
    mask: *const sigset_t,
) -> Option<c_int> {
    let (position, mut step, mut hidden) = (account::position(process), step, Vec::new());
    for (place, entry) in fds.iter_mut().enumerate().filter(|(_, entry)| entry.fd >= 0) {
        if let Some(due) =
            process.card.as_ref().and_then(|card| card.due(entry.fd)).filter(|&due| due > position)
        {
            let shown = process.timeline.step(due.max(position + MODERATION));
            (step, entry.fd) = (Some(step.map_or(shown, |step| step.min(shown))), !entry.fd);
            hidden.push(place);
        }
    }
    let timeout = step.map(timespec);
    // SAFETY: the entries and the timeout live through the call.
    let ready = unsafe {
        original::ppoll(
            fds.as_mut_ptr(),
            fds.len() as nfds_t,
            timeout.as_ref().map_or(null(), from_ref),
            mask,
        )
    };
    hidden.into_iter().for_each(|place| fds[place].fd = !fds[place].fd);
    (ready != 0).then_some(ready)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn ppoll(
    fds: *mut pollfd,
    count: nfds_t,
    timeout: *const libc::timespec,
    mask: *const sigset_t,
) -> c_int {
    // SAFETY: the caller gives so many entries, and each of the others is null or valid.
    unsafe {
        let Some(process) = PROCESS.get() else { return original::ppoll(fds, count, timeout, mask) };
        let fds = if count == 0 { &mut [] } else { slice::from_raw_parts_mut(fds, count as usize) };
        let until = timeout.as_ref().map(|timeout| after(process, nanos(timeout)));
        wait(process, until, |step| poll_once(process, fds, step, mask)).unwrap_or(0)
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn poll(fds: *mut pollfd, count: nfds_t, millis: c_int) -> c_int {
    let timeout = (millis >= 0).then(|| timespec(Nanos::from(millis) * MILLISECOND));
    // SAFETY: the timeout lives through the call, and the rest is the caller's.
    unsafe {
        match PROCESS.get() {
            Some(_) => ppoll(fds, count, timeout.as_ref().map_or(null(), from_ref), null()),
            None => original::poll(fds, count, millis),
        }
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn epoll_wait(
    fd: c_int,
    events: *mut epoll_event,
    most: c_int,
    millis: c_int,
) -> c_int {
    // SAFETY: the arguments are the caller's.
    let call = |millis| unsafe { original::epoll_wait(fd, events, most, millis) };
    let Some(process) = PROCESS.get() else { return call(millis) };
    let until = (millis >= 0).then(|| after(process, Nanos::from(millis) * MILLISECOND));
    let attempt = |step: Option<Nanos>| {
        Some(call(step.map_or(-1, |step| (step as u64).div_ceil(MILLISECOND as u64) as c_int)))
            .filter(|&ready| ready != 0)
    };
    wait(process, until, attempt).unwrap_or(0)
}

/// The standard library waits for locks and channels through this. Rust cannot define a function with a variable number
/// of arguments, but on these processors Linux passes them as it does fixed ones.
#[unsafe(no_mangle)]
#[unsafe(naked)]
pub unsafe extern "C" fn syscall() {
    #[cfg(target_arch = "x86_64")]
    naked_asm!("jmp {}", sym fixed_syscall);
    #[cfg(target_arch = "aarch64")]
    naked_asm!("b {}", sym fixed_syscall);
}

unsafe extern "C" fn fixed_syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    // SAFETY: the arguments are the caller's, but for an operation and a timeout that suit each other.
    let call = |b, d| unsafe { original::syscall(number, [a, b, c, d, e, f]) };
    let Some(process) = PROCESS.get().filter(|_| number == libc::SYS_futex) else { return call(b, d) };
    let operation = b as c_int;
    let start = match operation & libc::FUTEX_CMD_MASK {
        libc::FUTEX_WAIT => process.timeline.now(),
        libc::FUTEX_WAIT_BITSET if operation & libc::FUTEX_CLOCK_REALTIME == 0 => 0,
        libc::FUTEX_WAIT_BITSET => -process.timeline.wall_offset(),
        _ => {
            account::settle();
            return call(b, d);
        }
    };
    // SAFETY: for these operations, the fourth argument is null or points to a time.
    let until = unsafe { (d as *const libc::timespec).as_ref() }.map(|time| start + nanos(time));
    let attempt = |step: Option<Nanos>| {
        let Some(step) = step.map(timespec) else { return Some(call(b, 0)) };
        let outcome =
            call((libc::FUTEX_WAIT | operation & libc::FUTEX_PRIVATE_FLAG).into(), &raw const step as c_long);
        (outcome != -1 || errno() != libc::ETIMEDOUT).then_some(outcome)
    };
    wait(process, until, attempt).unwrap_or_else(|| {
        set_errno(libc::ETIMEDOUT);
        -1
    })
}
