//! The receivers that a call's names stand for.

use std::{collections::BTreeMap, sync::Arc};

use prost::bytes::Bytes;
use rankcast_topology::{Badge, Directory, Hash, Mesh, NodeId, StreamId};
use rankcast_wire::{decode, encode};

/// One call's directory, which follows the topology.
#[derive(Default)]
pub struct Names(Option<((Hash, StreamId), Directory)>);

impl Names {
    pub fn resolve(
        &mut self,
        mesh: &Mesh,
        stream: StreamId,
        names: &[String],
    ) -> Result<Arc<[NodeId]>, String> {
        let key = (mesh.hash(), stream);
        self.0.take_if(|(made_for, _)| *made_for != key);
        self.0.get_or_insert_with(|| (key, Directory::new(mesh, stream))).1.resolve(names)
    }
}

/// Tells the receivers of one version from those that take their names later.
#[derive(Clone, Copy)]
pub struct Roster {
    version: u64,
    /// A receiver that is added or renamed gets a higher id.
    last: NodeId,
}

impl Roster {
    pub fn of(mesh: &Mesh) -> Self {
        let last = mesh.nodes.keys().copied().rfind(|&id| mesh.badge(id).is_some());
        Self { version: mesh.version, last: last.unwrap_or(NodeId(0)) }
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode(bytes).map(|(version, last)| Self { version, last })
    }

    pub fn to_bytes(self) -> Bytes {
        encode(&(self.version, self.last))
    }

    /// Fails if another receiver's machine has since taken the name of one of these.
    pub fn check(self, mesh: &Mesh, receivers: &[NodeId]) -> Result<(), String> {
        let receivers = if mesh.version > self.version { receivers } else { &[] };
        receivers.iter().find(|&&id| mesh.replaced_in(id) > self.version).map_or(Ok(()), |&id| {
            let name = mesh.node_name(id);
            Err(format!(
                "another receiver has taken the name of {name}, so it is unknown whether that had the batch"
            ))
        })
    }
}

/// What the receivers that had these names and badges are called now. Below format 6 a new key brings a new badge.
pub fn present_names(
    mesh: &Mesh,
    names: &[String],
    badges: &[u64],
    roster: Roster,
) -> Result<Vec<String>, String> {
    if names.len() != badges.len() {
        return Err("give one badge for each receiver".into());
    }
    let by_badge = std::cell::LazyCell::new(|| {
        BTreeMap::from_iter(mesh.nodes.keys().filter_map(|&id| Some((mesh.badge(id)?, id))))
    });
    let find = |(name, badge): (&String, &u64)| {
        let (named, badge) = (mesh.node_named(name), Badge(badge.to_le_bytes()));
        let unchanged = named.filter(|&id| mesh.badge(id) == Some(badge));
        let id =
            unchanged.or_else(|| by_badge.get(&badge).copied()).or(named.filter(|&id| id <= roster.last));
        id.map(|id| mesh.node_name(id))
            .ok_or_else(|| format!("{name} has left the topology without confirming the batch"))
    };
    names.iter().zip(badges).map(find).collect()
}
