//! A small mesh in virtual time, whose links a test can tamper with.

use std::{
    collections::BTreeMap,
    ops::Range,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_carry::{Collected, Collector, Framing, MissingPlan, Mixer, Parcel, Sender, Tallies};
use rankcast_evidence::Job;
use rankcast_plan::{BoundPlan, Feed, Loss, Plan, Sink, Stage};
use rankcast_topology::{LinkId, NodeId, Role, Sample, StreamId, Verified};
use rankcast_wire::{
    Action, Counter, Event, Flight, FlightHeader, Generation, Hashed, Identity, Lane, MAX_FLIGHT_GENERATIONS,
    Outbox, Seq, Time, api::Publish,
};

pub const WAIT: Duration = Duration::from_millis(20);
pub const HOP: Duration = Duration::from_millis(1);
pub const STREAM: StreamId = StreamId(0);

/// A node's feeds: each a parent stage and a slice.
pub type Feeds = &'static [(u16, Range<u8>)];

/// A plan by hand. Stage 0 is the source `s`, and `stages` are the others, each with its need.
#[derive(Clone, Copy)]
pub struct Sketch {
    pub stages: &'static [(&'static str, u8, Feeds)],
    pub sinks: &'static [(&'static str, Feeds)],
}

pub const CHAIN: Sketch =
    Sketch { stages: &[("a", 44, &[(0, 0..50)]), ("b", 44, &[(1, 0..50)])], sinks: &[("x", &[(2, 0..50)])] };

/// One spare marks a feed that has top-ups.
pub const TOPPED_UP: Sketch =
    Sketch { stages: &[("a", 44, &[(0, 0..45)]), ("b", 44, &[(1, 0..45)])], sinks: &[("x", &[(2, 0..45)])] };

/// Either side is enough, for the relay `c` and for the receiver `y`.
pub const DIAMOND: Sketch = Sketch {
    stages: &[("a", 44, &[(0, 0..50)]), ("b", 44, &[(0, 50..100)]), ("c", 44, &[(1, 0..50), (2, 0..50)])],
    sinks: &[("x", &[(3, 0..50)]), ("y", &[(1, 50..100), (2, 50..100)])],
};

/// No link can carry a whole generation, so only mixing at `c` serves both receivers.
pub const BUTTERFLY: Sketch = Sketch {
    stages: &[
        ("a", 23, &[(0, 0..28)]),
        ("b", 23, &[(0, 28..56)]),
        ("c", 44, &[(1, 0..28), (2, 0..28)]),
        ("d", 23, &[(3, 0..28)]),
    ],
    sinks: &[("x", &[(1, 28..56), (4, 0..28)]), ("y", &[(2, 28..56), (4, 0..28)])],
};

/// Two halves cross the link between `a` and `b` in opposite directions, so each has two stages.
pub const RING: Sketch = Sketch {
    stages: &[
        ("a", 23, &[(0, 0..28)]),
        ("b", 23, &[(0, 28..56)]),
        ("a", 44, &[(1, 0..28), (2, 28..56)]),
        ("b", 44, &[(2, 0..28), (1, 28..56)]),
    ],
    sinks: &[("x", &[(3, 0..50)]), ("y", &[(4, 0..50)])],
};

