//! What a version that shuts somebody out still leaves open.

use anyhow::{Result, bail};
use rankcast_protocol::status::{self, NodeStatus};
use rankcast_topology::{Format, Mesh, Role, Stream, StreamId, Topology, majority_of};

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

/// The streams of `before` whose keys or groups `next` changes, or that it did change if it is the same version.
pub fn changed<'a>(before: &'a Topology, next: &'a Topology) -> impl Iterator<Item = StreamId> + 'a {
    let first = (before.version + 1).min(next.version).max(2);
    before.streams.keys().copied().filter(move |&id| key_since(next, id).max(next.grouped_since(id)) >= first)
}

fn key_since(topology: &Topology, stream: StreamId) -> u64 {
    if topology.is_sealed(stream) { topology.sealed_since(stream) } else { 0 }
}

/// Fails if a stream could still commit a batch under an earlier key, or to a group as it was before.
pub fn check_in_effect(nodes: &[NodeStatus], before: &Topology, next: &Mesh) -> Result<()> {
    let has_forked = nodes.iter().any(|node| node.alarms.iter().any(|alarm| alarm == "topology_fork"));
    for (&stream, Stream { name, .. }) in &next.streams {
        let ids = next.streams[&stream].sources.iter().copied().chain(next.keepers_and_spares(stream));
        let members =
            ids.filter_map(|id| nodes.iter().find(|node| node.name == next.nodes[&id].name)).collect();
        let is_changed = changed(before, next).any(|id| id == stream);
        let log = Log { next, stream, members, has_forked, is_changed };

        let version = key_since(next, stream);
        if let Some(cause) = log.old_quorum(version).filter(|_| log.is_in_doubt(version)) {
            bail!(
                "sealed stream {name} may still be sent under its earlier key, as {cause}. Publish nothing that a former \
                 reader must not see, until `rankcast topology apply` succeeds"
            );
        }
        let version = next.grouped_since(stream);
        if let Some(cause) =
            log.old_quorum(version).or(log.old_batches(version)).filter(|_| log.is_in_doubt(version))
        {
            bail!(
                "the groups of stream {name} have not changed yet, as {cause}. Batches may go to the former members \
                 until `rankcast topology apply` succeeds"
            );
        }
    }
    Ok(())
}

/// What a stream's sources and keepers have last said.
struct Log<'a> {
    next: &'a Mesh,
    stream: StreamId,
    members: Vec<&'a NodeStatus>,
    /// In a fork, a number does not show which version a node has.
    has_forked: bool,
    /// See [`changed`].
    is_changed: bool,
}

impl Log<'_> {
    /// A monitor that has yet to hear of a log casts no doubt on a change that an earlier command made.
    fn is_in_doubt(&self, version: u64) -> bool {
        version > 1
            && (self.is_changed
                || self.members.iter().any(|node| node.version.is_some_and(|own| own < version)))
    }

    fn has(&self, node: &NodeStatus, version: u64) -> bool {
        node.holds(self.next)
            || !self.has_forked && node.version.is_some_and(|own| (version..self.next.version).contains(&own))
    }

    /// A source that lacks a version needs a quorum that lacks it too, since any other keeper tells it to wait.
    fn old_quorum(&self, version: u64) -> Option<String> {
        let listed =
            Vec::from_iter(self.next.streams[&self.stream].keepers.iter().map(|&id| self.next.node_name(id)));
        let era = self.next.streams[&self.stream].era;
        let logs = self.members.iter().filter_map(|node| node.log.as_ref().filter(|log| log.era == era));
        // Spares may have seats. Those that the writer reports are the present ones.
        let is_writers = |log: &&status::Log| log.committed_version >= Some(version);
        let has_writer = logs.clone().any(|log| is_writers(&log));
        let seated = logs.filter(|log| !has_writer || is_writers(log)).flat_map(|log| &log.seats);
        let seated = seated.map(|seats| (seats.need, seats.runs.keys().cloned().collect()));
        [(majority_of(listed.len()), listed)].into_iter().filter(|_| !has_writer).chain(seated).find_map(
            |(need, mut names)| {
                names.retain(|name| {
                    !self.members.iter().any(|node| node.name == *name && self.has(node, version))
                });
                (names.len() >= need)
                    .then(|| format!("{} have not reported version {version}", names.join(" and ")))
            },
        )
    }

    /// A batch is signed with its addressees before it is committed, and whoever writes next may commit it. A source of
    /// release 0.5.0 does not say when that is over.
    fn old_batches(&self, version: u64) -> Option<String> {
        let has_committed = |node: &NodeStatus| {
            node.log.as_ref().is_some_and(|log| log.committed_version >= Some(version))
                || !node.knows(Format::Six)
        };
        let mut sources = self.members.iter().filter(|node| node.role == Role::Source);
        (!sources.any(|node| self.has(node, version) && has_committed(node)))
            .then(|| format!("no writer has committed all that was numbered before version {version}"))
    }
}
