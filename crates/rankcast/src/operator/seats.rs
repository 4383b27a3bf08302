//! What a stream's sources and keepers report of its log, and which changes that log can bear.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use rankcast_protocol::status::{Log, NodeStatus, Seats, State, Status};
use rankcast_topology::{Role, StreamId, Topology, majority_of};

use super::apply::RECENT;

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

pub fn hears(log: &Log, keeper: &String) -> bool {
    log.runs.contains_key(keeper) || log.read_only.contains(keeper)
}

pub fn is_live(node: &NodeStatus) -> bool {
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
    // A keeper that reports no seats holds no log.
    let is_heard = |name: &String| {
        reports(nodes, in_force, stream, Duration::MAX).iter().any(|(_, log)| log.runs.contains_key(name))
    };
    let members = in_force.keepers_and_spares(stream).map(|keeper| in_force.node_name(keeper));
    let unknown = Vec::from_iter(members.filter(|name| !keeps(next, name) && !is_heard(name)));
    ensure!(
        reported.is_some() || unknown.is_empty(),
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

/// Refuses a new order that names a keeper's earlier run. It would end the log's era, and open none.
pub fn check_order_can_open(
    status: &Status,
    in_force: &Topology,
    next: &Topology,
    stream: StreamId,
) -> Result<()> {
    let reports = reports(&status.nodes, in_force, stream, RECENT);
    let reached = reports.iter().map(|(_, log)| log.era).fold(in_force.streams[&stream].era, u16::max);
    let order = next.streams.get(&stream).filter(|it| it.era > reached).and_then(|_| next.order(stream));
    for (&keeper, &named) in order.iter().flat_map(|order| &order.seats) {
        let name = in_force.node_name(keeper);
        let now = reports.iter().find_map(|(_, log)| log.runs.get(&name));
        ensure!(
            named.zip(now).is_none_or(|(named, &now)| named == now),
            "nothing was applied: {name} has restarted since the order for stream {0} was made, so that would halt it. Run \
             `rankcast log restart {0}` again, or go back to the version in force if the log needs no restart",
            in_force.stream_name(stream)
        );
    }
    Ok(())
}

/// Whether a monitor has missed a keeper for too long for that to be a passing outage. No other node can tell.
fn has_stopped(status: &Status, keeper: &String) -> bool {
    let silence = |node: &NodeStatus| node.heard_ms_ago.or(status.uptime_ms).map(Duration::from_millis);
    status.nodes.iter().any(|node| node.name == *keeper && silence(node) >= Some(STOPPED))
}

/// Refuses to delete running keepers while one that stays lacks batches past the retention time, and no other that stays
/// can supply them all. It also refuses while it cannot tell.
pub fn check_copies_stay(
    status: &Status,
    in_force: &Topology,
    next: &Topology,
    stream: StreamId,
) -> Result<()> {
    let stays =
        |name: &String| in_force.node_named(name).is_some_and(|id| next.keeper_key(stream, id).is_some());
    let reports = reports(&status.nodes, in_force, stream, Duration::MAX);
    let is_heard = |name: &String| reports.iter().any(|(_, log)| hears(log, name));
    let members = || in_force.keepers_and_spares(stream).map(|keeper| in_force.node_name(keeper));
    let going = Vec::from_iter(
        members().filter(|name| !stays(name) && (is_heard(name) || !has_stopped(status, name))),
    );
    let copying = || reports.iter().flat_map(|(_, log)| &log.copying);
    // A keeper's word on copying comes from itself, or by way of a source.
    let has_spoken = |name: &String| {
        reports
            .iter()
            .any(|(node, log)| node.name == *name || (node.role == Role::Source && hears(log, name)))
    };
    let has_copied =
        |name: &String| stays(name) && has_spoken(name) && copying().all(|(keeper, _)| keeper != name);
    if let Some((keeper, _)) =
        copying().find(|(keeper, peers)| stays(keeper) && !peers.iter().any(has_copied))
    {
        ensure!(
            going.is_empty(),
            "nothing was applied: {keeper} is still copying the older batches of stream {}, which could be lost with {}. \
             Apply again once it has them. To give them up, stop those that go for a minute, and go through a monitor",
            in_force.stream_name(stream),
            going.join(", ")
        );
    }
    let is_whole = |name: &String| {
        let is_seated = |(_, log): &(_, &Log)| log.seats.iter().any(|seats| seats.runs.contains_key(name));
        has_copied(name) && reports.iter().any(is_seated)
    };
    if let Some(keeper) = members().find(|name| stays(name) && is_heard(name) && !has_spoken(name)) {
        ensure!(
            going.is_empty() || members().any(|name| is_whole(&name)),
            "nothing was applied: this node cannot tell whether {keeper} has copied the older batches of stream {}, which \
             could be lost with {}. Go through a monitor, or one of the stream's sources",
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

    fn word(name: &str, role: &str, heard_ms_ago: Option<u64>, log: Value) -> Value {
        json!({
            "name": name, "role": role, "heard_ms_ago": heard_ms_ago, "unheard": heard_ms_ago != Some(0), "counters": {},
            "rates": {}, "streams": {}, "log": log,
        })
    }

    /// Whether the spare "old" may be deleted through a node that has these words, and has run for so long.
    fn may_delete_with(nodes: Vec<Value>, uptime_ms: Option<u64>) -> bool {
        let in_force = Sample::new().stream("s", &["r"]).spare("old", &["r"]).mesh();
        let mut next = Topology::clone(&in_force);
        next.extensions.spares.clear();
        let status = json!({
            "node": "s", "version": 1, "named": [], "unverifiable": [], "bad_links": [], "entry_links": [], "nodes": nodes,
            "uptime_ms": uptime_ms,
        });
        check_copies_stay(&serde_json::from_value(status).unwrap(), &in_force, &next, StreamId(0)).is_ok()
    }

    fn source(runs: Value, copying: Value) -> Value {
        word("s", "source", Some(0), json!({ "era": 0, "seats": [], "runs": runs, "copying": copying }))
    }

    /// The same, if the source reports this, and a monitor last heard the spare so long ago.
    fn may_delete(copying: Value, heard_ms_ago: Option<u64>) -> bool {
        let old = heard_ms_ago.map(|ago| word("old", "keeper", Some(ago), Value::Null));
        may_delete_with(
            old.into_iter().chain([source(json!({ "s-k1": 1, "s-k2": 1 }), copying)]).collect(),
            None,
        )
    }

    #[test]
    fn a_keeper_that_a_monitor_has_never_heard_has_stopped_only_after_a_minute_in_which_no_source_hears_it() {
        let may_delete = |uptime_ms, runs| {
            let nodes = vec![word("old", "keeper", None, Value::Null), source(runs, json!({ "s-k1": [] }))];
            may_delete_with(nodes, uptime_ms)
        };
        assert_eq!(
            [None, Some(2000), Some(60_000)].map(|up| may_delete(up, json!({}))),
            [false, false, true]
        );
        assert!(!may_delete(Some(60_000), json!({ "old": 1 })));
    }

    #[test]
    fn a_running_keeper_is_deleted_through_a_keeper_only_if_that_stays_and_has_all() {
        let runs = json!({ "s-k1": 1, "s-k2": 1, "s-k3": 1 });
        let log = json!({ "era": 0, "seats": [{ "need": 2, "runs": runs }], "runs": runs });
        let may_delete = |via| may_delete_with(vec![word(via, "keeper", Some(0), log.clone())], None);
        assert_eq!(["old", "s-k1"].map(may_delete), [false, true]);
    }

    #[test]
    fn a_running_keeper_is_deleted_only_if_each_that_copies_has_a_supplier_that_stays() {
        assert!(may_delete(json!({}), None) && may_delete(json!({ "s-k1": ["s-k2", "old"] }), None));
        assert!(!may_delete(json!({ "s-k1": ["old"] }), None) && !may_delete(json!({ "s-k1": [] }), None));
        assert!(!may_delete(json!({ "s-k1": ["s-k2"], "s-k2": ["s-k1"] }), None));
        assert!(!may_delete(json!({ "s-k1": ["s-k3"] }), None));
    }

    #[test]
    fn a_dead_keeper_is_deleted_though_others_wait_for_its_batches() {
        assert_eq!([20_000, 60_000].map(|ago| may_delete(json!({ "s-k1": [] }), Some(ago))), [false, true]);
    }
}
