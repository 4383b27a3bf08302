//! Puts each node in one region: the topology's, or else one of a few equal parts of the mesh.

use std::{
    collections::{BTreeMap, HashMap, VecDeque, hash_map::Entry},
    sync::Arc,
};

use rankcast_topology::{Mesh, NodeId, Role};

/// A group whose name starts so is a region.
const PREFIX: &str = "region-";
/// Holds the nodes that the topology's regions leave out. No group can have this name.
const NO_REGION: &str = "no region";
/// Sixteen labels fit on the map of a small screen.
const MOST_HALVINGS: u32 = 4;
/// The map shows so many nodes one by one.
const SMALL: usize = 100;

pub struct Regions(BTreeMap<NodeId, Arc<str>>);

impl Regions {
    pub fn new(mesh: &Mesh) -> Self {
        let mut regions = Self::declared(mesh);
        if regions.0.is_empty() {
            regions.bisect(mesh, &mut Vec::from_iter(mesh.nodes.keys().copied()), MOST_HALVINGS);
        }
        regions
    }

    pub fn of(&self, node: NodeId) -> &str {
        self.0.get(&node).map_or(NO_REGION, |name| name)
    }

    /// Only receivers have groups, so any other node joins its nearest receiver.
    fn declared(mesh: &Mesh) -> Self {
        let mut regions = BTreeMap::<_, Arc<str>>::new();
        for (group, members) in &mesh.extensions.groups {
            let Some(name) = group.strip_prefix(PREFIX).filter(|name| !name.is_empty()) else { continue };
            for &member in members {
                regions.entry(member).or_insert_with(|| name.into());
            }
        }
        for (node, (start, _)) in nearest(mesh, regions.keys().copied().collect()) {
            if mesh.nodes[&node].role != Role::Receiver {
                regions.insert(node, regions[&start].clone());
            }
        }
        Self(regions)
    }

    fn bisect(&mut self, mesh: &Mesh, nodes: &mut [NodeId], halvings: u32) {
        if halvings > 0 && nodes.len() > SMALL {
            sort_lengthwise(mesh, nodes);
            let (near, far) = nodes.split_at_mut(nodes.len() / 2);
            self.bisect(mesh, near, halvings - 1);
            self.bisect(mesh, far, halvings - 1);
        } else if let Some(&hub) = nodes
            .iter()
            .max_by_key(|&&id| (mesh.nodes[&id].role == Role::Relay, mesh.neighbours(id).len(), id))
        {
            let name = Arc::<str>::from(format!("around {}", mesh.node_name(hub)));
            self.0.extend(nodes.iter().map(|&node| (node, name.clone())));
        }
    }
}

/// Orders nodes along their longer side, or without positions, between two that are many hops apart.
fn sort_lengthwise(mesh: &Mesh, nodes: &mut [NodeId]) {
    if mesh.nodes.values().all(|node| node.position.is_some()) {
        let along = |node: &NodeId, axis: usize| mesh.nodes[node].position.unwrap_or_default()[axis];
        let span = |axis| {
            let values = || nodes.iter().map(|node| along(node, axis));
            values().fold(f32::MIN, f32::max) - values().fold(f32::MAX, f32::min)
        };
        let axis = usize::from(span(1) > span(0));
        nodes.sort_by(|a, b| along(a, axis).total_cmp(&along(b, axis)));
    } else {
        let hops_from = |start| {
            let found = nearest(mesh, [start].into());
            move |node: &NodeId| found.get(node).map_or(0, |&(_, hops)| hops)
        };
        let farthest = |start| nodes.iter().copied().max_by_key(hops_from(start)).unwrap_or(start);
        let pole = farthest(nodes[0]);
        let [near, far] = [pole, farthest(pole)].map(hops_from);
        nodes.sort_by_cached_key(|node| (near(node) - far(node), near(node)));
    }
}

/// For each node, the nearest of some starts, and the hops to it.
fn nearest(mesh: &Mesh, mut queue: VecDeque<NodeId>) -> HashMap<NodeId, (NodeId, i32)> {
    let mut found: HashMap<_, _> = queue.iter().map(|&start| (start, (start, 0))).collect();
    while let Some(node) = queue.pop_front() {
        let (start, hops) = found[&node];
        for far in mesh.neighbours(node) {
            if let Entry::Vacant(entry) = found.entry(far.node) {
                entry.insert((start, hops + 1));
                queue.push_back(far.node);
            }
        }
    }
    found
}
