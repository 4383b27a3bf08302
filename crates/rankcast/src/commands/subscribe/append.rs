//! Keeps the end of an output file whole. A kill or a power cut can end a write anywhere.
//!
//! While a run lasts, a note beside its position names the file and a length at which it was whole. The position is
//! never past that length, so whatever is cut off beyond it comes again.

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::{FileExt, MetadataExt},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Context, Result};
use rustix::fs::{FlockOperation, fcntl_lock};

use super::format::Format;

/// No line of any format is as long.
const MAX_LINE_BYTES: u64 = 1 << 17;
/// Another program's write grows the file page by page, and must not pass for half a line.
const TO_SETTLE: Duration = Duration::from_millis(200);
/// The first line of a note.
const NOTE_BYTES: u64 = 69;

pub struct Note {
    file: File,
    /// Names this boot of the machine. What was not synced holds only within it.
    boot: String,
    /// Whether the disk shows that the output has a batch of several lines.
    has_long_batches: AtomicBool,
}

impl Note {
    pub fn new(file: File) -> Self {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().into();
        Self { file, boot, has_long_batches: false.into() }
    }

    /// Cuts off what a run that crashed left of its last batch. Only lines show where a batch ends, and can lie among
    /// other programs' output. A file in any other format goes back to the noted length.
    pub fn repair(&self, file: &File, format: Format) -> Result<()> {
        let taken = "another subscriber with a position writes to this file; give each its own, or use --out";
        let lock = || fcntl_lock(file, FlockOperation::NonBlockingLockExclusive).context(taken);
        lock()?;
        let (note, len) = (io::read_to_string(&self.file).unwrap_or_default(), file.metadata()?.len());
        let mut words = note.strip_prefix(&identity(file)?).unwrap_or_default().split_whitespace();
        let (unit, mut number) = (words.next(), || words.next().and_then(|word| word.parse().ok()));
        if let Some(noted) = number().filter(|&noted| noted < len) {
            let whole = match number().zip(number()) {
                // A power cut may have ended the file within any write since the last sync.
                Some(_) if words.next().is_some_and(|boot| boot != self.boot) => Ok(noted),
                _ if unit != Some("lines") => Ok(noted),
                Some((start, end)) if (noted..len).contains(&start) && len < end => Ok(start),
                _ => end_of_lines(noted, len),
            };
            let whole = whole.context("cannot read the output to see if a crash cut it short; use --out")?;
            std::thread::sleep(if whole < len { TO_SETTLE } else { Duration::ZERO });
            if whole < len && file.metadata()?.len() == len {
                cut(file, whole)?;
                tracing::warn!("cut off {} bytes that a crash left at the output's end", len - whole);
            }
        }
        // Closing the copy that was read has released the lock.
        lock()?;
        self.file.set_len(NOTE_BYTES)?;
        self.write(file, format, file.metadata()?.len())
    }

    /// It has one size, so that a full disk takes it too.
    pub fn write(&self, file: &File, format: Format, whole: u64) -> Result<()> {
        let unit = if matches!(format, Format::Raw | Format::Framed) { "bytes" } else { "lines" };
        self.file.write_all_at(format!("{}{unit} {whole:20}\n", identity(file)?).as_bytes(), 0)?;
        Ok(self.file.sync_all()?)
    }

    /// Notes where a write will lie, if a line's end in it need not be the end of one of its `records`.
    pub fn expect(&self, file: &File, bytes: &[u8], records: usize) -> io::Result<()> {
        if bytes.iter().filter(|&&byte| byte == b'\n').count() <= records {
            return Ok(());
        }
        let start = file.metadata()?.len();
        let line = format!("{start:20} {:20} {}\n", start + bytes.len() as u64, self.boot);
        self.file.write_all_at(line.as_bytes(), NOTE_BYTES)?;
        if self.has_long_batches.swap(true, SeqCst) { Ok(()) } else { self.file.sync_all() }
    }

    /// Says that the run has ended with its output whole.
    pub fn clear(&self) -> io::Result<()> {
        self.file.write_all_at(&[super::run_lock::ENDED], 0)
    }
}

/// Takes the last `bytes` that were written off the end of the file, and says where they began.
pub fn take_back(mut file: &File, bytes: u64) -> io::Result<u64> {
    let end = file.stream_position()?;
    if bytes > 0 && end == file.metadata()?.len() { cut(file, end - bytes) } else { Ok(end - bytes) }
}

/// The next run may inherit the offset, so that moves too.
fn cut(mut file: &File, len: u64) -> io::Result<u64> {
    file.set_len(len).and_then(|()| file.seek(SeekFrom::End(0)))
}

/// A device's number may change at a boot, and an inode's is used again.
fn identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(format!("{:20} {:20} ", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

/// Where the last whole line ends, of those between `noted` and `len`.
fn end_of_lines(noted: u64, len: u64) -> io::Result<u64> {
    let start = noted.max(len.saturating_sub(MAX_LINE_BYTES));
    let mut tail = vec![0; (len - start) as usize];
    File::open("/proc/self/fd/1")?.read_exact_at(&mut tail, start)?;
    Ok(tail.iter().rposition(|&byte| byte == b'\n').map_or(noted, |at| start + at as u64 + 1))
}
