//! What every worker does with datagrams and mail.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rankcast_link::Kind;
use rankcast_protocol::Input;
use rankcast_topology::{Buffer, LinkId};
use rankcast_wire::{Counter, Identity, Lane, Time, Topic};

use crate::{
    BACKLOG_BYTES, Class, Datagrams, Host, LinkMail, Mail, Message, Placement, Run,
    backlog::{Backlog, SLICE},
    feeds::Feeds,
    lanes::Running,
    load::Detector,
    ports::Ports,
    senders::Senders,
};

pub(crate) struct Worker<O> {
    pub index: usize,
    pub placement: Arc<Placement>,
    pub identity: Identity,
    pub backlog: Backlog,
    pub feeds: Feeds,
    pub ports: Ports<O>,
    pub senders: Senders,
    pub lanes: BTreeMap<Lane, Running>,
    /// Worker 0's own messages, which its links take before they do anything else.
    pub outgoing: Vec<Message>,
    pub load: Detector,
    /// When the present part of the round has used up its [`SLICE`].
    slice_ends: Time,
}

impl<O: Clone> Worker<O> {
    pub fn new(index: usize, placement: Arc<Placement>, identity: Identity) -> Self {
        let role = identity.mesh.nodes[&identity.node].role;
        let frames = if index == 0 { BACKLOG_BYTES } else { Class::Frames.budget(role, identity.room) };
        let feeds = Feeds::new(&identity, &placement, index);
        let frames = frames.max(feeds.backlog_bytes().min(identity.room));
        // Worker 0 and those with a stream share the allowance. Frames get three quarters of it.
        let readers = BTreeSet::from_iter(
            identity.mesh.streams.keys().map(|&id| placement.worker(Lane::Stream(id))).chain([0]),
        );
        let quarter = identity.mesh.allowance(identity.node, Buffer::Backlog) / readers.len() / 4;
        let backlog =
            Backlog::new(frames.min(3 * quarter), Class::Messages.budget(role, identity.room).min(quarter));
        let (lanes, outgoing, load, slice_ends) = Default::default();
        let senders = Senders::new(placement.teams.get(&index).cloned().unwrap_or_default());
        Self {
            index,
            senders,
            placement,
            identity,
            backlog,
            feeds,
            ports: Ports::new(),
            lanes,
            outgoing,
            load,
            slice_ends,
        }
    }

    /// Begins a part of a round.
    pub fn begin_slice(&mut self, now: Time) {
        self.slice_ends = now + SLICE;
    }

    /// Whether that part may take on more work.
    pub fn has_time(&self, host: &dyn Host<O>) -> bool {
        host.now() < self.slice_ends
    }

    pub fn runs(&self, lane: Lane) -> bool {
        self.placement.worker(lane) == self.index
    }

    /// For a worker other than 0: queues its own frames, and leaves the rest of a read to worker 0. Receive offload may have
    /// joined others' datagrams to them, and frames can overtake the news of their session.
    pub fn claim(&mut self, datagrams: Datagrams, host: &mut dyn Host<O>) {
        let Datagrams { route, read, segment, reached } = datagrams;
        let link = self.ports.in_session(route);
        for (kind, read) in read.into_runs(segment) {
            if let (Some(link), Kind::Frames(lane)) = (link, kind)
                && self.runs(lane)
            {
                self.ports.note_arrival(link, reached, &read.bytes, segment);
                self.queue(Run::new(link, kind, read, segment, reached), host);
                continue;
            }
            let (weight, rest) = (read.held, Box::new(Datagrams { route, read, segment, reached }));
            let count = rest.count();
            if !host.offer(0, Mail::Links(LinkMail::Unclaimed(rest)), Class::Frames, weight) {
                self.shed(link, count, host);
            }
        }
    }

    /// Adds a run that has left its socket to the backlog, or gives it back.
    pub fn admit(&mut self, run: Run, host: &mut dyn Host<O>) -> Result<(), Run> {
        if let Some(Lane::Stream(stream)) = run.lane()
            && let Some(room) = self.feeds.credit(stream, host)
        {
            self.ports.grant(stream, &run, room, host);
        }
        self.backlog.offer(run)
    }

    fn queue(&mut self, run: Run, host: &mut dyn Host<O>) {
        if let Err(run) = self.admit(run, host) {
            self.shed(Some(run.link), run.count(), host);
        }
    }

    fn shed(&self, link: Option<LinkId>, datagrams: u64, host: &mut dyn Host<O>) {
        host.count(Counter::FramesShed, datagrams);
        link.into_iter().for_each(|link| self.ports.excuse_loss(link, datagrams));
    }

    /// Gives a lane the frames in a run.
    pub fn open(&mut self, run: Run, host: &mut dyn Host<O>) {
        let (link, count) = (run.link, run.count());
        if self.load.opened(run.reached, host.now()) {
            host.count(Counter::KeptWaiting, count);
        }
        let lane = run.lane().filter(|lane| self.lanes.contains_key(lane));
        match lane.and_then(|lane| Some((lane, self.ports.open(lane, run, host)?))) {
            None => host.count(Counter::Stray, count),
            Some((_, frames)) if frames.is_empty() => {}
            Some((lane, frames)) => {
                self.input(lane, Input::Frames { link, frames }, host);
                // Through a backlog, earlier flights must leave while later ones are worked on.
                self.ports.release(host);
            }
        }
    }

    /// Gives a lane a message.
    pub fn hear(&mut self, Message { link, lane, topic, bytes, .. }: Message, host: &mut dyn Host<O>) {
        if self.ports.is_up(link) {
            self.input(lane, Input::Message { link, topic, bytes }, host);
        }
    }

    pub fn take(&mut self, mail: Mail<O>, host: &mut dyn Host<O>) {
        match mail {
            Mail::Input(lane, input) => self.input(lane, input, host),
            Mail::Disk(lane, start, done) => {
                if self.lanes.get(&lane).is_some_and(|running| running.start == start) {
                    done.into_iter().for_each(|done| self.input(lane, Input::Disk(done), host));
                }
            }
            Mail::Links(_) => debug_assert!(false, "only worker 0 has the links"),
            Mail::Sealed(run) => self.queue(run, host),
            Mail::Frames(link, lane, priority, frames) => self.ports.send(link, lane, priority, frames, host),
            Mail::Job(help) => help.give(),
            Mail::Message(message) if self.backlog.would_lead(self.index == 0) && self.has_time(host) => {
                self.hear(message, host);
            }
            Mail::Message(message) => {
                let queued = self.backlog.offer_message(message, self.index == 0);
                host.count(Counter::MessagesDropped, (!queued).into());
            }
            Mail::Lingering(link, bytes) => {
                self.input(Lane::Mesh, Input::Message { link, topic: Topic::Gossip, bytes }, host);
            }
            Mail::Up(link, up) => {
                self.ports.up(link, *up);
                self.tell_all(&Input::Link { link, up: true }, host);
            }
            Mail::Down(link) => {
                // No message may outlast its session: the next one can be with another key.
                self.backlog.take_messages(link).into_iter().for_each(|message| self.hear(message, host));
                if self.ports.down(link) {
                    self.tell_all(&Input::Link { link, up: false }, host);
                }
            }
            Mail::Adopt(mesh, key) => self.adopt(mesh, *key, host),
            Mail::HeldKeys(keys) => self.hold_keys(keys, host),
        }
    }
}
