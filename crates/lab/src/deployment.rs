//! A scenario's signed topology, and the operator who changes it. Keys follow from the seed, so
//! that several hosts agree on them without a word. They are for the lab alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, SocketAddr},
};

use rand::RngExt;
use rankcast_topology::{
    DeploymentId, Draft, Mesh, NodeId, SecretKey,
    draft::{self, Mistake},
};

use crate::{
    records::Effect,
    scenario::{LinkSpec, Scenario, StreamSpec},
    seeded,
};

/// The port of a node's links on loopback. Parallel links count up from it.
pub const PORT: u16 = 7400;
/// The first of real nodes' ports, and how many there are. They lie above most services', and below the system's own.
const OWN_PORTS: (u16, usize) = (20_000, 10_000);
/// Where no link is capped, a source may send this much faster than its load, to clear a backlog.
const HEADROOM: f64 = 1.5;

/// The topology in force.
pub struct Deployment {
    seed: u64,
    draft: Draft,
    mesh: Mesh,
    rotations: BTreeMap<String, u32>,
    /// The nodes that have been killed, and have not started since.
    dead: BTreeSet<String>,
}

/// The address of the node at `index`, in one of loopback's blocks. Index 0 is the lab's own.
pub fn loopback(block: u8, index: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(u32::from_be_bytes([127, block, 0, 1]) + index as u32)
}

fn key(seed: u64, name: &str, rotations: u32) -> SecretKey {
    SecretKey::from_seed(&seeded::rng(seed, "key", &format!("{name} {rotations}")).random())
}

fn operator(seed: u64) -> SecretKey {
    key(seed, "the operator", 0)
}

impl Deployment {
    /// Gives each node an address of its own in a block of loopback.
    pub fn on_loopback(scenario: &Scenario, block: u8) -> Result<Self, Mistake> {
        Self::new(scenario, |node, parallel| (loopback(block, node + 1), PORT + parallel).into())
    }

    /// The same, with a port for each node too. The kernel finds a socket by its port first, so with one port for all,
    /// each datagram to a dead node would have it look through the sockets of all others.
    pub fn on_own_ports(scenario: &Scenario, block: u8) -> Result<Self, Mistake> {
        Self::new(scenario, |node, parallel| {
            (loopback(block, node + 1), OWN_PORTS.0 + (node % OWN_PORTS.1) as u16 + parallel).into()
        })
    }

    /// `address` is given a node's place in the scenario, and how many earlier links join the same
    /// two nodes.
    pub fn new(
        scenario: &Scenario,
        mut address: impl FnMut(usize, u16) -> SocketAddr,
    ) -> Result<Self, Mistake> {
        let seed = scenario.seed;
        let mut draft = Draft {
            k: scenario.k,
            t: scenario.t,
            plan: scenario.plan,
            quarantine: scenario.quarantine,
            retention_s: scenario.retention,
            failover: Some(scenario.failover),
            ..Draft::new(DeploymentId(seeded::rng(seed, "deployment", "").random()), operator(seed).public())
        };
        let mut places = BTreeMap::new();
        for (place, node) in scenario.nodes.iter().enumerate() {
            places.insert(&node.name, place);
            let own = node.addressed_only.then(|| scenario.own_load(&node.name));
            draft.nodes.push(draft::Node {
                groups: node.groups.clone(),
                addressed_only: node.addressed_only,
                addressed_rate: own.map(|(rate, _)| rate.ceil().max(1.0) as u32),
                addressed_bytes: own.map(|(_, bytes)| bytes.ceil() as u32),
                site: node.site.clone(),
                position: node.position,
                takes: node.takes.clone(),
                store_mb: node.store_mb,
                cores: node.resources.cores,
                nic_mbit: node.resources.nic_mbit,
                memory_mb: node.resources.memory_mb,
                ..draft::Node::new(
                    &node.name,
                    node.role,
                    key(seed, &node.name, 0).public(),
                    address(place, 0),
                )
            });
        }
        let mut joined = BTreeMap::<_, u16>::new();
        for link in &scenario.links {
            let [a, b] = link.ends.each_ref().map(|end| places[end]);
            let earlier = joined.entry((a.min(b), a.max(b))).or_default();
            let addresses = (*earlier > 0).then(|| [address(a, *earlier), address(b, *earlier)]);
            draft.links.push(draft::Link { addresses, ..declare_link(link) });
            *earlier += 1;
        }
        let capped = scenario.links.iter().any(|link| link.conditions.capacity_mbit != [None; 2]);
        let headroom = if capped { 1.0 } else { HEADROOM };
        draft.streams = scenario.streams.iter().map(|stream| declare_stream(stream, headroom)).collect();
        draft.streams.iter_mut().for_each(|it| {
            (it.keep_s, it.keep_mb, it.sealed) = (Some(scenario.keep), scenario.keep_mb, scenario.sealed);
            it.within_ms = scenario.within_ms;
        });
        let mesh = draft.sign(None, &operator(seed))?;
        Ok(Self { seed, draft, mesh, rotations: BTreeMap::new(), dead: BTreeSet::new() })
    }

