//! The report, for people.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{Display, Formatter, Result},
};

use super::{CatchUp, Line, MachineLoad, Report, Store, StreamReport, catch_up::OUTAGE_S};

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
        let (over, within) = self.machines.split_at(self.machines.partition_point(|it| it.fill() > 1.0));
        section(f, "Nodes that need more than they declare", over.iter().map(machine).collect())?;
        section(
            f,
            "Fullest nodes within what they declare",
            within.iter().take(MOST_LINES / 2).map(machine).collect(),
        )?;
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

fn machine(MachineLoad { node, cores, card }: &MachineLoad) -> String {
    let shares = [(cores, "cores"), (card, "network card")].into_iter();
    let shares = shares.filter_map(|(share, of)| Some(format!("{:.0}% of its {of}", 100.0 * (*share)?)));
    format!("{node}: {}", Vec::from_iter(shares).join(", and "))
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
