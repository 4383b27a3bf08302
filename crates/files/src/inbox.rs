//! A folder in which files appear whole. Each grows as a hidden draft, which is all that a restart needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Permissions},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::fs::{XattrFlags, fsetxattr, getxattr};

use crate::{Piece, Transfer, versions};

const DRAFT: &str = ".rankcast-draft-";
/// No log keeps a batch for longer, so a draft that has not grown in this time never will.
const ABANDONED: Duration = Duration::from_secs(86_400);
/// Senders take turns at a source, so one that is alive has a piece among so many.
const MISSED_TURNS: u64 = 64;
/// The mode of a draft that is to replace a file.
const PRIVATE: u32 = 0o600;
const ACL: &str = "system.posix_acl_access";

/// That a file is in place and on the disk, or else why not.
pub type Verdict = Result<(), String>;

/// A folder that files are received in.
pub struct Inbox {
    folder: PathBuf,
    unsynced: BTreeSet<PathBuf>,
    /// The drafts that were given up for lack of room, until their verdicts.
    unfitting: BTreeMap<PathBuf, io::Error>,
    /// How many pieces this run has taken, and between which of those each draft has grown.
    pieces: u64,
    growth: BTreeMap<PathBuf, Range<u64>>,
    /// When a span of [`ABANDONED`] last ended, and the pieces in it. A step of the wall clock ages none from those on.
    watch: (Instant, Range<u64>),
}

impl Inbox {
    /// Makes the folder, if need be.
    pub fn open(folder: &Path) -> io::Result<Self> {
        let folder = std::path::absolute(folder)?;
        let new = folder.ancestors().take_while(|folder| !folder.exists()).count();
        fs::create_dir_all(&folder)?;
        folder.ancestors().skip(1).take(new).try_for_each(sync)?;
        let (unsynced, unfitting, pieces, growth) = Default::default();
        Ok(Self { folder, unsynced, unfitting, pieces, growth, watch: (Instant::now(), 0..0) })
    }

    /// Takes pieces in the stream's order, and any again since the last [`sync`](Self::sync). A file's last gives its verdict.
    /// An error is the whole folder's: what concerns one file is a verdict, or every later start would end at that file too.
    pub fn take(&mut self, piece: &Piece) -> io::Result<Option<Verdict>> {
        let Piece { transfer, offset, bytes } = piece;
        let draft = self.folder.join(DRAFT.to_owned() + &hex::encode(transfer.id));
        let is_abandoned = |draft: &Path| {
            let changed = draft.metadata().and_then(|draft| draft.modified());
            changed.is_ok_and(|changed| changed.elapsed().is_ok_and(|idle| idle > ABANDONED))
        };
        if self.watch.0.elapsed() > ABANDONED {
            self.watch = (Instant::now(), self.watch.1.end..self.pieces);
        }
        if *offset == 0 {
            let long_ago = self.watch.1.start;
            self.sweep(|draft, grew| grew <= long_ago && is_abandoned(draft))?;
        }
        self.pieces += 1;
        let growth = self.growth.entry(draft.clone()).or_insert(self.pieces..0);
        growth.end = self.pieces;
        let (began, mut written) = (growth.start, self.write(piece, &draft));
        // Nothing tells of a sender's end. Its draft gives way once it has lain still while another grew.
        if written.as_ref().is_err_and(is_full) {
            let lately = began.max(self.pieces.saturating_sub(MISSED_TURNS));
            self.sweep(|_, grew| grew < lately)?;
            written = self.write(piece, &draft);
        }
        match written {
            Err(error) if is_full(&error) || error.kind() == ErrorKind::FileTooLarge => {
                if_present(fs::remove_file(&draft))?;
                self.unfitting.insert(draft.clone(), error);
            }
            written => self.unsynced.extend(written?.map(|()| draft.clone())),
        }
        (offset + bytes.len() as u64 == transfer.size).then(|| self.finish(transfer, &draft)).transpose()
    }

    /// With no draft, its start was missed or it is finished already. A hole is left to the hash.
    fn write(&self, Piece { transfer, offset, bytes }: &Piece, draft: &Path) -> io::Result<Option<()>> {
        let mut options = File::options();
        if *offset == 0 {
            let replaced = self.folder.join(&transfer.name).metadata();
            options.create(true).mode(replaced.map_or(0o666, |_| PRIVATE));
        }
        if_present(options.write(true).open(draft).and_then(|file| file.write_all_at(bytes, *offset)))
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
            Err("a folder has its name".into())
        } else if versions::is_replaced(&path, &transfer.id) {
            Ok(())
        } else if has_hash(draft)? {
            versions::note(draft, transfer.id, &path);
            let file = File::open(draft)?;
            let permissions = take_rights(&file, &path).or_else(|| self.take_usual_rights(&file));
            file.sync_all()?;
            let renamed = fs::rename(draft, &path);
            _ = permissions.map(|permissions| file.set_permissions(permissions));
            renamed.map_err(|error| format!("it cannot be put in place: {error}"))
        } else if has_hash(&path).unwrap_or(false) {
            Ok(())
        } else {
            Err("part of it was missed or damaged, so send it again".into())
        };
        self.unsynced.remove(draft);
        self.growth.remove(draft);
        if_present(fs::remove_file(draft))?;
        sync(&self.folder)?;
        let unfitting = self.unfitting.remove(draft);
        Ok(verdict.map_err(|why| unfitting.map_or(why, |error| error.to_string())))
    }

    /// Gives a private draft, whose file has gone meanwhile, the rights of any new file in this folder.
    fn take_usual_rights(&self, draft: &File) -> Option<Permissions> {
        draft.metadata().ok().filter(|draft| draft.mode() & 0o777 == PRIVATE)?;
        let model = self.folder.join(DRAFT);
        let permissions = File::create(&model).ok().and_then(|_| take_rights(draft, &model));
        _ = fs::remove_file(model);
        permissions
    }

    /// Removes each draft that `is_dead`, given the piece at which it last grew. Another user's may have to stay.
    fn sweep(&mut self, is_dead: impl Fn(&Path, u64) -> bool) -> io::Result<()> {
        for entry in fs::read_dir(&self.folder)? {
            let (is_draft, path) =
                entry.map(|it| (it.file_name().to_string_lossy().starts_with(DRAFT), it.path()))?;
            if is_draft && is_dead(&path, self.growth.get(&path).map_or(0, |growth| growth.end)) {
                _ = fs::remove_file(&path);
                self.growth.remove(&path);
            }
        }
        Ok(())
    }
}

/// Gives a draft the rights of the file that it is to replace, as far as this user and file system allow. Returns its last
/// mode: until it is in place, its owner must be able to write it again after a crash.
fn take_rights(draft: &File, replaced: &Path) -> Option<Permissions> {
    let (former, mut acl) = (replaced.metadata().ok()?, vec![0; 1 << 16]);
    let has_group = fchown(draft, None, Some(former.gid())).is_ok();
    _ = fchown(draft, Some(former.uid()), None);
    let copied = getxattr(replaced, ACL, &mut acl[..])
        .map(|len| fsetxattr(draft, ACL, &acl[..len], XattrFlags::empty()));
    // The group's rights must not go to another group. With an ACL, they are only its mask.
    let mode = former.mode()
        & if has_group && !matches!(copied, Ok(Err(_))) { 0o777 } else { 0o707 | (former.mode() & 0o7) << 3 };
    _ = draft.set_permissions(Permissions::from_mode(mode | PRIVATE));
    Some(Permissions::from_mode(mode))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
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
