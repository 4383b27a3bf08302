//! The real `data/` folder.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind, IoSlice, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use rankcast_wire::disk::{BLOCK_BYTES, Op, Outcome};
use rustix::fs::{Advice, fadvise};

use super::{direct::Direct, remover::Remover};
use crate::{Disk, Error, Reading, folder, is_unwritable};

/// Linux grows a table of 64 descriptors only after a pause of about 15 ms, so a keeper stays within it.
const MAX_OPEN_FILES: usize = 16;

pub(crate) struct Files {
    folder: PathBuf,
    open: BTreeMap<String, Open>,
    direct: Direct,
    remover: Remover,
}

struct Open {
    file: Arc<File>,
    /// Whether this process has seen to it that the file's name is durable.
    named: bool,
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
        Ok(Self { folder, open: BTreeMap::new(), direct: Direct::default(), remover: Remover::start()? })
    }

    fn run(&mut self, op: Op) -> io::Result<Outcome> {
        match op {
            Op::List { prefix } => return self.list(&prefix).map(Outcome::Listed),
            Op::Read { file, offset, len } => {
                return self.prepare_read(file, offset, len).and_then(|(file, len)| read(&file, offset, len));
            }
            Op::Append { file, parts } => self.append(file, &parts)?,
            Op::Sync { file } => {
                let path = self.path(&file)?;
                let open = self.open(file, false)?;
                sync(&open.file)?;
                if !open.named {
                    folder::sync_parent(&path)?;
                    open.named = true;
                }
            }
            Op::Replace { file, bytes } => {
                self.close(&file);
                folder::replace(&self.path(&file)?, &bytes)?;
            }
            Op::Truncate { file, len } => self.truncate(file, len)?,
            Op::Remove { file } => self.remove(&file)?,
            Op::Rename { file, to } => {
                self.open.retain(|name, _| ![&file, &to].contains(&name));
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
        let file = &self.open(name, false)?.file;
        // A file that has another name, as in a backup of hard links, must stay whole.
        let metadata = file.metadata()?;
        if metadata.nlink() == 1 && metadata.len() > len { file.set_len(len) } else { Ok(()) }
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        self.close(name);
        self.remover.remove(&self.path(name)?)
    }

    fn close(&mut self, name: &str) {
        self.open.remove(name);
        self.direct.close();
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let entry = entry?;
            if let Some(name) =
                entry.file_name().to_str().filter(|name| is_plain(name) && name.starts_with(prefix))
            {
                files.push((name.into(), entry.metadata()?.len()));
            }
        }
        files.sort();
        Ok(files)
    }

    fn prepare_read(&mut self, name: String, offset: u64, len: usize) -> io::Result<(Arc<File>, usize)> {
        let file = self.open(name, false)?.file.clone();
        let len = file.metadata()?.len().saturating_sub(offset).min(len as u64);
        Ok((file, len as usize))
    }

    fn append(&mut self, name: String, parts: &[Bytes]) -> io::Result<()> {
        let path = self.path(&name)?;
        let file = self.open(name, true)?.file.clone();
        let len = parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let whole_blocks = (len | file.metadata()?.len()).is_multiple_of(BLOCK_BYTES as u64);
        if whole_blocks && self.direct.append(path, parts)? { Ok(()) } else { append(&file, parts) }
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
                entry.insert(Open { file: file.into(), named: false, writable })
            }
        })
    }

    fn path(&self, name: &str) -> io::Result<PathBuf> {
        is_plain(name).then(|| self.folder.join(name)).ok_or_else(|| ErrorKind::InvalidFilename.into())
    }
}

impl Disk for Files {
    fn apply(&mut self, op: Op) -> Result<Outcome, String> {
        self.run(op).map_err(|error| error.to_string())
    }

    fn begin_read(&mut self, file: String, offset: u64, len: usize) -> Reading {
        let prepared = self.prepare_read(file, offset, len);
        Box::new(move || {
            prepared.and_then(|(file, len)| read(&file, offset, len)).map_err(|error| error.to_string())
        })
    }
}

fn read(file: &File, offset: u64, len: usize) -> io::Result<Outcome> {
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset)?;
    Ok(Outcome::Read(bytes.into()))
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

fn append(mut file: &File, parts: &[Bytes]) -> io::Result<()> {
    let mut slices: Vec<_> =
        parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match file.write_vectored(rest) {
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
