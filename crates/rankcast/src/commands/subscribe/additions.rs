//! The streams that a receiver comes to take while `subscribe` runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_client::{Endpoint, Event, Kind, clock, proto::Description};
use tokio::sync::watch;

use super::position_file::key;
use crate::connector::watch_nodes;

pub struct Additions {
    described: watch::Receiver<Description>,
    /// By [`key`]: the streams that have been returned, or were read from the start.
    known: BTreeSet<String>,
    /// The deployment's streams at the last look.
    existing: Vec<String>,
}

pub struct Addition {
    pub stream: String,
    /// Whether the receiver has only now heard of the stream.
    pub is_new: bool,
}

/// Under `--from now`, a new stream is read from its oldest batch, as `now` would skip what came before it was found. But
/// a receiver that was away hears of it late, so what is older than this run is passed over.
pub struct Backlogs {
    /// On [`clock::boot_time`].
    began: Duration,
    /// The streams that have yet to reach a batch of this run, and whether each is known to have had no position.
    streams: BTreeMap<String, bool>,
}

impl Backlogs {
    pub fn new() -> Self {
        Self { began: clock::boot_time(), streams: BTreeMap::new() }
    }

    /// A consumer may yet find that it has a position.
    pub fn insert(&mut self, stream: String, is_consumer: bool) {
        self.streams.insert(stream, !is_consumer);
    }

    /// Whether an event is a batch from before this run. One of unknown age is marked as stale instead.
    pub fn has(&mut self, Event { stream, kind }: &mut Event, as_of: Duration) -> bool {
        let Some(is_unread) = self.streams.get_mut(stream) else { return false };
        match kind {
            Kind::NewConsumer => *is_unread = true,
            Kind::Batch(batch) if *is_unread && batch.age.is_none() => batch.stale = true,
            Kind::Batch(batch) if *is_unread && batch.age > as_of.checked_sub(self.began) => return true,
            Kind::Batch(_) => _ = self.streams.remove(stream),
            _ => {}
        }
        false
    }
}

impl Additions {
    /// The streams of the `first` description, which may be a fallback's, are read already. So are the `others`.
    pub fn watch(receiver: &Endpoint, first: &Description, others: &[String]) -> Self {
        let described = watch_nodes([receiver.clone()], Description::default());
        let known = first.streams.iter().chain(others).map(|stream| key(stream)).collect();
        Self { described, known, existing: first.all_streams.clone() }
    }

    /// This is cancel safe.
    pub async fn next(&mut self) -> Option<Vec<Addition>> {
        self.described.changed().await.ok()?;
        let Description { streams, all_streams, .. } = self.described.borrow_and_update().clone();
        let existed = std::mem::replace(&mut self.existing, all_streams);
        let add = |stream: String| {
            let is_new = !existed.is_empty() && existed.iter().all(|it| key(it) != key(&stream));
            self.known.insert(key(&stream)).then_some(Addition { stream, is_new })
        };
        Some(streams.into_iter().filter_map(add).collect())
    }
}
