//! The topology, which the page loads once for each version.

use rankcast_topology::{NodeId, Role};
use serde::Serialize;

use super::Snapshot;

#[derive(Serialize)]
pub struct Map<'a> {
    version: u64,
    nodes: Vec<MapNode<'a>>,
    links: Vec<MapLink<'a>>,
}

#[derive(Serialize)]
struct MapNode<'a> {
    id: NodeId,
    name: &'a str,
    role: Role,
    position: Option<[f32; 2]>,
    region: &'a str,
}

#[derive(Serialize)]
struct MapLink<'a> {
    name: &'a str,
    ends: [String; 2],
}

impl<'a> Map<'a> {
    pub fn new(Snapshot { mesh, regions, .. }: &'a Snapshot) -> Self {
        let nodes = mesh.nodes.iter().map(|(&id, node)| MapNode {
            id,
            name: &node.name,
            role: node.role,
            position: node.position,
            region: regions.of(id),
        });
        let links = mesh.links.values().map(|link| MapLink {
            name: &link.name,
            ends: link.ends.each_ref().map(|end| mesh.node_name(end.node)),
        });
        Self { version: mesh.version, nodes: nodes.collect(), links: links.collect() }
    }
}
