//! Keeps the end of an output file whole. A kill or a power cut can end a write anywhere.
//!
//! While a run lasts, a note beside its position names the file and a length at which it was whole. The position is
//! never past that length, so whatever is cut off beyond it comes again.

use std::{
    fs::{self, File},
    io::{self, Seek, SeekFrom},
    os::unix::fs::{FileExt, MetadataExt},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use anyhow::{Context, Result};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};

use super::{
    format::Format,
    sharing::{Sharing, cut_if_settled},
};

/// The first line of a note.
const NOTE_BYTES: u64 = 69;
/// Names the last subscriber to join the file or keep others out. Any other's repair would cut off what that has written.
const WRITER: &str = "user.rankcast.writer";

pub struct Note {
    file: File,
    /// What was not synced holds only within this boot.
    boot: String,
    /// Whether the disk shows that the output has a batch of several lines.
    has_long_batches: AtomicBool,
    /// A repair of such a batch goes back to the noted length, which must be past what other subscribers wrote.
    shared_up_to: AtomicU64,
    pub sharing: &'static Sharing,
}

impl Note {
    pub fn new(file: File) -> Self {
        let (boot, sharing) = (boot_id(), Sharing::of_output());
        Self { file, boot, has_long_batches: false.into(), shared_up_to: 0.into(), sharing }
    }

    /// Begins a run, with the output whole.
    pub fn begin(&self, file: &File, format: Format) -> Result<()> {
        self.sharing.join(file, has_lines(format), || {
            if self.is_signed(file)?.unwrap_or(true) {
                self.repair(file)?;
            }
            if self.sign(file)? {
                file.sync_all()?;
            }
            self.file.set_len(NOTE_BYTES)?;
            self.write(file, format, file.metadata()?.len())
        })
    }

    /// Whether this is the subscriber that the file names, if it names any.
    fn is_signed(&self, file: &File) -> io::Result<Option<bool>> {
        let (own, mut name) = (identity(&self.file)?, [0; NOTE_BYTES as usize]);
        Ok(fgetxattr(file, WRITER, &mut name).ok().map(|len| name[..len] == *own.as_bytes()))
    }

    /// Makes the file name this subscriber. Returns whether that has changed it.
    fn sign(&self, file: &File) -> io::Result<bool> {
        Ok(self.is_signed(file)? != Some(true)
            && fsetxattr(file, WRITER, identity(&self.file)?.as_bytes(), XattrFlags::empty()).is_ok())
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
                _ => self.sharing.end_of_lines(noted, len),
            };
            let whole = whole.context("cannot read the output to see if a crash cut it short; use --out")?;
            cut_if_settled(file, whole, len)?;
        }
        Ok(())
    }

    /// It has one size, so that a full disk takes it too.
    pub fn write(&self, file: &File, format: Format, whole: u64) -> Result<()> {
        if file.metadata()?.len() < self.shared_up_to.load(SeqCst) {
            // The file has been rotated.
            self.shared_up_to.store(0, SeqCst);
        }
        let whole = whole.max(self.shared_up_to.load(SeqCst));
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
        if self.sharing.reserve(file)? {
            // Linux reports a failed write once to each opening, and a save must hear of it too.
            self.sharing.reader()?.sync_data()?;
            self.shared_up_to.store(start, SeqCst);
            self.write(file, Format::Lines, start)?;
            if self.sign(file)? {
                self.sharing.reader()?.sync_all()?;
            }
        }
        let line = format!("{start:20} {:20} {}\n", start + bytes.len() as u64, self.boot);
        self.file.write_all_at(line.as_bytes(), NOTE_BYTES)?;
        if self.has_long_batches.swap(true, SeqCst) { Ok(()) } else { Ok(self.file.sync_all()?) }
    }

    /// Says that the run has ended with its output whole.
    pub fn clear(&self, file: &File) -> io::Result<()> {
        self.sharing.leave(file)?;
        self.file.write_all_at(&[super::run_lock::ENDED], 0)
    }
}

/// Takes the last `bytes` that were written off the end of the file, and says where they began.
pub fn take_back(mut file: &File, bytes: u64) -> io::Result<u64> {
    let end = file.stream_position()?;
    if bytes > 0 && end == file.metadata()?.len() { cut(file, end - bytes) } else { Ok(end - bytes) }
}

/// The next run may inherit the offset, so that moves too.
pub fn cut(mut file: &File, len: u64) -> io::Result<u64> {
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
