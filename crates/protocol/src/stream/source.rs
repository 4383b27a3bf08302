//! A source: commits each flight to its keepers, and only then sends it.

use rankcast_carry::Sender;
use rankcast_log::Writer;
use rankcast_order::Writing;
use rankcast_plan::{BoundPlan, Dealer, Leeway, Plan, Room};
use rankcast_topology::{StreamId, Verified};
use rankcast_wire::{Epoch, Flight, Help, Identity, Outbox, Time, Topic, api::Request, earliest};

use super::{
    bulletin::Bulletin,
    changeover::{Changeover, Rota},
    culprits::Culprits,
    plans::Plans,
};
use crate::{
    Input, Machine, Note, Output,
    status::{State, StreamStatus},
};

pub struct Source {
    pub(super) me: Identity,
    pub(super) writer: Writer,
    /// The flights that receipts and the history have yet to hear of.
    pub(super) commits: Vec<Flight>,
    sender: Sender,
    /// Committed flights wait for a tick, so that their acknowledgements do not wait for the encoder.
    unsent: Vec<(Time, Flight)>,
    pub(super) order: rankcast_order::Source,
    plans: Plans,
    culprits: Culprits,
    /// When it last had an input.
    handled: Time,
    /// The newest rota, and the epoch in which it has been signed.
    draft: Option<(Vec<Plan>, Option<Epoch>)>,
    plans_signed: u32,
    changeover: Changeover,
    bulletin: Bulletin,
}

impl Source {
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        Self {
            me: me.clone(),
            writer: Writer::new(me, stream).with_far_witnesses().with_stream_clock(),
            commits: Vec::new(),
            sender: Sender::new(me),
            unsent: Vec::new(),
            order: rankcast_order::Source::new(me, stream),
            plans: Plans::new(me, stream),
            culprits: Culprits::default(),
            handled: Time(0),
            draft: None,
            plans_signed: 0,
            changeover: Changeover::default(),
            bulletin: Bulletin::new(stream),
        }
    }

    fn committed(&mut self, flights: Vec<Flight>, out: &mut Outbox) {
        for flight in flights {
            self.order.committed(&flight, out);
            self.commits.push(flight.clone());
            self.unsent.push((out.now, flight));
        }
    }

    fn send(&mut self, out: &mut Outbox) {
        for (_, flight) in self.unsent.drain(..) {
            // A flight whose plan has gone by now reaches receivers by repair.
            if let Some(plan) = self.plans.get(flight.header().plan) {
                self.sender.send(&flight, plan, out);
            }
        }
    }

    /// Offers other threads the flights to encode while their commits are on their way.
    fn prepare(&mut self, jobs: &mut Vec<Help>) {
        while let Some(ahead) = self.sender.prepared().filter(|_| self.unsent.is_empty())
            && let Some(flight) = self.writer.uncommitted().nth(ahead)
            && let Some(plan) = self.plans.get(flight.header().plan)
        {
            jobs.extend(self.sender.prepare(flight, plan));
        }
    }

    /// How many flights this thread should encode if no other has. It waits until they are stored, or it would delay their marks.
    fn pressing(&self) -> usize {
        if self.unsent.is_empty() { self.writer.committing().count() } else { 0 }
    }

    /// Only the writer signs a plan, so that plans are ordered as epochs are.
    fn sign_plan(&mut self, out: &mut Outbox) {
        let (Some(epoch), Some((drafts, signed_in))) = (self.writer.epoch(), &mut self.draft) else { return };
        let is_current = drafts.first().is_some_and(|draft| draft.topology == self.me.mesh.hash());
        if !is_current || signed_in.replace(epoch) == Some(epoch) {
            return;
        }
        self.plans_signed += 1;
        let largest = drafts.iter().map(|draft| draft.largest_flight(&self.me.mesh)).min();
        let leeway = Leeway::of(drafts, &self.me.mesh);
        let (room, largest_flight) = (Room::of(drafts, &self.me.mesh), largest.unwrap_or(1));
        let mut signed = Vec::new();
        for draft in drafts {
            let draft = draft.packed();
            let plan = Verified::sign(Plan { number: (epoch, self.plans_signed), ..draft }, &self.me.key);
            signed.push((plan.hash(), plan.turn));
            self.plans.publish(BoundPlan { plan: plan.into(), mesh: self.me.mesh.clone() }, out);
        }
        if let Some(dealer) = Dealer::new(signed) {
            let rota = Rota { dealer, room, largest_flight, leeway };
            self.changeover.offer(rota, (self.me.node, epoch), &self.me.mesh, out.now);
        }
    }

    fn writing(&self) -> Option<Writing> {
        Some(Writing {
            epoch: self.writer.epoch()?,
            extent: self.writer.extent()?,
            history: self.writer.history()?,
            due: self.writer.due()?,
            marked: self.writer.marked()?,
            confirmed: self.writer.confirmed_at()?,
        })
    }
}

