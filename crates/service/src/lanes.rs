//! Asking a node's lanes from asynchronous code.

use rankcast_node::{Handle, Unavailable};
use rankcast_topology::{Role, StreamId};
use rankcast_wire::{
    Lane,
    api::{Answer, Request, Ticket},
};
use tokio::sync::oneshot;
use tonic::Status;

/// Passes a request on at once, so that requests keep their order. Its answer comes later.
pub fn submit(
    node: &Handle,
    lane: Lane,
    request: impl FnOnce(Ticket) -> Request,
) -> Result<oneshot::Receiver<Answer>, Unavailable> {
    let (reply, answer) = oneshot::channel();
    node.request(lane, request, move |answer| drop(reply.send(answer)))?;
    Ok(answer)
}

/// Passes a request on, and waits for its answer.
pub async fn ask(
    node: &Handle,
    lane: Lane,
    request: impl FnOnce(Ticket) -> Request,
) -> Result<Answer, Status> {
    let answer = submit(node, lane, request).map_err(|cause| Status::unavailable(cause.to_string()))?;
    answer.await.map_err(|_| Status::unavailable(Unavailable::Stopped.to_string()))
}

/// The error for any answer but the one that was asked for.
pub fn failure(answer: Answer) -> Status {
    match answer {
        Answer::Failed(reason) => Status::unavailable(reason),
        other => Status::internal(format!("the node answered {other:?}; report this as a bug")),
    }
}

/// The stream that the node is a source of, if it has this name or `name` is empty.
pub fn own_stream(node: &Handle, name: &str) -> Result<StreamId, Status> {
    let (mesh, id) = (node.mesh(), node.node());
    let is_source = mesh.nodes.get(&id).is_some_and(|node| node.role == Role::Source);
    let source = mesh.node_name(id);
    match mesh.streams.iter().find(|&(&stream, _)| is_source && mesh.carries(id, stream)) {
        Some((&stream, own)) if name.is_empty() || name.to_lowercase() == own.name.to_lowercase() => {
            Ok(stream)
        }
        Some((_, own)) => {
            Err(Status::failed_precondition(format!("{source} sends stream {}, not {name:?}", own.name)))
        }
        None => Err(Status::failed_precondition(format!("{source} is not a source; use one that is"))),
    }
}
