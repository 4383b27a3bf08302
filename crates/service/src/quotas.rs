//! Bounds what all of one client's connections and calls make a node hold.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
};

use rankcast_node::Handle;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::{access::Identity, connection::lock};

/// A client may have so many calls that publish or subscribe, and as many more for each of the node's streams as that has
/// subscriptions.
const CALLS: usize = 768;
const CALLS_A_STREAM: usize = 256;
/// A library makes up to so many connections, and gRPC calls of any kind, for each of those.
const FOR_A_CALL: usize = 4;
/// For requests that have been decoded and not yet passed on, and as much for those being read. That is four times what a
/// source lets wait, and more than any one request can come to.
const HELD_BYTES: usize = 128 << 20;

/// It has an entry for each client that has called, all of whom the node's grants list.
#[derive(Default)]
pub struct Quotas(Mutex<HashMap<String, Client>>);

#[derive(Default)]
struct Client {
    streaming: Quota,
    grpc: Quota,
    /// By their addresses. Those that have closed are swept out when it is full.
    connections: HashMap<usize, Weak<()>>,
}

/// One client's. Each of its calls has a clone.
#[derive(Clone)]
pub struct Quota {
    calls: Arc<()>,
    bytes: Arc<Semaphore>,
}

impl Quotas {
    /// Counts a call that publishes or subscribes, for as long as the result is kept.
    pub fn open(&self, node: &Handle, client: &Identity) -> Result<Quota, Status> {
        let most = most_calls(node);
        lock(&self.0).entry(client.to_string()).or_default().streaming.open(client, most)
    }

    /// Counts a gRPC call of any kind, for as long as the result is kept.
    pub fn open_grpc(&self, node: &Handle, client: &Identity) -> Result<Quota, Status> {
        let most = FOR_A_CALL * most_calls(node);
        lock(&self.0).entry(client.to_string()).or_default().grpc.open(client, most)
    }

    /// Counts a connection while it is `present`, unless it has been counted. A quarter of the node's descriptors are left.
    pub fn connect(&self, node: &Handle, client: &Identity, present: &Weak<()>) -> Result<(), Status> {
        let (mut clients, address) = (lock(&self.0), present.as_ptr().addr());
        let connections = &mut clients.entry(client.to_string()).or_default().connections;
        if connections.contains_key(&address) {
            return Ok(());
        }
        let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let most = (FOR_A_CALL * most_calls(node)).min(descriptors / 4 * 3);
        if connections.len() >= most {
            connections.retain(|_, it| it.strong_count() > 0);
        }
        if connections.len() >= most {
            return Err(Status::unavailable(format!(
                "{client} has {most} connections here: close one first"
            )));
        }
        connections.insert(address, present.clone());
        Ok(())
    }
}

fn most_calls(node: &Handle) -> usize {
    let mesh = node.mesh();
    CALLS + CALLS_A_STREAM * mesh.streams.keys().filter(|&&it| mesh.carries(node.node(), it)).count()
}

impl Default for Quota {
    fn default() -> Self {
        Self { calls: Arc::default(), bytes: Semaphore::new(HELD_BYTES).into() }
    }
}

impl Quota {
    fn open(&self, client: &Identity, most: usize) -> Result<Self, Status> {
        if Arc::strong_count(&self.calls) > most {
            return Err(Status::unavailable(format!("{client} has {most} calls open here: end one first")));
        }
        Ok(self.clone())
    }

    /// Counts bytes for as long as the result is kept.
    pub fn hold(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Status> {
        let full = |_| {
            Status::unavailable("too many of this client's requests wait here: read their outcomes first")
        };
        Arc::clone(&self.bytes).try_acquire_many_owned(bytes.min(HELD_BYTES) as u32).map_err(full)
    }
}
