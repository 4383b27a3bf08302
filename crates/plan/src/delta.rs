//! A plan, told by how it differs from an earlier one.
//!
//! Feeds name their parents by place, and one stage more or less moves nearly every place. So plans are compared in a
//! form that names each stage after its node.

use std::collections::BTreeMap;

use rankcast_topology::{Delta, Signature, Unverified, take_decoded};

use crate::{Plan, Stage, StageId};

impl Plan {
    /// What makes this plan of `base`.
    pub fn delta_from(&self, base: &Self) -> Delta {
        Delta::between(&base.stable_form(), &self.stable_form())
    }

    /// The plan that a delta makes of this one.
    pub fn changed_by(&self, delta: &Delta, signature: Signature) -> Option<Unverified<Self>> {
        let (mut plan, _) = take_decoded::<Self>(&delta.apply(&self.stable_form())?)?;
        let places = BTreeMap::from_iter(names(&plan.stages).into_iter().zip(0..=StageId::MAX));
        plan.rename_stages(|name| places.get(&name).copied());
        Some(Unverified::new(plan, signature))
    }

    fn stable_form(&self) -> Vec<u8> {
        let (names, mut plan) = (names(&self.stages), self.clone());
        plan.rename_stages(|place| names.get(usize::from(place)).copied());
        postcard::to_stdvec(&plan).expect("plans always encode")
    }

    fn rename_stages(&mut self, new: impl Fn(StageId) -> Option<StageId>) {
        let of_stages = self.stages.iter_mut().flat_map(|stage| &mut stage.feeds);
        let feeds = of_stages.chain(self.sinks.iter_mut().flat_map(|sink| &mut sink.feeds));
        let marked = self.extensions.0.copiers.iter_mut().chain(&mut self.extensions.0.stirrers);
        for id in feeds.map(|feed| &mut feed.parent).chain(marked) {
            *id = new(*id).unwrap_or(*id);
        }
    }
}

/// A name of its own for each stage: its node's number times four, or else the next that is free.
fn names(stages: &[Stage]) -> Vec<StageId> {
    let mut wishes = Vec::from_iter(stages.iter().map(|stage| stage.node.0 % (1 << 13) * 4).zip(0..));
    wishes.sort_unstable();
    let (mut names, mut free) = (vec![0; stages.len()], 0);
    for (wish, place) in wishes {
        let name = wish.max(free);
        (names[place], free) = (name as StageId, name + 1);
    }
    names
}
