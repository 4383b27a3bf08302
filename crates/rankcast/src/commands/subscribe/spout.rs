//! Standard output, fed no faster than it is read.
//!
//! What lies in a pipe goes on ageing, and no state can overtake it. So a pipe is given about a tenth
//! of a second of its reader's work, and must have run dry before the next event is taken.

use std::{
    fs::File,
    io::{self, Write},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::task::JoinHandle;

const ROUND: Duration = Duration::from_millis(100);
/// How often a pipe is looked at until it is dry: often at first, for a quick reader's sake.
const LOOKS: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(10)];
/// A pipe that has never been read by then is filled, as its reader may be waiting for the end.
const FIRST_READ: Duration = Duration::from_secs(1);
const BUFFER_BYTES: usize = 1 << 20;
/// A reader that takes this much in a round gets a longer pipe. The usual one holds a single large batch, so
/// the two ends take turns.
const QUICK_ROUND_BYTES: usize = 4 * BUFFER_BYTES;

pub struct Spout {
    end: Arc<End>,
    buffer: Vec<u8>,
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
    finishing: AtomicBool,
}

impl Spout {
    pub fn new() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let allowance = file.metadata()?.file_type().is_fifo().then_some(0);
        let began = Instant::now();
        let end = Arc::new(End { file, opened: began, finishing: false.into() });
        Ok(Self { end, buffer: Vec::new(), allowance, given: 0, total: 0, began, writing: None })
    }

    /// From now on it does not wait for a pipe to run dry.
    pub fn finish(&self) {
        self.end.finishing.store(true, Relaxed);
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
            let (mut written, ends_round) = (writing.await??, *ends_round);
            (self.writing, self.given) = (None, self.given + written.len());
            if ends_round {
                let pace = ROUND.div_duration_f64(self.began.elapsed()).min(2.0);
                (self.allowance, self.given) = (Some((self.given as f64 * pace) as usize), 0);
                self.began = Instant::now();
                if self.allowance >= Some(QUICK_ROUND_BYTES) {
                    // The kernel may refuse, which only costs speed.
                    _ = rustix::pipe::fcntl_setpipe_size(&self.end.file, BUFFER_BYTES);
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
        let total = self.total;
        let write = move || {
            (&end.file).write_all(&bytes)?;
            let [mut pause, longest] = LOOKS;
            while ends_round && end.is_draining(total)? {
                thread::sleep(pause);
                pause = longest.min(pause + pause / 4);
            }
            Ok(bytes)
        };
        self.writing.insert((tokio::task::spawn_blocking(write), ends_round))
    }

    /// Makes what was written outlast a power cut, if it went to a file.
    pub fn sync(&self) -> io::Result<()> {
        if self.end.file.metadata()?.is_file() { self.end.file.sync_data() } else { Ok(()) }
    }
}

impl End {
    /// Whether a pipe that has been given `total` bytes is worth waiting for. Linux has no event for a dry one.
    fn is_draining(&self, total: u64) -> io::Result<bool> {
        let left = rustix::io::ioctl_fionread(&self.file)?;
        let unheeded = left >= total && self.opened.elapsed() >= FIRST_READ;
        let closed =
            poll(&mut [PollFd::new(&self.file, PollFlags::empty())], Some(&Timespec::default()))? > 0;
        Ok(left > 0 && !unheeded && !closed && !self.finishing.load(Relaxed))
    }
}

impl Write for Spout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
