//! Writes that pass the system's cache by. A heavy stream's log is gigabytes that are rarely read, and
//! finding fresh pages for them costs more than all else that a keeper does.

use std::{
    fs::{File, OpenOptions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use rankcast_wire::disk::BLOCK_BYTES;
use rustix::fs::OFlags;

/// The most in one system call.
const STAGE_BYTES: usize = 1 << 20;

/// The file that was last appended to directly, and memory that is aligned as a disk needs it.
#[derive(Default)]
pub(super) struct Direct {
    last: Option<(PathBuf, Option<File>)>,
    stage: Vec<u8>,
}

/// Opens a file for direct appends, if its file system has them, and is more than the cache itself.
fn open(path: &Path) -> Option<File> {
    let file = OpenOptions::new().append(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path).ok()?;
    // Larger blocks would refuse the writes, and larger pages would be part cached and part not.
    let fits = file.metadata().ok()?.blksize().max(rustix::param::page_size() as u64) <= BLOCK_BYTES as u64;
    (fits && fstatfs(&file).ok()?.filesystem_type() != TMPFS_MAGIC).then_some(file)
}

impl Direct {
    /// Forgets the open file, whose name may come to mean another.
    pub(super) fn close(&mut self) {
        self.last = None;
    }

    /// Appends whole blocks to a file of whole blocks. Returns false if the file system cannot.
    pub(super) fn append(&mut self, path: PathBuf, parts: &[Bytes]) -> io::Result<bool> {
        self.last.take_if(|(last, _)| *last != path);
        let (_, Some(file)) = self.last.get_or_insert_with(|| (path.clone(), open(&path))) else {
            return Ok(false);
        };
        self.stage.resize(BLOCK_BYTES + STAGE_BYTES, 0);
        let start = self.stage.as_ptr().align_offset(BLOCK_BYTES);
        let (stage, mut filled) = (&mut self.stage[start..][..STAGE_BYTES], 0);
        for mut part in parts.iter().map(|part| &part[..]) {
            while !part.is_empty() {
                let taken;
                (taken, part) = part.split_at(part.len().min(STAGE_BYTES - filled));
                stage[filled..][..taken.len()].copy_from_slice(taken);
                filled += taken.len();
                if filled == STAGE_BYTES {
                    file.write_all(stage)?;
                    filled = 0;
                }
            }
        }
        file.write_all(&stage[..filled]).map(|()| true)
    }
}
