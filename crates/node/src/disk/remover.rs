//! Frees removed files a little at a time. Freeing a whole segment keeps a disk that discards busy for
//! about 10 ms, and every keeper does so at the same moment, so a quorum would not hide it.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
    sync::mpsc::{self, Receiver, SyncSender},
    thread,
    time::Duration,
};

use rustix::fs::OFlags;

/// A step and its pause free 400 MB a second.
const STEP_BYTES: u64 = 2 << 20;
const PAUSE: Duration = Duration::from_millis(5);
const MAX_WAITING: usize = 32;

pub(super) struct Remover(SyncSender<File>);

impl Remover {
    pub(super) fn start() -> io::Result<Self> {
        let (removed, to_free) = mpsc::sync_channel(MAX_WAITING);
        thread::Builder::new().name("remover".into()).spawn(move || free(to_free))?;
        Ok(Self(removed))
    }

    /// Removes the name now. The room is freed soon after, and a read that is under way may then fail.
    pub(super) fn remove(&self, path: &Path) -> io::Result<()> {
        let last = OpenOptions::new().write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path);
        fs::remove_file(path)?;
        // If the thread is far behind, this one frees the file, by closing it.
        drop(last.map(|file| self.0.try_send(file)));
        Ok(())
    }
}

fn free(files: Receiver<File>) {
    for file in files {
        // A file that has another name, as in a backup of hard links, must stay whole.
        let len = file.metadata().ok().filter(|file| file.nlink() == 0).map_or(0, |file| file.len());
        for steps in (1..len.div_ceil(STEP_BYTES)).rev() {
            // Whatever fails to go here goes when the file is closed.
            let _ = file.set_len(steps * STEP_BYTES);
            thread::sleep(PAUSE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_removed_file_shrinks_unless_it_has_another_name() {
        let folder = tempfile::tempdir().unwrap();
        let [linked, backup, alone] = ["linked", "backup", "alone"].map(|name| folder.path().join(name));
        let files = [&linked, &alone].map(|path| File::create(path).unwrap());
        files.iter().for_each(|file| file.set_len(3 * STEP_BYTES).unwrap());
        fs::hard_link(&linked, &backup).unwrap();
        let (removed, to_free) = mpsc::sync_channel(2);
        let remover = Remover(removed);
        [&linked, &alone].into_iter().for_each(|path| remover.remove(path).unwrap());
        drop(remover);
        free(to_free);
        assert_eq!(files.map(|file| file.metadata().unwrap().len()), [3 * STEP_BYTES, STEP_BYTES]);
        assert!(!linked.exists() && !alone.exists());
    }
}
