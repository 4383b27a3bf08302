//! Subscriptions that advance only as fast as their reader.

use std::{
    collections::{HashSet, VecDeque},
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
    earliest,
};

use crate::{
    Error, FeedTies,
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
/// How often a stream that is missing is looked for: little of any retention time, and next to no work.
const LOOK_AGAIN: Duration = Duration::from_millis(500);
/// Names that the receiver does not know cost time and memory too. No mesh has so many streams in its life, or so long a name.
const MAX_STREAMS: usize = 256;
const MAX_NAME_BYTES: usize = 256;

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
    /// At the position after an event. Unlike `At`, it fails if the stream has since used lower numbers again.
    After {
        /// The deployment that the position belongs to.
        deployment: DeploymentId,
        /// The first number that has not been seen.
        next: Seq,
        /// The feed's [`history`](Feed::history) after that event.
        history: u64,
    },
    /// At the oldest batch that has not expired.
    Oldest,
    /// At the next batch to be committed.
    Now,
}

/// How a feed reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedOptions {
    /// Whether a stream that the receiver does not take is silent until it does.
    pub wait_for_missing: bool,
    /// Whether it skips, with a gap, batches that have outlived the topology's `retention_s`.
    // It is current sooner after a long outage. Off by default, as it gives up batches that the log still keeps. Turn it on
    // where only recent commands matter. See journal/complete-or-timely.md.
    pub timely: bool,
    /// Whether it leaves out gaps that are [`Unvouched`](crate::GapCause::Unvouched), for a reader that would misread them.
    pub omit_unvouched: bool,
    /// For how long its reader has had its positions. One with no history is refused if it follows a younger batch.
    pub waited: Duration,
}

/// One event of one stream.
#[derive(Clone, Debug)]
pub struct Event {
    /// The stream's name.
    pub stream: Arc<str>,
    /// What happened. A batch's age is as of when the feed returned it.
    pub delivery: Delivery,
}

/// The events of some streams, each in order. One that is not read holds 64 batches of each
/// stream at most, and holds up nothing else. States go ahead of what is unread. Dropping it unsubscribes.
///
/// A stream that a topology takes away is silent until it is back. The feed ends only with its last stream.
pub struct Feed {
    node: Handle,
    deployment: DeploymentId,
    streams: Vec<Stream>,
    queue: Queue,
    /// When the last two events that were read had arrived.
    arrivals: [Time; 2],
    wakeful_until: Time,
    /// Wakes the reader at this time, since a lane that is stuck will not.
    alarm: Option<(Time, Delay)>,
    /// Whether it goes on with no stream at all.
    waits: bool,
    timely: bool,
    omit_unvouched: bool,
    /// When to look for the streams that the receiver does not take.
    look_again: Option<Time>,
    missing: Vec<Arc<str>>,
    history: u64,
    /// For each batch and gap that is lent: its stream, and the position after it.
    lent: VecDeque<(usize, Seq)>,
}

struct Stream {
    name: Arc<str>,
    from: api::Start,
    subscription: Option<(StreamId, Subscription)>,
    /// Whether the reader has unsubscribed from it.
    left: bool,
    /// Batches read since credit last went back.
    read: u32,
    /// Batches read since the reader last waited.
    run: u32,
    /// The first number that the last reader has not had, or 0 before the beginning.
    reached: Seq,
}

