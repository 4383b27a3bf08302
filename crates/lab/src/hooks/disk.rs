//! Makes a kill a power cut. The node writes as it always does, and notes what it has not synced. Once it
//! is dead, the lab tears that.

use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions},
    io::{self, Read, Seek, SeekFrom},
    ops::Range,
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    process,
};

use rankcast_node::{Disk, Reading};
use rankcast_wire::disk::{Op, Outcome, tear};
use rustix::fs::{MemfdFlags, memfd_create};

/// Each file that has unsynced writes, and where they lie.
type Writes = BTreeMap<String, Range<u64>>;

/// A node's notes. They are in the lab's memory, so they outlive the node, cost it no disk write, and
/// are gone after a real power cut.
pub struct Unsynced(File);

impl Unsynced {
    pub fn new() -> io::Result<Self> {
        Ok(Self(memfd_create("unsynced", MemfdFlags::CLOEXEC)?.into()))
    }

    /// Where another process finds them.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd()).into()
    }

    /// Tears what a dead node had not synced in this folder.
    pub fn tear(&self, data: &Path, mut random: impl FnMut() -> u64) -> io::Result<()> {
        let notes = fs::read(self.path())?;
        let writes = serde_json::Deserializer::from_slice(&notes).into_iter::<Writes>().next().transpose()?;
        for (name, Range { start, end }) in
            writes.into_iter().flatten().filter(|(name, _)| data.join(name).exists())
        {
            // The oldest of its kind stands in for the removed file whose blocks it was given.
            let kind = name.trim_end_matches(|last: char| last.is_ascii_digit());
            let names = fs::read_dir(data)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
            let oldest = names.filter(|other| other.starts_with(kind) && *other != name).min();
            let stale = oldest.map_or(Ok(Vec::new()), |oldest| read_from(&data.join(oldest), start..end))?;
            let mut bytes = read_from(&data.join(&name), start..end)?;
            tear(&mut bytes, start, &stale, &mut random);
            let file = OpenOptions::new().write(true).open(data.join(name))?;
            if file.metadata()?.len() > end {
                // It is being written over a spare, and keeps that one's length.
                bytes.extend(stale.get(bytes.len()..).unwrap_or_default());
                bytes.resize((end - start) as usize, 0);
            } else {
                file.set_len(start + bytes.len() as u64)?;
            }
            file.write_all_at(&bytes, start)?;
        }
        self.0.set_len(0)
    }
}

fn read_from(path: &Path, Range { start, end }: Range<u64>) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(start))?;
    file.take(end - start).read_to_end(&mut bytes).map(|_| bytes)
}

/// A disk that keeps a node's [`Unsynced`] up to date.
pub struct WatchedDisk {
    disk: Box<dyn Disk>,
    data: PathBuf,
    notes: File,
    writes: Writes,
    /// Where each file's appends have ended. One that is written over a spare is longer.
    ends: BTreeMap<String, u64>,
}

impl WatchedDisk {
    pub fn new(disk: Box<dyn Disk>, data: PathBuf, notes: File) -> Self {
        Self { disk, data, notes, writes: Writes::new(), ends: BTreeMap::new() }
    }

    /// One write, which a kill cannot cut short. Whatever follows the value is ignored.
    fn note(&self) -> Result<(), String> {
        let notes = serde_json::to_vec(&self.writes).expect("notes always encode");
        self.notes.write_all_at(&notes, 0).map_err(|error| error.to_string())
    }
}

impl Disk for WatchedDisk {
    fn apply(&mut self, op: Op) -> Result<Outcome, String> {
        let (mut appended, mut settled) = (None, None);
        match &op {
            Op::Append { file, parts } => {
                let stored = || fs::metadata(self.data.join(file)).map_or(0, |file| file.len());
                let start = self.ends.remove(file).unwrap_or_else(stored);
                let end = start + parts.iter().map(|part| part.len() as u64).sum::<u64>();
                self.writes.entry(file.clone()).or_insert(start..end).end = end;
                self.note()?;
                appended = Some((file.clone(), end));
            }
            Op::Sync { file } => settled = Some(file.clone()),
            Op::Replace { file, .. } | Op::Remove { file } | Op::Truncate { file, .. } => {
                self.ends.remove(file);
                settled = Some(file.clone());
            }
            Op::Rename { file, to } => self.ends.retain(|name, _| name != file && name != to),
            _ => {}
        }
        let outcome = rankcast_dilation::on_disk(|| self.disk.apply(op))?;
        self.ends.extend(appended);
        if settled.is_some_and(|file| self.writes.remove(&file).is_some()) {
            self.note()?;
        }
        Ok(outcome)
    }

    fn begin_read(&mut self, file: String, offset: u64, len: usize) -> Reading {
        let reading = self.disk.begin_read(file, offset, len);
        Box::new(|| rankcast_dilation::on_disk(reading))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    struct Appender(PathBuf);

    impl Disk for Appender {
        fn apply(&mut self, op: Op) -> Result<Outcome, String> {
            if let Op::Append { file, parts } = op {
                let mut file = OpenOptions::new().append(true).create(true).open(self.0.join(file)).unwrap();
                file.write_all(&parts.concat()).unwrap();
            }
            Ok(Outcome::Changed)
        }
    }

    #[test]
    fn only_synced_writes_are_sure_to_outlive_the_process() {
        for (random, left) in
            [(0, &b"kept"[..]), (3, b"kept lo"), (1, b"kept lost"), (4 * 6 + 2, b"kept\0\0")]
        {
            let (folder, unsynced) = (tempfile::tempdir().unwrap(), Unsynced::new().unwrap());
            let (data, notes) =
                (folder.path(), OpenOptions::new().write(true).open(unsynced.path()).unwrap());
            let mut disk = WatchedDisk::new(Box::new(Appender(data.into())), data.into(), notes);
            let append = |text: &'static str| Op::Append { file: "log".into(), parts: vec![text.into()] };
            for op in [append("kept"), Op::Sync { file: "log".into() }, append(" lo"), append("st")] {
                disk.apply(op).unwrap();
            }
            let mut draws = [random, random].into_iter().chain(std::iter::repeat(random % 2));
            unsynced.tear(data, || draws.next().unwrap()).unwrap();
            unsynced.tear(data, || 0).unwrap();
            assert_eq!(fs::read(data.join("log")).unwrap(), left);
        }
    }
}
