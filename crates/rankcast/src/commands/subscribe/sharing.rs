//! Lets several subscribers append to one file, while each batch is one line.
//!
//! They write in turns, and each first cuts off any half line that a crash has left. An extended attribute marks the file
//! until its last subscriber has ended well, so one that starts later can tell such a half from another program's text.

use std::{
    fs::File,
    io::{self, Write},
    os::{fd::AsFd, unix::fs::FileExt},
    sync::{
        Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rustix::fs::{
    FlockOperation, OFlags, XattrFlags, fcntl_getfl, fcntl_lock, fgetxattr, fremovexattr, fsetxattr, fstat,
};

/// Its value is where another program's unfinished line ends, or 0.
const MARK: &str = "user.rankcast.lines";
const TAKEN: &str = "another subscriber with a position writes to this file; give each its own, or use --out";
/// No line of any format is as long.
const MAX_LINE_BYTES: u64 = 1 << 17;
/// Another program's write grows the file page by page, and must not pass for half a line.
const TO_SETTLE: Duration = Duration::from_millis(200);
/// A subscriber whose turn lasts this long has been paused. Until it wakes, it gets only the second time.
const LONGEST_TURNS: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(10)];
const BETWEEN_TRIES: Duration = Duration::from_micros(200);

/// So often it waits for a half line to settle. Another program may never finish its line.
const SETTLINGS: usize = 3;

static OUTPUT: OnceLock<Sharing> = OnceLock::new();

pub struct Sharing {
    /// Standard output, opened for reading. Closing it would release this process's lock on the file.
    reader: Option<File>,
    /// Standard error, if that is the same file.
    errors: Option<File>,
    /// Locks on a file keep no thread from another.
    threads: Mutex<()>,
    /// Whether others may be writing too.
    is_shared: AtomicBool,
    is_other_paused: AtomicBool,
}

/// No other subscriber that is running writes while this lasts.
#[derive(Default)]
pub struct Turn<'a> {
    locked: Option<&'a File>,
    _thread: Option<MutexGuard<'a, ()>>,
}

/// Standard error, for whole lines. In a shared file they take turns too, or they would end another's half line.
pub struct Stderr;

