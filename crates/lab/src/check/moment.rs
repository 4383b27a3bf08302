//! The mesh at one moment, worked out from the fault log.

use std::collections::{BTreeMap, BinaryHeap};

use rankcast_topology::Role;

use crate::{
    records::{Effect, Micros, Records, micros},
    scenario::{Conditions, Liar, LieKind, Rank, Scenario},
};

/// A link that ruins this share of datagrams or more is no path.
const HOPELESS: f64 = 0.5;

/// When faults began and ended, and liars started and stopped.
pub fn changes(records: &Records) -> impl Iterator<Item = Micros> {
    let liars = records.manifest.scenario.liars.iter();
    let edges = liars.flat_map(|liar| [Some(liar.from), liar.until]).flatten();
    edges.map(|edge| records.manifest.zero + micros(edge)).chain(records.faults.iter().map(|fault| fault.at))
}

pub fn usable(conditions: &Conditions) -> bool {
    conditions.loss + conditions.corruption < HOPELESS
}

/// The rank of the errors that a liar may put into one generation.
pub fn harm(liar: &Liar) -> u32 {
    const UNLIMITED: u32 = 256;
    match (liar.kind, liar.rank) {
        (LieKind::Delay | LieKind::Drop | LieKind::Omit | LieKind::NoStatement | LieKind::FalseWord, _) => 0,
        (LieKind::FlipBit, _) => 1,
        (LieKind::Forge | LieKind::Replay | LieKind::Malformed, _) => UNLIMITED,
        (_, Rank::Unlimited) => UNLIMITED,
        (_, Rank::Of(rank)) => rank.into(),
    }
}

/// One direction of a link.
#[derive(Clone)]
pub struct Hop {
    pub link: usize,
    pub side: usize,
    pub to: usize,
}

/// What each link's directions can carry, and each node's share of a core.
#[derive(PartialEq)]
pub struct Limits {
    capacities: Vec<[[Option<f64>; 2]; 2]>,
    cpu_shares: Vec<Option<f64>>,
}

/// The mesh at one moment.
#[derive(Clone)]
pub struct Moment<'a> {
    pub scenario: &'a Scenario,
    pub nodes: BTreeMap<&'a str, usize>,
    links: BTreeMap<&'a str, usize>,
    pub hops: Vec<Vec<Hop>>,
    pub running: Vec<bool>,
    /// The share of one core that each node has, if that is limited.
    pub cpu_shares: Vec<Option<f64>>,
    pub conditions: Vec<[Conditions; 2]>,
    pub liars: Vec<&'a Liar>,
}

impl<'a> Moment<'a> {
    /// Visits each stretch of time in which nothing changes, cut also at `ticks`. The last never ends.
    pub fn replay(
        records: &'a Records,
        ticks: impl IntoIterator<Item = Micros>,
        mut visit: impl FnMut(&Self, Micros, Micros),
    ) {
        let (scenario, zero) = (&records.manifest.scenario, records.manifest.zero);
        let mut mesh = Self::new(scenario);
        let mut times: Vec<_> = changes(records).chain(ticks).chain([Micros::MIN]).collect();
        times.sort_unstable();
        times.dedup();
        let mut faults = records.faults.iter().peekable();
        for (index, &from) in times.iter().enumerate() {
            while let Some(fault) = faults.next_if(|fault| fault.at <= from) {
                mesh.apply(&fault.what);
            }
            let began = |edge: f64| zero + micros(edge) <= from;
            let lying = |liar: &&Liar| began(liar.from) && !liar.until.is_some_and(began);
            mesh.liars = scenario.liars.iter().filter(lying).collect();
            visit(&mesh, from, times.get(index + 1).copied().unwrap_or(Micros::MAX));
        }
    }

    fn new(scenario: &'a Scenario) -> Self {
        let nodes: BTreeMap<_, _> = scenario.nodes.iter().map(|node| node.name.as_str()).zip(0..).collect();
        let mut hops: Vec<_> = scenario.nodes.iter().map(|_| Vec::new()).collect();
        for (link, spec) in scenario.links.iter().enumerate() {
            if let [Some(&a), Some(&b)] = spec.ends.each_ref().map(|end| nodes.get(end.as_str())) {
                hops[a].push(Hop { link, side: 0, to: b });
                hops[b].push(Hop { link, side: 1, to: a });
            }
        }
        Self {
            scenario,
            links: scenario.links.iter().map(|link| link.name.as_str()).zip(0..).collect(),
            running: vec![true; scenario.nodes.len()],
            cpu_shares: scenario.nodes.iter().map(|node| node.cpu_share).collect(),
            conditions: scenario.links.iter().map(|link| [link.conditions; 2]).collect(),
            liars: Vec::new(),
            nodes,
            hops,
        }
    }

