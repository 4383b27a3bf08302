//! A scenario with every default filled in. Times are seconds after the load begins.

use std::{collections::BTreeMap, fmt};

use rankcast_topology::{PlanKind, Resources, Role};
use serde::{Deserialize, Serialize};

use super::{Audience, Hosts, Liar};

/// Everything that a run does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// Every random choice comes from it.
    pub seed: u64,
    /// How long load is offered.
    pub duration: f64,
    /// Data packets in a generation, if not the topology's default.
    pub k: Option<u8>,
    /// The highest error rank that decoding corrects.
    pub t: u8,
    /// How much redundancy plans carry.
    pub plan: PlanKind,
    /// Whether plans avoid named relays.
    pub quarantine: bool,
    /// Who replaces a writer that has failed.
    #[serde(default)]
    pub failover: rankcast_topology::Failover,
    /// How long after its acknowledgement a batch expires.
    pub retention: u32,
    /// Every stream's `keep_s`. With 0, batches are kept for the retention time alone.
    pub keep: u32,
    /// Every stream's `keep_mb`, if not the default.
    pub keep_mb: Option<u32>,
    /// Every stream's `within_ms`, if not the default.
    pub within_ms: Option<u32>,
    /// Whether every stream is sealed.
    #[serde(default)]
    pub sealed: bool,
    /// Whether links' conditions describe a real network, so that the lab need not impose them.
    pub real_links: bool,
    /// Every node.
    pub nodes: Vec<NodeSpec>,
    /// Where they run, if that is on several hosts.
    pub hosts: Option<Hosts>,
    /// Every link.
    pub links: Vec<LinkSpec>,
    /// Every stream.
    pub streams: Vec<StreamSpec>,
    /// What goes wrong.
    pub faults: Vec<Fault>,
    /// Who lies.
    pub liars: Vec<Liar>,
    /// Bounds on the summary's figures, by their dotted paths.
    pub expect: BTreeMap<String, Bounds>,
}

impl Scenario {
    /// The nodes of one role.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &NodeSpec> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// A node's links.
    pub fn links_of<'a>(&'a self, node: &'a str) -> impl Iterator<Item = &'a LinkSpec> {
        self.links.iter().filter(move |link| link.ends.iter().any(|end| end == node))
    }
}

/// The least and the most that a figure may be.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// The least.
    pub min: Option<f64>,
    /// The most.
    pub max: Option<f64>,
}

impl fmt::Display for Bounds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parts =
            [self.min.map(|min| format!("at least {min}")), self.max.map(|max| format!("at most {max}"))];
        f.write_str(&parts.into_iter().flatten().collect::<Vec<_>>().join(" and "))
    }
}

/// A node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSpec {
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// Its site.
    pub site: Option<String>,
    /// Where it is on a map.
    pub position: Option<[f32; 2]>,
    /// The streams that a receiver takes, if not all.
    pub takes: Option<Vec<String>>,
    /// The share of one core that it has while no fault starves it. With none, it has all that it needs.
    #[serde(default)]
    pub cpu_share: Option<f64>,
    /// Once in so long, it waits for a processor for a random part of that time.
    #[serde(default)]
    pub stall_ms: f64,
    /// The size of its store, if not the default.
    #[serde(default)]
    pub store_mb: Option<u32>,
    /// What it declares of its machine.
    #[serde(default)]
    pub resources: Resources,
    /// A receiver's subscribers beside its prompt one. They are its readers 1, 2 and so on.
    #[serde(default)]
    pub slow_readers: Vec<SlowReader>,
    /// The groups that a receiver is in at first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    /// Whether a receiver takes only what is addressed to it.
    #[serde(default)]
    pub addressed_only: bool,
}

/// A subscriber to all of its receiver's streams, which is slow for a while and prompt otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlowReader {
    /// The most batches that it reads in a second, of each stream. At 0 it stalls.
    pub rate: f64,
    /// When it slows down.
    pub from: f64,
    /// When it is prompt again.
    pub until: f64,
}

impl SlowReader {
    /// When it is ready for more, if it takes a batch at `at`.
    pub fn ready_after(&self, at: f64) -> f64 {
        if (self.from..self.until).contains(&at) { (at + 1.0 / self.rate).min(self.until) } else { at }
    }
}

impl NodeSpec {
    /// A node with nothing but a name and a role.
    pub fn new(name: &str, role: Role) -> Self {
        let (site, position, takes, cpu_share, stall_ms, store_mb, resources, slow_readers) =
            Default::default();
        Self {
            name: name.into(),
            role,
            site,
            position,
            takes,
            cpu_share,
            stall_ms,
            store_mb,
            resources,
            slow_readers,
            groups: Vec::new(),
            addressed_only: false,
        }
    }

    /// A receiver's readers, by number. Reader 0 is the prompt one.
    pub fn readers(&self) -> impl Iterator<Item = (usize, Option<SlowReader>)> {
        [None].into_iter().chain(self.slow_readers.iter().copied().map(Some)).enumerate()
    }

    /// Whether it is a receiver that takes this stream.
    pub fn takes(&self, stream: &StreamSpec) -> bool {
        self.role == Role::Receiver && self.takes.as_ref().is_none_or(|takes| takes.contains(&stream.name))
    }
}

/// A link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkSpec {
    /// Its name.
    pub name: String,
    /// The nodes that it joins.
    pub ends: [String; 2],
    /// How it behaves while no fault changes that.
    pub conditions: Conditions,
}

impl LinkSpec {
    /// The end that is not `node`.
    pub fn far_from(&self, node: &str) -> &String {
        &self.ends[usize::from(self.ends[0] == node)]
    }
}

