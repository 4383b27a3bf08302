//! A worker: one thread's lanes, and its own means of opening, sealing and sending their frames.

mod lane;
mod ports;
pub(crate) mod ticks;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use bytes::Bytes;
use lane::Running;
use ports::Ports;
use rankcast_protocol::{Input, lanes};
use rankcast_topology::{LinkId, Mesh, SecretKey};
use rankcast_wire::{
    Counter, Counters, Identity, Lane, Topic,
    api::{Answer, Request},
    earliest,
};
use ticks::Ticks;

use crate::{
    Unavailable, clock,
    hooks::WrapMachine,
    mailbox::{Class, Inbox, Mail},
    net::{Net, Run},
    shared::{Shared, lock},
};

/// The most mail in one round, so that sockets and timers get their turn.
pub const ROUND_MAIL: usize = 64;
/// Messages to send are cheap, and one that came in makes one for each link. If a round did not clear those
/// that it made, a busy relay would read ever further ahead of what it says.
const ROUND_SENDS: usize = 8192;
/// The longest sleep. Sleeps stand still in a suspend, while the node's clock runs on.
const LONGEST_SLEEP: Duration = Duration::from_secs(1);

pub(crate) struct Worker {
    index: usize,
    shared: Arc<Shared>,
    identity: Identity,
    wrap: Option<Arc<WrapMachine>>,
    lanes: BTreeMap<Lane, Running>,
    ports: Ports,
    /// The totals of lanes that have ended.
    ended: Counters,
}

impl Worker {
    pub(crate) fn new(
        index: usize,
        shared: Arc<Shared>,
        identity: Identity,
        wrap: Option<Arc<WrapMachine>>,
    ) -> Self {
        let ports = Ports::new();
        Self { index, shared, identity, wrap, lanes: BTreeMap::new(), ports, ended: Counters::default() }
    }

    /// Runs until the node stops. Worker 0 has the `net` too.
    pub(crate) fn run(mut self, mut inbox: Inbox, mut net: Option<Net>) {
        self.start_lanes();
        let mut ticks = Ticks::new(clock::now());
        while !self.shared.is_stopped() {
            let now = clock::now();
            let lanes = earliest(self.lanes.values().map(Running::deadline));
            let deadlines = [ticks.wake(lanes), self.ports.deadline(), net.as_ref().map(Net::deadline)];
            let sleep = earliest(deadlines).map_or(LONGEST_SLEEP, |at| at.since(now).min(LONGEST_SLEEP));
            let readable = inbox.wait(net.iter().flat_map(Net::sockets), sleep);
            ticks.woke(clock::now(), now + sleep);

            let drained = net.as_mut().is_none_or(|net| net.receive(&readable, &mut self));
            let drained = self.read_mail(&mut inbox, net.as_mut()) && drained;
            if ticks.allowed(clock::now(), drained) {
                self.tick();
            }
            self.ports.release(clock::now());
            if let Some(net) = &mut net {
                net.advance(&mut self);
            }
            self.publish_counters();
        }
        net.into_iter().for_each(Net::close);
    }

    /// Returns whether that was all of it.
    fn read_mail(&mut self, inbox: &mut Inbox, mut net: Option<&mut Net>) -> bool {
        let (mut mails, mut sends) = (0, 0);
        while mails < ROUND_MAIL && sends < ROUND_SENDS {
            match (inbox.next(), &mut net) {
                (None, _) => return true,
                (Some(Mail::Net(mail)), Some(net)) => {
                    sends += 1;
                    net.take(mail, self);
                }
                (Some(mail), _) => {
                    mails += 1;
                    self.take(mail);
                }
            }
        }
        false
    }

    pub(crate) fn take(&mut self, mail: Mail) {
        match mail {
            Mail::Datagrams(lane, run) => self.open(lane, run),
            Mail::Opened(link, ..) if !self.ports.is_up(link) => {}
            Mail::Opened(link, lane, frames) => self.frames(link, lane, frames),
            Mail::Frames(link, lane, frames) => self.ports.send(link, lane, frames),
            Mail::Input(_, Input::Message { link, .. }) if !self.ports.is_up(link) => {}
            Mail::Input(lane, input) => self.input(lane, input),
            Mail::Lingering(link, bytes) => {
                self.input(Lane::Mesh, Input::Message { link, topic: Topic::Gossip, bytes });
            }
            Mail::Disk(lane, start, done) => {
                if self.lanes.get(&lane).is_some_and(|running| running.start == start) {
                    done.into_iter().for_each(|done| self.input(lane, Input::Disk(done)));
                }
            }
            Mail::Call(lane, ticket, request, caller) => match self.lanes.get_mut(&lane) {
                Some(running) => {
                    running.callers.insert(ticket, caller);
                    self.input(lane, Input::Request(request));
                }
                None => caller.finish(Answer::Failed(Unavailable::NoLane.to_string())),
            },
            Mail::Credit(lane, ticket, unsent) => {
                self.input(lane, Input::Request(Request::Credit { ticket, credit: unsent.swap(0, SeqCst) }));
            }
            Mail::Unsubscribe(lane, ticket) => {
                if self.lanes.get_mut(&lane).and_then(|running| running.callers.remove(&ticket)).is_some() {
                    self.input(lane, Input::Request(Request::Unsubscribe { ticket }));
                }
            }
            Mail::Up(link, session, outlet) => {
                self.ports.up(link, session, outlet);
                self.tell_all(|| Input::Link { link, up: true });
            }
            Mail::Down(link) => self.down(link),
            Mail::Adopt(mesh, key) => self.adopt(mesh, *key),
            Mail::Net(_) => {}
        }
    }

