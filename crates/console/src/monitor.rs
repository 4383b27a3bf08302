//! Where the console gets what it shows.

use rankcast_node::Handle;
use rankcast_topology::Mesh;
use rankcast_wire::{
    Lane,
    api::{Answer, Request, Ticket},
};
use tokio::sync::oneshot;

/// The node whose knowledge a console shows.
pub trait Monitor: Send + Sync + 'static {
    /// Its topology.
    fn mesh(&self) -> Mesh;

    /// What `rankcast status --json` would print, if the node answers.
    fn status(&self) -> impl Future<Output = Option<String>> + Send;

    /// The same for `rankcast why --json`, without waiting for fresh figures.
    fn why(&self, receiver: String) -> impl Future<Output = Option<String>> + Send;
}

impl Monitor for Handle {
    fn mesh(&self) -> Mesh {
        Handle::mesh(self)
    }

    async fn status(&self) -> Option<String> {
        ask(self, |ticket| Request::Status { ticket }).await
    }

    async fn why(&self, receiver: String) -> Option<String> {
        ask(self, |ticket| Request::Why { ticket, receiver }).await
    }
}

async fn ask(node: &Handle, request: impl FnOnce(Ticket) -> Request) -> Option<String> {
    let (sender, answer) = oneshot::channel();
    node.request(Lane::Mesh, request, |answer| drop(sender.send(answer))).ok()?;
    match answer.await {
        Ok(Answer::Status(json)) => Some(json),
        _ => None,
    }
}
