//! Takes the keepers' memory before a run, and hands it over as they fill it.
//!
//! A virtual machine gets idle pages from its host on first use, which is slow and stalls every process. Keepers
//! that had run for the retention time would use their own pages again, but a short run needs only new ones. So pieces
//! take the place of expired segments: as spares for keepers that use those up, and else as free pages.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::mpsc::{RecvTimeoutError, Sender, channel},
    thread,
    time::Duration,
};

use rankcast_node::folder::SPARES;
use rayon::prelude::*;
use rustix::fs::{AtFlags, CWD, linkat};

/// The usual size of a heavy stream's segment.
const PIECE_BYTES: u64 = 30 << 20;
const POLL: Duration = Duration::from_millis(50);

/// What is left is given up when this is dropped.
pub struct Reserve {
    _stop: Sender<()>,
}

impl Reserve {
    /// Fills `bytes` of the file system of `root`, and frees them `ahead` of what the `folders` hold.
    pub fn take(root: &Path, folders: Vec<PathBuf>, bytes: u64, ahead: u64) -> io::Result<Self> {
        // Zeros would read as millions of empty frames.
        let (taken, filling) = ((bytes + ahead).min(free_bytes(root)?), vec![0xFF; PIECE_BYTES as usize]);
        let piece =
            |_| tempfile::tempfile_in(root).and_then(|mut file| file.write_all(&filling).map(|()| file));
        let mut pieces =
            (0..taken / PIECE_BYTES).into_par_iter().map(piece).collect::<io::Result<Vec<_>>>()?;
        let mut folders = Vec::from_iter(folders.into_iter().map(|folder| (folder, 0)));
        let mut make_room = move || {
            let mut all = 0;
            for (folder, before) in &mut folders {
                let (held, spare) = (held_bytes(folder), folder.join(SPARES[0]));
                // One that does not grow may be in the course of being emptied.
                let grows = held > std::mem::replace(before, held).max(PIECE_BYTES / 2);
                let given = pieces.pop_if(|piece| grows && link(piece, &spare).is_ok());
                all += held + given.map_or(0, |_| PIECE_BYTES);
            }
            pieces.truncate((taken.saturating_sub(ahead + all) / PIECE_BYTES) as usize);
            !pieces.is_empty()
        };
        make_room();
        let (_stop, stopped) = channel();
        let follow =
            move || while stopped.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) && make_room() {};
        thread::Builder::new().name("reserve".into()).spawn(follow)?;
        Ok(Self { _stop })
    }
}

/// Gives a piece a name, unless that is taken.
fn link(piece: &File, name: &Path) -> io::Result<()> {
    Ok(linkat(CWD, format!("/proc/self/fd/{}", piece.as_raw_fd()), CWD, name, AtFlags::SYMLINK_FOLLOW)?)
}

/// A folder may not be there yet, and its files come and go.
fn held_bytes(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.flat_map(|file| file.metadata()).map(|metadata| metadata.len()).sum()
}

pub fn free_bytes(folder: &Path) -> io::Result<u64> {
    Ok(rustix::fs::statvfs(folder).map(|disk| disk.f_bavail * disk.f_frsize)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_freed_as_the_folders_fill() {
        let root = tempfile::tempdir().unwrap();
        let log = root.path().join("log");
        // The reserve's thread has the log's folder open at times.
        let is_piece = |fd: &fs::DirEntry| {
            fs::read_link(fd.path()).is_ok_and(|to| to.parent() == Some(root.path()) && to != log)
        };
        let pieces = || fs::read_dir("/proc/self/fd").unwrap().flatten().filter(is_piece).count();
        let _reserve = Reserve::take(root.path(), vec![log.clone()], 2 * PIECE_BYTES, PIECE_BYTES).unwrap();
        assert_eq!(pieces(), 2);
        fs::create_dir(&log).unwrap();
        fs::write(log.join("segment"), "batch").unwrap();
        let changed = (0..1000).map(|_| thread::sleep(POLL)).map(|()| pieces()).find(|&left| left != 2);
        assert_eq!(changed, Some(1));
    }
}
