//! The streams that a receiver comes to take while `subscribe` runs.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use rankcast_client::{Endpoint, proto::Description};
use tokio::sync::watch;

use super::{position_file::key, pump::TO_CATCH_UP};
use crate::connector::watch_nodes;

pub struct Additions {
    described: watch::Receiver<Description>,
    /// By [`key`]: the streams that have been returned, or were read from the start.
    known: BTreeSet<String>,
    /// The deployment's streams at the last look.
    existing: Vec<String>,
    /// Those that any listed receiver knew as the run began. The first may have been cut off.
    older: Arc<OnceLock<Vec<String>>>,
}

pub struct Addition {
    pub stream: String,
    /// Whether the receiver has only now heard of the stream.
    pub is_new: bool,
}

impl Additions {
    /// The streams of the `first` description, which may be a fallback's, are read already. So are the `others`.
    pub fn watch(receivers: &[Endpoint], first: &Description, others: &[String]) -> Self {
        let [described, anywhere] =
            [&receivers[..1], receivers].map(|nodes| watch_nodes(nodes.to_vec(), Description::default()));
        let older = Arc::new(OnceLock::new());
        let found = older.clone();
        tokio::spawn(async move {
            tokio::time::sleep(TO_CATCH_UP).await;
            found.set(anywhere.borrow().all_streams.clone())
        });
        let known = first.streams.iter().chain(others).map(|stream| key(stream)).collect();
        Self { described, known, existing: first.all_streams.clone(), older }
    }

    /// This is cancel safe.
    pub async fn next(&mut self) -> Option<Vec<Addition>> {
        self.described.changed().await.ok()?;
        let Description { streams, all_streams, .. } = self.described.borrow_and_update().clone();
        let existed = std::mem::replace(&mut self.existing, all_streams);
        let add = |stream: String| {
            let mut earlier = existed.iter().chain(self.older.get().into_iter().flatten());
            let is_new = !existed.is_empty() && earlier.all(|it| key(it) != key(&stream));
            self.known.insert(key(&stream)).then_some(Addition { stream, is_new })
        };
        Some(streams.into_iter().filter_map(add).collect())
    }
}
