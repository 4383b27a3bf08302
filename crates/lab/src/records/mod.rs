//! What a run leaves behind: all that the checker may read.

mod files;
mod outages;
mod streaks;
mod trace;

use std::collections::BTreeMap;

pub use files::{Folder, Journal, read_lines};
pub use outages::Outage;
pub use rankcast_dilation::{Spent, ThreadTime, Timers};
use rankcast_wire::{Counter, Counters, Event};
use serde::{Deserialize, Serialize};
pub use streaks::{Histogram, Streak, Streaks, checksum};
pub use trace::{Cause, Handed, Mark, Passage, is_traced};

use crate::scenario::{Conditions, DiskState, Lie, Scenario};

/// Unix microseconds. The simulator's are virtual, and so are a dilated run's.
pub type Micros = i64;

/// One second.
pub const SECOND: Micros = 1_000_000;

/// A span of seconds, in microseconds.
pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6).round() as Micros
}

/// A span of microseconds, in seconds.
pub fn seconds(span: Micros) -> f64 {
    span as f64 / 1e6
}

/// The hash that publishers and recorders compute. The product does not use it.
pub fn digest(payload: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(payload)
}

/// Everything recorded of one run, on all of its hosts.
#[derive(Clone, Debug, PartialEq)]
pub struct Records {
    /// What ran.
    pub manifest: Manifest,
    /// When the run ended.
    pub end: Micros,
    /// The fault log, in order of time.
    pub faults: Vec<Stamped<Effect>>,
    /// Each stream's publisher's log.
    pub published: BTreeMap<String, Vec<Stamped<Published>>>,
    /// Each receiver's recorder's log.
    pub received: BTreeMap<String, Vec<Stamped<Received>>>,
    /// Each node's output for operators.
    pub events: BTreeMap<String, Vec<Stamped<Event>>>,
    /// What the lab saw from its place around each node.
    pub seen: BTreeMap<String, Vec<Stamped<Seen>>>,
    /// What each node used, once for each time that it ran.
    pub usage: BTreeMap<String, Vec<Usage>>,
    /// What each host of a real run measured of itself.
    pub hosts: Vec<HostRecord>,
    /// How time ran on each host of a dilated run.
    pub dilations: Vec<Dilated>,
    /// When the first host did not hear from others. The fault log has what follows from that.
    pub outages: Vec<Outage>,
}

impl Records {
    /// The records of a run in which nothing has happened yet.
    pub fn new(manifest: Manifest) -> Self {
        Self {
            end: manifest.zero,
            manifest,
            faults: Vec::new(),
            published: BTreeMap::new(),
            received: BTreeMap::new(),
            events: BTreeMap::new(),
            seen: BTreeMap::new(),
            usage: BTreeMap::new(),
            hosts: Vec::new(),
            dilations: Vec::new(),
            outages: Vec::new(),
        }
    }
}

/// What ran, and when. It is the same on every host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// When the load began.
    pub zero: Micros,
    /// Whether it ran in the simulator.
    pub simulated: bool,
    /// Whether keepers' folders were in memory.
    pub memory_backed: bool,
    /// The scenario.
    pub scenario: Scenario,
}

/// A record and its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamped<T> {
    /// When it happened.
    #[serde(rename = "at_us")]
    pub at: Micros,
    /// What happened.
    #[serde(flatten)]
    pub what: T,
}

/// One line of the fault log: something that the lab did to one node, or to one direction of a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "effect", rename_all = "snake_case")]
pub enum Effect {
    /// The node died, and lost its unsynced writes.
    Kill { node: String },
    /// The node was sent SIGTERM. Its [`Self::Kill`] follows, which then lets it end by itself.
    Terminate { node: String },
    /// The node started again.
    Start { node: String, disk: DiskState },
    /// The node froze.
    Pause { node: String },
    /// The node went on.
    Resume { node: String },
    /// Its disk was copied, for a restart with the disk as of this many seconds into the run.
    Snapshot { node: String, as_of: f64 },
    /// What `from` sends on `link` now meets these conditions. A partition is a loss of 1.
    Wire { link: String, from: String, conditions: Conditions },
    /// The node now has this share of one core, or with none all that it needs.
    Processor { node: String, cpu_share: Option<f64> },
    /// The node's wall clock stepped.
    ClockStep { node: String, seconds: f64 },
    /// The source was told to take its stream over.
    Takeover { node: String },
    /// An operator restarted the stream's log.
    RestartLog { stream: String },
    /// An operator gave the node a new key.
    RotateKey { node: String },
    /// An operator handed the node the next version.
    ApplyTopology { node: String },
    /// An operator took those of these receivers out of a group that were in it, and put the others in.
    Regroup { group: String, nodes: Vec<String> },
    /// The node ended by itself.
    Crash { node: String, detail: String },
}

impl Effect {
    /// The node that it is done to.
    pub fn node(&self) -> Option<&str> {
        match self {
            Self::Kill { node }
            | Self::Start { node, .. }
            | Self::Pause { node }
            | Self::Resume { node }
            | Self::Snapshot { node, .. }
            | Self::Wire { from: node, .. }
            | Self::Processor { node, .. }
            | Self::ClockStep { node, .. }
            | Self::Takeover { node }
            | Self::RotateKey { node }
            | Self::Terminate { node }
            | Self::ApplyTopology { node }
            | Self::Crash { node, .. } => Some(node),
            Self::RestartLog { .. } | Self::Regroup { .. } => None,
        }
    }
}

