//! How neighbours address each other.
//!
//! A link carries two things. *Frames* are coded traffic: one to a sealed datagram, never sent
//! again. *Messages* are everything else. They arrive whole, once, and in order within their lane
//! and [`Topic`], but are dropped while a link is down or its queue is full, so whoever needs an
//! answer asks again.

use std::time::Duration;

pub use rankcast_topology::encode;
use rankcast_topology::{StreamId, take_decoded};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Time;

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 8 << 20;

/// What the frames of a repair start with, and no frame of the live feed does.
pub const REPAIR_FRAME: u8 = 0xC0;

/// Whether a frame is part of a repair.
pub fn is_repair(frame: &[u8]) -> bool {
    frame.first() == Some(&REPAIR_FRAME)
}

/// One of a node's state machines. Lanes share no state, so each may run on its own core.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// What concerns the whole mesh: the topology, reports and proofs.
    Mesh,
    /// Audits, which must never delay delivery.
    Audit,
    /// One stream's traffic.
    Stream(StreamId),
}

/// What a message is about, most urgent first. One topic never blocks another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// Signed plans.
    Plan,
    /// Heartbeats and fresh heads.
    Head,
    /// A child declining its live feed, and a parent ending it.
    Feed,
    /// A source and its keepers.
    Log,
    /// Topologies, reports and proofs.
    Gossip,
    /// What an auditor fetches.
    Evidence,
    /// The way back from receivers to a stream's writer.
    Receipt,
    /// Batches that a node lacks.
    Repair,
    /// What monitors ask about past batches.
    History,
}

/// How a link carries a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Carriage {
    /// At once, in order, and again if it is lost.
    #[default]
    Reliable,
    /// The same, for a rare and urgent one that would otherwise wait a round trip for an idle link's window to grow.
    Burst,
    /// For the log's beats, which are repeated before long. One may be lost, but it never overtakes another message of the log,
    /// and is never overtaken.
    InTurn,
    /// At once, as *soft state*, which its sender repeats before long. That may be lost, or overtake other messages.
    Soft,
    /// As soft state, with the next that crosses the link, or else at this time.
    By(Time),
    /// The same, at the link's next beat of this period.
    OnBeat(Duration),
}

/// What one end has seen of a link's inbound direction. Counts are totals since the node started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkHealth {
    /// Sealed datagrams that opened.
    pub received: u64,
    /// Sealed datagrams that never opened, judging by gaps in their numbers.
    pub lost: u64,
    /// The runs that those losses came in.
    pub loss_runs: u64,
    /// Datagrams that failed their seal, or their UDP checksum.
    pub damaged: u64,
    /// The smoothed round trip, in microseconds.
    pub round_trip_us: u64,
    /// Those received so lately that the gaps between them do not count as lost yet.
    #[serde(skip)]
    pub unsettled: u64,
}

/// The message in `bytes`, if they hold one that takes a bounded amount of memory.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    take_decoded(bytes).map(|(message, _)| message)
}
