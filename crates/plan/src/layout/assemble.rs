//! From legs to a plan's stages and sinks, with their waits and what they will cost.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use rankcast_topology::Role;

use super::{
    Forecast, Layout,
    ground::Ground,
    legs::{LegId, Legs},
    slices::Slicer,
    stages::Grouping,
};
use crate::{
    Feed, Loss, Sink, Stage, StageId, TopUps,
    graph::{Vertex, WayId},
    tariff::{Carriage, Tariff, slice},
};

/// What a wait allows for jitter and busy processors. It bites only when a parent falls silent.
pub const SLACK: Duration = Duration::from_millis(20);
/// What a relay takes to check, mix and sign a flight.
const WORK: Duration = Duration::from_micros(300);

/// When a flight is at some point, counted from when the source sends it.
#[derive(Clone, Debug, Default)]
struct Passage {
    /// When it begins to arrive, at the earliest.
    first: Duration,
    /// When it begins to arrive, as a rule.
    start: Duration,
    /// When enough of it has come, as a rule.
    ready: Duration,
    /// When all of it has come, even if each link is busy and only the slowest path works.
    last: Duration,
    /// Along the path that makes it ready.
    hops: usize,
    /// The stages whose statements it carries, as a rule.
    trail: Rc<BTreeSet<usize>>,
}

impl Passage {
    /// Where feeds meet. One that brings rank n is enough. Otherwise it takes them all.
    fn meeting(feeds: &[(Feed, Self)], n: usize) -> Self {
        let all = || feeds.iter().map(|(_, passage)| passage);
        let whole = feeds.iter().filter(|(feed, _)| usize::from(feed.flow) == n).map(|(_, passage)| passage);
        let ready = |passage: &Self| (passage.ready, passage.hops);
        let (ready, hops) = whole.map(ready).min().or(all().map(ready).max()).unwrap_or_default();
        Self {
            start: ready,
            first: all().map(|passage| passage.first).min().unwrap_or_default(),
            ready,
            last: all().map(|passage| passage.last).max().unwrap_or_default(),
            hops,
            // A feed that starts after another has brought rank n goes unused.
            trail: all()
                .filter(|passage| passage.start <= ready)
                .map(|passage| Rc::clone(&passage.trail))
                .reduce(|a, b| Rc::new(&*a | &b))
                .unwrap_or_default(),
        }
    }
}

struct Assembly<'a> {
    ground: &'a Ground<'a>,
    legs: &'a Legs,
    grouping: &'a Grouping,
    /// For each stage so far.
    slicers: Vec<Slicer<'a>>,
    passages: Vec<Passage>,
    layout: Layout,
}

/// Fills in everything but the receivers that no flow could serve.
pub fn assemble(ground: &Ground, mut legs: Legs) -> Layout {
    let grouping = Grouping::new(ground, &mut legs);
    let ways = ground.graph.ways.len();
    let layout = Layout { loads: vec![0.0; ways], trails: vec![0; ways], ..Layout::default() };
    let mut assembly = Assembly {
        ground,
        legs: &legs,
        grouping: &grouping,
        slicers: Vec::new(),
        passages: Vec::new(),
        layout,
    };
    (0..grouping.groups.len()).for_each(|group| assembly.add_stage(group));

    let heads = legs.all.iter().map(|leg| ground.graph.ways[leg.way].head).zip(0..);
    let mut last = Vec::from_iter(heads.filter(|&(head, _)| ground.graph.roles[head] == Role::Receiver));
    last.sort_unstable();
    let add = |of_one: &[(Vertex, LegId)]| {
        let (receiver, inputs) = (of_one[0].0, of_one.iter().map(|&(_, id)| (id, grouping.parents[id])));
        (receiver, assembly.add_sink(receiver, inputs))
    };
    assembly.layout.forecasts = last.chunk_by(|a, b| a.0 == b.0).map(add).collect();

    let Assembly { mut layout, slicers, .. } = assembly;
    for (stage, slicer) in layout.stages.iter_mut().zip(slicers) {
        stage.width = slicer.width.max(1);
        for (flow, leg) in slicer.spoiled {
            layout.unserved.entry(legs.receivers[flow]).or_default().push(leg.way);
        }
    }
    layout
}

