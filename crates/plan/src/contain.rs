//! Below a liar that a plan cannot avoid, nobody mixes its packets, or a second liar could hide among its errors.
//!
//! A stage that gets rank n decodes, which ends the errors. One that gets less copies. Copies lose what mixing gains,
//! so one generation's coefficients are sent through the plan both ways. Where copying would cost a receiver rank or
//! overfill a link, the stage mixes after all: delivery comes first.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Rank, mix};
use rankcast_topology::NodeId;

use crate::{
    Conditions, Feed, Sink, Stage, StageId, copy_order,
    graph::{RESERVED, WayId},
    layout::{Ground, Layout},
};

/// The share of a capped link that copiers' statements may take beyond the plan's. It is the half of the reserve that
/// inquiries would otherwise get.
const SHARE: f64 = RESERVED / 2.0;

/// What a stage does with its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Duty {
    Mix,
    Copy,
    Decode,
}

/// What known liars may have done to a stage's packets.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Taint {
    Clean,
    /// They are a convicted liar's, or copies of those.
    Convicted,
    /// A relay that is not convicted has mixed those. Only a receiver can inquire into it, so they must go on to one.
    Mixed,
}

/// A stage's output in a trial.
struct Output {
    duty: Duty,
    taint: Taint,
    /// Each packet's n coefficients.
    rows: Vec<u8>,
    /// The stages that copy, among those whose statements it carries.
    copiers: BTreeSet<usize>,
}

/// One layout's containment.
pub struct Containment {
    duties: Vec<Duty>,
    taints: Vec<Taint>,
    /// How many stages mix a convicted liar's packets all the same.
    pub mixers: usize,
    /// The ways that have no room for copiers' statements, with the bytes that those add to each generation.
    pub cramped: BTreeMap<WayId, usize>,
}

struct Trial<'a> {
    ground: &'a Ground<'a>,
    layout: &'a Layout,
    conditions: &'a Conditions,
}

impl Containment {
    /// `loads` are the stream's, in all its turns.
    pub fn new(ground: &Ground, (layout, loads): (&Layout, &[f64]), conditions: &Conditions) -> Self {
        let trial = Trial { ground, layout, conditions };
        let by_mixing = trial.run(|_| false);
        let (mut barred, mut cramped) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let outputs = trial.run(|stage| !barred.contains(&stage));
            let before = barred.len();
            let last_copier = |feeds: &[Feed]| {
                feeds
                    .iter()
                    .filter_map(|feed| outputs[usize::from(feed.parent)].copiers.last().copied())
                    .max()
            };
            for (way, (bytes, copier)) in trial.statements(&outputs) {
                let budget = ground.footings[way].budget;
                if loads[way] + bytes as f64 * ground.tariff.rate > budget * (1.0 + SHARE / (1.0 - RESERVED))
                {
                    cramped.entry(way).or_insert(bytes);
                    barred.insert(copier);
                }
            }
            let short =
                |sink: &&Sink| trial.rank(&sink.feeds, &outputs) < trial.rank(&sink.feeds, &by_mixing);
            if outputs.iter().any(|output| output.duty == Duty::Copy) {
                barred.extend(layout.sinks.iter().filter(short).filter_map(|sink| last_copier(&sink.feeds)));
            }
            if barred.len() == before {
                let mixers = outputs.iter().filter(|output| output.taint == Taint::Mixed).count();
                let (duties, taints) = outputs.iter().map(|output| (output.duty, output.taint)).unzip();
                return Self { duties, taints, mixers, cramped };
            }
        }
    }

    /// Whether no known liar has had a hand in a stage's packets.
    pub fn is_clean(&self, stage: usize) -> bool {
        self.taints[stage] == Taint::Clean
    }

    /// Whether it rules out [narrow flights](crate::Plan::suits_narrow_flights) in its layout.
    pub fn widens_flights(&self, layout: &Layout) -> bool {
        let widens = |(duty, stage): (&Duty, &Stage)| {
            *duty == Duty::Copy || *duty == Duty::Decode && stage.feeds.len() > 1
        };
        self.duties.iter().zip(&layout.stages).any(widens)
    }

    pub fn copies(&self, stage: usize) -> bool {
        self.duties[stage] == Duty::Copy
    }

    /// Marks the stages that decode, and returns those that copy.
    pub fn mark(&self, stages: &mut [Stage]) -> Vec<StageId> {
        let decoders = stages.iter_mut().zip(&self.duties).filter(|(_, duty)| **duty == Duty::Decode);
        decoders.for_each(|(stage, _)| stage.need = Stage::DECODE);
        (0..).zip(&self.duties).filter(|(_, duty)| **duty == Duty::Copy).map(|(id, _)| id).collect()
    }
}

