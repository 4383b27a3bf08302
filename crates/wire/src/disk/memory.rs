//! A folder in memory, for simulations. It forgets unsynced writes in a crash, as a real disk may.

use std::{collections::BTreeMap, sync::Mutex};

use bytes::{Bytes, BytesMut};

use super::{
    Done, Op, Outcome, Request,
    tear::{draws, tear},
};

/// A simulated folder. A clone is a cheap snapshot of its blocks, and `default()` is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    files: BTreeMap<String, File>,
    /// The bytes that it holds when full, if there is a limit.
    pub capacity: Option<u64>,
    /// While this is set, every sync fails and tears what it should have kept. It seeds the tearing.
    pub failing_syncs: Option<u64>,
    /// The file that was removed last. Its blocks are used again.
    removed: File,
    /// How often all its files have been copied, which gives them another birth.
    copies: u64,
}

/// Parts are shared with whoever wrote them, so that three keepers' copies cost the memory of one.
#[derive(Clone, Debug, Default)]
struct File {
    /// Each part, by its offset.
    parts: BTreeMap<u64, Bytes>,
    /// How much is durable. Until the first sync, not even the name is.
    synced: Option<u64>,
}

impl File {
    fn len(&self) -> u64 {
        self.parts.last_key_value().map_or(0, |(offset, part)| offset + part.len() as u64)
    }

    fn append(&mut self, part: Bytes) {
        self.parts.insert(self.len(), part);
    }

    fn read(&self, offset: u64, len: usize) -> Bytes {
        let end = offset.saturating_add(len as u64).min(self.len());
        if end <= offset {
            return Bytes::new();
        }
        let first = self.parts.range(..=offset).next_back().map_or(0, |(&start, _)| start);
        let mut bytes = BytesMut::with_capacity((end - offset) as usize);
        for (&start, part) in self.parts.range(first..).take_while(|&(&start, _)| start < end) {
            let within = |at: u64| (at.saturating_sub(start) as usize).min(part.len());
            bytes.extend_from_slice(&part[within(offset)..within(end)]);
        }
        bytes.freeze()
    }

    fn tear(&mut self, removed: &File, random: impl FnMut() -> u64) {
        let synced = self.synced.unwrap_or(0);
        let mut bytes = Vec::from(self.read(synced, usize::MAX));
        let stale = removed.read(synced, bytes.len());
        tear(&mut bytes, synced, &stale, random);
        self.truncate(synced);
        self.append(bytes.into());
    }

    fn truncate(&mut self, len: u64) {
        self.parts.split_off(&len);
        if let Some(mut last) = self.parts.last_entry() {
            let keep = (len - last.key()) as usize;
            last.get_mut().truncate(keep);
        }
    }
}

/// A whole file's parts. A large one shares its start with the last that any disk was given, since thousands of nodes
/// save proofs that begin with one topology.
fn parts_of(bytes: Bytes) -> BTreeMap<u64, Bytes> {
    const BLOCK: usize = 128 << 10;
    static LAST: Mutex<Bytes> = Mutex::new(Bytes::new());
    if bytes.len() > BLOCK {
        let mut last = LAST.lock().expect("no holder panics");
        let blocks = bytes[..bytes.len() - 1].chunks_exact(BLOCK).zip(last.chunks_exact(BLOCK));
        let shared = BLOCK * blocks.take_while(|(new, old)| new == old).count();
        if shared > 0 {
            return [(0, last.slice(..shared)), (shared as u64, Bytes::copy_from_slice(&bytes[shared..]))]
                .into();
        }
        *last = bytes.clone();
    }
    [(0, bytes)].into()
}

impl MemoryDisk {
    /// Carries out one operation.
    pub fn apply(&mut self, request: Request) -> Done {
        Done { token: request.token, result: self.run(request.op) }
    }

    /// Cuts the power, and so [tears](tear) each file's unsynced end. A `random` that gives 0 loses every
    /// unsynced write.
    pub fn crash(&mut self, mut random: impl FnMut() -> u64) {
        self.files.retain(|_, file| {
            file.tear(&self.removed, &mut random);
            let named = file.synced.is_some() || file.len() > 0;
            file.synced = Some(file.len());
            named
        });
    }

