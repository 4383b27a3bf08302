//! What a node knows of the mesh, as `rankcast status` and the console show it. A monitor knows of
//! every node, and any other node of itself.

use std::{cmp::Reverse, collections::BTreeMap};

pub use rankcast_receipts::ConsumerLag;
use rankcast_topology::{Format, Mesh, NodeId, Role};
pub use rankcast_wire::charter::DiskStatus;
use rankcast_wire::{
    Counter, LinkFault,
    charter::{Charter, LogStatus},
};
use serde::{Deserialize, Serialize};

use crate::mesh::progress::{NEWEST_FORMAT, TOPOLOGY_HASH, short_hash};
pub use crate::mesh::progress::{State, StreamStatus, unheard_after};

/// The answer to a status request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The node that answers.
    pub node: String,
    /// Its topology's version.
    pub version: u64,
    /// The source that writes each stream, if any does. Only a monitor knows that none does.
    #[serde(default)]
    pub writers: BTreeMap<String, Option<String>>,
    /// Relays that a proof convicts.
    pub named: Vec<Named>,
    /// Links of which one end lies.
    #[serde(default)]
    pub suspected: Vec<Suspected>,
    /// Receivers whose present errors a named relay can explain.
    #[serde(default)]
    pub explained: Vec<String>,
    /// Relays that audits could lately neither clear nor convict.
    pub unverifiable: Vec<String>,
    /// Faulty links.
    pub bad_links: Vec<BadLink>,
    /// The links that errors' structure points to.
    pub entry_links: Vec<String>,
    /// From a node that is no monitor: the keepers that may be running in its reach, going by the links that are down.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub linked_keepers: Option<Vec<String>>,
    /// From a monitor: how long it has run, and so has missed any node that it has never heard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uptime_ms: Option<u64>,
    /// The nodes that it knows of.
    pub nodes: Vec<NodeStatus>,
}

/// A relay that lied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Named {
    /// The relay.
    pub relay: String,
    /// The proof's file in the answering node's folder. Only a monitor of release 0.4.0 names without one.
    pub proof: Option<String>,
    /// What it did.
    pub offence: String,
    /// The links on which its errors entered, as far as their structure shows.
    pub entry_links: Vec<String>,
    /// The receivers that have reported errors which it can explain.
    pub affected: Vec<String>,
    /// The neighbours that say that it also sealed false bytes.
    pub witnesses: Vec<String>,
}

/// A link on which one end says that the other sealed false bytes. Nothing shows which of them lies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Suspected {
    /// The link.
    pub link: String,
    /// The sender, then its accuser.
    pub ends: [String; 2],
}

/// A fault in one direction of a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BadLink {
    /// The link.
    pub link: String,
    /// The sender, then the other end. That reports the fault, though either may find a link narrow.
    pub ends: [String; 2],
    /// The fault.
    pub kind: LinkFault,
    /// The share of datagrams lost, where that is well above the declared one.
    pub loss: Option<f32>,
    /// Half of a slow link's round trip.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delay_ms: Option<f64>,
    /// What a narrow link carries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub capacity_mbit: Option<f64>,
}

/// A node's last word about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// How long ago it was heard, if ever.
    pub heard_ms_ago: Option<u64>,
    /// Whether that is too long ago to believe the rest.
    pub unheard: bool,
    /// Whether it is a receiver that has never been heard, here or by its neighbours.
    #[serde(default)]
    pub unstarted: bool,
    /// Its topology's version.
    pub version: Option<u64>,
    /// Its totals since it started, where they are not zero.
    pub counters: BTreeMap<String, u64>,
    /// How much a second they rose between its last two words.
    pub rates: BTreeMap<String, f32>,
    /// How it stands with each stream.
    pub streams: BTreeMap<String, StreamStatus>,
    /// How many batches expired before a subscriber of this receiver had them, in all of its runs.
    #[serde(default)]
    pub missed: u64,
    /// How long ago the last of those was noticed.
    #[serde(default)]
    pub missed_seconds_ago: Option<u64>,
    /// Whether that was within the last hour.
    #[serde(default)]
    pub gap: bool,
    /// The kinds of alarm that it raised in the last ten minutes.
    #[serde(default)]
    pub alarms: Vec<String>,
    /// From a source or a keeper: who keeps and writes its log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log: Option<Log>,
    /// If it says that it is short of processor time: the share of the time for which its work waits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stalled: Option<f32>,
    /// A receiver's consumers. A monitor knows only of the slow ones.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub consumers: Vec<Consumer>,
    /// From a receiver about itself: how long each stream's batches have taken.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub delays: BTreeMap<String, Delays>,
}

/// A consumer of one stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Consumer {
    /// The stream.
    pub stream: String,
    /// How far it is behind.
    #[serde(flatten)]
    pub lag: ConsumerLag,
}

/// The upper bounds of the histogram of delays.
pub const DELAY_BOUNDS_MS: [u64; 12] = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000];