impl Feed {
    /// Subscribes to streams of a running receiver, by name. One that the receiver does not take is an error,
    /// unless it starts at a position and another is taken.
    pub fn new<'a>(node: &Handle, starts: impl IntoIterator<Item = (&'a str, Start)>) -> Result<Self, Error> {
        Self::open(node, starts, FeedOptions::default())
    }

    /// Like [`new`](Self::new), with options.
    pub fn open<'a>(
        node: &Handle,
        starts: impl IntoIterator<Item = (&'a str, Start)>,
        FeedOptions { wait_for_missing: waits, timely, omit_unvouched, waited }: FeedOptions,
    ) -> Result<Self, Error> {
        let mesh = node.mesh();
        let starts = Vec::from_iter(starts);
        check(&mesh, node.node(), &starts, waits)?;
        let mut feed = Self {
            node: node.clone(),
            deployment: mesh.deployment,
            streams: Vec::new(),
            queue: Queue::default(),
            arrivals: [Time(0), now()],
            wakeful_until: Time(0),
            alarm: None,
            waits,
            timely,
            omit_unvouched,
            look_again: None,
            missing: Vec::new(),
            history: 0,
            lent: VecDeque::new(),
        };
        for (name, start) in starts {
            let from = match start.within(mesh.deployment)? {
                api::Start::At(next) => api::Start::AtSince(next, waited),
                other => other,
            };
            feed.queue.add_stream(now());
            feed.streams.push(Stream {
                name: name.into(),
                from,
                subscription: None,
                left: false,
                read: 0,
                run: 0,
                reached: 0,
            });
            match taken(&mesh, node.node(), name) {
                Some(id) => feed.subscribe(feed.streams.len() - 1, id)?,
                None => feed.miss(feed.streams.len() - 1),
            }
        }
        Ok(feed)
    }

    /// Fails as [`open`](Self::open) would with this `wait_for_missing`, and subscribes to nothing.
    pub fn check(node: &Handle, starts: &[(&str, Start)], wait_for_missing: bool) -> Result<(), Error> {
        check(&node.mesh(), node.node(), starts, wait_for_missing)
    }

    fn subscribe(&mut self, index: usize, id: StreamId) -> Result<(), Error> {
        let (stream, inlet) = (&mut self.streams[index], Inlet::new(&self.queue, index));
        let omits = self.omit_unvouched;
        let on_answer = move |answer, as_of| {
            let answer = match answer {
                // The history that came for it goes too.
                api::Answer::Delivery(Delivery::Gap { cause: api::GapCause::Unvouched, .. }) if omits => {
                    api::Answer::History(0)
                }
                answer => answer,
            };
            inlet.push(answer, as_of);
            0
        };
        let from = self.queue.resume(index).unwrap_or(stream.from);
        let subscription =
            self.node.subscribe(id, from, CREDIT, self.timely, on_answer).map_err(|_| Error::Interrupted)?;
        (stream.subscription, stream.read) = (Some((id, subscription)), 0);
        stream.reach(stream.reached);
        Ok(())
    }

    /// Takes note that the receiver does not take a stream.
    fn miss(&mut self, index: usize) {
        self.streams[index].subscription = None;
        self.queue.silence(index);
        if !self.missing.contains(&self.streams[index].name) {
            self.missing.push(Arc::clone(&self.streams[index].name));
        }
        self.look_again = Some(now());
    }

    fn has_nothing_to_read(&self) -> bool {
        !self.waits && self.streams.iter().all(|stream| stream.subscription.is_none())
    }

    /// Lets a topology take one stream away, and bring it back, with the others left alone.
    fn follow_topology(&mut self) -> Result<(), Error> {
        let (me, closed) = (self.node.node(), self.queue.take_closed());
        for index in closed {
            let Some((id, _)) = self.streams[index].subscription else { continue };
            // If the stream is still there, the node has stopped, or has restarted its work.
            if taken(&self.node.mesh(), me, &self.streams[index].name) == Some(id) {
                return Err(Error::Interrupted);
            }
            self.miss(index);
        }
        if self.look_again.take_if(|due| *due <= now()).is_none() {
            return Ok(());
        }
        let mesh = self.node.mesh();
        for index in 0..self.streams.len() {
            if let Stream { subscription: None, left: false, name, .. } = &self.streams[index] {
                match taken(&mesh, me, name) {
                    Some(id) => self.subscribe(index, id)?,
                    None => self.look_again = Some(now() + LOOK_AGAIN),
                }
            }
        }
        if self.has_nothing_to_read() { Err(Error::Interrupted) } else { Ok(()) }
    }

    /// Subscribes again to the streams whose batches have been recalled.
    fn renew(&mut self) -> Result<(), Error> {
        while let Some(index) = self.queue.recalled() {
            match self.streams[index].subscription {
                Some((id, _)) => self.subscribe(index, id)?,
                None => self.queue.silence(index),
            }
        }
        Ok(())
    }

    /// Whether it has ended because a batch that is [lent](Self::poll_lend) must no longer be handed on. The last reader
    /// should drop what it holds, and subscribe again here.
    pub fn is_recalled(&self) -> bool {
        self.queue.has_recalled_lent()
    }

    /// Ends the feed. Its receiver's receipts wait for its reader until the result is dropped.
    pub fn hold_place(&mut self) -> impl Send + use<> {
        self.queue.interrupt();
        Vec::from_iter(self.streams.iter_mut().filter_map(|stream| stream.subscription.take()))
    }

    /// Unsubscribes from one stream, which falls silent. What has come is still handed out.
    pub fn leave(&mut self, name: &str) {
        if let Some(index) = self.streams.iter().position(|stream| *stream.name == *name) {
            let stream = &mut self.streams[index];
            // The reader has that stream from elsewhere, so it must not be ended for the lack of others.
            (stream.subscription, stream.left, self.waits) = (None, true, true);
            self.queue.silence(index);
        }
    }

    /// The streams that the receiver has been found not to take since the last call. They are silent until it does.
    pub fn take_missing(&mut self) -> Vec<Arc<str>> {
        std::mem::take(&mut self.missing)
    }

    /// The deployment, which belongs in every saved position.
    pub fn deployment(&self) -> DeploymentId {
        self.deployment
    }

    /// The history of the position after the event just returned, if that was a beginning, a batch or a gap. Save it
    /// for [`Start::After`].
    pub fn history(&self) -> u64 {
        self.history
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
        for (stream, next) in self.lent.drain(..read.min(self.lent.len())) {
            self.streams[stream].reach(next);
        }
    }

    /// Whether a publisher waits for receipts, which need to hear of each batch as it is read. A change wakes a reader that waits.
    pub fn is_awaited(&self) -> bool {
        self.queue.is_awaited()
    }

    /// Each stream that has begun, and the first number that the last reader has not had of it.
    pub fn reached(&self) -> impl Iterator<Item = (&str, Seq)> {
        self.streams.iter().filter(|stream| stream.reached > 0).map(|stream| (&*stream.name, stream.reached))
    }

    /// Each stream, in the order of the starts, and until when on [`now`]'s clock its source counts as heard.
    /// One who passes states on must pass these on too. A renewal wakes a reader that waits.
    pub fn leases(&self) -> impl Iterator<Item = (&str, Time)> {
        self.streams.iter().enumerate().map(|(index, stream)| (&*stream.name, self.queue.lease(index)))
    }

    /// Its streams' ties, by which one who holds batches back works their ages out again. While any are lent, a new tie
    /// wakes a reader that waits.
    pub fn ties(&self) -> FeedTies {
        FeedTies::new(
            self.queue.clone(),
            self.streams.iter().map(|stream| Arc::clone(&stream.name)).collect(),
        )
    }

    /// The stamp of one of its batches, [corrected](rankcast_wire::Slips::correct) for that stream's slips.
    pub fn stamp(&self, stream: &str, header: &rankcast_wire::FlightHeader) -> Time {
        let index = self.streams.iter().position(|it| *it.name == *stream);
        index.map_or(header.accepted, |index| self.queue.stamp(index, header))
    }

    /// Ready when a lease may have ended, the reader have fallen behind, or a missing stream be back.
    fn poll_alarm(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Some(due) = earliest([self.queue.deadline(), self.look_again]) else { return Poll::Pending };
        // Renewals leave it set, so it rings early once in a few seconds.
        self.alarm.take_if(|(at, _)| *at > due);
        let (_, delay) = self.alarm.get_or_insert_with(|| (due, Delay::new(due.since(now()))));
        Pin::new(delay).poll(context).map(|()| self.alarm = None)
    }

    fn poll(&mut self, take: Take, context: &mut Context<'_>) -> Poll<Result<Event, Error>> {
        let Entry { stream, delivery, arrived, history, .. } = loop {
            if self.follow_topology().is_err() || take != Take::Notices && self.renew().is_err() {
                self.queue.interrupt();
            }
            match self.queue.poll_pop(take, now(), context) {
                Poll::Ready(entry) => break entry?,
                Poll::Pending => ready!(self.poll_alarm(context)),
            }
        };
        (self.arrivals, self.history) = ([self.arrivals[1], arrived], history);
        let after = match &delivery {
            Delivery::Begin(next) => {
                self.streams[stream].reach(*next);
                None
            }
            Delivery::Batch { batch, .. } => Some(batch.seq() + 1),
            Delivery::Gap { seqs, .. } => Some(seqs.end),
            Delivery::State(_) => None,
        };
        match after {
            Some(next) if take == Take::Lend => self.lent.push_back((stream, next)),
            Some(next) => self.streams[stream].reach(next),
            None => {}
        }
        let stream = &mut self.streams[stream];
        if let Delivery::Batch { .. } = delivery {
            (stream.read, stream.run) = (stream.read + 1, stream.run.saturating_add(1));
            if stream.read == CREDIT_STEP {
                let read = std::mem::take(&mut stream.read);
                stream.subscription.iter().for_each(|(_, subscription)| subscription.credit(read));
            }
        }
        Poll::Ready(Ok(Event { stream: Arc::clone(&stream.name), delivery }))
    }
}

