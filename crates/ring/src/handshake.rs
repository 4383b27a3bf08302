//! A client sends a greeting with its region. The server answers with its own, and a second socket.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net::UnixStream,
    },
};

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use tokio::io::Interest;

use crate::{
    OwnRegion, PeerRegion, Receiver, Sender, broken,
    channel::{self, Socket, watch},
};

/// Starts both messages. Another layout of the memory needs another number.
const VERSION: u8 = 1;
const MAX_GREETING_BYTES: usize = 63;

/// Sets rings up over a connected socket. The server is shown the `greeting`, of up to 63 bytes, before it accepts.
pub async fn connect(socket: UnixStream, greeting: &str) -> io::Result<(Sender, Receiver)> {
    let (socket, (own, file)) = (watch(socket)?, OwnRegion::new()?);
    send(&socket, greeting, &[file.as_fd()])?;
    let (_, [file, back]) = receive(&socket).await?;
    Ok(channel::ends(own, PeerRegion::map(&file)?, [socket, watch(back)?]))
}

/// A client that asks for rings. Dropping this turns it away.
pub struct Offer {
    /// What it said.
    pub greeting: String,
    socket: Socket,
    file: OwnedFd,
}

impl Offer {
    /// Waits for a new connection's greeting.
    pub async fn read(socket: UnixStream) -> io::Result<Self> {
        let socket = watch(socket)?;
        let (greeting, [file]) = receive(&socket).await?;
        Ok(Self { greeting, socket, file })
    }

    /// Sets the rings up.
    pub fn accept(self) -> io::Result<(Sender, Receiver)> {
        let peer = PeerRegion::map(&self.file)?;
        let ((own, file), (near, far)) = (OwnRegion::new()?, UnixStream::pair()?);
        let near = watch(near)?;
        send(&self.socket, "", &[file.as_fd(), far.as_fd()])?;
        Ok(channel::ends(own, peer, [near, self.socket]))
    }
}

/// The socket is new, so it has room.
fn send(socket: &Socket, greeting: &str, files: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(files)) && greeting.len() <= MAX_GREETING_BYTES);
    let bytes = [IoSlice::new(&[VERSION]), IoSlice::new(greeting.as_bytes())];
    net::sendmsg(socket, &bytes, &mut control, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?;
    Ok(())
}

async fn receive<const FILES: usize>(socket: &Socket) -> io::Result<(String, [OwnedFd; FILES])> {
    let read = |socket: &UnixStream| {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
        let (mut control, mut bytes) = (RecvAncillaryBuffer::new(&mut space), [0; 1 + MAX_GREETING_BYTES]);
        let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
        let length = net::recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, flags)?.bytes;
        let mut files = Vec::new();
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(rights) = message {
                files.extend(rights);
            }
        }
        match (&bytes[..length], files.try_into()) {
            ([VERSION, greeting @ ..], Ok(files)) => Ok((String::from_utf8_lossy(greeting).into(), files)),
            _ => Err(broken("offers no ring of this version")),
        }
    };
    socket.async_io(Interest::READABLE, read).await
}
