//! One simulated machine: its disk, and the process that may be running on it.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, Mesh, NodeId, PublicKey, SecretKey};
use rankcast_wire::{Counters, Identity, Lane, LinkHealth, Time, disk::MemoryDisk};

/// What outlives a process.
pub struct Host {
    pub mesh: Mesh,
    pub key: SecretKey,
    /// The key that it moves to when a topology lists it.
    pub next_key: Option<SecretKey>,
    /// Neighbours that have not heard of its new key expect this one.
    pub previous_key: Option<SecretKey>,
    pub disk: MemoryDisk,
    /// The totals of earlier runs.
    pub counted: Counters,
    pub run: u32,
    pub process: Option<Process>,
}

pub struct Process {
    pub identity: Identity,
    pub lanes: BTreeMap<Lane, Running>,
    /// Its monotonic clock, less the world's.
    pub clock_offset: u64,
    /// What has piled up, while it is paused.
    pub backlog: Option<Vec<(Lane, Input)>>,
    pub paused_at: Time,
    pub disk_free_at: Time,
    pub links_up: BTreeSet<LinkId>,
    /// What each link had seen before this process started.
    pub health_before: BTreeMap<LinkId, LinkHealth>,
}

pub struct Running {
    pub machine: Box<dyn Machine>,
    pub out: Output,
    /// The tick that is on the agenda, by the world's clock.
    pub armed: Option<Time>,
}

impl Host {
    pub fn awake(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.backlog.is_none())
    }

    /// Whether it would accept `peer` on a link.
    pub fn accepts(&self, link: LinkId, peer: NodeId, keys: &Host) -> bool {
        self.mesh.links.contains_key(&link) && self.mesh.key(peer).is_some_and(|key| keys.holds(key))
    }

    fn holds(&self, wanted: PublicKey) -> bool {
        [&self.key]
            .into_iter()
            .chain(&self.next_key)
            .chain(&self.previous_key)
            .any(|key| key.public() == wanted)
    }

    /// The running process's totals.
    pub fn counters(&self) -> Counters {
        let mut total = Counters::default();
        for lane in self.process.iter().flat_map(|process| process.lanes.values()) {
            total.merge(&lane.out.io.counters);
        }
        total
    }
}
