//! The mesh lane's few small files. Losing them costs no batch and no proof, which neighbours hold too.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_wire::{
    Event, Outbox,
    disk::{Done, Op, Outcome},
};

const MAX_FILE_BYTES: usize = 16 << 20;
/// The token of every other operation but a read.
const UNTRACKED: u64 = 0;
/// The token of those whose failure raises no alarm.
const TRIED: u64 = u64::MAX;

pub fn save(file: String, bytes: Bytes, out: &mut Outbox) {
    out.disk(UNTRACKED, Op::Replace { file, bytes });
}

/// For the files of alarms, where an alarm about a failure would bring another.
pub fn try_to(op: Op, out: &mut Outbox) {
    out.disk(TRIED, op);
}

/// Reads files back at a start.
#[derive(Default)]
pub struct Loader {
    reading: BTreeMap<u64, String>,
    last_token: u64,
}

impl Loader {
    pub fn load(&self, prefix: &str, out: &mut Outbox) {
        out.disk(UNTRACKED, Op::List { prefix: prefix.into() });
    }

    /// Returns a file that has been read.
    pub fn disk(&mut self, done: Done, out: &mut Outbox) -> Option<(String, Bytes)> {
        let file = self.reading.remove(&done.token);
        match done.result {
            Ok(Outcome::Listed(files)) => {
                for (file, _) in files {
                    self.last_token += 1;
                    self.reading.insert(self.last_token, file.clone());
                    // A longer file may have replaced it since it was listed.
                    out.disk(self.last_token, Op::Read { file, offset: 0, len: MAX_FILE_BYTES });
                }
            }
            Ok(Outcome::Read(bytes)) => return Some((file?, bytes)),
            Ok(Outcome::Changed | Outcome::Room(_)) => {}
            Err(_) if done.token == TRIED => {}
            Err(cause) => {
                let detail = format!("the data folder failed: {cause}; check the disk and its free space");
                out.event(Event::Alarm { kind: "disk".into(), detail });
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use rankcast_wire::{Action, Lane, disk::MemoryDisk};

    use super::*;

    #[test]
    fn a_file_that_is_replaced_while_it_loads_is_read_whole() {
        let (mut loader, mut disk, mut out) =
            (Loader::default(), MemoryDisk::default(), Outbox::new(Lane::Mesh));
        save("proof".into(), "short".into(), &mut out);
        loader.load("proof", &mut out);
        save("proof".into(), "much longer".into(), &mut out);
        let mut loaded = Vec::new();
        while !out.actions.is_empty() {
            let Action::Disk(request) = out.actions.remove(0) else { panic!("an alarm") };
            loaded.extend(loader.disk(disk.apply(request), &mut out));
        }
        assert_eq!(loaded, [("proof".into(), "much longer".into())]);
    }
}
