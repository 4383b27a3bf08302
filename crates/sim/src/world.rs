//! The world: its machines and wires, its controls, and the loop that runs whatever is due.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_driver::Datagrams;
use rankcast_link::Keyring;
use rankcast_protocol::{Input, Machine};
use rankcast_topology::{LinkId, Mesh, NodeId, SecretKey};
use rankcast_wire::{
    Counters, Event, Identity, Lane, Time,
    api::{Reply, Request},
    disk::MemoryDisk,
    moves::Move,
};

use crate::{
    Conditions, Meter, Placement, Wire,
    agenda::{Agenda, Due, Local},
    process::{Mail, Process},
    processor::Processor,
    shards::Shards,
};

/// Where the wall clock starts, in Unix microseconds.
pub const WALL_START: u64 = 1_800_000_000_000_000;

/// Makes a lane's state machine, each time that a node starts.
pub type Factory = Box<dyn FnMut(&Identity, Lane) -> Box<dyn Machine> + Send>;

/// Something that a node told the outside.
#[derive(Debug)]
pub enum Happening {
    /// It answered a client. A lease is by the world's clock.
    Reply(NodeId, Reply),
    /// It told operators.
    Event(NodeId, Event),
}

/// All that a process acts on, beyond its own machine.
pub(crate) struct Outside {
    pub factory: Factory,
    pub rng: ChaCha8Rng,
    pub agenda: Agenda,
    /// By link and sender.
    pub wires: BTreeMap<(LinkId, NodeId), Wire>,
    /// The node at the first of two addresses that a link has had.
    pub listeners: BTreeMap<((SocketAddr, SocketAddr), LinkId), NodeId>,
    /// What each machine has saved of its present and former links.
    pub known_links: BTreeMap<NodeId, Bytes>,
    /// In a world of several shards: what this one has sent in the present window, with when and where it arrives.
    pub leaving: Option<Vec<(Time, NodeId, Datagrams)>>,
}

impl Outside {
    pub fn deliver(&mut self, at: Time, to: NodeId, datagrams: Datagrams) {
        match &mut self.leaving {
            Some(leaving) => leaving.push((at, to, datagrams)),
            None => self.agenda.add(at, Due::Arrival(to, datagrams)),
        }
    }
}

/// One machine: what outlives a process.
struct Host {
    mesh: Mesh,
    key: SecretKey,
    /// The key that it moves to when a topology lists it.
    next_key: Option<SecretKey>,
    /// Neighbours that have not heard of its new key expect this one.
    previous_key: Option<SecretKey>,
    keyring: Keyring,
    disk: MemoryDisk,
    cpu_share: Option<f64>,
    stall: Duration,
    /// The totals of earlier runs.
    counted: Counters,
    cpu_time: Duration,
    run: u32,
    process: Option<Process>,
}

impl Host {
    fn new(key: SecretKey, mesh: Mesh) -> Self {
        let (next_key, previous_key, keyring, disk, cpu_share, stall, counted, cpu_time, run, process) =
            Default::default();
        Self {
            mesh,
            key,
            next_key,
            previous_key,
            keyring,
            disk,
            cpu_share,
            stall,
            counted,
            cpu_time,
            run,
            process,
        }
    }

    fn load_keys(&self) {
        self.keyring.set(&self.keys());
    }

    fn keys(&self) -> Vec<SecretKey> {
        [&self.key].into_iter().chain(&self.next_key).chain(&self.previous_key).cloned().collect()
    }
}

/// Machines that take turns on one core, with the wires that they send on.
pub(crate) struct Shard {
    pub outside: Outside,
    hosts: BTreeMap<NodeId, Host>,
}

/// A mesh of simulated machines. Methods that name a node panic if it was never added.
pub struct World {
    shards: Shards,
    placement: Arc<Placement>,
}

impl World {
    /// An empty world.
    pub fn new(seed: u64, factory: Factory) -> Self {
        Self::sharded(seed, vec![factory])
    }

    /// An empty world that can use a core for each factory. With several, whatever is done to it takes effect up to the
    /// least delay of a wire later.
    pub fn sharded(seed: u64, factories: Vec<Factory>) -> Self {
        let is_divided = factories.len() > 1;
        let shard = |(factory, place)| {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            rng.set_stream(place);
            let ((agenda, wires, listeners, known_links, hosts), leaving) =
                (Default::default(), is_divided.then(Vec::new));
            Shard { outside: Outside { factory, rng, agenda, wires, listeners, known_links, leaving }, hosts }
        };
        let shards = Shards::new(factories.into_iter().zip(0..).map(shard).collect());
        Self { shards, placement: Arc::new(Placement::single()) }
    }

    /// Spreads the lanes of nodes that start from now on over several workers, which share the node's cores.
    pub fn set_placement(&mut self, placement: Placement) {
        self.placement = Arc::new(placement);
    }

    /// The true time, which starts at zero.
    pub fn now(&self) -> Time {
        self.shards.now
    }

