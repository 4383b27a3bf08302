//! Groups the nodes that are out of reach, and the dead links round them, by what may have failed together.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashSet},
};

use rankcast_protocol::status::{BadLink, unheard_after};
use rankcast_topology::{NodeId, Role};
use rankcast_wire::LinkFault;
use serde::Serialize;

use super::{Excerpt, PANEL, Snapshot, snapshot::Node};

/// The last words of nodes that fail at once lie up to a period apart, which is 18 s with 9,000 substations.
const TOGETHER_MS: u64 = 20_000;
/// What fits in one line, so that several outages are in view at once.
const NAMES: usize = 3;

/// Tells outages apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Scope {
    /// Nodes that are linked to each other, and their [`fringe`]. `first` is not a receiver.
    Area { first: NodeId },
    /// All other substations. No link joins two of them, so each would otherwise be an outage of its own.
    Substations,
    /// Substations that nobody has ever heard.
    Unstarted,
}

#[derive(Default)]
pub struct Outages(BTreeMap<NodeId, Scope>);

impl Outages {
    pub fn find(snapshot: &Snapshot) -> Self {
        let reached = reached(snapshot);
        let out = Vec::from_iter(snapshot.nodes().filter(|node| node.unheard || !reached.contains(&node.id)));
        let alone =
            |node: &Node| (node.id, if node.unstarted { Scope::Unstarted } else { Scope::Substations });
        let mut scopes = BTreeMap::from_iter(out.iter().map(alone));
        let joins = |node: &&Node| node.role != Role::Receiver || !node.unstarted;
        let mut left = BTreeSet::from_iter(out.iter().filter(joins).map(|node| node.id));
        for first in out.iter().filter(|node| node.role != Role::Receiver) {
            let mut stack = vec![first.id];
            while let Some(node) = stack.pop() {
                if left.remove(&node) {
                    scopes.insert(node, Scope::Area { first: first.id });
                    stack.extend(snapshot.mesh.neighbours(node).iter().map(|far| far.node));
                }
            }
        }
        scopes.extend(fringe(snapshot, &scopes));
        Self(scopes)
    }

    pub fn of(&self, node: NodeId) -> Option<Scope> {
        self.0.get(&node).copied()
    }
}

/// A blackout also takes substations whose own relays lie just outside it. So one joins an area that has taken a
/// relay, if they share a neighbour and fell silent together.
fn fringe(snapshot: &Snapshot, scopes: &BTreeMap<NodeId, Scope>) -> Vec<(NodeId, Scope)> {
    let out = || scopes.iter().filter_map(|(&id, &scope)| Some((snapshot.node(id)?, scope)));
    let areas = BTreeSet::from_iter(out().filter(|(node, _)| node.role == Role::Relay).map(|(_, area)| area));
    let mut borders = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (node, area) in out().filter(|(_, scope)| areas.contains(scope)) {
        let Some(ago) = node.heard_ms_ago else { continue };
        for far in snapshot.mesh.neighbours(node.id) {
            let latest = borders.entry(far.node).or_default().entry(area).or_insert(ago);
            *latest = ago.min(*latest);
        }
    }
    let joined = |(node, _): (Node, _)| {
        let own = node.heard_ms_ago?;
        let mut near =
            snapshot.mesh.neighbours(node.id).iter().filter_map(|far| borders.get(&far.node)).flatten();
        near.find(|&(_, &ago)| own.abs_diff(ago) < TOGETHER_MS).map(|(&area, _)| (node.id, area))
    };
    out().filter(|&(_, scope)| scope == Scope::Substations).filter_map(joined).collect()
}