impl Sketch {
    fn name(&self, stage: u16) -> &'static str {
        stage.checked_sub(1).map_or("s", |at| self.stages[usize::from(at)].0)
    }

    fn nodes(&self) -> impl Iterator<Item = (&'static str, Feeds)> {
        self.stages.iter().map(|&(name, _, feeds)| (name, feeds)).chain(self.sinks.iter().copied())
    }

    fn sample(&self, mtu: u16) -> Sample {
        let first = self.stages.iter().filter(|(.., feeds)| feeds[0].0 == 0).map(|(name, ..)| *name);
        let mut sample = Sample::new().stream("s", &first.collect::<Vec<_>>());
        sample = self.sinks.iter().fold(sample, |sample, (name, _)| sample.node(name, Role::Receiver));
        for (name, feeds) in self.nodes() {
            for parent in feeds.iter().map(|(parent, _)| self.name(*parent)).filter(|&parent| parent != name)
            {
                let joins = |ends: &[String; 2]| *ends == [parent, name] || *ends == [name, parent];
                if !sample.draft.links.iter().any(|link| joins(&link.ends)) {
                    sample = sample.link(parent, name);
                }
            }
        }
        sample.draft.links.iter_mut().for_each(|link| link.mtu = mtu);
        sample
    }

    fn plan(&self, mtu: u16) -> BoundPlan {
        let mesh = self.sample(mtu).mesh();
        let id = |name| mesh.node_named(name).unwrap();
        let feeds = |name, feeds: Feeds| -> Vec<_> {
            let feed = |(parent, packets): &(u16, Range<u8>)| {
                let link = mesh.neighbours(id(name)).iter().find(|far| far.node == id(self.name(*parent)));
                let loss = Loss::independent(0.01);
                Feed {
                    parent: *parent,
                    link: link.map(|far| far.link),
                    packets: packets.clone(),
                    flow: if packets.len() == 45 { 44 } else { 1 },
                    loss,
                }
            };
            feeds.iter().map(feed).collect()
        };
        // As the planner does, it allows for the rounds of top-ups.
        let topped_up =
            self.sinks.iter().flat_map(|&(name, inputs)| feeds(name, inputs)).any(|feed| feed.has_top_ups());
        let wait_us = (WAIT + if topped_up { 30 * HOP } else { Duration::ZERO }).as_micros() as u32;
        let stage = |(at, &(name, need, inputs)): (u16, _)| {
            let slices = self.nodes().flat_map(|(_, feeds)| feeds).filter(|(parent, _)| *parent == at);
            let width = slices.map(|(_, slice)| slice.end).max().unwrap();
            Stage { node: id(name), feeds: feeds(name, inputs), need, wait_us, width }
        };
        let stages = (0..).zip([("s", 44, &[][..])].iter().chain(self.stages)).map(stage).collect();
        let sink = |&(name, inputs)| Sink { node: id(name), feeds: feeds(name, inputs), wait_us };
        let sinks = self.sinks.iter().map(sink).collect();
        let plan = Plan {
            stream: STREAM,
            topology: mesh.hash(),
            number: (1, 1),
            stages,
            sinks,
            fill_permille: 0,
            extensions: Default::default(),
            turn: rankcast_plan::Turn::ONLY,
        };
        BoundPlan { plan: Verified::sign(plan, &Sample::key("s")).into(), mesh: mesh.clone() }
    }
}

pub enum Part {
    Source(Box<Sender>),
    Relay(Box<Mixer>),
    Receiver(Box<Collector>),
}

/// A node, and all that it has told its caller.
pub struct Node {
    pub part: Part,
    pub out: Outbox,
    pub events: Vec<Event>,
    pub batches: Vec<(Time, Generation)>,
    pub failed: Vec<(Time, Seq)>,
    pub refetch: Vec<Seq>,
    pub jobs: Vec<Job>,
    pub missing: Vec<MissingPlan>,
    /// The real time that it has spent on its inputs.
    pub busy: Duration,
}

impl Node {
    pub fn count(&self, counter: Counter) -> u64 {
        self.out.counters[counter]
    }

    pub fn tallies(&self) -> &Tallies {
        match &self.part {
            Part::Relay(mixer) => mixer.tallies(),
            Part::Receiver(collector) => collector.tallies(),
            Part::Source(_) => panic!("a source has no tallies"),
        }
    }

    pub fn held_bytes(&self) -> usize {
        match &self.part {
            Part::Relay(mixer) => mixer.held_bytes(),
            Part::Receiver(collector) => collector.held_bytes(),
            Part::Source(_) => 0,
        }
    }

    fn deadline(&self) -> Option<Time> {
        match &self.part {
            Part::Relay(mixer) => mixer.deadline(),
            Part::Receiver(collector) => collector.deadline(),
            Part::Source(_) => None,
        }
    }

    fn take(&mut self, input: Input) {
        let start = Instant::now();
        self.handle(input);
        self.busy += start.elapsed();
    }

