//! A source's part: encode, mix and send.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_codec::Encoder;
use rankcast_evidence::{Emitter, Terms};
use rankcast_plan::BoundPlan;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Event, Flight, Identity, Outbox, Time};

use crate::{
    format::Sheet,
    outlet::{Emitted, Outlet},
    route::Route,
};

/// Puts a source's committed flights into the mesh.
#[derive(Debug)]
pub struct Sender {
    outlet: Outlet,
    /// The last one used for each turn.
    routes: BTreeMap<u8, Arc<Route>>,
    encoder: Encoder,
    coded: Vec<u8>,
}

impl Sender {
    /// A sender for one stream.
    pub fn new(identity: &Identity) -> Self {
        Self {
            outlet: Outlet::new(identity),
            routes: BTreeMap::new(),
            encoder: Encoder::new(),
            coded: Vec::new(),
        }
    }

    /// Sends a committed flight under the plan that its header names, which must start at this node.
    /// Under any other it sends nothing, and raises an alarm.
    pub fn send(&mut self, flight: &Flight, plan: &BoundPlan, out: &mut Outbox) {
        if self.try_send(flight, plan, out).is_none() {
            let detail = format!(
                "batch {} names a plan that does not start at this source under its key, so receivers must \
                 fetch it by repair: check that the node's key is the one in the topology",
                flight.header().first
            );
            out.event(Event::Alarm { kind: "unsent".into(), detail });
        }
    }

    /// Takes children's requests out of a link's frames, and answers them.
    pub fn frames(&mut self, link: LinkId, frames: &mut Vec<Bytes>, out: &mut Outbox) {
        self.outlet.answer(link, frames, out);
    }

    /// Sends the notices that are due.
    pub fn tick(&mut self, out: &mut Outbox) {
        self.outlet.offers.tick(out);
    }

    /// When it next needs [`Sender::tick`].
    pub fn deadline(&self) -> Option<Time> {
        self.outlet.offers.deadline()
    }

    /// Takes a neighbour's message on [`Topic::Feed`](rankcast_wire::Topic::Feed).
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        self.outlet.muted.message(link, bytes, out);
    }

    fn try_send(&mut self, flight: &Flight, plan: &BoundPlan, out: &mut Outbox) -> Option<()> {
        let place = plan.plan.turn.place;
        self.routes.retain(|&at, route| at != place || route.plan.plan.hash() == plan.plan.hash());
        let route =
            self.routes.entry(place).or_insert_with(|| Route::new(plan.clone(), self.outlet.node).into());
        let route = route.for_code(flight.header().code, self.outlet.node);
        let terms = Terms::new(flight.header().clone(), route.plan.clone())?;
        let stage = route.stages.first().filter(|stage| stage.id == 0)?;
        let fed = self.outlet.muted.fed(stage.children.iter(), out.now);
        if fed.is_empty() && stage.dormant.is_empty() {
            return Some(());
        }

        let serial = self.outlet.serials.next(place, 0);
        let mut emitter = Emitter::new(&terms, 0, &self.outlet.key)?;
        let mut sheets = Vec::new();
        for (generation, payload) in (0..).zip(flight.payloads()) {
            let shape = terms.shape(generation)?;
            self.coded.resize(shape.n * shape.packet_len(), 0);
            self.encoder.encode(shape, payload, &mut self.coded);
            sheets.push(Sheet::new(
                serial,
                generation,
                (stage.width, shape.packet_len()),
                |packets, stride| {
                    emitter.mix_source(generation, &self.coded, packets, stride);
                },
            ));
        }
        out.count(Counter::Emissions, 1);
        let emission = emitter.sign()?;
        let dormant = self.outlet.dormant(stage, &emission, out.now);
        self.outlet.send(&terms, fed, dormant, &Emitted { serial, emission, sheets, ahead: None }, out);
        Some(())
    }
}
