//! How many receivers see the same statement of a suspect, and so could inquire into it.

use std::collections::BTreeMap;

use super::{case::Case, replay::Place};

/// For each statement of a case: the receivers that get it by the same link out of its signer as this one. A suspect may sign
/// another for each of its links, so receivers behind the others are no help.
pub(super) fn crowds(case: &Case) -> BTreeMap<Place, u64> {
    let plan = &case.replay.terms.plan().plan;
    let mut crowds = BTreeMap::from_iter(case.arrivals.iter().filter_map(|&(_, uplink)| Some((uplink?, 1))));
    for &child in case.replay.steps.keys() {
        let crowd = plan.traits(child.stage).map_or(0, |traits| traits.receivers).max(1);
        for parent in case.replay.parents(child) {
            crowds.entry(parent).and_modify(|least| *least = crowd.min(*least)).or_insert(crowd);
        }
    }
    crowds
}
