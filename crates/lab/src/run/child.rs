//! A node's process: the real node inside the lab's hooks. It takes orders on standard input, and
//! gives word on standard output.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        mpsc::{Receiver, Sender, channel},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::RngExt;
use rankcast_dilation::{Machine, Timeline};
use rankcast_node::Hooks;
use rankcast_topology::Resources;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use super::embedded::Embedding;
use crate::{
    hooks::{Line, Nic, Post, PostOrders, Report, Throttle, Trace, WatchedDisk, cpu_time, wire_conditions},
    records::{Folder, Journal, Micros, Received, Seen, Stamped, Usage, read_lines},
    scenario::{Conditions, LinkSpec},
    seeded,
};

/// The first line of standard input. The second checker writes it too, so each new field needs a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub name: String,
    pub folder: PathBuf,
    pub records: PathBuf,
    /// Where a keeper notes what it has not synced.
    pub unsynced: Option<PathBuf>,
    pub seed: u64,
    pub post: PostOrders,
    pub links: Vec<LinkSpec>,
    pub real_links: bool,
    /// Where the run's timeline is, if time is dilated.
    pub timeline: Option<PathBuf>,
    #[serde(default)]
    pub resources: Resources,
    #[serde(default)]
    pub is_traced: bool,
    /// The least time between two savings of what the node has used.
    pub usage_period: Duration,
    pub embedding: Option<Embedding>,
    /// The orders that earlier runs of the node were given.
    pub orders: Vec<Order>,
}

/// Each later line of standard input.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// The load begins at this time.
    Begin(Micros),
    /// A link's conditions change.
    Wire(String, Conditions),
    /// The node has this share of one core, or all that it needs.
    Processor(Option<f64>),
    /// The wall clock steps by this many seconds.
    StepClock(f64),
}

/// A line of standard output, which all nodes share. It is short, so it is written whole.
#[derive(Debug, Serialize, Deserialize)]
pub enum Word {
    /// This relay has begun to lie.
    Lied(String),
    /// This relay has told its last lie.
    LastLie(String),
    /// This relay was named.
    Named(String),
    /// The embedded receiver at this place in the scenario delivered something.
    Received(usize, Stamped<Received>),
}

enum Errand {
    Report(Report),
    Begin,
}

/// What orders act on.
struct Controls {
    setup: Setup,
    post: Post,
    throttle: Throttle,
    trace: Option<Trace>,
    lines: BTreeMap<String, Line>,
    scribe: Sender<Errand>,
}

/// Runs a node until the lab ends.
pub fn node() -> Result<()> {
    // The end of standard input would not reach a node that is paused.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut first = String::new();
    io::stdin().read_line(&mut first)?;
    let mut setup: Setup = serde_json::from_str(&first).context("only `lab run` starts this command")?;
    if let Some(timeline) = &setup.timeline {
        let Resources { cores, nic_mbit, .. } = setup.resources;
        let cores = cores.unwrap_or(thread::available_parallelism()?.get() as u32);
        rankcast_dilation::join(Timeline::open(timeline)?, Some(Machine { cores, nic_mbit }))?;
    }
    setup.post.recall(&read_lines(&Folder(setup.records.clone()).seen(&setup.name))?);
    let (scribe, errands) = channel();
    let controls = Arc::new(Controls::new(setup, scribe));
    controls.setup.orders.iter().for_each(|order| controls.obey(order));
    beside("lab-scribe", &controls, |controls| controls.keep_records(errands))?;
    beside("lab-orders", &controls, |controls| {
        for line in io::stdin().lines() {
            controls.obey(&serde_json::from_str(&line?)?);
        }
        Ok(())
    })?;
    match &controls.setup.embedding {
        Some(embedding) => embedding.run(&controls.setup.folder, controls.hooks()?),
        None => rankcast_service::run(&controls.setup.folder, controls.hooks()?),
    }
}

/// Runs work on its own thread. The process ends with it.
fn beside(
    name: &str,
    controls: &Arc<Controls>,
    work: impl FnOnce(&Controls) -> Result<()> + Send + 'static,
) -> Result<()> {
    let controls = Arc::clone(controls);
    thread::Builder::new().name(name.into()).spawn(move || {
        rankcast_dilation::set_charged(false);
        let failed = work(&controls).inspect_err(|error| eprintln!("{error:#}")).is_err();
        std::process::exit(failed.into())
    })?;
    Ok(())
}

impl Controls {
    fn new(setup: Setup, scribe: Sender<Errand>) -> Self {
        let reports = scribe.clone();
        let (period, usage_due) = (setup.usage_period, Mutex::new(Instant::now()));
        let post = Post::new(setup.post.clone(), move |report| {
            // Counters that will not be saved are not worth waking the scribe for.
            if matches!(report, Report::Counters(_)) {
                let mut due = usage_due.lock().expect("no holder panics");
                if Instant::now() < *due {
                    return;
                }
                *due = Instant::now() + period;
            }
            drop(reports.send(Errand::Report(report)));
        });
        let mut rng = seeded::rng(setup.seed, "links", &setup.name);
        let nic = setup.resources.nic_mbit.filter(|_| !setup.real_links).map(Nic::new);
        let line = |link: &LinkSpec| {
            (
                link.name.clone(),
                Line::new(setup.imposed(link, link.conditions), rng.random()).behind(nic.clone()),
            )
        };
        Self {
            lines: setup.links.iter().map(line).collect(),
            trace: setup.is_traced.then(Trace::default),
            setup,
            post,
            throttle: Throttle::default(),
            scribe,
        }
    }

