//! What a version that shuts somebody out still leaves open.

use anyhow::{Result, bail, ensure};
use rankcast_protocol::status::{self, NodeStatus};
use rankcast_topology::{Mesh, Role, Stream, StreamId, Topology, majority_of};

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

/// The streams whose keys or groups are changed on the way from `before` to `next`.
pub fn changed<'a>(before: &'a Topology, next: &'a Topology) -> impl Iterator<Item = StreamId> + 'a {
    next.streams
        .keys()
        .copied()
        .filter(|&id| is_news(key_since(next, id).max(next.grouped_since(id)), id, before, next))
}

/// Whether this command makes the change that a `version` made to a stream. One that applies it again does too.
fn is_news(version: u64, stream: StreamId, before: &Topology, next: &Topology) -> bool {
    before.streams.contains_key(&stream)
        && version > 1
        && (version > before.version || version == next.version)
}

fn key_since(topology: &Topology, stream: StreamId) -> u64 {
    if topology.is_sealed(stream) { topology.sealed_since(stream) } else { 0 }
}

/// Fails if a batch that is published now could go under an earlier key, or to a group as it was before.
pub fn check_in_effect(nodes: &[NodeStatus], before: &Topology, next: &Mesh) -> Result<()> {
    for log in logs(nodes, before, next) {
        let name = next.stream_name(log.stream);
        let (keyed, grouped) = (key_since(next, log.stream), next.grouped_since(log.stream));
        if let Some(cause) =
            log.old_quorum(keyed).filter(|_| keyed > 1 && before.streams.contains_key(&log.stream))
        {
            bail!(
                "sealed stream {name} may still be sent under its earlier key, as {cause}. Publish nothing that a former \
                 reader must not see, until `rankcast topology apply` succeeds"
            );
        } else if let Some(cause) = log.old_quorum(grouped).filter(|_| log.is_in_doubt(grouped)) {
            bail!(
                "stream {name} may still be sent to its earlier groups, as {cause}. Publish nothing to them, until \
                 `rankcast topology apply` succeeds"
            );
        }
    }
    Ok(())
}

/// Fails if a batch that was under way could yet be committed to a group as it was before. It is signed with its
/// addressees, and whoever writes next may commit it.
pub fn check_committed(nodes: &[NodeStatus], before: &Topology, next: &Mesh) -> Result<()> {
    for log in logs(nodes, before, next) {
        let version = next.grouped_since(log.stream);
        let has_committed =
            |node: &NodeStatus| node.log.as_ref().is_some_and(|log| log.committed_version >= Some(version));
        let mut sources = log.members.iter().filter(|node| node.role == Role::Source);
        ensure!(
            !is_news(version, log.stream, before, next)
                || sources.any(|node| log.has(node, version) && has_committed(node)),
            "the groups of stream {} have not changed yet, as no writer has committed the batches that were under way. \
             Those may go to the former members until `rankcast topology apply` succeeds",
            next.stream_name(log.stream)
        );
    }
    Ok(())
}

fn logs<'a>(nodes: &'a [NodeStatus], before: &'a Topology, next: &'a Mesh) -> impl Iterator<Item = Log<'a>> {
    let has_forked = nodes.iter().any(|node| node.alarms.iter().any(|alarm| alarm == "topology_fork"));
    next.streams.iter().map(move |(&stream, Stream { sources, .. })| {
        let ids = sources.iter().copied().chain(next.keepers_and_spares(stream));
        let members =
            ids.filter_map(|id| nodes.iter().find(|node| node.name == next.nodes[&id].name)).collect();
        Log { before, next, stream, members, has_forked }
    })
}

/// What a stream's sources and keepers have last said.
struct Log<'a> {
    before: &'a Topology,
    next: &'a Mesh,
    stream: StreamId,
    members: Vec<&'a NodeStatus>,
    /// In a fork, a number does not show which version a node has.
    has_forked: bool,
}

impl Log<'_> {
    /// A monitor that has yet to hear of a log casts no doubt on a change of groups that an earlier command made.
    fn is_in_doubt(&self, version: u64) -> bool {
        is_news(version, self.stream, self.before, self.next)
            || self.members.iter().any(|node| node.version.is_some_and(|own| own < version))
    }

    fn has(&self, node: &NodeStatus, version: u64) -> bool {
        node.holds(self.next)
            || !self.has_forked && node.version.is_some_and(|own| (version..self.next.version).contains(&own))
    }

    /// A source that lacks a version needs a quorum that lacks it too, since any other keeper tells it to wait.
    fn old_quorum(&self, version: u64) -> Option<String> {
        // Keepers tell a source only a number, which one beyond a fork may have too.
        let is_beyond = |node: &&&NodeStatus| {
            node.role == Role::Source && node.version >= Some(version) && !self.has(node, version)
        };
        if let Some(source) = self.members.iter().find(is_beyond) {
            return Some(format!("{} has a version from beyond a fork", source.name));
        }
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
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;
    use serde_json::json;

    use super::*;

    /// Whether a key of version 2 counts as in effect at version 3, if all but the `lacking` nodes report version 2.
    fn is_in_effect(seats: [&str; 3], lacking: &[(&str, u64)], alarms: &[&str]) -> bool {
        let mut sample = Sample::new().stream("s", &["r"]).spare("spare", &["r"]);
        let first = sample.mesh();
        sample.draft.streams[0].sealed = true;
        let next = sample.after(&sample.after(&first));
        let runs = serde_json::Map::from_iter(seats.map(|name| (name.into(), 1.into())));
        let status = |node: &rankcast_topology::Node| {
            json!({
                "name": node.name, "role": node.role,
                "version": lacking.iter().find(|it| it.0 == node.name).map_or(2, |it| it.1),
                "unheard": false, "counters": {}, "rates": {}, "streams": {}, "alarms": alarms,
                "log": {"era": 0, "runs": {}, "seats": [{"need": 2, "runs": runs}]},
            })
        };
        let nodes: Vec<_> = serde_json::from_value(next.nodes.values().map(status).collect()).unwrap();
        check_in_effect(&nodes, &first, &next).is_ok()
    }

    #[test]
    fn a_spare_counts_towards_a_quorum_under_the_earlier_key_only_if_it_has_a_seat() {
        let lacking = ["s", "s-k1", "spare"].map(|name| (name, 1));
        assert!(is_in_effect(["s-k1", "s-k2", "s-k3"], &lacking, &[]));
        assert!(!is_in_effect(["s-k1", "s-k2", "spare"], &lacking, &[]));
    }

    #[test]
    fn a_source_with_another_version_of_the_same_number_is_not_held_back_by_its_keepers() {
        assert!(!is_in_effect(["s-k1", "s-k2", "s-k3"], &[("s", 3)], &[]));
    }

    #[test]
    fn an_earlier_change_of_keys_is_not_in_effect_in_a_log_that_the_monitor_has_never_heard() {
        let mut sample = Sample::new().stream("s", &["r"]);
        let first = sample.mesh();
        sample.draft.streams[0].sealed = true;
        let second = sample.after(&first);
        assert!(check_in_effect(&[], &second, &sample.after(&second)).is_err());
    }

    #[test]
    fn in_a_fork_a_versions_number_does_not_show_that_a_node_has_the_key() {
        assert!(!is_in_effect(["s-k1", "s-k2", "s-k3"], &[], &["topology_fork"]));
    }
}
