//! `/metrics` for Prometheus, and `/health`.

mod page;

use std::{io, net::TcpListener, sync::Arc, time::Duration};

use axum::{
    Router, extract::State, http::StatusCode, middleware::map_response, response::Response, routing::get,
    serve::ListenerExt,
};
use rankcast_protocol::status::Status;
use rankcast_wire::{
    Lane,
    api::{Answer, Request},
};
use tokio::{sync::oneshot, time::timeout};

use crate::{
    Handle, PendingConnections, clock,
    shared::{Shared, lock},
};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// Worker 0 reports four times a second.
const STUCK: Duration = Duration::from_secs(2);

/// Readies a server, which runs on the thread that calls it until `stop`'s sender is dropped.
pub(crate) fn server(
    shared: Arc<Shared>,
    listener: TcpListener,
    stop: oneshot::Receiver<()>,
) -> io::Result<impl FnOnce() + Send> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _inside = runtime.enter();
        tokio::net::TcpListener::from_std(listener)?
    };
    let health = async |State(shared): State<Arc<Shared>>| health(&shared);
    let routes =
        Router::new().route("/metrics", get(metrics)).route("/health", get(health)).with_state(shared);
    // Nobody logs in here, so each connection serves one request, in the time that a stranger gets.
    let routes = routes.layer(map_response(async |response: Response| ([("connection", "close")], response)));
    let pending = PendingConnections::default();
    let listener = listener.tap_io(move |stream| drop(pending.enter(stream)));
    Ok(move || {
        runtime.spawn(axum::serve(listener, routes).into_future());
        let _ = runtime.block_on(stop);
    })
}

fn health(shared: &Shared) -> (StatusCode, &'static str) {
    let view = lock(&shared.view);
    if clock::now().since(view.at) > STUCK {
        (StatusCode::SERVICE_UNAVAILABLE, "the node is not running its links\n")
    } else if view.links.iter().all(|&(_, up, _)| !up) {
        (StatusCode::SERVICE_UNAVAILABLE, "every link is down\n")
    } else {
        (StatusCode::OK, "ok\n")
    }
}

async fn metrics(State(shared): State<Arc<Shared>>) -> ([(&'static str, &'static str); 1], String) {
    let status = status(Handle::new(shared.clone())).await;
    ([("content-type", CONTENT_TYPE)], page::render(&shared, status.as_ref()))
}

async fn status(node: Handle) -> Option<Status> {
    let (sender, answer) = oneshot::channel();
    node.request(Lane::Mesh, |ticket| Request::Status { ticket }, |answer| drop(sender.send(answer))).ok()?;
    let Answer::Status(json) = timeout(STUCK, answer).await.ok()?.ok()? else { return None };
    serde_json::from_str(&json).ok()
}
