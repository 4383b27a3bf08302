//! What both ends of a connection agree on.

use std::{
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

/// The socket's name in a node's folder.
pub const SOCKET_FILE: &str = "api.sock";
/// The socket beside it, at which streaming calls are given rings in shared memory.
pub const RING_SOCKET_FILE: &str = "ring.sock";
/// The bytes in flight on one call. It bounds what a stalled reader holds.
pub const CALL_WINDOW: u32 = 2 << 20;
/// The bytes in flight on one connection: enough that a few stalled calls do not block the rest.
pub const CONNECTION_WINDOW: u32 = 8 * CALL_WINDOW;
/// What a batch or a gap takes of a subscription's window, beyond its payload.
pub const EVENT_BYTES: usize = 256;
/// This many offers fill a flight, which then leaves at once.
pub const FLIGHT_BATCHES: usize = 16;
/// How the id starts that a publisher makes up for one run of a program.
pub const TEMPORARY_PUBLISHER: &str = "tmp~";
/// How a subscription ends, with `UNAVAILABLE`, when batches that it has sent must no longer be handed on.
pub const RECALLED: &str = "unread batches have expired: drop them, and subscribe again from your position";
/// The largest HTTP/2 frame.
pub const FRAME_BYTES: u32 = 256 << 10;

/// The fewest offers of one call that a source reads ahead of their outcomes.
pub const LEAST_OFFERS: usize = 256;
/// The most bytes of them. At 24,000 of the largest batches a second, it covers a commit that takes 20 ms.
pub const OFFERS_BYTES: usize = 512 * crate::MAX_BATCH_BYTES;

/// What an offer takes of [`OFFERS_BYTES`], in a call that may have `window` of them.
pub fn offer_weight(payload_bytes: usize, window: usize) -> usize {
    payload_bytes.max(OFFERS_BYTES.div_ceil(window.max(LEAST_OFFERS)))
}

/// The longest path that `sockaddr_un` holds on Linux.
const MAX_SOCKET_PATH: usize = 107;

/// A name for a Unix socket that fits in a socket address, however deep its folder is.
#[derive(Debug)]
pub struct ShortPath {
    path: PathBuf,
    /// A long path goes through this descriptor, so it must stay open.
    _folder: Option<File>,
}

impl ShortPath {
    /// Names `socket`, which need not exist yet.
    pub fn new(socket: &Path) -> io::Result<Self> {
        match (socket.parent(), socket.file_name()) {
            (Some(folder), Some(name)) if socket.as_os_str().len() > MAX_SOCKET_PATH => {
                let folder = File::open(folder)?;
                let path = Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(name);
                Ok(Self { path, _folder: Some(folder) })
            }
            _ => Ok(Self { path: socket.into(), _folder: None }),
        }
    }
}

impl AsRef<Path> for ShortPath {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}
