//! Appends of whole blocks, as a heavy stream's log makes. That log is gigabytes that are rarely read, and finding fresh
//! pages and blocks for them would cost more than all else that a keeper does. So they pass the system's cache by, and
//! go over a [spare](super::spares) where there is one.

use std::{
    fs::{File, OpenOptions},
    io,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
};

use bytes::Bytes;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use rankcast_wire::disk::BLOCK_BYTES;
use rustix::fs::OFlags;

use super::files::write_all;

/// The most in one direct write.
const STAGE_BYTES: usize = 1 << 20;

/// A file that is being filled.
pub(super) struct Bulk {
    pub(super) name: String,
    /// How much has been appended. A spare is longer until it is [finished](Self::finish).
    pub(super) len: u64,
    file: File,
    is_direct: bool,
}

/// Opens a file for direct writes, if its file system has them, and is more than the cache itself.
fn open_direct(path: &Path) -> Option<File> {
    let file = OpenOptions::new().write(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path).ok()?;
    // Larger blocks would refuse the writes, and larger pages would be part cached and part not.
    let fits = file.metadata().ok()?.blksize().max(rustix::param::page_size() as u64) <= BLOCK_BYTES as u64;
    (fits && fstatfs(&file).ok()?.filesystem_type() != TMPFS_MAGIC).then_some(file)
}

impl Bulk {
    /// Goes on after the first `len` bytes of the file at `path`, which has or will get `name`.
    pub(super) fn open(name: String, path: &Path, len: u64) -> io::Result<Self> {
        let direct = open_direct(path);
        let is_direct = direct.is_some();
        let file = direct.map_or_else(|| OpenOptions::new().write(true).open(path), Ok)?;
        Ok(Self { name, len, file, is_direct })
    }

    /// `stage` is kept between calls, for memory that is aligned as a disk needs it.
    pub(super) fn append(&mut self, parts: &[Bytes], stage: &mut Vec<u8>) -> io::Result<()> {
        if !self.is_direct {
            return write_all(parts, |slices| {
                let written = rustix::io::pwritev(&self.file, slices, self.len)?;
                self.len += written as u64;
                Ok(written)
            });
        }
        stage.resize(BLOCK_BYTES + STAGE_BYTES, 0);
        let start = stage.as_ptr().align_offset(BLOCK_BYTES);
        let (stage, mut filled) = (&mut stage[start..][..STAGE_BYTES], 0);
        for mut part in parts.iter().map(|part| &part[..]) {
            while !part.is_empty() {
                let taken;
                (taken, part) = part.split_at(part.len().min(STAGE_BYTES - filled));
                stage[filled..][..taken.len()].copy_from_slice(taken);
                filled += taken.len();
                if filled == STAGE_BYTES {
                    self.write(stage)?;
                    filled = 0;
                }
            }
        }
        self.write(&stage[..filled])
    }

    fn write(&mut self, blocks: &[u8]) -> io::Result<()> {
        self.file.write_all_at(blocks, self.len).map(|()| self.len += blocks.len() as u64)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Cuts off what is left of a spare's old contents.
    pub(super) fn finish(self) -> io::Result<()> {
        if self.file.metadata()?.len() > self.len { self.file.set_len(self.len) } else { Ok(()) }
    }
}
