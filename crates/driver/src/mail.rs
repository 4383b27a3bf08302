//! What a worker can be told, other than by its sockets.

use std::sync::Arc;

use bytes::Bytes;
use rankcast_link::{Gate, Session, Ticket};
use rankcast_protocol::Input;
use rankcast_topology::{LinkId, Mesh, Role, SecretKey};
use rankcast_wire::{Carriage, Help, Lane, Time, Topic, disk, flow::Priority};

use crate::{Datagrams, Route, Run};

/// Mail for a worker. A host makes only the first three kinds, and carries the others unread.
pub enum Mail<O> {
    /// An input for one of its lanes.
    Input(Lane, Input),
    /// Results for the lane's start of this number, and not a later one.
    Disk(Lane, u64, Vec<disk::Done>),
    /// For worker 0's links.
    Links(LinkMail),
    /// Its lane's datagrams, which worker 0 has read.
    Sealed(Run),
    /// Another worker's frames, to seal and send.
    Frames(LinkId, Lane, Priority, Vec<Bytes>),
    /// Another worker's job, to do if that has not got to it yet.
    Job(Help),
    /// A message has come for its lane.
    Message(Message),
    /// A message for the mesh lane has come by a lingering link, which lanes take to be down.
    Lingering(LinkId, Bytes),
    /// A link has come up.
    Up(LinkId, Box<Up<O>>),
    /// A link has gone down.
    Down(LinkId),
    /// A topology is in force, with this key for the node.
    Adopt(Mesh, Box<SecretKey>),
    /// A receiver's folder now has these keys.
    HeldKeys(Vec<SecretKey>),
}

/// Mail for the links.
pub enum LinkMail {
    /// Puts a topology in force, with the node's new key if it has one.
    Topology(Mesh, Option<Box<SecretKey>>),
    /// A lane's message, to send.
    Send(Message),
    /// Frames have begun to cross a link that was idle, so it needs a closer watch.
    Busy(LinkId),
    /// Another worker has read these, and knows of no session that they could belong to.
    Unclaimed(Box<Datagrams>),
}

/// A message to or from a neighbour.
pub struct Message {
    pub(crate) link: LinkId,
    pub(crate) lane: Lane,
    pub(crate) topic: Topic,
    pub(crate) bytes: Bytes,
    /// How it is to be sent.
    pub(crate) carriage: Carriage,
    pub(crate) ticket: Ticket,
}

impl Message {
    /// One that has come from a neighbour.
    pub(crate) fn heard(link: LinkId, lane: Lane, topic: Topic, bytes: Bytes) -> Self {
        Self { link, lane, topic, bytes, carriage: Carriage::Reliable, ticket: Priority::of(topic).into() }
    }
}

/// All that a worker needs to use a link.
#[derive(Clone)]
pub struct Up<O> {
    pub(crate) session: Arc<Session>,
    pub(crate) gate: Arc<Gate>,
    pub(crate) outlet: O,
    pub(crate) route: Route,
    /// When the datagram that brought it up reached the machine. Frames from before that are of an earlier session, and
    /// this one's keys would take them for damage.
    pub(crate) since: Time,
}

/// Each class of mail has its own budget, so that a flood of one cannot shut out another. Mail of
/// no class is never dropped, and is bounded by whatever it answers.
#[derive(Clone, Copy)]
pub enum Class {
    /// Frames, sealed or not.
    Frames,
    /// Messages to and from neighbours.
    Messages,
    /// Word between lanes.
    Notes,
    /// Receptions to look into.
    Audits,
    /// Clients' requests.
    Calls,
}

impl Class {
    /// How many there are.
    pub const COUNT: usize = 5;

    /// The bytes that may wait for one worker. A relay has more room for frames, as all below it must repair what it sheds.
    pub fn budget(self, role: Role, room: usize) -> usize {
        room.min(match self {
            Self::Frames if role == Role::Relay => 64 << 20,
            Self::Frames => 32 << 20,
            Self::Messages => 48 << 20,
            Self::Notes => 16 << 20,
            Self::Audits => 64 << 20,
            Self::Calls => 128 << 20,
        })
    }
}
