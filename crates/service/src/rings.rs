//! Streaming calls from this machine, through shared memory. `rankcast_client`'s module of this name has the other end.
//!
//! A call is the same stream of replies as under gRPC. A lane that has news for a subscription polls that stream itself,
//! so a batch reaches its subscriber's process with no thread between. The lane also takes the client's reports of
//! reading. Only the call's task takes longer requests, or waits for any.

use std::{
    future::poll_fn,
    io,
    os::unix::net::UnixStream,
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker, ready},
};

use futures_util::{
    StreamExt,
    stream::{self, BoxStream},
    task::AtomicWaker,
};
use prost::Message;
use rankcast_node::wakes::borrow_thread;
use rankcast_ring::{Offer, Receiver, Sender};
use tokio::runtime::Handle;
use tonic::{Code, Extensions, Status};

use crate::{
    access::Access,
    calls::{Calls, Requests},
    connection::{Connection, lock},
};

/// So many replies are written at a stretch, which is about a ring of the largest. Then others get the thread.
const TURN_REPLIES: usize = 6;
/// A lane takes so many requests in a row, of so many bytes each. A report of reading is that short.
const ON_LANE: (usize, usize) = (4, 32);

/// Serves a connection's one call. A client that is turned away here is told why when it tries gRPC.
pub async fn serve(
    socket: UnixStream,
    connection: Connection,
    access: &Access,
    calls: &Calls,
) -> anyhow::Result<()> {
    let (offer, mut call) = (Offer::read(socket).await?, Extensions::new());
    call.insert(connection.clone());
    let (who, method) = (access.admit(&call)?, offer.greeting.clone());
    access.require(&who, &method, &call)?;
    anyhow::ensure!(matches!(&*method, "Publish" | "Subscribe" | "Consume"));
    let ((sender, receiver), on_lane) = (offer.accept()?, Arc::default());
    if method == "Publish" {
        Ok(answer(calls.open_publish(&who, connection, requests(receiver, on_lane)).await, sender, None)
            .await?)
    } else {
        let (patience, requests) = (receiver.patience(), requests(receiver, Arc::clone(&on_lane)));
        let opened = calls.open_subscribe(&who, method == "Consume", requests, Some(patience)).await;
        Ok(answer(opened, sender, Some(on_lane)).await?)
    }
}

/// While `on_lane`, it gives a few short ones, and leaves the rest to the task. The waker of that one's last poll still stands.
fn requests<Q: Message + Default>(mut receiver: Receiver, on_lane: Arc<AtomicBool>) -> Requests<Q> {
    let (mut held, mut in_a_row) = (None, 0);
    let next = move |context: &mut Context<'_>| {
        let taken = std::mem::take(&mut in_a_row);
        let bytes = if on_lane.load(Relaxed) {
            let Some(bytes) = held.take().or_else(|| receiver.try_recv().transpose()) else {
                return Poll::Pending;
            };
            if taken == ON_LANE.0 || !bytes.as_ref().is_ok_and(|bytes| bytes.len() <= ON_LANE.1) {
                held = Some(bytes);
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            in_a_row = taken + 1;
            Some(bytes)
        } else {
            match held.take() {
                None => ready!(receiver.poll_recv(context)).transpose(),
                held => held,
            }
        };
        let request = bytes.map(|bytes| Ok(Q::decode(bytes?)?));
        Poll::Ready(
            request.map(|it: io::Result<_>| it.map_err(|cause| Status::invalid_argument(cause.to_string()))),
        )
    };
    stream::poll_fn(next).boxed()
}

/// Sends a call's replies, until it ends or its client has gone. An empty one comes first, and says that it has opened.
async fn answer<R: Message + Default + 'static>(
    opened: Result<BoxStream<'static, Result<R, Status>>, Status>,
    sender: Sender,
    on_lane: Option<Arc<AtomicBool>>,
) -> io::Result<()> {
    let (first, replies) = match opened {
        Ok(replies) => (Ok(R::default()), replies),
        Err(refusal) => (Err(refusal), stream::empty().boxed()),
    };
    let outflow = Arc::new(Mutex::new(Outflow { replies, sender, next: Next::Send(first) }));
    let news = Arc::new(News {
        outflow: Arc::downgrade(&outflow),
        task: AtomicWaker::new(),
        runtime: Handle::current(),
        on_lane,
    });
    let waker = Waker::from(Arc::clone(&news));
    poll_fn(|task| {
        news.task.register(task.waker());
        let mut outflow = lock(&outflow);
        let ended = outflow.poll(&mut Context::from_waker(&waker));
        outflow.sender.flush();
        ended
    })
    .await
}

/// A call's replies on their way into its ring.
struct Outflow<R> {
    replies: BoxStream<'static, Result<R, Status>>,
    sender: Sender,
    next: Next<R>,
}

enum Next<R> {
    Await,
    Send(Result<R, Status>),
    End,
}

impl<R: Message> Outflow<R> {
    /// The task's part. It is ready when the call is over.
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let Next::Send(reply) = &self.next {
            ready!(self.sender.poll_send(context, length(reply), |bytes| encode(reply, bytes)))?;
            self.next = if reply.is_ok() { Next::Await } else { Next::End };
        }
        if let Next::End = self.next {
            Poll::Ready(Ok(()))
        } else if self.send_ready(context) {
            self.sender.poll_closed(context).map(Ok)
        } else {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    }

    /// The part that needs no waiting. It returns whether nothing is left to do until the next wake.
    fn send_ready(&mut self, context: &mut Context<'_>) -> bool {
        for _ in 0..TURN_REPLIES {
            let Next::Await = self.next else { break };
            let Poll::Ready(reply) = self.replies.poll_next_unpin(context) else { return true };
            let mut sends =
                |reply| matches!(self.sender.try_send(length(reply), |bytes| encode(reply, bytes)), Ok(true));
            if !reply.as_ref().is_some_and(|reply| reply.is_ok() && sends(reply)) {
                self.next = reply.map_or(Next::End, Next::Send);
            }
        }
        false
    }
}

fn length(reply: &Result<impl Message, Status>) -> usize {
    1 + reply.as_ref().map_or_else(|end| end.message().len(), Message::encoded_len)
}

fn encode(reply: &Result<impl Message, Status>, bytes: &mut [u8]) {
    bytes[0] = reply.as_ref().map_or_else(Status::code, |_| Code::Ok) as u8;
    match reply {
        Ok(reply) => reply.encode_raw(&mut &mut bytes[1..]),
        Err(end) => bytes[1..].copy_from_slice(end.message().as_bytes()),
    }
}

/// The waker of a call's replies.
struct News<R> {
    outflow: Weak<Mutex<Outflow<R>>>,
    task: AtomicWaker,
    /// The task's, so that the replies may use it on whichever thread they are polled.
    runtime: Handle,
    /// If lanes may poll the replies: whether one is doing so. It changes only under the outflow's lock.
    on_lane: Option<Arc<AtomicBool>>,
}

impl<R: Message + 'static> Wake for News<R> {
    fn wake(self: Arc<Self>) {
        if let Some(on_lane) = &self.on_lane
            && borrow_thread()
            && let Some(outflow) = self.outflow.upgrade()
            && let Ok(mut outflow) = outflow.try_lock()
        {
            let _runtime = self.runtime.enter();
            on_lane.store(true, Relaxed);
            let is_done = outflow.send_ready(&mut Context::from_waker(&Arc::clone(&self).into()));
            on_lane.store(false, Relaxed);
            outflow.sender.flush();
            if is_done {
                return;
            }
        }
        self.task.wake();
    }
}
