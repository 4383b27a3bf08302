//! One node's part in a plan.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankcast_plan::{BoundPlan, Feed, StageId, TopUps};
use rankcast_topology::{LinkId, NodeId};

/// What a plan asks of one node.
#[derive(Debug)]
pub struct Route {
    pub plan: BoundPlan,
    /// Everything that comes in: a receiver's feeds, or those of a relay's stages, stage by stage.
    pub feeds: Vec<Feed>,
    /// The links whose feeds have top-ups, and their timing.
    pub top_ups: BTreeMap<LinkId, TopUps>,
    /// The node's stages, parents first.
    pub stages: Vec<OwnStage>,
    /// The longest that it waits for a feed.
    pub wait: Duration,
    /// The longest that a flight should take to get here: the declared delays and the waits on its way.
    pub transit: Duration,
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
    /// The feeds that it fills, those of relays first.
    pub children: Vec<Feed>,
}

impl Route {
    pub fn new(plan: BoundPlan, node: NodeId) -> Self {
        let micros = |wait: u32| Duration::from_micros(wait.into());
        let sink = plan.plan.sink(node);
        let mut feeds = sink.map_or_else(Vec::new, |sink| sink.feeds.clone());
        let mut stages = Vec::new();
        for (id, stage) in (0..=StageId::MAX).zip(&plan.plan.stages).filter(|(_, stage)| stage.node == node) {
            let of_relays = plan.plan.stages.iter().flat_map(|stage| &stage.feeds);
            let of_receivers = plan.plan.sinks.iter().flat_map(|sink| &sink.feeds);
            let is_child = |feed: &&Feed| feed.parent == id && feed.packets.end <= stage.width;
            stages.push(OwnStage {
                id,
                feeds: feeds.len()..feeds.len() + stage.feeds.len(),
                need: usize::from(stage.need).clamp(1, plan.mesh.code.n()),
                wait: micros(stage.wait_us),
                width: stage.width,
                children: of_relays.chain(of_receivers).filter(is_child).cloned().collect(),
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
            feeds.iter().filter_map(comes).max().unwrap_or_default()
        };
        let mut emitted = Vec::new();
        for stage in &plan.plan.stages {
            emitted.push(reached(&emitted, &stage.feeds) + micros(stage.wait_us));
        }
        Self { wait, transit: reached(&emitted, &feeds) + wait, plan, feeds, top_ups, stages }
    }

    /// The node that fills one of [`Route::feeds`].
    pub fn parent(&self, feed: usize) -> Option<NodeId> {
        Some(self.plan.plan.stages.get(usize::from(self.feeds[feed].parent))?.node)
    }
}
