//! Which stages may mix by the cheaper step that `rankcast_codec::stir` takes.
//!
//! Any n stirred packets are as good as n of a dense mix. Fewer are not: two parents' would overlap, where a child needs
//! them to add up.

use rankcast_topology::Topology;

use crate::{Feed, Sink, Stage, StageId};

/// The stages from which every child that takes packets takes the whole rank, and takes it from no other parent.
pub(crate) fn stirrers(topology: &Topology, stages: &[Stage], sinks: &[Sink]) -> Vec<StageId> {
    let mut stirs = vec![true; stages.len()];
    for feeds in stages.iter().map(|stage| &stage.feeds).chain(sinks.iter().map(|sink| &sink.feeds)) {
        let is_sole = Feed::usual(feeds).count() == 1;
        for feed in feeds.iter().filter(|feed| !feed.has_copies()) {
            stirs[usize::from(feed.parent)] &= if feed.is_dormant() {
                feed.packets.len() >= topology.code.n()
            } else {
                is_sole && usize::from(feed.flow) >= topology.code.n()
            };
        }
    }
    (0..=StageId::MAX).zip(stirs).filter_map(|(stage, stirs)| stirs.then_some(stage)).collect()
}
