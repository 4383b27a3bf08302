//! The real `data/` folder.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fs::{self, File, Metadata, OpenOptions},
    io::{self, ErrorKind, IoSlice, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::UNIX_EPOCH,
};

use bytes::Bytes;
use rankcast_wire::disk::{BLOCK_BYTES, Op, Outcome};
use rustix::fs::{Advice, fadvise};

use super::{
    bulk::Bulk,
    remover::Remover,
    sectors,
    spares::{self, Spares},
};
use crate::{Disk, Error, Reading, folder, is_unwritable};

/// Linux grows a table of 64 descriptors only after a pause of about 15 ms, so a keeper stays within it.
const MAX_OPEN_FILES: usize = 16;
/// How the names of a keeper's files start. Their checksums show which bytes are missing.
const LOG_FILES: [&str; 2] = ["log-", "kept-"];

pub(crate) struct Files {
    folder: PathBuf,
    open: BTreeMap<String, Open>,
    /// The file that whole blocks were last appended to.
    bulk: Option<Bulk>,
    stage: Vec<u8>,
    /// The large ones before it. Only these become spares, since an early release's groups are not tied to their place.
    filled: BTreeSet<String>,
    spares: Spares,
    remover: Remover,
}

struct Open {
    file: Arc<File>,
    /// Whether this process has seen to it that the file's name is durable.
    named: bool,
    /// See [`Outcome::Synced`]. It is known once the file is named.
    birth: u64,
    /// Linux makes a file system read-only after errors. What it holds can still be served.
    writable: bool,
}

impl Files {
    pub(crate) fn new(node_folder: &Path) -> Result<Self, Error> {
        let folder = node_folder.join(folder::DATA);
        if !folder.is_dir() {
            fs::create_dir(&folder)
                .and_then(|()| folder::sync_parent(&folder))
                .or_else(|error| if is_unwritable(&error) { Ok(()) } else { Err(error) })
                .map_err(Error::file(&folder))?;
        }
        let (open, bulk, stage, filled) = Default::default();
        let spares = Spares::new(&folder);
        Ok(Self { folder, open, bulk, stage, filled, remover: Remover::start(spares.clone())?, spares })
    }

    fn run(&mut self, op: Op) -> io::Result<Outcome> {
        match op {
            Op::List { prefix } => return self.list(&prefix).map(Outcome::Listed),
            Op::Read { file, offset, len } => {
                return self.prepare_read(file, offset, len).and_then(|it| it.read(offset));
            }
            Op::Append { file, parts } => self.append(file, &parts)?,
            Op::Sync { file } => {
                let path = self.path(&file)?;
                let open = self.open(file, false)?;
                sync(&open.file)?;
                if !open.named {
                    folder::sync_parent(&path)?;
                    (open.named, open.birth) = (true, birth(&open.file));
                }
                return Ok(Outcome::Synced(open.birth));
            }
            Op::Replace { file, bytes } => {
                self.close(&file)?;
                folder::replace(&self.path(&file)?, &bytes)?;
            }
            Op::Truncate { file, len } => self.truncate(file, len)?,
            Op::Remove { file } => self.remove(&file)?,
            Op::Rename { file, to } => {
                [&file, &to].into_iter().try_for_each(|name| self.close(name))?;
                fs::rename(self.path(&file)?, self.path(&to)?)?;
                folder::sync_parent(&self.path(&to)?)?;
            }
            Op::Room => {
                let disk = rustix::fs::statvfs(&self.folder)?;
                return Ok(Outcome::Room(disk.f_bavail.saturating_mul(disk.f_frsize)));
            }
        }
        Ok(Outcome::Changed)
    }

