//! The receivers that a call's names stand for.

use std::sync::Arc;

use rankcast_node::Handle;
use rankcast_topology::{Directory, Hash, Mesh, NodeId, StreamId};
use rankcast_wire::Addressees;

pub fn is_all(name: &str) -> bool {
    name.trim().eq_ignore_ascii_case("all")
}

/// One call's directory, which follows the topology.
#[derive(Default)]
pub struct Names(Option<((Hash, StreamId), Directory)>);

impl Names {
    /// The addressees of an offer. Groups are looked up now, so no later topology changes whom a batch was for.
    pub fn addressees(
        &mut self,
        node: &Handle,
        stream: StreamId,
        names: &[String],
    ) -> Result<Addressees, String> {
        if names.iter().all(|name| is_all(name)) {
            return Ok(Addressees::EVERYONE);
        }
        Addressees::only(self.resolve(&node.mesh(), stream, names)?.iter().copied()).ok_or_else(|| {
            "its addressees are too many and too scattered to list; address them in several batches".into()
        })
    }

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
