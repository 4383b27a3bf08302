//! `topology.toml`: the topology as operators write it, with names in place of ids.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{
    DeploymentId, Format, PlanKind, PublicKey, Role,
    text::{self, FileError, Text},
};

/// The whole file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    /// The deployment's id, in hex.
    pub deployment: String,
    /// The operators' public keys, in hex.
    pub operators: Vec<String>,
    /// Keys that no longer count for anything, in hex.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub revoked: Vec<String>,
    /// Data packets in a generation: 32 if every link has room for that, else 36.
    pub k: Option<u8>,
    /// The highest error rank that decoding corrects.
    #[serde(default = "defaults::t")]
    pub t: u8,
    /// How much redundancy plans carry.
    // `n-1` is off by default. It turns a stall of about 350 ms at a relay's death into none, but takes 1.85
    // times the bytes, and a stall loses nothing. Turn it on where such a stall cannot be borne and the links
    // have room. See journal/planner.md.
    #[serde(default = "defaults::plan", deserialize_with = "text::word")]
    pub plan: PlanKind,
    /// Whether plans avoid named relays.
    #[serde(default = "defaults::quarantine")]
    pub quarantine: bool,
    /// Seconds for which a batch is sure to be kept after its acknowledgement.
    #[serde(default = "defaults::retention_s")]
    pub retention_s: u32,
    /// The form of statements: that of the version before, or the newest for a first version.
    // A newer format stays off in a running mesh, since older nodes could not read its topology. It brings
    // the fixes that change what crosses the mesh, so turn it on once every node is upgraded.
    // See journal/operations.md.
    pub format: Option<Format>,
    /// Who replaces a failed writer: as in the version before, or `auto` for a first version.
    #[serde(default, deserialize_with = "text::some_word")]
    pub failover: Option<crate::Failover>,
    /// The streams.
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    /// The nodes.
    #[serde(rename = "node")]
    pub nodes: Vec<Node>,
    /// The links.
    #[serde(rename = "link")]
    pub links: Vec<Link>,
}

/// A `[[stream]]` table. See [`crate::Stream`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub sources: Vec<String>,
    pub keepers: Vec<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spares: Vec<String>,
    pub rate: u32,
    #[serde(default = "defaults::batch_bytes")]
    pub batch_bytes: u32,
    #[serde(default)]
    pub era: u16,
    /// Seconds for which keepers hold a batch where they have room. Up to `retention_s` it changes nothing.
    pub keep_s: Option<u32>,
    /// The size of a keeper's log beyond which it holds batches only for `retention_s`.
    pub keep_mb: Option<u32>,
    /// The milliseconds within which a batch should reach every receiver. Flights fill for as long as that allows.
    pub within_ms: Option<u32>,
    /// The batches below this number expire at once. `rankcast log expire` sets it.
    pub expire_before: Option<u64>,
    /// Whether only its sources and receivers can read its payloads. Off by default, as it costs each batch 28 B and a
    /// pass of a cipher at both ends. Turn it on where relays must not read commands (journal/sealed-streams.md).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sealed: bool,
    pub order: Option<Order>,
}

/// An order to restart a stream's log, as `log restart` writes it. It counts only in the version that first has its era.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub era: u16,
    pub writer: Option<String>,
    /// The keepers that begin the era, each with its run's id in hex, or [`ANY_RUN`].
    pub runs: BTreeMap<String, String>,
    /// Whether it may give up acknowledged batches.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub gives_up: bool,
}

/// Stands for whichever run of a keeper answers.
pub const ANY_RUN: &str = "any";

/// A `[[node]]` table. See [`crate::Node`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    #[serde(deserialize_with = "text::word")]
    pub role: Role,
    /// Its public key, in hex.
    pub key: String,
    /// The address of its links, where a link names none. A receiver with none dials out.
    pub address: Option<SocketAddr>,
    pub site: Option<String>,
    pub position: Option<[f32; 2]>,
    pub takes: Option<Vec<String>>,
    /// The groups that a receiver is in, by which publishers name it among others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
    // On, others' batches cost a receiver's lines next to nothing. Off by default, as its relays must then decode, and a
    // command that both uplinks lose takes a round trip more. Turn it on for narrow lines. See journal/addressed-only.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub addressed_only: bool,
    /// See [`crate::OwnRate`].
    pub addressed_rate: Option<u32>,
    pub addressed_bytes: Option<u32>,
    // On, plans avoid the node, so that stopping it stalls nobody. Off by default, as its capacity would go
    // unused. Turn it on before removing a relay, or while one is in doubt. See journal/planner.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drained: bool,
    /// The most memory that it fills with batches for those who are behind.
    pub store_mb: Option<u32>,
    /// The most disk that a monitor fills with its history of batches.
    pub history_mb: Option<u32>,
    /// See [`crate::Resources`].
    pub cores: Option<u32>,
    pub nic_mbit: Option<u32>,
    pub memory_mb: Option<u32>,
}

