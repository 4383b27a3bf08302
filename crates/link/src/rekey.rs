//! Carries a session over to a node's next key.
//!
//! The node signs the session's channel binding (RFC 9266) with that key. Only the session's two ends know the binding,
//! so whoever holds just the former key can reuse no such proof in a session of its own.

use bytes::Bytes;
use rankcast_topology::{PublicKey, SecretKey, Signable, Signature, Unverified};
use rankcast_wire::{Lane, Topic, decode, encode};
use serde::{Deserialize, Serialize};

/// Proofs travel among the mesh lane's messages, none of which begins like this.
pub(crate) const CHANNEL: (Lane, Topic) = (Lane::Mesh, Topic::Gossip);
const PREFIX: &[u8] = b"\x7frankcast key";

/// Tells a session from every other.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Binding(pub [u8; 32]);

impl Signable for Binding {
    const CONTEXT: &'static str = "rankcast session 1";
}

/// The keys that a neighbour has proved in one session.
pub(crate) struct Proofs {
    binding: Binding,
    /// The key of the handshake.
    pub first: PublicKey,
    next: Option<PublicKey>,
    /// It is checked only when a topology names a key, so a flood of them costs nothing.
    unchecked: Option<Signature>,
}

impl Proofs {
    pub fn new(binding: Binding, first: PublicKey) -> Self {
        Self { binding, first, next: None, unchecked: None }
    }

    /// The message that shows this end to hold a key.
    pub fn make(&self, key: &SecretKey) -> Bytes {
        [PREFIX, &encode(&Unverified::sign(self.binding, key).signed().signature())].concat().into()
    }

    /// Takes a message, if it is a proof.
    pub fn take(&mut self, message: &[u8]) -> bool {
        message.strip_prefix(PREFIX).map(|signature| self.unchecked = decode(signature)).is_some()
    }

    pub fn cover(&mut self, key: PublicKey) -> bool {
        if self.unchecked.take().is_some_and(|it| Unverified::new(self.binding, it).is_signed_by(key)) {
            self.next = Some(key);
        }
        self.next == Some(key)
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_proof_holds_only_whole_for_its_own_key_and_in_its_own_session() {
        let [old, new] = ["old", "new"].map(Sample::key);
        let session = |id| Proofs::new(Binding([id; 32]), old.public());
        let covers = |message: &[u8]| {
            let mut proofs = session(1);
            proofs.take(message) && proofs.cover(new.public())
        };
        let proof = session(1).make(&new);
        assert!(covers(&proof) && !covers(&session(2).make(&new)) && !covers(&session(1).make(&old)));
        assert!((0..proof.len()).all(|len| !covers(&proof[..len])));
    }
}
