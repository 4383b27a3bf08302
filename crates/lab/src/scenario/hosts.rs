//! Which host runs which node.
//!
//! Each node's load is estimated from the plans that sources start with. Groups of nodes then move, one at a time, to
//! the host where they add the least strain. What passes between nodes of one host costs no bandwidth, so neighbours
//! end up together.

use std::collections::BTreeMap;

use rankcast_topology::Role;
use serde::{Deserialize, Serialize};

use super::{Scenario, file::within, placement::Placer};

/// Cores for each byte a second that a node takes in or sends, in full flights, and for being up at all.
const CORES_IN: f64 = 1.2e-9;
const CORES_OUT: f64 = 0.4e-9;
const CORES_IDLE: f64 = 0.01;
/// A host that the scenario does not describe. Only the ratio matters then.
const USUAL_CORES: f64 = 8.0;
const USUAL_MBIT: f64 = 10_000.0;
const BYTES_PER_MBIT: f64 = 125_000.0;
/// Moves settle within a few passes.
const PASSES: usize = 8;

/// The `[hosts]` table.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct HostsTable {
    pub count: Option<usize>,
    cores: Option<f64>,
    mbit: Option<f64>,
}

/// Where a run's nodes are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hosts {
    /// Each node's host, from 0.
    pub of: BTreeMap<String, usize>,
    /// The host of each node on the longest planned path, from its source to its receiver.
    pub longest_path: Vec<usize>,
}

impl Hosts {
    /// The nodes of each host that has any.
    pub fn nodes(&self) -> BTreeMap<usize, Vec<&str>> {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        self.of.iter().for_each(|(node, &host)| nodes.entry(host).or_default().push(node.as_str()));
        nodes
    }
}

/// Cores, and bytes a second in and out.
type Load = [f64; 3];

struct Layout {
    limits: Load,
    hosts: Vec<Load>,
    /// For each node: its host, its load with every neighbour elsewhere, and the bytes that it trades with each.
    host_of: Vec<Option<usize>>,
    loads: Vec<Load>,
    trade: Vec<BTreeMap<usize, f64>>,
    /// The other sources and keepers of its stream.
    apart: Vec<Vec<usize>>,
    /// The sources and keepers of all streams.
    members: BTreeMap<usize, Role>,
}

/// Places the nodes, if there are hosts. It refuses a load that the declared ones cannot carry.
pub fn place(table: HostsTable, scenario: &Scenario, placer: &Placer) -> Result<Option<Hosts>, String> {
    let Some(count) = table.count else { return Ok(None) };
    let cores = within("cores", table.cores.unwrap_or(USUAL_CORES), 0.1, 1e4)?;
    let bytes = within("mbit", table.mbit.unwrap_or(USUAL_MBIT), 0.1, 1e7)? * BYTES_PER_MBIT;
    let mut layout = Layout::new(scenario, placer, within("count", count, 1, 1000)?, [cores, bytes, bytes]);
    for join_receivers in [true, false] {
        layout.settle(groups(scenario, &layout, join_receivers));
    }
    for (host, &[needs, takes, sends]) in layout.hosts.iter().enumerate() {
        let mbit = takes.max(sends) / BYTES_PER_MBIT;
        if table.cores.is_some_and(|has| needs > has) || table.mbit.is_some_and(|has| mbit > has) {
            return Err(format!(
                "host {host} would need about {needs:.1} cores and {mbit:.0} Mbit/s; add hosts, split its site, or lower the rate"
            ));
        }
    }
    let names = scenario.nodes.iter().map(|node| node.name.clone());
    let of = BTreeMap::from_iter(names.zip(layout.host_of.into_iter().flatten()));
    let longest_path = placer.longest_path().iter().map(|node| of[node]).collect();
    Ok(Some(Hosts { of, longest_path }))
}

/// The nodes that move together: a site, but for its sources and keepers, and maybe each relay with the receivers that it
/// feeds most.
fn groups(scenario: &Scenario, layout: &Layout, join_receivers: bool) -> Vec<Vec<usize>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (index, node) in scenario.nodes.iter().enumerate() {
        let joins = join_receivers && node.role == Role::Receiver && node.site.is_none();
        let feeder = layout.trade[index].iter().max_by(|a, b| a.1.total_cmp(b.1)).filter(|_| joins);
        let head = feeder.map_or(index, |(&feeder, _)| feeder);
        let site = scenario.nodes[head].site.as_ref().filter(|_| layout.apart[head].is_empty());
        groups.entry(site.ok_or(head)).or_default().push(index);
    }
    groups.into_values().collect()
}

