//! A whole mesh in the simulator, in which a relay and a receiver garble what they send and sign it again.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_plan::Plan;
use rankcast_protocol::{Input, Machine, Output, PlanMessage, machine};
use rankcast_sim::{Conditions, Happening, World};
use rankcast_topology::{Mesh, NodeId, PlanKind, Role, Sample, Signed, StreamId, draft::Capacity};
use rankcast_wire::{
    Action, Budget, Counter, Event, Identity, Lane, Time, Topic,
    api::{Answer, Delivery, Publish, Request, Start},
    decode,
};

use crate::{
    layers::{Forger, LAYERS, Layer},
    mutate,
};

pub const STREAM: Lane = Lane::Stream(StreamId(0));
const HOSTILE_RECEIVER: &str = "z";
/// An honest receiver says this only when it is thousands of batches behind.
const FEED_OFF: &[u8] = &[0];

/// Any one relay can be lost.
pub fn sample() -> Sample {
    let links = [("a", "c"), ("a", "d"), ("b", "d"), ("c", "e"), ("d", "e"), ("b", "c")];
    let relays =
        links.iter().fold(Sample::new().stream("s", &["a", "b"]), |sample, (a, b)| sample.link(a, b));
    let receivers = relays.receiver("x", &["c", "e"]).receiver("y", &["d", "e"]);
    let mut sample =
        receivers.receiver(HOSTILE_RECEIVER, &["c", "d"]).attach("m", Role::Monitor, &["b", "e"]);
    // Heavy enough for repairs to come as frames.
    sample.draft.streams[0].rate = 500;
    sample
}

/// The same with `x` and the hostile receiver `addressed_only`. So is `w`, which has one uplink and gets coded extracts.
pub fn addressed() -> Sample {
    let mut sample = sample().receiver("w", &["e"]);
    for node in sample.draft.nodes.iter_mut().filter(|it| ["w", "x", HOSTILE_RECEIVER].contains(&&*it.name)) {
        node.addressed_only = true;
    }
    sample
}

/// Three paths that are so narrow that the source's flights take turns among several plans.
fn narrow() -> Sample {
    let relays = ["a", "b", "c"];
    let sample = Sample::new().stream("s", &relays).attach("m", Role::Monitor, &relays);
    let mut sample =
        ["x", "y", HOSTILE_RECEIVER].iter().fold(sample, |sample, name| sample.receiver(name, &relays));
    for link in &mut sample.draft.links {
        let mbit = if link.ends == ["s", "c"] { 40.0 } else { 60.0 };
        link.capacity_mbit =
            link.ends.iter().any(|end| relays.contains(&&**end)).then_some(Capacity::Both(mbit));
    }
    sample.draft.plan = PlanKind::Lean;
    sample.draft.streams[0].rate = 200;
    sample
}

/// How the hostile nodes behave.
#[derive(Clone)]
pub struct Hostility {
    pub relay: &'static str,
    pub layers: Vec<Layer>,
    /// The chance that something sent is changed.
    pub chance: f64,
    pub seed: u64,
}

struct Garbler {
    lane: Box<dyn Machine>,
    me: Identity,
    hostility: Arc<Mutex<Hostility>>,
    plans: Vec<Signed<Plan>>,
    rng: ChaCha8Rng,
    /// How often a receiver turns a feed off.
    feed_off: Budget,
}

impl Garbler {
    fn garble(&mut self, action: &Action) -> Option<Action> {
        let (sent, lane) = match *action {
            Action::Frames { link, ref frames, .. } => {
                (Input::Frames { link, frames: frames.clone() }, STREAM)
            }
            Action::Message { link, lane, topic, ref bytes, .. } => {
                (Input::Message { link, topic, bytes: bytes.clone() }, lane)
            }
            _ => return None,
        };
        let Hostility { layers, chance, .. } = &*self.hostility.lock().ok()?;
        let (forger, rng) =
            (Forger { key: &self.me.key, mesh: &self.me.mesh, plans: &self.plans }, &mut self.rng);
        let attempts = if rng.random_bool(*chance) { 8 } else { 0 };
        match (0..attempts)
            .find_map(|_| forger.rewrite(&sent, *layers.choose(rng)?, &mut |bytes| mutate(bytes, rng)))?
        {
            Input::Frames { link, frames } => Some(Action::frames(link, frames)),
            Input::Message { link, topic, bytes } => Some(Action::message(link, lane, topic, bytes)),
            _ => None,
        }
    }
}

