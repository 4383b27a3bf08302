//! A connection that fails when nothing comes. HTTP/2's own check counts only whole frames and answers to pings,
//! which on a slow line can each take many seconds.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

/// The quiet is counted in ticks, so that a stop of this process, which sends no pings either, counts as one.
const TICK: Duration = Duration::from_millis(100);
/// The first tick comes after this part of the limit. A sound node is heard from before, so an idle client seldom wakes.
const FIRST_TICK: u32 = 3;

/// Fails a wait for the node that has gone on for too long.
pub(crate) struct Watch {
    tick: Pin<Box<Sleep>>,
    /// How long the quiet will have lasted by then.
    quiet: Duration,
    limit: Duration,
}

impl Watch {
    pub(crate) fn new(limit: Duration) -> Self {
        Self { tick: Box::pin(sleep(limit / FIRST_TICK)), quiet: limit / FIRST_TICK, limit }
    }

    /// Takes note that the quiet has lasted at least this long, though nobody was waiting to count it.
    pub(crate) fn raise(&mut self, quiet: Duration) {
        self.quiet = self.quiet.max(quiet);
    }

    /// Passes on the result of a poll for something from the node.
    pub(crate) fn check<T>(
        &mut self,
        read: Poll<io::Result<T>>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<T>> {
        if read.is_ready() {
            self.quiet = self.limit / FIRST_TICK;
            self.tick.as_mut().reset(Instant::now() + self.quiet);
            return read;
        }
        ready!(self.tick.as_mut().poll(context));
        while self.quiet < self.limit {
            self.quiet += TICK;
            self.tick.as_mut().reset(Instant::now() + TICK);
            ready!(self.tick.as_mut().poll(context));
        }
        let problem = format!("nothing came from it for {} s", self.limit.as_secs_f64());
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, problem)))
    }
}

pub(crate) struct Watched<S> {
    stream: S,
    watch: Watch,
}

impl<S> Watched<S> {
    pub(crate) fn new(stream: S, limit: Duration) -> Self {
        Self { stream, watch: Watch::new(limit) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.watch.check(read, context)
    }
}

/// It has no vectored writes. Those use `writev`, whose SIGPIPE would kill a C program, whereas plain ones pass `MSG_NOSIGNAL`.
impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
