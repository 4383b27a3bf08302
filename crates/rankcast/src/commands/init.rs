//! `rankcast init`

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket},
    path::PathBuf,
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rankcast_node::{Config, ConsoleConfig, Folder, folder};
use rankcast_topology::{Draft, Failover, Role, SecretKey, draft};

use crate::{
    gitignore,
    operator::{self, Desk},
};

const STREAMS: [&str; 6] = ["north", "south", "east", "west", "central", "coast"];
const PREAMBLE: &str = "\
# The whole deployment. Edit it, try it with `rankcast topology check`, and put it in force with
# `rankcast topology apply`.

";

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder
    folder: PathBuf,
    /// Streams, each with a source, a standby and three keepers
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=6))]
    streams: u8,
    /// Relays
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=16))]
    relays: u8,
    /// Receivers, each linked to two relays
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=200))]
    receivers: u8,
    /// The batches a second that each stream declares
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// An address of this machine, on which each node gets a free UDP port
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST.into())]
    address: IpAddr,
    /// Leave takeovers to operators. By default a standby replaces a failed source by itself
    // On, only `rankcast takeover` changes the writer. Off by default, as a stream then halts until somebody acts.
    // Turn it on if publishers can reach only one source. See journal/failover.md.
    #[arg(long)]
    manual_failover: bool,
}

pub fn run(args: Args) -> Result<()> {
    let root = &args.folder;
    let unused = fs::read_dir(root).map_or(true, |mut entries| entries.next().is_none());
    ensure!(unused, "{} is not empty: choose a new folder, so that no key is overwritten", root.display());

    let key = folder::new_key()?;
    let failover = args.manual_failover.then_some(Failover::Manual);
    let draft = Draft { failover, ..Draft::new(operator::new_deployment()?, key.public()) };
    let mut layout = Layout { draft, address: args.address, keys: Vec::new(), ports: Vec::new() };
    layout.fill(&args)?;
    let mesh = layout.draft.sign(None, &key)?;

    fs::create_dir_all(root).with_context(|| format!("cannot make {}", root.display()))?;
    gitignore::add_key(&root.join(operator::KEY))?;
    folder::write_key(&root.join(operator::KEY), &key)?;
    fs::write(root.join(operator::DRAFT), PREAMBLE.to_owned() + &layout.draft.to_toml())?;
    Desk::open(root)?.save(&mesh)?;
    for (node, key) in layout.draft.nodes.iter().zip(&layout.keys) {
        let console = (node.role == Role::Monitor).then(|| console(args.address)).transpose()?;
        Folder::create(root.join(&node.name), &Config { console, ..Config::new(&node.name) }, key, &mesh)?;
        gitignore::add_key(&root.join(&node.name).join(folder::KEY))?;
    }
    let root = root.display();
    println!("Wrote {} nodes and {} links to {root}. Run them with:", mesh.nodes.len(), mesh.links.len());
    println!("  rankcast up {root}");
    Ok(())
}

/// The console has no login, so it stays on loopback.
fn console(address: IpAddr) -> Result<ConsoleConfig> {
    let loopback = if address.is_loopback() { address } else { Ipv4Addr::LOCALHOST.into() };
    Ok(ConsoleConfig { listen: TcpListener::bind((loopback, 0))?.local_addr()?, remote: None })
}

struct Layout {
    draft: Draft,
    address: IpAddr,
    /// In the order of the draft's nodes.
    keys: Vec<SecretKey>,
    /// Held, so that no port is given out twice.
    ports: Vec<UdpSocket>,
}

impl Layout {
    fn fill(&mut self, args: &Args) -> Result<()> {
        let relays = self.nodes("relay", Role::Relay, 1..=args.relays)?;
        relays.windows(2).for_each(|pair| self.link(&pair[0], &pair[1..]));

        for (stream, name) in (1..=args.streams).zip(STREAMS) {
            let mut sources = self.nodes("source", Role::Source, stream..=stream)?;
            sources.extend(self.nodes("standby", Role::Source, stream..=stream)?);
            let keepers = self.nodes("keeper", Role::Keeper, 3 * stream - 2..=3 * stream)?;
            sources.iter().for_each(|source| self.link(source, &keepers));
            keepers.iter().enumerate().for_each(|(at, keeper)| self.link(keeper, &keepers[at + 1..]));
            sources.iter().chain(&keepers).for_each(|node| self.link(node, &relays));
            self.draft.streams.push(draft::Stream::new(name, sources, keepers, args.rate));
        }

        for (at, receiver) in self.nodes("receiver", Role::Receiver, 1..=args.receivers)?.iter().enumerate() {
            self.link(receiver, relays.iter().cycle().skip(at).take(relays.len().min(2)));
        }
        self.node(operator::MONITOR, Role::Monitor)?;
        self.link(operator::MONITOR, &relays);
        Ok(())
    }

    fn nodes(&mut self, kind: &str, role: Role, numbers: impl Iterator<Item = u8>) -> Result<Vec<String>> {
        let names: Vec<_> = numbers.map(|number| format!("{kind}-{number}")).collect();
        names.iter().try_for_each(|name| self.node(name, role))?;
        Ok(names)
    }

    fn node(&mut self, name: &str, role: Role) -> Result<()> {
        let port = UdpSocket::bind(SocketAddr::new(self.address, 0)).with_context(|| {
            format!("cannot listen on {}; give --address one of this machine's", self.address)
        })?;
        let key = folder::new_key()?;
        self.draft.nodes.push(draft::Node::new(name, role, key.public(), port.local_addr()?));
        self.keys.push(key);
        self.ports.push(port);
        Ok(())
    }

    fn link<'a>(&mut self, from: &str, to: impl IntoIterator<Item = &'a String>) {
        self.draft.links.extend(to.into_iter().map(|to| draft::Link::new(from, to)));
    }
}
