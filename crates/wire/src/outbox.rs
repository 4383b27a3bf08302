//! Where a state machine reads the time and leaves its work.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_topology::{LinkId, Mesh};
use serde::Serialize;

use crate::{
    Carriage, Counter, Counters, Entropy, Event, Lane, Phase, Time, Topic,
    api::Reply,
    disk, encode,
    flow::{Gauge, Load, Path, Priority, Room, URGE},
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
        /// How much the neighbour needs them.
        priority: Priority,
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
        /// How much the neighbour needs it.
        priority: Priority,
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

impl Action {
    /// Frames of the live feed.
    pub fn frames(link: LinkId, frames: Vec<Bytes>) -> Self {
        Self::Frames { link, frames, priority: Priority::Feed }
    }

    /// A reliable message for any lane of a neighbour, with its topic's usual priority.
    pub fn message(link: LinkId, lane: Lane, topic: Topic, bytes: Bytes) -> Self {
        Self::Message {
            link,
            lane,
            topic,
            bytes,
            carriage: Carriage::Reliable,
            priority: Priority::of(topic),
        }
    }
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
    /// Whether its thread keeps up.
    pub load: Load,
    /// The links that are up. See [`Outbox::path`] and [`Outbox::room`].
    pub gauges: BTreeMap<LinkId, Arc<dyn Gauge>>,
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
            load: Load::Prompt,
            gauges: BTreeMap::new(),
            entropy,
            lane,
            actions: Vec::new(),
            counters: Counters::default(),
        }
    }

    /// Whether frames come faster than this lane's thread can take them.
    pub fn is_overloaded(&self) -> bool {
        self.load == Load::Overloaded
    }

    /// The outward direction of a link. One that is down has no known limit.
    pub fn path(&self, link: LinkId) -> Path {
        self.gauges.get(&link).map(|gauge| gauge.path()).unwrap_or_default()
    }

    /// Whether a link wants more bytes of a priority, beyond those in this outbox. All lanes share that room. It is advice:
    /// a link takes more too, until its queue is full.
    pub fn room(&self, link: LinkId, priority: Priority) -> Room {
        let coming = self.actions.iter().map(|action| match action {
            Action::Frames { link: on, priority: of, frames } if (*on, *of) == (link, priority) => {
                frames.iter().map(Bytes::len).sum()
            }
            Action::Message { link: on, priority: of, bytes, .. } if (*on, *of) == (link, priority) => {
                bytes.len()
            }
            _ => 0,
        });
        self.gauges
            .get(&link)
            .map_or(Room::Now(usize::MAX), |gauge| gauge.room(self.now, priority, coming.sum()))
    }

    /// Tells every lane that an old backlog waits for room on a link, as one stream's feed can starve another's backlog (F11).
    pub fn urge(&self, link: LinkId) {
        self.gauges.get(&link).inspect(|gauge| gauge.urge(self.now + URGE));
    }

    /// Whether any lane has done so within [`URGE`].
    pub fn is_urged(&self, link: LinkId) -> bool {
        self.gauges.get(&link).is_some_and(|gauge| self.now < gauge.urged_until())
    }

    /// Sends frames of the live feed.
    pub fn frames(&mut self, link: LinkId, frames: Vec<Bytes>) {
        self.frames_at(Priority::Feed, link, frames);
    }

    /// Sends frames of any priority.
    pub fn frames_at(&mut self, priority: Priority, link: LinkId, frames: Vec<Bytes>) {
        self.actions.push(Action::Frames { link, frames, priority });
    }

    /// Sends a reliable message of any priority. It may overtake messages of its topic that have a lower one.
    pub fn send_at(&mut self, priority: Priority, link: LinkId, topic: Topic, bytes: Bytes) {
        let (lane, carriage) = (self.lane, Carriage::Reliable);
        self.actions.push(Action::Message { link, lane, topic, bytes, carriage, priority });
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
        let (lane, priority) = (self.lane, Priority::of(topic));
        self.actions.push(Action::Message { link, lane, topic, bytes, carriage, priority });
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
