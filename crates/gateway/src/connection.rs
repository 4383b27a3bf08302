//! A session on a socket.

use std::{
    os::fd::AsFd,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rankcast_client::clock;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep_until,
};

use crate::{asdu::Asdu, session::Session};

/// How often an idle socket is looked at, and so by how much a command may seem older than it is.
pub const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Connection {
    pub session: Session,
    /// When nothing last waited to be read, on [`clock::now`]. What is read came later, however long this process was held up.
    pub drained: Duration,
    socket: TcpStream,
}

impl Connection {
    pub fn new(socket: TcpStream, session: fn(Instant) -> Session) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { session: session(Instant::now()), drained: clock::now(), socket })
    }

    /// Brings `drained` up to date.
    pub fn look(&mut self) {
        self.drained = drained_now(&self.socket).unwrap_or(self.drained);
    }

    /// Writes, reads or waits once, and returns what has come. This is cancel safe.
    pub async fn step(&mut self) -> Result<Vec<Asdu>> {
        let due = self.session.tick(Instant::now())?.min(Instant::now() + LOOK_EVERY);
        let ((mut reader, mut writer), mut bytes) = (self.socket.split(), [0; 1024]);
        let has_output = !self.session.output.is_empty();
        tokio::select! {
            written = writer.write(&self.session.output), if has_output => drop(self.session.output.drain(..written?)),
            // A peer that does not read is not read, which bounds the output.
            read = reader.read(&mut bytes), if !has_output => {
                let read = read?;
                ensure!(read > 0, "it closed the connection");
                return self.session.receive(&bytes[..read], Instant::now());
            }
            () = sleep_until(due.into()) => {}
        }
        Ok(Vec::new())
    }
}

/// The time on [`clock::now`], if nothing waits to be read or accepted. It asks the kernel, as the runtime's news may be old.
pub fn drained_now(socket: &impl AsFd) -> Option<Duration> {
    let now = clock::now();
    (poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)).then_some(now)
}
