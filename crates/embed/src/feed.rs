//! Subscriptions that advance only as fast as their reader.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    thread,
    time::Duration,
};

use futures_timer::Delay;
use rankcast_node::{Handle, Subscription, now};
use rankcast_topology::{DeploymentId, Mesh, NodeId, Role, StreamId};
use rankcast_wire::{
    Seq, Time,
    api::{self, Delivery},
};

use crate::{
    Error,
    queue::{Entry, Inlet, Queue, Take},
};

/// The most batches of one stream that wait for the reader.
const CREDIT: u32 = 64;
/// Credit goes back in steps, since each one wakes the lane.
const CREDIT_STEP: u32 = 16;
/// While events come closer together than `BURST`, a blocking reader collects them once a `NAP`. Waking
/// it for each costs as much as decoding the batch.
const BURST: Duration = Duration::from_micros(500);
const NAP: Duration = Duration::from_millis(1);
/// A stream that spent its credit on one nap is held back by naps, so the reader takes none for this long.
const WAKEFUL: Duration = Duration::from_millis(20);

/// Where to start in a stream. There is no default.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At a saved position.
    At {
        /// The deployment that the position belongs to.
        deployment: DeploymentId,
        /// The first number that has not been seen.
        next: Seq,
    },
    /// At the oldest batch that has not expired.
    Oldest,
    /// At the next batch to be committed.
    Now,
}

/// One event of one stream.
#[derive(Clone, Debug)]
pub struct Event {
    /// The stream's name.
    pub stream: Arc<str>,
    /// What happened. A batch's age counts its wait in the feed.
    pub delivery: Delivery,
}

/// The events of some streams, each in order. One that is not read holds 64 batches of each
/// stream at most, and holds up nothing else. States go ahead of what is unread. Dropping it unsubscribes.
pub struct Feed {
    deployment: DeploymentId,
    streams: Vec<Stream>,
    queue: Queue,
    /// When the last two events that were read had arrived.
    arrivals: [Time; 2],
    wakeful_until: Time,
    /// Wakes the reader at this time, since a lane that is stuck will not.
    alarm: Option<(Time, Delay)>,
}

struct Stream {
    name: Arc<str>,
    subscription: Subscription,
    /// Batches read since credit last went back.
    read: u32,
    /// Batches read since the reader last waited.
    run: u32,
}

