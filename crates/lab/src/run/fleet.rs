//! This host's node processes, and their folders.

use std::{
    collections::{BTreeMap, BTreeSet},
    env,
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind, PipeWriter, Read, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread::{available_parallelism, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use rankcast_node::{Config, ConsoleConfig, folder};
use rankcast_topology::{Role, SecretKey};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use rustix::process::{Pid, Signal, kill_process, setpriority_process};
use serde::Serialize;

use super::{
    Options,
    child::{Order, Setup},
    embedded::Embedding,
    remote::Listener,
    site::Site,
};
use crate::{
    deployment::Deployment,
    hooks::{PostOrders, Unsynced},
    records::Folder,
    scenario::{DiskState, Scenario},
    seeded,
};

/// A node's standard error, in its records.
const STDERR: &str = "stderr.log";
/// The kernel shares a busy machine equally among processes, but a relay works for dozens of receivers. So where
/// receivers outnumber the cores they run at a lower priority, and get about a ninth of a relay's share.
const CROWDED_NICENESS: i32 = 10;
/// How long a node may take to end after SIGTERM.
const TO_STOP: Duration = Duration::from_secs(10);

struct Member {
    setup: Setup,
    /// Whether it runs at [`CROWDED_NICENESS`].
    yields: bool,
    process: Option<Child>,
    /// A process that has been sent SIGTERM, and when it must have ended.
    stopping: Option<(Child, Instant)>,
    /// How it failed to, until that is reported.
    bad_stop: Option<String>,
    /// A process that has been sent its kill, and may still hold the folder.
    dying: Option<Child>,
    /// What a keeper has not synced, and what picks how it is torn. Other roles only replace whole files.
    unsynced: Option<(Unsynced, ChaCha8Rng)>,
    /// Files and their lengths, by the time that they were as of.
    snapshots: Vec<(f64, Vec<(PathBuf, u64)>)>,
}

/// Dropping it kills every process.
pub struct Fleet {
    members: BTreeMap<String, Member>,
    program: PathBuf,
    words: PipeWriter,
}

impl Fleet {
    /// Makes the folders that are not there yet. Nodes will give word on `words`.
    pub fn new(
        scenario: &Scenario,
        site: &Site,
        deployment: &Deployment,
        records: &Folder,
        words: PipeWriter,
        (options, timeline): (&Options, Option<&Path>),
    ) -> Result<Self> {
        let receivers = scenario.with_role(Role::Receiver).map(|node| &node.name);
        let receivers: BTreeSet<_> = receivers.filter(|name| site.nodes.contains(*name)).collect();
        let crowded = receivers.len() > available_parallelism()?.get() && timeline.is_none();
        let member = |name: &String| {
            let folder = site.folder(name);
            if !folder.join(folder::TOPOLOGY).exists() {
                ignore_absence(fs::remove_dir_all(&folder))?;
                let console = site.console.as_ref().filter(|(monitor, _)| monitor == name);
                let console = console.map(|&(_, listen)| ConsoleConfig { listen, remote: None });
                let listener = Listener::of(name, scenario, deployment.mesh())?;
                let api = listener.as_ref().map(Listener::config).unwrap_or_default();
                let config = Config { api, console, ..Config::new(name) };
                rankcast_node::Folder::create(&folder, &config, &deployment.key(name), deployment.mesh())?;
                listener.map(|listener| listener.furnish(&folder)).transpose()?;
            }
            fs::create_dir_all(records.node(name))?;
            let keeps = scenario.with_role(Role::Keeper).any(|keeper| keeper.name == *name);
            let unsynced = keeps.then(Unsynced::new).transpose()?;
            let spec = scenario.nodes.iter().find(|node| node.name == *name).expect("it is the scenario's");
            let setup = Setup {
                timeline: timeline.map(Path::to_owned),
                resources: spec.resources,
                is_traced: options.trace,
                name: name.clone(),
                folder,
                records: records.0.clone(),
                unsynced: unsynced.as_ref().map(Unsynced::path),
                seed: scenario.seed,
                post: PostOrders::new(scenario, name),
                links: scenario.links_of(name).cloned().collect(),
                real_links: scenario.real_links,
                usage_period: site.usage_period(),
                embedding: options.embed.map_or(Ok(None), |cores| Embedding::new(scenario, name, cores))?,
                orders: vec![Order::Processor(spec.cpu_share)],
            };
            let unsynced = unsynced.map(|notes| (notes, seeded::rng(scenario.seed, "tears", name)));
            let yields = crowded && receivers.contains(name);
            Ok((
                name.clone(),
                Member {
                    setup,
                    yields,
                    process: None,
                    stopping: None,
                    bad_stop: None,
                    dying: None,
                    unsynced,
                    snapshots: Vec::new(),
                },
            ))
        };
        // This link leads to the lab's own program even after a new build has replaced the file.
        let own = Path::new("/proc").join(std::process::id().to_string()).join("exe");
        let program = options.node_program.clone().unwrap_or(own);
        let fleet =
            Self { members: site.nodes.par_iter().map(member).collect::<Result<_>>()?, program, words };
        fleet
            .members
            .values()
            .flat_map(|member| &member.setup.embedding)
            .try_for_each(Embedding::clear_cores)?;
        Ok(fleet)
    }

    fn member(&mut self, node: &str) -> &mut Member {
        self.members.get_mut(node).expect("only this host's nodes are given orders")
    }

    /// Starts nodes together, so that none takes a neighbour's late start for a fault.
    pub fn start(&mut self, nodes: &[&String], disk: DiskState) -> Result<()> {
        nodes.iter().try_for_each(|node| self.spawn(node, disk))?;
        for node in nodes {
            let member = self.member(node);
            member.process.iter_mut().for_each(|process| tell(process, &member.setup));
        }
        Ok(())
    }

    /// The process waits for its setup. The kernel ends it when the calling thread ends.
    fn spawn(&mut self, node: &str, disk: DiskState) -> Result<()> {
        let mut command = Command::new(&self.program);
        command.arg0(env::args_os().next().unwrap_or_default()).args(["lab", "node", node]).process_group(0);
        command.stdin(Stdio::piped()).stdout(self.words.try_clone()?);
        let member = self.member(node);
        member.bury();
        member.restore(disk).with_context(|| format!("cannot restore {node}'s disk"))?;
        command.stderr(OpenOptions::new().append(true).create(true).open(member.record(STDERR))?);
        let process = member.process.insert(command.spawn().with_context(|| format!("cannot start {node}"))?);
        if member.yields {
            // It starts its threads only after its setup, so they inherit this.
            // It fails only where the lab itself runs at a lower priority still.
            let _ = setpriority_process(Some(Pid::from_child(process)), CROWDED_NICENESS);
        }
        Ok(())
    }

    pub fn kill(&mut self, node: &str) {
        self.member(node).kill();
    }

    /// Sends SIGTERM. A node that then fails, or does not end, counts as crashed.
    pub fn terminate(&mut self, node: &str) -> Result<()> {
        self.signal(node, Signal::TERM)?;
        let member = self.member(node);
        member.stopping = member.process.take().map(|process| (process, Instant::now() + TO_STOP));
        Ok(())
    }

    pub fn signal(&mut self, node: &str, signal: Signal) -> Result<()> {
        let process = self.member(node).process.as_ref();
        Ok(process.map_or(Ok(()), |process| kill_process(Pid::from_child(process), signal))?)
    }

    /// Gives an order to a node, and to its later runs.
    pub fn order(&mut self, node: &str, order: Order) {
        let member = self.member(node);
        member.process.iter_mut().for_each(|process| tell(process, &order));
        member.setup.orders.push(order);
    }

    /// Files only grow or get replaced, so a link to each and its length keep the disk as it is now.
    pub fn snapshot(&mut self, node: &str, as_of: f64) -> Result<()> {
        let member = self.member(node);
        let shelf = member.setup.folder.join(format!("as-of-{as_of}"));
        ignore_absence(fs::remove_dir_all(&shelf))?;
        fs::create_dir(&shelf)?;
        let mut files = Vec::new();
        for entry in
            ignore_absence(fs::read_dir(member.setup.folder.join(folder::DATA)))?.into_iter().flatten()
        {
            let entry = entry?;
            let kept = shelf.join(entry.file_name());
            if ignore_absence(fs::hard_link(entry.path(), &kept))?.is_some() {
                files.push((kept.clone(), kept.metadata()?.len()));
            }
        }
        member.snapshots.push((as_of, files));
        Ok(())
    }

    /// Gives a node the key that the next topology lists.
    pub fn prepare_key(&mut self, node: &str, key: &SecretKey) -> Result<()> {
        let file = self.member(node).setup.folder.join(folder::NEXT_KEY);
        ignore_absence(fs::remove_file(&file))?;
        Ok(folder::write_key(&file, key)?)
    }

    /// The nodes that have ended by themselves, with what they last said.
    pub fn crashed(&mut self) -> Result<Vec<(String, String)>> {
        let mut crashed = Vec::new();
        for (name, member) in &mut self.members {
            member.has_stopped();
            crashed.extend(member.bad_stop.take().map(|detail| (name.clone(), detail)));
            let Some(status) = member.process.as_mut().map(Child::try_wait).transpose()?.flatten() else {
                continue;
            };
            member.process = None;
            let said = fs::read_to_string(member.record(STDERR)).unwrap_or_default();
            let last: Vec<_> = said.lines().rev().take(3).collect();
            crashed.push((
                name.clone(),
                format!("{status}: {}", last.into_iter().rev().collect::<Vec<_>>().join(" | ")),
            ));
        }
        Ok(crashed)
    }

    /// Copies each node's event log into its records.
    pub fn collect_events(&self) -> Result<()> {
        for (name, member) in &self.members {
            let mut all = Vec::new();
            for part in [".3", ".2", ".1", ""] {
                let file = member.setup.folder.join(format!("{}{part}", folder::EVENTS));
                all.extend(ignore_absence(fs::read(file))?.unwrap_or_default());
            }
            let (draft, file) =
                (member.record("events.new"), Folder(member.setup.records.clone()).events(name));
            fs::write(&draft, all)?;
            fs::rename(draft, file)?;
        }
        Ok(())
    }

    /// Copies a node's proofs into its records, with the topology to check them by.
    pub fn collect_proofs(&self, node: &str) -> io::Result<()> {
        let Some(member) = self.members.get(node) else { return Ok(()) };
        let folder = &member.setup.folder;
        for file in ignore_absence(fs::read_dir(folder.join(folder::DATA)))?.into_iter().flatten() {
            let file = file?;
            if let Some(name) = file.file_name().to_str().filter(|name| name.starts_with("proof-")) {
                fs::copy(file.path(), member.record(name))?;
            }
        }
        fs::copy(folder.join(folder::TOPOLOGY), member.record(folder::TOPOLOGY)).map(drop)
    }

    /// Kills every process, and waits until they are gone.
    pub fn stop(&mut self) {
        self.members.values_mut().for_each(Member::kill);
        self.members.values_mut().for_each(Member::bury);
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Member {
    fn record(&self, file: &str) -> PathBuf {
        Folder(self.setup.records.clone()).node(&self.setup.name).join(file)
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            let _ = process.kill();
            self.dying = Some(process);
        }
    }

    /// Whether no process that was sent SIGTERM is left. One that is late is killed.
    fn has_stopped(&mut self) -> bool {
        let Some((process, deadline)) = &mut self.stopping else { return true };
        self.bad_stop = match process.try_wait() {
            Ok(Some(status)) => (!status.success()).then(|| format!("{status}, after SIGTERM")),
            Ok(None) if Instant::now() < *deadline => return false,
            _ => Some("it did not end after SIGTERM".into()),
        };
        let _ = process.kill();
        self.dying = self.stopping.take().map(|(process, _)| process);
        true
    }

    fn bury(&mut self) {
        while !self.has_stopped() {
            sleep(Duration::from_millis(1));
        }
        self.dying.take().into_iter().for_each(|mut process| drop(process.wait()));
    }

    fn restore(&mut self, disk: DiskState) -> io::Result<()> {
        let data = self.setup.folder.join(folder::DATA);
        if let Some((unsynced, rng)) = &mut self.unsynced {
            unsynced.tear(&data, || rng.random())?;
        }
        if disk == DiskState::Intact {
            return Ok(());
        }
        ignore_absence(fs::remove_dir_all(&data))?;
        fs::create_dir(&data)?;
        let snapshot = self.snapshots.iter().rfind(|(as_of, _)| disk == DiskState::AsOf(*as_of));
        for (kept, len) in snapshot.into_iter().flat_map(|(_, files)| files) {
            let mut copy = File::create(data.join(kept.file_name().unwrap_or_default()))?;
            io::copy(&mut File::open(kept)?.take(*len), &mut copy)?;
        }
        Ok(())
    }
}

/// A node that cannot be told has died, which [`Fleet::crashed`] reports.
fn tell(process: &mut Child, message: &impl Serialize) {
    let line = serde_json::to_string(message).expect("orders always encode") + "\n";
    let _ = process.stdin.as_mut().map(|input| input.write_all(line.as_bytes()));
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