/// One line of a publisher's log. Requests count from 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "was", rename_all = "snake_case")]
pub enum Published {
    /// A batch for these receivers and groups, or else for everyone. It is stamped with the moment that it was due.
    Offered {
        request: u64,
        len: u32,
        hash: u64,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        to: Vec<String>,
    },
    /// The source said that its groups stood for these receivers.
    Addressed { request: u64, receivers: Vec<String> },
    /// The source committed it, under this number if it said so.
    Acknowledged { request: u64, seq: Option<u64> },
    /// The source said that all of the stream's receivers have it, but for these.
    Confirmed { request: u64, lacking: Vec<String> },
}

/// One line of a recorder's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Received {
    /// The stream's place in the scenario.
    pub stream: usize,
    /// Which of the receiver's readers it was: 0 is the prompt one, and its slow ones count from 1.
    #[serde(default, skip_serializing_if = "is_prompt")]
    pub reader: usize,
    /// What the subscription gave.
    #[serde(flatten)]
    pub got: Got,
}

fn is_prompt(reader: &usize) -> bool {
    *reader == 0
}

/// What a subscription gave.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "got", rename_all = "snake_case")]
pub enum Got {
    /// It began at this number.
    Begin { seq: u64 },
    /// A batch.
    Batch { seq: u64, request: u64, len: u32, hash: u64, age: Option<Micros>, stale: bool },
    /// Many batches. The line has the last one's time.
    Streak(Box<Streak>),
    /// Notice that the numbers from `first` to just before `next` expired.
    Expired { first: u64, next: u64 },
    /// Notice that a restart of the log gave those numbers up.
    Voided { first: u64, next: u64 },
    /// Word that those numbers are addressed to other receivers.
    Passed { first: u64, next: u64 },
    /// Word that the receiver cannot tell whether those numbers are addressed to it.
    Ambiguous { first: u64, next: u64 },
    /// Notice that it resumed from a position with no history.
    Unvouched,
    /// The lab started again, and had kept only the number of this position.
    Reopened,
    /// The source is live.
    Live,
    /// The subscription is catching up.
    Behind,
    /// The source is silent.
    Silent,
    /// The subscription ended for good, as the client library makes it at an event out of order.
    Broken { cause: String },
}

impl Got {
    /// The number that is next after this, if it moves the subscription on.
    pub fn next(&self) -> Option<u64> {
        match self {
            Self::Batch { seq, .. } => Some(seq.saturating_add(1)),
            Self::Streak(streak) => Some(streak.seq.saturating_add(streak.count)),
            Self::Expired { next, .. }
            | Self::Voided { next, .. }
            | Self::Passed { next, .. }
            | Self::Ambiguous { next, .. } => Some(*next),
            _ => None,
        }
    }

    /// How many batches it stands for.
    pub fn batches(&self) -> u64 {
        if let Self::Streak(streak) = self { streak.count } else { matches!(self, Self::Batch { .. }).into() }
    }
}

/// What the lab saw from its place around a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "saw", rename_all = "snake_case")]
pub enum Seen {
    /// The relay lied, as this entry of [`Scenario::liars`].
    Lie {
        liar: usize,
        #[serde(flatten)]
        lie: Lie,
    },
    /// The receiver met errors in a stream.
    Errors { stream: String },
}

/// What a host measured of itself while the load ran.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostRecord {
    pub used: HostUse,
    /// How far the first host's clock was ahead. The lab's own records have that added, and its nodes' do not.
    pub clock_offset: Micros,
    /// The most that the offset can be wrong by, unless the first host was never heard.
    pub clock_error: Option<Micros>,
    /// How long bare datagrams took along the longest path, if that ends here.
    pub probes: Histogram,
}

/// How time ran on one host of a dilated run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dilated {
    /// The real seconds for each virtual second of the load.
    pub factor: f64,
    /// The virtual seconds that a thread paid for each second of processor time.
    pub charge: f64,
    pub timers: Timers,
}

impl Dilated {
    /// A run is void if more than this share of a host's timers were late.
    pub const MOST_LATE: f64 = 0.01;

    pub fn late_share(timers: Timers) -> f64 {
        timers.late as f64 / timers.fired.max(1) as f64
    }
}

/// How busy a host was, with all that ran on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostUse {
    pub host: usize,
    pub cores: usize,
    pub cpu_share: f64,
    pub received_mbit: f64,
    pub sent_mbit: f64,
}

/// What one process used since the load began.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// User plus system time. In dilated time, what it was charged while the load ran.
    pub cpu_us: u64,
    /// The peak of its resident memory.
    pub max_rss_bytes: u64,
    /// Its counters that are not zero, by name.
    pub counters: BTreeMap<String, u64>,
    /// The bytes that it put on each link, IP headers included.
    pub sent_bytes: BTreeMap<String, u64>,
    /// In dilated time, what it used while the load ran.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub spent: Option<Spent>,
}

impl Usage {
    /// These counters, and nothing else.
    pub fn of(counters: &Counters) -> Self {
        let counted = Counter::ALL.iter().filter(|&&counter| counters[counter] > 0);
        Self {
            counters: counted.map(|&counter| (counter.name().into(), counters[counter])).collect(),
            ..Self::default()
        }
    }
}