impl Feed {
    /// Subscribes to streams of a running receiver, by name.
    pub fn new<'a>(node: &Handle, starts: impl IntoIterator<Item = (&'a str, Start)>) -> Result<Self, Error> {
        let mesh = node.mesh();
        let mut feed = Self {
            deployment: mesh.deployment,
            streams: Vec::new(),
            queue: Queue::default(),
            arrivals: [Time(0), now()],
            wakeful_until: Time(0),
            alarm: None,
        };
        for (name, start) in starts {
            if feed.streams.iter().any(|stream| *stream.name == *name) {
                return Err(Error::Refused(format!("stream {name} has two starts; give it one")));
            }
            let from = start.within(mesh.deployment)?;
            let stream = taken(&mesh, node.node(), name)?;
            let inlet = Inlet::new(&feed.queue);
            let on_answer = move |answer, as_of| {
                inlet.push(answer, as_of);
                0
            };
            let subscription =
                node.subscribe(stream, from, CREDIT, on_answer).map_err(|_| Error::Interrupted)?;
            feed.streams.push(Stream { name: name.into(), subscription, read: 0, run: 0 });
        }
        if feed.streams.is_empty() {
            return Err(Error::Refused("give at least one stream, and where to start in it".into()));
        }
        Ok(feed)
    }

    /// The deployment, which belongs in every saved position.
    pub fn deployment(&self) -> DeploymentId {
        self.deployment
    }

    /// Blocks until the next event. After an error there are no more. In a burst, an event may wait
    /// a millisecond for those behind it.
    pub fn recv(&mut self) -> Result<Event, Error> {
        if self.queue.is_empty() {
            let longest = self.streams.iter_mut().map(|stream| std::mem::take(&mut stream.run)).max();
            if longest >= Some(CREDIT - CREDIT_STEP) {
                self.wakeful_until = now() + WAKEFUL;
            }
            if now().since(self.arrivals[0]) < BURST && now() >= self.wakeful_until {
                thread::sleep(NAP);
            }
        }
        pollster::block_on(poll_fn(|context| self.poll_recv(context)))
    }

    /// The asynchronous form of [`recv`](Self::recv), for use with [`poll_fn`].
    pub fn poll_recv(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, Error>> {
        self.poll(Take::Read, context)
    }

    /// Like [`poll_recv`](Self::poll_recv), but it leaves batches and gaps where they are. So a reader
    /// that is busy can still learn of a silence.
    pub fn poll_notice(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, Error>> {
        self.poll(Take::Notices, context)
    }

    /// Like [`poll_recv`](Self::poll_recv), for one who passes events on through another queue. A batch or
    /// a gap counts as unread until it is [confirmed](Self::confirm), so states tell how the last reader stands.
    pub fn poll_lend(&mut self, context: &mut Context<'_>) -> Poll<Result<Event, Error>> {
        self.poll(Take::Lend, context)
    }

    /// The last reader has by now read so many more batches and gaps.
    pub fn confirm(&mut self, read: usize) {
        self.queue.confirm(read, now());
    }

    /// Each stream, in the order of the starts, and until when on [`now`]'s clock its source counts as heard.
    /// One who passes states on must pass these on too. A renewal wakes a reader that waits.
    pub fn leases(&self) -> impl Iterator<Item = (&str, Time)> {
        self.streams.iter().enumerate().map(|(index, stream)| (&*stream.name, self.queue.lease(index)))
    }

    /// Ready when a lease may have ended.
    fn poll_alarm(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(due) = self.queue.deadline() else { return Poll::Pending };
        // Renewals leave it set, so it rings early once in a few seconds.
        self.alarm.take_if(|(at, _)| *at > due);
        let (_, delay) = self.alarm.get_or_insert_with(|| (due, Delay::new(due.since(now()))));
        Pin::new(delay).poll(context).map(|()| self.alarm = None)
    }

    fn poll(&mut self, take: Take, context: &mut Context<'_>) -> Poll<Result<Event, Error>> {
        let Entry { stream, mut delivery, arrived } = loop {
            match self.queue.poll_pop(take, now(), context) {
                Poll::Ready(entry) => break entry?,
                Poll::Pending => ready!(self.poll_alarm(context)),
            }
        };
        self.arrivals = [self.arrivals[1], arrived];
        let stream = &mut self.streams[stream];
        if let Delivery::Batch { batch, age, stale } = &mut delivery {
            *age = age.map(|age| age + now().since(arrived));
            let valid_for = batch.info().valid_for_ms.map(|ms| Duration::from_millis(ms.into()));
            *stale |= valid_for.is_some() && *age > valid_for;
            (stream.read, stream.run) = (stream.read + 1, stream.run.saturating_add(1));
            if stream.read == CREDIT_STEP {
                stream.subscription.credit(std::mem::take(&mut stream.read));
            }
        }
        Poll::Ready(Ok(Event { stream: Arc::clone(&stream.name), delivery }))
    }
}

impl Start {
    fn within(self, ours: DeploymentId) -> Result<api::Start, Error> {
        match self {
            Self::At { deployment, .. } if deployment != ours => Err(Error::Refused(format!(
                "the position is from deployment {deployment}, and this receiver is in {ours}; \
                 use a receiver of that deployment, or start at oldest or now"
            ))),
            Self::At { next: 0, .. } => Err(Error::Refused("a position's number is 1 or more".into())),
            Self::At { next, .. } => Ok(api::Start::At(next)),
            Self::Oldest => Ok(api::Start::Oldest),
            Self::Now => Ok(api::Start::Now),
        }
    }
}

/// The stream of this name, if `node` is a receiver that takes it.
fn taken(mesh: &Mesh, node: NodeId, name: &str) -> Result<StreamId, Error> {
    let receiver = mesh.node_name(node);
    if mesh.nodes.get(&node).is_none_or(|node| node.role != Role::Receiver) {
        return Err(Error::Refused(format!("{receiver} is not a receiver; subscribe at one that is")));
    }
    mesh.stream_named(name).filter(|&stream| mesh.carries(node, stream)).ok_or_else(|| {
        let taken = mesh.streams.iter().filter(|&(&id, _)| mesh.carries(node, id));
        let names: Vec<_> = taken.map(|(_, stream)| stream.name.as_str()).collect();
        Error::Refused(format!("{receiver} takes no stream named {name:?}; it takes {}", names.join(", ")))
    })
}
