//! A session on a socket.

use std::time::Instant;

use anyhow::{Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::sleep_until,
};

use crate::{asdu::Asdu, session::Session};

pub struct Connection {
    pub session: Session,
    socket: TcpStream,
}

impl Connection {
    pub fn new(socket: TcpStream, session: fn(Instant) -> Session) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self { session: session(Instant::now()), socket })
    }

    /// Writes, reads or waits once, and returns what has come. This is cancel safe.
    pub async fn step(&mut self) -> Result<Vec<Asdu>> {
        let due = self.session.tick(Instant::now())?;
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
