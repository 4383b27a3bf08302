//! The page of one substation, or of any other node.

use rankcast_protocol::status::{BadLink, NodeStatus};
use serde::Serialize;

use super::{Snapshot, faults::trouble, snapshot::Health};

#[derive(Serialize)]
pub struct NodePage<'a> {
    #[serde(flatten)]
    status: &'a NodeStatus,
    state: Health,
    is_out: bool,
    trouble: Option<String>,
    delay_ms: Option<f32>,
    region: &'a str,
    site: Option<&'a str>,
    groups: Vec<&'a str>,
    /// The named relays whose errors reached it.
    affected_by: Vec<&'a str>,
    links: Vec<Link<'a>>,
}

#[derive(Serialize)]
struct Link<'a> {
    name: &'a str,
    far: &'a str,
    far_state: Option<Health>,
    faults: Vec<&'a BadLink>,
}

impl<'a> NodePage<'a> {
    pub fn new(snapshot: &'a Snapshot, name: &str) -> Option<Self> {
        let Snapshot { mesh, status, .. } = snapshot;
        let node = snapshot.node(mesh.node_named(name)?)?;
        let faults = Vec::from_iter(status.bad_links.iter().filter(|bad| bad.ends.contains(&node.name)));
        let mut links = Vec::from_iter(mesh.neighbours(node.id).iter().map(|far| {
            let name = &mesh.links[&far.link].name;
            Link {
                name,
                far: &mesh.nodes[&far.node].name,
                far_state: snapshot.node(far.node).map(|far| far.health()),
                faults: faults.iter().copied().filter(|bad| bad.link == *name).collect(),
            }
        }));
        links.sort_by_key(|link| link.faults.is_empty());
        let liars = status.named.iter().filter(|named| named.affected.contains(&node.name));
        Some(Self {
            status: node.status,
            state: node.health(),
            is_out: node.is_out,
            trouble: trouble(node, status.version),
            delay_ms: node.delay_ms(),
            region: snapshot.regions.of(node.id),
            site: mesh.nodes[&node.id].site.as_deref(),
            groups: mesh.groups_of(node.id).collect(),
            affected_by: liars.map(|named| named.relay.as_str()).collect(),
            links,
        })
    }
}
