//! Where a state machine reads the time and leaves its work.

use bytes::Bytes;
use rankcast_topology::{LinkId, Mesh};
use serde::Serialize;

use crate::{
    Carriage, Counter, Counters, Entropy, Event, Lane, Phase, Time, Topic, api::Reply, disk, encode,
};

/// Something that the runtime or the simulator does for a state machine.
#[derive(Debug)]
pub enum Action {
    /// Sends frames to the same lane of a neighbour. Runs of equal length are cheapest.
    Frames {
        /// The link to send on.
        link: LinkId,
        /// Each at most [`rankcast_topology::Link::max_frame`] long.
        frames: Vec<Bytes>,
    },
    /// Sends a message to a neighbour.
    Message {
        /// The link to send on.
        link: LinkId,
        /// The neighbour's lane.
        lane: Lane,
        /// What it is about.
        topic: Topic,
        /// The message.
        bytes: Bytes,
        /// How it travels.
        carriage: Carriage,
    },
    /// Works on the node's folder.
    Disk(disk::Request),
    /// Answers a local client.
    Reply(Reply),
    /// Tells operators.
    Event(Event),
    /// Saves a newer topology, moves the links to it, and hands it to every lane.
    Adopt(Mesh),
}

/// The time now, and what one lane has asked for since the outbox was last emptied.
#[derive(Debug)]
pub struct Outbox {
    /// The monotonic clock.
    pub now: Time,
    /// The wall clock in Unix microseconds. It may step.
    pub wall: u64,
    /// How long this lane keeps having to wait for a processor. It is zero unless the machine is full.
    pub lag: std::time::Duration,
    /// When the node last found that it had dropped frames, as it could not keep up with them.
    pub dropped_at: Option<Time>,
    /// See [`Outbox::is_overloaded`].
    pub overloaded_until: Time,
    /// For nonces.
    pub entropy: Entropy,
    /// The lane that writes here.
    pub lane: Lane,
    /// What to do, in order.
    pub actions: Vec<Action>,
    /// The lane's running totals.
    pub counters: Counters,
}

impl Outbox {
    /// An empty outbox at time zero, with no entropy until its driver gives it some.
    pub fn new(lane: Lane) -> Self {
        let entropy = Entropy::new(|| 0);
        Self {
            now: Time(0),
            wall: 0,
            lag: Default::default(),
            dropped_at: None,
            overloaded_until: Time(0),
            entropy,
            lane,
            actions: Vec::new(),
            counters: Counters::default(),
        }
    }

    /// Whether frames come faster than this lane's thread can take them.
    pub fn is_overloaded(&self) -> bool {
        self.now < self.overloaded_until
    }

    /// Sends frames.
    pub fn frames(&mut self, link: LinkId, frames: Vec<Bytes>) {
        self.actions.push(Action::Frames { link, frames });
    }

    /// Sends a message to the same lane of a neighbour.
    pub fn send(&mut self, link: LinkId, topic: Topic, message: &impl Serialize) {
        self.send_bytes(link, topic, encode(message));
    }

    /// Sends an encoded message to the same lane of a neighbour.
    pub fn send_bytes(&mut self, link: LinkId, topic: Topic, bytes: Bytes) {
        self.send_by(Carriage::Reliable, link, topic, bytes);
    }

    /// The same, by any carriage.
    pub fn send_by(&mut self, carriage: Carriage, link: LinkId, topic: Topic, bytes: Bytes) {
        self.actions.push(Action::Message { link, lane: self.lane, topic, bytes, carriage });
    }

    /// When a timer that has just fired does so again, on the mesh's beat. The clocks drift, so it may have been a little early.
    pub fn next_beat(&self, period: std::time::Duration) -> Time {
        (self.now + period / 64).next_beat(period, self.phase())
    }

    /// The phase of the mesh's beats.
    pub fn phase(&self) -> Phase {
        Phase::common(self.now, self.wall)
    }

    /// Starts a disk operation.
    pub fn disk(&mut self, token: u64, op: disk::Op) {
        self.actions.push(Action::Disk(disk::Request { token, op }));
    }

    /// Answers a local client.
    pub fn reply(&mut self, reply: Reply) {
        self.actions.push(Action::Reply(reply));
    }

    /// Tells operators.
    pub fn event(&mut self, event: Event) {
        self.actions.push(Action::Event(event));
    }

    /// Adds to a counter.
    pub fn count(&mut self, counter: Counter, by: u64) {
        self.counters.add(counter, by);
    }
}