/// How a link treats every byte on it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    /// The one-way delay.
    pub delay_ms: f64,
    /// A random extra delay of up to this much.
    pub jitter_ms: f64,
    /// The share of datagrams that are later still.
    pub late: f64,
    /// By how much.
    pub late_ms: f64,
    /// Once in so long, nothing arrives for a random part of that time.
    #[serde(default)]
    pub stall_ms: f64,
    /// The share of datagrams that arrive twice.
    pub duplicates: f64,
    /// What each end may send, if there is a cap.
    pub capacity_mbit: [Option<f64>; 2],
    /// What a capped link lets through at once after a pause.
    #[serde(default)]
    pub bucket_kb: f64,
    /// The largest IP packet.
    pub mtu: u16,
    /// The share of datagrams lost.
    pub loss: f64,
    /// The mean number lost in a row.
    pub burst: f64,
    /// The share of datagrams with a flipped bit.
    pub corruption: f64,
}

/// One control center.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamSpec {
    /// Its name.
    pub name: String,
    /// The first source, then its standbys.
    pub sources: Vec<String>,
    /// Its keepers.
    pub keepers: Vec<String>,
    /// Its spare keepers.
    #[serde(default)]
    pub spares: Vec<String>,
    /// The source on whose host its publisher runs, if that is not the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub publisher_at: Option<String>,
    /// What its publisher offers.
    pub traffic: Traffic,
}

impl StreamSpec {
    /// The source on whose host its publisher runs.
    pub fn publishing_source(&self) -> &String {
        self.publisher_at.as_ref().unwrap_or(&self.sources[0])
    }
}

/// What a publisher offers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Batches in each second. The last rate holds to the end.
    pub rates: Vec<f64>,
    /// The rate that the topology declares, if the lab is not to choose it.
    pub declared_rate: Option<u32>,
    /// How they are spread within a second.
    pub arrivals: Arrivals,
    /// The mean batches in a clump.
    pub clump: u32,
    /// Their sizes.
    pub sizes: Vec<SizeBand>,
    /// Whom they are for. With none, all are for everyone.
    #[serde(default)]
    pub audiences: Vec<Audience>,
    /// The age past which a batch is stale.
    pub valid_for_ms: Option<u32>,
    /// Whether the publisher waits for every receiver's receipt of each batch.
    // Off by default, as most runs time delivery alone. Turn it on to time and judge receipts. See journal/receipts.md.
    #[serde(default)]
    pub confirm: bool,
}

impl Traffic {
    /// The mean size of a batch.
    pub fn mean_size(&self) -> f64 {
        let sizes = self.audiences.iter().map(|it| it.weight * it.size.map_or(self.band_size(), f64::from));
        let total: f64 = self.audiences.iter().map(|it| it.weight).sum();
        if total == 0.0 { self.band_size() } else { sizes.sum::<f64>() / total }
    }

    /// The same for a batch whose audience has no size of its own.
    pub(super) fn band_size(&self) -> f64 {
        let weighted = self.sizes.iter().map(|band| band.weight * f64::from(band.min + band.max) / 2.0);
        weighted.sum::<f64>() / self.sizes.iter().map(|band| band.weight).sum::<f64>()
    }
}

/// How batches are spread in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Arrivals {
    /// At equal intervals.
    Even,
    /// Independently.
    Poisson,
    /// Several at once, and the clumps independently.
    Clumped,
}

/// Sizes from `min` to `max` bytes, all equally likely.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeBand {
    /// The smallest.
    pub min: u32,
    /// The largest.
    pub max: u32,
    /// How often this band is drawn, relative to the others.
    pub weight: f64,
}

/// Something that goes wrong, or that an operator does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When it happens, or when its trigger is armed.
    pub at: f64,
    /// What it waits for from then.
    pub trigger: Option<Trigger>,
    /// How long after its trigger it happens.
    pub after: f64,
    /// What happens.
    pub action: Action,
}

/// What a fault waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trigger {
    /// This stream's next acknowledgement.
    Ack(String),
    /// This relay's last lie.
    LastLie(String),
}

/// One change to a running mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Action {
    /// Kills nodes, which lose their unsynced writes.
    Kill { nodes: Vec<String> },
    /// Ends nodes with SIGTERM.
    Stop { nodes: Vec<String> },
    /// Starts nodes again, killing them first if they run.
    Restart { nodes: Vec<String>, disk: DiskState },
    /// Freezes nodes.
    Pause { nodes: Vec<String> },
    /// Lets frozen nodes go on.
    Resume { nodes: Vec<String> },
    /// Drops what `nodes` send to `others`, and unless `one_way` what they get from them. With no
    /// `others`, that is everyone else.
    Partition { nodes: Vec<String>, others: Vec<String>, one_way: bool },
    /// Changes links' conditions.
    Degrade { links: Vec<(String, Conditions)> },
    /// Leaves nodes at most this share of one core.
    Starve { nodes: Vec<String>, cpu_share: f64 },
    /// Ends the partition, the change of conditions or the starvation that is this entry of [`Scenario::faults`].
    Heal { fault: usize },
    /// Steps wall clocks.
    ClockStep { nodes: Vec<String>, seconds: f64 },
    /// Makes a source its stream's writer. The publisher follows it.
    Takeover { node: String },
    /// An operator restarts a stream's log.
    RestartLog { stream: String },
    /// An operator gives a node a new key, which reinstates a named relay.
    RotateKey { node: String },
    /// An operator hands a node the next version, in which nothing else has changed.
    ApplyTopology { node: String },
    /// An operator takes those of these receivers out of a group that are in it, and puts the others in.
    Regroup { group: String, nodes: Vec<String> },
}

/// What a restarted node finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    /// Everything that it synced.
    Intact,
    /// What it had synced at this time.
    AsOf(f64),
    /// Nothing.
    Empty,
}
