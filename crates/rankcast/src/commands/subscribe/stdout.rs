//! Standard output, fed no faster than it is read. A position can rest on it only if it is a file, as nothing shows what
//! the reader of a pipe, a socket or a terminal has done with a record.
//!
//! What lies in a pipe goes on ageing, and no state can overtake it. So a pipe is given about a tenth
//! of a second of its reader's work, and must have run dry before the next event is taken. A Unix socket counts as a pipe.

use std::{
    fs::{File, FileType},
    io::{self, Write},
    os::{
        fd::{AsFd, AsRawFd},
        unix::fs::{FileTypeExt, MetadataExt},
    },
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rankcast_client::clock;
use rustix::{
    event::PollFlags,
    net::{AddressFamily, sockopt},
    pipe,
};
use uapi::c;

use super::{
    append::{self, Note},
    format::Format,
    sink::{self, Record, Shared, Sink},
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

const NO_ACKNOWLEDGEMENT: &str = "--position needs --exec CMD, --out FOLDER or a file as standard output, since a program that \
    reads a pipe, a socket or a terminal can crash with batches that it has read. Or give it --format json, have it store \
    each line's `position` with its effects, and resume with --from POSITION";

pub struct Stdout {
    /// Not `io::Stdout`, which would search every batch for line feeds.
    file: File,
    kind: FileType,
    is_unix_socket: bool,
    format: Format,
    note: Option<Note>,
    opened: Instant,
    group_bytes: AtomicUsize,
    written: AtomicU64,
    /// A file's length after the last whole record.
    whole: AtomicU64,
    /// Whether the disk has refused to sync the file, or to take half a record back.
    may_be_torn: AtomicBool,
}

impl Stdout {
    /// It has a position file's `lock` if a position rests on it.
    pub fn new(format: Format, lock: Option<File>) -> Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let metadata = file.metadata()?;
        let (kind, is_unix_socket) =
            (metadata.file_type(), sockopt::socket_domain(&file) == Ok(AddressFamily::UNIX));
        // Whoever writes to /dev/null has ordered the batches to be dropped.
        let is_null = kind.is_char_device() && metadata.rdev() == rustix::fs::makedev(1, 3);
        ensure!(lock.is_none() || kind.is_file() || is_null, NO_ACKNOWLEDGEMENT);
        if kind.is_fifo() && pipe::fcntl_getpipe_size(&file)? < PIPE_BYTES {
            _ = pipe::fcntl_setpipe_size(&file, PIPE_BYTES);
        }
        let note =
            lock.filter(|_| kind.is_file()).map(|lock| Note::begin(lock, &file, format)).transpose()?;
        let (opened, whole) = (Instant::now(), file.metadata()?.len().into());
        let (group_bytes, written, may_be_torn) = Default::default();
        Ok(Self {
            file,
            kind,
            is_unix_socket,
            format,
            note,
            opened,
            group_bytes,
            written,
            whole,
            may_be_torn,
        })
    }

    /// Writes records that end at `ends`. None is begun until there is room for it, since a kill would cut a wait short.
    fn write_runs(&self, bytes: &[u8], mut ends: &[usize], shared: &Shared) -> Result<()> {
        let (limit, mut start) = (if self.kind.is_file() { bytes.len() } else { RUN_BYTES }, 0);
        while let Some(run) = ends.split_off(..ends.partition_point(|&end| end <= start + limit).max(1)) {
            let (end, mut at) = (run[run.len() - 1], start);
            self.wait_until(|| Ok(shared.is_stopped() || self.has_room(end - start)?))?;
            let mut result = Ok(());
            while at < end && result.is_ok() && !(at == start && shared.is_stopped()) {
                result = Blocking(&self.file).write(&bytes[at..end]).map(|len| at += len);
            }
            let whole = &run[..run.partition_point(|&end| end <= at)];
            let len = whole.last().map_or(0, |end| end - start);
            if self.kind.is_file() && at > start {
                let end = append::take_back(&self.file, (at - start - len) as u64);
                self.whole.store(end.inspect_err(|_| self.may_be_torn.store(true, SeqCst))?, SeqCst);
            }
            self.written.fetch_add(len as u64, SeqCst);
            shared.acknowledged.fetch_add(whole.len() as u64, SeqCst);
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
    fn unread(&self) -> io::Result<u64> {
        if self.is_unix_socket {
            // A socket tells its writer only the memory that unread bytes take, which is more than their number.
            let mut memory = [0_u32; c::SK_MEMINFO_WMEM_ALLOC as usize + 1];
            _ = uapi::getsockopt(self.file.as_raw_fd(), c::SOL_SOCKET, c::SO_MEMINFO, &mut memory);
            return Ok(memory[c::SK_MEMINFO_WMEM_ALLOC as usize].into());
        }
        Ok(if self.kind.is_fifo() { rustix::io::ioctl_fionread(&self.file)? } else { 0 })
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
        self.note_rotation()?;
        // That may have taken long. A reader of JSON works ages out for itself.
        let now = (self.note.is_some() && self.format != Format::Json).then(clock::boot_time);
        let is_stale = |record: &&Record| record.fresh_until.is_some_and(|until| Some(until) < now);
        // Those before a bad one are still written.
        let encoded = records.iter().try_for_each(|record| {
            let encoded = if is_stale(&record) { Ok(()) } else { self.format.encode(record, &mut bytes) };
            encoded.map(|()| ends.push(bytes.len()))
        });
        self.note.iter().try_for_each(|note| note.expect(&self.file, &bytes, ends.len()))?;
        self.write_runs(&bytes, &ends, shared)?;
        records[..ends.len()].iter().filter(is_stale).try_for_each(|record| sink::tell(&record.event))?;
        self.wait_until(|| {
            let unread = self.unread()?;
            let is_unheeded = unread >= self.written.load(SeqCst) && self.opened.elapsed() >= FIRST_READ;
            Ok(unread == 0 || is_unheeded || shared.ending.load(SeqCst) || shared.is_stopped())
        })?;
        let next = size as f64 * ROUND.div_duration_f64(began.elapsed()).min(2.0);
        self.group_bytes.store(MAX_GROUP_BYTES.min(next as usize), SeqCst);
        encoded
    }

    fn sync(&self) -> Result<()> {
        let (Some(note), whole) = (&self.note, self.whole.load(SeqCst)) else { return Ok(()) };
        self.file.sync_data().inspect_err(|_| self.may_be_torn.store(true, SeqCst))?;
        note.write(&self.file, self.format, whole.min(self.whole.load(SeqCst)))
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