/// The nodes whose words can reach the monitor, as far as link reports tell.
fn reached(snapshot: &Snapshot) -> HashSet<NodeId> {
    let Snapshot { mesh, status, .. } = snapshot;
    let down = status.bad_links.iter().filter(|bad| bad.kind == LinkFault::Down);
    let down: HashSet<_> = down.map(|bad| (&bad.link, &bad.ends[1])).collect();
    // A mended link stays `down` for a while, so the reports count only once a node's word is half a period late.
    let is_fresh = |node: &Node| {
        let overdue = (unheard_after(mesh, node.id) * 3 / 8).as_millis();
        node.name == status.node || node.heard_ms_ago.is_some_and(|ago| u128::from(ago) < overdue)
    };
    let mut stack = Vec::from_iter(snapshot.nodes().filter(is_fresh).map(|node| node.id));
    let mut reached = HashSet::from_iter(stack.iter().copied());
    while let Some(id) = stack.pop() {
        let near = &mesh.nodes[&id];
        if near.role == Role::Relay || near.name == status.node {
            for far in mesh.neighbours(id) {
                if !down.contains(&(&mesh.links[&far.link].name, &near.name)) && reached.insert(far.node) {
                    stack.push(far.node);
                }
            }
        }
    }
    reached
}

/// The outage that explains a report. None explains damage or lies.
pub fn explaining(snapshot: &Snapshot, bad: &BadLink) -> Option<Scope> {
    let scope = bad.ends.iter().find_map(|end| snapshot.outages.of(snapshot.named(end)?.id));
    scope.filter(|_| matches!(bad.kind, LinkFault::Down | LinkFault::Overloaded | LinkFault::Withholding))
}

#[derive(Serialize)]
pub struct Outage<'a> {
    #[serde(flatten)]
    scope: Scope,
    roles: BTreeMap<Role, usize>,
    /// Substations come last.
    nodes: Excerpt<&'a str>,
    /// For the map.
    ids: Vec<NodeId>,
    /// The worst hit comes first.
    regions: Excerpt<&'a str>,
    links: usize,
    /// When any of its nodes was last heard.
    heard_ms_ago: Option<u64>,
}

/// Those that have taken a source come first, and then the largest.
pub(super) fn list(snapshot: &Snapshot) -> Excerpt<Outage<'_>> {
    let mut parts = BTreeMap::<_, (Vec<Node>, BTreeSet<_>)>::new();
    for (&id, &scope) in &snapshot.outages.0 {
        parts.entry(scope).or_default().0.extend(snapshot.node(id));
    }
    for bad in &snapshot.status.bad_links {
        if let Some(scope) = explaining(snapshot, bad) {
            parts.entry(scope).or_default().1.insert(&bad.link);
        }
    }
    let mut parts = Vec::from_iter(parts);
    parts.sort_by_key(|(scope, (nodes, _))| {
        (*scope == Scope::Unstarted, nodes.iter().all(|node| node.role != Role::Source), Reverse(nodes.len()))
    });
    let outages =
        parts.into_iter().map(|(scope, (nodes, links))| describe(snapshot, scope, nodes, links.len()));
    Excerpt::new(outages, PANEL)
}

fn describe<'a>(snapshot: &'a Snapshot, scope: Scope, mut nodes: Vec<Node<'a>>, links: usize) -> Outage<'a> {
    nodes.sort_by_key(|node| node.role);
    let (mut roles, mut regions) = (BTreeMap::new(), BTreeMap::<_, usize>::new());
    for node in &nodes {
        *roles.entry(node.role).or_default() += 1;
        *regions.entry(snapshot.regions.of(node.id)).or_default() += 1;
    }
    let mut regions = Vec::from_iter(regions);
    regions.sort_by_key(|&(_, count)| Reverse(count));
    Outage {
        scope,
        roles,
        nodes: Excerpt::new(nodes.iter().map(|node| node.name()), NAMES),
        ids: nodes.iter().map(|node| node.id).collect(),
        regions: Excerpt::new(regions.into_iter().map(|(name, _)| name), NAMES),
        links,
        heard_ms_ago: nodes.iter().filter_map(|node| node.heard_ms_ago).min(),
    }
}
