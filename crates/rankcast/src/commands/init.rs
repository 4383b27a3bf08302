//! `rankcast init`

use std::{
    fs,
    net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket},
    path::PathBuf,
};

use anstream::println;
use anyhow::{Context, Result, ensure};
use clap::value_parser;
use rankcast_node::folder;
use rankcast_topology::{Draft, Failover, Role, draft};

use crate::{
    gitignore,
    operator::{self, Desk, NewKeys, Tables},
};

const STREAMS: [&str; 6] = ["north", "south", "east", "west", "central", "coast"];
const RATE: u32 = 2000;
const PREAMBLE: &str = "\
# The whole deployment. Edit it, try it with `rankcast topology check`, and put it in force with
# `rankcast topology apply`.

";

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder
    folder: PathBuf,
    /// A table of nodes to make, with the columns name, role, address, site, groups, stream, rate, batch_bytes, key,
    /// store_mb, cores, nic_mbit, memory_mb, addressed_only, addressed_rate and addressed_bytes
    #[arg(long, value_name = "CSV", requires = "links")]
    #[arg(conflicts_with_all = ["streams", "relays", "receivers", "address"])]
    nodes: Option<PathBuf>,
    /// A table of their links, with the columns from, to, capacity_mbit, delay_ms, loss and metered
    #[arg(long, value_name = "CSV", requires = "nodes")]
    links: Option<PathBuf>,
    /// Streams, each with a source, a standby and three keepers
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=6))]
    streams: u8,
    /// Relays
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=16))]
    relays: u8,
    /// Receivers, each linked to two relays
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=200))]
    receivers: u8,
    /// The batches a second that each stream declares [default: 2000, or with --nodes what the links have room
    /// for, up to 100]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: Option<u32>,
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
    let (draft, keys) = match args.nodes.clone().zip(args.links.clone()) {
        Some((nodes, links)) => Tables { nodes, links }.import(root, &draft, None, args.rate)?,
        None => {
            let mut layout =
                Layout { draft, address: args.address, keys: NewKeys::default(), ports: Vec::new() };
            layout.fill(&args)?;
            (layout.draft, layout.keys)
        }
    };
    let mesh = draft.sign(None, &key)?;

    fs::create_dir_all(root).with_context(|| format!("cannot make {}", root.display()))?;
    gitignore::add_key(&root.join(operator::KEY))?;
    folder::write_key(&root.join(operator::KEY), &key)?;
    keys.write(root, &draft)?;
    fs::write(root.join(operator::DRAFT), PREAMBLE.to_owned() + &draft.to_toml())?;
    Desk::open(root)?.save(&mesh)?;
    if args.nodes.is_some() {
        draft
            .streams
            .iter()
            .for_each(|it| println!("Stream {} declares {} batches a second.", it.name, it.rate));
        operator::review(None, &mesh);
    }
    let root = root.display();
    println!("Wrote {} nodes and {} links to {root}. Run them with:", mesh.nodes.len(), mesh.links.len());
    println!("  rankcast up {root}");
    Ok(())
}

struct Layout {
    draft: Draft,
    address: IpAddr,
    keys: NewKeys,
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
            self.draft.streams.push(draft::Stream::new(name, sources, keepers, args.rate.unwrap_or(RATE)));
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
        self.draft.nodes.push(draft::Node::new(name, role, self.keys.make(name)?, port.local_addr()?));
        self.ports.push(port);
        Ok(())
    }

    fn link<'a>(&mut self, from: &str, to: impl IntoIterator<Item = &'a String>) {
        self.draft.links.extend(to.into_iter().map(|to| draft::Link::new(from, to)));
    }
}
