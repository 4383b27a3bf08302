//! Makes a stream's flights ahead of time, with a real source's sender and a real relay's lane.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankcast_protocol::{Input, Machine, Output};
use rankcast_topology::{LinkId, StreamId};
use rankcast_wire::{Action, Flight, Lane, Outbox, Time, Topic};

use super::{
    Cast,
    author::{Author, Offer, START, clock, load},
};
use crate::{
    hooks::{Post, PostOrders},
    load::Due,
    records::Micros,
    scenario::StreamSpec,
};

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
    author: Author,
    relay: Box<dyn Machine>,
    out: Output,
}

impl Tape {
    pub fn prepare(cast: &Cast, spec: &StreamSpec, flight: usize) -> Result<Self> {
        let mut studio = Studio::new(cast, spec)?;
        let (mesh, relay) = (cast.deployment.mesh(), cast.identity(cast.relay, "").node);
        let link = mesh.neighbours(studio.author.source.node).iter().find(|far| far.node == relay);
        let link = link.with_context(|| format!("{}'s source has no link to the relay", spec.name))?.link;
        let plan = studio.author.plan_message();
        mesh.neighbours(relay)
            .iter()
            .for_each(|far| _ = studio.tell(Input::Link { link: far.link, up: true }));
        studio.tell(Input::Message { link, topic: Topic::Plan, bytes: plan.clone() });

        let takes = load(cast, spec).chunks(flight).map(|dues| studio.record(dues)).collect::<Result<_>>()?;
        Ok(Self { stream: studio.author.plan.plan.stream, link, plan, offers: studio.author.offers, takes })
    }
}

impl Studio {
    fn new(cast: &Cast, spec: &StreamSpec) -> Result<Self> {
        let author = Author::new(cast, spec)?;
        let (relay, lane) = (cast.identity(cast.relay, &spec.name), Lane::Stream(author.plan.plan.stream));
        let post = Post::new(PostOrders::new(cast.scenario, cast.relay), drop);
        post.begin(START.0 as Micros);
        let relay = post.wrap(&relay, lane, rankcast_protocol::machine(&relay, lane));
        Ok(Self { author, relay, out: Output::new(lane) })
    }

    fn record(&mut self, dues: &[Due]) -> Result<Take> {
        let (closed, mut sent) = (clock(&dues[dues.len() - 1]), Outbox::new(self.out.io.lane));
        (sent.now, self.out.io.now, self.out.io.wall) = (closed, closed, closed.0);
        let flight = self.author.send(dues, &mut sent);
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
        |action| if let Action::Frames { link, frames, .. } = action { Some((link, frames)) } else { None };
    out.actions.drain(..).filter_map(frames).collect()
}