impl Trial<'_> {
    /// Gives each stage its duty, and sends a generation through them.
    fn run(&self, may_copy: impl Fn(usize) -> bool) -> Vec<Output> {
        let (n, mut outputs) = (self.ground.tariff.n, Vec::<Output>::new());
        // Where every stage gets rank n, none copies, and no duty depends on the packets.
        let is_wide = self.layout.stages.iter().all(|stage| usize::from(stage.need) >= n);
        for (id, stage) in self.layout.stages.iter().enumerate() {
            let (duty, taint) = self.duty(stage, &outputs, may_copy(id));
            if is_wide {
                outputs.push(Output { duty, taint, rows: Vec::new(), copiers: BTreeSet::new() });
                continue;
            }
            let feeds = Vec::from_iter(stage.feeds.iter().map(|feed| self.arriving(feed, &outputs)));
            let (held, mut rows) = (feeds.concat(), vec![0; usize::from(stage.width) * n]);
            let mut rng = ChaCha8Rng::seed_from_u64(id as u64);
            let is_whole = id == 0 || duty == Duty::Decode && rank(n, &held) == n;
            let parents = stage.feeds.iter().map(|feed| &outputs[usize::from(feed.parent)].copiers);
            let mut copiers = BTreeSet::from_iter(parents.flatten().copied().filter(|_| !is_whole));
            match duty {
                _ if is_whole => rng.fill_bytes(&mut rows),
                Duty::Copy => {
                    let counts = stage.feeds.iter().zip(&feeds).map(|(feed, held)| (feed.flow, held.len()));
                    rows = copy_order(stage.width, counts)
                        .into_iter()
                        .flat_map(|at| held[at].to_vec())
                        .collect();
                    copiers.insert(id);
                }
                Duty::Mix | Duty::Decode => {
                    let mut held = needed(stage, &feeds, n);
                    held.truncate(if duty == Duty::Mix { usize::MAX } else { self.ground.k - 1 });
                    let mut coefficients = vec![0; usize::from(stage.width) * held.len()];
                    rng.fill_bytes(&mut coefficients);
                    mix(&coefficients, &held, &mut rows, n);
                }
            }
            outputs.push(Output { duty, taint, rows, copiers });
        }
        outputs
    }

    fn duty(&self, stage: &Stage, outputs: &[Output], may_copy: bool) -> (Duty, Taint) {
        let (n, Conditions { quarantined, contained, falsifying, .. }) =
            (self.ground.tariff.n, self.conditions);
        let is_falsified =
            |feed: &Feed| feed.link.is_some_and(|link| falsifying.contains(&(link, stage.node)));
        let flows = || stage.feeds.iter().flat_map(|feed| slice(feed, outputs, n).take(feed.flow.into()));
        let gets_all = usize::from(stage.need) >= n;
        match stage
            .feeds
            .iter()
            .map(|feed| outputs[usize::from(feed.parent)].taint)
            .max()
            .unwrap_or(Taint::Clean)
        {
            Taint::Mixed => (Duty::Mix, Taint::Mixed),
            _ if quarantined.contains(&stage.node) || contained.contains(&stage.node) => {
                (Duty::Mix, Taint::Convicted)
            }
            // It may not mix bytes that its parent has not signed, but it can correct them.
            Taint::Clean if gets_all && stage.feeds.iter().any(is_falsified) => (Duty::Decode, Taint::Clean),
            Taint::Clean => (Duty::Mix, Taint::Clean),
            Taint::Convicted if gets_all => (Duty::Decode, Taint::Clean),
            Taint::Convicted if !may_copy => (Duty::Mix, Taint::Mixed),
            // Flows to different receivers may add up to everything.
            Taint::Convicted if rank(n, &Vec::from_iter(flows())) == n => (Duty::Decode, Taint::Clean),
            Taint::Convicted => (Duty::Copy, Taint::Convicted),
        }
    }

    /// The packets that cross a feed, if it loses a standard deviation more than its mean. Mixing makes new spares at
    /// each hop, but copies' losses add up. A copy that repeats counts for nothing.
    fn arriving<'a>(&self, feed: &Feed, outputs: &'a [Output]) -> Vec<&'a [u8]> {
        let mean = feed.packets.len() as f64 * f64::from(feed.loss.permille) / 1000.0;
        let lost = (mean + (mean * f64::from(feed.loss.burst.max(1))).sqrt()).round() as usize;
        let spares = feed.packets.len().saturating_sub(feed.flow.into());
        let lost = if feed.has_top_ups() { 0 } else { lost.min(spares) };
        let mut seen = BTreeSet::new();
        slice(feed, outputs, self.ground.tariff.n).filter(|&row| seen.insert(row)).skip(lost).collect()
    }

    fn rank(&self, feeds: &[Feed], outputs: &[Output]) -> usize {
        rank(
            self.ground.tariff.n,
            &Vec::from_iter(feeds.iter().flat_map(|feed| self.arriving(feed, outputs))),
        )
    }

    /// For each way that carries copiers' statements: the bytes that they add to a generation, and the last of them.
    fn statements(&self, outputs: &[Output]) -> BTreeMap<WayId, (usize, usize)> {
        let Layout { stages, sinks, .. } = self.layout;
        let of_stages = stages.iter().map(|stage| (stage.node, &stage.feeds));
        let mut ways = BTreeMap::<_, (usize, usize)>::new();
        for (node, feeds) in of_stages.chain(sinks.iter().map(|sink| (sink.node, &sink.feeds))) {
            for (way, feed) in feeds.iter().filter_map(|feed| Some((self.way(feed, node)?, feed))) {
                for &copier in &outputs[usize::from(feed.parent)].copiers {
                    let (bytes, last) = ways.entry(way).or_default();
                    *bytes += stages[copier].feeds.iter().map(Feed::opening_bytes).sum::<usize>();
                    *last = copier.max(*last);
                }
            }
        }
        ways
    }

    fn way(&self, feed: &Feed, head: NodeId) -> Option<WayId> {
        let graph = self.ground.graph;
        graph.inbound[graph.vertex(head)?]
            .iter()
            .copied()
            .find(|&way| Some(graph.ways[way].link) == feed.link)
    }
}

/// What a stage that mixes has read when it emits: each feed's flow, and spares only while it lacks rank.
fn needed<'a>(stage: &Stage, arriving: &[Vec<&'a [u8]>], n: usize) -> Vec<&'a [u8]> {
    let feeds = || stage.feeds.iter().map(|feed| usize::from(feed.flow)).zip(arriving);
    let mut held = Vec::from_iter(feeds().flat_map(|(flow, rows)| rows.iter().take(flow).copied()));
    let mut rank = Rank::new(n);
    held.iter().for_each(|row| _ = rank.insert(row));
    let spares = feeds().flat_map(|(flow, rows)| rows.iter().skip(flow).copied());
    held.extend(spares.filter(|row| rank.rank() < stage.need.into() && rank.insert(row)));
    held
}

fn slice<'a>(feed: &Feed, outputs: &'a [Output], n: usize) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    outputs[usize::from(feed.parent)].rows.chunks(n).skip(feed.packets.start.into()).take(feed.packets.len())
}

fn rank(n: usize, rows: &[&[u8]]) -> usize {
    let mut rank = Rank::new(n);
    rows.iter().filter(|row| rank.insert(row)).count()
}
