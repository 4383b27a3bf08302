//! Where a run happens: this host's share of the nodes, their addresses and their folders.

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs, io,
    net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{self, Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use rankcast_topology::Role;

use super::{
    Options,
    reserve::{Reserve, free_bytes},
};
use crate::{
    deployment::{Deployment, PORT, loopback},
    scenario::{Action, Scenario, Trigger},
};

/// Ports stay below those that systems hand out by themselves.
const PORT_LIMIT: usize = 16_384;
/// The longest path of a Unix socket.
const SOCKET_PATH: usize = 107;
/// Keepers hold a batch about this many seconds beyond the retention time.
const LINGER: f64 = 10.0;
/// So many seconds of their writing are kept free, which the nodes' own memory draws on too.
const AHEAD: f64 = 2.0;
const TMPFS_MAGIC: i64 = 0x0102_1994;

pub struct Site {
    /// The nodes that run here.
    pub nodes: BTreeSet<String>,
    keepers: BTreeSet<String>,
    /// The folders that hold nodes' folders: the usual one, then the keepers'.
    roots: [PathBuf; 2],
    is_dilated: bool,
    /// The monitor that serves the web console, and where.
    pub console: Option<(String, SocketAddr)>,
    /// Where each of several hosts has its beacon.
    pub beacons: Vec<SocketAddr>,
    sweeper: Option<Child>,
    /// While this is bound, no other lab takes the same block of addresses.
    _claim: Option<UdpSocket>,
}

impl Site {
    pub fn new(scenario: &Scenario, options: &Options) -> Result<(Self, Deployment)> {
        let (mut ports, id) = (Ports(options.port, BTreeMap::new()), options.start.unwrap_or(process::id()));
        let beacons =
            options.hosts.iter().map(|host| Ok(ports.take(resolve(host)?))).collect::<Result<Vec<_>>>()?;
        let (nodes, deployment, claim, id) = match options.host {
            Some(host) => {
                let (nodes, deployment) = share(scenario, &beacons, ports, host)?;
                (nodes, deployment, None, format!("{id}-{host}"))
            }
            None => {
                let (block, claim) = claim_block()?;
                let nodes = scenario.nodes.iter().map(|node| node.name.clone()).collect();
                (nodes, Deployment::on_own_ports(scenario, block)?, Some(claim), id.to_string())
            }
        };
        let work = options.work_dir.clone().unwrap_or_else(env::temp_dir);
        let roots = [&work, options.keeper_dir.as_ref().unwrap_or(&work)];
        let [work, keepers] = roots.map(|root| std::path::absolute(root.join(format!("rankcast-lab-{id}"))));
        let (roots, keepers) =
            ([work?, keepers?], scenario.with_role(Role::Keeper).map(|node| node.name.clone()));
        // The monitor has a loopback address to itself, so the same port is free for TCP.
        let monitor =
            deployment.mesh().links.values().flat_map(|link| &link.ends).find(|end| {
                options.host.is_none() && deployment.mesh().nodes[&end.node].role == Role::Monitor
            });
        let console = monitor.map(|end| (deployment.mesh().node_name(end.node), end.address));
        let mut site = Self {
            nodes,
            console,
            keepers: keepers.collect(),
            roots,
            is_dilated: options.dilate.is_some(),
            beacons,
            sweeper: None,
            _claim: claim,
        };
        site.prepare(scenario, options.start.is_none())?;
        Ok((site, deployment))
    }

    /// A host with a time to start at keeps its folders through a crash, to go on from them.
    fn prepare(&mut self, scenario: &Scenario, sweep: bool) -> Result<()> {
        if sweep {
            let mut command = Command::new(env::current_exe()?);
            command.args(["lab", "sweep"]).args(&self.roots).process_group(0);
            self.sweeper =
                Some(command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
        }
        // After a power cut, the keepers' own logs take up some of the room.
        let goes_on = !sweep && self.roots[1].exists();
        for root in &self.roots {
            let mut builder = fs::DirBuilder::new();
            std::os::unix::fs::DirBuilderExt::mode(builder.recursive(true), 0o700)
                .create(root)
                .with_context(|| format!("cannot create {}", root.display()))?;
        }
        if let Some(long) = self
            .nodes
            .iter()
            .map(|node| self.folder(node).join(rankcast_node::folder::API_SOCKET))
            .find(|path| path.as_os_str().len() > SOCKET_PATH)
        {
            bail!("{} is too long for a socket; give a shorter --work-dir or --keeper-dir", long.display());
        }
        if goes_on { Ok(()) } else { self.check_room(scenario) }
    }

    /// The most bytes that this host's keepers write in so many seconds.
    fn written(&self, scenario: &Scenario, held: f64) -> f64 {
        let need = scenario.streams.iter().map(|stream| {
            let rates = &stream.traffic.rates;
            let seconds = rates.iter().chain(rates.last().into_iter().cycle());
            let offered: f64 = seconds.take(scenario.duration.ceil() as usize).sum();
            let batches = offered.min(held * rates.iter().copied().fold(0.0, f64::max));
            let copies = stream.keepers.iter().filter(|keeper| self.nodes.contains(*keeper)).count();
            copies as f64
                * batches
                * (stream.traffic.mean_size() + rankcast_topology::STORED_BATCH_BYTES as f64)
        });
        need.sum()
    }

    fn need(&self, scenario: &Scenario) -> f64 {
        self.written(
            scenario,
            scenario.duration.min(f64::from(scenario.retention.max(scenario.keep)) + LINGER),
        )
    }

    fn check_room(&self, scenario: &Scenario) -> Result<()> {
        let (need, free) = (self.need(scenario) / 1e9, free_bytes(&self.roots[1])? as f64 / 1e9);
        ensure!(
            need * 1.05 <= free,
            "the keepers will hold {need:.1} GB, and {} has {free:.1} GB free; shorten the run, or give \
             --keeper-dir a roomier folder, such as /dev/shm",
            self.roots[1].display()
        );
        Ok(())
    }

    /// Takes the keepers' room beforehand, if it is memory.
    pub fn reserve(&self, scenario: &Scenario) -> io::Result<Option<Reserve>> {
        let (need, ahead) = (self.need(scenario) as u64, self.written(scenario, AHEAD) as u64);
        let logs = self.keepers.iter().map(|keeper| self.folder(keeper).join(rankcast_node::folder::DATA));
        self.memory_backed()?.then(|| Reserve::take(&self.roots[1], logs.collect(), need, ahead)).transpose()
    }

    /// How often nodes save what they have used, so that the host does a thousand savings a second at most.
    /// Slow clocks see to that by themselves.
    pub fn usage_period(&self) -> Duration {
        Duration::from_millis(if self.is_dilated { 0 } else { self.nodes.len() as u64 })
    }

    /// A node's folder.
    pub fn folder(&self, node: &str) -> PathBuf {
        self.roots[usize::from(self.keepers.contains(node))].join(node)
    }

    /// A folder for records that nobody asked to keep.
    pub fn scratch(&self) -> PathBuf {
        self.roots[0].join(".records")
    }

    /// Whether keepers' folders are in memory.
    pub fn memory_backed(&self) -> io::Result<bool> {
        Ok(rustix::fs::statfs(&self.roots[1])?.f_type == TMPFS_MAGIC)
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        match &mut self.sweeper {
            // Waiting closes its input.
            Some(sweeper) => drop(sweeper.wait()),
            None => self.roots.iter().for_each(|root| remove(root)),
        }
    }
}

/// A block of loopback's addresses, which no other lab takes while the socket is bound.
pub fn claim_block() -> Result<(u8, UdpSocket)> {
    let claim = |block| Some((block, UdpSocket::bind((loopback(block, 0), PORT)).ok()?));
    (100..255).find_map(claim).context("no block of 127.0.0.0/8 is free")
}

/// Removes the lab's folders once standard input ends, as it does however the lab dies.
pub fn sweep(folders: &[PathBuf]) -> Result<()> {
    let ours = |folder: &PathBuf| {
        folder.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"rankcast-lab-"))
    };
    ensure!(folders.iter().all(ours), "only `lab run` starts this command");
    io::copy(&mut io::stdin(), &mut io::sink())?;
    folders.iter().for_each(|folder| remove(folder));
    Ok(())
}

