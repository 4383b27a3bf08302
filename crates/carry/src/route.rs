//! One node's part in a plan.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use rankcast_plan::{BoundPlan, Feed, NARROW_K, StageId, TopUps, narrowness, tariff::Tariff};
use rankcast_topology::{Code, LinkId, NodeId};

use crate::{addressed::Children, feed::Dormant};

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
    narrow: [OnceLock<Arc<Self>>; NARROW_K.len()],
}

/// How long a child waits for a flight that a dormant parent has.
#[derive(Clone, Copy, Debug, Default)]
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
    /// Those of them that take packets ahead of their statement.
    pub cut_through: Vec<Feed>,
    /// The children that take only what is addressed to them, which are not among those.
    pub addressed: Children,
    /// The dormant feeds that it is the parent of.
    pub dormant: Vec<Dormant>,
}

impl OwnStage {
    /// Whether it must decode, for a child that takes signed copies.
    pub fn sends_copies(&self) -> bool {
        self.children.iter().any(Feed::has_copies)
    }
}

impl Route {
    pub fn new(plan: BoundPlan, node: NodeId) -> Self {
        let micros = |wait: u32| Duration::from_micros(wait.into());
        let sink = plan.plan.sink(node);
        let mut feeds = sink.as_ref().map_or_else(Vec::new, |sink| sink.feeds.clone());
        let mut stages = Vec::new();
        let cuts_through = plan.plan.cuts_through && !plan.plan.is_narrowed();
        for (id, stage) in plan.plan.stages_of(node) {
            let children = plan.children(id).into_iter().filter(|(feed, _)| feed.packets.end <= stage.width);
            let (dormant, children): (Vec<_>, Vec<_>) = children.partition(|(feed, _)| feed.is_dormant());
            let below = Vec::from_iter(children.iter().filter_map(|&(_, child)| child));
            let dormant =
                dormant.into_iter().map(|(feed, child)| Dormant::new(&plan, feed, child, &below)).collect();
            let cuts = |child| plan.plan.stage(child).is_some_and(|child| child.cuts_through(&plan.mesh));
            let cut_through = children.iter().filter(|(_, child)| cuts_through && child.is_some_and(cuts));
            let cut_through = cut_through.map(|(feed, _)| feed.clone()).collect();
            let mut children = Vec::from_iter(children.into_iter().map(|(feed, _)| feed));
            stages.push(OwnStage {
                id,
                feeds: feeds.len()..feeds.len() + stage.feeds.len(),
                need: usize::from(stage.need).clamp(1, plan.mesh.code.n()),
                wait: micros(stage.wait_us),
                width: stage.width,
                cut_through,
                addressed: Children::take_from(&mut children, node, &plan),
                children,
                dormant,
            });
            feeds.extend_from_slice(&stage.feeds);
        }
        let waits = stages.iter().map(|stage| stage.wait).chain(sink.map(|sink| micros(sink.wait_us)));
        let top_ups = feeds.iter().filter_map(|feed| feed.link.zip(plan.top_ups(feed))).collect();
        let wait = waits.max().unwrap_or_default();

        let delay = |feed: Option<&Feed>| {
            feed.and_then(|feed| plan.mesh.links.get(&feed.link?)).map_or(Duration::ZERO, |link| link.delay)
        };
        let emitted = plan.plan.emitted(&feeds, |stage, feed| delay(feed) + micros(stage.wait_us));
        let transit = reached(&emitted, &feeds, |feed| delay(Some(feed))) + wait;
        let dormant = patience(&plan, &feeds);
        Self { wait, transit, plan, feeds, top_ups, dormant, stages, narrow: Default::default() }
    }

    /// The route of flights with this code.
    pub fn for_code(self: &Arc<Self>, code: Code, node: NodeId) -> Arc<Self> {
        let Some(at) = narrowness(&self.plan.mesh, code) else { return Arc::clone(self) };
        self.narrow[at].get_or_init(|| Arc::new(Self::new(self.plan.for_code(code), node))).clone()
    }

    /// The node that fills one of [`Route::feeds`].
    pub fn parent(&self, feed: usize) -> Option<NodeId> {
        Some(self.plan.plan.stage(self.feeds[feed].parent)?.node)
    }
}

/// When the last of a node's usual feeds has come.
fn reached(
    emitted: &BTreeMap<StageId, Duration>,
    feeds: &[Feed],
    takes: impl Fn(&Feed) -> Duration,
) -> Duration {
    let comes = |feed: &Feed| Some(*emitted.get(&feed.parent)? + takes(feed));
    Feed::usual(feeds).filter_map(comes).max().unwrap_or_default()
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
        let capacity = link.seen_from(plan.stage(feed.parent)?.node)?.0.capacity;
        let sending = capacity.map_or(0.0, |rate| (bits * feed.packets.len()) as f64 / rate.max(1) as f64);
        Some((link.delay, Duration::from_secs_f64(sending)))
    };
    let takes = |feed: &Feed| crossing(feed).map_or(Duration::ZERO, |(delay, sending)| delay + sending);
    let emitted = plan.emitted(feeds, |_, feed| feed.map(takes).unwrap_or_default());
    let usual = reached(&emitted, feeds, takes);
    let grace = Feed::grace(mesh.within_ms(plan.stream));
    let patience = |feed: &Feed| {
        let (delay, sending) = crossing(feed)?;
        let first = grace + usual.saturating_sub(*emitted.get(&feed.parent)? + delay);
        Some((feed.link?, Patience { first, again: grace + 2 * delay + sending }))
    };
    feeds.iter().filter(|feed| feed.is_dormant()).filter_map(patience).collect()
}
