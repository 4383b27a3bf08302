//! Each stream's writer, keepers, rate and receivers.

use std::{cmp::Reverse, collections::BTreeMap};

use rankcast_topology::{Role, StreamId};
use serde::Serialize;

use super::{
    Excerpt, Snapshot,
    snapshot::{Health, Node},
};

/// The names that fit in a table's cell.
const CELL: usize = 2;

#[derive(Serialize)]
pub struct Stream<'a> {
    name: &'a str,
    writer: Option<&'a str>,
    sources: Vec<Member<'a>>,
    /// Summed over the sources, since each last started.
    takeovers: u64,
    keepers: Vec<Member<'a>>,
    spares: Vec<Member<'a>>,
    rate: f32,
    /// How many of its receivers are in each state.
    receivers: BTreeMap<Health, usize>,
    /// Those in reach that are not live, the furthest behind first.
    behind: Excerpt<&'a str>,
}

#[derive(Serialize)]
struct Member<'a> {
    name: &'a str,
    state: Health,
}

impl<'a> Stream<'a> {
    pub fn new(snapshot: &'a Snapshot, id: StreamId) -> Self {
        let Snapshot { mesh, status, .. } = snapshot;
        let stream = &mesh.streams[&id];
        let name = stream.name.as_str();
        let members = |nodes: &[Node<'a>]| {
            nodes.iter().map(|node| Member { name: node.name(), state: node.health_in(name) }).collect()
        };
        let writer = status.writers.get(name).and_then(Option::as_deref);
        let sources = Vec::from_iter(stream.sources.iter().filter_map(|&source| snapshot.node(source)));

        // The writer may have seated a spare in place of a listed keeper.
        let seats = writer.and_then(|writer| snapshot.named(writer)?.status.log.as_ref()?.seats.last());
        let votes = |node: &Node| {
            seats.map_or(stream.keepers.contains(&node.id), |it| it.runs.contains_key(&node.name))
        };
        let (keepers, spares): (Vec<_>, Vec<_>) =
            mesh.keepers_and_spares(id).filter_map(|keeper| snapshot.node(keeper)).partition(votes);

        let (mut receivers, mut behind) = (BTreeMap::new(), Vec::new());
        for node in snapshot.with_role(Role::Receiver).filter(|node| mesh.carries(node.id, id)) {
            let health = node.health_in(name);
            *receivers.entry(health).or_default() += 1;
            behind.extend((health != Health::Live && !node.is_out).then_some(node));
        }
        behind.sort_by_cached_key(|node| Reverse(node.streams.get(name).map(|standing| standing.lag)));
        Self {
            name,
            writer,
            takeovers: sources.iter().map(|source| source.total("takeovers")).fold(0, u64::saturating_add),
            rate: sources.iter().map(|source| source.rate("acknowledged")).sum(),
            sources: members(&sources),
            keepers: members(&keepers),
            spares: members(&spares),
            receivers,
            behind: Excerpt::new(behind.into_iter().map(Node::name), CELL),
        }
    }
}
