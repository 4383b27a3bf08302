//! What work costs. Plans, the choice of threads and the simulator all go by this one table.

use std::collections::BTreeMap;

use rankcast_topology::{Node, NodeId, OwnRate, Resources, Role, Stream, Topology};

use crate::{
    Feed, Loss, Plan,
    tariff::{Carriage, Tariff},
};

/// The datagrams that one system call moves, when there are enough.
const BATCH_DATAGRAMS: f64 = 40.0;
/// A node that declares no cores is taken to have so many, where nodes are compared.
const USUAL_CORES: u32 = 8;

/// A kind of work, with its nanoseconds on one Zen 5 core: for each, and for each thousand of its bytes.
#[derive(Clone, Copy, Debug)]
pub struct Cost(&'static str, u64, u64);

/// `journal/simulator.md` says where each figure comes from.
impl Cost {
    /// Coming out of a sleep. A node that is always busy never pays it.
    pub const WAKE: Self = Self("wake_ups", 15_000, 0);
    /// One round of the loop.
    pub const ROUND: Self = Self("rounds", 1_000, 0);
    /// A system call that reads a batch of datagrams.
    pub const READ: Self = Self("reads", 1_500, 100);
    /// One that sends a batch.
    pub const SEND: Self = Self("sends", 3_000, 200);
    /// Sealing or opening a frame.
    pub const SEAL: Self = Self("seals", 100, 130);
    /// Making or taking one of QUIC's datagrams, or a pulse.
    pub const LINK_DATAGRAM: Self = Self("link_datagrams", 1_700, 0);
    /// An input to a lane: hashing, and decoding or mixing, the frames that it brings.
    pub const INPUT: Self = Self("inputs", 500, 400);
    /// The same for a message.
    pub const MESSAGE: Self = Self("messages", Self::INPUT.1, Self::INPUT.2);
    /// Coding and hashing the frames or the message that a lane sends.
    pub const OUTPUT: Self = Self("outputs", 200, 280);
    /// Checking a signature.
    pub const VERIFY: Self = Self("signature_checks", 27_000, 0);
    /// Taking a batch from a client, with its hashing.
    pub const PUBLISH: Self = Self("published", 20_000, 1_000);
    /// Handing one to a client.
    pub const DELIVER: Self = Self("delivered", 10_000, 600);
    /// A disk operation, with what it reads or writes.
    pub const DISK: Self = Self("disk_operations", 10_000, 1_000);
    /// Signing a flight's header.
    pub const FLIGHT: Self = Self("flights", 18_000, 0);
    /// Signing a statement, with the checks of those that it cites.
    pub const EMISSION: Self = Self("emissions", 80_000, 0);
    /// What an error adds to a decode.
    pub const CORRECTED: Self = Self("corrected", 22_000, 0);
    /// A decode that fails for too large an error.
    pub const REFUSED: Self = Self("refused", Self::CORRECTED.1, 0);
    /// One that fails for too few packets.
    pub const SHORT: Self = Self("short", Self::CORRECTED.1, 0);
    /// Replaying a trail of a few hops.
    pub const AUDIT: Self = Self("audits", 200_000, 0);

    /// What counts of such work are called.
    pub fn name(self) -> &'static str {
        self.0
    }

    /// The nanoseconds of `count` such things, of so many `bytes` in all.
    pub fn nanos(self, count: u64, bytes: u64) -> u64 {
        self.1 * count + self.2 * bytes / 1000
    }

    /// The cores that so many things and bytes a second keep busy.
    fn cores(self, count: f64, bytes: f64) -> f64 {
        (self.1 as f64 * count + self.2 as f64 * bytes / 1e3) / 1e9
    }
}

/// What one stream takes of one node, at its declared rate.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The cores for all that does not grow with the node's children, but for sending to keepers.
    pub own: f64,
    /// The cores for making a feed, which all children share.
    pub making: f64,
    /// The cores for sealing and sending it to one child, which another thread can do.
    pub sending: f64,
    /// The same for all of a source's keepers.
    pub logging: f64,
    /// A feed's bytes a second, with IP headers.
    pub feed_bytes: f64,
    /// What a source sends to all its keepers, or a keeper takes.
    pub log_bytes: f64,
}