    /// Runs until a node tells the outside something, or until `limit`.
    pub fn run_until(&mut self, limit: Time) -> Option<Happening> {
        self.shards.run_until(limit)
    }

    /// Sets up a machine with an empty disk and lays its links, or gives a stopped one another key
    /// and topology. It does not start the node.
    pub fn install(&mut self, node: NodeId, key: SecretKey, mesh: Mesh) {
        mesh.neighbours(node).iter().for_each(|far| self.shards.note_delay(far.delay));
        let shard = self.shards.of_mut(node);
        shard.lay_links(node, &mesh);
        let host = shard.hosts.entry(node).or_insert_with(|| Host::new(key.clone(), mesh.clone()));
        (host.key, host.mesh) = (key, mesh);
        host.load_keys();
    }

    /// Takes away a stopped node's record of the links that it has had.
    pub fn forget_links(&mut self, node: NodeId) {
        self.shards.of_mut(node).outside.known_links.remove(&node);
    }

    /// Gives a node the key that a coming topology will list for it.
    pub fn prepare_key(&mut self, node: NodeId, key: SecretKey) {
        let host = self.shards.of_mut(node).host(node);
        host.next_key = Some(key);
        host.load_keys();
        if host.mesh.nodes.get(&node).is_some_and(|it| it.role == rankcast_topology::Role::Receiver) {
            let keys = host.keys();
            self.shards.of_mut(node).with_process(node, |process, outside| process.hold_keys(&keys, outside));
        }
    }

    /// Starts a node, unless it is running.
    pub fn start(&mut self, node: NodeId) {
        let Shard { outside, hosts } = self.shards.of_mut(node);
        let host = hosts.get_mut(&node).expect("the node has been installed");
        if host.process.is_none() {
            let entropy = outside.rng.random();
            let identity = Identity {
                node,
                key: host.key.clone(),
                mesh: host.mesh.clone(),
                room: usize::MAX,
                held_keys: host.keys(),
                entropy,
            };
            let mut processor = (Processor::new(host.cpu_share, &host.mesh, node), self.placement.clone());
            processor.0.stall = host.stall;
            host.process = Some(Process::start(identity, host.keyring.clone(), host.run, processor, outside));
        }
    }

    /// Cuts a node's power: it loses its memory and its unsynced writes.
    pub fn kill(&mut self, node: NodeId) {
        let mut rng = ChaCha8Rng::from_rng(&mut self.shards.of_mut(node).outside.rng);
        let (counted, cpu_time, host) =
            (self.counters(node), self.cpu_time(node), self.shards.of_mut(node).host(node));
        (host.counted, host.cpu_time, host.process) = (counted, cpu_time, None);
        host.run += 1;
        host.disk.crash(|| rng.random());
    }

    /// Freezes a node. Its clock keeps counting, and its socket fills.
    pub fn pause(&mut self, node: NodeId) {
        self.shards.of_mut(node).with_process(node, |process, outside| {
            _ = process.paused_since.get_or_insert(outside.agenda.now)
        });
    }

    /// When a node froze, if it is paused.
    pub fn paused_since(&self, node: NodeId) -> Option<Time> {
        self.shards.of(node).hosts[&node].process.as_ref()?.paused_since
    }

    /// Wakes a paused node.
    pub fn resume(&mut self, node: NodeId) {
        self.shards.of_mut(node).with_process(node, Process::resume);
    }

    /// Leaves a node this share of one core, or with none all that it needs for the declared load.
    pub fn set_cpu_share(&mut self, node: NodeId, share: Option<f64>) {
        let host = self.shards.of_mut(node).host(node);
        host.cpu_share = share;
        host.process.iter_mut().for_each(|process| process.machine.processor.set_share(share, &host.mesh));
    }

    /// From its next start on, a node waits for a processor once in each such span, for a random part of it.
    pub fn set_stall(&mut self, node: NodeId, span: Duration) {
        self.shards.of_mut(node).host(node).stall = span;
    }

    /// Has a meter watch a running node until it stops, or takes its meter away.
    pub fn set_meter(&mut self, node: NodeId, meter: Option<&'static dyn Meter>) {
        self.shards.of_mut(node).with_process(node, |process, _| process.machine.processor.meter = meter);
    }

    /// Hands a client's request to a lane. A stopped node ignores it.
    pub fn request(&mut self, node: NodeId, lane: Lane, request: Request) {
        self.shards.of_mut(node).post(node, lane, Mail::Input(lane, Input::Request(request)));
    }

    /// A node's disk, to copy or replace.
    pub fn disk(&mut self, node: NodeId) -> &mut MemoryDisk {
        &mut self.shards.of_mut(node).host(node).disk
    }

    /// The newest topology that a node holds.
    pub fn mesh(&self, node: NodeId) -> &Mesh {
        &self.shards.of(node).hosts[&node].mesh
    }

