//! The command of `--exec`, which acknowledges a batch by exiting with 0.

use std::{
    fs::File,
    os::unix::{fs::FileExt, process::CommandExt},
    process::Command,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use anyhow::{Context, Result, ensure};
use rankcast_client::{Event, Kind};
use rustix::fs::{MemfdFlags, memfd_create};

use super::sink::{Flags, Record, Sink};

pub struct Exec {
    pub script: String,
    pub succeeded: AtomicU64,
}

impl Sink for Exec {
    fn is_full(&self, records: usize, _: usize) -> bool {
        records > 0
    }

    fn write(&self, records: &[Record], flags: &Flags) -> Result<()> {
        for Record { event, .. } in records.iter().take_while(|_| !flags.is_stopped()) {
            let Event { stream, kind: Kind::Batch(batch) } = event else { continue };
            // It is whole before the command starts. A pipe would end short if this process were killed.
            let input = File::from(memfd_create("batch", MemfdFlags::CLOEXEC)?);
            input.write_all_at(&batch.payload, 0)?;
            let mut command = Command::new("/bin/sh");
            // In a group of its own, so that Ctrl-C lets it finish.
            command.args(["-c", &self.script]).stdin(input).process_group(0).envs([
                ("RANKCAST_STREAM", stream.clone()),
                ("RANKCAST_SEQ", batch.seq.to_string()),
                ("RANKCAST_PUBLISHER", batch.publisher.replace('\0', "\u{fffd}")),
                ("RANKCAST_REQUEST", batch.request.to_string()),
                ("RANKCAST_AGE_US", batch.age.map(|age| age.as_micros().to_string()).unwrap_or_default()),
                ("RANKCAST_STALE", u8::from(batch.stale).to_string()),
            ]);
            let (status, seq) = (command.status().context("cannot run /bin/sh")?, batch.seq);
            ensure!(
                status.success(),
                "batch {seq} of stream {stream} is not acknowledged, as the command ended with {status}"
            );
            self.succeeded.fetch_add(1, SeqCst);
        }
        Ok(())
    }

    fn acknowledged(&self) -> Result<u64> {
        Ok(self.succeeded.load(SeqCst))
    }
}
