//! A worker's ends of the links that are up.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_link::{Channel, MAX_BATCH_BYTES, Session};
use rankcast_topology::LinkId;
use rankcast_wire::{Lane, Time, earliest};

use crate::{
    clock,
    net::{Outlet, Run},
};

type Buffer = [u8; MAX_BATCH_BYTES];

pub(super) struct Ports {
    up: BTreeMap<LinkId, Port>,
    buffer: Box<Buffer>,
}

struct Port {
    channel: Channel,
    outlet: Arc<Outlet>,
    /// When the pacer or the shaper next lets something go.
    deadline: Option<Time>,
}

impl Ports {
    pub(super) fn new() -> Self {
        let buffer = vec![0; MAX_BATCH_BYTES].try_into().expect("it has that length");
        Self { up: BTreeMap::new(), buffer }
    }

    pub(super) fn up(&mut self, link: LinkId, session: Arc<Session>, outlet: Arc<Outlet>) {
        self.up.insert(
            link,
            Port { channel: Channel::new(session, outlet.gate.clone()), outlet, deadline: None },
        );
    }

    /// Returns whether it was up.
    pub(super) fn down(&mut self, link: LinkId) -> bool {
        self.up.remove(&link).is_some()
    }

    pub(super) fn is_up(&self, link: LinkId) -> bool {
        self.up.contains_key(&link)
    }

    pub(super) fn links(&self) -> Vec<LinkId> {
        self.up.keys().copied().collect()
    }

    pub(super) fn open(&mut self, lane: Lane, run: Run) -> Vec<Bytes> {
        let mut frames = Vec::with_capacity(run.datagrams().count());
        let Run { link, segment, reads, .. } = run;
        if let Some(port) = self.up.get_mut(&link) {
            let now = clock::now();
            reads
                .into_iter()
                .for_each(|read| port.channel.open(now, lane, &read.bytes, segment, &mut frames));
        }
        frames
    }

    pub(super) fn send(&mut self, link: LinkId, lane: Lane, frames: Vec<Bytes>) {
        let Some(port) = self.up.get_mut(&link) else { return };
        let now = clock::now();
        if let Some(frames) = port.outlet.gate.offer(now, lane, frames) {
            port.seal(now, lane, &frames, &mut self.buffer);
        }
        port.release(now, &mut self.buffer);
    }

    /// Sends what pacers and shapers have held until now.
    pub(super) fn release(&mut self, now: Time) {
        for port in self.up.values_mut().filter(|port| port.deadline.is_some_and(|at| at <= now)) {
            port.release(now, &mut self.buffer);
        }
    }

    pub(super) fn deadline(&self) -> Option<Time> {
        earliest(self.up.values().map(|port| port.deadline))
    }
}

impl Port {
    fn seal(&mut self, now: Time, lane: Lane, frames: &[Bytes], buffer: &mut Buffer) {
        self.channel.seal(lane, frames, buffer, |batch, segment| self.outlet.send(now, batch, segment));
    }

    fn release(&mut self, now: Time, buffer: &mut Buffer) {
        while let Some((lane, frames)) = self.outlet.gate.release(now) {
            self.seal(now, lane, &frames, buffer);
        }
        self.deadline = earliest([self.outlet.gate.deadline(), self.outlet.release(now)]);
    }
}
