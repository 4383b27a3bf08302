//! How the rest of a process talks to its running node.

use std::{
    net::{SocketAddr, TcpListener},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    },
};

use rankcast_topology::{LinkId, Mesh, NodeId, StreamId};
use rankcast_wire::{
    Counters, Lane, LinkHealth, Seq, Time,
    api::{Answer, Request, Start, Ticket},
};

use crate::{
    Error,
    consumers::Consumers,
    mailbox::{Class, Mail},
    net::listen_ahead,
    now,
    shared::{Shared, lock},
};

const MAX_OPEN_CALLS: usize = 65_536;

/// Why a request was not passed on. It has had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// The node has no such lane.
    #[error("this node does not carry that stream")]
    NoLane,
    /// Too many requests are unanswered.
    #[error("this node has too many unanswered requests; try again shortly")]
    Busy,
    /// The node has stopped.
    #[error("this node has stopped")]
    Stopped,
}

/// A running node, from any thread or task. Clones are cheap, and no method waits for a lane.
///
/// Callbacks run on the lane's own thread, so they must be quick, such as a send on a channel. They
/// may use the handle. A callback is dropped after its last answer. When its lane or the node
/// stops first, it is dropped without one, and a publish may or may not have been committed.
#[derive(Clone)]
pub struct Handle {
    shared: Arc<Shared>,
}

/// Whoever waits for a ticket's answers.
pub(crate) struct Caller {
    pub(crate) callback: Callback,
    _open: Arc<()>,
}

pub(crate) enum Callback {
    Once(Box<dyn FnOnce(Answer) + Send>),
    Subscriber(Box<dyn FnMut(Answer, Time) -> u32 + Send>),
}

impl Caller {
    /// Gives the last answer.
    pub(crate) fn finish(self, answer: Answer) {
        match self.callback {
            Callback::Once(callback) => callback(answer),
            Callback::Subscriber(mut callback) => _ = callback(answer, now()),
        }
    }
}