impl Stream {
    fn reach(&mut self, next: Seq) {
        self.reached = next;
        self.subscription.iter().for_each(|(_, subscription)| subscription.has_read(next));
    }
}

impl Start {
    fn within(self, ours: DeploymentId) -> Result<api::Start, Error> {
        match self {
            Self::At { deployment, .. } | Self::After { deployment, .. } if deployment != ours => {
                Err(Error::Refused(format!(
                    "the position is from deployment {deployment}, and this receiver is in {ours}; \
                 use a receiver of that deployment, or start at oldest or now"
                )))
            }
            Self::At { next: 0, .. } | Self::After { next: 0, .. } => {
                Err(Error::Refused("a position's number is 1 or more".into()))
            }
            Self::At { next, .. } | Self::After { next, history: 0, .. } => Ok(api::Start::At(next)),
            Self::After { next, history, .. } => Ok(api::Start::After { next, history }),
            Self::Oldest => Ok(api::Start::Oldest),
            Self::Now => Ok(api::Start::Now),
        }
    }
}

/// The stream of this name, if `node` takes it.
fn taken(mesh: &Mesh, node: NodeId, name: &str) -> Option<StreamId> {
    mesh.stream_named(name).filter(|&stream| mesh.carries(node, stream))
}

fn check(mesh: &Mesh, me: NodeId, starts: &[(&str, Start)], waits: bool) -> Result<(), Error> {
    let refuse = |reason| Err(Error::Refused(reason));
    if mesh.nodes.get(&me).is_none_or(|node| node.role != Role::Receiver) {
        return refuse(format!("{} is not a receiver; subscribe at one that is", mesh.node_name(me)));
    } else if starts.len() > MAX_STREAMS {
        return refuse(format!("a subscription has {MAX_STREAMS} streams at most"));
    }
    let (mut names, is_missing) = (HashSet::new(), |name| !waits && taken(mesh, me, name).is_none());
    for &(name, start) in starts {
        if name.len() > MAX_NAME_BYTES {
            return refuse(format!("a stream's name has {MAX_NAME_BYTES} bytes at most"));
        } else if !names.insert(name.to_lowercase()) {
            return refuse(format!("stream {name} has two starts; give it one"));
        }
        start.within(mesh.deployment)?;
        if is_missing(name) && matches!(start, Start::Oldest | Start::Now) {
            return Err(not_taken(mesh, me, name));
        }
    }
    match starts.first() {
        None => refuse("give at least one stream, and where to start in it".into()),
        Some((first, _)) if starts.iter().all(|(name, _)| is_missing(name)) => {
            Err(not_taken(mesh, me, first))
        }
        Some(_) => Ok(()),
    }
}

fn not_taken(mesh: &Mesh, node: NodeId, name: &str) -> Error {
    let taken = mesh.streams.iter().filter(|&(&id, _)| mesh.carries(node, id));
    let names: Vec<_> = taken.map(|(_, stream)| stream.name.as_str()).collect();
    let receiver = mesh.node_name(node);
    Error::Refused(format!("{receiver} takes no stream named {name:?}; it takes {}", names.join(", ")))
}
