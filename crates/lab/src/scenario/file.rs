//! A scenario file's tables, as written. `docs/lab.md` describes each key.

use std::collections::BTreeMap;

use rankcast_topology::{PlanKind, Resources, Role, draft::Capacity, text};
use rankcast_wire::MAX_BATCH_BYTES;
use serde::Deserialize;

use super::{Arrivals, Audience, Bounds, Conditions, LieKind, SizeBand, SlowReader, Traffic};

/// The latest time that a scenario may name: a day.
pub const MAX_SECONDS: f64 = 86_400.0;
pub const MAX_RATE: f64 = 100_000.0;

/// `value`, if it is from `low` to `high`.
pub fn within<T: PartialOrd + std::fmt::Display>(key: &str, value: T, low: T, high: T) -> Result<T, String> {
    match value >= low && value <= high {
        true => Ok(value),
        false => Err(format!("{key} is {value}, and must be from {low} to {high}")),
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct File {
    pub seed: Option<u64>,
    pub duration: Option<f64>,
    pub k: Option<u8>,
    pub t: Option<u8>,
    #[serde(deserialize_with = "text::some_word")]
    pub plan: Option<PlanKind>,
    pub quarantine: Option<bool>,
    #[serde(deserialize_with = "text::some_word")]
    pub failover: Option<rankcast_topology::Failover>,
    pub retention: Option<u32>,
    pub keep: Option<u32>,
    pub keep_mb: Option<u32>,
    pub within_ms: Option<u32>,
    // Every stream's `sealed`: see the topology's.
    pub sealed: bool,
    // On, the promises are tried under faults that nobody chose. Off by default, so that a run has only the
    // faults that it lists. Turn it on, with many seeds, to look for bugs. See journal/outside-checks.md.
    pub chaos: bool,
    // On, nodes skip the shaper, which took about 5% of their time in one profile. Off by default, as
    // loopback has no loss or delay of its own. Turn it on across a network that has them. See
    // journal/lab.md.
    pub real_links: bool,
    pub addressed_only: Several<String>,
    pub groups: BTreeMap<String, Several<String>>,
    pub generate: Option<Generate>,
    pub hosts: super::hosts::HostsTable,
    pub links: ConditionKeys,
    pub keeper_links: ConditionKeys,
    pub traffic: TrafficKeys,
    pub roles: BTreeMap<Role, MachineKeys>,
    pub node: Vec<NodeTable>,
    pub link: Vec<LinkTable>,
    pub stream: Vec<StreamTable>,
    pub fault: Vec<FaultTable>,
    pub liar: Vec<LiarTable>,
    pub expect: BTreeMap<String, Bounds>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Generate {
    pub sources: usize,
    pub standbys: usize,
    pub relays: usize,
    pub receivers: usize,
    pub monitors: usize,
}

impl Default for Generate {
    fn default() -> Self {
        Self { sources: 1, standbys: 0, relays: 6, receivers: 8, monitors: 1 }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeTable {
    pub name: String,
    #[serde(deserialize_with = "text::word")]
    pub role: Role,
    pub site: Option<String>,
    pub position: Option<[f32; 2]>,
    pub takes: Option<Vec<String>>,
    pub cpu_share: Option<f64>,
    pub stall_ms: Option<f64>,
    pub store_mb: Option<u32>,
    pub cores: Option<u32>,
    pub nic_mbit: Option<u32>,
    pub memory_mb: Option<u32>,
    #[serde(default)]
    pub slow_readers: Vec<SlowReaderTable>,
}

/// What every node of one role declares, unless its own table says otherwise.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MachineKeys {
    pub cores: Option<u32>,
    pub nic_mbit: Option<u32>,
    pub memory_mb: Option<u32>,
}

impl MachineKeys {
    /// What a node declares itself, and these keys for the rest.
    pub fn under(self, own: Resources) -> Resources {
        Resources {
            cores: own.cores.or(self.cores),
            nic_mbit: own.nic_mbit.or(self.nic_mbit),
            memory_mb: own.memory_mb.or(self.memory_mb),
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowReaderTable {
    pub rate: f64,
    #[serde(default)]
    pub from: f64,
    pub until: Option<f64>,
}

impl SlowReaderTable {
    /// Unless it says otherwise, it is slow until the load ends.
    pub fn resolve(&self, duration: f64) -> Result<SlowReader, String> {
        let from = within("a slow reader's from", self.from, 0.0, MAX_SECONDS)?;
        Ok(SlowReader {
            rate: within("a slow reader's rate", self.rate, 0.0, MAX_RATE)?,
            from,
            until: within("a slow reader's until", self.until.unwrap_or(duration), from, MAX_SECONDS)?,
        })
    }
}

/// A share of one core. Below the least, a node's start alone would take minutes.
pub fn cpu_share(share: f64) -> Result<f64, String> {
    within("cpu_share", share, 0.0001, 1.0)
}

/// One value, or a list.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "one value, or a list of values, of this key's type")]
pub enum Several<T> {
    One(T),
    List(Vec<T>),
}

impl<T> Default for Several<T> {
    fn default() -> Self {
        Self::List(Vec::new())
    }
}

impl<T> std::ops::Deref for Several<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        match self {
            Self::One(one) => std::slice::from_ref(one),
            Self::List(list) => list,
        }
    }
}

/// A number, or a word in its place.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "a number or a word")]
pub enum NumberOrWord {
    Number(f64),
    Word(String),
}

/// Declares a set of optional keys, and the tables that hold them beside keys of their own.
/// Serde cannot refuse unknown keys in a flattened struct.
macro_rules! shared_keys {
    ($keys:ident $fields:tt $($table:ident $own:tt)*) => {
        shared_keys!(@struct $keys $fields {});
        $(shared_keys!(@struct $table $fields $own); shared_keys!(@view $table $keys $fields);)*
    };
    (@struct $name:ident { $($(#[$a:meta])* $key:ident: $of:ty,)* } { $($(#[$b:meta])* $own:ident: $ty:ty,)* }) => {
        #[derive(Clone, Debug, Default, PartialEq, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $($(#[$b])* pub $own: $ty,)*
            $($(#[$a])* pub $key: Option<$of>,)*
        }
    };
    (@view $table:ident $keys:ident { $($(#[$a:meta])* $key:ident: $of:ty,)* }) => {
        impl $table {
            pub fn keys(&self) -> $keys {
                $keys { $($key: Clone::clone(&self.$key),)* }
            }
        }
    };
}

shared_keys! {
    ConditionKeys {
        delay_ms: f64,
        jitter_ms: f64,
        late: f64,
        late_ms: f64,
        stall_ms: f64,
        duplicates: f64,
        capacity_mbit: Capacity,
        bucket_kb: f64,
        mtu: u16,
        loss: f64,
        burst: f64,
        corruption: f64,
    }
    LinkTable {
        ends: [String; 2],
        name: Option<String>,
    }
    FaultTable {
        #[serde(deserialize_with = "text::word")]
        kind: FaultKind,
        at: Option<f64>,
        on_ack: Option<String>,
        on_last_lie: Option<String>,
        after: Option<f64>,
        #[serde(rename = "for")]
        lasts: Option<f64>,
        stagger: Option<f64>,
        nodes: Option<Several<String>>,
        others: Option<Several<String>>,
        links: Option<Several<String>>,
        // On, a partition cuts one direction, which its two ends see differently. Off by default, as most
        // cuts take both. Turn it on to test that case.
        one_way: Option<bool>,
        disk: Option<NumberOrWord>,
        seconds: Option<f64>,
        cpu_share: Option<f64>,
        stream: Option<String>,
        group: Option<String>,
    }
}

shared_keys! {
    TrafficKeys {
        rate: Several<f64>,
        declared_rate: u32,
        #[serde(default, deserialize_with = "text::some_word")]
        arrivals: Arrivals,
        clump: u32,
        size: u32,
        sizes: Vec<SizeBand>,
        audiences: Vec<Audience>,
        valid_for_ms: u32,
        confirm: bool,
    }
    StreamTable {
        name: String,
        sources: Option<Vec<String>>,
        keepers: Option<Vec<String>>,
        keeper_count: Option<usize>,
        spare_count: Option<usize>,
        publisher_at: Option<String>,
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    #[default]
    Kill,
    Stop,
    Restart,
    Pause,
    Partition,
    Degrade,
    Starve,
    ClockStep,
    Takeover,
    RestartLog,
    RotateKey,
    ApplyTopology,
    Regroup,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LiarTable {
    pub relay: Option<String>,
    #[serde(deserialize_with = "text::word")]
    pub kind: LieKind,
    pub from: f64,
    pub until: Option<f64>,
    pub rank: Option<NumberOrWord>,
    pub share: Option<f64>,
    pub count: Option<u64>,
    pub every: f64,
    pub victims: Several<String>,
    pub colluders: Several<String>,
    pub accuse: Option<String>,
    // On, it tests lies that matter only when other packets are lost. Off by default, as most such lies spoil
    // nothing. Turn it on beside loss.
    pub spares_only: bool,
    pub delay: Option<f64>,
    pub says: super::FalseWord,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            delay_ms: 1.0,
            jitter_ms: 0.0,
            late: 0.0,
            late_ms: 10.0,
            stall_ms: 0.0,
            duplicates: 0.0,
            capacity_mbit: [None; 2],
            bucket_kb: 0.0,
            mtu: 1500,
            loss: 0.0,
            burst: 1.0,
            corruption: 0.0,
        }
    }
}

impl ConditionKeys {
    /// `base`, with these keys in place of its own.
    pub fn over(&self, base: Conditions) -> Result<Conditions, String> {
        let capacity = |side: usize| {
            let mbit = self.capacity_mbit.map(|mbit| mbit.each_way()[side]).or(base.capacity_mbit[side]);
            mbit.map(|mbit| within("capacity_mbit", mbit, 0.01, 1e7)).transpose()
        };
        Ok(Conditions {
            delay_ms: within("delay_ms", self.delay_ms.unwrap_or(base.delay_ms), 0.0, 2000.0)?,
            jitter_ms: within("jitter_ms", self.jitter_ms.unwrap_or(base.jitter_ms), 0.0, 2000.0)?,
            late: within("late", self.late.unwrap_or(base.late), 0.0, 1.0)?,
            late_ms: within("late_ms", self.late_ms.unwrap_or(base.late_ms), 0.0, 2000.0)?,
            stall_ms: within("stall_ms", self.stall_ms.unwrap_or(base.stall_ms), 0.0, 2000.0)?,
            duplicates: within("duplicates", self.duplicates.unwrap_or(base.duplicates), 0.0, 1.0)?,
            capacity_mbit: [capacity(0)?, capacity(1)?],
            bucket_kb: within("bucket_kb", self.bucket_kb.unwrap_or(base.bucket_kb), 0.0, 1e5)?,
            mtu: within("mtu", self.mtu.unwrap_or(base.mtu), 576, u16::MAX)?,
            loss: within("loss", self.loss.unwrap_or(base.loss), 0.0, 1.0)?,
            burst: within("burst", self.burst.unwrap_or(base.burst), 1.0, 10_000.0)?,
            corruption: within("corruption", self.corruption.unwrap_or(base.corruption), 0.0, 1.0)?,
        })
    }
}

impl Default for Traffic {
    fn default() -> Self {
        let sizes = vec![SizeBand { min: 48_000, max: 48_000, weight: 1.0 }];
        Self {
            rates: vec![20.0],
            declared_rate: None,
            arrivals: Arrivals::Even,
            clump: 8,
            sizes,
            audiences: Vec::new(),
            valid_for_ms: None,
            confirm: false,
        }
    }
}

impl TrafficKeys {
    /// `base`, with these keys in place of its own.
    pub fn over(&self, base: &Traffic) -> Result<Traffic, String> {
        let sizes = match (self.size, &self.sizes) {
            (Some(_), Some(_)) => return Err("give `size` or `sizes`, not both".into()),
            (Some(size), None) => vec![SizeBand { min: size, max: size, weight: 1.0 }],
            (None, sizes) => sizes.as_ref().unwrap_or(&base.sizes).clone(),
        };
        let rates = self.rate.as_deref().unwrap_or(&base.rates).to_vec();
        if rates.is_empty() || sizes.is_empty() {
            return Err("`rate` and `sizes` need at least one entry".into());
        }
        for &rate in &rates {
            within("rate", rate, 0.0, MAX_RATE)?;
        }
        for band in &sizes {
            within("size", band.min, 1, MAX_BATCH_BYTES as u32)?;
            within("a band's max", band.max, band.min, MAX_BATCH_BYTES as u32)?;
            within("a band's weight", band.weight, 1e-9, 1e9)?;
        }
        let audiences = self.audiences.as_ref().unwrap_or(&base.audiences).clone();
        audiences.iter().try_for_each(Audience::check)?;
        Ok(Traffic {
            rates,
            declared_rate: self.declared_rate.or(base.declared_rate),
            arrivals: self.arrivals.unwrap_or(base.arrivals),
            clump: within("clump", self.clump.unwrap_or(base.clump), 1, 10_000)?,
            sizes,
            audiences,
            valid_for_ms: self.valid_for_ms.or(base.valid_for_ms),
            confirm: self.confirm.unwrap_or(base.confirm),
        })
    }
}