    fn truncate(&mut self, name: String, len: u64) -> io::Result<()> {
        self.finish(&name)?;
        let file = &self.open(name, false)?.file;
        // A file that has another name, as in a backup of hard links, must stay whole.
        let metadata = file.metadata()?;
        if metadata.nlink() == 1 && metadata.len() > len { file.set_len(len) } else { Ok(()) }
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        let (path, is_filled) = (self.path(name)?, self.filled.contains(name));
        self.bulk.take_if(|bulk| bulk.name == name);
        self.close(name)?;
        let is_spared = is_filled && self.remover.expect_spare() && self.spares.keep(&path);
        if is_spared { Ok(()) } else { self.remover.remove(&path) }
    }

    /// Forgets a name, which may come to mean another file.
    fn close(&mut self, name: &str) -> io::Result<()> {
        self.open.remove(name);
        self.filled.remove(name);
        self.finish(name)
    }

    /// Makes a file end where its appends do.
    fn finish(&mut self, name: &str) -> io::Result<()> {
        self.bulk.take_if(|bulk| bulk.name == name).map_or(Ok(()), Bulk::finish)
    }

    /// A file's length, without what is left of a spare.
    fn appended(&self, name: &str, file: &Metadata) -> u64 {
        self.bulk.iter().filter(|bulk| bulk.name == name).fold(file.len(), |len, bulk| len.min(bulk.len))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if let Some(name) =
                entry.file_name().to_str().filter(|name| is_plain(name) && name.starts_with(prefix))
            {
                files.push((name.into(), self.appended(name, &entry.metadata()?)));
            }
        }
        files.sort();
        Ok(files)
    }

    fn prepare_read(&mut self, name: String, offset: u64, len: usize) -> io::Result<PreparedRead> {
        let file = self.open(name.clone(), false)?.file.clone();
        let len = self.appended(&name, &file.metadata()?).saturating_sub(offset).min(len as u64);
        Ok(PreparedRead {
            file,
            len: len as usize,
            is_of_log: LOG_FILES.iter().any(|it| name.starts_with(it)),
        })
    }

    fn append(&mut self, name: String, parts: &[Bytes]) -> io::Result<()> {
        let is_whole = |len: u64| len.is_multiple_of(BLOCK_BYTES as u64);
        let len = parts.iter().map(|part| part.len() as u64).sum::<u64>();
        if let Some(bulk) = self.bulk.as_mut().filter(|bulk| bulk.name == name && is_whole(len)) {
            return bulk.append(parts, &mut self.stage);
        }
        self.finish(&name)?;
        if len > 0 && is_whole(len) {
            let path = self.path(&name)?;
            if self.finish_last()? && !path.try_exists()? && self.reuse_spare(&name, parts)? {
                return Ok(());
            }
            let start = self.open(name.clone(), true)?.file.metadata()?.len();
            if is_whole(start) {
                return self.bulk.insert(Bulk::open(name, &path, start)?).append(parts, &mut self.stage);
            }
        }
        let mut file = &*self.open(name, true)?.file;
        write_all(parts, |slices| file.write_vectored(slices))
    }

    /// Finishes the last file of whole blocks. Returns whether it was large, so that the next is likely to be.
    fn finish_last(&mut self) -> io::Result<bool> {
        let Some(last) = self.bulk.take() else { return Ok(false) };
        let is_large = last.len >= spares::LEAST_BYTES;
        self.filled.extend(is_large.then(|| last.name.clone()));
        last.finish().map(|()| is_large)
    }

    /// Begins a new file over a spare, if there is one. It gets its name last, so no crash leaves it with another's start.
    fn reuse_spare(&mut self, name: &str, parts: &[Bytes]) -> io::Result<bool> {
        let Some(spare) = self.spares.claim() else { return Ok(false) };
        let mut bulk = Bulk::open(name.into(), &spare, 0)?;
        bulk.append(parts, &mut self.stage)?;
        bulk.sync()?;
        self.close(name)?;
        fs::rename(spare, self.path(name)?)?;
        self.bulk = Some(bulk);
        Ok(true)
    }

    fn open(&mut self, name: String, create: bool) -> io::Result<&mut Open> {
        let path = self.path(&name)?;
        if self.open.len() >= MAX_OPEN_FILES && !self.open.contains_key(&name) {
            self.open.pop_first();
        }
        if create && self.open.get(&name).is_some_and(|open| !open.writable) {
            self.open.remove(&name);
        }
        Ok(match self.open.entry(name) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                // A keeper's log holds every batch in the clear.
                let opened =
                    OpenOptions::new().read(true).append(true).create(create).mode(0o600).open(&path);
                let (file, writable) = match opened {
                    Err(error) if error.kind() == ErrorKind::ReadOnlyFilesystem && !create => {
                        (File::open(path)?, false)
                    }
                    opened => (opened?, true),
                };
                // Readers ask for much at a time, and pace themselves. Reading megabytes further would hold up syncs.
                _ = fadvise(&file, 0, None, Advice::Random);
                entry.insert(Open { file: file.into(), named: false, birth: 0, writable })
            }
        })
    }

    fn path(&self, name: &str) -> io::Result<PathBuf> {
        is_plain(name).then(|| self.folder.join(name)).ok_or_else(|| ErrorKind::InvalidFilename.into())
    }
}