    /// Gives a lane the frames in a run.
    pub(crate) fn open(&mut self, lane: Lane, run: Run) {
        let (link, own) = (run.link, self.shared.placement.worker(lane) == self.index);
        if own && !self.lanes.contains_key(&lane) || !self.ports.is_up(link) {
            return self.shared.count(Counter::Stray, run.datagrams().count() as u64);
        }
        let frames = self.ports.open(lane, run);
        if frames.is_empty() {
            return;
        } else if own {
            return self.frames(link, lane, frames);
        }
        let (count, bytes) = (frames.len() as u64, frames.iter().map(Bytes::len).sum());
        if !self.shared.mailbox(lane).offer(Mail::Opened(link, lane, frames), Class::Frames, bytes) {
            self.shared.count(Counter::FramesShed, count);
        }
    }

    fn frames(&mut self, link: LinkId, lane: Lane, frames: Vec<Bytes>) {
        self.input(lane, Input::Frames { link, frames });
        // Through a backlog, earlier flights must leave while later ones are worked on.
        self.ports.release(clock::now());
    }

    fn down(&mut self, link: LinkId) {
        if self.ports.down(link) {
            self.tell_all(|| Input::Link { link, up: false });
        }
    }

    /// Most machines hold their key for life, so a new key starts their lanes afresh.
    fn adopt(&mut self, mesh: Mesh, key: SecretKey) {
        let rekeyed = key.public() != self.identity.key.public();
        let wanted = lanes(&mesh, self.identity.node);
        let restarts = |lane| rekeyed && !rankcast_protocol::outlives_key(&self.identity, lane);
        for (_, ended) in self.lanes.extract_if(.., |lane, _| restarts(*lane) || !wanted.contains(lane)) {
            self.ended.merge(ended.counters());
        }
        if rekeyed {
            self.tell_all(|| Input::Key(Box::new(key.clone())));
        }
        // A lane that starts again must not repeat the randomness of its earlier start.
        self.identity.entropy = self.identity.seed("next topology");
        (self.identity.mesh, self.identity.key) = (mesh.clone(), key);
        self.tell_all(|| Input::Topology(mesh.clone()));
        self.start_lanes();
    }

    fn start_lanes(&mut self) {
        for lane in lanes(&self.identity.mesh, self.identity.node) {
            if self.shared.placement.worker(lane) != self.index || self.lanes.contains_key(&lane) {
                continue;
            }
            let mut machine = rankcast_protocol::machine(&self.identity, lane);
            if let Some(wrap) = &self.wrap {
                machine = wrap(&self.identity, lane, machine);
            }
            self.lanes.insert(lane, Running::new(lane, machine, self.shared.ticket()));
            if let Lane::Stream(stream) = lane
                && let Some(memo) = self.shared.memos.get(stream)
            {
                self.input(lane, Input::Memo(memo));
            }
            self.input(lane, Input::Tick);
            crate::consumers::briefing(&self.shared, &self.identity.mesh, lane)
                .for_each(|input| self.input(lane, input));
            for link in self.ports.links() {
                self.input(lane, Input::Link { link, up: true });
            }
        }
    }

    fn tick(&mut self) {
        let now = clock::now();
        for running in self.lanes.values_mut().filter(|lane| lane.deadline().is_some_and(|at| at <= now)) {
            running.handle(Input::Tick, &self.shared, &mut self.ports);
        }
    }

    fn input(&mut self, lane: Lane, input: Input) {
        if let Some(running) = self.lanes.get_mut(&lane) {
            running.handle(input, &self.shared, &mut self.ports);
        }
    }

    fn tell_all(&mut self, input: impl Fn() -> Input) {
        self.lanes.values_mut().for_each(|running| running.handle(input(), &self.shared, &mut self.ports));
    }

    fn publish_counters(&self) {
        let mut totals = self.ended.clone();
        self.lanes.values().for_each(|running| totals.merge(running.counters()));
        *lock(&self.shared.lane_counters[self.index]) = totals;
    }
}