impl Machine for Garbler {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.plans.extend(plan_in(&input, &self.plans));
        if let Input::Frames { link, .. } = input
            && self.me.mesh.nodes[&self.me.node].role == Role::Receiver
            && self.feed_off.take(out.io.now, 1)
        {
            out.io.send_bytes(link, Topic::Feed, Bytes::from_static(FEED_OFF));
        }
        self.lane.handle(input, out);
        for action in std::mem::take(&mut out.io.actions) {
            let garbled: Vec<_> =
                (0..self.rng.random_range(1..=3)).filter_map(|_| self.garble(&action)).collect();
            let honest = (garbled.is_empty() || self.rng.random()).then_some(action);
            out.io.actions.extend(garbled.into_iter().chain(honest));
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.lane.deadline()
    }
}

pub fn plan_in(input: &Input, held: &[Signed<Plan>]) -> Option<Signed<Plan>> {
    let Input::Message { topic: Topic::Plan, bytes, .. } = input else { return None };
    let held = |hash| held.iter().find(|plan| plan.hash() == hash).cloned();
    Some(decode::<PlanMessage>(bytes)?.plan(held)?.signed().clone())
}

/// The running mesh. It panics as soon as a batch is wrong or out of order, or an honest relay is named.
pub struct Siege {
    pub world: World,
    pub mesh: Mesh,
    /// All but namings.
    pub events: Vec<Event>,
    hostility: Arc<Mutex<Hostility>>,
    /// Each batch's size, and its addressee unless it is for everyone.
    sent: Vec<(usize, Option<NodeId>)>,
    /// The last number that each receiver has delivered.
    delivered: BTreeMap<NodeId, usize>,
}

impl Siege {
    /// Starts every node. `watch` may wrap each lane.
    pub fn new(
        sample: &Sample,
        hostility: Hostility,
        mut watch: impl FnMut(&Identity, Lane, Box<dyn Machine>) -> Box<dyn Machine> + Send + 'static,
    ) -> Self {
        let (Hostility { relay, seed, .. }, mesh) = (hostility.clone(), sample.mesh());
        let hostility = Arc::new(Mutex::new(hostility));
        let shared = Arc::clone(&hostility);
        let factory = move |me: &Identity, lane| -> Box<dyn Machine> {
            let lane = watch(me, lane, machine(me, lane));
            if ![relay, HOSTILE_RECEIVER].contains(&&*me.mesh.node_name(me.node)) {
                return lane;
            }
            let (hostility, rng) = (Arc::clone(&shared), ChaCha8Rng::from_seed(me.seed("garbling")));
            Box::new(Garbler {
                lane,
                me: me.clone(),
                hostility,
                plans: Vec::new(),
                rng,
                feed_off: Budget::new(0.5, 1),
            })
        };
        let (mut world, mut delivered) = (World::new(seed, Box::new(factory)), BTreeMap::new());
        for (&id, node) in &mesh.nodes {
            world.install(id, Sample::key(&node.name), mesh.clone());
            world.start(id);
            if node.role == Role::Receiver {
                world.request(
                    id,
                    STREAM,
                    Request::Subscribe { ticket: 0, from: Start::At(1), credit: u32::MAX, timely: false },
                );
                delivered.insert(id, 0);
            }
        }
        Self { world, mesh, events: Vec::new(), hostility, sent: Vec::new(), delivered }
    }

