//! A folder in which files appear whole. Each grows as a hidden draft, which is all that a restart needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::{Piece, Transfer};

const DRAFT: &str = ".rankcast-draft-";
/// No log keeps a batch for longer, so a draft that has not grown in this time never will.
const ABANDONED: Duration = Duration::from_secs(86_400);

/// That a file is in place and on the disk, or else why not.
pub type Verdict = Result<(), String>;

/// A folder that files are received in.
pub struct Inbox {
    folder: PathBuf,
    unsynced: BTreeSet<PathBuf>,
    /// The drafts that were given up for lack of room, until their verdicts.
    unfitting: BTreeMap<PathBuf, io::Error>,
}

impl Inbox {
    /// Makes the folder, if need be.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let new = folder.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&folder)?;
        folder.ancestors().skip(1).take(new).try_for_each(sync)?;
        Ok(Self { folder, unsynced: BTreeSet::new(), unfitting: BTreeMap::new() })
    }

    /// Takes pieces in the stream's order, and any again since the last [`sync`](Self::sync). A file's last gives its verdict.
    pub fn take(&mut self, Piece { transfer, offset, bytes }: &Piece) -> io::Result<Option<Verdict>> {
        let draft = self.folder.join(DRAFT.to_owned() + &hex::encode(transfer.id));
        if *offset == 0 {
            self.sweep()?;
        }
        // With no draft, its start was missed or it is finished already. A hole is left to the hash.
        let file = File::options().write(true).create(*offset == 0).truncate(false).open(&draft);
        match if_present(file.and_then(|file| file.write_all_at(bytes, *offset))) {
            // To fail would leave the disk full, and every later start would meet the same piece.
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                if_present(fs::remove_file(&draft))?;
                self.unfitting.insert(draft.clone(), error);
            }
            written => self.unsynced.extend(written?.map(|()| draft.clone())),
        }
        (offset + bytes.len() as u64 == transfer.size).then(|| self.finish(transfer, &draft)).transpose()
    }

    /// Makes all that it has taken outlast a power cut.
    pub fn sync(&mut self) -> io::Result<()> {
        let drafts = std::mem::take(&mut self.unsynced);
        drafts
            .iter()
            .chain(drafts.first().and(Some(&self.folder)))
            .try_for_each(|path| if_present(sync(path)).map(drop))
    }

    fn finish(&mut self, transfer: &Transfer, draft: &Path) -> io::Result<Verdict> {
        let has_hash = |path: &Path| -> io::Result<_> {
            Ok(path.is_file()
                && blake3::Hasher::new().update_reader(File::open(path)?)?.finalize() == transfer.hash)
        };
        let path = self.folder.join(&transfer.name);
        let verdict = if path.is_dir() {
            Err("a folder has its name")
        } else if has_hash(draft)? {
            Ok(sync(draft).and_then(|()| fs::rename(draft, &path))?)
        } else {
            has_hash(&path)?.then_some(()).ok_or("part of it was missed or damaged, so send it again")
        };
        self.unsynced.remove(draft);
        if_present(fs::remove_file(draft))?;
        sync(&self.folder)?;
        let unfitting = self.unfitting.remove(draft);
        Ok(verdict.map_err(|why| unfitting.map_or(why.into(), |error| error.to_string())))
    }

    fn sweep(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(DRAFT)
                && entry.metadata()?.modified()?.elapsed().is_ok_and(|idle| idle > ABANDONED)
            {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }
}

fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
