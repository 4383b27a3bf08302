//! Standard output, fed no faster than it is read.
//!
//! What lies in a pipe goes on ageing, and no state can overtake it. So a pipe is given about a tenth
//! of a second of its reader's work, and must have run dry before the next event is taken. A Unix socket counts as a pipe.

use std::{
    fs::{File, FileType},
    io::{self, Seek, Write},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::{
    task::JoinHandle,
    time::{sleep, timeout},
};

use super::{disk::Work, socket::Socket};

const ROUND: Duration = Duration::from_millis(100);
/// How often a pipe is looked at until it is dry: often at first, for a quick reader's sake.
const LOOKS: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(10)];
/// A pipe that has never been read by then is filled, as its reader may be waiting for the end.
const FIRST_READ: Duration = Duration::from_secs(1);
const BUFFER_BYTES: usize = 1 << 20;
/// A reader that takes this much in a round gets a longer pipe. The usual one holds a single large batch, so
/// the two ends take turns.
const QUICK_ROUND_BYTES: usize = 4 * BUFFER_BYTES;
/// The longest pipe that any user may have. A quick reader's is half of that, so that a stop finds room to end a batch.
const LONGEST_PIPE_BYTES: usize = 1 << 20;
/// A pipe takes so much whole or not at all, so events are written in runs of this size, and larger ones alone.
const RUN_BYTES: usize = 4096;
/// How long a stop waits for a write, and then for a pipe's reader to read on or go.
const TO_END_WRITE: Duration = Duration::from_secs(1);
const TO_READ_OR_GO: Duration = Duration::from_secs(2);

pub struct Spout {
    end: Arc<End>,
    buffer: Vec<u8>,
    /// Where each event in it ends.
    ends: Vec<usize>,
    /// The bytes that a pipe may be given in this round.
    allowance: Option<usize>,
    given: usize,
    total: u64,
    began: Instant,
    /// A write on another thread, so that states are heard meanwhile, and whether it ends a round.
    writing: Option<(JoinHandle<io::Result<Vec<u8>>>, bool)>,
}

struct End {
    /// Not `Stdout`, which would search every batch for line feeds.
    file: File,
    opened: Instant,
    kind: FileType,
    socket: Option<Socket>,
    finishing: AtomicBool,
    /// No further event is to be begun.
    halted: AtomicBool,
    written: AtomicU64,
}

