//! Runs a scenario in the deterministic simulator. The same scenario gives the same records.

mod clients;
mod confirming;
mod seeds;
mod states;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        mpsc::{Receiver, channel},
    },
    time::Duration,
};

use anyhow::Result;
use clients::Clients;
use rand::RngExt;
use rankcast_sim::{Factory, Happening, Meter, Placement, WALL_START, World};
use rankcast_topology::NodeId;
use rankcast_wire::{Lane, Time, disk::MemoryDisk};
pub use seeds::{Campaign, Failure, campaign};

pub(crate) use self::clients::got;
use crate::{
    deployment::Deployment,
    director::Director,
    hooks::{Post, PostOrders, Report, wire_conditions},
    progress::Progress,
    records::{Effect, Manifest, Micros, Records, SECOND, Seen, Stamped, Usage},
    scenario::{Conditions, DiskState, NodeSpec, Scenario, Trigger},
    seeded,
};

/// The longest that the world runs before the lab looks at it.
const GLANCE: Micros = SECOND / 200;
/// How long the mesh may take to get ready. The load then begins regardless.
const WARM_UP: Micros = 20 * SECOND;

/// A mesh has enough to do in each window to be divided into so many shards, from so many nodes on, or from so many
/// batches a second times its nodes. Smaller ones run beside each other, as the seeds of a campaign do.
const SHARDS: usize = 64;
const SHARDED_FROM: (usize, f64) = (2000, 1e6);

fn is_sharded(scenario: &Scenario) -> bool {
    let peaks =
        scenario.streams.iter().map(|stream| stream.traffic.rates.iter().copied().fold(0.0, f64::max));
    let nodes = scenario.nodes.len();
    nodes >= SHARDED_FROM.0 || nodes >= SHARDS && peaks.sum::<f64>() * nodes as f64 >= SHARDED_FROM.1
}

/// Starts a node. One that declares its cores has the threads that it would really have.
fn start(world: &mut World, node: NodeId) {
    let mesh = world.mesh(node);
    let threads = mesh.resources(node).cores.map(|_| rankcast_node::place(mesh, node, None));
    world.set_placement(threads.unwrap_or_else(Placement::single));
    world.start(node);
}

/// Word from inside the world.
enum Word {
    /// The node's lanes have started anew, and know nothing of its clients.
    Started,
    Report(Report),
}

/// The world, and what has been recorded of it.
struct Stage {
    world: World,
    deployment: Deployment,
    records: Records,
    progress: Progress,
    /// Triggers that the director has not yet heard of.
    triggers: Vec<Trigger>,
}

impl Stage {
    fn now(&self) -> Micros {
        (WALL_START + self.world.now().0) as Micros
    }

    fn id(&self, node: &str) -> NodeId {
        self.deployment.mesh().node_named(node).expect("scenarios name only their own nodes")
    }
}

struct Simulation<'a> {
    scenario: &'a Scenario,
    is_sharded: bool,
    stage: Stage,
    clients: Clients,
    posts: BTreeMap<NodeId, Post>,
    words: Receiver<(NodeId, Word)>,
    snapshots: Vec<(String, f64, MemoryDisk)>,
    /// The CPU time that each node had used when the load began.
    idle_cpu: BTreeMap<NodeId, Duration>,
}

/// Runs a scenario to its end.
pub fn simulate(scenario: &Scenario) -> Result<Records> {
    let mut simulation = Simulation::new(scenario)?;
    let mut director = simulation.begin();
    simulation.run(&mut director, None)?;
    Ok(simulation.finish())
}