    fn handle(&mut self, input: Input) {
        let out = &mut self.out;
        let collected = match (&mut self.part, input) {
            (Part::Source(sender), Input::Message(link, bytes)) => return sender.message(link, &bytes, out),
            (Part::Relay(mixer), Input::Message(link, bytes)) => return mixer.message(link, &bytes, out),
            (Part::Source(sender), Input::Frames(link, mut frames)) => {
                return sender.frames(link, &mut frames, out);
            }
            (Part::Source(_), _) | (Part::Receiver(_), Input::Message(..)) => return,
            (Part::Relay(mixer), input) => {
                let noticed = match input {
                    Input::Frames(link, frames) => mixer.frames(link, frames, out),
                    Input::Plan(plan) => mixer.add_plan(plan, out),
                    _ => mixer.tick(out),
                };
                Collected { missing: noticed.missing, proofs: noticed.proofs, ..Collected::default() }
            }
            (Part::Receiver(collector), Input::Frames(link, frames)) => collector.frames(link, frames, out),
            (Part::Receiver(collector), Input::Plan(plan)) => collector.add_plan(plan, out),
            (Part::Receiver(collector), Input::Tick) => collector.tick(out),
        };
        assert!(collected.proofs.is_empty(), "no relay here signs what is not admissible");
        self.batches.extend(collected.batches.into_iter().map(|batch| (out.now, batch)));
        self.failed.extend(collected.failed.into_iter().map(|seq| (out.now, seq)));
        self.refetch.extend(collected.refetch);
        self.jobs.extend(collected.jobs);
        self.missing.extend(collected.missing);
    }
}

pub enum Input {
    Frames(LinkId, Vec<Bytes>),
    Message(LinkId, Bytes),
    Plan(BoundPlan),
    Tick,
}

/// Turns a parcel's frames into what arrives, and how long after.
type Tamper = Box<dyn FnMut(Vec<Bytes>) -> Vec<(Duration, Vec<Bytes>)>>;

pub struct Net {
    pub plan: BoundPlan,
    pub now: Time,
    pub sent: BTreeMap<Seq, Bytes>,
    pub rng: ChaCha8Rng,
    nodes: BTreeMap<NodeId, Node>,
    queue: BTreeMap<(Time, usize), (NodeId, Input)>,
    queued: usize,
    tampers: BTreeMap<(NodeId, LinkId), Tamper>,
}

impl Net {
    pub fn new(sketch: Sketch) -> Self {
        Self::with_mtu(sketch, 1500)
    }

    pub fn with_mtu(sketch: Sketch, mtu: u16) -> Self {
        let mut net = Self {
            plan: sketch.plan(mtu),
            now: Time(0),
            sent: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(1),
            nodes: BTreeMap::new(),
            queue: BTreeMap::new(),
            queued: 0,
            tampers: BTreeMap::new(),
        };
        for name in sketch.nodes().map(|(name, _)| name).chain(["s"]) {
            net.start(name);
            net.hand(name, Input::Plan(net.plan.clone()));
        }
        net
    }

    /// Starts a node afresh, with no plan.
    pub fn start(&mut self, name: &str) {
        let (node, mesh) = (self.id(name), self.plan.mesh.clone());
        let me = Identity {
            node,
            key: Sample::key(name),
            mesh,
            room: usize::MAX,
            held_keys: Vec::new(),
            entropy: self.rng.random(),
        };
        let mut out = Outbox::new(Lane::Stream(STREAM));
        let part = match me.mesh.nodes[&node].role {
            Role::Source => Part::Source(Box::new(Sender::new(&me))),
            Role::Relay => {
                let mut mixer = Mixer::new(&me, STREAM);
                me.mesh.neighbours(node).iter().for_each(|far| mixer.link(far.link, true, &mut out));
                Part::Relay(Box::new(mixer))
            }
            _ => Part::Receiver(Box::new(Collector::new(&me, STREAM))),
        };
        let (events, batches, failed, refetch, jobs, missing, busy) = Default::default();
        self.nodes.insert(node, Node { part, out, events, batches, failed, refetch, jobs, missing, busy });
    }

    pub fn id(&self, name: &str) -> NodeId {
        self.plan.mesh.node_named(name).unwrap()
    }

    pub fn link(&self, a: &str, b: &str) -> LinkId {
        self.plan.mesh.neighbours(self.id(a)).iter().find(|far| far.node == self.id(b)).unwrap().link
    }

    pub fn node(&self, name: &str) -> &Node {
        &self.nodes[&self.id(name)]
    }

    /// Works on a node, and sends whatever it then asks to.
    pub fn with(&mut self, name: &str, work: impl FnOnce(&mut Part, &mut Outbox)) {
        self.with_node(self.id(name), |node| work(&mut node.part, &mut node.out));
    }