impl Layout {
    fn new(scenario: &Scenario, placer: &Placer, count: usize, limits: Load) -> Self {
        let places = BTreeMap::from_iter(scenario.nodes.iter().map(|node| &node.name).zip(0..));
        let nodes = scenario.nodes.len();
        let mut layout = Self {
            limits,
            hosts: vec![[0.0; 3]; count],
            host_of: vec![None; nodes],
            loads: vec![[CORES_IDLE, 0.0, 0.0]; nodes],
            trade: vec![BTreeMap::new(); nodes],
            apart: vec![Vec::new(); nodes],
            members: BTreeMap::new(),
        };
        for (index, stream) in scenario.streams.iter().enumerate() {
            let bytes = stream.traffic.rates.iter().copied().fold(0.0, f64::max) * stream.traffic.mean_size();
            let logged = stream.keepers.iter().map(|keeper| (stream.sources[0].clone(), keeper.clone(), 1.0));
            for (from, to, copies) in placer.copies(index).into_iter().chain(logged) {
                layout.send(places[&from], places[&to], copies * bytes);
            }
            let members =
                Vec::from_iter(stream.sources.iter().chain(&stream.keepers).map(|name| places[name]));
            for &member in &members {
                layout.members.insert(member, scenario.nodes[member].role);
                layout.apart[member].extend(members.iter().filter(|&&other| other != member));
            }
        }
        layout
    }

    fn send(&mut self, from: usize, to: usize, bytes: f64) {
        self.loads[from] = sum(self.loads[from], [CORES_OUT, 0.0, 1.0], bytes);
        self.loads[to] = sum(self.loads[to], [CORES_IN, 1.0, 0.0], bytes);
        *self.trade[from].entry(to).or_default() += bytes;
        *self.trade[to].entry(from).or_default() += bytes;
    }

    /// Puts each group where it adds the least strain, the heaviest first, and then again among the others.
    fn settle(&mut self, mut groups: Vec<Vec<usize>>) {
        let cores = |group: &[usize]| group.iter().map(|&node| self.loads[node][0]).sum::<f64>();
        groups.sort_by(|a, b| cores(b).total_cmp(&cores(a)));
        for group in groups.iter().cycle().take(PASSES * groups.len()) {
            let left = self.host_of[group[0]];
            group.iter().for_each(|&node| self.host_of[node] = None);
            let added = self.added(group);
            if let Some(left) = left {
                self.hosts[left] = sum(self.hosts[left], added[left], -1.0);
            }
            let cost = |host: usize| {
                let load = self.hosts[host];
                (
                    self.clashes(group[0], host),
                    self.strain(sum(load, added[host], 1.0)) - self.strain(load),
                    host,
                )
            };
            let costs = (0..self.hosts.len()).map(cost);
            let (.., best) =
                costs.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))).expect("there is a host");
            self.hosts[best] = sum(self.hosts[best], added[best], 1.0);
            group.iter().for_each(|&node| self.host_of[node] = Some(best));
        }
    }

    /// For a source or keeper, which is a group by itself, how many others a host has, the worst kind first: those of its own
    /// stream, those of its role, which would share a disk or a power cut with it, and any.
    fn clashes(&self, node: usize, host: usize) -> [usize; 3] {
        let Some(role) = self.members.get(&node) else { return [0; 3] };
        let there = || self.members.iter().filter(|(other, _)| self.host_of[**other] == Some(host));
        let own = there().filter(|(other, _)| self.apart[node].contains(other));
        [own.count(), there().filter(|(_, its)| *its == role).count(), there().count()]
    }

    /// What a group that is on no host would add to each.
    fn added(&self, group: &[usize]) -> Vec<Load> {
        const BOTH_WAYS: Load = [0.0, 1.0, 1.0];
        let trade = || group.iter().flat_map(|&node| &self.trade[node]);
        let inside: f64 = trade().filter(|(peer, _)| group.binary_search(peer).is_ok()).map(|it| it.1).sum();
        let own = group.iter().fold([0.0; 3], |load, &node| sum(load, self.loads[node], 1.0));
        let mut added = vec![sum(own, BOTH_WAYS, -inside / 2.0); self.hosts.len()];
        for (host, bytes) in trade().filter_map(|(&peer, bytes)| Some((self.host_of[peer]?, bytes))) {
            added[host] = sum(added[host], BOTH_WAYS, -bytes);
        }
        added
    }

    /// A high power, so that whatever is nearest its limit decides.
    fn strain(&self, load: Load) -> f64 {
        let squares = load.iter().zip(self.limits).map(|(used, limit)| used / limit * (used / limit));
        squares.map(|square| square * square).sum()
    }
}

fn sum(load: Load, more: Load, times: f64) -> Load {
    std::array::from_fn(|part| load[part] + more[part] * times)
}
