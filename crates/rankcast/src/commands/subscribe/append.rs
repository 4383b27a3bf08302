//! Keeps the end of an output file whole. A kill or a power cut can end a write anywhere.
//!
//! While a run lasts, a note beside its position names the file and a length at which it was whole. The position is
//! never past that length, so whatever is cut off beyond it comes again.
//!
//! The file has one subscriber. A lock keeps others out while that runs, and an extended attribute does so from a crash
//! until its repair.

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::{FileExt, MetadataExt},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rustix::fs::{FlockOperation, XattrFlags, fcntl_lock, fgetxattr, fremovexattr, fsetxattr};

use super::format::Format;

/// The first line of a note.
const NOTE_BYTES: u64 = 69;
/// Names the subscriber that writes the file, until that has ended with the file whole.
const WRITER: &str = "user.rankcast.writer";
/// No line of any format is as long.
const MAX_LINE_BYTES: u64 = 1 << 17;
/// Another program's write grows the file page by page, and must not pass for half a batch.
const TO_SETTLE: Duration = Duration::from_millis(200);

pub struct Note {
    file: File,
    /// What was not synced holds only within this boot.
    boot: String,
    /// Whether the disk shows that the output has a batch of several lines.
    has_long_batches: AtomicBool,
    /// The output, opened for reading. Closing it would release this process's lock on the output.
    reader: Option<File>,
}

impl Note {
    /// Begins a run, with the note in a position's `lock`, and with the output `file` whole and its own.
    pub fn begin(lock: File, file: &File, format: Format) -> Result<Self> {
        let reader = File::open("/proc/self/fd/1").ok();
        let note = Self { file: lock, boot: boot_id(), has_long_batches: false.into(), reader };
        fcntl_lock(file, FlockOperation::NonBlockingLockExclusive).context(
            "another subscriber with a position writes to this file; give each its own, or use --out",
        )?;
        let (own, mut name) = (identity(&note.file)?, [0; NOTE_BYTES as usize]);
        let is_anothers = fgetxattr(file, WRITER, &mut name).is_ok_and(|len| name[..len] != *own.as_bytes());
        ensure!(
            !is_anothers || file.metadata()?.len() == 0,
            "a subscriber with another position has written to this file, and may have left half a batch there; \
             give each its own file, or move this one aside"
        );
        note.repair(file)?;
        if fsetxattr(file, WRITER, own.as_bytes(), XattrFlags::empty()).is_ok() {
            file.sync_all()?;
        }
        note.file.set_len(NOTE_BYTES)?;
        note.write(file, format, file.metadata()?.len())?;
        Ok(note)
    }

    /// Cuts off what a run that crashed left of its last batch. Only lines show where a batch ends, and can lie among
    /// other programs' output. A file in any other format goes back to the noted length.
    fn repair(&self, file: &File) -> Result<()> {
        let (note, len) = (io::read_to_string(&self.file).unwrap_or_default(), file.metadata()?.len());
        let mut words = note.strip_prefix(&identity(file)?).unwrap_or_default().split_whitespace();
        let (unit, mut number) = (words.next(), || words.next().and_then(|word| word.parse().ok()));
        if let Some(noted) = number().filter(|&noted| noted < len) {
            let whole = match number().zip(number()) {
                // A power cut may have ended the file within any write since the last sync.
                Some(_) if words.next().is_some_and(|boot| boot != self.boot) => Ok(noted),
                _ if unit != Some("lines") => Ok(noted),
                Some((start, end)) if (noted..len).contains(&start) && len < end => Ok(start),
                _ => self.end_of_lines(noted, len),
            };
            let whole = whole.context("cannot read the output to see if a crash cut it short; use --out")?;
            thread::sleep(if whole < len { TO_SETTLE } else { Duration::ZERO });
            if whole < len && file.metadata()?.len() == len {
                cut(file, whole)?;
                tracing::warn!("cut off {} bytes that a crash left at the output's end", len - whole);
            }
        }
        Ok(())
    }

    /// Where the last whole line ends, of those between `noted` and `len`.
    fn end_of_lines(&self, noted: u64, len: u64) -> io::Result<u64> {
        let start = noted.max(len.saturating_sub(MAX_LINE_BYTES));
        let mut tail = vec![0; (len - start) as usize];
        self.reader.as_ref().ok_or(io::ErrorKind::PermissionDenied)?.read_exact_at(&mut tail, start)?;
        Ok(tail.iter().rposition(|&byte| byte == b'\n').map_or(noted, |at| start + at as u64 + 1))
    }

    /// It has one size, so that a full disk takes it too.
    pub fn write(&self, file: &File, format: Format, whole: u64) -> Result<()> {
        let unit = if has_lines(format) { "lines" } else { "bytes" };
        self.file.write_all_at(format!("{}{unit} {whole:20}\n", identity(file)?).as_bytes(), 0)?;
        Ok(self.file.sync_all()?)
    }

    /// Notes where a write will lie, if a line's end in it need not be the end of one of its `records`.
    pub fn expect(&self, file: &File, bytes: &[u8], records: usize) -> Result<()> {
        if bytes.iter().filter(|&&byte| byte == b'\n').count() <= records {
            return Ok(());
        }
        let start = file.metadata()?.len();
        let line = format!("{start:20} {:20} {}\n", start + bytes.len() as u64, self.boot);
        self.file.write_all_at(line.as_bytes(), NOTE_BYTES)?;
        if self.has_long_batches.swap(true, SeqCst) { Ok(()) } else { Ok(self.file.sync_all()?) }
    }

    /// Says that the run has ended with its output whole.
    pub fn clear(&self, file: &File) -> io::Result<()> {
        _ = fremovexattr(file, WRITER);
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

/// Names this boot of the machine.
pub fn boot_id() -> String {
    fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().trim().into()
}

/// A device's number may change at a boot, and an inode's is used again.
fn identity(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let born = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(format!("{:20} {:20} ", metadata.ino(), born.unwrap_or_default().as_nanos()))
}

fn has_lines(format: Format) -> bool {
    !matches!(format, Format::Raw | Format::Framed)
}
