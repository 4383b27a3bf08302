//! The command of `--exec`, which acknowledges a batch by exiting with 0.

use std::{
    fs::File,
    os::unix::{fs::FileExt, process::CommandExt},
    process::{Command, ExitStatus, Stdio},
    sync::atomic::Ordering::SeqCst,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rankcast_client::{Event, Kind, MAX_REPLY_BYTES};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::{
    io::{self, AsyncReadExt},
    runtime::Handle,
    time::sleep,
};

use super::sink::{Record, Shared, Sink};

/// How long a command's children may add to its reply once it has ended.
const TO_FINISH: Duration = Duration::from_millis(200);

pub struct Exec {
    pub script: String,
}

impl Sink for Exec {
    fn is_full(&self, records: usize, _: usize) -> bool {
        records > 0
    }

    fn write(&self, records: &[Record], shared: &Shared) -> Result<()> {
        for Record { event, may_repeat, replier, .. } in records.iter().take_while(|_| !shared.is_stopped()) {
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
                ("RANKCAST_MAY_REPEAT", u8::from(*may_repeat).to_string()),
            ]);
            let ran = match replier {
                Some(_) => Handle::current().block_on(run_for_reply(command)),
                None => command.status().map(|status| (status, Vec::new())),
            };
            let ((status, output), seq) = (ran.context("cannot run /bin/sh")?, batch.seq);
            ensure!(
                status.success(),
                "batch {seq} of stream {stream} is not acknowledged, as the command ended with {status}"
            );
            // The command has acted, so it must not run again for want of a reply.
            if let Some(consumer) = replier
                && let Err(error) = Handle::current().block_on(consumer.reply(stream, seq, output.into()))
            {
                tracing::warn!("batch {seq} of stream {stream} is acknowledged without its reply: {error}");
            }
            shared.acknowledged.fetch_add(1, SeqCst);
        }
        Ok(())
    }
}

/// Runs a command, and returns enough of its output to tell whether that fits a reply. A child that it leaves running may
/// keep the pipe open, and is neither waited for nor cut off.
async fn run_for_reply(command: Command) -> io::Result<(ExitStatus, Vec<u8>)> {
    let mut child = tokio::process::Command::from(command).stdout(Stdio::piped()).spawn()?;
    let (mut pipe, mut output) = (child.stdout.take().expect("it is piped"), Vec::new());
    let read = async {
        let mut reply = (&mut pipe).take(MAX_REPLY_BYTES as u64 + 1);
        while reply.read_buf(&mut output).await? > 0 {}
        io::copy(&mut pipe, &mut io::sink()).await
    };
    let has_ended = async {
        _ = child.wait().await;
        sleep(TO_FINISH).await;
    };
    tokio::select! {
        biased;
        read = read => read.map(drop)?,
        () = has_ended => drop(tokio::spawn(async move { io::copy(&mut pipe, &mut io::sink()).await })),
    }
    Ok((child.wait().await?, output))
}
