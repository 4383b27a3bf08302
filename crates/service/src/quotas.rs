//! Bounds what all of one client's streaming calls make a node hold.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use rankcast_node::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::{access::Identity, connection::lock};

/// A client may have so many calls, and as many more for each of the node's streams as that has subscriptions.
const CALLS: usize = 768;
const CALLS_A_STREAM: usize = 256;
/// For requests that have been decoded, and not yet passed on. That is four times what a source lets wait, and more than
/// any one request can come to.
const HELD_BYTES: usize = 128 << 20;

/// It has an entry for each client that has called, all of whom the node's grants list.
#[derive(Default)]
pub struct Quotas(Mutex<HashMap<String, Quota>>);

/// One client's. Each of its calls has a clone.
#[derive(Clone)]
pub struct Quota {
    calls: Arc<()>,
    bytes: Arc<Semaphore>,
}

impl Quotas {
    /// Counts a call for as long as the result is kept.
    pub fn open(&self, node: &Handle, client: &Identity) -> Result<Quota, Status> {
        let mesh = node.mesh();
        let most =
            CALLS + CALLS_A_STREAM * mesh.streams.keys().filter(|&&it| mesh.carries(node.node(), it)).count();
        let new = || Quota { calls: Arc::default(), bytes: Semaphore::new(HELD_BYTES).into() };
        let mut quotas = lock(&self.0);
        let quota = quotas.entry(client.to_string()).or_insert_with(new);
        if Arc::strong_count(&quota.calls) > most {
            return Err(Status::unavailable(format!("{client} has {most} calls open here: end one first")));
        }
        Ok(quota.clone())
    }
}

impl Quota {
    /// Counts bytes for as long as the result is kept.
    pub fn hold(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Status> {
        let full = |_| {
            Status::unavailable("too many of this client's requests wait here: read their outcomes first")
        };
        Arc::clone(&self.bytes).try_acquire_many_owned(bytes.min(HELD_BYTES) as u32).map_err(full)
    }
}
