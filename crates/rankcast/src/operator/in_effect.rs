//! Whether a change of a stream's readers has taken effect at its log.
//!
//! A batch goes to the readers and groups of the version under which it was numbered. A writer that is cut off cannot know of
//! a later one, and goes on. So a command that changes them succeeds only once the log has answered (journal/in-effect.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use rankcast_protocol::status::{self, NodeStatus};
use rankcast_topology::{Mesh, PublicKey, Role, StreamId, Topology, majority_of};

/// A version is in force, and some batches may still go by an earlier one.
#[derive(Debug)]
pub struct NotInEffect {
    pub version: u64,
    pub cause: String,
}

impl NotInEffect {
    /// The command's exit status.
    pub const STATUS: u8 = 3;
}

impl fmt::Display for NotInEffect {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "version {} is in force, but not yet in effect: {}. Publish nothing that depends on it until `rankcast topology \
             apply` succeeds through a monitor, without `--wait 0s`",
            self.version, self.cause
        )
    }
}

impl std::error::Error for NotInEffect {}

/// The way from the version that a command found to the one that it applies.
pub struct Change<'a> {
    before: &'a Topology,
    next: &'a Mesh,
    /// For each sealed stream, the last version that may have given its present key to a new receiver.
    admitted: BTreeMap<StreamId, u64>,
}

impl<'a> Change<'a> {
    /// `history` gives an earlier version, if it is at hand.
    pub fn new(before: &'a Topology, next: &'a Mesh, history: impl Fn(u64) -> Option<Mesh>) -> Self {
        let sealed = next.streams.keys().copied().filter(|&id| next.is_sealed(id));
        let mut open = BTreeMap::from_iter(sealed.map(|id| (id, readers(next, id))));
        let mut admitted = BTreeMap::new();
        // Notes the streams of which `earlier` lacks a reader, and says whether older versions can still matter.
        let mut compare = |earlier: Option<&Topology>, after: u64| {
            let lacks =
                |&id: &_, now: &mut BTreeSet<_>| earlier.is_none_or(|it| !now.is_subset(&readers(it, id)));
            admitted.extend(open.extract_if(.., lacks).map(|(id, _)| (id, after)));
            open.keys().any(|&id| next.sealed_since(id) <= after)
        };
        let mut goes_on = compare(Some(before), next.version);
        for version in (1..next.version).rev().filter(|&version| version != before.version) {
            goes_on = goes_on && compare(history(version).as_ref().map(|mesh| &***mesh), version + 1);
        }
        Self { before, next, admitted }
    }

    /// Fails if this command changes any stream's keys, readers or groups.
    pub fn check_is_none(&self) -> Result<(), String> {
        let is_changed = |&&id: &&_| self.is_news(self.keyed(id).max(self.joined(id)), id);
        let changed =
            Vec::from_iter(self.next.streams.keys().filter(is_changed).map(|&id| self.next.stream_name(id)));
        match changed.is_empty() {
            true => Ok(()),
            false => {
                Err(format!("stream {} may still use its earlier keys and groups", changed.join(" or ")))
            }
        }
    }