impl Handle {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self { shared }
    }

    /// Writes a line to the node's log, without waiting for whoever reads that.
    pub fn log(&self, kind: &'static str, text: String) {
        self.shared.events.log(kind, text);
    }

    /// Raises an alarm whose cause lasts until the node restarts.
    pub fn alarm(&self, kind: &'static str, detail: String) {
        self.shared.alarm(kind, detail.clone(), detail, |_| true);
    }

    /// Listens on a TCP port for some `purpose`. If the machine lacks the address, that raises an alarm, and the port
    /// works once it has come.
    pub fn listen(&self, address: SocketAddr, purpose: &str) -> Result<TcpListener, Error> {
        let failed = || Error::listen(address, purpose.into());
        match TcpListener::bind(address).map_err(failed()) {
            Err(error) if error.is_missing_address() => {
                let mut any_port = address;
                any_port.set_port(0);
                let lasts = move |_: &_| TcpListener::bind(any_port).is_err();
                self.shared.alarm("cannot_listen", address, error.to_string(), lasts);
                listen_ahead(address).map_err(failed())
            }
            bound => bound,
        }
    }

    /// Sends a request that has one answer. Requests from one thread reach a lane in order.
    pub fn request(
        &self,
        lane: Lane,
        request: impl FnOnce(Ticket) -> Request,
        on_answer: impl FnOnce(Answer) + Send + 'static,
    ) -> Result<(), Unavailable> {
        let ticket = self.shared.ticket();
        self.call(lane, ticket, request(ticket), Callback::Once(Box::new(on_answer)))
    }

    /// Starts a subscription that may be handed `credit` batches. It lasts until it is dropped or
    /// gets [`Answer::Failed`]. The callback returns how many more batches it allows, so one that
    /// uses each batch at once returns 1 for it. One that queues them returns 0, and their
    /// consumer calls [`Subscription::credit`]. With each answer comes the time at which its age held.
    pub fn subscribe(
        &self,
        stream: StreamId,
        from: Start,
        credit: u32,
        timely: bool,
        on_answer: impl FnMut(Answer, Time) -> u32 + Send + 'static,
    ) -> Result<Subscription, Unavailable> {
        let (lane, ticket) = (Lane::Stream(stream), self.shared.ticket());
        let callback = Callback::Subscriber(Box::new(on_answer));
        let (unsent, read) = Default::default();
        let subscription = Subscription { shared: self.shared.clone(), lane, ticket, unsent, read };
        subscription.post_read(Some(0));
        self.call(lane, ticket, Request::Subscribe { ticket, from, credit, timely }, callback)?;
        Ok(subscription)
    }

    /// The node's named consumers.
    pub fn consumers(&self) -> Consumers {
        Consumers::new(self.shared.clone())
    }

    /// The node's folder.
    pub fn folder(&self) -> &std::path::Path {
        &self.shared.folder
    }

    /// The node's id.
    pub fn node(&self) -> NodeId {
        self.shared.node
    }

    /// The topology in force.
    pub fn mesh(&self) -> Mesh {
        lock(&self.shared.view).mesh.clone()
    }

    /// On a source: the clock that it stamps batches by. It is the writer's own once that has answered any request.
    pub fn stream_clock(&self) -> rankcast_wire::StreamClock {
        *lock(&self.shared.stream_clock)
    }

    /// The totals of all lanes and links.
    pub fn counters(&self) -> Counters {
        self.shared.totals()
    }

    /// Each link, whether it is up, and its health, as of at most a quarter of a second ago.
    pub fn links(&self) -> Vec<(LinkId, bool, LinkHealth)> {
        lock(&self.shared.view).links.clone()
    }

    fn call(
        &self,
        lane: Lane,
        ticket: Ticket,
        request: Request,
        callback: Callback,
    ) -> Result<(), Unavailable> {
        if self.shared.is_stopped() {
            return Err(Unavailable::Stopped);
        }
        let runs = match lane {
            Lane::Mesh => true,
            Lane::Audit => self.shared.placement.audit.is_some(),
            Lane::Stream(stream) => lock(&self.shared.view).mesh.carries(self.shared.node, stream),
        };
        if !runs {
            return Err(Unavailable::NoLane);
        }
        let bytes = match &request {
            Request::Publish { publish, .. } => publish.payload.len(),
            Request::Apply { topology, .. } => topology.len(),
            Request::Why { receiver, .. } => receiver.len(),
            _ => 0,
        };
        let mail = Mail::Call(lane, ticket, request, Caller { callback, _open: self.shared.calls.clone() });
        let room = Arc::strong_count(&self.shared.calls) <= MAX_OPEN_CALLS;
        if room && self.shared.mailbox(lane).offer(mail, Class::Calls, bytes) {
            Ok(())
        } else {
            Err(Unavailable::Busy)
        }
    }
}

/// A subscription. Dropping it unsubscribes.
pub struct Subscription {
    shared: Arc<Shared>,
    lane: Lane,
    ticket: Ticket,
    /// Credit gathers here until the lane takes it, so at most one mail is on its way.
    unsent: Arc<AtomicU32>,
    /// The reader's progress gathers here in the same way.
    read: Arc<AtomicU64>,
}

impl Subscription {
    /// Says that the application has had all below `next`. The receiver's receipts wait for this.
    pub fn has_read(&self, next: Seq) {
        if self.read.swap(next, SeqCst) == 0 {
            self.shared.mailbox(self.lane).post(Mail::Read(self.lane, self.ticket, self.read.clone()));
        }
    }

    fn post_read(&self, next: Option<Seq>) {
        let read = rankcast_protocol::Input::Request(Request::Read { ticket: self.ticket, next });
        self.shared.mailbox(self.lane).post(Mail::Input(self.lane, read));
    }

    /// Allows it more batches.
    pub fn credit(&self, batches: u32) {
        if batches > 0 && self.unsent.update(SeqCst, SeqCst, |unsent| unsent.saturating_add(batches)) == 0 {
            self.shared.mailbox(self.lane).post(Mail::Credit(self.lane, self.ticket, self.unsent.clone()));
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.shared.mailbox(self.lane).post(Mail::Unsubscribe(self.lane, self.ticket));
        self.post_read(None);
    }
}
