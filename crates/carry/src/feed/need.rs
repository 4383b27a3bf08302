//! What an emission's trail says of a dormant child's need for it.

use std::iter::successors;

use rankcast_plan::{BoundPlan, Feed, Stage, StageId};

/// A dormant feed, as its parent sees it.
#[derive(Debug)]
pub struct Dormant {
    pub feed: Feed,
    /// The child's stage, unless it is a receiver.
    stage: Option<StageId>,
    /// The last stage that both usually hang on. For a receiver only its own uplink counts, as that has a detour
    /// round any other.
    shared: Option<StageId>,
    /// If the child is this stage's usual parent: this stage's usual children.
    below: Vec<StageId>,
}

/// How sure a parent is that a child lacks a flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The child waits for its usual feed before it calls.
    Unlikely,
    /// The flight has come round a stage that the child hangs on too. It calls at once, or detours in a row would
    /// each cost a wait.
    Likely,
    /// The flight is running against the tree, and the child is next. It is sent with no call.
    Certain,
}

impl Dormant {
    /// `below` are the stages that the feed's parent usually fills.
    pub fn new(
        BoundPlan { plan, mesh }: &BoundPlan,
        feed: Feed,
        stage: Option<StageId>,
        below: &[StageId],
    ) -> Self {
        let first = |feeds: &[Feed]| Feed::usual(feeds).next().map(|feed| feed.parent);
        let parent = |&id: &StageId| first(&plan.stage(id)?.feeds).filter(|&parent| parent < id);
        // A stage that decodes starts a new trail, which says nothing of those above it.
        let mixes = |id: &&StageId| plan.stage(**id).is_some_and(|it| it.need != Stage::DECODE);
        let cited = |id: &StageId| Some(id).filter(mixes).and_then(parent);
        let above = Vec::from_iter(successors(cited(&feed.parent), cited));
        let uplink = || {
            let receiver = mesh.neighbour(plan.stage(feed.parent)?.node, feed.link?)?.node;
            first(&plan.sink(receiver)?.feeds)
        };
        let shared = successors(stage, parent).chain(uplink()).find(|id| above.contains(id));
        let below =
            if stage.is_some() && stage == above.first().copied() { below.to_vec() } else { Vec::new() };
        Self { feed, stage, shared, below }
    }

    /// For an emission that has been through these stages. A child that is among them has no use for it.
    pub fn need(&self, trail: &[StageId]) -> Option<Need> {
        if self.stage.is_some_and(|own| trail.contains(&own)) {
            None
        } else if self.below.iter().any(|child| trail.contains(child)) {
            Some(Need::Certain)
        } else if self.shared.is_some_and(|shared| !trail.contains(&shared)) {
            Some(Need::Likely)
        } else {
            Some(Need::Unlikely)
        }
    }
}