    fn apply(&mut self, effect: &Effect) {
        let (node, running) = match effect {
            Effect::Kill { node } | Effect::Pause { node } | Effect::Crash { node, .. } => (node, false),
            Effect::Start { node, .. } | Effect::Resume { node } => (node, true),
            Effect::Wire { link, from, conditions } => {
                if let Some(&link) = self.links.get(link.as_str()) {
                    let side = usize::from(self.scenario.links[link].ends[1] == *from);
                    self.conditions[link][side] = *conditions;
                }
                return;
            }
            Effect::Processor { node, cpu_share } => {
                if let Some(&node) = self.nodes.get(node.as_str()) {
                    self.cpu_shares[node] = *cpu_share;
                }
                return;
            }
            _ => return,
        };
        if let Some(&node) = self.nodes.get(node.as_str()) {
            self.running[node] = running;
        }
    }

    pub fn limits(&self) -> Limits {
        let capacities = self.conditions.iter().map(|both| both.map(|way| way.capacity_mbit)).collect();
        Limits { capacities, cpu_shares: self.cpu_shares.clone() }
    }

    /// The same mesh under the limits of another moment.
    pub fn under(&self, limits: &Limits) -> Self {
        let mut mesh = Self { cpu_shares: limits.cpu_shares.clone(), ..self.clone() };
        for (way, &capacity) in mesh.conditions.iter_mut().flatten().zip(limits.capacities.iter().flatten()) {
            way.capacity_mbit = capacity;
        }
        mesh
    }

    /// What `from` is doing to the traffic that it sends `to`.
    fn lies(&self, from: usize, to: usize) -> impl Iterator<Item = &&'a Liar> {
        let [from, to] = [from, to].map(|node| &self.scenario.nodes[node].name);
        let aimed = move |liar: &Liar| liar.victims.is_empty() || liar.victims.contains(to);
        self.liars.iter().filter(move |liar| liar.relay == *from && aimed(liar))
    }

    /// The rank of the errors that `from` may add on this hop, if the hop works both ways and forwards.
    pub fn errors(&self, from: usize, hop: &Hop) -> Option<u32> {
        let withholds = |liar: &&Liar| {
            matches!(liar.kind, LieKind::Delay | LieKind::Drop | LieKind::NoStatement)
                || liar.kind == LieKind::FalseWord && liar.says.replaces_answers()
        };
        let open = self.conditions[hop.link].iter().all(usable);
        (open && !self.lies(from, hop.to).any(withholds))
            .then(|| self.lies(from, hop.to).map(|liar| harm(liar)).sum())
    }

    pub fn connected<'n>(&self, starts: impl Iterator<Item = &'n String>) -> Vec<bool> {
        self.reach(starts, |from, hop| self.errors(from, hop))
    }

    /// Spreads `news` over every open hop until the time `to`. Nodes keep what they have heard, so a
    /// heartbeat may cross a path that is never whole at one moment.
    pub fn spread(&self, sources: &[String], news: &mut [Micros], to: Micros) {
        let sources = sources.iter().filter_map(|name| self.nodes.get(name.as_str()).copied());
        sources.filter(|&source| self.running[source]).for_each(|source| news[source] = to);
        let mut open: BinaryHeap<_> =
            news.iter().copied().zip(0..).filter(|&(_, node)| self.running[node]).collect();
        while let Some((latest, from)) = open.pop() {
            for hop in &self.hops[from] {
                if self.running[hop.to]
                    && self.conditions[hop.link][hop.side].loss < 1.0
                    && news[hop.to] < latest
                {
                    news[hop.to] = latest;
                    open.push((latest, hop.to));
                }
            }
        }
    }

    /// The running nodes that a path from `starts` reaches at a cost of at most t.
    fn reach<'n>(
        &self,
        starts: impl Iterator<Item = &'n String>,
        cost: impl Fn(usize, &Hop) -> Option<u32>,
    ) -> Vec<bool> {
        let bound = u32::from(self.scenario.t);
        let mut least = vec![bound + 1; self.running.len()];
        let starts = starts.filter_map(|name| self.nodes.get(name.as_str()).copied());
        let mut open: Vec<_> = starts.filter(|&node| self.running[node]).collect();
        open.iter().for_each(|&node| least[node] = 0);
        while let Some(from) = open.pop() {
            for hop in self.hops[from].iter().filter(|hop| self.running[hop.to]) {
                let total = cost(from, hop).map(|cost| least[from] + cost);
                if let Some(total) = total.filter(|&total| total < least[hop.to]) {
                    least[hop.to] = total;
                    open.extend((self.scenario.nodes[hop.to].role == Role::Relay).then_some(hop.to));
                }
            }
        }
        least.into_iter().map(|cost| cost <= bound).collect()
    }
}