    pub fn with_collector(&mut self, name: &str, work: impl FnOnce(&mut Collector, &mut Outbox)) {
        self.with(name, |part, out| match part {
            Part::Receiver(collector) => work(collector, out),
            _ => panic!("{name} is no receiver"),
        });
    }

    pub fn hand(&mut self, name: &str, input: Input) {
        self.with_node(self.id(name), |node| node.take(input));
    }

    fn with_node(&mut self, id: NodeId, work: impl FnOnce(&mut Node)) {
        let node = self.nodes.get_mut(&id).unwrap();
        node.out.now = self.now;
        work(node);
        let mut inputs = Vec::new();
        for action in node.out.actions.drain(..) {
            match action {
                Action::Frames { link, frames, .. } => {
                    assert!(
                        frames.iter().all(|frame| frame.len() <= self.plan.mesh.links[&link].max_frame())
                    );
                    let runs = match self.tampers.get_mut(&(id, link)) {
                        Some(tamper) => tamper(frames),
                        None => vec![(HOP, frames)],
                    };
                    inputs
                        .extend(runs.into_iter().map(|(delay, run)| (delay, link, Input::Frames(link, run))));
                }
                Action::Message { link, bytes, .. } => inputs.push((HOP, link, Input::Message(link, bytes))),
                Action::Event(event) => node.events.push(event),
                other => panic!("unexpected {other:?}"),
            }
        }
        for (delay, link, input) in inputs {
            self.queued += 1;
            let far = self.plan.mesh.neighbour(id, link).unwrap().node;
            self.queue.insert((self.now + delay, self.queued), (far, input));
        }
    }

