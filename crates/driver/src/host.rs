//! What a driver needs of the machine that it runs on.

use std::{net::SocketAddr, time::Duration};

use bytes::Bytes;
use rankcast_link::{Link, Terms};
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{Counter, Counters, Entropy, Identity, Lane, LinkHealth, Time};

use crate::{Class, Mail, Read};

/// One worker's clock, sockets, mail, disk and clients. An `O` is an *outlet*: the means of sending on one link.
pub trait Host<O> {
    /// The monotonic clock.
    fn now(&self) -> Time;

    /// The wall clock, in Unix microseconds.
    fn wall(&self) -> u64;

    /// Hears of `count` pieces of work, with so many `bytes` in all. A simulated clock moves on by their cost.
    fn spend(&mut self, _work: Work, _count: usize, _bytes: usize) {}

    /// Adds to one of the node's totals.
    fn count(&mut self, counter: Counter, by: u64);

    /// The totals of the whole node.
    fn totals(&self) -> Counters;

    /// The next batch in one of this worker's sockets, if any waits.
    fn read(&mut self, socket: usize) -> Option<Datagrams>;

    /// The bytes that its sockets are sure to hold of each of so many `streams` that it runs.
    fn socket_room(&self, streams: usize) -> usize;

    /// Sends datagrams of `segment` bytes, which have `waited` out a [`Host::lead`].
    fn send(&mut self, outlet: &O, waited: Duration, batch: &mut [u8], segment: usize);

    /// How long frames should wait before they are sealed, where a link's delay is emulated.
    fn lead(&self, _outlet: &O) -> Duration {
        Duration::ZERO
    }

    /// Sends a datagram that belongs to no link.
    fn send_unlinked(&mut self, route: Route, datagram: &mut [u8]);

    /// This worker's next mail.
    fn next_mail(&mut self) -> Option<Mail<O>>;

    /// Gives a worker mail that must not be dropped.
    fn post(&mut self, worker: usize, mail: Mail<O>);

    /// Posts each worker its `mail` and shows clients the topology, as one step.
    ///
    /// A client that sees it may ask a new lane, and one whose lane ends must see why.
    fn adopt(&mut self, mesh: &Mesh, mail: Vec<(usize, Mail<O>)>);

    /// Gives a worker mail of so many `bytes`, and returns whether its class had room.
    fn offer(&mut self, worker: usize, mail: Mail<O>, class: Class, bytes: usize) -> bool;

    /// Makes a lane.
    fn start_lane(&mut self, identity: &Identity, lane: Lane) -> Started;

    /// Forgets a lane's callers, and keeps its totals.
    fn end_lane(&mut self, lane: Lane);

    /// Sets the clocks in `out`, and has the machine take the input.
    fn handle(&mut self, machine: &mut dyn Machine, input: Input, out: &mut Output);

    /// Carries out all that is left in `out` once frames, messages and notes have gone. Disk results are for this `start`
    /// of the lane. Returns any input that follows at once, as a subscriber's credit does.
    fn act(&mut self, start: u64, out: &mut Output) -> Option<Input>;

    /// For worker 0: builds the link of a slot, unless its port cannot be bound.
    fn open_link(&mut self, slot: LinkId, terms: Terms) -> Option<(Link, O)>;

    /// For worker 0: hears how the links are doing.
    fn report(&mut self, report: Report<'_, O>);
}

/// A link's two addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    /// This node's.
    pub near: SocketAddr,
    /// The neighbour's.
    pub far: SocketAddr,
}

impl Route {
    /// The route of a link.
    pub fn of(terms: &Terms) -> Self {
        Self { near: terms.near, far: terms.far }
    }
}

/// What one read of a socket brings.
pub struct Datagrams {
    /// Where they arrived, and where from.
    pub route: Route,
    /// Their bytes.
    pub read: Read,
    /// The length of each but the last. It is at least 1.
    pub segment: usize,
    /// When they reached the machine.
    pub reached: Time,
}

impl Datagrams {
    /// How many there are.
    pub fn count(&self) -> u64 {
        self.read.bytes.len().div_ceil(self.segment).max(1) as u64
    }
}

/// A lane that has yet to take an input.
pub struct Started {
    /// Its state machine.
    pub machine: Box<dyn Machine>,
    /// Tells this start of the lane from earlier ones, whose disk results may still come.
    pub start: u64,
    /// For its nonces.
    pub entropy: Entropy,
    /// Its first inputs, among which is a tick.
    pub inputs: Vec<Input>,
}

/// What the driver itself spends time on.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Sealing or opening a frame.
    Seal,
    /// Making or taking one of QUIC's datagrams, or a pulse.
    LinkDatagram,
    /// Taking the frames or the message that a lane has made.
    Output,
}

/// News of the links.
pub enum Report<'a, O> {
    /// A link has come up, or gone down.
    State(LinkId, bool),
    /// A handshake failed, for a cause that an operator can mend.
    Refused(LinkId, &'static str),
    /// A link passes small datagrams, and none of this MTU.
    TooNarrow(LinkId, usize),
    /// The links may have changed.
    Rewired {
        /// Each slot that is open now.
        open: Vec<(LinkId, &'a O)>,
        /// Where else to listen, to tell removed sources so.
        unlinked: std::collections::BTreeSet<std::net::SocketAddr>,
        /// What a later run should be given of the present and former links.
        known: Bytes,
    },
    /// A few times a second: each of the topology's links, whether it is up, and its health.
    Beat(&'a [(LinkId, bool, LinkHealth)]),
}
