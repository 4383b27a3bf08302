//! Adds dormant feeds to a layout, and the standby stages that those need.
//!
//! They get only the room that the stream's own flows leave, and change nothing else in the layout but widths.

use rankcast_topology::{Format, NodeId, Role, Topology};

use super::{
    Ground, Layout,
    assemble::{SLACK, busy_crossing},
    detours::{DOUBTFUL, Detours, Length, Post, Use},
    ground::{Avoidance, Footing},
    spread::orphans,
};
use crate::{
    Conditions, Feed, Loss, Stage, StageId,
    contain::Containment,
    graph::{Vertex, WayId},
    tariff::Carriage,
};

/// What a hop counts beside its link's delay.
const HOP: Length = 300;
/// What it counts to wake a feed at a node that has no room for it: about the queue that grows there until a new plan.
const FULL: Length = 6_000;

/// One stream's view of the mesh, once its own flows are laid.
pub struct Standbys<'a> {
    pub topology: &'a Topology,
    pub ground: &'a Ground<'a>,
    pub conditions: &'a Conditions,
    /// For each way, the bytes a second of those flows, in all turns.
    pub loads: &'a [f64],
}

impl Standbys<'_> {
    pub fn add_to(&self, layout: &mut Layout, containment: Option<&Containment>) {
        let Ground { graph, source, tariff, .. } = self.ground;
        let mut ways = Vec::from_iter((0..graph.ways.len()).map(|way| self.survey(way)));
        let (posts, mut stages) = self.posts(layout, containment, &mut ways);
        self.avoid_full_nodes(&mut ways);
        let Detours { standbys, mut dormant, longest } = Detours::find(graph, *source, &ways, &posts);
        layout.detour_ms = longest.div_ceil(1000).try_into().unwrap_or(u16::MAX);

        let first_standby = layout.stages.len();
        for way in standbys {
            let (ends, &Footing { carriage, share, .. }) = (&graph.ways[way], &self.ground.footings[way]);
            let Some(parent) = stages[ends.tail] else { continue };
            let bytes = tariff.bytes(tariff.n, &carriage);
            layout.loads[way] += bytes;
            if usize::from(parent) >= first_standby {
                layout.stages[usize::from(parent)].need = tariff.n as u8;
            }
            let feed = Feed { flow: tariff.n as u8, ..self.feed(way, parent, (tariff.n, carriage), layout) };
            let wait_us = (SLACK + busy_crossing(self.ground, way, (bytes, share))).as_micros() as u32;
            stages[ends.head] = Some(layout.stages.len() as StageId);
            // No receiver sees what the last standby of a chain gets. So it decodes, or a liar above it would go unnamed.
            let (node, need) = (graph.nodes[ends.head], Stage::DECODE);
            layout.stages.push(Stage { node, feeds: vec![feed], need, wait_us, width: 1 });
        }

        let gives = |way: WayId| stages[graph.ways[way].tail].filter(|_| posts[graph.ways[way].tail].gives);
        for sink in layout.sinks.iter().filter(|sink| !sink.feeds.iter().any(Feed::has_copies)) {
            let uplinks =
                || graph.vertex(sink.node).into_iter().flat_map(|at| graph.inbound[at].iter().copied());
            if !uplinks().any(|way| dormant[way]) {
                let unused = uplinks().filter(|&way| ways[way].0 == Use::Closed && gives(way).is_some());
                self.in_parts(&sink.feeds, unused).into_iter().for_each(|way| dormant[way] = true);
            }
        }
        for way in (0..dormant.len()).filter(|&way| dormant[way]) {
            let (head, Some(parent)) = (graph.ways[way].head, gives(way)) else { continue };
            let feed = self.feed(way, parent, (self.room(way), self.dormant_carriage(way)), layout);
            let parent = graph.nodes[graph.ways[way].tail];
            if let (true, Err(at)) = (self.is_last_resort(parent), layout.last_resorts.binary_search(&parent))
            {
                layout.last_resorts.insert(at, parent);
            }
            match (stages[head], layout.sinks.binary_search_by_key(&graph.nodes[head], |sink| sink.node)) {
                (Some(stage), _) => layout.stages[usize::from(stage)].feeds.push(feed),
                (None, Ok(sink)) => layout.sinks[sink].feeds.push(feed),
                (None, Err(_)) => unreachable!("a detour ends at a stage or a sink"),
            }
        }
    }

    /// Has detours to relays avoid a parent that has no room for one more child, beside the receivers that may turn to it.
    fn avoid_full_nodes(&self, ways: &mut [(Use, Length)]) {
        let graph = self.ground.graph;
        let is_used =
            |way: WayId| matches!(ways[way].0, Use::Whole | Use::Part) && graph.ways[way].line.is_none();
        let feeds =
            Vec::from_iter(graph.inbound.iter().map(|ways| ways.iter().copied().find(|&way| is_used(way))));
        let is_full = |&node: &Vertex| {
            let children = graph.outbound[node].iter().filter(|&&way| is_used(way)).count();
            graph.machines[node].declared_fill((children + orphans(graph, &feeds, node).1 + 1) as f64) > 1.0
        };
        for node in Vec::from_iter((0..feeds.len()).filter(is_full)) {
            for &way in &graph.onward[node] {
                ways[way].1 += if ways[way].0 == Use::Free { FULL } else { 0 };
            }
        }
    }

    /// Whether a relay is quarantined, and may stand by all the same for receivers that have no other detour. They take its
    /// packets only while their usual feeds are silent, which says something only where flights are frequent.
    fn is_last_resort(&self, node: NodeId) -> bool {
        self.conditions.quarantined.contains(&node)
            && self.topology.format >= Format::Seven
            && self.ground.tariff.rate * Feed::GRACE.as_secs_f64() >= 2.0
    }

    /// A way's use, if the layout has none for it, and its length.
    fn survey(&self, way: WayId) -> (Use, Length) {
        let graph = self.ground.graph;
        let is_last_resort = self.is_last_resort(graph.nodes[graph.ways[way].tail]);
        let is_good = self.ground.footings[way].avoidance <= Avoidance::Metered && !is_last_resort;
        let doubt = if is_good { 0 } else { DOUBTFUL };
        let length = self.ground.graph.ways[way].delay.as_micros() as Length + HOP + doubt;
        (if self.room(way) == self.ground.tariff.n { Use::Free } else { Use::Closed }, length)
    }

    /// The flow that a way can carry besides, awake or as a standby's feed.
    fn room(&self, way: WayId) -> usize {
        let Ground { graph, footings, tariff, .. } = self.ground;
        let (footing, link, head) = (&footings[way], graph.ways[way].link, graph.nodes[graph.ways[way].head]);
        let is_last_resort = self.is_last_resort(graph.nodes[graph.ways[way].tail]);
        let is_shunned = || {
            self.topology.links[&link].drained
                || self.topology.nodes[&head].drained
                || self.conditions.falsifying.contains(&(link, head)) && !is_last_resort
        };
        // No relay may mix a convicted liar's packets.
        let would_taint = graph.roles[graph.ways[way].head] == Role::Relay && is_last_resort;
        if footing.avoidance != Avoidance::None && is_shunned() || would_taint {
            return 0;
        }
        let widest = |carriage| tariff.widest(footing.share - self.loads[way], &carriage);
        let is_untouched = self.loads[way] == 0.0 && footing.budget == footing.share;
        let usual = if is_untouched { footing.widest } else { widest(footing.carriage) };
        if footing.carriage.top_ups { usual.min(widest(self.dormant_carriage(way))) } else { usual }
    }

    /// A dormant feed has spares for single losses. After a burst its child asks again.
    fn dormant_carriage(&self, way: WayId) -> Carriage {
        let mut carriage = self.ground.footings[way].carriage;
        (carriage.loss, carriage.top_ups) = (Loss { burst: 1, ..carriage.loss }, false);
        carriage
    }

    /// Each node's post and stage. It also marks the ways that the layout uses.
    fn posts(
        &self,
        layout: &Layout,
        containment: Option<&Containment>,
        ways: &mut [(Use, Length)],
    ) -> (Vec<Post>, Vec<Option<StageId>>) {
        let Ground { graph, tariff, .. } = self.ground;
        let idle = |at: Vertex| {
            let node = graph.nodes[at];
            let usable = graph.roles[at] == Role::Relay
                && (!self.conditions.quarantined.contains(&node) || self.is_last_resort(node))
                && !self.topology.nodes[&node].drained;
            Post { planned: None, gives: usable, takes: usable }
        };
        let mut posts = Vec::from_iter((0..graph.nodes.len()).map(idle));
        let (mut stages, mut emitted) = (vec![None; posts.len()], Vec::<Length>::new());
        let mut arrival = |head: Vertex, feeds: &[Feed], emitted: &[Length]| {
            let comes = |feed: &Feed| {
                let way = graph.inbound[head].iter().find(|&&way| Some(graph.ways[way].link) == feed.link);
                let crossing = way.map_or(0, |&way| {
                    let is_whole = feeds.len() == 1 || usize::from(feed.flow) == tariff.n;
                    ways[way].0 = if is_whole { Use::Whole } else { Use::Part };
                    ways[way].1
                });
                emitted[usize::from(feed.parent)] + crossing
            };
            feeds.iter().map(comes).max().unwrap_or(0)
        };
        for (id, stage) in layout.stages.iter().enumerate() {
            let Some(at) = graph.vertex(stage.node) else { continue };
            emitted.push(arrival(at, &stage.feeds, &emitted));
            let gives = (id == 0 || idle(at).gives)
                && usize::from(stage.need) >= tariff.n
                && (containment.is_none_or(|it| it.is_clean(id)) || self.is_last_resort(stage.node));
            // Flows cross a relay with several stages both ways, and leave it no link to spare.
            let takes = id > 0 && stages[at].is_none() && containment.is_none_or(|it| !it.copies(id));
            if stages[at].is_none() || gives && !posts[at].gives {
                (stages[at], posts[at]) =
                    (Some(id as StageId), Post { planned: Some(emitted[id]), gives, takes });
            }
            posts[at].takes = takes;
        }
        for sink in &layout.sinks {
            let Some(at) = graph.vertex(sink.node) else { continue };
            let takes = !sink.feeds.iter().any(Feed::has_copies);
            posts[at] = Post { planned: Some(arrival(at, &sink.feeds, &emitted)), gives: false, takes };
        }
        (posts, stages)
    }

    /// The narrow ones among a receiver's `unused` uplinks, if together they can make up for its largest feed.
    fn in_parts(&self, feeds: &[Feed], unused: impl Iterator<Item = WayId>) -> Vec<WayId> {
        let narrow = Vec::from_iter(unused.filter(|&way| self.room(way) > 0));
        let flows = || feeds.iter().map(|feed| usize::from(feed.flow));
        let all: usize = narrow.iter().map(|&way| self.room(way)).chain(flows()).sum();
        if all - flows().max().unwrap_or(0) >= self.ground.k { narrow } else { Vec::new() }
    }

    /// A dormant feed that can bring so much flow. Its parent is widened to fill it.
    fn feed(
        &self,
        way: WayId,
        parent: StageId,
        (flow, carriage): (usize, Carriage),
        layout: &mut Layout,
    ) -> Feed {
        let (len, width) = (carriage.slice(flow) as u8, &mut layout.stages[usize::from(parent)].width);
        *width = len.max(*width);
        Feed {
            parent,
            link: Some(self.ground.graph.ways[way].link),
            packets: 0..len,
            flow: 0,
            loss: carriage.loss,
        }
    }
}
