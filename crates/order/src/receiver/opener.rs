//! Decrypts sealed batches for a receiver's subscriptions.

use std::collections::BTreeMap;

use rankcast_topology::{Mesh, PublicKey, SecretKey, StreamId, StreamKeys};
use rankcast_wire::{Batch, Seq};

#[derive(Default)]
pub(super) struct Opener {
    /// Every key that the node has had since it started. Each side of a fork may list another.
    own: BTreeMap<PublicKey, SecretKey>,
    pub keys: StreamKeys,
    /// What it has opened in this round, so that subscriptions which keep pace share the work and the memory.
    opened: BTreeMap<Seq, Batch>,
    /// Whether it lacked a key in this round.
    pub lacks_key: bool,
}

impl Opener {
    pub fn hold<'a>(&mut self, own: impl IntoIterator<Item = &'a SecretKey>) {
        self.own.extend(own.into_iter().map(|key| (key.public(), key.clone())));
    }

    pub fn unwrap_keys(&mut self, mesh: &Mesh, stream: StreamId) {
        self.keys.payloads =
            self.own.values().flat_map(|own| mesh.stream_keys(stream, own).payloads).collect();
    }

    pub fn begin_round(&mut self) {
        self.opened.clear();
        self.lacks_key = false;
    }

    /// The batch as it was published. A key that is lacking comes with a later topology.
    pub fn open(&mut self, batch: Batch) -> Option<Batch> {
        if batch.info().seal.is_none() {
            return Some(batch);
        }
        self.opened.get(&batch.seq()).cloned().or_else(|| {
            let opened = batch.opened(&self.keys);
            self.lacks_key |= opened.is_none();
            opened.inspect(|batch| _ = self.opened.insert(batch.seq(), batch.clone()))
        })
    }
}
