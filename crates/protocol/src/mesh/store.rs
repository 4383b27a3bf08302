//! The mesh lane's few small files. Losing them costs no batch and no proof, which neighbours hold too.

use std::{collections::BTreeMap, mem::take};

use bytes::Bytes;
use rankcast_wire::{
    Event, Outbox, REMIND, Time,
    disk::{Done, Op, Outcome},
};

/// It is written and removed, to see whether a disk that failed still does.
const TRIAL_FILE: &str = "trial-write";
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

/// Reads files back at a start, and raises the alarm `disk` for as long as one is damaged or writes fail.
#[derive(Default)]
pub struct Loader {
    reading: BTreeMap<u64, String>,
    last_token: u64,
    /// With what each held.
    damaged: BTreeMap<String, Bytes>,
    /// The damaged files that are being read again.
    rereading: BTreeMap<u64, (String, Bytes)>,
    has_failed: bool,
    next_check: Time,
}

impl Loader {
    pub fn load(&self, prefix: &str, out: &mut Outbox) {
        out.disk(UNTRACKED, Op::List { prefix: prefix.into() });
    }

    pub fn report_damage(&mut self, file: String, bytes: Bytes, out: &mut Outbox) {
        let detail = format!("data/{file} is damaged and is ignored; delete it");
        out.event(Event::Alarm { kind: "disk".into(), detail });
        self.damaged.insert(file, bytes);
    }

    /// Looks whether the faults that it has reported last, if that is due.
    pub fn check_again(&mut self, out: &mut Outbox) {
        if out.now < self.next_check {
            return;
        }
        self.next_check = out.now + REMIND;
        for (file, bytes) in take(&mut self.damaged) {
            // A file that has been deleted can still be read, while the disk has it open.
            self.last_token += 1;
            out.disk(self.last_token, Op::List { prefix: file.clone() });
            self.rereading.insert(self.last_token, (file, bytes));
        }
        if take(&mut self.has_failed) {
            save(TRIAL_FILE.into(), TRIAL_FILE.into(), out);
            try_to(Op::Remove { file: TRIAL_FILE.into() }, out);
        }
    }

    fn read(&mut self, file: String, out: &mut Outbox) -> u64 {
        self.last_token += 1;
        // A longer file may have replaced it since it was listed.
        out.disk(self.last_token, Op::Read { file, offset: 0, len: MAX_FILE_BYTES });
        self.last_token
    }

    /// Returns a file that has been read.
    pub fn disk(&mut self, done: Done, out: &mut Outbox) -> Option<(String, Bytes)> {
        if let Some((file, before)) = self.rereading.remove(&done.token) {
            match done.result {
                Ok(Outcome::Listed(files)) if files.iter().any(|(name, _)| *name == file) => {
                    let token = self.read(file.clone(), out);
                    self.rereading.insert(token, (file, before));
                }
                Ok(Outcome::Read(bytes)) if bytes == before => self.report_damage(file, before, out),
                _ => {}
            }
            return None;
        }
        let file = self.reading.remove(&done.token);
        match done.result {
            Ok(Outcome::Listed(files)) => {
                for (file, _) in files {
                    let token = self.read(file.clone(), out);
                    self.reading.insert(token, file);
                }
            }
            Ok(Outcome::Read(bytes)) => return Some((file?, bytes)),
            Ok(Outcome::Changed | Outcome::Synced(_) | Outcome::Room(_)) => {}
            Err(_) if done.token == TRIED => {}
            Err(cause) => {
                self.has_failed = true;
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
    fn a_damaged_file_that_is_deleted_raises_no_more_alarms_though_it_can_still_be_read() {
        let (mut loader, mut out) = (Loader::default(), Outbox::new(Lane::Mesh));
        loader.report_damage("missed".into(), "junk".into(), &mut out);
        out.actions.clear();
        let alarms = [true, false, false].map(|exists| {
            out.now = out.now + REMIND;
            loader.check_again(&mut out);
            while let Some(Action::Disk(request)) = out.actions.pop_if(|it| matches!(it, Action::Disk(_))) {
                let outcome = match request.op {
                    Op::List { prefix } => Outcome::Listed(Vec::from_iter(exists.then_some((prefix, 4)))),
                    _ => Outcome::Read("junk".into()),
                };
                loader.disk(Done { token: request.token, result: Ok(outcome) }, &mut out);
            }
            take(&mut out.actions).len()
        });
        assert_eq!(alarms, [1, 0, 0]);
    }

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