    pub fn node(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).expect("the sample has it")
    }

    pub fn publish(&mut self, size: usize) {
        self.publish_to(None, size);
    }

    pub fn publish_to(&mut self, to: Option<&str>, size: usize) {
        self.sent.push((size, to.map(|name| self.node(name))));
        let request = self.sent.len() as u64;
        let payload = payload(self.sent.len(), size);
        let publish = Publish {
            publisher: "p".into(),
            request,
            resumes: false,
            repeats: false,
            epoch: None,
            made: None,
            valid_for_ms: None,
            to: to.into_iter().map(String::from).collect(),
            payload,
        };
        self.world.request(self.node("s"), STREAM, Request::Publish { ticket: request, publish });
    }

    /// Has everything that a node sends meet these conditions.
    pub fn degrade(&mut self, name: &str, conditions: Conditions) {
        let node = self.node(name);
        for far in self.mesh.neighbours(node) {
            self.world.set_conditions(
                far.link,
                node,
                Conditions { delay: Duration::from_millis(1), ..conditions },
            );
        }
    }

    /// The first batch for a receiver that it has not delivered.
    fn next_for(&self, node: NodeId) -> Option<usize> {
        (self.delivered[&node] + 1..=self.sent.len())
            .find(|seq| self.sent[seq - 1].1.is_none_or(|to| to == node))
    }

    pub fn wait(&mut self, millis: u64) {
        let limit = self.world.now() + Duration::from_millis(millis);
        while let Some(happening) = self.world.run_until(limit) {
            match happening {
                Happening::Event(_, Event::Named { relay, .. }) => {
                    assert_eq!(relay, self.hostility.lock().expect("no lane has panicked").relay);
                }
                Happening::Reply(node, reply) => {
                    if let Answer::Delivery(Delivery::Batch { batch, .. }) = reply.answer {
                        let seq = self.next_for(node).expect("a receiver has delivered a batch too many");
                        assert_eq!(
                            (batch.seq(), batch.payload()),
                            (seq as u64, &payload(seq, self.sent[seq - 1].0))
                        );
                        self.delivered.insert(node, seq);
                    }
                }
                Happening::Event(_, event) => self.events.push(event),
            }
        }
    }
}

pub fn payload(seq: usize, size: usize) -> Bytes {
    (0..size).map(|at| (seq * 31 + at * 7 + at / 256) as u8).collect()
}

/// One run, all of which follows from the seed.
///
/// # Panics
/// If a lane does, an honest relay is named, or an honest receiver does not get every batch exactly.
pub fn run(seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut sample = sample();
    sample.draft.quarantine = rng.random_bool(0.3);
    sample.draft.plan = if rng.random() { PlanKind::Lean } else { sample.draft.plan };
    besiege(&sample, ["a", "b", "c", "d", "e"][seed as usize % 5], seed, rng);
}

/// The same, where most batches are addressed, and three receivers take only their own.
///
/// # Panics
/// As [`run`] does. The receiver with one uplink may stall behind a hostile one, but must skip nothing.
pub fn run_addressed(seed: u64) {
    let mut sample = addressed();
    sample.draft.quarantine = seed.is_multiple_of(3);
    let relay = ["c", "e", "a", "d"][seed as usize % 4];
    let siege = besiege(&sample, relay, seed, ChaCha8Rng::seed_from_u64(seed));
    assert!(relay == "e" || siege.next_for(siege.node("w")).is_none());
}

/// The same, under a rota of plans.
///
/// # Panics
/// As [`run`] does.
pub fn run_with_turns(seed: u64) {
    let mut sample = narrow();
    sample.draft.quarantine = seed.is_multiple_of(4);
    besiege(&sample, ["a", "b", "c"][seed as usize % 3], seed, ChaCha8Rng::seed_from_u64(seed));
}

/// The same, where the hostile relay is the only way to a further receiver, so that its child must decode once it is
/// convicted. Returns how many errors that child removed.
///
/// # Panics
/// As [`run`] does. That receiver may get nothing, but nothing wrong.
pub fn run_unavoidable(seed: u64) -> u64 {
    let sample = sample().link("a", "f").link("f", "g").receiver("w", &["g"]);
    let siege = besiege(&sample, "a", seed, ChaCha8Rng::seed_from_u64(seed));
    siege.world.counters(siege.node("f"))[Counter::CorrectedByRelay]
}

