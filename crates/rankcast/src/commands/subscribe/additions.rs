//! The streams that a receiver comes to take while `subscribe` runs.

use std::collections::BTreeSet;

use rankcast_client::{Endpoint, proto::Description};
use tokio::sync::watch;

use super::position_file::key;
use crate::connector::watch_nodes;

pub struct Additions {
    described: watch::Receiver<Description>,
    /// By [`key`]: the streams that have been returned, or were read from the start.
    known: BTreeSet<String>,
}

impl Additions {
    /// The streams that are `read` already may be a fallback's.
    pub fn watch<'a>(receiver: &Endpoint, read: impl Iterator<Item = &'a String>) -> Self {
        let described = watch_nodes([receiver.clone()], Description::default());
        Self { described, known: read.map(|stream| key(stream)).collect() }
    }

    /// This is cancel safe.
    pub async fn next(&mut self) -> Option<Vec<String>> {
        self.described.changed().await.ok()?;
        let streams = self.described.borrow_and_update().streams.clone();
        Some(streams.into_iter().filter(|stream| self.known.insert(key(stream))).collect())
    }
}
