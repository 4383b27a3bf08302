//! The report, for people.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{Display, Formatter, Result},
};

use rankcast_topology::Role;

use super::{CatchUp, Demand, Late, Line, Needs, Report, Store, StreamReport, catch_up::OUTAGE_S};

/// Lists stop here. The JSON form has everything.
const MOST_LINES: usize = 8;
const MOST_NAMES: usize = 6;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        match self.headroom {
            None => writeln!(f, "No link's capacity limits the rates.")?,
            Some(headroom) => {
                writeln!(
                    f,
                    "The mesh can carry {:.2} times the declared rates.",
                    (headroom * 100.0).floor() / 100.0
                )?;
                writeln!(f, "Bottleneck: {}.", some(&self.bottlenecks))?;
                if headroom > 0.0 && headroom < 1.0 {
                    writeln!(
                        f,
                        "It needs at least {:.2} times its capacity.",
                        (100.0 / headroom).ceil() / 100.0
                    )?;
                }
            }
        }
        self.streams(f)?;
        let loads = self.loads.iter().map(|load| {
            let share = load.share.map(|share| format!(", {:.0}% of its capacity", 100.0 * share));
            let (share, cover) =
                (share.unwrap_or_default(), if load.top_ups { ", with top-ups" } else { "" });
            format!("{} toward {}: {:.1} Mbit/s{share}{cover}", load.link, load.to, load.mbit)
        });
        section(f, "Fullest links", loads.take(MOST_LINES / 2).collect())?;
        let copied = self.loads.iter().filter(|load| load.copies);
        let copied =
            copied.map(|load| format!("{} toward {}: {:.0} kbit/s", load.link, load.to, 1e3 * load.mbit));
        section(f, "Links that carry signed copies", copied.collect())?;
        section(f, "What each line of an addressed_only receiver needs", self.lines(|_| true))?;
        self.machines(f)?;
        let late =
            self.streams.iter().flat_map(|stream| stream.late.iter().map(move |it| (&stream.name, it)));
        let late =
            late.map(|(name, Late { receiver, delay_ms })| format!("{name} at {receiver}: {delay_ms:.0} ms"));
        section(f, "Receivers that are further away than within_ms", late.collect())?;
        let thinned = self.loads.iter().filter(|load| load.fewer_spares);
        let thinned = thinned.map(|load| format!("{} toward {}", load.link, load.to));
        section(f, "No room for all spares, so more is repaired behind", thinned.collect())?;
        section(
            f,
            &format!("Catching up after {OUTAGE_S} s"),
            self.streams.iter().filter_map(catching_up).collect(),
        )?;
        let disks =
            self.streams.iter().map(|StreamReport { name, keeper_mb: [needed, filled], kept_s, .. }| {
                format!("{name}: needs {needed} MB each, and keeps {kept_s} s in up to {filled} MB")
            });
        section(f, "Keepers' disks", disks.collect())?;
        section(f, "Stores", self.stores())?;
        section(f, "Stores that are too small for the links above them", self.small_stores())?;
        let rotas = self.streams.iter().filter(|stream| stream.turns > 1);
        section(
            f,
            "Streams that fit only by taking turns among plans",
            rotas.map(|stream| format!("{}: {} plans", stream.name, stream.turns)).collect(),
        )?;
        section(f, "Receivers that hang on one relay or link", self.hanging())?;
        let sites = self.streams.iter().flat_map(|stream| &stream.shared_sites);
        section(
            f,
            "Keepers that share a site",
            sites.map(|(site, keepers)| format!("{site:?}: {}", some(keepers))).collect(),
        )?;
        section(
            f,
            "Lines that are too narrow for their receiver's own batches",
            self.lines(|line| line.is_too_narrow),
        )?;
        section(f, "Too little capacity for the declared rates", self.shortfalls())
    }
}

fn excess(node: &str, Demand { cores, gbit, share }: Demand) -> String {
    format!(
        "{node} needs {cores:.1} cores and {gbit:.3} Gbit/s, {:.0}% of what it declares",
        100.0 * share.unwrap_or(0.0)
    )
}

impl Report {
    fn streams(&self, f: &mut Formatter) -> Result {
        let width = self.streams.iter().map(|stream| stream.name.chars().count()).max().unwrap_or(0).max(6);
        writeln!(f, "\n{:width$}  batches/s  at most  goodput Mbit/s  receivers  hops  delay ms", "stream")?;
        for stream in &self.streams {
            let StreamReport { name, rate, receivers, depth, delay_ms, .. } = stream;
            let highest = stream.highest_rate.map_or("-".into(), |rate| rate.to_string());
            let goodput = stream.goodput_mbit.map_or("-".into(), |mbit| format!("{mbit:.1}"));
            writeln!(
                f,
                "{name:width$}  {rate:9}  {highest:>7}  {goodput:>14}  {receivers:9}  {depth:4}  {delay_ms:8.1}"
            )?;
        }
        Ok(())
    }