/// The same, where the relays below it get too little to decode, and must copy.
///
/// # Panics
/// As [`run_unavoidable`] does.
pub fn run_with_copiers(seed: u64) {
    let mut sample = sample().link("a", "f").link("a", "g").link("f", "h").receiver("w", &["g", "h"]);
    let halves =
        sample.draft.links.iter_mut().filter(|link| link.ends == ["a", "f"] || link.ends == ["a", "g"]);
    halves.for_each(|link| link.capacity_mbit = Some(Capacity::Both(200.0)));
    besiege(&sample, "a", seed, ChaCha8Rng::seed_from_u64(seed));
}

/// A long line of relays that send ahead of their statements, one of which is hostile. Returns how many parcels the last
/// of them had begun to get, and never got a statement for.
///
/// # Panics
/// If a lane does, a batch is wrong, an honest relay is named, or its child takes any of its packets for false.
pub fn run_on_a_line(seed: u64) -> u64 {
    let (mut rng, relays) = (ChaCha8Rng::seed_from_u64(seed), ["a", "b", "c", "d", "e", "f", "g", "h"]);
    let line = relays.array_windows().fold(Sample::new().stream("s", &["a"]), |line, [a, b]| line.link(a, b));
    let mut sample = line.receiver("x", &["h"]);
    (sample.draft.streams[0].rate, sample.draft.quarantine) = (2_000, seed % 3 == 2);
    let hostility =
        Hostility { relay: "b", layers: LAYERS.to_vec(), chance: rng.random_range(0.2..0.9), seed };
    let mut siege = Siege::new(&sample, hostility, |_, _, lane| lane);
    siege.wait(3000);
    for _ in 0..12 {
        (0..rng.random_range(8..20)).for_each(|_| siege.publish(48_000));
        siege.wait([8, 300][rng.random_range(0..2)]);
    }
    siege.wait(3000);
    let count = |node, counter| siege.world.counters(siege.node(node))[counter];
    assert_eq!(["d", "e", "f", "g", "h", "x"].map(|node| count(node, Counter::FalsePackets)), [0; 6]);
    count("h", Counter::ParcelsDropped)
}

fn besiege(sample: &Sample, relay: &'static str, seed: u64, mut rng: ChaCha8Rng) -> Siege {
    let layers = if rng.random() { LAYERS.to_vec() } else { LAYERS.sample(&mut rng, 2).copied().collect() };
    let chance = rng.random_range(0.05..0.9);
    let mut siege = Siege::new(sample, Hostility { relay, layers, chance, seed }, |_, _, lane| lane);
    siege.wait(1500);
    siege.degrade(relay, Conditions { corruption: rng.random_range(0.0..0.03), ..Conditions::default() });
    for _ in 0..60 {
        if siege.mesh.extensions.addressed_only.is_empty() {
            siege.publish([1, 300, 3000, 48_000][rng.random_range(0..4)]);
        } else {
            for _ in 0..rng.random_range(1..6) {
                let to =
                    [None, Some("w"), Some("x"), Some("x"), Some("y"), Some("y"), Some(HOSTILE_RECEIVER)];
                siege.publish_to(
                    to[rng.random_range(0..7)],
                    [1, 300, 300, 3000, 20_000][rng.random_range(0..5)],
                );
            }
        }
        siege.wait([0, 1, 50, 100][rng.random_range(0..4)]);
    }
    siege.wait(10_000);
    for name in ["x", "y"] {
        assert_eq!(siege.next_for(siege.node(name)), None, "the first batch that {name} lacks");
    }
    siege.world.request(siege.node("m"), Lane::Mesh, Request::Status { ticket: 0 });
    siege
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_narrow_mesh_takes_turns() {
        let mesh = narrow().mesh();
        let source = mesh.streams[&StreamId(0)].sources[0];
        let planning = rankcast_plan::plan(&mesh, StreamId(0), source, &Default::default());
        assert!(planning.plans.len() > 1 && planning.unserved.is_empty());
    }
}