impl Drop for Files {
    fn drop(&mut self) {
        // What stays is taken for a torn write.
        _ = self.bulk.take().map(Bulk::finish);
        self.spares.remove();
    }
}

impl Disk for Files {
    fn apply(&mut self, op: Op) -> Result<Outcome, String> {
        let outcome = self.run(op);
        if outcome.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound) {
            // The disk may be full, and then removals must make room.
            self.filled.clear();
            self.spares.remove();
        }
        outcome.map_err(|error| error.to_string())
    }

    fn begin_read(&mut self, file: String, offset: u64, len: usize) -> Reading {
        let prepared = self.prepare_read(file, offset, len);
        Box::new(move || prepared.and_then(|it| it.read(offset)).map_err(|error| error.to_string()))
    }
}

struct PreparedRead {
    file: Arc<File>,
    len: usize,
    is_of_log: bool,
}

impl PreparedRead {
    fn read(self, offset: u64) -> io::Result<Outcome> {
        let mut bytes = vec![0; self.len];
        match self.file.read_exact_at(&mut bytes, offset) {
            Err(error) if self.is_of_log && sectors::is_refusal(&error) => {
                sectors::read_around(&*self.file, &mut bytes, offset).ok_or(error)?
            }
            result => result?,
        }
        Ok(Outcome::Read(bytes.into()))
    }
}

/// Whether a name stays in the folder, and is not a draft of [`folder::replace`].
fn is_plain(name: &str) -> bool {
    !name.is_empty() && !name.starts_with('.') && !name.contains('/')
}

/// Linux reports a failed write once, and keeps its pages as clean. A later run would read them, sync
/// with success, and count on bytes that the disk never took. So they are dropped from the cache.
fn sync(file: &File) -> io::Result<()> {
    file.sync_data().inspect_err(|_| _ = fadvise(file, 0, None, Advice::DontNeed))
}

/// When a file was made, which no program can set. Only ext4, XFS and tmpfs are trusted to give the same time after any
/// crash: another would halt a log for nothing.
fn birth(file: &File) -> u64 {
    const TRUSTED: [u32; 3] = [0xEF53, 0x5846_5342, 0x0102_1994];
    let is_trusted = rustix::fs::fstatfs(file).is_ok_and(|system| TRUSTED.contains(&(system.f_type as u32)));
    let made = file.metadata().and_then(|it| it.created()).ok().filter(|_| is_trusted);
    made.and_then(|time| time.duration_since(UNIX_EPOCH).ok()).map_or(0, |since| since.as_nanos() as u64)
}