    /// The busiest node of each role, and then those that are too small.
    fn machines(&self, f: &mut Formatter) -> Result {
        let roles = [Role::Source, Role::Keeper, Role::Relay, Role::Receiver];
        let busiest =
            Vec::from_iter(roles.iter().filter_map(|&role| self.machines.iter().find(|it| it.role == role)));
        let title = "busiest of each role";
        let width = busiest.iter().map(|it| it.node.chars().count()).fold(title.len(), usize::max);
        writeln!(f, "\n{title:width$}  cores  Gbit/s  after a relay's death  memory MB  disk MB")?;
        for Needs { node, usual, after_a_death: after, memory_mb, disk_mb, .. } in busiest {
            let after = format!("{:.2} and {:.3}", after.cores, after.gbit);
            let Demand { cores, gbit, .. } = usual;
            writeln!(f, "{node:width$}  {cores:5.2}  {gbit:6.3}  {after:>21}  {memory_mb:9}  {disk_mb:7}")?;
        }
        let (over, others): (Vec<_>, Vec<_>) = self.machines.iter().partition(|it| it.usual.is_too_much());
        section(f, "Nodes that are too small", over.iter().map(|it| excess(&it.node, it.usual)).collect())?;
        let heirs = others.iter().filter(|it| it.after_a_death.is_too_much());
        let heir = |it: &&Needs| {
            Some(format!("without {}, {}", it.worst_death.as_ref()?, excess(&it.node, it.after_a_death)))
        };
        section(f, "Nodes that are too small after a relay's death", heirs.filter_map(heir).collect())
    }

    /// One line of text for each need, the greatest first.
    fn lines(&self, is_listed: impl Fn(&Line) -> bool) -> Vec<String> {
        let mut links = BTreeMap::<_, Vec<_>>::new();
        for line in self.lines.iter().filter(|line| is_listed(line)) {
            links.entry(line.needed_kbit).or_default().push(&line.link);
        }
        links.into_iter().rev().map(|(kbit, links)| format!("{kbit} kbit/s: {}", some(&links))).collect()
    }

    /// One line for each size and load, the shortest first.
    fn stores(&self) -> Vec<String> {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        for Store { node, mb, seconds, .. } in &self.stores {
            nodes.entry(((seconds * 10.0) as u64, mb)).or_default().push(node);
        }
        let line = |((tenths, mb), nodes): ((u64, _), Vec<_>)| {
            format!("{mb} MB hold {}.{} s of the load at {}", tenths / 10, tenths % 10, some(&nodes))
        };
        nodes.into_iter().map(line).collect()
    }

    fn small_stores(&self) -> Vec<String> {
        let line = |Store { node, mb, seconds, needed_seconds }: &Store| {
            // A fifth more covers the error of the estimate.
            let advised = (1.2 * needed_seconds / seconds * *mb as f64).ceil();
            format!(
                "{node} holds {seconds:.1} s and needs {needed_seconds:.1} s: set its store_mb to {advised}"
            )
        };
        self.stores.iter().filter(|store| store.seconds < store.needed_seconds).map(line).collect()
    }

    /// One line for each relay or link, those with the most receivers first.
    fn hanging(&self) -> Vec<String> {
        let mut receivers = BTreeMap::<_, BTreeSet<_>>::new();
        for hanging in self.streams.iter().flat_map(|stream| &stream.hanging) {
            let relays = hanging.relays.iter().map(|relay| format!("relay {relay}"));
            for part in relays.chain(hanging.links.iter().map(|link| format!("link {link}"))) {
                receivers.entry(part).or_default().insert(&hanging.receiver);
            }
        }
        let mut parts = Vec::from_iter(receivers);
        parts.sort_by_key(|(_, receivers)| usize::MAX - receivers.len());
        parts
            .into_iter()
            .map(|(part, receivers)| format!("{part}: {}", some(&Vec::from_iter(receivers))))
            .collect()
    }

    /// One line for each source and cut.
    fn shortfalls(&self) -> Vec<String> {
        let mut receivers = BTreeMap::<_, Vec<_>>::new();
        for shortfall in self.streams.iter().flat_map(|stream| &stream.unserved) {
            receivers.entry((&shortfall.source, &shortfall.cut)).or_default().push(&shortfall.receiver);
        }
        let line = |((source, cut), receivers): ((_, &Vec<_>), Vec<_>)| {
            format!("from {source} to {}: widen {}", some(&receivers), some(cut))
        };
        receivers.into_iter().map(line).collect()
    }
}

fn catching_up(stream: &StreamReport) -> Option<String> {
    let CatchUp { receiver, seconds, unable } = stream.catch_up.as_ref()?;
    Some(match seconds {
        Some(seconds) => format!("{}: {seconds:.0} s, at {receiver}", stream.name),
        None => {
            format!("{}: {} would lose batches, or stay behind", stream.name, some(unable))
        }
    })
}

fn section(f: &mut Formatter, title: &str, lines: Vec<String>) -> Result {
    if !lines.is_empty() {
        writeln!(f, "\n{title}:")?;
    }
    lines.iter().take(MOST_LINES).try_for_each(|line| writeln!(f, "  {line}"))?;
    match lines.len().saturating_sub(MOST_LINES) {
        0 => Ok(()),
        more => writeln!(f, "  and {more} more"),
    }
}

fn some(names: &[impl AsRef<str>]) -> String {
    let listed = names.iter().take(MOST_NAMES).map(AsRef::as_ref).collect::<Vec<_>>().join(", ");
    match names.len().saturating_sub(MOST_NAMES) {
        0 => listed,
        more => format!("{listed} and {more} more"),
    }
}
