//! The world: its controls, and the loop that runs whatever is due.

mod step;

pub use step::WALL_START;

use std::collections::{BTreeMap, VecDeque};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_protocol::{Input, Machine};
use rankcast_topology::{LinkId, Mesh, NodeId, SecretKey};
use rankcast_wire::{
    Counters, Event, Identity, Lane, Time,
    api::{Reply, Request},
    disk::MemoryDisk,
};

use crate::{
    Conditions,
    agenda::{Agenda, Due},
    host::{Host, Process},
    network::Network,
};

/// Makes a lane's state machine, each time that a node starts.
pub type Factory = Box<dyn FnMut(&Identity, Lane) -> Box<dyn Machine>>;

/// Something that a node told the outside.
#[derive(Debug)]
pub enum Happening {
    /// It answered a client.
    Reply(NodeId, Reply),
    /// It told operators.
    Event(NodeId, Event),
}

/// A mesh of simulated machines. Methods that name a node panic if it was never added.
pub struct World {
    factory: Factory,
    rng: ChaCha8Rng,
    agenda: Agenda,
    network: Network,
    hosts: BTreeMap<NodeId, Host>,
    happened: VecDeque<Happening>,
}

impl World {
    /// An empty world.
    pub fn new(seed: u64, factory: Factory) -> Self {
        Self {
            factory,
            rng: ChaCha8Rng::seed_from_u64(seed),
            agenda: Agenda::default(),
            network: Network::default(),
            hosts: BTreeMap::new(),
            happened: VecDeque::new(),
        }
    }

    /// The true time, which starts at zero.
    pub fn now(&self) -> Time {
        self.agenda.now
    }

    /// Runs until a node tells the outside something, or until `limit`.
    pub fn run_until(&mut self, limit: Time) -> Option<Happening> {
        while self.happened.is_empty() {
            let due = self.agenda.next(limit)?;
            self.step(due);
        }
        self.happened.pop_front()
    }

    /// Sets up a machine with an empty disk and lays its links, or gives a stopped one another key
    /// and topology. It does not start the node.
    pub fn install(&mut self, node: NodeId, key: SecretKey, mesh: Mesh) {
        self.lay_links(node, &mesh);
        match self.hosts.get_mut(&node) {
            Some(host) => (host.key, host.mesh) = (key, mesh),
            None => {
                let (disk, counted) = (MemoryDisk::default(), Counters::default());
                self.hosts.insert(
                    node,
                    Host {
                        mesh,
                        key,
                        next_key: None,
                        previous_key: None,
                        disk,
                        counted,
                        run: 0,
                        process: None,
                    },
                );
            }
        }
    }

    /// Gives a node the key that a coming topology will list for it.
    pub fn prepare_key(&mut self, node: NodeId, key: SecretKey) {
        self.host(node).next_key = Some(key);
        self.review_links(node);
    }

    /// Starts a node, unless it is running.
    pub fn start(&mut self, node: NodeId) {
        let (entropy, clock_offset) = (self.rng.random(), self.rng.random_range(0..1 << 40));
        let health_before = self.inbound_health(node).into_iter().collect();
        let host = self.host(node);
        if host.process.is_some() {
            return;
        }
        host.run += 1;
        let run = host.run;
        let identity = Identity { node, key: host.key.clone(), mesh: host.mesh.clone(), entropy };
        let (lanes, disk_free_at) = (BTreeMap::new(), Time(0));
        host.process = Some(Process {
            identity,
            lanes,
            clock_offset,
            backlog: None,
            paused_at: Time(0),
            disk_free_at,
            links_up: Default::default(),
            health_before,
        });
        self.start_lanes(node);
        self.agenda.add(self.now(), Due::Health { node, run });
        self.review_links(node);
    }

    /// Cuts a node's power: it loses its memory and its unsynced writes.
    pub fn kill(&mut self, node: NodeId) {
        let mut rng = ChaCha8Rng::from_rng(&mut self.rng);
        self.stop(node);
        self.host(node).disk.crash(|| rng.random());
    }

    /// Freezes a node. Its clock keeps counting.
    pub fn pause(&mut self, node: NodeId) {
        let now = self.now();
        if let Some(process) = &mut self.host(node).process {
            process.paused_at = now;
            process.backlog.get_or_insert_default();
        }
        self.review_links(node);
    }

    /// When a node froze, if it is paused.
    pub fn paused_since(&self, node: NodeId) -> Option<Time> {
        self.hosts[&node].process.as_ref().filter(|process| process.backlog.is_some()).map(|p| p.paused_at)
    }

    /// Wakes a paused node.
    pub fn resume(&mut self, node: NodeId) {
        let Some(process) = &mut self.host(node).process else { return };
        let Some(backlog) = process.backlog.take() else { return };
        let ticks: Vec<_> = process.lanes.keys().map(|&lane| (lane, Input::Tick)).collect();
        for (lane, input) in backlog.into_iter().chain(ticks) {
            self.deliver(node, lane, input);
        }
        self.review_links(node);
    }

    /// Hands a client's request to a lane. A stopped node ignores it.
    pub fn request(&mut self, node: NodeId, lane: Lane, request: Request) {
        self.deliver(node, lane, Input::Request(request));
    }

    /// A node's disk, to copy or replace.
    pub fn disk(&mut self, node: NodeId) -> &mut MemoryDisk {
        &mut self.host(node).disk
    }

    /// The newest topology that a node holds.
    pub fn mesh(&self, node: NodeId) -> &Mesh {
        &self.hosts[&node].mesh
    }

    /// A node's totals over all its runs.
    pub fn counters(&self, node: NodeId) -> Counters {
        let mut total = self.hosts[&node].counters();
        total.merge(&self.hosts[&node].counted);
        total
    }

    /// Sets what a link does to what `from` sends. An installed node's topology must have the link.
    pub fn set_conditions(&mut self, link: LinkId, from: NodeId, conditions: Conditions) {
        let connection = self.network.connections.get_mut(&link).expect("the link has been laid");
        connection.pipes[connection.side(from)].wire.conditions = conditions;
        self.review_link(link);
    }

    /// The bytes that `from` has sent on a link, IP headers included.
    pub fn sent_bytes(&self, link: LinkId, from: NodeId) -> u64 {
        self.network
            .connections
            .get(&link)
            .map_or(0, |connection| connection.pipes[connection.side(from)].sent)
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).expect("the node has been installed")
    }

    fn lay_links(&mut self, node: NodeId, mesh: &Mesh) {
        for neighbour in mesh.neighbours(node) {
            self.network.lay(neighbour.link, &mesh.links[&neighbour.link], &mut self.rng);
        }
    }

    fn stop(&mut self, node: NodeId) {
        let host = self.host(node);
        host.counted.merge(&host.counters());
        host.process = None;
        for link in self.network.links_of.get(&node).into_iter().flatten() {
            if let Some(connection) = self.network.connections.get_mut(link) {
                connection.broken = connection.up;
                connection.pipes[connection.side(node)].clear();
            }
        }
        self.review_links(node);
    }
}
