//! A whole small mesh in the simulator, with one publisher and one subscriber on each receiver.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use rankcast_lab::scenario::{LiarLog, Lie};
use rankcast_protocol::{machine, status::Status};
use rankcast_sim::{Conditions, Factory, Happening, World};
use rankcast_topology::{Mesh, NodeId, Role, Sample, StreamId};
use rankcast_wire::{
    Event, Lane, Time,
    api::{Answer, Delivery, Publish, Request, Start},
    encode,
};

const STREAM: Lane = Lane::Stream(StreamId(0));

/// Lets a liar lie in every generation, and keeps no account.
pub struct Always;

impl LiarLog for Always {
    fn now(&self) -> f64 {
        0.0
    }

    fn claim(&self) -> bool {
        true
    }

    fn record(&self, _: Lie) {}
}

/// Lets a liar lie in so many more generations.
#[derive(Default)]
pub struct Leave(pub AtomicU32);

impl LiarLog for Leave {
    fn now(&self) -> f64 {
        0.0
    }

    fn claim(&self) -> bool {
        self.0.try_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }

    fn record(&self, _: Lie) {}
}

pub struct Rig {
    pub world: World,
    pub mesh: Mesh,
    pub events: Vec<(String, Event)>,
    /// When each batch was offered.
    pub offered: Vec<Time>,
    /// When each receiver got each batch.
    pub delivered: BTreeMap<NodeId, Vec<Time>>,
    pub answer: Option<Answer>,
    pub batch_bytes: usize,
}

/// Two disjoint paths from `s` to `x`, of which the one through `a` is shorter.
pub fn two_paths() -> Sample {
    let relays =
        Sample::new().stream("s", &["a", "b"]).link("a", "c").link("b", "d").link("d", "e").link("c", "e");
    relays.receiver("x", &["c", "e"]).attach("m", Role::Monitor, &["b", "e"])
}

pub fn payload(seq: usize, bytes: usize) -> Bytes {
    (0..bytes).map(|at| (seq * 31 + at * 7 + at / 256) as u8).collect()
}

impl Rig {
    pub fn new(sample: &Sample) -> Self {
        Self::with(sample, Box::new(machine))
    }

    pub fn with(sample: &Sample, factory: Factory) -> Self {
        Self::in_world(sample, World::new(1, factory))
    }

    pub fn in_world(sample: &Sample, world: World) -> Self {
        let mut rig = Self::idle(sample, world);
        sample.draft.nodes.iter().for_each(|node| rig.start(&node.name));
        rig.wait(2000);
        rig
    }

    /// One in which no node has started.
    pub fn idle(sample: &Sample, world: World) -> Self {
        Self {
            world,
            mesh: sample.mesh(),
            events: Vec::new(),
            offered: Vec::new(),
            delivered: BTreeMap::new(),
            answer: None,
            batch_bytes: 3000,
        }
    }

    pub fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    /// Sets a node up with the rig's topology, and starts it.
    pub fn start(&mut self, name: &str) {
        let node = self.id(name);
        self.world.install(node, Sample::key(name), self.mesh.clone());
        self.world.start(node);
        if self.mesh.nodes[&node].role == Role::Receiver {
            self.delivered.insert(node, Vec::new());
            self.world.request(
                node,
                STREAM,
                Request::Subscribe { ticket: 0, from: Start::At(1), credit: u32::MAX, timely: false },
            );
        }
    }

    pub fn set(&mut self, from: &str, to: &str, conditions: Conditions) {
        let link =
            self.mesh.neighbours(self.id(from)).iter().find(|far| far.node == self.id(to)).unwrap().link;
        self.world.set_conditions(
            link,
            self.id(from),
            Conditions { delay: conditions.delay.max(Duration::from_millis(1)), ..conditions },
        );
    }

    /// The bytes that `from` sends to `to` during a second of load.
    pub fn traffic(&mut self, from: &str, to: &str) -> u64 {
        let link =
            self.mesh.neighbours(self.id(from)).iter().find(|far| far.node == self.id(to)).unwrap().link;
        let before = self.world.sent_bytes(link, self.id(from));
        self.load(1000);
        self.world.sent_bytes(link, self.id(from)) - before
    }

    pub fn wait(&mut self, millis: u64) {
        let limit = self.world.now() + Duration::from_millis(millis);
        while let Some(happening) = self.world.run_until(limit) {
            match happening {
                Happening::Event(node, event) => self.events.push((self.mesh.node_name(node), event)),
                Happening::Reply(node, reply) => match reply.answer {
                    Answer::Delivery(Delivery::Batch { batch, .. }) => {
                        let delivered = self.delivered.get_mut(&node).unwrap();
                        delivered.push(self.world.now());
                        assert_eq!(*batch.payload(), payload(delivered.len(), self.batch_bytes));
                    }
                    Answer::Delivery(_)
                    | Answer::History(_)
                    | Answer::Lease(_)
                    | Answer::Ties(_)
                    | Answer::Awaited(_)
                    | Answer::Replied { .. }
                    | Answer::Outcome(_) => {}
                    answer => self.answer = Some(answer),
                },
            }
        }
    }

    /// Offers 50 batches a second.
    pub fn load(&mut self, millis: u64) {
        for _ in 0..millis / 20 {
            self.offer();
            self.wait(20);
        }
    }

    /// Offers one batch.
    pub fn offer(&mut self) {
        self.offered.push(self.world.now());
        self.offer_as("p", self.offered.len() as u64);
    }

    /// Offers a publisher's request.
    pub fn offer_as(&mut self, publisher: &str, request: u64) {
        let publish = Publish {
            publisher: publisher.into(),
            request,
            resumes: false,
            repeats: false,
            epoch: None,
            made: None,
            valid_for_ms: None,
            to: Default::default(),
            payload: payload(request as usize, self.batch_bytes),
        };
        self.world.request(self.id("s"), STREAM, Request::Publish { ticket: request, publish });
    }

    /// Checks that every receiver gets everything, and returns the worst delay.
    pub fn drain(&mut self) -> Duration {
        self.wait(5000);
        self.delivered
            .values()
            .for_each(|times| assert_eq!(times.len(), self.offered.len(), "{:#?}", self.events));
        let delays = self.delivered.values().flat_map(|times| times.iter().zip(&self.offered));
        delays.map(|(delivered, &offered)| delivered.since(offered)).max().unwrap()
    }

    pub fn ask(&mut self, node: &str, request: Request) -> Answer {
        self.world.request(self.id(node), Lane::Mesh, request);
        self.wait(2);
        self.answer.take().unwrap()
    }

    pub fn status(&mut self, node: &str) -> Status {
        let Answer::Status(json) = self.ask(node, Request::Status { ticket: 0 }) else { panic!("no status") };
        serde_json::from_str(&json).unwrap()
    }

    pub fn apply(&mut self, node: &str, mesh: &Mesh) -> Answer {
        self.ask(node, Request::Apply { ticket: 0, topology: encode(mesh.signed()) })
    }

    /// Signs the next version, and applies it at the monitor.
    pub fn change(&mut self, sample: &Sample, operator: &str) {
        self.mesh = sample.draft.sign(Some(&self.mesh), &Sample::key(operator)).unwrap();
        assert!(matches!(self.apply("m", &self.mesh.clone()), Answer::Applied(_)));
    }
}
