//! What a stream's sources and keepers report of its log, and which changes that log can bear.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use rankcast_protocol::status::{Log, NodeStatus, Seats, State};
use rankcast_topology::{Format, Role, StreamId, Topology, majority_of};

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
    nodes: &[NodeStatus],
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
    check_copies_stay(nodes, in_force, next, stream)
}

/// Refuses to delete keepers while all that stay still copy batches past the retention time.
pub fn check_copies_stay(
    nodes: &[NodeStatus],
    in_force: &Topology,
    next: &Topology,
    stream: StreamId,
) -> Result<()> {
    let stays = |keeper| next.keeper_key(stream, keeper).is_some();
    let heard = reports(nodes, in_force, stream, Duration::MAX);
    let of_role = |role| heard.iter().filter(move |(node, _)| node.role == role);
    let staying = Vec::from_iter(
        of_role(Role::Keeper)
            .filter(|(node, _)| in_force.node_named(&node.name).is_some_and(stays) && is_live(node)),
    );
    let all_copy = match staying.is_empty() {
        true => of_role(Role::Source).any(|(_, log)| log.copying),
        false => staying.iter().all(|(_, log)| log.copying),
    };
    ensure!(
        !all_copy || in_force.keepers_and_spares(stream).all(stays),
        "nothing was applied: the keepers of stream {} that stay are still copying its older batches, which would be lost \
         with those that go. Apply again once they have them",
        in_force.stream_name(stream)
    );
    Ok(())
}