/// A `[[link]]` table. See [`crate::Link`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub name: String,
    pub ends: [String; 2],
    /// The two ends' addresses, if not the nodes' own.
    pub addresses: Option<[SocketAddr; 2]>,
    #[serde(default = "defaults::delay_ms")]
    pub delay_ms: f64,
    #[serde(default = "defaults::loss")]
    pub loss: f64,
    /// The mean number of datagrams lost in a row.
    pub burst: Option<f64>,
    pub capacity_mbit: Option<Capacity>,
    #[serde(default = "defaults::mtu")]
    pub mtu: u16,
    // On, routers can put the link's datagrams first. Off by default, as a mark means what each network makes
    // of it. Turn it on where a shared line has a class for control traffic.
    #[serde(default)]
    pub dscp: u8,
    // As a node's `drained`: off so that the link is used, and on before it is removed or while it is bad.
    // See journal/planner.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drained: bool,
    // On, an idle receiver moves a tenth of the bytes. Off by default, as `silent` comes 15 s later, and a command after
    // a pause waits a round trip. Turn it on where bytes are paid for. See journal/dial-out.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub metered: bool,
}

/// A link's capacity in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a number of Mbit/s, or one for each direction, as in [100, 10]")]
pub enum Capacity {
    /// The same each way.
    Both(f64),
    /// From the first end, then from the second.
    Each([f64; 2]),
}

impl Capacity {
    /// From the first end, then from the second.
    pub fn each_way(self) -> [f64; 2] {
        match self {
            Self::Both(mbit) => [mbit; 2],
            Self::Each(mbit) => mbit,
        }
    }
}

/// What is wrong with a draft, and where.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct Mistake {
    /// The top-level key.
    pub key: &'static str,
    /// Which of that key's tables.
    pub entry: Option<usize>,
    /// What is wrong.
    pub cause: String,
}

impl Mistake {
    pub(crate) fn at(key: &'static str, entry: impl Into<Option<usize>>) -> impl Fn(String) -> Self {
        let entry = entry.into();
        move |cause| Self { key, entry, cause }
    }

    /// The same mistake, with its line in the file that the draft came from.
    pub fn locate(&self, text: &Text) -> FileError {
        text.error_at(self.key, self.entry, &self.cause)
    }
}

impl Draft {
    /// A draft with the default settings and no nodes.
    pub fn new(deployment: DeploymentId, operator: PublicKey) -> Self {
        Self {
            deployment: deployment.to_string(),
            operators: vec![operator.to_string()],
            revoked: Vec::new(),
            k: None,
            t: defaults::t(),
            plan: defaults::plan(),
            quarantine: defaults::quarantine(),
            retention_s: defaults::retention_s(),
            format: None,
            failover: None,
            streams: Vec::new(),
            nodes: Vec::new(),
            links: Vec::new(),
        }
    }

    /// The file's text.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a draft holds only what TOML can")
    }
}

impl Stream {
    /// A stream of usual batches.
    pub fn new(name: &str, sources: Vec<String>, keepers: Vec<String>, rate: u32) -> Self {
        Self {
            name: name.into(),
            sources,
            keepers,
            rate,
            batch_bytes: defaults::batch_bytes(),
            era: 0,
            keep_s: None,
            keep_mb: None,
            within_ms: None,
            expire_before: None,
            sealed: false,
            order: None,
            spares: Vec::new(),
        }
    }
}

impl Node {
    /// A node with the default settings.
    pub fn new(name: &str, role: Role, key: PublicKey, address: impl Into<Option<SocketAddr>>) -> Self {
        let (name, key, address) = (name.into(), key.to_string(), address.into());
        Self {
            name,
            role,
            key,
            address,
            site: None,
            position: None,
            takes: None,
            groups: Vec::new(),
            addressed_only: false,
            addressed_rate: None,
            addressed_bytes: None,
            drained: false,
            store_mb: None,
            history_mb: None,
            cores: None,
            nic_mbit: None,
            memory_mb: None,
        }
    }
}

impl Link {
    /// A link with the default settings, named after its ends.
    pub fn new(a: &str, b: &str) -> Self {
        Self {
            name: format!("{a}--{b}"),
            ends: [a.into(), b.into()],
            addresses: None,
            delay_ms: defaults::delay_ms(),
            loss: defaults::loss(),
            burst: None,
            capacity_mbit: None,
            mtu: defaults::mtu(),
            dscp: 0,
            metered: false,
            drained: false,
        }
    }
}

pub(crate) mod defaults {
    use crate::PlanKind;

    pub fn t() -> u8 {
        4
    }
    pub fn plan() -> PlanKind {
        PlanKind::Lean
    }
    pub fn quarantine() -> bool {
        true
    }
    pub fn retention_s() -> u32 {
        45
    }
    pub fn batch_bytes() -> u32 {
        48_000
    }
    pub fn delay_ms() -> f64 {
        1.0
    }
    pub fn loss() -> f64 {
        0.01
    }
    pub fn mtu() -> u16 {
        1500
    }
}
