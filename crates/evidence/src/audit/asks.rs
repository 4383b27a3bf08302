//! An auditor's requests that are still open.

use std::collections::BTreeMap;

use rankcast_topology::{LinkId, StreamId};
use rankcast_wire::{Lane, Outbox, Time};

use crate::fetch::{Message, PATIENCE, Route, Want};

/// Requests, each with what it is for. One takes a single answer, and only from the link that it left by, so
/// nobody can make the auditor check more than it asked for.
#[derive(Debug)]
pub(super) struct Asks<T> {
    secret: [u8; 32],
    count: u64,
    open: BTreeMap<(u64, LinkId), (Time, T)>,
}

impl<T> Asks<T> {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, count: 0, open: BTreeMap::new() }
    }

    pub fn send(&mut self, stream: StreamId, links: Vec<LinkId>, want: Want, purpose: T, out: &mut Outbox) {
        let Some(&first) = links.first() else { return };
        self.count += 1;
        let hash = blake3::keyed_hash(&self.secret, &self.count.to_le_bytes());
        let id = u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        self.open.insert((id, first), (out.now + PATIENCE, purpose));
        Message::Ask(Route { id, links, hop: 0 }, want).send(first, Lane::Stream(stream), out);
    }

    pub fn answered(&mut self, id: u64, link: LinkId) -> Option<T> {
        self.open.remove(&(id, link)).map(|(_, purpose)| purpose)
    }

    pub fn expire(&mut self, now: Time) {
        self.open.retain(|_, (until, _)| now < *until);
    }

    pub fn purposes(&self) -> impl Iterator<Item = &T> {
        self.open.values().map(|(_, purpose)| purpose)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.open.values().map(|&(until, _)| until).min()
    }
}