/// Nodes that are still dying may add a file while the folder goes.
fn remove(folder: &Path) {
    for _ in 0..50 {
        if fs::remove_dir_all(folder).is_ok() || !folder.exists() {
            return;
        }
        thread::sleep(Duration::from_millis(100));
    }
}

/// The first port, and the last that each address has handed out.
struct Ports(u16, BTreeMap<IpAddr, usize>);

impl Ports {
    fn take(&mut self, address: IpAddr) -> SocketAddr {
        SocketAddr::new(
            address,
            *self.1.entry(address).and_modify(|port| *port += 1).or_insert(self.0.into()) as u16,
        )
    }
}

/// One host's nodes, and the topology that all hosts share.
fn share(
    scenario: &Scenario,
    beacons: &[SocketAddr],
    mut ports: Ports,
    here: usize,
) -> Result<(BTreeSet<String>, Deployment)> {
    ensure!(here < beacons.len(), "--host counts from 0, and --hosts lists {}", beacons.len());
    let hosts = &scenario.hosts.as_ref().context("the scenario was made for one host")?.of;
    check_triggers(scenario, hosts)?;
    let mut taken = BTreeMap::new();
    let deployment = Deployment::new(scenario, |node, parallel| {
        let address = beacons[hosts[&scenario.nodes[node].name]].ip();
        *taken.entry((node, parallel)).or_insert_with(|| ports.take(address))
    })?;
    ensure!(
        ports.1.values().all(|&port| port < PORT_LIMIT),
        "ports would reach {PORT_LIMIT}; lower --port, or add hosts"
    );
    let nodes = hosts.iter().filter(|&(_, &host)| host == here).map(|(node, _)| node.clone());
    Ok((nodes.collect(), deployment))
}

fn resolve(host: &str) -> Result<IpAddr> {
    let found = (host, 0).to_socket_addrs().with_context(|| format!("cannot find the host {host:?}"))?;
    found.map(|address| address.ip()).min().with_context(|| format!("{host} has no address"))
}

/// Hosts do not tell each other of triggers, so only the host that sees a trigger can act on it.
fn check_triggers(scenario: &Scenario, hosts: &BTreeMap<String, usize>) -> Result<()> {
    for fault in &scenario.faults {
        let seen_at = match &fault.trigger {
            Some(Trigger::LastLie(relay)) => hosts.get(relay),
            Some(Trigger::Ack(name)) => scenario
                .streams
                .iter()
                .find(|stream| stream.name == *name)
                .map(|stream| &hosts[stream.publishing_source()]),
            None => continue,
        };
        let local = match &fault.action {
            Action::Kill { nodes }
            | Action::Restart { nodes, .. }
            | Action::Stop { nodes }
            | Action::Pause { nodes }
            | Action::Resume { nodes } => nodes.iter().all(|node| hosts.get(node) == seen_at),
            Action::Takeover { node } => hosts.get(node) == seen_at,
            _ => false,
        };
        ensure!(
            local,
            "on several hosts, a trigger can only stop and start nodes on its own host; give this fault a time: {:?}",
            fault.action
        );
    }
    Ok(())
}
