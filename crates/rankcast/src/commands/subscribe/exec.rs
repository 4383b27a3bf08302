//! The command of `--exec`, which acknowledges a batch by exiting with 0.

use std::{
    fs::File,
    io::{self, Read},
    os::unix::{fs::FileExt, process::CommandExt},
    process::{Command, Stdio},
    sync::atomic::Ordering::SeqCst,
};

use anyhow::{Context, Result, ensure};
use rankcast_client::{Event, Kind, MAX_REPLY_BYTES};
use rustix::fs::{MemfdFlags, memfd_create};

use super::sink::{Record, Shared, Sink};

pub struct Exec {
    pub script: String,
}

impl Sink for Exec {
    fn is_full(&self, records: usize, _: usize) -> bool {
        records > 0
    }

    fn write(&self, records: &[Record], shared: &Shared) -> Result<()> {
        for Record { event, replier, .. } in records.iter().take_while(|_| !shared.is_stopped()) {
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
            command.stdout(if replier.is_some() { Stdio::piped() } else { Stdio::inherit() });
            let (mut child, mut output) = (command.spawn().context("cannot run /bin/sh")?, Vec::new());
            if let Some(mut pipe) = child.stdout.take() {
                pipe.by_ref().take(MAX_REPLY_BYTES as u64 + 1).read_to_end(&mut output)?;
                io::copy(&mut pipe, &mut io::sink())?;
            }
            let (status, seq) = (child.wait()?, batch.seq);
            ensure!(
                status.success(),
                "batch {seq} of stream {stream} is not acknowledged, as the command ended with {status}"
            );
            // The command has acted, so it must not run again for want of a reply.
            if let Some(consumer) = replier
                && let Err(error) =
                    tokio::runtime::Handle::current().block_on(consumer.reply(stream, seq, output.into()))
            {
                tracing::warn!("batch {seq} of stream {stream} is acknowledged without its reply: {error}");
            }
            shared.acknowledged.fetch_add(1, SeqCst);
        }
        Ok(())
    }
}
