//! Puts a node's part in receipts beside its stream's machine, which then never sees their traffic.

use rankcast_receipts::{Forwarder, Log, Part, Responder, Sight, Tally};
use rankcast_topology::StreamId;
use rankcast_wire::{Identity, Outbox, Time, Topic, earliest};

use super::{Keeper, Receiver, Relay, Source};
use crate::{Input, Machine, Output};

/// A stream's machine, as its part in receipts sees it.
pub trait Host: Machine {
    type Part: Part + Send;

    fn part(me: &Identity, stream: StreamId) -> Self::Part;

    /// Tells the part what has happened, and lets it do what is due.
    fn pump(&mut self, part: &mut Self::Part, out: &mut Outbox);
}

pub struct WithReceipts<M: Host> {
    machine: M,
    part: M::Part,
}

impl<M: Host> WithReceipts<M> {
    pub fn new(machine: fn(&Identity, StreamId) -> M, me: &Identity, stream: StreamId) -> Self {
        Self { machine: machine(me, stream), part: M::part(me, stream) }
    }

    /// Returns what is left of an input for the machine.
    fn take(&mut self, input: Input, out: &mut Outbox) -> Option<Input> {
        let is_due = |deadline: Option<Time>| deadline.is_some_and(|due| due <= out.now);
        match input {
            Input::Tick if is_due(self.part.deadline()) && !is_due(self.machine.deadline()) => return None,
            Input::Request(request) => return self.part.request(request, out).map(Input::Request),
            Input::Message { link, topic: Topic::Receipt, bytes } => {
                self.part.message(link, &bytes, out);
                return None;
            }
            Input::Link { link, up } => self.part.link(link, up),
            Input::Topology(ref mesh) => self.part.set_mesh(mesh),
            _ => {}
        }
        Some(input)
    }
}

impl<M: Host> Machine for WithReceipts<M> {
    fn handle(&mut self, input: Input, out: &mut Output) {
        if let Some(input) = self.take(input, &mut out.io) {
            self.machine.handle(input, out);
        }
        self.machine.pump(&mut self.part, &mut out.io);
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.machine.deadline(), self.part.deadline()])
    }
}

impl Host for Source {
    type Part = Tally;

    fn part(me: &Identity, stream: StreamId) -> Tally {
        Tally::new(me, stream)
    }

    fn pump(&mut self, tally: &mut Tally, out: &mut Outbox) {
        let log = || Some(Log { extent: self.writer.extent()?, history: self.writer.history()? });
        tally.set_epoch(self.writer.epoch(), log, out);
        self.commits.drain(..).for_each(|(next, history)| tally.committed(next, history, out.now));
        tally.pump(out);
    }
}

impl Host for Receiver {
    type Part = Responder;

    fn part(me: &Identity, stream: StreamId) -> Responder {
        Responder::new(me, stream)
    }

    fn pump(&mut self, responder: &mut Responder, out: &mut Outbox) {
        self.arrivals.drain(..).for_each(|arrival| responder.arrived(arrival));
        let order = &mut self.order;
        responder.set_needed(order.needed(out.now));
        let sight = || Sight { log: order.extent(), round_trip: order.round_trip() };
        let missing = responder.pump(sight, out);
        if !missing.is_empty() {
            order.fetch(missing, out);
        }
    }
}

/// A role that only passes receipts on.
pub trait Between: Machine {}

impl Between for Relay {}
impl Between for Keeper {}

impl<M: Between> Host for M {
    type Part = Forwarder;

    fn part(me: &Identity, stream: StreamId) -> Forwarder {
        Forwarder::new(me, stream)
    }

    fn pump(&mut self, forwarder: &mut Forwarder, out: &mut Outbox) {
        forwarder.pump(out);
    }
}