    /// What a backup of its files gives, when it is restored.
    pub fn copy_files(&self) -> Self {
        Self { copies: self.copies + 1, ..self.clone() }
    }

    /// Flips one bit of what is stored, picked with `random`.
    pub fn damage(&mut self, random: u64) {
        let Some(mut at) = (random / 8).checked_rem(self.used()) else { return };
        for part in self.files.values_mut().flat_map(|file| file.parts.values_mut()) {
            if at < part.len() as u64 {
                let mut copy = part.to_vec();
                copy[at as usize] ^= 1 << (random % 8);
                *part = copy.into();
                return;
            }
            at -= part.len() as u64;
        }
    }

    /// The bytes in all files.
    pub fn used(&self) -> u64 {
        self.files.values().map(File::len).sum()
    }

    fn room(&self) -> u64 {
        self.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used()))
    }

    fn file(&mut self, name: &str) -> Result<&mut File, String> {
        self.files.get_mut(name).ok_or_else(|| "No such file or directory".into())
    }

    fn run(&mut self, op: Op) -> Result<Outcome, String> {
        const FULL: &str = "No space left on device";
        match op {
            Op::List { prefix } => {
                let files = self.files.iter().filter(|(name, _)| name.starts_with(&prefix));
                return Ok(Outcome::Listed(files.map(|(name, file)| (name.clone(), file.len())).collect()));
            }
            Op::Read { file, offset, len } => return Ok(Outcome::Read(self.file(&file)?.read(offset, len))),
            Op::Append { file, parts } => {
                let room = self.room();
                let file = self.files.entry(file).or_default();
                let limit = file.len().saturating_add(room);
                parts.into_iter().for_each(|part| file.append(part));
                if file.len() > limit {
                    file.truncate(limit);
                    return Err(FULL.into());
                }
            }
            Op::Sync { file } => {
                if let (Some(seed), Some(file)) = (&mut self.failing_syncs, self.files.get_mut(&file)) {
                    let mut random = draws(*seed);
                    file.tear(&self.removed, &mut random);
                    *seed = random();
                    return Err("Input/output error".into());
                }
                let file = self.file(&file)?;
                file.synced = Some(file.len());
                return Ok(Outcome::Synced(1 + self.copies));
            }
            Op::Replace { file, bytes } => {
                let len = bytes.len() as u64;
                if len > self.room() {
                    return Err(FULL.into());
                }
                self.files.insert(file, File { parts: parts_of(bytes), synced: Some(len) });
            }
            Op::Truncate { file, len } => {
                let file = self.file(&file)?;
                file.truncate(len);
                file.synced = file.synced.min(Some(len));
            }
            Op::Rename { file, to } => {
                let moved = std::mem::take(self.file(&file)?);
                self.files.remove(&file);
                self.files.insert(to, moved);
            }
            Op::Room => return Ok(Outcome::Room(self.room())),
            Op::Remove { file } => {
                self.removed = std::mem::take(self.file(&file)?);
                self.files.remove(&file);
            }
        }
        Ok(Outcome::Changed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn append(disk: &mut MemoryDisk, file: &str, text: &'static str) -> Result<Outcome, String> {
        disk.run(Op::Append { file: file.into(), parts: vec![text.into()] })
    }

    #[test]
    fn a_crash_keeps_what_was_synced_and_tears_the_rest() {
        let mut disk = MemoryDisk::default();
        append(&mut disk, "a", "safe").unwrap();
        disk.run(Op::Sync { file: "a".into() }).unwrap();
        append(&mut disk, "a", " or not").unwrap();
        append(&mut disk, "b", "never synced").unwrap();
        let mut torn = disk.clone();
        torn.crash(|| 3);
        assert_eq!(torn.files["a"].read(2, 99), "fe or");
        disk.crash(|| 0);
        assert_eq!(disk.files["a"].read(0, 99), "safe");
        assert!(!disk.files.contains_key("b"));
    }

    #[test]
    fn a_full_disk_takes_part_of_a_write_and_fails_it() {
        let mut disk = MemoryDisk { capacity: Some(3), ..MemoryDisk::default() };
        assert!(append(&mut disk, "a", "too long").is_err());
        assert_eq!(disk.used(), 3);
    }
}
