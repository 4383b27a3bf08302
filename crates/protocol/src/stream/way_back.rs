//! Puts a node's parts in receipts and in the history beside its stream's machine, which never sees their traffic.

use rankcast_history::{Commits, Courier, Desk, Marks, Post};
use rankcast_receipts::{Forwarder, Log, Part, Responder, Sight, Tally};
use rankcast_topology::StreamId;
use rankcast_wire::{Identity, Outbox, Seq, Time, Topic, api::Request, earliest};

use super::{Keeper, Receiver, Relay, Source};
use crate::{Input, Machine, Output};

/// A stream's machine, as those parts see it.
pub trait Host: Machine + Sized {
    type Part: Part + Send;
    type Post: Post + Send;
    /// What it keeps for monitors to ask about.
    type Notes: Send;

    fn parts(me: &Identity, stream: StreamId) -> Parts<Self>;

    /// Tells the parts what has happened, and lets them do what is due.
    fn pump(&mut self, parts: &mut Parts<Self>, out: &mut Outbox);

    /// Tells the mesh lane what it can know only with the parts' help.
    fn report(&mut self, _: &mut Parts<Self>, _: &mut Output) {}

    /// Its notes, if they must outlast a restart.
    fn marks(_: &mut Self::Notes) -> Option<&mut Marks> {
        None
    }

    /// See [`Output::end_at_start`].
    fn end_at_start(&self) -> Option<Seq> {
        None
    }
}

type Parts<M> = (<M as Host>::Part, <M as Host>::Post, <M as Host>::Notes);

pub struct WithWayBack<M: Host> {
    machine: M,
    parts: Parts<M>,
    has_told_end: bool,
}

impl<M: Host> WithWayBack<M> {
    pub fn new(machine: fn(&Identity, StreamId) -> M, me: &Identity, stream: StreamId) -> Self {
        Self { machine: machine(me, stream), parts: M::parts(me, stream), has_told_end: false }
    }

    /// Returns what is left of an input for the machine.
    fn take(&mut self, input: Input, out: &mut Outbox) -> Option<Input> {
        let is_due = |deadline: Option<Time>| deadline.is_some_and(|due| due <= out.now);
        let (part, post, notes) = &mut self.parts;
        match input {
            Input::Tick if is_due(part.deadline()) && !is_due(self.machine.deadline()) => return None,
            Input::Request(Request::Times(records)) => {
                M::marks(notes)?.restore(&records);
                return None;
            }
            Input::Request(request) => return part.request(request, out).map(Input::Request),
            Input::Message { link, topic: Topic::Receipt, bytes } => {
                part.message(link, &bytes, out);
                return None;
            }
            Input::Message { link, topic: Topic::History, bytes } => {
                post.message(link, &bytes, out);
                return None;
            }
            Input::Link { link, up } => part.link(link, up),
            Input::Key(ref key) => {
                part.set_key(key);
                post.set_key(key);
            }
            Input::Topology(ref mesh) => {
                part.set_mesh(mesh);
                post.set_mesh(mesh);
            }
            _ => {}
        }
        Some(input)
    }
}

impl<M: Host> Machine for WithWayBack<M> {
    fn handle(&mut self, input: Input, out: &mut Output) {
        if let Some(input) = self.take(input, &mut out.io) {
            self.machine.handle(input, out);
        }
        self.machine.pump(&mut self.parts, &mut out.io);
        self.machine.report(&mut self.parts, out);
        out.received = self.parts.0.take_record(out.io.now);
        out.times = M::marks(&mut self.parts.2).and_then(Marks::take_record);
        out.end_at_start =
            self.machine.end_at_start().filter(|_| !std::mem::replace(&mut self.has_told_end, true));
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.machine.deadline(), self.parts.0.deadline(), self.parts.1.deadline()])
    }
}

impl Host for Source {
    type Part = Tally;
    type Post = Desk;
    type Notes = Commits;

    fn parts(me: &Identity, stream: StreamId) -> Parts<Self> {
        (Tally::new(me, stream), Desk::new(me, stream), Commits::default())
    }

    fn pump(&mut self, (tally, desk, commits): &mut Parts<Self>, out: &mut Outbox) {
        let log = || Some(Log { extent: self.writer.extent()?, history: self.writer.history()? });
        tally.set_epoch(self.writer.epoch(), log, out);
        for flight in self.commits.drain(..) {
            tally.committed(&flight, out.now);
            if desk.is_watched() {
                commits.push(&flight, flight.header().signer, out.wall);
            }
        }
        let has_expired = |seq| {
            self.writer.extent().is_some_and(|log| seq < log.oldest)
                || self.writer.lost().iter().any(|lost| lost.contains(&seq))
        };
        tally.pump(has_expired, |seq, out| self.order.look_up(seq, out), out);
        desk.pump(|ask| commits.answer(ask, self.writer.extent()), out);
    }
}

impl Host for Receiver {
    type Part = Responder;
    type Post = Desk;
    type Notes = Marks;

    fn parts(me: &Identity, stream: StreamId) -> Parts<Self> {
        (Responder::new(me, stream), Desk::new(me, stream), Marks::new(me))
    }

    fn report(&mut self, (responder, ..): &mut Parts<Self>, out: &mut Output) {
        Receiver::report(self, responder, out);
    }

    fn marks(marks: &mut Marks) -> Option<&mut Marks> {
        Some(marks)
    }

    fn end_at_start(&self) -> Option<Seq> {
        Some(self.order.end_at_start()).filter(|&end| end < Seq::MAX)
    }

    fn pump(&mut self, (responder, desk, marks): &mut Parts<Self>, out: &mut Outbox) {
        let new = self
            .arrivals
            .readable
            .drain(..)
            .filter_map(|(arrival, digits)| Some((responder.arrived(arrival)?, digits)));
        new.filter(|_| desk.is_watched())
            .for_each(|(seqs, digits)| marks.push(seqs, digits, self.order.end_at_start(), out));
        let order = &mut self.order;
        if let Some(from) = order.take_news() {
            responder.pass(from, |seqs, history| order.passage(seqs, history));
        }
        responder.follow(order.handed(), order.end_at_start());
        let sight = || Sight { log: order.extent(), round_trip: order.round_trip() };
        let missing = responder.pump(sight, out);
        if !missing.is_empty() {
            order.fetch(missing, out);
        }
        desk.pump(|ask| Some(marks.answer(ask, responder.first_missing(&order.extent()))), out);
    }
}

impl Host for Keeper {
    type Part = Forwarder;
    type Post = Desk;
    type Notes = ();

    fn parts(me: &Identity, stream: StreamId) -> Parts<Self> {
        (Forwarder::new(me, stream), Desk::new(me, stream), ())
    }

    fn pump(&mut self, (forwarder, desk, ()): &mut Parts<Self>, out: &mut Outbox) {
        forwarder.pump(out);
        desk.pump(
            |ask| self.backfill.answer(ask, self.log.extent(), &self.log.lost(), &self.log.away()),
            out,
        );
        self.read_for_backfill(out);
    }
}

impl Host for Relay {
    type Part = Forwarder;
    type Post = Courier;
    type Notes = ();

    fn parts(me: &Identity, stream: StreamId) -> Parts<Self> {
        (Forwarder::new(me, stream), Courier::new(me), ())
    }

    fn pump(&mut self, (forwarder, ..): &mut Parts<Self>, out: &mut Outbox) {
        forwarder.pump(out);
    }
}