impl Machine for Source {
    fn handle(&mut self, input: Input, out: &mut Output) {
        let io = &mut out.io;
        self.handled = io.now;
        let brings_plan = matches!(input, Input::Message { topic: Topic::Plan, .. });
        if let Input::Request(Request::Publish { publish, .. }) = &input
            && publish.made.is_some_and(|stamp| self.order.doubts(stamp, io.now))
        {
            // A clock of no epoch makes requests wait.
            self.writer.set_clock(Default::default(), io);
        }
        match input {
            Input::Request(Request::Publish { ticket, publish }) if self.writer.is_boarding() => {
                return self.writer.enqueue(ticket, publish, io);
            }
            Input::Request(request) => self.writer.request(request, io),
            Input::Frames { link, mut frames } => {
                let flights = self.writer.frames(link, &mut frames, io);
                self.committed(flights, io);
                self.sender.frames(link, &mut frames, io);
            }
            Input::Message { link, topic, bytes } => match topic {
                Topic::Log => {
                    let flights = self.writer.message(link, bytes, io);
                    self.committed(flights, io);
                }
                Topic::Head | Topic::Repair => match self.order.message(link, topic, &bytes, io) {
                    Some(reached) if reached.revoked => self.writer.hearsay(reached.epoch, reached.next, io),
                    Some(reached) if reached.is_recalled => {
                        self.writer.witness(reached.epoch, reached.next, io)
                    }
                    Some(reached) => {
                        self.writer.witness(reached.epoch, reached.next, io);
                        self.writer.heard_heartbeat(io);
                    }
                    None => {}
                },
                Topic::Feed => self.sender.message(link, &bytes, io),
                Topic::Plan => {
                    if let Some(theirs) = self.plans.message(link, &bytes, io) {
                        self.writer.witness(theirs.plan.number.0, 0, io);
                    }
                }
                Topic::Gossip | Topic::Evidence | Topic::Receipt | Topic::History => {}
            },
            Input::Disk(done) => self.writer.disk(done, io),
            Input::Link { link, up } => {
                self.plans.link(link, up, io);
                self.sender.link(link);
                self.writer.link(link, up, io);
                self.order.link(link, up, io);
            }
            Input::Topology(mesh) => {
                self.me.mesh = mesh.clone();
                self.culprits = Culprits::default();
                self.plans.set_mesh(mesh.clone(), io);
                self.writer.set_mesh(mesh.clone(), io);
                self.order.set_mesh(mesh, io);
            }
            Input::Note(Note::Plan(plans)) => self.draft = Some((plans, None)),
            Input::Memo(memo) => self.order.recall(&memo, io.now),
            Input::Note(Note::Dismissed(version)) => self.writer.dismiss(version, io),
            Input::Note(Note::Overruled(version)) => self.writer.overrule(version, io),
            Input::Tick => {
                self.sender.encode_next(self.pressing());
                self.send(io);
                self.sender.tick(io);
                self.writer.tick(io);
                self.order.tick(io);
            }
            _ => {}
        }
        self.sign_plan(io);
        if let Some(rota) = self.changeover.take(io.now) {
            self.writer.set_room(rota.room, rota.largest_flight);
            self.writer.set_leeway(rota.leeway);
            self.writer.set_plan(rota.dealer, io);
        }
        self.prepare(&mut out.jobs);
        self.order.set_lost(self.writer.lost(), self.writer.away(io.now));
        self.order.set_addressed(self.writer.has_addressed());
        self.order.set_marked(self.writer.committing());
        self.order.set_roll(self.writer.roll());
        self.order.set_writing(self.writing(), io);
        out.memo = self.order.memo(io.now).or(out.memo.take());
        if let Some(clock) = self.order.clock(io.now) {
            self.writer.set_clock(clock, io);
            out.clock = Some(clock);
        }
        let now = io.now;
        if brings_plan {
            self.culprits.resume(&self.me, &mut self.plans, out);
        }
        for referred in self.order.referred() {
            self.culprits.stored(referred, &self.me, &mut self.plans, out);
        }
        let standing = || {
            let writing = if self.writer.takes_batches(now) { State::Live } else { State::Behind };
            let (state, newest) =
                self.writer.extent().map_or((State::Standby, 0), |extent| (writing, extent.next - 1));
            Some(StreamStatus { state, newest, lag: 0 })
        };
        self.bulletin.post(standing, None, out);
        self.bulletin.post_log(|| self.writer.status(now), out);
    }

    fn deadline(&self) -> Option<Time> {
        let unsent = self.unsent.first().map(|&(committed, _)| committed);
        earliest([
            unsent,
            self.sender.lacks_encoder(self.pressing()).then_some(self.handled),
            self.changeover.deadline(),
            self.sender.deadline(),
            self.writer.deadline(),
            self.order.deadline(),
            self.bulletin.deadline(),
        ])
    }
}
