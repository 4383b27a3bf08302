//! What a stream's sources and keepers report of its log, and which changes that log can bear.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use rankcast_protocol::status::{Log, NodeStatus, Seats, State, Status};
use rankcast_topology::{Format, StreamId, Topology, majority_of};

const STOPPED: Duration = Duration::from_secs(60);

/// The words of a stream's sources and keepers that are no older than `age`, freshest first.
pub fn reports<'a>(
    nodes: &'a [NodeStatus],
    topology: &Topology,
    stream: StreamId,
    age: Duration,
) -> Vec<(&'a NodeStatus, &'a Log)> {
    let is_member =
        |node: &&NodeStatus| topology.node_named(&node.name).is_some_and(|id| topology.carries(id, stream));
    let is_recent =
        |node: &&NodeStatus| node.heard_ms_ago.is_some_and(|ago| Duration::from_millis(ago) <= age);
    let recent = nodes.iter().filter(is_member).filter(is_recent).filter(|node| !node.unheard);
    let mut reports = Vec::from_iter(recent.filter_map(|node| Some((node, node.log.as_ref()?))));
    reports.sort_by_key(|(node, _)| node.heard_ms_ago);
    reports
}

fn is_live(node: &NodeStatus) -> bool {
    !node.unheard && node.streams.values().any(|standing| standing.state == State::Live)
}

/// The lists of seats, and the runs that hold theirs now.
type Seating = (Vec<Seats>, BTreeMap<String, u64>);

/// The seats as the writer reports them, or else any source or keeper that knows of some.
fn reported_seats(nodes: &[NodeStatus], in_force: &Topology, stream: StreamId) -> Option<Seating> {
    let mut reports = reports(nodes, in_force, stream, Duration::MAX);
    reports.retain(|(_, log)| !log.seats.is_empty());
    let is_writer = |(node, log): &&(&NodeStatus, &Log)| log.writer.as_ref() == Some(&node.name);
    let (_, log) = reports.iter().find(is_writer).or(reports.first())?;
    Some((log.seats.clone(), log.runs.clone()))
}

/// The listed keepers stand for the seats, and each for its run unless it is known not to count.
fn listed_seats(nodes: &[NodeStatus], in_force: &Topology, stream: StreamId) -> Seating {
    let listed =
        BTreeMap::from_iter(in_force.streams[&stream].keepers.iter().map(|&it| (in_force.node_name(it), 0)));
    let is_out = |name: &String| {
        nodes.iter().any(|node| node.name == *name && node.version.is_some() && !is_live(node))
    };
    let present = listed.clone().into_iter().filter(|(name, _)| !is_out(name)).collect();
    (vec![Seats { need: majority_of(listed.len()), runs: listed }], present)
}

/// Refuses to delete keepers whose seats a quorum needs. A deleted keeper stops at once, so it cannot vote itself out.
pub fn check_quorum_stays(
    status @ Status { nodes, .. }: &Status,
    in_force: &Topology,
    next: &Topology,
    stream: StreamId,
) -> Result<()> {
    let keeps = |topology: &Topology, name: &String| {
        in_force.node_named(name).is_some_and(|id| topology.keeper_key(stream, id).is_some())
    };
    let reported = reported_seats(nodes, in_force, stream);
    // Format 4 reports no seats, and has no spares. A keeper that reports none holds no log.
    let is_heard = |name: &String| {
        reports(nodes, in_force, stream, Duration::MAX).iter().any(|(_, log)| log.runs.contains_key(name))
    };
    let members = in_force.keepers_and_spares(stream).map(|keeper| in_force.node_name(keeper));
    let unknown = Vec::from_iter(members.filter(|name| !keeps(next, name) && !is_heard(name)));
    ensure!(
        reported.is_some() || unknown.is_empty() || in_force.format < Format::Five,
        "nothing was applied: this node does not know which keepers of stream {0} have seats, so the stream might halt \
         without {1}. Go through a monitor, or one of the stream's sources. If all its keepers are lost, run \
         `rankcast log restart {0}`",
        in_force.stream_name(stream),
        unknown.join(", ")
    );
    let (lists, present) = reported.unwrap_or_else(|| listed_seats(nodes, in_force, stream));
    for Seats { need, runs } in &lists {
        let deleted =
            Vec::from_iter(runs.keys().filter(|name| keeps(in_force, name) && !keeps(next, name)).cloned());
        let left =
            runs.iter().filter(|&(name, run)| keeps(next, name) && present.get(name) == Some(run)).count();
        ensure!(
            deleted.is_empty() || left >= *need,
            "nothing was applied: stream {0} would halt without {1}, as its log needs {need} keepers that vote, and \
             {left} would be left. Move those that go to `spares`, and delete them once the others have their seats. \
             If they are lost, run `rankcast log restart {0}`",
            in_force.stream_name(stream),
            deleted.join(", ")
        );
    }
    check_copies_stay(status, in_force, next, stream)
}

