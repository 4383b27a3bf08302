//! Measures one relay, in a process of its own on cores of its own.
//!
//! The other nodes share the lab's process, and talk to it over real sockets. Relays among them are whole.
//! Sources sign, code and send but keep no log, and receivers decode and verify but repair nothing.

mod ends;
mod process;

use std::{
    collections::BTreeMap,
    fmt,
    path::Path,
    sync::{Arc, Mutex},
    thread::sleep,
    time::Duration,
};

use anyhow::{Result, ensure};
use rankcast_node::{Folder, Hooks, Node, now};
use rankcast_protocol::Machine;
use rankcast_topology::Role;
use rankcast_wire::{Counter, Lane, Time};
use serde::Serialize;

use self::{
    ends::{Arrivals, Player, Sink, Zero},
    process::Process,
};
use super::{
    Cast, LEAD, Options,
    author::{Author, load},
};
use crate::{check::Latency, load::Due, records::Micros, run::claim_block, scenario::Scenario};

/// How long after the load its last batches may take.
const PATIENCE: Duration = Duration::from_secs(10);
/// How long the nodes may take to meet.
const MEETING: Duration = Duration::from_secs(60);

/// How a fed relay did.
#[derive(Clone, Debug, Serialize)]
pub struct RelayReport {
    /// Every receiver decoded every batch of the streams that it takes.
    pub ok: bool,
    /// Batches, over all streams.
    pub offered: usize,
    /// Batches that a receiver never decoded, summed over receivers.
    pub missing: usize,
    /// How often the other nodes dropped traffic that they could not keep up with. Unless this is 0, `missing`
    /// and the latency are not the relay's alone.
    pub dropped_elsewhere: u64,
    /// From when a batch was due to be offered until it and all before it were decoded.
    pub latency_ms: Latency,
    /// The relay's user and system time, for each batch.
    pub cpu_us_per_batch: f64,
    /// The relay's peak.
    pub max_rss_mb: f64,
}

/// The lanes that replace the real ones, by node.
type StandIns = BTreeMap<String, BTreeMap<Lane, Box<dyn Machine>>>;
/// For each receiver, each stream's load with what came of it.
type Watched = BTreeMap<String, Vec<(Arc<[Due]>, Arrivals)>>;

/// Runs a scenario's load through `relay`. The program must have the command `node`.
pub fn feed_relay(scenario: &Scenario, relay: &str, options: &Options) -> Result<RelayReport> {
    ensure!(scenario.with_role(Role::Relay).any(|node| node.name == relay), "no relay is named {relay:?}");
    ensure!(
        scenario.faults.is_empty() && scenario.liars.is_empty(),
        "--relay is for measuring, and takes no scenario with faults or liars"
    );
    let (block, _claim) = claim_block()?;
    let (cast, root) = (Cast::new(scenario, relay, block)?, super::scratch()?);
    let process = Process::start(&cast.create(root.path(), relay)?, options.cores)?;
    let zero = Zero::default();
    let (stand_ins, watched) = stand_ins(&cast, options.flight.into(), &zero)?;
    let offered = scenario.streams.iter().map(|spec| load(&cast, spec).len()).sum::<usize>();
    let others = start_others(&cast, root.path(), stand_ins)?;
    ensure!(wait_for(MEETING, || have_met(&others, relay)), "the nodes did not all meet");
    let zero = *zero.get_or_init(|| now() + LEAD);

    sleep(zero.since(now()));
    let idle = process.cpu_us()?;
    sleep(Duration::from_secs_f64(scenario.duration));
    let complete =
        |(_, arrivals): &(_, Arrivals)| !arrivals.lock().expect("no holder panics").contains(&None);
    wait_for(PATIENCE, || watched.values().flatten().all(complete));
    let (cpu_us, max_rss_mb) = (process.cpu_us()? - idle, process.max_rss_kb()? as f64 * 1024.0 / 1e6);
    let (missing, latency_ms) = judge(&watched, zero);
    let drops = |node: &Node| {
        let counters = node.handle().counters();
        counters[Counter::Overflowed] + counters[Counter::FramesShed] + counters[Counter::FlightsShed]
    };
    let dropped_elsewhere = others.iter().map(drops).sum();
    let cpu_us_per_batch = cpu_us as f64 / offered.max(1) as f64;
    Ok(RelayReport {
        ok: missing == 0,
        offered,
        missing,
        dropped_elsewhere,
        latency_ms,
        cpu_us_per_batch,
        max_rss_mb,
    })
}

