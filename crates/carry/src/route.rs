//! One node's part in a plan.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use rankcast_plan::{BoundPlan, Feed, NARROW_K, StageId, TopUps, narrowness, tariff::Tariff};
use rankcast_topology::{Code, LinkId, NodeId};

use crate::dormant::Dormant;

/// What a plan asks of one node.
#[derive(Debug)]
pub struct Route {
    pub plan: BoundPlan,
    /// Everything that comes in: a receiver's feeds, or those of a relay's stages, stage by stage.
    pub feeds: Vec<Feed>,
    /// The links whose feeds have top-ups, and their timing.
    pub top_ups: BTreeMap<LinkId, TopUps>,
    /// The links of its dormant feeds, and how long to wait before calling on each.
    pub dormant: BTreeMap<LinkId, Patience>,
    /// The node's stages, parents first.
    pub stages: Vec<OwnStage>,
    /// The longest that it waits for a feed.
    pub wait: Duration,
    /// The longest that a flight should take to get here: the declared delays and the waits on its way.
    pub transit: Duration,
    /// Each is made when the first such flight comes.
    narrow: [OnceLock<Option<Arc<Self>>>; NARROW_K.len()],
}

/// How long a child waits for a flight that a dormant parent has.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// For its usual feeds.
    pub first: Duration,
    /// For the answer to a call.
    pub again: Duration,
}

/// One of a node's own stages.
#[derive(Debug)]
pub struct OwnStage {
    pub id: StageId,
    /// Its part of [`Route::feeds`].
    pub feeds: Range<usize>,
    /// The rank at which it emits.
    pub need: usize,
    pub wait: Duration,
    pub width: u8,
    /// The feeds that it fills with every flight, those of relays first.
    pub children: Vec<Feed>,
    /// The dormant feeds that it is the parent of.
    pub dormant: Vec<Dormant>,
}

impl Route {
    pub fn new(plan: BoundPlan, node: NodeId) -> Self {
        let micros = |wait: u32| Duration::from_micros(wait.into());
        let sink = plan.plan.sink(node);
        let mut feeds = sink.map_or_else(Vec::new, |sink| sink.feeds.clone());
        let mut stages = Vec::new();
        for (id, stage) in (0..=StageId::MAX).zip(&plan.plan.stages).filter(|(_, stage)| stage.node == node) {
            let of_relays =
                (0..=StageId::MAX).zip(&plan.plan.stages).map(|(id, stage)| (&stage.feeds, Some(id)));
            let inputs = of_relays.chain(plan.plan.sinks.iter().map(|sink| (&sink.feeds, None)));
            let is_child = |feed: &&Feed| feed.parent == id && feed.packets.end <= stage.width;
            let (dormant, children): (Vec<_>, Vec<_>) = inputs
                .flat_map(|(feeds, child)| {
                    feeds.iter().filter(is_child).map(move |feed| (feed.clone(), child))
                })
                .partition(|(feed, _)| feed.is_dormant());
            let below = Vec::from_iter(children.iter().filter_map(|&(_, child)| child));
            let dormant =
                dormant.into_iter().map(|(feed, child)| Dormant::new(&plan, feed, child, &below)).collect();
            stages.push(OwnStage {
                id,
                feeds: feeds.len()..feeds.len() + stage.feeds.len(),
                need: usize::from(stage.need).clamp(1, plan.mesh.code.n()),
                wait: micros(stage.wait_us),
                width: stage.width,
                children: children.into_iter().map(|(feed, _)| feed).collect(),
                dormant,
            });
            feeds.extend_from_slice(&stage.feeds);
        }
        let waits = stages.iter().map(|stage| stage.wait).chain(sink.map(|sink| micros(sink.wait_us)));
        let top_ups = feeds.iter().filter_map(|feed| feed.link.zip(plan.top_ups(feed))).collect();
        let wait = waits.max().unwrap_or_default();

        let reached = |emitted: &[Duration], feeds: &[Feed]| {
            let delay = |feed: &Feed| Some(plan.mesh.links.get(&feed.link?)?.delay);
            let comes =
                |feed: &Feed| Some(*emitted.get(usize::from(feed.parent))? + delay(feed).unwrap_or_default());
            Feed::usual(feeds).filter_map(comes).max().unwrap_or_default()
        };
        let mut emitted = Vec::new();
        for stage in &plan.plan.stages {
            emitted.push(reached(&emitted, &stage.feeds) + micros(stage.wait_us));
        }
        let dormant = patience(&plan, &feeds);
        Self {
            wait,
            transit: reached(&emitted, &feeds) + wait,
            plan,
            feeds,
            top_ups,
            dormant,
            stages,
            narrow: Default::default(),
        }
    }

    /// The route of flights with this code.
    pub fn for_code(self: &Arc<Self>, code: Code, node: NodeId) -> Option<Arc<Self>> {
        let Some(at) = narrowness(&self.plan.mesh, code) else { return Some(Arc::clone(self)) };
        self.narrow[at].get_or_init(|| Some(Arc::new(Self::new(self.plan.for_code(code)?, node)))).clone()
    }

    /// The node that fills one of [`Route::feeds`].
    pub fn parent(&self, feed: usize) -> Option<NodeId> {
        Some(self.plan.plan.stages.get(usize::from(self.feeds[feed].parent))?.node)
    }
}

/// For each dormant one of a node's feeds. Where the usual way is the longer or the narrower, that is no lateness.
fn patience(BoundPlan { plan, mesh }: &BoundPlan, feeds: &[Feed]) -> BTreeMap<LinkId, Patience> {
    let Some(stream) = mesh.streams.get(&plan.stream).filter(|_| feeds.iter().any(Feed::is_dormant)) else {
        return BTreeMap::new();
    };
    // A flight may find another before it on a capped link.
    let bits = 2 * 8 * Tariff::new(mesh, stream, 1.0).packet_bytes();
    let crossing = |feed: &Feed| {
        let link = mesh.links.get(&feed.link?)?;
        let capacity = link.seen_from(plan.stages.get(usize::from(feed.parent))?.node)?.0.capacity;
        let sending = capacity.map_or(0.0, |rate| (bits * feed.packets.len()) as f64 / rate.max(1) as f64);
        Some((link.delay, Duration::from_secs_f64(sending)))
    };
    let reached = |emitted: &[Duration], feeds: &[Feed]| {
        let comes = |feed: &Feed| {
            let (delay, sending) = crossing(feed).unwrap_or_default();
            Some(*emitted.get(usize::from(feed.parent))? + delay + sending)
        };
        Feed::usual(feeds).filter_map(comes).max().unwrap_or_default()
    };
    let mut emitted = Vec::new();
    plan.stages.iter().for_each(|stage| emitted.push(reached(&emitted, &stage.feeds)));
    let usual = reached(&emitted, feeds);
    let patience = |feed: &Feed| {
        let (delay, sending) = crossing(feed)?;
        let first = Feed::GRACE + usual.saturating_sub(*emitted.get(usize::from(feed.parent))? + delay);
        Some((feed.link?, Patience { first, again: Feed::GRACE + 2 * delay + sending }))
    };
    feeds.iter().filter(|feed| feed.is_dormant()).filter_map(patience).collect()
}
