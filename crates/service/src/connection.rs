//! Clients' connections, which are hung up on when they may hold offers that an answer has ruled out.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc, Mutex, MutexGuard, PoisonError, Weak,
        atomic::{
            AtomicBool, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    task::{Context, Poll},
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
    time::Instant,
};
use tonic::{Request, Status, transport::server::Connected};

use crate::bars::{Bars, Turn};

/// Who is at the other end, as the kernel has it.
#[derive(Clone, Copy)]
pub enum Peer {
    User(u32),
    Address(SocketAddr),
}

/// What all connections have in common. Clones share it.
#[derive(Clone, Default)]
pub struct Connections(Arc<Mutex<Bars>>);

/// One connection, as its calls see it.
#[derive(Clone)]
pub struct Connection {
    pub peer: Peer,
    accepted: Turn,
    all: Connections,
    hung_up: Arc<AtomicBool>,
    /// The bytes that have been read from its socket.
    pub received: Arc<AtomicU64>,
    /// It lasts as long as the socket.
    pub presence: Weak<()>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Connections {
    pub fn accept<S>(&self, stream: S, peer: Peer) -> Accepted<S> {
        let accepted = lock(&self.0).next_turn();
        let (all, present) = (self.clone(), Arc::new(()));
        let connection = Connection {
            peer,
            accepted,
            all,
            hung_up: Arc::default(),
            received: Arc::default(),
            presence: Arc::downgrade(&present),
        };
        Accepted { stream, connection, present, _open: None }
    }

    /// Until when a question about this publisher must wait, so that no new connection is barred for want of memory.
    pub fn full_until(&self, publisher: &str) -> Option<Instant> {
        lock(&self.0).full_until(publisher)
    }

    /// Lets no call that has been made so far open for this publisher, or with `None`, for any.
    pub fn bar(&self, publisher: Option<&str>, asker: &Connection) {
        lock(&self.0).bar(publisher, asker.accepted);
    }

    pub fn finish_takeover(&self, asker: Option<&Connection>) {
        lock(&self.0).finish_takeover(asker.map(|asker| asker.accepted));
    }
}

impl Connection {
    pub fn of<T>(request: &Request<T>) -> Result<Self, Status> {
        request.extensions().get().cloned().ok_or_else(|| Status::internal("the call has no connection"))
    }

    pub fn is_open(&self) -> bool {
        self.presence.strong_count() > 0
    }

    pub fn is(&self, other: &Self) -> bool {
        self.accepted == other.accepted
    }

    /// To be called as a `Publish` call begins. It gives the check for an offer that may have been sent before `opened`.
    pub fn early_offer_check(self) -> impl Fn() -> Result<(), Status> {
        let began = lock(&self.all.0).next_turn();
        move || {
            let bars = lock(&self.all.0);
            if !bars.may_predate_takeover(self.accepted, began) {
                return Ok(());
            }
            // A client would retry on the same connection for ever.
            self.hung_up.store(true, SeqCst);
            Err(Status::unavailable("the offer may be older than the takeover"))
        }
    }

    /// To be called as a `Publish` call begins. It gives the check for when the call has named its publisher.
    pub fn begin_call(self) -> impl FnOnce(&str) -> Result<(), Status> {
        let began = lock(&self.all.0).next_turn();
        move |publisher| {
            let bars = lock(&self.all.0);
            // A client would retry on the same connection for ever.
            self.hung_up.fetch_or(bars.is_connection_barred(publisher, self.accepted), SeqCst);
            if self.hung_up.load(SeqCst) || bars.is_asked_since(publisher, began) {
                return Err(Status::unavailable("the call may be older than an answer about its publisher"));
            }
            Ok(())
        }
    }
}

/// A client's socket, which fails at its next write once it has been hung up on.
pub struct Accepted<S> {
    stream: S,
    connection: Connection,
    present: Arc<()>,
    _open: Option<oneshot::Sender<()>>,
}

impl<S> Accepted<S> {
    pub fn socket(&self) -> &S {
        &self.stream
    }

    /// Puts the socket on this thread's runtime. The receiver resolves when the socket is dropped.
    pub fn register<T>(
        self,
        from_std: fn(S) -> io::Result<T>,
    ) -> io::Result<(Accepted<T>, oneshot::Receiver<()>)> {
        let (open, closed) = oneshot::channel();
        Ok((
            Accepted {
                stream: from_std(self.stream)?,
                connection: self.connection,
                present: self.present,
                _open: Some(open),
            },
            closed,
        ))
    }
}

impl<S> Connected for Accepted<S> {
    type ConnectInfo = Connection;

    fn connect_info(&self) -> Connection {
        self.connection.clone()
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Accepted<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.connection.received.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        read
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Accepted<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.connection.hung_up.load(SeqCst) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_connection_opens_its_call_however_many_other_ids_are_asked_about() {
        let opens_after = |ids| {
            let all = Connections::default();
            let [asker, publisher] = [(); 2].map(|()| all.accept((), Peer::User(0)).connection);
            (0..ids).for_each(|id| all.bar(Some(&format!("other-{id}")), &asker));
            publisher.begin_call()("far").is_ok()
        };
        assert!(opens_after(60));
        assert!(opens_after(100), "questions about others keep a publisher out");
    }

    #[test]
    fn a_call_on_the_askers_connection_is_barred_only_by_questions_about_its_own_id() {
        let all = Connections::default();
        let proxy = all.accept((), Peer::User(0)).connection;
        let [first, second] = [(); 2].map(|()| proxy.clone().begin_call());
        all.bar(Some("asked"), &proxy);
        assert!(first("other").is_ok());
        assert!(second("asked").is_err());
        assert!(proxy.begin_call()("asked").is_ok());
    }

    #[test]
    fn asking_does_not_lift_the_bar_of_an_earlier_question() {
        for id in [Some("asked"), None] {
            let all = Connections::default();
            let askers = [(); 2].map(|()| all.accept((), Peer::User(0)).connection);
            askers.iter().for_each(|asker| all.bar(id, asker));
            assert!(askers.into_iter().all(|asker| asker.begin_call()("asked").is_err()));
        }
    }
}