impl Work {
    /// For a node of this role, whose links are like `carriage`.
    fn new(topology: &Topology, role: Role, stream: &Stream, carriage: &Carriage) -> Self {
        let tariff = Tariff::new(topology, stream, 1.0);
        let (rate, flights) = (tariff.rate, tariff.rate / tariff.flight as f64);
        let (plain, feed_bytes) = (rate * f64::from(stream.batch_bytes), tariff.bytes(tariff.n, carriage));
        let moving = |call: Cost, bytes: f64| {
            let datagrams = bytes / 1500.0;
            call.cores(flights + datagrams / BATCH_DATAGRAMS, bytes) + Cost::SEAL.cores(datagrams, bytes)
        };
        let taking = |bytes| {
            moving(Cost::READ, bytes) + Cost::INPUT.cores(flights, bytes) + Cost::VERIFY.cores(flights, 0.0)
        };
        let own = match role {
            Role::Source => Cost::PUBLISH.cores(rate, plain) + Cost::FLIGHT.cores(flights, 0.0),
            Role::Keeper => taking(plain) + Cost::DISK.cores(flights, plain),
            Role::Relay => taking(feed_bytes) + Cost::EMISSION.cores(flights, 0.0),
            Role::Receiver => taking(feed_bytes) + Cost::DELIVER.cores(rate, plain),
            Role::Monitor => 0.0,
        };
        let keepers = if role == Role::Source { stream.keepers.len() as f64 } else { 0.0 };
        Self {
            own,
            making: if matches!(role, Role::Source | Role::Relay) {
                Cost::OUTPUT.cores(flights, feed_bytes)
            } else {
                0.0
            },
            sending: moving(Cost::SEND, feed_bytes),
            logging: keepers * moving(Cost::SEND, tariff.fetched()),
            feed_bytes,
            log_bytes: if role == Role::Keeper { 1.0 } else { keepers } * tariff.fetched(),
        }
    }

    /// For each stream that a node carries. All its links count as the `lossiest`.
    fn of_each(topology: &Topology, node: NodeId, lossiest: &Carriage) -> impl Iterator<Item = Self> {
        let carried = topology.streams.iter().filter(move |&(&id, _)| topology.carries(node, id));
        carried.map(move |(_, stream)| {
            let own = topology.addressed_only(node).map(|OwnRate { rate, batch_bytes }| Stream {
                rate,
                batch_bytes,
                ..stream.clone()
            });
            Self::new(topology, topology.nodes[&node].role, own.as_ref().unwrap_or(stream), lossiest)
        })
    }

    /// For each stream that a node carries, in the order of their ids.
    pub fn at(topology: &Topology, node: NodeId) -> Vec<Self> {
        let links = topology.links.values().filter(|link| link.ends.iter().any(|end| end.node == node));
        let lossiest = links.max_by(|a, b| a.loss.total_cmp(&b.loss));
        let carriage = lossiest.map(|link| Carriage::new(link, Loss::independent(link.loss), 1));
        carriage.iter().flat_map(|carriage| Self::of_each(topology, node, carriage)).collect()
    }
}

/// How full a node's machine is, if all its streams have equally many children there. Sources plan apart, so each stream
/// counts on no more of a node than that.
#[derive(Clone, Copy, Debug, Default)]
pub struct Machine {
    /// The sum over its streams.
    pub(crate) work: Work,
    /// The cores of its busiest stream that no other thread can take over.
    pub(crate) serial: f64,
    resources: Resources,
}

