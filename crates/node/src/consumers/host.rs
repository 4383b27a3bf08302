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
    /// The id that it had before any new name, under which its answers are kept.
    first_id: Option<NodeId>,
}

impl Host {
    /// The folder was last the `earlier` receiver's.
    pub fn new(mesh: &Mesh, id: NodeId, earlier: Option<Self>) -> Self {
        let me = Self { id, badge: mesh.badge(id), replaced_in: mesh.replaced_in(id), first_id: None };
        Self { first_id: earlier.filter(|_| me.is_same_as(earlier)).map(Self::first_id), ..me }
    }

    pub fn first_id(self) -> NodeId {
        self.first_id.unwrap_or(self.id)
    }

    /// A new key keeps the id, and a new name keeps the badge. A file of release 0.5.0 names no `earlier` receiver.
    pub fn is_same_as(self, earlier: Option<Self>) -> bool {
        let earlier = earlier.unwrap_or(Self { replaced_in: 0, ..self });
        (self.id == earlier.id || self.badge == earlier.badge) && self.replaced_in <= earlier.replaced_in
    }
}
