//! What a version that shuts somebody out still leaves open.

use anyhow::{Result, ensure};
use rankcast_protocol::status::NodeStatus;
use rankcast_topology::{Mesh, NodeId, Topology};

/// The streams in which `next` revokes a source's key, and discards none of what that key has signed.
pub fn undiscarded<'a>(before: &'a Topology, next: &Topology) -> Vec<&'a str> {
    let streams = before.streams.iter().filter(|&(&id, stream)| {
        let held = stream.sources.iter().filter_map(|&source| before.key(source));
        held.chain(stream.former_keys.iter().map(|&(_, key)| key)).any(|key| next.is_revoked(key))
            && next.streams.contains_key(&id)
            && next.expire_before(id) <= before.expire_before(id)
    });
    streams.map(|(_, stream)| stream.name.as_str()).collect()
}

/// Fails if a source could still commit under the key that a sealed stream had before. One that lacks the version needs
/// a quorum that lacks it too, since any other keeper tells it to wait.
pub fn check_keys_have_changed(nodes: &[NodeStatus], next: &Mesh) -> Result<()> {
    // In a fork, a number does not show which version a node has.
    let has_forked = nodes.iter().any(|node| node.alarms.iter().any(|alarm| alarm == "topology_fork"));
    for (&id, stream) in
        next.streams.iter().filter(|&(&id, _)| next.is_sealed(id) && next.sealed_since(id) > 1)
    {
        let has_key = |node: &NodeStatus| {
            node.holds(next)
                || !has_forked
                    && node
                        .version
                        .is_some_and(|version| (next.sealed_since(id)..next.version).contains(&version))
        };
        let lacking = |ids: &[NodeId]| {
            let names = ids.iter().map(|&id| next.node_name(id));
            Vec::from_iter(names.filter(|name| !nodes.iter().any(|node| node.name == *name && has_key(node))))
        };
        let (sources, keepers) = (lacking(&stream.sources), lacking(&stream.keepers));
        ensure!(
            sources.is_empty() || 2 * keepers.len() < stream.keepers.len(),
            "sealed stream {} may still be sent under its earlier key, as {} and {} have not reported version {}. Publish \
             nothing that a former reader must not see, until `rankcast topology apply` succeeds",
            stream.name,
            sources.join(", "),
            keepers.join(", "),
            next.sealed_since(id)
        );
    }
    Ok(())
}
