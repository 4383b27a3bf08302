//! The rings' ends, for tasks that sleep while there is nothing to do.

use std::{
    io,
    os::{fd::OwnedFd, unix::net::UnixStream},
    sync::atomic::{Ordering::SeqCst, fence},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use rustix::{
    io::Errno,
    net::{self, RecvFlags, SendFlags, Shutdown},
};
use tokio::io::{Interest, unix::AsyncFd};

use crate::{
    OwnRegion, PeerRegion,
    queue::{self, Reader, Word, Writer},
    region::{CAPACITY, OwnWords},
};

/// A receiver lets its thread's other tasks run after it has taken this much at a stretch.
const TURN_BYTES: usize = CAPACITY / 2;
/// What a message counts for in that, beyond its bytes.
const MESSAGE_BYTES: usize = 1024;

pub(crate) type Socket = AsyncFd<UnixStream>;

pub(crate) fn watch(socket: impl Into<OwnedFd>) -> io::Result<Socket> {
    // SAFETY: the stream owns its descriptor, and nothing replaces the stream, so that stays open while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(socket.into().into(), Interest::READABLE) }?)
}

pub(crate) fn ends(own: OwnRegion, peer: PeerRegion, [out, back]: [Socket; 2]) -> (Sender, Receiver) {
    let bell = |socket| Bell {
        socket,
        own: own.words().clone(),
        peer: peer.clone(),
        waits: 0,
        rung_for: 0,
        is_closed: false,
    };
    let (out, back) = (bell(out), bell(back));
    let (writer, reader) = queue::ends(own, peer);
    (Sender { writer, bell: out, has_news: false }, Receiver { reader, bell: back, taken: 0 })
}

/// How the two ends of one ring wake each other. A side that is busy costs its peer no system call.
///
/// One side announces a wait and then looks at the ring again. The other changes the ring and then looks for a wait. With
/// a fence in the middle of each, at least one of them sees what the other did.
struct Bell {
    socket: Socket,
    own: OwnWords,
    peer: PeerRegion,
    waits: u32,
    /// The peer's latest wait that has been ended.
    rung_for: u32,
    is_closed: bool,
}

impl Bell {
    fn announce(&mut self, wait: Word) {
        self.waits = self.waits.wrapping_add(1);
        self.own.store(wait, self.waits);
        fence(SeqCst);
    }

    fn ring(&mut self, wait: Word) {
        fence(SeqCst);
        let waits = self.peer.load(wait);
        if std::mem::replace(&mut self.rung_for, waits) != waits {
            // A socket that is full rings already, and one that is closed shows that when it is read.
            let _ = net::send(&self.socket, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        }
    }

    /// Ready when it may have rung or been closed. Tokio's budget ends a loop on one that never stops ringing.
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Ok(mut readiness) = ready!(self.socket.poll_read_ready(context)) else {
            self.is_closed = true;
            return Poll::Ready(());
        };
        let mut rings = [0; 64];
        match net::recv(&self.socket, &mut rings, RecvFlags::DONTWAIT) {
            Ok((count, _)) if count == rings.len() => {}
            Ok((1.., _)) | Err(Errno::AGAIN) => readiness.clear_ready(),
            Ok(_) | Err(_) => self.is_closed = true,
        }
        Poll::Ready(())
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        // A forked child may hold the socket open.
        let _ = net::shutdown(&self.socket, Shutdown::Both);
    }
}

/// Sends messages. Those that it has sent can still be received after it is dropped.
pub struct Sender {
    writer: Writer,
    bell: Bell,
    /// Whether it has sent anything since the last flush.
    has_news: bool,
}

impl Sender {
    /// Has `fill` write a message of this length, and returns whether there was room. It wakes nobody: see [`flush`](Self::flush).
    pub fn try_send(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> io::Result<bool> {
        self.writer.push(length, fill).inspect(|sent| self.has_news |= sent)
    }

    /// Like [`try_send`](Self::try_send), but waits for room.
    pub fn poll_send(
        &mut self,
        context: &mut Context<'_>,
        length: usize,
        mut fill: impl FnMut(&mut [u8]),
    ) -> Poll<io::Result<()>> {
        while !self.try_send(length, &mut fill)? {
            self.flush();
            self.bell.announce(Word::WaitsForRoom);
            if self.try_send(length, &mut fill)? {
                break;
            } else if self.bell.is_closed {
                return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
            }
            ready!(self.bell.poll(context));
        }
        Poll::Ready(Ok(()))
    }

    /// Wakes the receiver, if it waits.
    pub fn flush(&mut self) {
        if std::mem::take(&mut self.has_news) {
            self.bell.ring(Word::WaitsForData);
        }
    }

    /// Like [`flush`](Self::flush), for messages that can wait. A [patient](Patience) receiver takes them when it next looks.
    pub fn flush_unless_patient(&mut self) {
        fence(SeqCst);
        if !self.peer_patience().is_set() {
            self.flush();
        }
    }

    /// What the receiver says of its patience.
    pub fn peer_patience(&self) -> PeerPatience {
        PeerPatience(self.bell.peer.clone())
    }

    /// Ready once the receiver is gone. Poll it only while no [`poll_send`](Self::poll_send) waits.
    pub fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        while !self.bell.is_closed {
            ready!(self.bell.poll(context));
        }
        Poll::Ready(())
    }
}

/// Says whether a receiver will look for messages that can wait, so that they need not wake it.
pub struct Patience(OwnWords);

impl Patience {
    /// One that ends its patience must then look, as a message may have come just before.
    pub fn set(&self, is_patient: bool) {
        self.0.store(Word::IsPatient, is_patient.into());
        fence(SeqCst);
    }
}

/// The sender's view of a [`Patience`].
pub struct PeerPatience(PeerRegion);

impl PeerPatience {
    /// Whether the receiver is patient.
    pub fn is_set(&self) -> bool {
        self.0.load(Word::IsPatient) == 1
    }
}

/// Receives messages.
pub struct Receiver {
    reader: Reader,
    bell: Bell,
    /// What it has taken since it last let other tasks run.
    taken: usize,
}

impl Receiver {
    /// Whether the next poll only lets other tasks run, and does not look for a message.
    pub fn is_yielding(&self) -> bool {
        self.taken >= TURN_BYTES
    }

    /// It is not patient until this says so.
    pub fn patience(&self) -> Patience {
        Patience(self.bell.own.clone())
    }

    /// The next message, if one is there. Any task that waits in [`poll_recv`](Self::poll_recv) goes on waiting.
    pub fn try_recv(&mut self) -> io::Result<Option<Bytes>> {
        Ok(self.reader.pop()?.inspect(|_| self.bell.ring(Word::WaitsForRoom)))
    }

    /// The next message, or `None` after the last of a sender that is gone.
    pub fn poll_recv(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<Bytes>>> {
        let (taken, mut is_announced) = (std::mem::take(&mut self.taken), false);
        if taken >= TURN_BYTES {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        loop {
            if let Some(message) = self.try_recv()? {
                self.taken = taken + message.len() + MESSAGE_BYTES;
                return Poll::Ready(Ok(Some(message)));
            } else if self.bell.is_closed {
                return Poll::Ready(Ok(None));
            } else if is_announced {
                ready!(self.bell.poll(context));
            } else {
                self.bell.announce(Word::WaitsForData);
            }
            is_announced = !is_announced;
        }
    }
}