impl Machine {
    /// One for each node, in the order of their ids.
    pub fn all(topology: &Topology) -> Vec<Self> {
        let mut lossiest = BTreeMap::new();
        for link in topology.links.values() {
            for end in &link.ends {
                let known = lossiest.entry(end.node).or_insert(link);
                *known = if link.loss > known.loss { link } else { known };
            }
        }
        // Most nodes are alike, and working out spares takes long.
        let mut alike = BTreeMap::new();
        let machine = |(&id, node): (&NodeId, &Node)| {
            let Some(link) = lossiest.get(&id) else { return Self::default() };
            let loss = Loss::independent(link.loss);
            let streams = Vec::from_iter(topology.streams.keys().filter(|&&it| topology.carries(id, it)));
            let own = topology.addressed_only(id).map(<(u32, u32)>::from);
            let works = alike.entry((node.role, own, loss, link.mtu, streams)).or_insert_with(|| {
                Vec::from_iter(Work::of_each(topology, id, &Carriage::new(link, loss, 1)))
            });
            Self::new(topology, id, works)
        };
        topology.nodes.iter().map(machine).collect()
    }

    fn new(topology: &Topology, node: NodeId, works: &[Work]) -> Self {
        let sum = |of: fn(&Work) -> f64| works.iter().map(of).sum::<f64>();
        Self {
            work: Work {
                own: sum(|it| it.own),
                making: sum(|it| it.making),
                sending: sum(|it| it.sending),
                logging: sum(|it| it.logging),
                feed_bytes: sum(|it| it.feed_bytes),
                log_bytes: sum(|it| it.log_bytes),
            },
            serial: works.iter().map(|it| it.own + it.making).fold(0.0, f64::max),
            resources: topology.resources(node),
        }
    }

    /// The cores that it needs with so many whole feeds to send.
    pub(crate) fn cores(&self, children: f64) -> f64 {
        self.work.own + self.work.making + self.work.logging + self.work.sending * children
    }

    /// The larger of the shares that so many `cores` and `bytes` a second take of what it declares, if it declares either.
    pub(crate) fn share(&self, cores: f64, bytes: f64) -> Option<f64> {
        let cores = self.resources.cores.map(|declared| cores / f64::from(declared));
        let card = self.resources.nic_mbit.map(|declared| bytes * 8e-6 / f64::from(declared));
        cores.into_iter().chain(card).reduce(f64::max)
    }

    /// The same with so many whole feeds to send, or 0.
    pub(crate) fn declared_fill(&self, children: f64) -> f64 {
        self.share(self.cores(children), self.work.log_bytes + self.work.feed_bytes * children).unwrap_or(0.0)
    }

    /// The same, with a usual machine's cores where it declares none.
    pub(crate) fn fill(&self, children: f64) -> f64 {
        let cores = f64::from(self.resources.cores.unwrap_or(USUAL_CORES));
        self.declared_fill(children).max(self.cores(children) / cores)
    }
}

impl Plan {
    /// The share of its declared cores or card that the fullest node of this plan needs, if every stream loads nodes as
    /// this one does. It is none if one of them declares no cores.
    pub fn fullest_node(&self, topology: &Topology) -> Option<f64> {
        topology.resources(self.stages.first()?.node).cores?;
        let mut children = BTreeMap::<NodeId, f64>::new();
        children.extend(
            self.stages
                .iter()
                .map(|it| it.node)
                .chain(self.sinks.iter().map(|it| it.node))
                .map(|it| (it, 0.0)),
        );
        // Decoding for all its children that take only what is addressed to them costs a node about what one other child does.
        let addressed = self.sinks.iter().filter(|sink| topology.addressed_only(sink.node).is_some());
        let decoding =
            BTreeMap::from_iter(addressed.flat_map(|sink| &sink.feeds).map(|feed| (feed.parent, feed)));
        for Feed { parent, flow, .. } in
            self.full_feeds(topology).chain(decoding.into_values()).filter(|feed| feed.link.is_some())
        {
            let parent = self.stages.get(usize::from(*parent))?.node;
            *children.get_mut(&parent)? += f64::from(*flow) / topology.code.n() as f64;
        }
        let machines = topology.nodes.keys().zip(Machine::all(topology));
        let mut planned = machines.filter_map(|(node, machine)| Some((machine, *children.get(node)?)));
        planned.try_fold(0.0, |most, (it, children)| {
            it.resources.cores.map(|_| it.declared_fill(children.max(1.0)).max(most))
        })
    }
}
