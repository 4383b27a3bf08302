//! How fast a source can commit: every batch crosses its links to most of its keepers, uncoded.

use rankcast_topology::{LinkId, NodeId, Stream, Topology};

use crate::tariff::OVERHEAD;

/// The highest multiple of the declared rate that the first source's links to its keepers carry, and
/// the link that limits it. None if no cap does.
pub fn commit_limit(topology: &Topology, stream: &Stream) -> Option<(f64, LinkId)> {
    let widest = |&keeper: &NodeId| {
        let links = topology.links.iter().filter_map(|(&id, link)| {
            let (near, far) = link.seen_from(stream.sources[0])?;
            (far.node == keeper).then_some((near.capacity.unwrap_or(u64::MAX), id))
        });
        links.max()
    };
    let mut links: Vec<_> = stream.keepers.iter().filter_map(widest).collect();
    links.sort_unstable();
    let &(bits, link) = links.get(links.len() / 2).filter(|(bits, _)| *bits < u64::MAX)?;
    Some((bits as f64 / (8.0 * OVERHEAD * f64::from(stream.rate) * f64::from(stream.batch_bytes)), link))
}
