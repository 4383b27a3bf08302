//! Streaming calls to a node on this machine, through shared memory. They carry the same messages as gRPC's do.
//!
//! The greeting is the method's name. A request is its protobuf. A reply starts with a gRPC status code: after `OK` comes
//! its protobuf, and after any other the text with which the call ends. The first has no protobuf: it opens the call.

use std::{future::poll_fn, io, path::Path, pin::pin, time::Duration};

use prost::Message;
use rankcast_ring::{PeerPatience, Receiver, Sender};
use tokio::{net::UnixStream, sync::watch, task::AbortHandle};
use tokio_stream::{Stream, StreamExt};
use tonic::{Code, Status};

use crate::{
    Endpoint, Error, clock,
    replies::Replies,
    transport::{RING_SOCKET_FILE, ShortPath},
    watched::Watch,
};

/// A call that the node has accepted, and that has yet to get its first request.
pub(crate) struct RingCall {
    sender: Sender,
    receiver: Receiver,
    watch: Watch,
}

impl RingCall {
    /// Gives `None` unless `node` is a folder whose node takes this call through rings. An older node does not, and nor
    /// does one that has stopped or refuses this user. gRPC then serves, or says why not.
    pub(crate) async fn connect(
        node: &Endpoint,
        method: &str,
        to_notice: Duration,
    ) -> Result<Option<Self>, Error> {
        let Endpoint::Local(folder) = node else { return Ok(None) };
        let (mut watch, mut handshake) = (Watch::new(to_notice), pin!(handshake(folder, method)));
        let rings = poll_fn(|context| watch.check(handshake.as_mut().poll(context).map(Ok), context)).await;
        let rings = rings.map_err(|cause| node.unreachable(cause))?;
        Ok(rings.ok().map(|(sender, receiver)| Self { sender, receiver, watch }))
    }

    pub(crate) fn node_patience(&self) -> PeerPatience {
        self.sender.peer_patience()
    }

    /// Sends `requests` from a task of its own, for as long as the replies are kept, and waits for the call to open.
    /// One that `can_wait` does not wake a patient node, and gets no reply.
    pub(crate) async fn start<Q: Message + 'static, R: Message + Default>(
        self,
        requests: impl Stream<Item = Q> + Send + 'static,
        can_wait: fn(&Q) -> bool,
    ) -> Result<Replies<R>, Status> {
        let Self { mut sender, receiver, watch } = self;
        let (count, asking) = watch::channel(Duration::ZERO);
        let sending = tokio::spawn(async move {
            let (mut requests, mut sent) = (pin!(requests), clock::now());
            while let Some(request) = requests.next().await {
                let (length, fill) =
                    (request.encoded_len(), |mut bytes: &mut [u8]| request.encode_raw(&mut bytes));
                poll_fn(|context| sender.poll_send(context, length, fill)).await?;
                if can_wait(&request) {
                    sender.flush_unless_patient();
                    continue;
                }
                sender.flush();
                let before = std::mem::replace(&mut sent, clock::now());
                count.send_modify(|asking| *asking += sent.saturating_sub(before).min(clock::INTERVAL));
            }
            // A broken call shows in its replies.
            io::Result::Ok(())
        });
        let mut replies = Replies::Ring(RingReplies {
            receiver,
            watch,
            sending: sending.abort_handle(),
            asking,
            answered: Duration::ZERO,
        });
        replies.next().await?;
        Ok(replies)
    }
}

async fn handshake(folder: &Path, method: &str) -> io::Result<(Sender, Receiver)> {
    let socket = UnixStream::connect(&ShortPath::new(&folder.join(RING_SOCKET_FILE))?).await?;
    rankcast_ring::connect(socket.into_std()?, method).await
}

/// A node answers the libraries' calls twice a second at least, so it needs no pings to be found paused.
pub(crate) struct RingReplies {
    receiver: Receiver,
    watch: Watch,
    sending: AbortHandle,
    /// For how long requests have been going out, which they do while the program is busy, but not while it is stopped.
    asking: watch::Receiver<Duration>,
    /// That time, as of the last reply.
    answered: Duration,
}

impl RingReplies {
    /// This is cancel safe.
    pub(crate) async fn message<R: Message + Default>(&mut self) -> Result<Option<R>, Status> {
        let failed = |cause: &dyn std::error::Error| {
            Status::unavailable(format!("the connection to the node failed: {cause}"))
        };
        // A ring that is letting other tasks run has no reply either, though it is not quiet.
        if !self.receiver.is_yielding() {
            self.watch.raise(self.asking.borrow().saturating_sub(self.answered + clock::INTERVAL));
        }
        let reply = poll_fn(|context| self.watch.check(self.receiver.poll_recv(context), context)).await;
        self.answered = *self.asking.borrow();
        let Some(reply) = reply.map_err(|cause| failed(&cause))?.filter(|reply| !reply.is_empty()) else {
            return Ok(None);
        };
        match (Code::from(i32::from(reply[0])), reply.slice(1..)) {
            (Code::Ok, body) => R::decode(body).map(Some).map_err(|cause| failed(&cause)),
            (code, text) => Err(Status::new(code, String::from_utf8_lossy(&text))),
        }
    }
}

impl Drop for RingReplies {
    fn drop(&mut self) {
        self.sending.abort();
    }
}