impl Assembly<'_> {
    fn add_stage(&mut self, id: usize) {
        let group = &self.grouping.groups[id];
        let (feeds, mut passage, wait_us) = self.gather(group.inputs.iter().copied());
        let (node, need) = (self.ground.graph.nodes[group.vertex], self.need(id) as u8);
        self.layout.stages.push(Stage { node, feeds, need, wait_us, width: 0 });
        Rc::make_mut(&mut passage.trail).insert(id);
        (passage.ready, passage.last) = (passage.ready + WORK, passage.last + WORK);
        self.passages.push(passage);
        self.slicers.push(Slicer::default());
    }

    fn add_sink(&mut self, receiver: Vertex, inputs: impl Iterator<Item = (LegId, usize)>) -> Forecast {
        let (feeds, passage, wait_us) = self.gather(inputs);
        self.layout.sinks.push(Sink { node: self.ground.graph.nodes[receiver], feeds, wait_us });
        Forecast { hops: passage.hops, delay: passage.ready, ancestors: passage.trail.len() }
    }

    /// The feeds of a stage or sink, when they bring a flight, and how long to wait for them.
    fn gather(&mut self, inputs: impl Iterator<Item = (LegId, usize)>) -> (Vec<Feed>, Passage, u32) {
        let mut feeds: Vec<(Feed, Passage)> = Vec::new();
        let mut longest = Duration::ZERO;
        for (leg, parent) in inputs {
            let (feed, passage, transfer) = self.feed(leg, parent);
            longest = longest.max(transfer);
            feeds.push((feed, passage));
        }
        let passage = Passage::meeting(&feeds, self.ground.tariff.n);
        // A lone feed has nothing to be later than, however long its flight took to get there.
        let skew = if feeds.len() > 1 { passage.last - passage.first + SLACK } else { longest };
        let wait_us = (skew + SLACK).as_micros().try_into().unwrap_or(u32::MAX);
        (feeds.into_iter().map(|(feed, _)| feed).collect(), passage, wait_us)
    }

    /// A feed, when it brings a flight, and how long that may take to cross a busy link, top-ups included.
    fn feed(&mut self, id: LegId, parent: usize) -> (Feed, Passage, Duration) {
        let (leg, mut passage) = (&self.legs.all[id], self.passages[parent].clone());
        let flow = leg.flow as u8;
        if parent != self.grouping.parents[id] {
            let packets = self.slicers[parent].whole(slice(leg.flow, Loss::default()));
            let feed = Feed { parent: parent as StageId, link: None, packets, flow, loss: Loss::default() };
            return (feed, passage, Duration::ZERO);
        }
        let (way, footing) = (&self.ground.graph.ways[leg.way], &self.ground.footings[leg.way]);
        let (tariff, loss) = (&self.ground.tariff, footing.carriage.loss);
        let len = footing.carriage.slice(leg.flow);
        let packets = match leg.flow >= self.most_rank(parent) {
            true => self.slicers[parent].whole(len),
            false => self.slicers[parent].partial(leg, len),
        };

        let mut carriage: Carriage = footing.carriage;
        (carriage.trail, carriage.top_ups) = (passage.trail.len(), carriage.top_ups && !carriage.copies);
        let bytes = if way.line.is_some() { 0.0 } else { tariff.bytes(leg.flow, &carriage) };
        self.layout.copied.extend(carriage.copies.then_some(leg.way));
        self.layout.loads[leg.way] += bytes;
        self.layout.topped_up.extend(carriage.top_ups.then_some(leg.way));
        let thinned = !carriage.top_ups
            && way.line.is_none()
            && loss != footing.loss
            && loss.spares(tariff.n) < footing.spares;
        self.layout.thinned.extend(thinned.then_some(leg.way));
        self.layout.trails[leg.way] = self.layout.trails[leg.way].max(carriage.trail);

        let flight = bytes / tariff.rate * tariff.flight as f64;
        let idle = seconds(flight / way.capacity);
        let busy = busy_crossing(self.ground, leg.way, (bytes, footing.budget));
        passage.first += way.delay;
        passage.start = passage.ready + way.delay;
        passage.ready = passage.start + idle;
        passage.last += way.delay + busy;
        passage.hops += 1;
        (Feed { parent: parent as StageId, link: Some(way.link), packets, flow, loss }, passage, busy)
    }

    /// The most rank that the plan counts on a stage to hold.
    fn most_rank(&self, group: usize) -> usize {
        let (n, inputs) = (self.ground.tariff.n, &self.grouping.groups[group].inputs);
        if inputs.is_empty() {
            n
        } else {
            inputs.iter().map(|&(leg, _)| self.legs.all[leg].flow).sum::<usize>().min(n)
        }
    }

    /// The rank that a stage is sure to reach: the most that any one flow brings it.
    fn need(&self, group: usize) -> usize {
        let (n, inputs) = (self.ground.tariff.n, &self.grouping.groups[group].inputs);
        let legs = || inputs.iter().map(|&(leg, _)| &self.legs.all[leg]);
        if inputs.is_empty() || legs().any(|leg| leg.flow == n) {
            return n;
        }
        let mut brought = BTreeMap::new();
        legs()
            .flat_map(|leg| &leg.users)
            .for_each(|&(flow, amount)| *brought.entry(flow).or_insert(0) += amount);
        brought.into_values().max().unwrap_or(n).min(n)
    }
}

/// How long a flight may take to cross a busy way, top-ups included, if its feed takes so much of such a budget.
pub fn busy_crossing(ground: &Ground, way: WayId, (bytes, budget): (f64, f64)) -> Duration {
    let (footing, tariff) = (&ground.footings[way], &ground.tariff);
    // A stream of small batches has a larger flight now and then, and waits should not run out on that.
    let whole = |tariff: &Tariff| tariff.bytes(tariff.n, &footing.carriage);
    let bytes = if tariff.is_narrow() { bytes * whole(&tariff.wide()) / whole(tariff) } else { bytes };
    let flight = bytes / tariff.rate * tariff.flight as f64;
    let topping_up =
        footing.top_ups.filter(|_| footing.carriage.top_ups).map_or(Duration::ZERO, TopUps::patience);
    seconds(2.0 * flight / budget.min(ground.graph.ways[way].capacity)) + topping_up
}

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.min(60.0))
}
