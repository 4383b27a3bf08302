//! The receiver at which consumers took their batches. They passed over what was not addressed to it, so their receipts
//! hold for no other receiver that gets this folder.

use rankcast_topology::{Badge, Mesh, NodeId};
use serde::{Deserialize, Serialize};

/// A receiver, as its topology knew it when it started.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Host {
    id: NodeId,
    badge: Option<Badge>,
    replaced_in: u64,
}

impl Host {
    pub fn new(mesh: &Mesh, id: NodeId) -> Self {
        Self { id, badge: mesh.badge(id), replaced_in: mesh.replaced_in(id) }
    }

    /// A new key keeps the id, and a new name keeps the badge. A file of release 0.5.0 names no `earlier` receiver.
    pub fn is_same_as(self, earlier: Option<Self>) -> bool {
        let earlier = earlier.unwrap_or(Self { replaced_in: 0, ..self });
        (self.id == earlier.id || self.badge == earlier.badge) && self.replaced_in <= earlier.replaced_in
    }
}
