//! A mesh and a plan, from a list of edges.

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_evidence::Terms;
use rankcast_plan::{BoundPlan, Feed, Plan, Sink, Stage};
use rankcast_topology::{Format, Mesh, Role, Sample, StreamId, Verified, draft::Capacity};
use rankcast_wire::{
    BatchInfo, Content, FlightHeader, Generation, GenerationInfo, Identity, Time, batch_hash,
};

/// n is 10, so each link has two spares.
const SLICE: u8 = 12;

/// The source `s`, relays, and the receiver `x`. A stage is named for its relay, and `a'` is `a`'s second.
pub struct Grid {
    pub sample: Sample,
    pub plan: BoundPlan,
    pub stages: Vec<String>,
}

pub fn node(stage: &str) -> &str {
    stage.trim_end_matches('\'')
}

impl Grid {
    /// Edges such as `s>a a>x`, with each stage's inputs before its outputs.
    pub fn new(edges: &str) -> Self {
        Self::in_format(edges, Format::NEWEST)
    }

    pub fn in_format(edges: &str, format: Format) -> Self {
        let edges: Vec<_> = edges.split_whitespace().filter_map(|edge| edge.split_once('>')).collect();
        let mut sample = Sample::new().stream("s", &[edges[0].1]).node("x", Role::Receiver);
        (sample.draft.k, sample.draft.t, sample.draft.format) = (Some(6), 2, Some(format));
        let mut links = vec![edges[0]];
        for (from, to) in edges.iter().map(|&(from, to)| (node(from), node(to))) {
            if from != to && !links.contains(&(from, to)) && !links.contains(&(to, from)) {
                links.push((from, to));
                sample = sample.link(from, to);
            }
        }
        sample.draft.links.iter_mut().for_each(|link| link.mtu = 9000);
        let mut stages = Vec::new();
        for &(from, _) in &edges {
            if !stages.contains(&from.to_owned()) {
                stages.push(from.to_owned());
            }
        }
        let plan = plan(sample.mesh(), &stages, &edges);
        Self { sample, plan, stages }
    }

    /// Up to eight stages, some of them a relay's second, each with one to three parents, in a format of each kind.
    pub fn random(rng: &mut impl Rng) -> Self {
        let mut stages = vec!["s".to_owned()];
        for relay in 0..rng.random_range(2..=8) {
            let again = format!("r{}'", rng.random_range(0..=relay));
            let ring =
                rng.random_bool(0.2) && stages.contains(&node(&again).to_owned()) && !stages.contains(&again);
            stages.push(if ring { again } else { format!("r{relay}") });
        }
        stages.push("x".into());
        let mut edges = std::collections::BTreeSet::new();
        for child in 1..stages.len() {
            edges.insert((child - 1, child));
            edges.extend((0..rng.random_range(0..3)).map(|_| (rng.random_range(0..child), child)));
        }
        let edges: Vec<_> =
            edges.into_iter().map(|(from, to)| format!("{}>{}", stages[from], stages[to])).collect();
        Self::in_format(
            &edges.join(" "),
            *[Format::One, Format::Four, Format::Five, Format::Seven].choose(rng).unwrap(),
        )
    }

    /// The same, under a plan in which these stages must copy.
    pub fn copying_at(mut self, copies: impl FnMut(&String) -> bool) -> Self {
        let mut plan = self.plan.plan.whole();
        let marks = (0..).zip(self.stages.iter().map(copies)).skip(1);
        plan.extensions.copiers = marks.filter_map(|(stage, copies)| copies.then_some(stage)).collect();
        self.plan.plan = Verified::sign(plan, &Sample::key("s")).into();
        self
    }

    /// The same, under a plan in which every stage may stir.
    pub fn stirring(mut self) -> Self {
        let mut plan = self.plan.plan.whole();
        for (id, stage) in (0..).zip(&mut plan.stages) {
            let inputs = stage.feeds.iter().map(|feed| feed.packets.len()).sum::<usize>();
            stage.width = stage.width.max(inputs as u8 + 1);
            plan.extensions.stirrers.push(id);
        }
        self.plan.plan = Verified::sign(plan, &Sample::key("s")).into();
        self
    }

    /// The same, under a plan in which one stage must decode.
    pub fn decoding_at(mut self, name: &str) -> Self {
        let mut plan = self.plan.plan.whole();
        plan.stages[self.stages.iter().position(|stage| stage == name).unwrap()].need = Stage::DECODE;
        self.plan.plan = Verified::sign(plan, &Sample::key("s")).into();
        self
    }