    /// The newest version.
    pub fn mesh(&self) -> &Mesh {
        &self.mesh
    }

    /// The key that the newest version lists for a node.
    pub fn key(&self, node: &str) -> SecretKey {
        key(self.seed, node, self.rotations.get(node).copied().unwrap_or(0))
    }

    /// Signs a version in which a node has a new key, and returns the nodes to offer it to.
    pub fn rotate_key(&mut self, name: &str) -> Result<Vec<NodeId>, Mistake> {
        *self.rotations.entry(name.to_owned()).or_default() += 1;
        let key = self.key(name).public().to_string();
        self.draft
            .nodes
            .iter_mut()
            .filter(|node| node.name == name)
            .for_each(|node| node.key.clone_from(&key));
        self.sign()?;
        let node = self.mesh.node_named(name).into_iter();
        Ok(node.flat_map(|node| self.mesh.neighbours(node)).map(|neighbour| neighbour.node).collect())
    }

    /// Follows which nodes run.
    pub fn note(&mut self, effect: &Effect) {
        match effect {
            Effect::Kill { node } => drop(self.dead.insert(node.clone())),
            Effect::Start { node, .. } => drop(self.dead.remove(node)),
            _ => {}
        }
    }

    /// Signs a version that restarts a stream's log from the keepers that run, or from all if those are too few, and
    /// returns the nodes to offer it to. Every host of a run must sign the same, so it cannot name their runs.
    pub fn restart_log(&mut self, name: &str) -> Result<Vec<NodeId>, Mistake> {
        for stream in self.draft.streams.iter_mut().filter(|stream| stream.name == name) {
            stream.era += 1;
            let running = Vec::from_iter(stream.keepers.iter().filter(|&keeper| !self.dead.contains(keeper)));
            let named = if running.len() > stream.keepers.len() / 2 {
                running
            } else {
                stream.keepers.iter().collect()
            };
            let runs =
                BTreeMap::from_iter(named.into_iter().map(|keeper| (keeper.clone(), draft::ANY_RUN.into())));
            // The lab's publishers offer again whatever is in doubt, so that the load goes on.
            stream.order = Some(draft::Order { era: stream.era, writer: None, runs, gives_up: false });
        }
        self.sign()?;
        let streams = self.mesh.streams.values().filter(|stream| stream.name == name);
        Ok(streams.flat_map(|stream| stream.sources.iter().chain(&stream.keepers)).copied().collect())
    }

    /// Signs a version in which each of some receivers has joined a group or left it, and returns the sources.
    pub fn regroup(&mut self, group: &String, receivers: &[String]) -> Result<Vec<NodeId>, Mistake> {
        for node in self.draft.nodes.iter_mut().filter(|node| receivers.contains(&node.name)) {
            if node.groups.extract_if(.., |it| it == group).count() == 0 {
                node.groups.push(group.clone());
            }
        }
        self.sign()?;
        Ok(self.mesh.streams.values().flat_map(|stream| &stream.sources).copied().collect())
    }

    /// Signs the next version.
    pub fn sign(&mut self) -> Result<(), Mistake> {
        self.mesh = self.draft.sign(Some(&self.mesh), &operator(self.seed))?;
        Ok(())
    }
}

fn declare_link(link: &LinkSpec) -> draft::Link {
    let conditions = link.conditions;
    let [forth, back] = conditions.capacity_mbit;
    draft::Link {
        name: link.name.clone(),
        delay_ms: (conditions.delay_ms + conditions.jitter_ms).min(2000.0),
        loss: (conditions.loss + conditions.corruption).min(0.5),
        burst: (conditions.burst > 1.0).then_some(conditions.burst.min(u8::MAX.into())),
        capacity_mbit: forth.zip(back).map(|each| draft::Capacity::Each(each.into())),
        mtu: conditions.mtu,
        ..draft::Link::new(&link.ends[0], &link.ends[1])
    }
}

fn declare_stream(stream: &StreamSpec, headroom: f64) -> draft::Stream {
    let peak = stream.traffic.rates.iter().copied().fold(1.0, f64::max);
    let rate = stream.traffic.declared_rate.unwrap_or((peak * headroom).ceil() as u32);
    draft::Stream {
        batch_bytes: stream.traffic.mean_size().ceil() as u32,
        spares: stream.spares.clone(),
        ..draft::Stream::new(&stream.name, stream.sources.clone(), stream.keepers.clone(), rate)
    }
}
