//! The page, and the data that it polls.

use std::{
    path::{Path as FilePath, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    extract::{Path, Query, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::{
    Monitor,
    view::{Map, Overview, Selection, Snapshot},
};

/// Half of the page's period: one browser always gets a new status, and any number cost the node two a second.
const SHARED_FOR: Duration = Duration::from_millis(500);

const ASSETS: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/console.css", "text/css", include_str!("../assets/console.css")),
    ("/console.js", "text/javascript", include_str!("../assets/console.js")),
    ("/elements.js", "text/javascript", include_str!("../assets/elements.js")),
    ("/faults.js", "text/javascript", include_str!("../assets/faults.js")),
    ("/layout.js", "text/javascript", include_str!("../assets/layout.js")),
    ("/map.js", "text/javascript", include_str!("../assets/map.js")),
    ("/node.js", "text/javascript", include_str!("../assets/node.js")),
    ("/tables.js", "text/javascript", include_str!("../assets/tables.js")),
    ("/why.js", "text/javascript", include_str!("../assets/why.js")),
];

struct Console<M> {
    monitor: M,
    folder: PathBuf,
    latest: Mutex<Option<(Instant, Arc<Snapshot>)>>,
}

type Shared<M> = State<Arc<Console<M>>>;

/// The console's routes, with no guard before them. Proofs are read from `folder`.
pub fn router<M: Monitor>(monitor: M, folder: &FilePath) -> Router {
    let assets = ASSETS.into_iter().fold(Router::new(), |router, (path, kind, body)| {
        router.route(path, get(move || async move { ([(header::CONTENT_TYPE, kind)], body) }))
    });
    assets
        .route("/map.json", get(map::<M>))
        .route("/overview.json", get(overview::<M>))
        .route("/status.json", get(status::<M>))
        .route("/why/{receiver}", get(why::<M>))
        .route("/proofs/{relay}", get(proof::<M>))
        .with_state(Arc::new(Console { monitor, folder: folder.into(), latest: Mutex::default() }))
}

async fn map<M: Monitor>(State(console): Shared<M>) -> Result<Response, StatusCode> {
    let snapshot = console.snapshot().await?;
    off_the_runtime(move || Json(Map::new(&snapshot)).into_response()).await
}

async fn overview<M: Monitor>(
    State(console): Shared<M>,
    Query(selection): Query<Selection>,
) -> Result<Response, StatusCode> {
    let snapshot = console.snapshot().await?;
    off_the_runtime(move || Json(Overview::new(&snapshot, &selection)).into_response()).await
}

async fn status<M: Monitor>(State(console): Shared<M>) -> Result<impl IntoResponse, StatusCode> {
    Ok(([(header::CONTENT_TYPE, "application/json")], console.status().await?))
}

async fn why<M: Monitor>(
    State(console): Shared<M>,
    Path(receiver): Path<String>,
) -> Result<impl IntoResponse, StatusCode> {
    let json = console.monitor.why(receiver).await.ok_or(StatusCode::NOT_FOUND)?;
    Ok(([(header::CONTENT_TYPE, "application/json")], json))
}

/// The file's name comes from the node, never from the request.
async fn proof<M: Monitor>(
    State(console): Shared<M>,
    Path(relay): Path<String>,
) -> Result<impl IntoResponse, StatusCode> {
    let snapshot = console.snapshot().await?;
    let file = snapshot.proof_against(&relay).ok_or(StatusCode::NOT_FOUND)?;
    let bytes = tokio::fs::read(console.folder.join(file)).await;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], bytes.map_err(|_| StatusCode::NOT_FOUND)?))
}

/// A large mesh's views take long enough to hold up the node's other clients.
async fn off_the_runtime<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, StatusCode> {
    spawn_blocking(work).await.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)
}

impl<M: Monitor> Console<M> {
    async fn status(&self) -> Result<String, StatusCode> {
        self.monitor.status().await.ok_or(StatusCode::SERVICE_UNAVAILABLE)
    }

    async fn snapshot(&self) -> Result<Arc<Snapshot>, StatusCode> {
        let mut latest = self.latest.lock().await;
        if let Some((_, snapshot)) = latest.as_ref().filter(|(at, _)| at.elapsed() < SHARED_FOR) {
            return Ok(snapshot.clone());
        }
        let (json, mesh) = (self.status().await?, self.monitor.mesh());
        let last = latest.as_ref().map(|(_, last)| last.clone());
        let read =
            move || serde_json::from_str(&json).map(|status| Snapshot::new(mesh, status, last.as_deref()));
        let snapshot = Arc::new(off_the_runtime(read).await?.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?);
        *latest = Some((Instant::now(), snapshot.clone()));
        Ok(snapshot)
    }
}