/// A histogram of the delays from a source, as far as the two wall clocks agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delays {
    /// The batches in each bucket of [`DELAY_BOUNDS_MS`], and then those beyond the last.
    pub batches: [u64; DELAY_BOUNDS_MS.len() + 1],
    /// The sum of their delays.
    pub sum_us: u64,
    /// A batch that takes longer than this is late, once there is a plan.
    pub late_after_us: Option<u64>,
}

impl NodeStatus {
    /// What it has lost, in words, if it shows a gap.
    pub fn loss(&self) -> Option<String> {
        let ago = self.missed_seconds_ago.filter(|_| self.gap)?;
        Some(match (self.missed, self.counters.contains_key(Counter::Voided.name())) {
            (0, _) => format!("may have lost batches to a restart of the log, {ago} s ago"),
            (missed, true) => format!(
                "missed {missed} batches for good, and may have lost more to a restart of the log, the last {ago} s ago"
            ),
            (missed, false) => format!("missed {missed} batches for good, the last {ago} s ago"),
        })
    }
}

/// What a source or a keeper knows of its stream's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Log {
    /// The era of the best log that it knows of.
    pub era: u16,
    /// The source that writes it, once it has begun.
    pub writer: Option<String>,
    /// The keepers that vote. There are two lists while they change, and a quorum of each is needed.
    pub seats: Vec<Seats>,
    /// The run of each keeper that it has heard in the last second.
    pub runs: BTreeMap<String, u64>,
    /// The keepers that a source has heard in that time, and that cannot write.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub read_only: Vec<String>,
    /// A keeper's own disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskStatus>,
    /// The file that a keeper cannot read, and why.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreadable: Option<String>,
    /// The peers that have far more room for the log than a keeper itself.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roomier: Vec<String>,
    /// The keepers that have yet to copy batches past the retention time, each with the peers that hold all of those.
    /// A keeper speaks only for itself.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub copying: BTreeMap<String, Vec<String>>,
    /// The writer's topology version, once it has committed all that was numbered under earlier ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committed_version: Option<u64>,
}

/// A list of the keepers that vote.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seats {
    /// How many are a quorum.
    pub need: usize,
    /// The run that holds each seat.
    pub runs: BTreeMap<String, u64>,
}

impl Log {
    pub(crate) fn new(
        LogStatus { era, charter, runs, read_only, disk, unreadable, roomier, copying, committed_version }: &LogStatus,
        mesh: &Mesh,
    ) -> Self {
        let names = |nodes: &[NodeId]| nodes.iter().map(|&node| mesh.node_name(node)).collect();
        let seats = charter.iter().flat_map(Charter::lists).map(|seats| Seats {
            need: seats.need,
            runs: seats.runs.iter().map(|(&node, run)| (mesh.node_name(node), run.id)).collect(),
        });
        Self {
            era: *era,
            writer: charter.as_ref().map(|charter| mesh.node_name(charter.writer)),
            seats: seats.collect(),
            read_only: names(read_only),
            disk: *disk,
            unreadable: unreadable.clone(),
            roomier: names(roomier),
            copying: copying.iter().map(|(&node, peers)| (mesh.node_name(node), names(peers))).collect(),
            committed_version: *committed_version,
            runs: runs.iter().map(|(&node, &run)| (mesh.node_name(node), run)).collect(),
        }
    }
}

/// See [`Status::writers`]. A writer's last word stands for a while after its death, so the further and later one counts.
pub(crate) fn writers(
    mesh: &Mesh,
    nodes: &[NodeStatus],
    is_monitor: bool,
) -> BTreeMap<String, Option<String>> {
    let writer = |stream: &String| {
        let rank =
            |node: &NodeStatus| Some((node.written(stream)?, Reverse(node.heard_ms_ago), node.name.clone()));
        nodes.iter().filter_map(rank).max().map(|(.., name)| name)
    };
    let all = mesh.streams.values().map(|stream| (stream.name.clone(), writer(&stream.name)));
    all.filter(|(_, writer)| is_monitor || writer.is_some()).collect()
}

impl NodeStatus {
    /// The newest number of a stream that it writes, with enough keepers in reach.
    fn written(&self, stream: &str) -> Option<u64> {
        let has_keepers = self
            .log
            .as_ref()
            .is_none_or(|log| log.seats.first().is_some_and(|seats| log.runs.len() >= seats.need));
        let standing = self.streams.get(stream).filter(|standing| standing.state == State::Live)?;
        (self.role == Role::Source && !self.unheard && has_keepers).then_some(standing.newest)
    }

    /// Whether it has said that it holds this very topology.
    pub fn holds(&self, mesh: &Mesh) -> bool {
        self.version == Some(mesh.version) && self.counters.get(TOPOLOGY_HASH) == Some(&short_hash(mesh))
    }

    /// Whether it has said that its release knows `format`.
    pub fn knows(&self, format: Format) -> bool {
        self.counters.get(NEWEST_FORMAT).is_some_and(|&newest| newest >= u8::from(format).into())
    }
}
