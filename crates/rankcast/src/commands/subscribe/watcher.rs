//! Saves the position as a pipe is read after `subscribe` has exited, since its parent may read only then.
//!
//! The watcher is a process that inherits the output and the position's lock. So a reader sees the output's end, and the
//! next run begins, only once the position is saved.

use std::{
    fs::File,
    io::{self, BufRead},
    os::unix::{fs::FileExt, process::CommandExt},
    path::PathBuf,
    process::{Command, Stdio},
    sync::atomic::Ordering::SeqCst,
    time::Instant,
};

use anyhow::{Context, Result};
use rankcast_client::Position;
use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::{FdFlags, fcntl_setfd},
};

use super::{
    position_file::PositionFile,
    pump::{SAVE_INTERVAL, TO_READ},
    run_lock,
    sink::Sink,
    stdout::Stdout,
};

#[derive(clap::Args)]
pub struct Args {
    position: PathBuf,
    /// The bytes that have been written to the output
    written: u64,
}

/// Each position holds once the reader has taken so many of the `written` bytes.
pub fn spawn<'a>(
    file: &PositionFile,
    written: u64,
    ahead: impl Iterator<Item = (u64, &'a Position)>,
) -> Result<()> {
    let input = File::from(memfd_create("positions", MemfdFlags::CLOEXEC)?);
    input.write_all_at(String::from_iter(ahead.map(|(end, it)| format!("{end} {it}\n"))).as_bytes(), 0)?;
    fcntl_setfd(&file.lock, FdFlags::empty())?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0("rankcast").args(["watch-output", "--"]).arg(&file.path).arg(written.to_string());
    run_lock::set(&file.lock, run_lock::WATCHING);
    Ok(command.stdin(input).stderr(Stdio::null()).spawn().map(drop)?)
}

pub fn run(Args { position, written }: Args) -> Result<()> {
    let (is_stopped, mut stopped) = (rankcast_service::stop_flag()?, None);
    let (mut file, output) = (PositionFile::inherit(&position)?, Stdout::after(written)?);
    let read = |line: io::Result<String>| -> Result<(u64, Position)> {
        let line = line?;
        let (end, position) = line.split_once(' ').context("a line has no position")?;
        Ok((end.parse()?, position.parse()?))
    };
    let mut ahead = io::stdin().lock().lines().map(read).collect::<Result<Vec<_>>>()?.into_iter().peekable();
    let mut unread = written;
    while !is_stopped.load(SeqCst) || stopped.get_or_insert_with(Instant::now).elapsed() < TO_READ {
        let (goes_on, now_unread) = (output.is_awaiting_reader(SAVE_INTERVAL)?, output.unread()?);
        output.note_written(now_unread.saturating_sub(unread));
        unread = now_unread;
        let taken = output.taken()?;
        while let Some((_, position)) = ahead.next_if(|&(end, _)| end <= taken) {
            file.set(position);
        }
        file.save().map(|save| save()).transpose()?;
        if !goes_on {
            // Another program's unread bytes may hide that more was read.
            run_lock::set(
                &file.lock,
                if ahead.peek().is_none() { run_lock::WATCHED } else { run_lock::WATCHING },
            );
            break;
        }
    }
    Ok(())
}
