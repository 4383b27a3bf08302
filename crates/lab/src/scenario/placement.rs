//! Liars, and where the real plans say that they do the most harm.

use std::{
    cell::OnceCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use rankcast_plan::{Feed, Plan};
use rankcast_topology::{Mesh, NodeId, Role};

use super::{
    Amount, Liar, LieKind, Rank, Scenario,
    file::{LiarTable, MAX_SECONDS, NumberOrWord, within},
};

/// As a victim, it stands for the receiver that takes the most packets straight from the liar.
const ONE_RECEIVER: &str = "@receiver";
/// What coefficients, seals and evidence make of a full packet's bytes.
const FRAMING: f64 = 1.2;

/// Picks relays by the plans that sources start with.
pub struct Placer {
    mesh: Mesh,
    plans: OnceCell<Vec<Plan>>,
}

impl Placer {
    pub fn new(mesh: Mesh) -> Self {
        Self { mesh, plans: OnceCell::new() }
    }

    fn plans(&self) -> &[Plan] {
        self.plans.get_or_init(|| {
            let plan = |(&id, stream): (_, &rankcast_topology::Stream)| {
                rankcast_plan::plan(&self.mesh, id, stream.sources[0], &Default::default()).plans
            };
            self.mesh.streams.iter().flat_map(plan).collect()
        })
    }

    /// Every feed of every plan: who sends, who receives, and how many packets.
    fn feeds(&self) -> impl Iterator<Item = (NodeId, NodeId, usize)> {
        self.plans().iter().flat_map(feeds)
    }

    /// Who sends a stream to whom, and how many bytes for each of its own.
    pub fn copies(&self, stream: usize) -> Vec<(String, String, f64)> {
        let turns = self.plans().iter().filter(|plan| usize::from(plan.stream.0) == stream);
        let each = FRAMING / f64::from(self.mesh.code.k) / turns.clone().count() as f64;
        let name = |node| self.mesh.node_name(node);
        turns
            .flat_map(feeds)
            .map(|(from, to, packets)| (name(from), name(to), each * packets as f64))
            .collect()
    }

    /// The planned way from a source to a receiver that has the most hops.
    pub fn longest_path(&self) -> Vec<String> {
        let longest = |plan: &Plan| {
            let to = |node, feeds: &[Feed], ways: &[Vec<NodeId>]| {
                let before = Feed::usual(feeds)
                    .map(|feed| &ways[usize::from(feed.parent)])
                    .max_by_key(|way| way.len());
                Vec::from_iter(before.into_iter().flatten().copied().chain([node]))
            };
            let mut ways = Vec::new();
            plan.stages.iter().for_each(|stage| ways.push(to(stage.node, &stage.feeds, &ways)));
            plan.sinks.iter().map(|sink| to(sink.node, &sink.feeds, &ways)).max_by_key(Vec::len)
        };
        let way = self.plans().iter().filter_map(longest).max_by_key(Vec::len);
        way.into_iter().flatten().map(|node| self.mesh.node_name(node)).collect()
    }

    fn heaviest(&self, loads: impl Iterator<Item = (NodeId, usize)>, role: Role) -> Option<String> {
        let mut totals = BTreeMap::<_, usize>::new();
        loads.for_each(|(node, packets)| *totals.entry(node).or_default() += packets);
        let totals = totals.into_iter().filter(|(node, _)| self.mesh.nodes[node].role == role);
        totals.max_by_key(|&(_, packets)| packets).map(|(node, _)| self.mesh.node_name(node))
    }

    /// The relay that sends the most packets.
    pub fn busiest(&self) -> Option<String> {
        self.heaviest(self.feeds().map(|(from, _, packets)| (from, packets)), Role::Relay)
    }

    fn fed_receiver(&self, relay: NodeId) -> Option<String> {
        let fed = self.feeds().filter(|&(from, ..)| from == relay);
        self.heaviest(fed.map(|(_, to, packets)| (to, packets)), Role::Receiver)
    }

    /// The receiver that takes the most streams through a liar, unless it already takes them all.
    pub fn partly_exposed(&self, liar: &str, rank: u8) -> Option<String> {
        let liar = self.mesh.node_named(liar)?;
        let exposures = self.plans().iter().filter_map(|plan| exposure(plan, liar, rank.into()));
        let mut streams = BTreeMap::<_, usize>::new();
        exposures.flat_map(|harm| harm.receivers).for_each(|node| *streams.entry(node).or_default() += 1);
        let beside = |node| self.mesh.neighbours(liar).iter().any(|next| next.node == node);
        let (node, most) = streams.into_iter().max_by_key(|&(node, streams)| (streams, beside(node)))?;
        (most < self.plans().len()).then(|| self.mesh.node_name(node))
    }

    /// The next liar, which is `table`, one of `all`.
    pub fn liar(&self, table: &LiarTable, all: &[LiarTable], scenario: &Scenario) -> Result<Liar, String> {
        let relay = |name: &String| scenario.find_node(name, Some(Role::Relay));
        let time = |key, value| within(key, value, 0.0, MAX_SECONDS);
        let liar = match &table.relay {
            Some(name) => relay(name)?,
            None => self.place(table, all, scenario)?,
        };
        let victims = table.victims.iter().map(|victim| self.victim(victim, &liar, scenario));
        Ok(Liar {
            kind: table.kind,
            from: time("from", table.from)?,
            until: table.until.map(|until| within("until", until, table.from, MAX_SECONDS)).transpose()?,
            rank: rank(table, scenario.t)?,
            amount: amount(table)?,
            every: time("every", table.every)?,
            victims: victims.collect::<Result<_, _>>()?,
            colluders: table.colluders.iter().map(relay).collect::<Result<_, _>>()?,
            accuse: table.accuse.as_ref().map(relay).transpose()?,
            spares_only: table.spares_only,
            delay: time("delay", table.delay.unwrap_or(MAX_SECONDS))?,
            says: table.says,
            relay: liar,
        })
    }

    fn victim(&self, name: &str, liar: &str, scenario: &Scenario) -> Result<String, String> {
        if name.eq_ignore_ascii_case(ONE_RECEIVER) {
            let fed = self.mesh.node_named(liar).and_then(|liar| self.fed_receiver(liar));
            return fed.ok_or_else(|| format!("{liar} feeds no receiver"));
        }
        let victim = scenario.find_node(name, None)?;
        match scenario.links_of(liar).any(|link| link.ends.contains(&victim)) {
            true => Ok(victim),
            false => Err(format!("a victim must be a neighbour, and {liar} has no link to {victim}")),
        }
    }

    /// The relay that is on the most plans with enough packets in use, and then the nearest to the
    /// sources. Where decoding cannot undo the lies, it must also leave receivers another path.
    fn place(&self, table: &LiarTable, all: &[LiarTable], scenario: &Scenario) -> Result<String, String> {
        let harm = |table| match rank(table, scenario.t) {
            Ok(Rank::Of(rank)) if matches!(table.kind, LieKind::Error | LieKind::Coefficients) => {
                usize::from(rank)
            }
            _ => self.mesh.code.n(),
        };
        let past_t = all.iter().map(harm).sum::<usize>() > scenario.t.into();
        let wanted = harm(table).min(self.mesh.code.k.into());
        let named = all.iter().filter_map(|table| scenario.find_node(table.relay.as_ref()?, None).ok());
        let taken = scenario.liars.iter().map(|liar| liar.relay.clone()).chain(named);
        let taken: BTreeSet<_> = taken.filter_map(|name| self.mesh.node_named(&name)).collect();
        let needs_receiver = !table.victims.is_empty() || LieKind::UNVOUCHED.contains(&table.kind);
        let score = |&relay: &NodeId| {
            let harms: Vec<_> =
                self.plans().iter().filter_map(|plan| exposure(plan, relay, wanted)).collect();
            let fits = !harms.is_empty() && (!needs_receiver || self.fed_receiver(relay).is_some());
            let cut_off =
                if past_t { self.cut_off(|node| node == relay || taken.contains(&node)) } else { 0 };
            let depth: usize = harms.iter().map(|harm| harm.depth).sum();
            let victims: usize = harms.iter().map(|harm| harm.receivers.len()).sum();
            (fits, Reverse(cut_off), harms.len(), Reverse(depth), victims, Reverse(relay))
        };
        let relays =
            self.mesh.nodes.iter().filter(|(id, node)| node.role == Role::Relay && !taken.contains(id));
        let best = relays.map(|(&id, _)| id).max_by_key(score).ok_or("there are more liars than relays")?;
        Ok(self.mesh.node_name(best))
    }

    /// How many pairs of a source and a node have no path once these relays are gone.
    fn cut_off(&self, gone: impl Fn(NodeId) -> bool) -> usize {
        let unreached = |start: NodeId| {
            let (mut reached, mut open) = (BTreeSet::from([start]), vec![start]);
            while let Some(node) = open.pop() {
                for next in self.mesh.neighbours(node) {
                    if reached.insert(next.node) && next.role == Role::Relay && !gone(next.node) {
                        open.push(next.node);
                    }
                }
            }
            self.mesh.nodes.len() - reached.len()
        };
        self.mesh.streams.values().map(|stream| unreached(stream.sources[0])).sum()
    }
}

fn feeds(plan: &Plan) -> impl Iterator<Item = (NodeId, NodeId, usize)> {
    let stages = plan.stages.iter().map(|stage| (stage.node, &stage.feeds));
    let inputs = stages.chain(plan.sinks.iter().map(|sink| (sink.node, &sink.feeds)));
    inputs.flat_map(move |(to, feeds)| {
        Feed::usual(feeds)
            .map(move |feed| (plan.stages[usize::from(feed.parent)].node, to, feed.packets.len()))
    })
}

/// What one relay can do to one stream.
struct Exposure {
    /// Its hops from the source.
    depth: usize,
    /// The receivers that use enough of its packets.
    receivers: Vec<NodeId>,
}

fn exposure(plan: &Plan, relay: NodeId, wanted: usize) -> Option<Exposure> {
    let parent = |feed: &Feed| usize::from(feed.parent);
    let through = |feeds: &[Feed], carried: &[usize]| -> usize {
        Feed::usual(feeds).map(|feed| feed.packets.len().min(carried[parent(feed)])).sum()
    };
    let (mut carried, mut depths) = (Vec::new(), Vec::<usize>::new());
    for stage in &plan.stages {
        carried.push(if stage.node == relay { stage.width.into() } else { through(&stage.feeds, &carried) });
        depths.push(Feed::usual(&stage.feeds).map(|feed| depths[parent(feed)] + 1).min().unwrap_or(0));
    }
    let depth = depths[plan.stages.iter().position(|stage| stage.node == relay)?];
    let exposed = plan.sinks.iter().filter(|sink| through(&sink.feeds, &carried) >= wanted);
    let receivers: Vec<_> = exposed.map(|sink| sink.node).collect();
    (!receivers.is_empty()).then_some(Exposure { depth, receivers })
}

fn rank(table: &LiarTable, t: u8) -> Result<Rank, String> {
    match &table.rank {
        None => Ok(Rank::Of(t.max(1))),
        Some(NumberOrWord::Word(word)) if word.eq_ignore_ascii_case("unlimited") => Ok(Rank::Unlimited),
        Some(NumberOrWord::Number(rank)) if rank.fract() == 0.0 => {
            Ok(Rank::Of(within("rank", *rank, 1.0, 255.0)? as u8))
        }
        Some(_) => Err("a liar's rank is a whole number, or \"unlimited\"".into()),
    }
}

fn amount(table: &LiarTable) -> Result<Amount, String> {
    let always = matches!(
        table.kind,
        LieKind::Delay | LieKind::Drop | LieKind::NoStatement | LieKind::Repair | LieKind::FalseWord
    ) || table.every > 0.0;
    match (table.share, table.count) {
        (Some(_), Some(_)) => Err("give `share` or `count`, not both".into()),
        (None, Some(count)) => Ok(Amount::Count(count)),
        (share, None) => {
            within("share", share.unwrap_or(if always { 1.0 } else { 0.4 }), 0.0, 1.0).map(Amount::Share)
        }
    }
}
