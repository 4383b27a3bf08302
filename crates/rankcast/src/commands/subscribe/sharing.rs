//! Lets subscribers with positions append to one file, while each of their batches is one line. A line's end then shows
//! that a batch is whole, so no repair need cut off more than half a line. Any other subscriber has its file alone.
//!
//! Each holds a POSIX lock on the file for as long as it runs, shared or not. Those that share it write in turns.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{
        LazyLock, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::fs::{FlockOperation, fcntl_lock};

use super::{append, pump::SAVE_INTERVAL};

const TAKEN: &str = "another subscriber with a position writes to this file, and only batches of one line can share it; \
                     give each its own, or use --out";
/// No line of any format is as long.
const MAX_LINE_BYTES: u64 = 1 << 17;
/// Another subscriber holds the lock alone for a moment, as it [looks](Sharing::look) for company.
const TRIES: (usize, Duration) = (20, Duration::from_millis(25));

pub struct Sharing {
    /// The output, for reading. Closing it would release the locks.
    reader: LazyLock<io::Result<File>>,
    /// Whether its lock is a shared one.
    is_open: Mutex<bool>,
    has_had_company: AtomicBool,
}

/// No other subscriber writes while this lasts.
pub struct Turn<'a>(Option<&'a File>);

impl Sharing {
    pub fn new() -> Self {
        Self {
            reader: LazyLock::new(|| File::open("/proc/self/fd/1")),
            is_open: false.into(),
            has_had_company: false.into(),
        }
    }

    /// Takes the file alone.
    pub fn reserve(&self, file: &File) -> Result<()> {
        let mut is_open = self.is_open.lock().expect("never poisoned");
        lock(file, FlockOperation::NonBlockingLockExclusive).map(|()| *is_open = false)
    }

    /// Takes the file beside any others that write single lines.
    pub fn join(&self, file: &File) -> Result<()> {
        let appends = rustix::fs::fcntl_getfl(file)?.contains(rustix::fs::OFlags::APPEND);
        let (Ok(reader), true) = (&*self.reader, appends) else { return self.reserve(file) };
        lock(reader, FlockOperation::NonBlockingLockShared)?;
        *self.is_open.lock().expect("never poisoned") = true;
        self.look(file);
        // The others look as often as they save, and must know of this one before it can leave half a line.
        sleep(if self.has_had_company.load(SeqCst) { 2 * SAVE_INTERVAL } else { Duration::ZERO });
        Ok(())
    }

    /// Notes whether another subscriber has the file.
    pub fn look(&self, file: &File) {
        if let Ok(is_open) = self.is_open.try_lock()
            && *is_open
            && !self.has_had_company.load(SeqCst)
            && let Ok(reader) = &*self.reader
        {
            self.has_had_company
                .store(fcntl_lock(file, FlockOperation::NonBlockingLockExclusive).is_err(), SeqCst);
            _ = fcntl_lock(reader, FlockOperation::NonBlockingLockShared);
        }
    }

    /// Waits for any other's write, and cuts off half a line that one has left beyond `whole`.
    pub fn turn(&self, file: &File, whole: u64) -> Result<Turn<'_>> {
        let reader = self.has_had_company.load(SeqCst).then(|| self.reader.as_ref().ok()).flatten();
        let turn = Turn(reader);
        if let Some(reader) = reader {
            reader.lock()?;
            let len = file.metadata()?.len();
            append::cut_if_settled(file, self.end_of_lines(whole.min(len), len)?, len)?;
        }
        Ok(turn)
    }

    /// Where the last whole line ends, of those between `noted` and `len`.
    pub fn end_of_lines(&self, noted: u64, len: u64) -> io::Result<u64> {
        let start = noted.max(len.saturating_sub(MAX_LINE_BYTES));
        let mut tail = vec![0; (len - start) as usize];
        self.reader.as_ref().map_err(io::Error::kind)?.read_exact_at(&mut tail, start)?;
        Ok(tail.iter().rposition(|&byte| byte == b'\n').map_or(noted, |at| start + at as u64 + 1))
    }
}

impl Turn<'_> {
    /// Whether another subscriber has had the file during this run.
    pub fn is_shared(&self) -> bool {
        self.0.is_some()
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        _ = self.0.map(File::unlock);
    }
}

fn lock(file: &File, how: FlockOperation) -> Result<()> {
    let tries = (0..TRIES.0).map(|_| fcntl_lock(file, how).inspect_err(|_| sleep(TRIES.1)));
    tries.flatten().next().context(TAKEN)
}