/// Whether a monitor has missed a keeper for too long for that to be a passing outage. No other node can tell.
fn has_stopped(status: &Status, keeper: &String) -> bool {
    let is_long = |ago| Duration::from_millis(ago) >= STOPPED;
    status.nodes.iter().any(|node| node.name == *keeper && node.heard_ms_ago.is_none_or(is_long))
}

/// Refuses to delete running keepers while one that stays lacks batches past the retention time, and no other that stays
/// can supply them all.
pub fn check_copies_stay(
    status: &Status,
    in_force: &Topology,
    next: &Topology,
    stream: StreamId,
) -> Result<()> {
    let stays =
        |name: &String| in_force.node_named(name).is_some_and(|id| next.keeper_key(stream, id).is_some());
    let members = in_force.keepers_and_spares(stream).map(|keeper| in_force.node_name(keeper));
    let going = Vec::from_iter(members.filter(|name| !stays(name) && !has_stopped(status, name)));
    let mut copying =
        reports(&status.nodes, in_force, stream, Duration::MAX).into_iter().flat_map(|(_, log)| &log.copying);
    if let Some((keeper, _)) = copying.find(|(keeper, peers)| stays(keeper) && !peers.iter().any(stays)) {
        ensure!(
            going.is_empty(),
            "nothing was applied: {keeper} is still copying the older batches of stream {}, which could be lost with {}. \
             Apply again once it has them. To give them up, stop those that go for a minute, and go through a monitor",
            in_force.stream_name(stream),
            going.join(", ")
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;
    use serde_json::{Value, json};

    use super::*;

    /// Whether the spare "old" may be deleted if the source reports this, and a monitor last heard the spare so long ago.
    fn may_delete(copying: Value, heard_ms_ago: Option<u64>) -> bool {
        let in_force = Sample::new().stream("s", &["r"]).spare("old", &["r"]).mesh();
        let mut next = Topology::clone(&in_force);
        next.extensions.spares.clear();
        let source = json!({
            "name": "s", "role": "source", "heard_ms_ago": 0, "unheard": false, "counters": {}, "rates": {}, "streams": {},
            "log": { "era": 0, "seats": [], "runs": {}, "copying": copying },
        });
        let old = heard_ms_ago.map(|ago| json!({
            "name": "old", "role": "keeper", "heard_ms_ago": ago, "unheard": true, "counters": {}, "rates": {}, "streams": {},
        }));
        let status = json!({
            "node": "s", "version": 1, "named": [], "unverifiable": [], "bad_links": [], "entry_links": [],
            "nodes": Vec::from_iter(old.into_iter().chain([source])),
        });
        check_copies_stay(&serde_json::from_value(status).unwrap(), &in_force, &next, StreamId(0)).is_ok()
    }

    #[test]
    fn a_running_keeper_is_deleted_only_if_each_that_copies_has_a_supplier_that_stays() {
        assert!(may_delete(json!({}), None) && may_delete(json!({ "s-k1": ["s-k2", "old"] }), None));
        assert!(!may_delete(json!({ "s-k1": ["old"] }), None) && !may_delete(json!({ "s-k1": [] }), None));
    }

    #[test]
    fn a_dead_keeper_is_deleted_though_others_wait_for_its_batches() {
        assert_eq!([20_000, 60_000].map(|ago| may_delete(json!({ "s-k1": [] }), Some(ago))), [false, true]);
    }
}
