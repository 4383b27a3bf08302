//! How much the reader of a Unix socket has taken.
//!
//! Unlike a pipe, a socket tells its writer only the memory that its unread bytes take, which is more than their
//! number. And it drops them when its reader goes, leaving only an error to show that there were some.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use rustix::{
    event::PollFlags,
    net::{AddressFamily, SocketType, sockopt},
};
use uapi::c;

use crate::blocking::events;

#[derive(Default)]
pub struct Socket {
    /// The most that its reader has been seen to have taken.
    taken: AtomicU64,
    /// Whether a write may have taken that error.
    unsure: AtomicBool,
}

impl Socket {
    /// Nothing shows what the far end of any other socket has read.
    pub fn of(file: &File) -> Option<Self> {
        let is_local = sockopt::socket_domain(file) == Ok(AddressFamily::UNIX)
            && matches!(sockopt::socket_type(file), Ok(SocketType::STREAM | SocketType::SEQPACKET));
        (is_local && queued(file).is_ok()).then(Self::default)
    }

    /// A write that is under way as the reader goes takes the error, and fails with it or ends short.
    pub fn watch(&self, wanted: usize, write: impl FnOnce() -> io::Result<usize>) -> io::Result<usize> {
        let before = self.unsure.swap(true, SeqCst);
        let result = write();
        let unsure = match &result {
            Ok(len) => *len < wanted,
            Err(error) => before || error.kind() == io::ErrorKind::ConnectionReset,
        };
        self.unsure.store(unsure, SeqCst);
        result
    }

    /// At least how many of the first `written` bytes have been read.
    pub fn taken(&self, file: &File, written: u64) -> io::Result<u64> {
        let queued = queued(file)?;
        // Looked at second, as the queue is dropped only after the error is set.
        let events = events(file, PollFlags::empty())?;
        let dropped = events.contains(PollFlags::ERR) || (!events.is_empty() && self.unsure.load(SeqCst));
        let taken = if dropped { 0 } else { written.saturating_sub(queued) };
        Ok(self.taken.fetch_max(taken, SeqCst).max(taken))
    }
}

/// The memory that unread bytes take.
fn queued(file: &File) -> io::Result<u64> {
    let mut memory = [0_u32; c::SK_MEMINFO_WMEM_ALLOC as usize + 1];
    uapi::getsockopt(file.as_raw_fd(), c::SOL_SOCKET, c::SO_MEMINFO, &mut memory)?;
    Ok(memory[c::SK_MEMINFO_WMEM_ALLOC as usize].into())
}