    /// A node's totals over all its runs.
    pub fn counters(&self, node: NodeId) -> Counters {
        let host = &self.shards.of(node).hosts[&node];
        let mut total = host.process.as_ref().map(|it| it.machine.counters()).unwrap_or_default();
        total.merge(&host.counted);
        total
    }

    /// What a node's work has cost over all its runs, on a whole core.
    pub fn cpu_time(&self, node: NodeId) -> Duration {
        let host = &self.shards.of(node).hosts[&node];
        host.cpu_time
            + host
                .process
                .as_ref()
                .map(|process| process.machine.processor.used(self.now()))
                .unwrap_or_default()
    }

    /// Sets what a link does to what `from` sends. An installed node's topology must have the link.
    pub fn set_conditions(&mut self, link: LinkId, from: NodeId, conditions: Conditions) {
        self.shards.note_delay(conditions.delay);
        self.shards
            .of_mut(from)
            .outside
            .wires
            .get_mut(&(link, from))
            .expect("the link has been laid")
            .conditions = conditions;
    }

    /// The bytes that `from` has sent on a link, IP headers included.
    pub fn sent_bytes(&self, link: LinkId, from: NodeId) -> u64 {
        self.shards.of(from).outside.wires.get(&(link, from)).map_or(0, Wire::sent_bytes)
    }
}

impl Shard {
    /// Runs until a node tells the outside something, or until `limit`.
    pub fn run_until(&mut self, limit: Time) -> Option<(Time, Happening)> {
        loop {
            match self.outside.agenda.next(limit)? {
                Due::Arrival(node, datagrams) => {
                    self.with_process(node, |process, outside| process.arrive(datagrams, outside))
                }
                Due::Local { node, run, .. } if self.hosts[&node].run != run => {}
                Due::Local { node, what: Local::Wake, .. } => self.with_process(node, Process::wake),
                Due::Local { node, what: Local::Leaving(batch), .. } => {
                    self.with_process(node, |process, outside| process.machine.leave(batch, outside))
                }
                Due::Local { node, what: Local::TakenIn(datagrams), .. } => {
                    self.with_process(node, |process, outside| process.take_in(datagrams, outside))
                }
                Due::Local { node, what: Local::Disk(lane, start, request), .. } => {
                    let done = self.host(node).disk.apply(request);
                    self.post(node, lane, Mail::Disk(lane, start, vec![done]));
                }
                Due::Local { node, what: Local::Saved(mesh), .. }
                    if mesh.version < self.hosts[&node].mesh.version => {}
                Due::Local { node, what: Local::Saved(mesh), .. } => self.adopt(node, mesh),
                Due::Local { what: Local::Tell(happening), .. } => {
                    return Some((self.outside.agenda.now, *happening));
                }
            }
        }
    }

    fn host(&mut self, node: NodeId) -> &mut Host {
        self.hosts.get_mut(&node).expect("the node has been installed")
    }

    /// Does nothing unless the node is running.
    fn with_process(&mut self, node: NodeId, act: impl FnOnce(&mut Process, &mut Outside)) {
        if let Some(process) = self.hosts.get_mut(&node).and_then(|host| host.process.as_mut()) {
            act(process, &mut self.outside);
        }
    }

    fn post(&mut self, node: NodeId, lane: Lane, mail: Mail) {
        self.with_process(node, |process, outside| process.post(lane, mail, outside));
    }

    fn adopt(&mut self, node: NodeId, mesh: Mesh) {
        self.lay_links(node, &mesh);
        let host = self.host(node);
        let listed = |key: &mut SecretKey| mesh.key(node) == Some(key.public());
        if let Some(key) = host.next_key.take_if(listed).or_else(|| host.previous_key.take_if(listed)) {
            host.previous_key = Some(std::mem::replace(&mut host.key, key));
            host.load_keys();
        }
        for op in Move::between(&host.mesh, &mesh, node).into_iter().map(Move::note) {
            host.disk.apply(rankcast_wire::disk::Request { token: 0, op });
        }
        host.mesh = mesh.clone();
        let key = host.key.clone();
        self.with_process(node, |process, outside| process.adopt(mesh, key, outside));
    }

    /// Lays the node's missing wires, with the topology's delay and no faults.
    fn lay_links(&mut self, node: NodeId, mesh: &Mesh) {
        let Outside { wires, listeners, rng, .. } = &mut self.outside;
        for far in mesh.neighbours(node) {
            let conditions = Conditions { delay: mesh.links[&far.link].delay, ..Conditions::default() };
            let (near, away) = mesh.links[&far.link].seen_from(node).expect("it is one of the node's links");
            for (from, to) in [(near, away), (away, near)] {
                wires.entry((far.link, from.node)).or_insert_with(|| Wire::new(conditions, rng.random()));
                listeners.insert(((to.address, from.address), far.link), to.node);
            }
        }
        for (id, rankcast_topology::Link { ends: [a, b], .. }) in mesh.links_to_former_addresses(node) {
            listeners
                .extend([(&a, &b), (&b, &a)].map(|(from, to)| (((to.address, from.address), id), to.node)));
        }
    }
}