/// The same, with meters on some nodes between two times, which are in seconds from the start of the load.
pub fn simulate_metered(
    scenario: &Scenario,
    span: Range<f64>,
    meter: impl Fn(&NodeSpec) -> Option<&'static dyn Meter>,
) -> Result<Records> {
    let mut simulation = Simulation::new(scenario)?;
    let mut director = simulation.begin();
    let zero = simulation.stage.records.manifest.zero;
    for (at, is_on) in [(span.start, true), (span.end, false)] {
        simulation.run(&mut director, Some(zero + (at * SECOND as f64) as Micros))?;
        for node in &scenario.nodes {
            let id = simulation.stage.id(&node.name);
            simulation.stage.world.set_meter(id, meter(node).filter(|_| is_on));
        }
    }
    simulation.run(&mut director, None)?;
    Ok(simulation.finish())
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario) -> Result<Self> {
        let deployment = Deployment::on_loopback(scenario, 1)?;
        let mesh = deployment.mesh().clone();
        let (tell, words) = channel();
        let post = |(&id, node): (&NodeId, &rankcast_topology::Node)| {
            let tell = tell.clone();
            (
                id,
                Post::new(PostOrders::new(scenario, &node.name), move |report| {
                    drop(tell.send((id, Word::Report(report))))
                }),
            )
        };
        let posts: BTreeMap<_, _> = mesh.nodes.iter().map(post).collect();
        let wrappers = Arc::new(posts.clone());
        let factory = move |identity: &rankcast_wire::Identity, lane| {
            if lane == Lane::Mesh {
                let _ = tell.send((identity.node, Word::Started));
            }
            wrappers[&identity.node].wrap(identity, lane, rankcast_protocol::machine(identity, lane))
        };
        let shards = if is_sharded(scenario) { SHARDS } else { 1 };
        let factories = (0..shards).map(|_| Box::new(factory.clone()) as Factory).collect();
        let mut world = World::sharded(seeded::rng(scenario.seed, "world", "").random(), factories);
        for (&id, node) in &mesh.nodes {
            world.install(id, deployment.key(&node.name), mesh.clone());
        }
        for (spec, (&id, link)) in scenario.links.iter().zip(&mesh.links) {
            for (name, end) in spec.ends.iter().zip(&link.ends) {
                world.set_conditions(id, end.node, wire_conditions(spec, name, spec.conditions));
            }
        }
        for (spec, &id) in scenario.nodes.iter().zip(mesh.nodes.keys()) {
            world.set_cpu_share(id, spec.cpu_share);
            world.set_stall(id, std::time::Duration::from_secs_f64(spec.stall_ms / 1e3));
            start(&mut world, id);
        }
        let manifest =
            Manifest { zero: 0, simulated: true, memory_backed: false, scenario: scenario.clone() };
        let (records, progress) = (Records::new(manifest), Progress::new(scenario));
        let stage = Stage { world, deployment, records, progress, triggers: Vec::new() };
        Ok(Self {
            scenario,
            is_sharded: shards > 1,
            clients: Clients::new(&stage),
            stage,
            posts,
            words,
            snapshots: Vec::new(),
            idle_cpu: BTreeMap::new(),
        })
    }

    /// Lets the mesh get ready, and begins the load.
    fn begin(&mut self) -> Director<'a> {
        let patience = self.stage.now() + WARM_UP;
        while self.stage.progress.unready > 0 && self.stage.now() < patience {
            self.advance(None);
        }
        let zero = self.stage.now() + SECOND / 4;
        let Stage { records, progress, .. } = &mut self.stage;
        records.manifest.zero = zero;
        progress.begin(&records.manifest);
        self.clients.begin(&records.manifest);
        self.posts.values().for_each(|post| post.begin(zero));
        self.idle_cpu = self.posts.keys().map(|&id| (id, self.stage.world.cpu_time(id))).collect();
        Director::new(self.scenario, zero)
    }

    /// Runs the scenario to a time, or else to its end.
    fn run(&mut self, director: &mut Director, until: Option<Micros>) -> Result<()> {
        while match until {
            Some(until) => self.stage.now() < until,
            None => director.deadline().is_some() || !self.stage.progress.over(self.stage.now()),
        } {
            self.advance(director.deadline().into_iter().chain(until).min());
            let now = self.stage.now();
            self.stage.triggers.drain(..).for_each(|trigger| director.trigger(&trigger, now));
            director.due(now).into_iter().try_for_each(|effect| self.apply(effect))?;
        }
        Ok(())
    }

    /// Runs the world until something happens, or at the latest until `deadline`.
    fn advance(&mut self, deadline: Option<Micros>) {
        let limit = [deadline, self.clients.deadline()]
            .into_iter()
            .flatten()
            .fold(self.stage.now() + GLANCE, Micros::min);
        match self.stage.world.run_until(Time((limit as u64).saturating_sub(WALL_START))) {
            Some(Happening::Reply(node, reply)) => self.clients.reply(&mut self.stage, node, reply),
            Some(Happening::Event(node, event)) => {
                let (at, name) = (self.stage.now(), self.stage.deployment.mesh().node_name(node));
                self.stage.records.events.entry(name).or_default().push(Stamped { at, what: event });
            }
            None => {}
        }
        // Shards' words come in any order.
        let mut words = Vec::from_iter(self.words.try_iter());
        if self.is_sharded {
            words.sort_by_key(|&(node, _)| node);
        }
        for (node, word) in words {
            self.hear(node, word);
        }
        self.clients.tick(&mut self.stage);
    }

    fn hear(&mut self, node: NodeId, word: Word) {
        let Stage { records, progress, triggers, deployment, .. } = &mut self.stage;
        let name = || deployment.mesh().node_name(node);
        match word {
            Word::Started => self.clients.started(&mut self.stage, node),
            Word::Report(Report::Seen(line)) => {
                if matches!(line.what, Seen::Lie { .. }) {
                    progress.lied(&name());
                }
                records.seen.entry(name()).or_default().push(line);
            }
            Word::Report(Report::LastLie) => triggers.push(Trigger::LastLie(name())),
            Word::Report(Report::Named(relay)) => _ = progress.named.insert(relay),
            Word::Report(Report::Counters(_)) => {}
        }
    }

    fn apply(&mut self, effect: Effect) -> Result<()> {
        let (at, stage) = (self.stage.now(), &mut self.stage);
        let id = effect.node().map(|node| stage.id(node));
        stage.deployment.note(&effect);
        match (&effect, id) {
            (Effect::Kill { .. }, Some(id)) => {
                stage.world.kill(id);
                self.clients.died(stage, id);
            }
            (Effect::Start { node, disk }, Some(id)) => self.start(node, id, *disk),
            (Effect::Pause { .. }, Some(id)) => stage.world.pause(id),
            (Effect::Resume { .. }, Some(id)) => stage.world.resume(id),
            (Effect::Snapshot { node, as_of }, Some(id)) => {
                let mut disk = stage.world.disk(id).clone();
                disk.crash(|| 0);
                self.snapshots.push((node.clone(), *as_of, disk));
            }
            (Effect::Wire { link, from, conditions }, Some(id)) => self.rewire(link, from, id, *conditions),
            (Effect::Processor { cpu_share, .. }, Some(id)) => stage.world.set_cpu_share(id, *cpu_share),
            (Effect::ClockStep { seconds, .. }, Some(id)) => self.posts[&id].step_clock(*seconds),
            (Effect::Takeover { .. }, Some(id)) => self.clients.take_over(stage, id),
            (Effect::RotateKey { node }, Some(id)) => {
                let audience = stage.deployment.rotate_key(node)?;
                stage.world.prepare_key(id, stage.deployment.key(node));
                self.clients.apply_topology(stage, &audience);
            }
            (Effect::ApplyTopology { .. }, Some(id)) => {
                stage.deployment.sign()?;
                self.clients.apply_topology(stage, &[id]);
            }
            (Effect::Regroup { group, nodes }, _) => {
                let audience = stage.deployment.regroup(group, nodes)?;
                self.clients.apply_topology(stage, &audience);
            }
            (Effect::RestartLog { stream }, _) => {
                let audience = stage.deployment.restart_log(stream)?;
                self.clients.apply_topology(stage, &audience);
            }
            _ => {}
        }
        self.stage.progress.effect(at, &effect);
        self.stage.records.faults.push(Stamped { at, what: effect });
        Ok(())
    }

    fn start(&mut self, node: &str, id: NodeId, disk: DiskState) {
        if disk != DiskState::Intact {
            let snapshot =
                self.snapshots.iter().find(|(of, at, _)| of == node && disk == DiskState::AsOf(*at));
            *self.stage.world.disk(id) = snapshot.map(|snapshot| snapshot.2.clone()).unwrap_or_default();
        }
        start(&mut self.stage.world, id);
    }

    fn rewire(&mut self, name: &str, from: &str, id: NodeId, conditions: Conditions) {
        let mut links = self.scenario.links.iter().zip(self.stage.deployment.mesh().links.keys());
        if let Some((spec, &link)) = links.find(|(spec, _)| spec.name == name) {
            self.stage.world.set_conditions(link, id, wire_conditions(spec, from, conditions));
        }
    }

    fn finish(mut self) -> Records {
        self.clients.finish(&mut self.stage);
        let end = self.stage.now();
        let Stage { world, deployment, mut records, .. } = self.stage;
        let mesh = deployment.mesh();
        for (&id, node) in &mesh.nodes {
            let sent =
                mesh.neighbours(id).iter().map(|to| (mesh.link_name(to.link), world.sent_bytes(to.link, id)));
            let cpu_us = world.cpu_time(id).saturating_sub(self.idle_cpu[&id]).as_micros() as u64;
            let usage = Usage { cpu_us, sent_bytes: sent.collect(), ..Usage::of(&world.counters(id)) };
            records.usage.insert(node.name.clone(), vec![usage]);
        }
        Records { end, ..records }
    }
}
