//! A source without its log: it plans, signs and codes a stream's load.

use anyhow::{Context, Result};
use bytes::Bytes;
use rankcast_carry::Sender;
use rankcast_plan::{BoundPlan, Conditions, Plan};
use rankcast_protocol::PlanMessage;
use rankcast_topology::Verified;
use rankcast_wire::{Epoch, Flight, FlightHeader, Hashed, Identity, Outbox, Time, api::Publish, encode};

use super::Cast;
use crate::{
    load::{Due, Load, PUBLISHER},
    records::{Manifest, Micros, digest},
    scenario::StreamSpec,
};

pub const EPOCH: Epoch = 1;
/// What the source's clock shows when the load begins.
pub const START: Time = Time(60_000_000);

/// One batch as it was offered.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    /// How long after the load's beginning.
    pub at: Micros,
    pub hash: u64,
}

pub struct Author {
    pub source: Identity,
    pub plan: BoundPlan,
    /// The batches that it has signed.
    pub offers: Vec<Offer>,
    sender: Sender,
    valid_for_ms: Option<u32>,
}

/// A stream's batches, in order.
pub fn load(cast: &Cast, spec: &StreamSpec) -> Vec<Due> {
    let scenario = cast.scenario.clone();
    Load::new(&Manifest { zero: 0, simulated: false, memory_backed: false, scenario }, spec).collect()
}

/// When a batch is offered, on the source's clock.
pub fn clock(due: &Due) -> Time {
    Time(START.0 + due.at as u64)
}

impl Author {
    pub fn new(cast: &Cast, spec: &StreamSpec) -> Result<Self> {
        let source = cast.identity(&spec.sources[0], "feed");
        let stream =
            source.mesh.stream_named(&spec.name).context("the topology has the scenario's streams")?;
        let draft =
            rankcast_plan::plan(&source.mesh, stream, source.node, &Conditions::default()).plans.remove(0);
        let plan = Verified::sign(Plan { number: (EPOCH, 1), ..draft }, &source.key);
        Ok(Self {
            plan: BoundPlan { plan: plan.into(), mesh: source.mesh.clone() },
            offers: Vec::new(),
            sender: Sender::new(&source),
            source,
            valid_for_ms: spec.traffic.valid_for_ms,
        })
    }

    /// The message that brings its plan.
    pub fn plan_message(&self) -> Bytes {
        encode(&PlanMessage::Plan(self.plan.plan.signed().clone()))
    }

    /// Signs these batches as one flight, and sends it.
    pub fn send(&mut self, dues: &[Due], out: &mut Outbox) -> Flight {
        let header = FlightHeader {
            deployment: self.source.mesh.deployment,
            stream: self.plan.plan.stream,
            signer: self.source.node,
            epoch: EPOCH,
            plan: self.plan.plan.hash(),
            code: self.source.mesh.code,
            accepted: clock(&dues[0]),
            wall: 0,
            first: dues[0].request,
            generations: Vec::new(),
            lineage: None,
            version: None,
            counts: None,
        };
        let batch = |due: &Due| {
            let (payload, _) = due.make();
            self.offers.push(Offer { at: due.at, hash: digest(&payload) });
            let (request, valid_for_ms) = (due.request, self.valid_for_ms);
            Hashed::new(Publish {
                publisher: PUBLISHER.into(),
                request,
                resumes: false,
                repeats: false,
                epoch: None,
                made: None,
                valid_for_ms,
                to: Default::default(),
                payload,
            })
        };
        let flight = Flight::sign(header, dues.iter().map(batch).collect(), &self.source.key);
        self.sender.send(&flight, &self.plan, out);
        flight
    }
}
