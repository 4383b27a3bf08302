//! Who a state machine is.

use rankcast_topology::{Buffer, Mesh, NodeId, SecretKey, StreamId};

/// A node's place in the mesh.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The node.
    pub node: NodeId,
    /// Its key.
    pub key: SecretKey,
    /// The keys in its folder, such as the one before its last rotation.
    pub held_keys: Vec<SecretKey>,
    /// The most bytes that its machine can spare for its store, and for each of its queues.
    pub room: usize,
    /// The newest topology that it holds.
    pub mesh: Mesh,
    /// Secret, and new at each start. All of the node's randomness comes from it, but for [`crate::Entropy`].
    pub entropy: [u8; 32],
}

impl Identity {
    /// The most bytes of a stream that the node's declared memory lets it hold in a buffer.
    pub fn allowance(&self, stream: StreamId, buffer: Buffer) -> usize {
        self.mesh.stream_allowance(self.node, stream, buffer)
    }

    /// A secret seed for one purpose.
    pub fn seed(&self, purpose: &str) -> [u8; 32] {
        blake3::keyed_hash(&self.entropy, purpose.as_bytes()).into()
    }
}