impl Spout {
    pub fn new() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (kind, began) = (file.metadata()?.file_type(), Instant::now());
        let socket = Socket::of(&file);
        let allowance = (kind.is_fifo() || socket.is_some()).then_some(0);
        let end = Arc::new(End {
            file,
            opened: began,
            kind,
            socket,
            finishing: false.into(),
            halted: false.into(),
            written: 0.into(),
        });
        Ok(Self {
            end,
            buffer: Vec::new(),
            ends: Vec::new(),
            allowance,
            given: 0,
            total: 0,
            began,
            writing: None,
        })
    }

    /// Ends an event, and says how many bytes it has been given by then.
    pub fn end_event(&mut self) -> u64 {
        if self.buffer.len() > self.ends.last().copied().unwrap_or(0) {
            self.ends.push(self.buffer.len());
        }
        self.total + self.buffer.len() as u64
    }

    /// How many bytes have been written, less those that still lie in a pipe.
    pub fn taken(&self) -> io::Result<u64> {
        let written = self.end.written.load(SeqCst);
        Ok(written.saturating_sub(self.end.unread(written)?))
    }

    /// Lets the event that is being written end, and writes no more. It fails if that event is left cut short.
    pub async fn halt(&mut self) -> io::Result<()> {
        self.end.halted.store(true, SeqCst);
        self.finish();
        let Some((writing, _)) = self.writing.take() else { return Ok(()) };
        // It may be no pipe.
        _ = rustix::pipe::fcntl_setpipe_size(&self.end.file, LONGEST_PIPE_BYTES);
        let stuck = |_| io::Error::other("the output is not being read, and its last batch may be cut short");
        // A write to a file lands in the end, and would then be beyond the position.
        let patience = if self.end.kind.is_file() { Duration::MAX } else { TO_END_WRITE };
        match timeout(patience, writing).await.map_err(stuck)?? {
            Err(error)
                if !matches!(error.kind(), io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Gives a pipe's reader, which may have had the same signal, time to read the rest or to go without it.
    pub async fn await_reader(&self) -> io::Result<()> {
        let began = Instant::now();
        while self.taken()? < self.end.written.load(SeqCst)
            && !self.end.is_closed()?
            && began.elapsed() < TO_READ_OR_GO
        {
            sleep(LOOKS[1]).await;
        }
        Ok(())
    }

    /// How many bytes its reader has had or can still have, once it has halted.
    pub fn delivered(&self) -> io::Result<u64> {
        if self.end.is_closed()? { self.taken() } else { Ok(self.end.written.load(SeqCst)) }
    }

    /// From now on it does not wait for a pipe to run dry.
    pub fn finish(&self) {
        self.end.finishing.store(true, SeqCst);
    }

    /// Whether all that it was given has been written.
    pub fn is_written(&self) -> bool {
        self.writing.is_none() && self.buffer.is_empty()
    }

    /// Whether it must be drained before it is given another batch.
    pub fn is_full(&self) -> bool {
        self.writing.is_some() || self.buffer.len() >= BUFFER_BYTES || self.ends_round()
    }

    fn ends_round(&self) -> bool {
        self.allowance.is_some_and(|allowance| self.given + self.buffer.len() > allowance)
    }

    /// Writes all that it holds. This is cancel safe.
    pub async fn drain(&mut self) -> io::Result<()> {
        while !self.is_written() {
            let (writing, ends_round) = match self.writing {
                Some(ref mut writing) => writing,
                None => self.start(),
            };
            let (written, ends_round) = (writing.await, *ends_round);
            self.writing = None;
            let mut written = written??;
            self.given += written.len();
            if ends_round {
                let pace = ROUND.div_duration_f64(self.began.elapsed()).min(2.0);
                (self.allowance, self.given) = (Some((self.given as f64 * pace) as usize), 0);
                self.began = Instant::now();
                if self.allowance >= Some(QUICK_ROUND_BYTES) {
                    // The kernel may refuse, which only costs speed.
                    _ = rustix::pipe::fcntl_setpipe_size(&self.end.file, LONGEST_PIPE_BYTES / 2);
                }
            }
            if self.buffer.is_empty() {
                written.clear();
                self.buffer = written;
            }
        }
        Ok(())
    }

    fn start(&mut self) -> &mut (JoinHandle<io::Result<Vec<u8>>>, bool) {
        let (ends_round, end, bytes) =
            (self.ends_round(), self.end.clone(), std::mem::take(&mut self.buffer));
        self.total += bytes.len() as u64;
        let (total, ends) = (self.total, std::mem::take(&mut self.ends));
        let write = move || {
            end.write(&bytes, &ends)?;
            let mut pause = LOOKS[0];
            while ends_round && end.is_draining(total)? {
                thread::sleep(pause);
                pause = longer(pause);
            }
            Ok(bytes)
        };
        self.writing.insert((tokio::task::spawn_blocking(write), ends_round))
    }

    /// The work that makes what was written outlast a power cut, if it went to a file.
    pub fn sync(&self) -> Work {
        let end = self.end.clone();
        Box::new(move || if end.kind.is_file() { Ok(end.file.sync_data()?) } else { Ok(()) })
    }
}

impl End {
    /// Writes events that end at `ends`, up to a halt.
    fn write(&self, bytes: &[u8], ends: &[usize]) -> io::Result<()> {
        let (run, mut at) = (if self.kind.is_file() { bytes.len() } else { RUN_BYTES }, 0);
        let mut pause = LOOKS[0];
        while at < bytes.len() && !self.halted.load(SeqCst) {
            // A stop cannot lengthen a socket as it does a pipe, so no event is begun until there is room to end it.
            if self.kind.is_socket() && !self.await_event(PollFlags::OUT, LOOKS[1])? {
                continue;
            }
            let next = ends.partition_point(|&end| end <= at);
            let last = ends.partition_point(|&end| end <= at + run).saturating_sub(1);
            let end = ends[next.max(last)];
            if !self.has_room(end - at)? {
                thread::sleep(pause);
                pause = longer(pause);
                continue;
            }
            pause = LOOKS[0];
            while at < end {
                let result = match &self.socket {
                    Some(socket) => socket.write(&self.file, &bytes[at..end]),
                    None => (&self.file).write(&bytes[at..end]),
                };
                match result {
                    Ok(len) => {
                        at += len;
                        self.written.fetch_add(len as u64, SeqCst);
                    }
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    // Whoever shares the output may have made it non-blocking.
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        self.await_event(PollFlags::OUT, ROUND)?;
                    }
                    Err(error) => {
                        let whole = ends.iter().rfind(|&&end| end <= at).copied().unwrap_or(0);
                        return self.take_back((at - whole) as u64).and(Err(error));
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether to begin a write of `len` bytes. One that has to wait for a pipe's reader would be cut short by a kill.
    fn has_room(&self, len: usize) -> io::Result<bool> {
        if !self.kind.is_fifo() || len <= RUN_BYTES {
            return Ok(true);
        }
        // A pipe's pages may be half empty.
        let (written, size) = (self.written.load(SeqCst), rustix::pipe::fcntl_getpipe_size(&self.file)?);
        Ok(2 * self.unread(written)? as usize + len + 2 * RUN_BYTES <= size || !self.is_draining(written)?)
    }

    /// Takes the start of an event off the end of a file, or the next run would join it to the whole event.
    fn take_back(&self, bytes: u64) -> io::Result<()> {
        let len = self.file.metadata()?.len();
        if bytes > 0 && self.kind.is_file() && (&self.file).stream_position()? == len {
            self.file.set_len(len.saturating_sub(bytes))?;
            // The next run may inherit this offset.
            (&self.file).seek(io::SeekFrom::End(0))?;
        }
        Ok(())
    }

    /// At most how many of the first `written` bytes its reader has not taken.
    fn unread(&self, written: u64) -> io::Result<u64> {
        match &self.socket {
            Some(socket) => Ok(written.saturating_sub(socket.taken(&self.file, written)?)),
            None if self.kind.is_fifo() => Ok(rustix::io::ioctl_fionread(&self.file)?),
            None => Ok(0),
        }
    }

    fn is_closed(&self) -> io::Result<bool> {
        self.await_event(PollFlags::empty(), Duration::ZERO)
    }

    /// Whether one of these events comes in time, or the reader goes.
    fn await_event(&self, events: PollFlags, time: Duration) -> io::Result<bool> {
        let time = Timespec::try_from(time).map_err(io::Error::other)?;
        let look = || poll(&mut [PollFd::new(&self.file, events)], Some(&time));
        Ok(rustix::io::retry_on_intr(look)? > 0)
    }

    /// Whether a pipe that has been given `total` bytes is worth waiting for. Linux has no event for a dry one.
    fn is_draining(&self, total: u64) -> io::Result<bool> {
        let left = self.unread(self.written.load(SeqCst))?;
        let unheeded = left >= total && self.opened.elapsed() >= FIRST_READ;
        Ok(left > 0 && !unheeded && !self.is_closed()? && !self.finishing.load(SeqCst))
    }
}

/// The time from one look at a pipe to the next.
fn longer(pause: Duration) -> Duration {
    LOOKS[1].min(pause + pause / 4)
}

impl Write for Spout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