pub(super) fn write_all(
    parts: &[Bytes],
    mut write: impl FnMut(&[IoSlice]) -> io::Result<usize>,
) -> io::Result<()> {
    let mut slices: Vec<_> =
        parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match write(rest) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(written) => IoSlice::advance_slices(&mut rest, written),
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_that_the_system_fails_is_an_error_and_other_files_go_on() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = Files::new(folder.path()).unwrap();
        // A pipe takes writes, and refuses `fdatasync`.
        rustix::fs::mkfifoat(rustix::fs::CWD, files.path("bad").unwrap(), 0o600.into()).unwrap();
        for (file, syncs) in [("bad", false), ("bad", false), ("good", true)] {
            files.apply(Op::Append { file: file.into(), parts: vec!["group".into()] }).unwrap();
            assert_eq!(files.apply(Op::Sync { file: file.into() }).is_ok(), syncs);
        }
    }

    fn append(files: &mut Files, file: &str, byte: u8, len: u64) {
        files.apply(Op::Append { file: file.into(), parts: vec![vec![byte; len as usize].into()] }).unwrap();
    }

    /// Fills `a` and `b`, lets `change` at the folder, removes `a`, and begins `c` with two blocks.
    fn begin_third(folder: &Path, change: impl FnOnce(&Path)) -> Files {
        let mut files = Files::new(folder).unwrap();
        [("a", 1), ("b", 2)]
            .into_iter()
            .for_each(|(file, byte)| append(&mut files, file, byte, spares::LEAST_BYTES));
        change(&files.folder);
        files.apply(Op::Remove { file: "a".into() }).unwrap();
        (0..2).for_each(|_| append(&mut files, "c", 3, 4096));
        files
    }

    #[test]
    fn a_file_that_goes_over_a_removed_one_shows_nothing_of_it_and_ends_at_its_own_length() {
        let endings: [fn(Files); 3] = [
            drop,
            |mut files| (append(&mut files, "d", 4, 4096), std::mem::forget(files)).0,
            |mut files| (append(&mut files, "c", 3, 1), std::mem::forget(files)).0,
        ];
        for (end, len) in endings.into_iter().zip([8192, 8192, 8193]) {
            let folder = tempfile::tempdir().unwrap();
            let mut files = begin_third(folder.path(), |_| {});
            let path = files.path("c").unwrap();
            assert_eq!(fs::metadata(&path).unwrap().len(), spares::LEAST_BYTES);
            assert_eq!(files.list("").unwrap(), [("b".into(), spares::LEAST_BYTES), ("c".into(), 8192)]);
            let read = files.apply(Op::Read { file: "c".into(), offset: 0, len: usize::MAX });
            assert!(matches!(read, Ok(Outcome::Read(bytes)) if bytes == vec![3; 8192]));
            end(files);
            assert!(fs::read(path).unwrap() == vec![3; len]);
        }
    }

    #[test]
    fn a_backup_of_hard_links_is_never_written_over() {
        let folder = tempfile::tempdir().unwrap();
        let backup = folder.path().join("backup");
        begin_third(folder.path(), |data| fs::hard_link(data.join("a"), &backup).unwrap());
        assert!(fs::read(backup).unwrap() == vec![1; spares::LEAST_BYTES as usize]);
    }

    #[test]
    fn a_removed_file_that_nothing_goes_over_is_freed() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = begin_third(folder.path(), |_| {});
        files.apply(Op::Remove { file: "b".into() }).unwrap();
        let mut waits = (0..1200).map(|_| std::thread::sleep(std::time::Duration::from_millis(50)));
        assert!(waits.any(|()| fs::read_dir(&files.folder).unwrap().count() == 1));
    }

    #[test]
    fn truncating_never_lengthens_a_file_or_harms_a_backup() {
        let folder = tempfile::tempdir().unwrap();
        let mut files = Files::new(folder.path()).unwrap();
        for (file, bytes) in [("linked", "12345"), ("long", "12345"), ("short", "1")] {
            files.apply(Op::Append { file: file.into(), parts: vec![bytes.into()] }).unwrap();
        }
        fs::hard_link(files.path("linked").unwrap(), folder.path().join("backup")).unwrap();
        for (file, left) in [("linked", 5), ("long", 2), ("short", 1)] {
            files.apply(Op::Truncate { file: file.into(), len: 2 }).unwrap();
            assert_eq!(files.list(file).unwrap(), [(file.into(), left)]);
        }
    }
}