impl Sharing {
    /// That of standard output.
    pub fn of_output() -> &'static Self {
        OUTPUT.get_or_init(Self::new)
    }

    fn new() -> Self {
        let is_file = std::fs::metadata("/proc/self/fd/1").is_ok_and(|it| it.is_file());
        let reader = is_file.then(|| File::open("/proc/self/fd/1").ok()).flatten();
        let [out, err] =
            [fstat(io::stdout()), fstat(io::stderr())].map(|it| it.map(|it| (it.st_dev, it.st_ino)));
        let errors =
            (is_file && out == err).then(|| io::stderr().as_fd().try_clone_to_owned().ok()).flatten();
        let (threads, is_shared, is_other_paused) = Default::default();
        Self { reader, errors: errors.map(File::from), threads, is_shared, is_other_paused }
    }

    /// Locks the file, beside others if it `has_lines` and allows that, and then lets this subscriber `repair` it.
    pub fn join(&self, file: &File, has_lines: bool, repair: impl FnOnce() -> Result<()>) -> Result<()> {
        let appends = fcntl_getfl(file)?.contains(OFlags::APPEND);
        let Some(reader) = self.reader.as_ref().filter(|_| has_lines && appends) else {
            self.reserve(file)?;
            _ = fremovexattr(file, MARK);
            return repair();
        };
        let turn = self.lock(reader)?;
        fcntl_lock(reader, FlockOperation::NonBlockingLockShared).context(TAKEN)?;
        self.is_shared.store(true, SeqCst);
        let _turn = self.cut_half_line(file, turn)?;
        repair()?;
        if mark(file).is_none() {
            let len = file.metadata()?.len();
            let kept = if ends_a_line(reader, len)? { 0 } else { len };
            match fsetxattr(file, MARK, &kept.to_le_bytes(), XattrFlags::empty()) {
                Ok(()) => file.sync_all()?,
                Err(_) => _ = self.reserve(file)?,
            }
        }
        Ok(())
    }

    /// Keeps other subscribers out from now on. Returns whether any may have written until now.
    pub fn reserve(&self, file: &File) -> Result<bool> {
        fcntl_lock(file, FlockOperation::NonBlockingLockExclusive).context(TAKEN)?;
        Ok(self.is_shared.swap(false, SeqCst))
    }

    /// Waits until this subscriber may append.
    pub fn turn(&self, file: &File) -> io::Result<Turn<'_>> {
        let Some(reader) = self.reader.as_ref().filter(|_| self.is_shared.load(SeqCst)) else {
            return Ok(Turn::default());
        };
        self.cut_half_line(file, self.lock(reader)?)
    }

    /// The last to leave takes the mark away.
    pub fn leave(&self, file: &File) -> io::Result<()> {
        let _turn = self.turn(file)?;
        if self.reserve(file).is_ok() {
            _ = fremovexattr(file, MARK);
        }
        Ok(fcntl_lock(file, FlockOperation::NonBlockingUnlock)?)
    }

    /// No process is paused within a write, so a paused one is waited for only if it may be about to cut the file.
    fn lock<'a>(&'a self, reader: &'a File) -> io::Result<Turn<'a>> {
        let _thread = self.threads.lock().ok();
        let due = Instant::now() + LONGEST_TURNS[usize::from(self.is_other_paused.swap(false, SeqCst))];
        while reader.try_lock().is_err() {
            if Instant::now() >= due && (self.half_line(reader)?.is_none() || is_alone(reader)) {
                self.is_other_paused.store(true, SeqCst);
                return Ok(Turn { locked: None, _thread });
            }
            thread::sleep(BETWEEN_TRIES);
        }
        Ok(Turn { locked: Some(reader), _thread })
    }

    /// Where half a line begins and ends, if a marked file ends in one.
    fn half_line(&self, file: &File) -> io::Result<Option<(u64, u64)>> {
        let len = file.metadata()?.len();
        if self.reader.as_ref().map_or(Ok(true), |reader| ends_a_line(reader, len))? {
            return Ok(None);
        }
        let Some(kept) = mark(file).filter(|&kept| kept != len) else { return Ok(None) };
        Ok(Some((self.end_of_lines(if kept < len { kept } else { 0 }, len)?, len)))
    }

    /// Cuts off what any subscriber has left of a line. It gives the turn up while that settles, or a pause there would
    /// stop all the others.
    fn cut_half_line<'a>(&'a self, file: &File, mut turn: Turn<'a>) -> io::Result<Turn<'a>> {
        let find =
            || self.half_line(file).map(|half| half.filter(|(start, end)| end - start < MAX_LINE_BYTES));
        let mut found = find()?;
        for _ in 0..SETTLINGS {
            let Some((whole, len)) = found else { break };
            drop(turn);
            thread::sleep(TO_SETTLE);
            turn = self.lock(self.reader()?)?;
            found = find()?;
            if found.take_if(|half| *half == (whole, len)).is_some() {
                cut_unless_grown(file, whole, len)?;
            }
        }
        Ok(turn)
    }

    /// Where the last whole line ends, of those between `noted` and `len`.
    pub fn end_of_lines(&self, noted: u64, len: u64) -> io::Result<u64> {
        let start = noted.max(len.saturating_sub(MAX_LINE_BYTES));
        let mut tail = vec![0; (len - start) as usize];
        self.reader()?.read_exact_at(&mut tail, start)?;
        Ok(tail.iter().rposition(|&byte| byte == b'\n').map_or(noted, |at| start + at as u64 + 1))
    }

    pub fn reader(&self) -> io::Result<&File> {
        self.reader.as_ref().ok_or(io::ErrorKind::PermissionDenied.into())
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.locked.map(File::unlock);
    }
}

impl Write for Stderr {
    fn write(&mut self, lines: &[u8]) -> io::Result<usize> {
        let _turn = OUTPUT.get().and_then(|sharing| sharing.turn(sharing.errors.as_ref()?).ok());
        anstream::stderr().write_all(lines).map(|()| lines.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Cuts a file back to where it was `whole`, unless it is growing past `len`.
pub fn cut_if_settled(file: &File, whole: u64, len: u64) -> io::Result<()> {
    thread::sleep(if whole < len { TO_SETTLE } else { Duration::ZERO });
    cut_unless_grown(file, whole, len)
}

fn cut_unless_grown(file: &File, whole: u64, len: u64) -> io::Result<()> {
    if whole < len && file.metadata()?.len() == len {
        super::append::cut(file, whole)?;
        tracing::warn!("cut off {} bytes that a crash left at the output's end", len - whole);
    }
    Ok(())
}

/// Whether no other subscriber has the file. The turn is then a script's, which has put `flock` around this command.
fn is_alone(file: &File) -> bool {
    matches!(rustix::process::fcntl_getlk(file, &rustix::process::FlockType::WriteLock.into()), Ok(None))
}

fn mark(file: &File) -> Option<u64> {
    let mut value = [0; 8];
    fgetxattr(file, MARK, &mut value).ok().map(|_| u64::from_le_bytes(value))
}

/// A file that has just been emptied, as by a rotation, does too.
fn ends_a_line(reader: &File, len: u64) -> io::Result<bool> {
    let mut last = *b"\n";
    len.checked_sub(1).map(|at| reader.read_at(&mut last, at)).transpose()?;
    Ok(last == *b"\n")
}