    /// Fails if a batch could yet be committed under an earlier key, or for readers and groups as they were before.
    pub fn check(&self, nodes: &[NodeStatus]) -> Result<(), String> {
        let has_forked = nodes.iter().any(|node| node.alarms.iter().any(|alarm| alarm == "topology_fork"));
        for (&stream, it) in &self.next.streams {
            let ids = it.sources.iter().copied().chain(self.next.keepers_and_spares(stream));
            let members =
                ids.filter_map(|id| nodes.iter().find(|node| node.name == self.next.nodes[&id].name));
            let log = Log { next: self.next, stream, members: members.collect(), has_forked };
            let (name, keyed, joined) = (&it.name, self.keyed(stream), self.joined(stream));
            let is_news = self.is_news(joined, stream);
            if let Some(cause) =
                log.old_quorum(keyed).filter(|_| keyed > 1 && self.before.streams.contains_key(&stream))
            {
                return Err(format!(
                    "sealed stream {name} may still be sent under its earlier key, as {cause}"
                ));
            }
            // A monitor that has yet to hear of a log casts no doubt on a change that an earlier command made.
            if let Some(cause) = log.old_quorum(joined).filter(|_| is_news || log.has_member_before(joined)) {
                return Err(format!(
                    "stream {name} may still be sent to its earlier groups or readers, as {cause}"
                ));
            }
            // A batch that was under way is signed with its addressees, and whoever writes next may commit it.
            if is_news && !log.has_committed_under(joined) {
                return Err(format!(
                    "the groups or readers of stream {name} have not changed yet, as no writer that has this version has \
                     committed the batches that were under way"
                ));
            }
        }
        Ok(())
    }

    /// The version that last changed a stream's key.
    fn keyed(&self, stream: StreamId) -> u64 {
        if self.next.is_sealed(stream) { self.next.sealed_since(stream) } else { 0 }
    }

    /// The version that last changed its groups, or let a receiver read it.
    fn joined(&self, stream: StreamId) -> u64 {
        self.next.grouped_since(stream).max(self.admitted.get(&stream).copied().unwrap_or(0))
    }

    /// Whether this command makes the change that a `version` made to a stream. One that applies it again does too.
    fn is_news(&self, version: u64, stream: StreamId) -> bool {
        self.before.streams.contains_key(&stream)
            && version > 1
            && (version > self.before.version || version == self.next.version)
    }
}

fn readers(topology: &Topology, stream: StreamId) -> BTreeSet<PublicKey> {
    topology.receivers(stream).filter_map(|node| topology.key(node)).collect()
}

/// What a stream's sources and keepers have last said.
struct Log<'a> {
    next: &'a Mesh,
    stream: StreamId,
    members: Vec<&'a NodeStatus>,
    /// In a fork, a number does not show which version a node has.
    has_forked: bool,
}

impl Log<'_> {
    fn has_member_before(&self, version: u64) -> bool {
        self.members.iter().any(|node| node.version.is_some_and(|own| own < version))
    }

    /// Whether a writer has the version, and has committed all that was numbered before.
    fn has_committed_under(&self, version: u64) -> bool {
        let mut sources =
            self.members.iter().filter(|node| node.role == Role::Source && self.has(node, version));
        sources.any(|node| node.log.as_ref().is_some_and(|log| log.committed_version >= Some(version)))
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
        Change::new(&first, &next, |_| Some(first.clone())).check(&nodes).is_ok()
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
        assert!(Change::new(&second, &sample.after(&second), |_| Some(first.clone())).check(&[]).is_err());
    }

    #[test]
    fn a_new_reader_of_a_sealed_stream_is_a_change_even_when_it_is_applied_again() {
        for is_sealed in [false, true] {
            let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
            sample.draft.streams[0].sealed = is_sealed;
            let first = sample.mesh();
            let sample = sample.receiver("y", &["r"]);
            let second = sample.after(&first);
            let third = sample.after(&second);
            let history = |version| [&first, &second].get(version as usize - 1).map(|&it| it.clone());
            let changes = |before, next| Change::new(before, next, history).check_is_none().is_err();
            assert_eq!(
                [changes(&first, &second), changes(&second, &second), changes(&first, &third)],
                [is_sealed; 3]
            );
            assert!(!changes(&second, &third) && !changes(&third, &third));
            assert_eq!(
                Change::new(&third, &third, history).joined(StreamId(0)),
                if is_sealed { 2 } else { 0 }
            );
        }
    }

    #[test]
    fn in_a_fork_a_versions_number_does_not_show_that_a_node_has_the_key() {
        assert!(!is_in_effect(["s-k1", "s-k2", "s-k3"], &[], &["topology_fork"]));
    }
}
