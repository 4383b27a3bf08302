//! Removed files that are kept for a moment, to be written over. Their blocks are then neither freed nor found again,
//! and a sync has no length to store (journal/source-and-keepers.md).

use std::{
    fs::{self, File, OpenOptions},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, OFlags, RenameFlags, renameat_with};

use crate::folder::SPARES;

/// A smaller file is not worth keeping, and a log of such files would waste a spare.
pub(super) const LEAST_BYTES: u64 = 8 << 20;
/// A spare's name while its start is written over.
const CLAIMED: &str = ".spare";

/// The spares of one folder. Their names are their only record, so threads share them by renaming.
#[derive(Clone)]
pub(super) struct Spares(PathBuf);

impl Spares {
    /// Removes those of earlier runs, which may have had another log with the same segment numbers.
    pub(super) fn new(folder: &Path) -> Self {
        SPARES.into_iter().chain([CLAIMED]).for_each(|name| _ = fs::remove_file(folder.join(name)));
        Self(folder.into())
    }

    fn paths(&self) -> impl Iterator<Item = PathBuf> {
        SPARES.into_iter().map(|name| self.0.join(name))
    }

    /// Makes a file a spare, unless there are enough.
    pub(super) fn keep(&self, file: &Path) -> bool {
        self.paths().any(|spare| renameat_with(CWD, file, CWD, spare, RenameFlags::NOREPLACE).is_ok())
    }

    /// A spare that may be written over.
    pub(super) fn claim(&self) -> Option<PathBuf> {
        let claimed = self.0.join(CLAIMED);
        self.paths().find(|spare| fs::rename(spare, &claimed).is_ok())?;
        // A file that has another name, as in a backup of hard links, must stay whole.
        if fs::symlink_metadata(&claimed).is_ok_and(|file| file.is_file() && file.nlink() == 1) {
            return Some(claimed);
        }
        _ = fs::remove_file(claimed);
        None
    }

    /// Takes their names away. Each one's room is freed when it is dropped.
    pub(super) fn remove(&self) -> Vec<File> {
        self.paths().filter_map(|spare| unlink(&spare).ok()?).collect()
    }
}

/// Removes a name, and returns the file if it could be opened.
pub(super) fn unlink(path: &Path) -> std::io::Result<Option<File>> {
    let last = OpenOptions::new().write(true).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path);
    fs::remove_file(path).map(|()| last.ok())
}