    fn hooks(&self) -> Result<Hooks> {
        let (post, throttle, lines) = (self.post.clone(), self.throttle.clone(), self.lines.clone());
        let (trace, tapped) = (self.trace.clone(), self.trace.clone());
        let data = self.setup.folder.join(rankcast_node::folder::DATA);
        let notes = self
            .setup
            .unsynced
            .as_ref()
            .map(|notes| OpenOptions::new().write(true).open(notes))
            .transpose()?;
        Ok(Hooks {
            machine: Some(Box::new(move |identity, lane, machine| {
                let machine = throttle.wrap(post.wrap(identity, lane, machine));
                trace.iter().fold(machine, |machine, trace| trace.wrap(identity, lane, machine))
            })),
            disk: Some(Box::new(move |disk| match notes {
                Some(notes) => Box::new(WatchedDisk::new(disk, data, notes)),
                None => disk,
            })),
            shaper: Some(Box::new(move |mesh, link| {
                let tap = tapped.as_ref().map(|trace| trace.tap(link));
                let link = mesh.links.get(&link)?;
                Some(
                    lines
                        .get(&link.name)?
                        .tapped_shaper(if link.ends[0].address.is_ipv4() { 28 } else { 48 }, tap),
                )
            })),
        })
    }

    fn obey(&self, order: &Order) {
        match order {
            Order::Begin(zero) => {
                self.post.begin(*zero);
                let _ = self.scribe.send(Errand::Begin);
            }
            Order::Wire(name, conditions) => {
                for link in self.setup.links.iter().filter(|link| link.name == *name) {
                    self.lines[name].set(self.setup.imposed(link, *conditions));
                }
            }
            Order::Processor(share) => self.throttle.set(*share),
            Order::StepClock(seconds) => self.post.step_clock(*seconds),
        }
    }

    /// Writes on its own thread, so that a busy disk never holds a lane up.
    fn keep_records(&self, errands: Receiver<Errand>) -> Result<()> {
        let (folder, name) = (Folder(self.setup.records.clone()), &self.setup.name);
        let mut seen = Journal::open(&folder.seen(name))?;
        let mut marks = self.trace.as_ref().map(|_| Journal::open(&folder.trace(name))).transpose()?;
        let usage = OpenOptions::new().write(true).create(true).truncate(false).open(folder.usage(name))?;
        let (own_line, mut idle_cpu, mut said) = (usage.metadata()?.len(), None, BTreeSet::new());
        let mut say = |word: Word| {
            let line = serde_json::to_string(&word)? + "\n";
            if said.insert(line.clone()) {
                io::stdout().write_all(line.as_bytes())?;
            }
            anyhow::Ok(())
        };
        for errand in errands {
            match errand {
                Errand::Begin => idle_cpu = Some(cpu_us()),
                Errand::Report(Report::Seen(line)) => {
                    seen.add(&line)?;
                    seen.flush()?;
                    if matches!(line.what, Seen::Lie { .. }) {
                        say(Word::Lied(name.clone()))?;
                    }
                }
                Errand::Report(Report::LastLie) => say(Word::LastLie(name.clone()))?,
                Errand::Report(Report::Named(relay)) => say(Word::Named(relay))?,
                Errand::Report(Report::Counters(counters)) => {
                    if let Some((trace, journal)) = self.trace.as_ref().zip(marks.as_mut()) {
                        trace.take().iter().try_for_each(|mark| journal.add(mark))?;
                        journal.flush()?;
                    }
                    let spent = self.setup.timeline.as_ref().map(|_| rankcast_dilation::spent());
                    let line = Usage {
                        cpu_us: match &spent {
                            Some(spent) => spent.threads.iter().map(|thread| thread.working_us).sum(),
                            None => idle_cpu.map_or(0, |idle| cpu_us() - idle),
                        },
                        spent,
                        max_rss_bytes: peak_rss_bytes()?,
                        sent_bytes: self
                            .lines
                            .iter()
                            .map(|(link, line)| (link.clone(), line.sent_bytes()))
                            .collect(),
                        ..Usage::of(&counters)
                    };
                    // One write replaces this run's line, so a kill at any moment leaves a whole one.
                    let line = serde_json::to_string(&line)?;
                    let width =
                        line.len().max((usage.metadata()?.len() - own_line).saturating_sub(1) as usize);
                    usage.write_all_at(format!("{line:width$}\n").as_bytes(), own_line)?;
                }
            }
        }
        Ok(())
    }
}

impl Setup {
    /// A real network already has the conditions that the scenario declares for it.
    fn imposed(&self, link: &LinkSpec, conditions: Conditions) -> rankcast_sim::Conditions {
        match self.real_links && conditions == link.conditions {
            true => rankcast_sim::Conditions::default(),
            false => wire_conditions(link, &self.name, conditions),
        }
    }
}

pub fn cpu_us() -> u64 {
    cpu_time().as_micros() as u64
}

/// `getrusage` would count the lab's own memory, which the process had until its `exec`.
fn peak_rss_bytes() -> Result<u64> {
    Ok(proc_kb("/proc/self/status", "VmHWM:")? * 1024)
}

/// A size that a file of /proc lists.
pub fn proc_kb(file: &str, key: &str) -> Result<u64> {
    let text = fs::read_to_string(file)?;
    let size = text.lines().find_map(|line| line.strip_prefix(key)?.strip_suffix("kB"));
    Ok(size.with_context(|| format!("{file} has no {key}"))?.trim().parse()?)
}
