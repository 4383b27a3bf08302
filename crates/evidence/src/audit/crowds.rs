//! How many receivers see the same statement of a suspect, and so could inquire into it.

use std::collections::BTreeMap;

use rankcast_plan::{Feed, Plan};

use super::{case::Case, replay::Place};

/// For each statement of a case: the receivers that get it by the same link out of its signer as this one. A suspect may sign
/// another for each of its links, so receivers behind the others are no help.
pub(super) fn crowds(case: &Case) -> BTreeMap<Place, u64> {
    let behind = receivers_behind(&case.replay.terms.plan().plan);
    let mut crowds = BTreeMap::from_iter(case.arrivals.iter().filter_map(|&(_, uplink)| Some((uplink?, 1))));
    for &child in case.replay.steps.keys() {
        let crowd = behind[usize::from(child.stage)].max(1);
        for parent in case.replay.parents(child) {
            crowds.entry(parent).and_modify(|least| *least = crowd.min(*least)).or_insert(crowd);
        }
    }
    crowds
}

/// For each stage, the least number of receivers that its packets reach: each counts for its first feed alone.
fn receivers_behind(plan: &Plan) -> Vec<u64> {
    let parent = |feeds: &[Feed]| Feed::usual(feeds).next().map_or(0, |feed| usize::from(feed.parent));
    let mut behind = vec![0; plan.stages.len()];
    for sink in &plan.sinks {
        behind.get_mut(parent(&sink.feeds)).into_iter().for_each(|count| *count += 1);
    }
    for (at, stage) in plan.stages.iter().enumerate().rev() {
        let (earlier, own) = behind.split_at_mut(at);
        earlier.get_mut(parent(&stage.feeds)).into_iter().for_each(|count| *count += own[0]);
    }
    behind
}
