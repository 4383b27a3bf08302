//! Standard output, fed no faster than it is read. A record is acknowledged by being read, or by lying in a file.
//!
//! What lies in a pipe goes on ageing, and no state can overtake it. So a pipe is given about a tenth
//! of a second of its reader's work, and must have run dry before the next event is taken. A Unix socket counts as a pipe.

use std::{
    collections::VecDeque,
    fs::{File, FileType},
    io::{self, IsTerminal, Write},
    os::{fd::AsFd, unix::fs::FileTypeExt},
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rankcast_client::clock;
use rustix::{event::PollFlags, pipe};

use super::{
    ancestors,
    append::{self, Note},
    format::Format,
    sink::{self, Record, Shared, Sink},
    socket::Socket,
};
use crate::blocking::{Blocking, events};

const ROUND: Duration = Duration::from_millis(100);
/// How often a pipe is looked at: often at first, for a quick reader's sake. Linux has no event for a dry one.
const LOOKS: [Duration; 2] = [Duration::from_micros(50), Duration::from_millis(10)];
/// A pipe that has never been read by then is filled, as its reader may be waiting for the end.
const FIRST_READ: Duration = Duration::from_secs(1);
const MAX_GROUP_BYTES: usize = 1 << 20;
/// Holds any record, and enough large ones that the two ends need not take turns.
const PIPE_BYTES: usize = 512 << 10;
/// A pipe takes so much whole or not at all, so records are written in runs of this size, and larger ones alone.
const RUN_BYTES: usize = 4096;

pub struct Stdout {
    /// Not `io::Stdout`, which would search every batch for line feeds.
    file: File,
    kind: FileType,
    socket: Option<Socket>,
    format: Format,
    note: Option<Note>,
    opened: Instant,
    group_bytes: AtomicUsize,
    written: AtomicU64,
    /// A file's length after the last whole record.
    whole: AtomicU64,
    /// Whether the disk has refused to sync the file, or to take half a record back.
    may_be_torn: AtomicBool,
    /// Where each record ends that is not yet acknowledged.
    ends: Mutex<VecDeque<u64>>,
}

impl Stdout {
    /// It has a `note` if a position rests on it.
    pub fn new(format: Format, note: Option<Note>) -> Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (kind, socket) = (file.metadata()?.file_type(), Socket::of(&file));
        let is_short = kind.is_fifo()
            && pipe::fcntl_getpipe_size(&file)? < PIPE_BYTES
            && pipe::fcntl_setpipe_size(&file, PIPE_BYTES).is_err();
        if let Some(note) = &note {
            let refusal = |risk| format!("--position could {risk}: use --consumer with --exec or --out");
            let is_blind = file.is_terminal() || kind.is_socket() && socket.is_none();
            ensure!(!is_blind, refusal("skip what this terminal's or socket's reader leaves unread"));
            ensure!(!is_short || format != Format::Json, refusal("leave half a line in a pipe this short"));
            kind.is_file().then(|| note.begin(&file, format)).transpose()?;
        }
        let (note, whole) = (note.filter(|_| kind.is_file()), file.metadata()?.len().into());
        let (opened, (group_bytes, written, may_be_torn, ends)) = (Instant::now(), Default::default());
        Ok(Self { file, kind, socket, format, note, opened, group_bytes, written, whole, may_be_torn, ends })
    }

    /// An output to which another process has `written` so many bytes.
    pub fn after(written: u64) -> Result<Self> {
        Self::new(Format::Raw, None).inspect(|output| output.written.store(written, SeqCst))
    }

    /// Counts bytes that another program has written behind the records.
    pub fn note_written(&self, bytes: u64) {
        self.written.fetch_add(bytes, SeqCst);
    }

    /// At least how many bytes its reader has taken.
    pub fn taken(&self) -> io::Result<u64> {
        // Read first, so that a write meanwhile only lowers the count.
        Ok(self.written.load(SeqCst).saturating_sub(self.unread()?))
    }

    /// Writes records that end at `ends`. None is begun until there is room for it, since a kill would cut a wait short.
    fn write_runs(&self, bytes: &[u8], mut ends: &[usize], shared: &Shared) -> Result<()> {
        let (limit, mut start) = (if self.kind.is_file() { bytes.len() } else { RUN_BYTES }, 0);
        while let Some(run) = ends.split_off(..ends.partition_point(|&end| end <= start + limit).max(1)) {
            let (end, mut at) = (run[run.len() - 1], start);
            self.wait_until(|| Ok(shared.is_stopped() || self.has_room(end - start)?))?;
            let mut result = Ok(());
            while at < end && result.is_ok() && !(at == start && shared.is_stopped()) {
                let write = || Blocking(&self.file).write(&bytes[at..end]);
                let written = self.socket.as_ref().map_or_else(write, |socket| socket.watch(end - at, write));
                result = written.map(|len| at += len);
            }
            let whole = &run[..run.partition_point(|&end| end <= at)];
            let len = whole.last().map_or(0, |end| end - start);
            if self.kind.is_file() && at > start {
                let end = append::take_back(&self.file, (at - start - len) as u64);
                self.whole.store(end.inspect_err(|_| self.may_be_torn.store(true, SeqCst))?, SeqCst);
            }
            let before = self.written.fetch_add(len as u64, SeqCst);
            let unread = &mut self.ends.lock().expect("never poisoned");
            unread.extend(whole.iter().map(|end| before + (end - start) as u64));
            if at < end {
                return Ok(result?);
            }
            start = end;
        }
        Ok(())
    }

    /// If the file has been emptied in place, the length that is noted ends no record.
    fn note_rotation(&self) -> Result<()> {
        let Some(note) = &self.note else { return Ok(()) };
        let len = self.file.metadata()?.len();
        if len < self.whole.fetch_min(len, SeqCst) {
            note.write(&self.file, self.format, len)
        } else {
            Ok(())
        }
    }

    fn has_room(&self, len: usize) -> Result<bool> {
        if !self.kind.is_fifo() {
            return Ok(!events(&self.file, PollFlags::OUT)?.is_empty());
        }
        // A pipe's pages may be half empty.
        let (unread, size) = (self.unread()? as usize, pipe::fcntl_getpipe_size(&self.file)?);
        Ok(unread == 0 || 2 * unread + len + 2 * RUN_BYTES <= size)
    }

    /// At most how many of the bytes written so far its reader has not taken.
    pub fn unread(&self) -> io::Result<u64> {
        let written = self.written.load(SeqCst);
        match &self.socket {
            Some(socket) => Ok(written.saturating_sub(socket.taken(&self.file, written)?)),
            None if self.kind.is_fifo() => Ok(rustix::io::ioctl_fionread(&self.file)?),
            None => Ok(0),
        }
    }

    /// It also ends when the reader goes.
    fn wait_until(&self, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
        let mut pause = LOOKS[0];
        while !holds()? && events(&self.file, PollFlags::empty())?.is_empty() {
            thread::sleep(pause);
            pause = LOOKS[1].min(pause + pause / 4);
        }
        Ok(())
    }
}