/// Returns whether it came true in time.
fn wait_for(limit: Duration, done: impl Fn() -> bool) -> bool {
    let end = now() + limit;
    while !done() && now() < end {
        sleep(Duration::from_millis(100));
    }
    done()
}

/// Whether every link among the `others` and the relay is up.
fn have_met(others: &[Node], relay: &str) -> bool {
    others.iter().map(Node::handle).all(|handle| {
        let mesh = handle.mesh();
        let runs =
            |node| mesh.node_name(node) == relay || others.iter().any(|other| other.handle().node() == node);
        let links = handle.links();
        let mut neighbours = mesh.neighbours(handle.node()).iter().filter(|far| runs(far.node));
        neighbours.all(|far| links.iter().any(|&(link, up, _)| link == far.link && up))
    })
}

fn stand_ins(cast: &Cast, flight: usize, zero: &Zero) -> Result<(StandIns, Watched)> {
    let (mut stand_ins, mut watched) = (StandIns::new(), Watched::new());
    for spec in &cast.scenario.streams {
        let (author, load) = (Author::new(cast, spec)?, Arc::<[Due]>::from(load(cast, spec)));
        let lane = Lane::Stream(author.plan.plan.stream);
        for receiver in cast.scenario.with_role(Role::Receiver).filter(|node| node.takes(spec)) {
            let arrivals = Arc::new(Mutex::new(vec![None; load.len()]));
            let sink =
                Sink::new(&cast.identity(&receiver.name, "feed"), author.plan.clone(), arrivals.clone());
            stand_ins.entry(receiver.name.clone()).or_default().insert(lane, Box::new(sink));
            watched.entry(receiver.name.clone()).or_default().push((load.clone(), arrivals));
        }
        let player = Player { author, load, flight, zero: zero.clone(), next_look: now() };
        stand_ins.entry(spec.sources[0].clone()).or_default().insert(lane, Box::new(player));
    }
    Ok((stand_ins, watched))
}

fn start_others(cast: &Cast, root: &Path, mut stand_ins: StandIns) -> Result<Vec<Node>> {
    for relay in cast.scenario.with_role(Role::Relay).filter(|node| node.name != cast.relay) {
        stand_ins.insert(relay.name.clone(), BTreeMap::new());
    }
    let start = |(name, lanes): (String, BTreeMap<_, _>)| {
        let lanes = Mutex::new(lanes);
        let hooks = Hooks {
            machine: Some(Box::new(move |_, lane, real| {
                lanes.lock().expect("no holder panics").remove(&lane).unwrap_or(real)
            })),
            ..cast.shaped(&name)
        };
        Ok(rankcast_node::start(Folder::open(cast.create(root, &name)?)?, hooks)?)
    };
    stand_ins.into_iter().map(start).collect()
}

/// How many batches never came, and how late the others were.
fn judge(watched: &Watched, zero: Time) -> (usize, Latency) {
    let (mut missing, mut latency) = (0, Latency::default());
    for streams in watched.values() {
        let mut spans = Vec::new();
        for (load, arrivals) in streams {
            let mut latest = zero;
            for (due, at) in load.iter().zip(arrivals.lock().expect("no holder panics").iter()) {
                missing += usize::from(at.is_none());
                latest = latest.max(at.unwrap_or(zero));
                spans.extend(at.map(|_| (latest.0 - zero.0) as Micros - due.at));
            }
        }
        latency.widen(&mut spans);
    }
    (missing, latency)
}

impl fmt::Display for RelayReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, missing, latency_ms: Latency { p50, p99, p999, max }, .. } = self;
        writeln!(f, "offered    {offered} batches; over all receivers, {missing} never came")?;
        writeln!(f, "elsewhere  {} drops at nodes that could not keep up", self.dropped_elsewhere)?;
        writeln!(f, "latency    p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms")?;
        write!(f, "cost       {:.1} µs a batch, {:.0} MB", self.cpu_us_per_batch, self.max_rss_mb)
    }
}
