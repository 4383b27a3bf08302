//! What a thread tells others, and the datagrams that it takes.

use std::{
    mem::zeroed,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use libc::{c_int, c_void, iovec, msghdr, timeval};

use super::{errno, original, set_errno};
use crate::{
    Nanos, PROCESS, Process, account,
    card::Card,
    ledger::{RECEIVED_BYTES, SENT_BYTES, WAITS},
    real::{self, SECOND},
};

/// What IPv4 and UDP add to a datagram.
const HEADER_BYTES: u64 = 28;

/// The data of a message's control message of this level and kind.
///
/// # Safety
/// The message's control messages are well formed.
unsafe fn control<T>(message: *const msghdr, level: c_int, kind: c_int) -> Option<*mut T> {
    // SAFETY: these walk well-formed control messages, and end with null.
    unsafe {
        let mut header = libc::CMSG_FIRSTHDR(message);
        while !header.is_null() && ((*header).cmsg_level, (*header).cmsg_type) != (level, kind) {
            header = libc::CMSG_NXTHDR(message, header);
        }
        (!header.is_null()).then(|| libc::CMSG_DATA(header).cast())
    }
}

/// What a batch takes on a wire, if it is cut into datagrams of a `segment` each.
fn wire_bytes(len: isize, segment: Option<u64>) -> u64 {
    len as u64 + HEADER_BYTES * segment.map_or(1, |segment| (len as u64).div_ceil(segment.max(1)))
}

/// The kernel's stamp on a batch that it has received, and what the batch took on the wire.
///
/// # Safety
/// The kernel has filled the message in.
unsafe fn arrival(message: *const msghdr, len: isize) -> Option<(*mut timeval, u64)> {
    // SAFETY: the kernel gives these two kinds a `timeval` and an `int`.
    unsafe {
        let segment =
            control::<c_int>(message, libc::SOL_UDP, libc::UDP_GRO).map(|it| it.read_unaligned() as u64);
        Some((control(message, libc::SOL_SOCKET, libc::SO_TIMESTAMP)?, wire_bytes(len, segment)))
    }
}

/// The virtual moment of a stamp by the real wall clock.
fn stamped(process: &Process, stamp: timeval) -> Nanos {
    process.timeline.virtual_at(stamp.tv_sec * SECOND + stamp.tv_usec * 1000 - real::wall_offset())
}

fn count(process: &Process, total: &AtomicU64, bytes: u64) {
    if process.timeline.is_loaded(process.timeline.now()) {
        total.fetch_add(bytes, Relaxed);
    }
}

/// Books a socket's next batch on the card, unless that has been done. Fails with an `errno` if it cannot be read yet.
fn admit(process: &Process, card: &Card, fd: c_int, flags: c_int) -> Result<(), c_int> {
    if card.due(fd).is_none() {
        let mut room = [0_u64; 16];
        // SAFETY: zeros are a message without buffers, and its room for control messages outlives every use of it.
        unsafe {
            let mut message = msghdr {
                msg_control: room.as_mut_ptr().cast(),
                msg_controllen: size_of_val(&room),
                ..zeroed()
            };
            let len = original::recvmsg(fd, &mut message, flags | libc::MSG_PEEK | libc::MSG_TRUNC);
            if len < 0 {
                return Err(errno());
            }
            if let Some((stamp, bytes)) = arrival(&message, len) {
                card.book(fd, stamped(process, stamp.read_unaligned()), bytes);
            }
        }
    }
    if card.due(fd).is_some_and(|due| due > account::position(process)) { Err(libc::EAGAIN) } else { Ok(()) }
}

/// Only a node's own sockets ask for stamps, and they never block.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn recvmsg(fd: c_int, message: *mut msghdr, flags: c_int) -> isize {
    // SAFETY: the arguments are the caller's.
    let call = || unsafe { original::recvmsg(fd, message, flags) };
    let Some(process) = PROCESS.get() else { return call() };
    if let Some(Err(error)) = process.card.as_ref().map(|card| admit(process, card, fd, flags)) {
        set_errno(error);
        return -1;
    }
    let len = call();
    // SAFETY: unless it has failed, the kernel has filled the message in.
    if let Some((stamp, bytes)) = (len >= 0).then(|| unsafe { arrival(message, len) }).flatten() {
        let due = process.card.as_ref().and_then(|card| card.due(fd).inspect(|_| card.clear(fd)));
        // SAFETY: the stamp lies in the caller's buffer.
        let came = stamped(process, unsafe { stamp.read_unaligned() });
        let due = due.unwrap_or(came);
        let wall = due + process.timeline.wall_offset();
        // SAFETY: the same.
        unsafe { stamp.write_unaligned(timeval { tv_sec: wall / SECOND, tv_usec: wall % SECOND / 1000 }) };
        for (sum, wait) in WAITS.iter().zip([due - came, account::position(process) - due]) {
            count(process, sum, bytes * (wait.max(0) / 1000) as u64);
        }
        count(process, &RECEIVED_BYTES, bytes);
    }
    len
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn sendmsg(fd: c_int, message: *const msghdr, flags: c_int) -> isize {
    // SAFETY: the arguments are the caller's.
    let call = || unsafe { original::sendmsg(fd, message, flags) };
    let Some(process) = PROCESS.get() else { return call() };
    let (len, error) = account::send(|| (call(), errno()));
    // SAFETY: the kernel has taken the message, so it is well formed, and a segment's size is a `u16`.
    unsafe {
        if len >= 0 && !(*message).msg_name.is_null() {
            let segment = control::<u16>(message, libc::SOL_UDP, libc::UDP_SEGMENT)
                .map(|it| it.read_unaligned().into());
            count(process, &SENT_BYTES, wire_bytes(len, segment));
        }
    }
    set_errno(error);
    len
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn send(fd: c_int, bytes: *const c_void, len: usize, flags: c_int) -> isize {
    account::settle();
    // SAFETY: the arguments are the caller's.
    unsafe { original::send(fd, bytes, len, flags) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn write(fd: c_int, bytes: *const c_void, len: usize) -> isize {
    account::settle();
    // SAFETY: the arguments are the caller's.
    unsafe { original::write(fd, bytes, len) }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn writev(fd: c_int, parts: *const iovec, count: c_int) -> isize {
    account::settle();
    // SAFETY: the arguments are the caller's.
    unsafe { original::writev(fd, parts, count) }
}
