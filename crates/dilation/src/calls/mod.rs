//! This program's own versions of the C library's functions. The linker prefers them for all of the program's code.
//!
//! Each has the contract of the function that it replaces. Unless the process has joined a timeline, it only calls that.

// Their callers know them by the C library's manual.
#![allow(clippy::missing_safety_doc)]

/// Defines a function that calls the C library's own function of that name.
macro_rules! originals {
    ($(fn $name:ident($($arg:ident: $type:ty),*) -> $result:ty;)*) => {$(
        pub unsafe fn $name($($arg: $type),*) -> $result {
            static FOUND: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
            let found = find(&FOUND, concat!(stringify!($name), "\0"));
            // SAFETY: the function has this signature, and the caller keeps its contract.
            unsafe { transmute::<*mut c_void, unsafe extern "C" fn($($type),*) -> $result>(found)($($arg),*) }
        }
    )*};
}

mod clocks;
mod messages;
mod waits;

use libc::timespec;

use crate::{Nanos, real::SECOND};

/// The C library's own functions.
mod original {
    use std::{
        mem::transmute,
        ptr::null_mut,
        sync::atomic::{AtomicPtr, Ordering::Relaxed},
    };

    use libc::{
        c_int, c_long, c_void, clockid_t, epoll_event, iovec, itimerspec, msghdr, nfds_t, pollfd, sigset_t,
        timespec,
    };

    /// It takes no lock, since waiting for one would call these functions.
    fn find(found: &AtomicPtr<c_void>, name: &str) -> *mut c_void {
        if found.load(Relaxed).is_null() {
            // SAFETY: the name ends with a zero byte.
            found.store(unsafe { libc::dlsym(libc::RTLD_NEXT, name.as_ptr().cast()) }, Relaxed);
        }
        Some(found.load(Relaxed)).filter(|found| !found.is_null()).unwrap_or_else(|| std::process::abort())
    }

    originals! {
        fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int;
        fn timerfd_settime(fd: c_int, flags: c_int, new: *const itimerspec, old: *mut itimerspec) -> c_int;
        fn clock_nanosleep(clock: clockid_t, flags: c_int, time: *const timespec, left: *mut timespec) -> c_int;
        fn nanosleep(time: *const timespec, left: *mut timespec) -> c_int;
        fn poll(fds: *mut pollfd, count: nfds_t, millis: c_int) -> c_int;
        fn ppoll(fds: *mut pollfd, count: nfds_t, timeout: *const timespec, mask: *const sigset_t) -> c_int;
        fn epoll_wait(fd: c_int, events: *mut epoll_event, most: c_int, millis: c_int) -> c_int;
        fn recvmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize;
        fn sendmsg(fd: c_int, message: *const msghdr, flags: c_int) -> isize;
        fn send(fd: c_int, bytes: *const c_void, len: usize, flags: c_int) -> isize;
        fn write(fd: c_int, bytes: *const c_void, len: usize) -> isize;
        fn writev(fd: c_int, parts: *const iovec, count: c_int) -> isize;
    }

    pub unsafe fn syscall(number: c_long, [a, b, c, d, e, f]: [c_long; 6]) -> c_long {
        static FOUND: AtomicPtr<c_void> = AtomicPtr::new(null_mut());
        let found = find(&FOUND, "syscall\0");
        // SAFETY: the function has this signature, and the caller keeps the system call's contract.
        unsafe {
            transmute::<*mut c_void, unsafe extern "C" fn(c_long, ...) -> c_long>(found)(
                number, a, b, c, d, e, f,
            )
        }
    }
}

/// Far enough for any timeout that means "never", and with room to add to.
const FOREVER: Nanos = Nanos::MAX / 4;

fn nanos(time: &timespec) -> Nanos {
    time.tv_sec.saturating_mul(SECOND).saturating_add(time.tv_nsec).min(FOREVER)
}

fn timespec(nanos: Nanos) -> timespec {
    timespec { tv_sec: nanos / SECOND, tv_nsec: nanos % SECOND }
}

fn errno() -> libc::c_int {
    // SAFETY: the pointer is to this thread's own `errno`.
    unsafe { *libc::__errno_location() }
}

fn set_errno(value: libc::c_int) {
    // SAFETY: as above.
    unsafe { *libc::__errno_location() = value }
}
