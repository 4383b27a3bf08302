//! A worker's ends of the links that are up.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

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
    waiting: VecDeque<Waiting>,
    /// When the pacer or the shaper next lets something go.
    deadline: Option<Time>,
}

/// Frames that wait out a shaper's lead.
struct Waiting {
    due: Time,
    lead: Duration,
    lane: Lane,
    frames: Vec<Bytes>,
}

impl Ports {
    pub(super) fn new() -> Self {
        let buffer = vec![0; MAX_BATCH_BYTES].try_into().expect("it has that length");
        Self { up: BTreeMap::new(), buffer }
    }

    pub(super) fn up(&mut self, link: LinkId, session: Arc<Session>, outlet: Arc<Outlet>) {
        self.up.insert(
            link,
            Port {
                channel: Channel::new(session, outlet.gate.clone()),
                outlet,
                waiting: VecDeque::new(),
                deadline: None,
            },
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
            let lead = port.outlet.lead();
            port.waiting.push_back(Waiting { due: now + lead, lead, lane, frames });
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
    fn seal(&mut self, now: Time, waited: Duration, lane: Lane, frames: &[Bytes], buffer: &mut Buffer) {
        self.channel
            .seal(lane, frames, buffer, |batch, segment| self.outlet.send(now, waited, batch, segment));
    }

    fn release(&mut self, now: Time, buffer: &mut Buffer) {
        while let Some(Waiting { lead, lane, frames, .. }) = self.waiting.pop_front_if(|next| next.due <= now)
        {
            self.seal(now, lead, lane, &frames, buffer);
        }
        while let Some((lane, frames)) = self.outlet.gate.release(now) {
            self.seal(now, Duration::ZERO, lane, &frames, buffer);
        }
        let waiting = self.waiting.front().map(|next| next.due);
        self.deadline = earliest([waiting, self.outlet.gate.deadline(), self.outlet.release(now)]);
    }
}
