//! The receivers that a call's names stand for.

use std::sync::Arc;

use rankcast_topology::{Directory, Hash, Mesh, NodeId, StreamId};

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