    /// Runs the mesh, and fails if a node's deadline ever stays in the past.
    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let tick = self.nodes.iter().filter_map(|(&id, node)| Some((node.deadline()?, id))).min();
            let limit = tick.map_or(end, |(at, _)| at.max(self.now).min(end));
            if let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= limit) {
                let ((at, _), (id, input)) = next.remove_entry();
                self.now = at;
                self.with_node(id, |node| node.take(input));
            } else if let Some((_, id)) = tick.filter(|&(at, _)| at <= end) {
                self.now = limit;
                self.with_node(id, |node| node.take(Input::Tick));
                assert!(self.nodes[&id].deadline().is_none_or(|at| at > self.now), "a node spins");
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// Runs until everything has been dealt with, and checks that no node then holds anything.
    pub fn settle(&mut self) {
        self.run(Duration::from_secs(3));
        assert!(self.nodes.values().all(|node| node.held_bytes() == 0));
    }

    /// Signs a flight of new batches with these lengths.
    pub fn flight(&mut self, lens: &[usize]) -> Flight {
        let first = self.sent.len() as Seq + 1;
        let batch = |(request, &len)| {
            let mut payload = vec![0; len];
            self.rng.fill_bytes(&mut payload);
            let payload = self.sent.entry(request).or_insert(payload.into()).clone();
            Hashed::new(Publish {
                publisher: "test".into(),
                request,
                resumes: false,
                repeats: false,
                epoch: None,
                made: None,
                valid_for_ms: None,
                to: Default::default(),
                payload,
            })
        };
        let batches = (first..).zip(lens).map(batch).collect();
        let header = FlightHeader {
            deployment: self.plan.mesh.deployment,
            stream: STREAM,
            signer: self.id("s"),
            epoch: 1,
            plan: self.plan.plan.hash(),
            code: self.plan.mesh.code,
            accepted: self.now,
            wall: 0,
            first,
            generations: Vec::new(),
            lineage: None,
            version: None,
            counts: None,
        };
        Flight::sign(header, batches, &Sample::key("s"))
    }

    pub fn send(&mut self, flight: &Flight) {
        let plan = self.plan.clone();
        self.with("s", |part, out| match part {
            Part::Source(sender) => sender.send(flight, &plan, out),
            _ => unreachable!(),
        });
    }

    /// Sends flights 4 ms apart.
    pub fn publish(&mut self, flights: usize, lens: &[usize]) {
        for _ in 0..flights {
            let flight = self.flight(lens);
            self.send(&flight);
            self.run(Duration::from_millis(4));
        }
    }

    /// Signs the same plan again under a higher number, and gives it to these nodes.
    pub fn replan(&mut self, told: &[&str]) {
        let plan = Plan { number: (1, self.plan.plan.number.1 + 1), ..self.plan.plan.whole() };
        self.plan.plan = Verified::sign(plan, &Sample::key("s")).into();
        told.iter().for_each(|name| self.hand(name, Input::Plan(self.plan.clone())));
    }

    /// Moves every node to a changed plan.
    pub fn amend(&mut self, change: impl FnOnce(&mut Plan)) {
        let mut plan = self.plan.plan.whole();
        change(&mut plan);
        self.plan.plan = Verified::sign(plan, &Sample::key("s")).into();
        let names = Vec::from_iter(self.nodes.keys().map(|&node| self.plan.mesh.node_name(node)));
        self.replan(&Vec::from_iter(names.iter().map(String::as_str)));
    }

    pub fn tamper(
        &mut self,
        (from, to): (&str, &str),
        tamper: impl FnMut(Vec<Bytes>) -> Vec<(Duration, Vec<Bytes>)> + 'static,
    ) {
        self.tampers.insert((self.id(from), self.link(from, to)), Box::new(tamper));
    }

    pub fn delay(&mut self, link: (&str, &str), delay: Duration) {
        self.tamper(link, move |frames| vec![(delay, frames)]);
    }

    pub fn cut(&mut self, link: (&str, &str)) {
        self.tamper(link, |_| Vec::new());
    }

    pub fn framing(&self, from: &str, to: &str) -> Framing {
        let (link, plan) = (self.link(from, to), self.plan.plan.whole());
        let mut feeds = plan
            .stages
            .iter()
            .flat_map(|stage| &stage.feeds)
            .chain(plan.sinks.iter().flat_map(|sink| &sink.feeds));
        Framing::new(&self.plan.mesh.links[&link], feeds.find(|feed| feed.link == Some(link)).unwrap())
    }

    /// Alters every parcel on a link, after it was signed.
    pub fn rewrite(
        &mut self,
        link: (&str, &str),
        delay: Duration,
        mut alter: impl FnMut(&mut Parcel) + 'static,
    ) {
        let framing = self.framing(link.0, link.1);
        self.tamper(link, move |frames| {
            let mut parcel = Parcel::parse(&frames).unwrap();
            alter(&mut parcel);
            vec![(delay, parcel.frames(framing))]
        });
    }

    /// Makes every link lose frames, repeat some, and deliver the rest shuffled, in runs up to 1 ms apart.
    pub fn roughen(&mut self, loss: f64) {
        for (&link, ends) in self.plan.mesh.links.iter().map(|(id, link)| (id, &link.ends)) {
            for end in ends {
                let mut rng = ChaCha8Rng::from_rng(&mut self.rng);
                let tamper = move |mut frames: Vec<Bytes>| {
                    frames.retain(|_| !rng.random_bool(loss));
                    frames.extend_from_within(..frames.len() / 10);
                    frames.shuffle(&mut rng);
                    let run = |run: &[Bytes]| {
                        (HOP + Duration::from_micros(rng.random_range(0..1000)), run.to_vec())
                    };
                    frames.chunks(17).map(run).collect()
                };
                self.tampers.insert((end.node, link), Box::new(tamper));
            }
        }
    }

    /// Lets go of what was sent and received, so that a long run stays in the cache.
    #[allow(dead_code, reason = "only the benchmark needs it")]
    pub fn forget(&mut self) {
        self.sent.values_mut().rev().take(MAX_FLIGHT_GENERATIONS).for_each(|payload| *payload = Bytes::new());
        self.nodes.values_mut().for_each(|node| (node.batches, node.jobs) = Default::default());
    }

    /// The numbers that a receiver decoded, sorted, after checking their bytes.
    pub fn decoded(&self, name: &str) -> Vec<Seq> {
        let batches = self.node(name).batches.iter().map(|(_, batch)| batch);
        let exact = |batch: &Generation| assert!(*batch.payload() == self.sent[&batch.seq()], "wrong bytes");
        let mut seqs: Vec<_> = batches.inspect(|batch| exact(batch)).map(Generation::seq).collect();
        seqs.sort_unstable();
        seqs
    }

    /// Checks that a receiver decoded every batch, once.
    #[track_caller]
    pub fn assert_complete(&self, name: &str) {
        assert_eq!(self.decoded(name), self.sent.keys().copied().collect::<Vec<_>>(), "at {name}");
    }
}
