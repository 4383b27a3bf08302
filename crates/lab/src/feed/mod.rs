//! Measures one receiver, or [one relay](feed_relay), at rates that the nodes around it could not keep up on the same machine.
//!
//! The receiver is real, in a process of its own on cores of its own. Its relay is a real node too,
//! which seals and sends over a socket. But the flights were signed, coded, mixed and spoiled
//! beforehand, and no keeper stores them.

mod author;
mod origin;
mod prepare;
mod relay;
mod report;
mod taker;
mod uplink;

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rankcast_node::{Config, Folder, Hooks, now};
use rankcast_topology::{Mesh, Role, StreamId};
use rankcast_wire::{Identity, Lane, MAX_FLIGHT_GENERATIONS, Time};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
pub use relay::{RelayReport, feed_relay};
pub use report::Report;
pub use taker::take;

use self::{prepare::Tape, taker::Taker, uplink::Uplink};
use crate::{
    deployment::Deployment,
    hooks::{Line, wire_conditions},
    run::{Embedding, claim_block, proc_kb},
    scenario::Scenario,
    seeded,
};

/// The time for nodes that run to meet, and learn the plan.
const LEAD: Duration = Duration::from_millis(1500);
/// A batch is held as itself and as its frames, in about this many times its size.
const HELD: f64 = 2.7;

/// How to feed.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Measure this relay, with all the scenario's other relays and receivers around it
    #[arg(long, value_name = "NAME")]
    pub relay: Option<String>,
    /// The cores for the receiver and the application that embeds it, or for the relay
    #[arg(long, value_name = "N", default_value = "1")]
    pub cores: NonZeroUsize,
    /// The batches in each flight
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = clap::value_parser!(u8).range(1..=MAX_FLIGHT_GENERATIONS as i64))]
    pub flight: u8,
}

/// The scenario's keys and topology, and the relay that is fed or feeds.
struct Cast<'a> {
    scenario: &'a Scenario,
    deployment: Deployment,
    relay: &'a str,
}

/// Feeds a scenario's one receiver through its one relay. The program must pass `lab take` to [`take`].
pub fn feed(scenario: &Scenario, options: &Options, status: &dyn Fn(String)) -> Result<Report> {
    let (block, _claim) = claim_block()?;
    let only = |role| {
        let mut nodes = scenario.with_role(role);
        let only = nodes.next().filter(|_| nodes.next().is_none());
        only.map(|node| &node.name[..]).context("lab feed needs --relays 1 and --receivers 1, or --relay")
    };
    let (cast, receiver) = (Cast::new(scenario, only(Role::Relay)?, block)?, only(Role::Receiver)?);
    let embedding = Embedding::new(scenario, receiver, options.cores)?.context("it is a receiver")?;
    check_memory(scenario)?;

    status("preparing the flights".into());
    let prepare = |stream| Tape::prepare(&cast, stream, options.flight.into());
    let tapes: Vec<_> = scenario.streams.par_iter().map(prepare).collect::<Result<_>>()?;
    let offers: Vec<_> = tapes.iter().map(|tape| tape.offers.clone()).collect();

    status("feeding".into());
    let root = scratch()?;
    let (relay, receiver) = (cast.create(root.path(), cast.relay)?, cast.create(root.path(), receiver)?);
    let mut taker = Taker::start(receiver, embedding.clone(), offers.iter().map(Vec::len).sum())?;
    embedding.clear_cores()?;
    let zero = now() + LEAD;
    taker.expect(zero..zero + Duration::from_secs_f64(scenario.duration))?;
    let late = Arc::default();
    let _relay = rankcast_node::start(Folder::open(relay)?, cast.hooks(tapes, zero, &late))?;
    let report = Report::new(&offers, zero, taker.finish()?);
    Ok(Report { feeder_late_ms: late.load(Relaxed) as f64 / 1e3, ..report })
}

/// A folder for the nodes' folders.
fn scratch() -> Result<tempfile::TempDir> {
    Ok(tempfile::Builder::new().prefix("rankcast-feed-").tempdir()?)
}

impl<'a> Cast<'a> {
    fn new(scenario: &'a Scenario, relay: &'a str, block: u8) -> Result<Self> {
        Ok(Self { scenario, deployment: Deployment::on_loopback(scenario, block)?, relay })
    }

    /// Makes a node's folder under `root`.
    fn create(&self, root: &Path, name: &str) -> Result<PathBuf> {
        let folder = root.join(name);
        Folder::create(&folder, &Config::new(name), &self.deployment.key(name), self.deployment.mesh())?;
        Ok(folder)
    }

    /// Imposes their conditions on a node's links.
    fn shaped(&self, name: &str) -> Hooks {
        let mut rng = seeded::rng(self.scenario.seed, "links", name);
        let lines: BTreeMap<_, _> = (self.scenario.links_of(name))
            .map(|link| (link, wire_conditions(link, name, link.conditions)))
            .map(|(link, conditions)| (link.name.clone(), Line::new(conditions, rng.random())))
            .collect();
        let shaper = move |mesh: &Mesh, link| Some(lines.get(&mesh.link_name(link))?.shaper(28));
        Hooks { shaper: Some(Box::new(shaper)), ..Hooks::default() }
    }

    fn identity(&self, name: &str, purpose: &str) -> Identity {
        let mesh = self.deployment.mesh().clone();
        let node = mesh.node_named(name).expect("the topology has the scenario's nodes");
        let entropy = seeded::rng(self.scenario.seed, purpose, name).random();
        Identity {
            node,
            key: self.deployment.key(name),
            mesh,
            room: usize::MAX,
            held_keys: Vec::new(),
            entropy,
        }
    }

    /// Has the relay play the tapes from `zero` on, under its links' conditions.
    fn hooks(&self, tapes: Vec<Tape>, zero: Time, late: &Arc<AtomicU64>) -> Hooks {
        let uplink = |tape: Tape| (tape.stream, Uplink::new(self, tape, zero, Arc::clone(late)));
        let uplinks = Mutex::new(tapes.into_iter().map(uplink).collect::<BTreeMap<StreamId, _>>());
        Hooks {
            machine: Some(Box::new(move |_, lane, machine| match lane {
                Lane::Stream(stream) => match uplinks.lock().expect("no holder panics").remove(&stream) {
                    Some(uplink) => uplink.around(machine),
                    None => machine,
                },
                _ => machine,
            })),
            ..self.shaped(self.relay)
        }
    }
}

fn check_memory(scenario: &Scenario) -> Result<()> {
    let bytes = scenario.streams.iter().map(|stream| {
        let rate = stream.traffic.rates.iter().copied().fold(0.0, f64::max);
        rate * scenario.duration * (stream.traffic.mean_size() + 2_000.0) * HELD
    });
    let (need, free) = (bytes.sum::<f64>() / 1e9, proc_kb("/proc/meminfo", "MemAvailable:")? as f64 / 1e6);
    ensure!(
        need <= free,
        "the prepared flights will take {need:.1} GB of memory, and {free:.1} GB are free; lower --duration"
    );
    Ok(())
}