impl Sink for Stdout {
    fn is_full(&self, _: usize, bytes: usize) -> bool {
        bytes > self.group_bytes.load(SeqCst)
    }

    fn write(&self, records: &[Record], shared: &Shared) -> Result<()> {
        let size = records.iter().map(Record::size).sum::<usize>();
        let (began, mut bytes, mut ends) = (Instant::now(), Vec::with_capacity(size), Vec::new());
        let turn = self.note.as_ref().map(|note| note.sharing.turn(&self.file)).transpose()?;
        self.note_rotation()?;
        // Those may have taken long. A reader of JSON works ages out for itself.
        let now = (self.note.is_some() && self.format != Format::Json).then(clock::boot_time);
        let is_stale = |record: &&Record| record.fresh_until.is_some_and(|until| Some(until) < now);
        // Those before a bad one are still written.
        let encoded = records.iter().try_for_each(|record| {
            let encoded = if is_stale(&record) { Ok(()) } else { self.format.encode(record, &mut bytes) };
            encoded.map(|()| ends.push(bytes.len()))
        });
        self.note.iter().try_for_each(|note| note.expect(&self.file, &bytes, ends.len()))?;
        self.write_runs(&bytes, &ends, shared)?;
        drop(turn);
        records[..ends.len()].iter().filter(is_stale).try_for_each(|record| sink::tell(&record.event))?;
        self.wait_until(|| {
            let unread = self.unread()?;
            let is_unheeded = unread >= self.written.load(SeqCst) && self.opened.elapsed() >= FIRST_READ;
            Ok(unread == 0 || is_unheeded || shared.ending.load(SeqCst) || shared.is_stopped())
        })?;
        let next = size as f64 * ROUND.div_duration_f64(began.elapsed()).min(2.0);
        self.group_bytes.store(MAX_GROUP_BYTES.min(next as usize), SeqCst);
        self.acknowledge_read(shared).and(encoded)
    }

    fn acknowledge_read(&self, shared: &Shared) -> Result<()> {
        let taken = self.taken()?;
        let ends = &mut *self.ends.lock().expect("never poisoned");
        let read = ends.drain(..ends.partition_point(|&end| end <= taken));
        shared.acknowledged.fetch_add(read.count() as u64, SeqCst);
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        let (Some(note), whole) = (&self.note, self.whole.load(SeqCst)) else { return Ok(()) };
        self.file.sync_data().inspect_err(|_| self.may_be_torn.store(true, SeqCst))?;
        note.write(&self.file, self.format, whole.min(self.whole.load(SeqCst)))
    }

    fn has_lost_reader(&self) -> bool {
        events(&self.file, PollFlags::empty()).is_ok_and(|events| !events.is_empty())
    }

    fn unread_ends(&self) -> Option<Vec<u64>> {
        // None has been read, and another program's bytes may lie ahead of them. A socket cannot be left to a watcher:
        // the next program would take the error which alone shows that its reader left bytes unread.
        let ahead =
            self.unread().ok()?.checked_sub(self.written.load(SeqCst)).filter(|_| self.kind.is_fifo())?;
        let ends = self.ends.lock().expect("never poisoned");
        ancestors::one_reads().then(|| ends.iter().map(|end| ahead + end).collect())
    }

    fn is_awaiting_reader(&self, patience: Duration) -> Result<bool> {
        let began = Instant::now();
        self.wait_until(|| Ok(self.unread()? == 0 || began.elapsed() >= patience))?;
        Ok(self.unread()? > 0 && events(&self.file, PollFlags::empty())?.is_empty())
    }
}

/// A run that fails has not crashed, so the next must not cut off what others have appended since.
impl Drop for Stdout {
    fn drop(&mut self) {
        if let Some(note) = self.note.as_ref().filter(|_| !self.may_be_torn.load(SeqCst))
            && let Err(cause) = note.clear(&self.file)
        {
            tracing::warn!("the next start may cut off what others append to the output: {cause}");
        }
    }
}
