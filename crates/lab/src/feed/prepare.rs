//! Makes a stream's flights ahead of time, with a real source's sender and a real relay's lane.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankcast_carry::Sender;
use rankcast_plan::{BoundPlan, Conditions, Plan};
use rankcast_protocol::{Input, Machine, Output, PlanMessage};
use rankcast_topology::{LinkId, StreamId, Verified};
use rankcast_wire::{
    Action, Epoch, Flight, FlightHeader, Hashed, Identity, Lane, Outbox, Time, Topic, api::Publish, encode,
};

use super::Cast;
use crate::{
    hooks::{Post, PostOrders},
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

/// A flight, and what the relay sends for it.
pub struct Take {
    /// When its last batch is offered, on the source's clock.
    pub closed: Time,
    pub flight: Flight,
    pub parcels: Vec<(LinkId, Vec<Bytes>)>,
}

/// All of one stream.
pub struct Tape {
    pub stream: StreamId,
    /// The link from the source to the relay.
    pub link: LinkId,
    /// The message that brings the plan.
    pub plan: Bytes,
    pub offers: Vec<Offer>,
    pub takes: Vec<Take>,
}

/// A source and its relay, in virtual time.
struct Studio {
    source: Identity,
    plan: BoundPlan,
    sender: Sender,
    relay: Box<dyn Machine>,
    out: Output,
}

impl Tape {
    pub fn prepare(cast: &Cast, spec: &StreamSpec, flight: usize) -> Result<Self> {
        let mut studio = Studio::new(cast, spec)?;
        let (mesh, relay) = (cast.deployment.mesh(), cast.identity(cast.relay, "").node);
        let link = mesh.neighbours(studio.source.node).iter().find(|far| far.node == relay);
        let link = link.with_context(|| format!("{}'s source has no link to the relay", spec.name))?.link;
        let plan = encode(&PlanMessage::Plan(studio.plan.plan.signed().clone()));
        mesh.neighbours(relay)
            .iter()
            .for_each(|far| _ = studio.tell(Input::Link { link: far.link, up: true }));
        studio.tell(Input::Message { link, topic: Topic::Plan, bytes: plan.clone() });

        let scenario = cast.scenario.clone();
        let load: Vec<_> =
            Load::new(&Manifest { zero: 0, simulated: false, memory_backed: false, scenario }, spec)
                .collect();
        let mut offers = Vec::new();
        let takes =
            load.chunks(flight).map(|dues| studio.record(spec, dues, &mut offers)).collect::<Result<_>>()?;
        Ok(Self { stream: studio.plan.plan.stream, link, plan, offers, takes })
    }
}

impl Studio {
    fn new(cast: &Cast, spec: &StreamSpec) -> Result<Self> {
        let source = cast.identity(&spec.sources[0], "feed");
        let stream =
            source.mesh.stream_named(&spec.name).context("the topology has the scenario's streams")?;
        let draft = rankcast_plan::plan(&source.mesh, stream, source.node, &Conditions::default()).plan;
        let plan = Verified::sign(Plan { number: (EPOCH, 1), ..draft }, &source.key);

        let (relay, lane) = (cast.identity(cast.relay, &spec.name), Lane::Stream(stream));
        let post = Post::new(PostOrders::new(cast.scenario, cast.relay), drop);
        post.begin(START.0 as Micros);
        Ok(Self {
            plan: BoundPlan { plan, mesh: source.mesh.clone() },
            sender: Sender::new(&source),
            source,
            relay: post.wrap(&relay, lane, rankcast_protocol::machine(&relay, lane)),
            out: Output::new(lane),
        })
    }

    fn record(&mut self, spec: &StreamSpec, dues: &[Due], offers: &mut Vec<Offer>) -> Result<Take> {
        let clock = |due: &Due| Time(START.0 + due.at as u64);
        let closed = clock(&dues[dues.len() - 1]);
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
            batches: Vec::new(),
        };
        let batch = |due: &Due| {
            let (payload, _) = due.make();
            offers.push(Offer { at: due.at, hash: digest(&payload) });
            let (request, valid_for_ms) = (due.request, spec.traffic.valid_for_ms);
            Hashed::new(Publish {
                publisher: PUBLISHER.into(),
                request,
                resumes: false,
                valid_for_ms,
                payload,
            })
        };
        let flight = Flight::sign(header, dues.iter().map(batch).collect(), &self.source.key);

        let mut sent = Outbox::new(self.out.io.lane);
        (sent.now, self.out.io.now, self.out.io.wall) = (closed, closed, closed.0);
        self.sender.send(&flight, &self.plan, &mut sent);
        let mut parcels = Vec::new();
        for (link, frames) in frames(&mut sent) {
            parcels.extend(self.tell(Input::Frames { link, frames }));
        }
        parcels.extend(self.tell(Input::Tick));
        ensure!(
            !parcels.is_empty(),
            "the relay sent nothing for batch {}; feed through one that forwards at once",
            dues[0].request
        );
        Ok(Take { closed, flight, parcels })
    }

    /// Returns the frames that the relay sends.
    fn tell(&mut self, input: Input) -> Vec<(LinkId, Vec<Bytes>)> {
        self.relay.handle(input, &mut self.out);
        self.out.notes.clear();
        frames(&mut self.out.io)
    }
}

fn frames(out: &mut Outbox) -> Vec<(LinkId, Vec<Bytes>)> {
    let frames =
        |action| if let Action::Frames { link, frames } = action { Some((link, frames)) } else { None };
    out.actions.drain(..).filter_map(frames).collect()
}