    /// The same, with the relays' stages numbered backwards, so that every feed is a dormant one from a later stage.
    pub fn against_the_tree(mut self) -> Self {
        let (mut plan, count) = (self.plan.plan.whole(), self.stages.len() as u16);
        plan.stages[1..].reverse();
        self.stages[1..].reverse();
        for feed in plan.stages.iter_mut().flat_map(|stage| &mut stage.feeds).chain(&mut plan.sinks[0].feeds)
        {
            (feed.parent, feed.flow) = ((count - feed.parent) % count, 0);
        }
        self.plan.plan = Verified::sign(plan, &Sample::key("s")).into();
        self
    }

    /// Each stage and its name, parents first.
    pub fn in_order(&self) -> Vec<(u16, &String)> {
        let mut stages = Vec::from_iter((0..).zip(&self.stages));
        if self.plan.plan.whole().sinks[0].feeds.iter().any(Feed::is_dormant) {
            stages[1..].reverse();
        }
        stages
    }

    /// The same, with a cap on every relay's links.
    pub fn capped(mut self, mbit: f64) -> Self {
        let links = self.sample.draft.links.iter_mut().filter(|link| !link.ends.contains(&"s".into()));
        links.for_each(|link| link.capacity_mbit = Some(Capacity::Both(mbit)));
        let mesh = self.sample.mesh();
        let plan = Plan { topology: mesh.hash(), ..self.plan.plan.whole() };
        self.plan = BoundPlan { plan: Verified::sign(plan, &Sample::key("s")).into(), mesh };
        self
    }

    pub fn identity(&self, name: &str) -> Identity {
        let mesh = self.plan.mesh.clone();
        Identity {
            node: mesh.node_named(name).unwrap(),
            key: Sample::key(name),
            mesh,
            room: usize::MAX,
            held_keys: Vec::new(),
            entropy: [1; 32],
        }
    }

    /// A flight of random batches, of uneven sizes.
    pub fn flight(&self, first: u64, batches: usize) -> (Terms, Vec<Generation>) {
        let mut rng = ChaCha8Rng::seed_from_u64(first);
        let mut payload = || (0..rng.random_range(1..900)).map(|_| rng.random::<u8>()).collect::<Bytes>();
        let payloads: Vec<_> = (0..batches).map(|_| payload()).collect();
        let info = |payload: &Bytes| GenerationInfo {
            len: payload.len() as u32,
            hash: batch_hash(payload),
            content: Content::Batch(BatchInfo { publisher: "test".into(), request: 1, ..Default::default() }),
        };
        let mesh = &self.plan.mesh;
        let header = FlightHeader {
            deployment: mesh.deployment,
            stream: StreamId(0),
            signer: mesh.node_named("s").unwrap(),
            epoch: 1,
            plan: self.plan.plan.hash(),
            code: mesh.code,
            accepted: Time(0),
            wall: 0,
            first,
            generations: payloads.iter().map(info).collect(),
            lineage: None,
            version: None,
            counts: None,
        };
        let header = Verified::sign(header, &Sample::key("s"));
        let batch = |(index, payload)| Generation::verify(&header, index, payload).unwrap();
        (
            Terms::new(header.clone(), self.plan.clone()).unwrap(),
            payloads.into_iter().enumerate().map(batch).collect(),
        )
    }
}

fn plan(mesh: Mesh, names: &[String], edges: &[(&str, &str)]) -> BoundPlan {
    let id = |stage: &str| mesh.node_named(node(stage)).unwrap();
    let stage = |name: &String| Stage { node: id(name), feeds: Vec::new(), need: 10, wait_us: 0, width: 0 };
    let mut stages: Vec<_> = names.iter().map(stage).collect();
    let mut sink = Sink { node: id("x"), feeds: Vec::new(), wait_us: 0 };
    for &(from, to) in edges {
        let parent = names.iter().position(|name| name == from).unwrap();
        let link = mesh.neighbours(id(from)).iter().find(|far| far.node == id(to)).map(|far| far.link);
        stages[parent].width += SLICE;
        let feed = Feed {
            parent: parent as u16,
            link,
            packets: stages[parent].width - SLICE..stages[parent].width,
            flow: 1,
            loss: Default::default(),
        };
        names
            .iter()
            .position(|name| name == to)
            .map_or(&mut sink.feeds, |child| &mut stages[child].feeds)
            .push(feed);
    }
    let plan = Plan {
        stream: StreamId(0),
        topology: mesh.hash(),
        number: (1, 1),
        stages,
        sinks: vec![sink],
        fill_permille: 0,
        extensions: Default::default(),
        turn: rankcast_plan::Turn::ONLY,
    };
    BoundPlan { plan: Verified::sign(plan, &Sample::key("s")).into(), mesh }
}
