//! Frees removed files a little at a time. Freeing a whole segment keeps a disk that discards busy for
//! about 10 ms, and every keeper does so at the same moment, so a quorum would not hide it.

use std::{
    fs::{File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    thread,
    time::{Duration, Instant},
};

use super::spares::{Spares, unlink};

/// A step and its pause free 400 MB a second.
const STEP_BYTES: u64 = 2 << 20;
const PAUSE: Duration = Duration::from_millis(5);
const MAX_WAITING: usize = 32;
/// Spares hold expired batches, so they go this long after the last was kept. A heavy stream takes one each second.
const SPARES_LIFE: Duration = Duration::from_secs(3);

enum Removal {
    Unlinked(File),
    Spared,
}

pub(super) struct Remover(SyncSender<Removal>);

impl Remover {
    pub(super) fn start(spares: Spares) -> io::Result<Self> {
        let (removed, to_free) = mpsc::sync_channel(MAX_WAITING);
        thread::Builder::new().name("remover".into()).spawn(move || run(to_free, &spares))?;
        Ok(Self(removed))
    }

    /// Removes the name now. The room is freed soon after, and a read that is under way may then fail.
    pub(super) fn remove(&self, path: &Path) -> io::Result<()> {
        // If the thread is far behind, this one frees the file, by closing it.
        drop(unlink(path)?.map(|file| self.0.try_send(Removal::Unlinked(file))));
        Ok(())
    }

    /// Returns whether it will see to a spare that is kept now, should nothing claim that.
    pub(super) fn expect_spare(&self) -> bool {
        self.0.try_send(Removal::Spared).is_ok()
    }
}

fn run(removals: Receiver<Removal>, spares: &Spares) {
    let mut spared = None::<Instant>;
    loop {
        match removals
            .recv_timeout(spared.map_or(Duration::MAX, |at| SPARES_LIFE.saturating_sub(at.elapsed())))
        {
            Ok(Removal::Unlinked(file)) => free(file),
            Ok(Removal::Spared) => spared = Some(Instant::now()),
            Err(RecvTimeoutError::Timeout) => {
                spared = None;
                spares.remove().into_iter().for_each(free);
            }
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

fn free(file: File) {
    // A reader that needs a file whole locks it, and frees it by closing it.
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        return;
    }
    // A file that has another name, as in a backup of hard links, must stay whole.
    let len = file.metadata().ok().filter(|file| file.nlink() == 0).map_or(0, |file| file.len());
    for steps in (1..len.div_ceil(STEP_BYTES)).rev() {
        // Whatever fails to go here goes when the file is closed.
        let _ = file.set_len(steps * STEP_BYTES);
        thread::sleep(PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_removed_file_stays_whole_for_a_reader_that_has_locked_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("read");
        let reader = File::create(&path).unwrap();
        reader.set_len(3 * STEP_BYTES).unwrap();
        reader.lock_shared().unwrap();
        free(unlink(&path).unwrap().unwrap());
        assert_eq!(reader.metadata().unwrap().len(), 3 * STEP_BYTES);
    }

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
        run(to_free, &Spares::new(folder.path()));
        assert_eq!(files.map(|file| file.metadata().unwrap().len()), [3 * STEP_BYTES, STEP_BYTES]);
        assert!(!linked.exists() && !alone.exists());
    }
}
