//! A disk whose write cache is the process's own memory, so that a kill is a power cut.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_node::{Disk, Reading};
use rankcast_wire::disk::{Op, Outcome};

/// Past this, a file's cache is written back unasked, as a kernel's would be.
const CACHE_BYTES: usize = 64 << 20;

pub struct VolatileDisk {
    disk: Box<dyn Disk>,
    cached: BTreeMap<String, (usize, Vec<Bytes>)>,
}

impl VolatileDisk {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { disk, cached: BTreeMap::new() }
    }

    fn write_back(&mut self, file: &str) -> Result<Outcome, String> {
        match self.cached.remove_entry(file) {
            Some((file, (_, parts))) => self.disk.apply(Op::Append { file, parts }),
            None => Ok(Outcome::Changed),
        }
    }
}

impl Disk for VolatileDisk {
    fn apply(&mut self, op: Op) -> Result<Outcome, String> {
        match op {
            Op::Append { file, parts } => {
                let (bytes, cached) = self.cached.entry(file.clone()).or_default();
                *bytes += parts.iter().map(Bytes::len).sum::<usize>();
                cached.extend(parts);
                return if *bytes > CACHE_BYTES { self.write_back(&file) } else { Ok(Outcome::Changed) };
            }
            // Only a read that reaches into the cache has it written back.
            Op::Read { ref file, offset, len } if self.cached.contains_key(file) => {
                match self.disk.apply(Op::Read { file: file.clone(), offset, len }) {
                    Ok(Outcome::Read(bytes)) if bytes.len() == len => return Ok(Outcome::Read(bytes)),
                    _ => self.write_back(file)?,
                };
            }
            Op::Read { .. } => {}
            Op::Sync { ref file } | Op::Replace { ref file, .. } | Op::Remove { ref file } => {
                self.write_back(file)?;
            }
            Op::List { .. } => {
                while let Some(file) = self.cached.keys().next().cloned() {
                    self.write_back(&file)?;
                }
            }
        }
        self.disk.apply(op)
    }

    fn begin_read(&mut self, file: String, offset: u64, len: usize) -> Reading {
        if !self.cached.contains_key(&file) {
            return self.disk.begin_read(file, offset, len);
        }
        let result = self.apply(Op::Read { file, offset, len });
        Box::new(|| result)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use rankcast_wire::disk::{MemoryDisk, Request};

    use super::*;

    #[derive(Clone, Default)]
    struct Platter(Arc<Mutex<MemoryDisk>>);

    impl Disk for Platter {
        fn apply(&mut self, op: Op) -> Result<Outcome, String> {
            self.0.lock().unwrap().apply(Request { token: 0, op }).result
        }
    }

    fn read(disk: &mut impl Disk, len: usize) -> Bytes {
        match disk.apply(Op::Read { file: "log".into(), offset: 0, len }) {
            Ok(Outcome::Read(bytes)) => bytes,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn only_synced_writes_outlive_the_process() {
        let mut platter = Platter::default();
        let mut disk = VolatileDisk::new(Box::new(platter.clone()));
        let append = |text: &'static str| Op::Append { file: "log".into(), parts: vec![text.into()] };
        disk.apply(append("kept")).unwrap();
        disk.apply(Op::Sync { file: "log".into() }).unwrap();
        disk.apply(append(" lost")).unwrap();
        assert_eq!(read(&mut disk, 4), "kept");
        assert_eq!(read(&mut platter, 99), "kept");
        assert_eq!(read(&mut disk, 99), "kept lost");
    }
}
