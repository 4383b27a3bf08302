//! A source's part: encode, mix and send.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use rankcast_codec::Encoder;
use rankcast_evidence::{Emitter, Terms};
use rankcast_plan::BoundPlan;
use rankcast_topology::{LinkId, SecretKey, Signed};
use rankcast_wire::{Counter, Event, Flight, FlightHeader, Help, Identity, Job, Outbox, Time};

use crate::{
    feed::{Word, supplied_children},
    format::{Serials, Sheet},
    generations::Generations,
    outlet::{Emitted, Outlet},
    route::Route,
};

/// Each takes up to 1.2 MB. Only keepers that are many flights away leave more uncommitted, and beside their delay the
/// encoder's is little.
const MOST_PREPARED: usize = 8;

thread_local! {
    /// Any thread may encode a flight. The bytes are one generation's packets, before they are mixed.
    static ENCODER: RefCell<(Encoder, Vec<u8>)> = RefCell::default();
}

/// A flight that has its serial, and may have been encoded.
#[derive(Debug)]
struct Prepared {
    header: Signed<FlightHeader>,
    encoding: Job<Option<(Terms, Emitted)>>,
    /// Whether this thread has seen to it that the encoding is under way.
    is_begun: bool,
    /// The outlet's, once it has left.
    serials: Serials,
}

/// Puts a source's committed flights into the mesh.
#[derive(Debug)]
pub struct Sender {
    outlet: Outlet,
    /// The last one used for each turn.
    routes: BTreeMap<u8, Arc<Route>>,
    prepared: VecDeque<Prepared>,
    /// The flight after those could not be prepared.
    is_stuck: bool,
}

impl Sender {
    /// A sender for one stream.
    pub fn new(identity: &Identity) -> Self {
        Self {
            outlet: Outlet::new(identity),
            routes: BTreeMap::new(),
            prepared: VecDeque::new(),
            is_stuck: false,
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

    /// How many of the next flights have been [prepared](Self::prepare), unless no more can be.
    pub fn prepared(&self) -> Option<usize> {
        Some(self.prepared.len()).filter(|&count| count < MOST_PREPARED && !self.is_stuck)
    }

    /// Lets another thread encode the next flight while that is being committed, and sends nothing. Should another flight
    /// commit in its place, only the work is lost.
    pub fn prepare(&mut self, flight: &Flight, plan: &BoundPlan) -> Option<Help> {
        let route = self.route(flight, plan);
        let prepared = self.has_children(&route).then(|| self.number(flight, &route)).flatten();
        self.is_stuck = prepared.is_none();
        Some(self.prepared.push_back_mut(prepared?).encoding.help())
    }

    /// Whether any of so many of the next flights has been prepared, and may still wait for a thread.
    pub fn lacks_encoder(&self, flights: usize) -> bool {
        self.prepared.iter().take(flights).any(|it| !it.is_begun)
    }

    /// Encodes the first of those, unless another thread has begun to.
    pub fn encode_next(&mut self, flights: usize) {
        if let Some(next) = self.prepared.iter_mut().take(flights).find(|it| !it.is_begun) {
            next.is_begun = true;
            next.encoding.advance();
        }
    }

    /// Takes children's requests out of a link's frames, and answers them.
    pub fn frames(&mut self, link: LinkId, frames: &mut Vec<Bytes>, out: &mut Outbox) {
        self.outlet.answer(link, frames, out);
    }

    /// Sends the notices that are due.
    pub fn tick(&mut self, out: &mut Outbox) {
        self.outlet.feeds.tick(out);
    }

    /// When it next needs [`Sender::tick`].
    pub fn deadline(&self) -> Option<Time> {
        self.outlet.feeds.deadline()
    }

    /// Takes a neighbour's message on [`Topic::Feed`](rankcast_wire::Topic::Feed).
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        if let Some(Word::Declined(why)) = Word::read(bytes, out) {
            self.outlet.feeds.hear(link, why, out.now);
            self.review(out);
        }
    }

    /// Notes that a link came up or went down. What was said in one session does not hold in the next.
    pub fn link(&mut self, link: LinkId) {
        self.outlet.feeds.forget(link);
    }

    fn review(&mut self, out: &mut Outbox) {
        let Some(newest) = self.routes.values().max_by_key(|route| route.plan.plan.number) else { return };
        let children = supplied_children(self.routes.values().map(|route| &**route), |_, _| true);
        self.outlet.feeds.review(&children, false, &newest.plan.mesh, out);
        if cfg!(debug_assertions) {
            self.outlet.feeds.check();
        }
    }

    fn try_send(&mut self, flight: &Flight, plan: &BoundPlan, out: &mut Outbox) -> Option<()> {
        let (route, mut later) = (self.route(flight, plan), std::mem::take(&mut self.prepared));
        self.is_stuck = false;
        let stage = route.stages.first().filter(|stage| stage.id == 0)?;
        self.review(out);
        if !stage.addressed.wanted(flight.header()).is_empty() {
            let (terms, Outlet { pusher, key, feeds, .. }) =
                (Terms::new(flight.header().clone(), plan.clone())?, &mut self.outlet);
            let generations = Vec::from_iter(flight.generations());
            pusher.push(
                (&terms, stage.id, key),
                &stage.addressed,
                &generations,
                |link| !feeds.is_cut(link),
                out,
            );
        }
        if !self.has_children(&route) {
            return Some(());
        }
        // Children take a gap in the serials for a loss, so those behind a flight that is not sent are encoded anew.
        let ready = later.pop_front_if(|next| next.header == *flight.header().signed());
        if ready.is_some() {
            self.prepared = later;
        }
        let Prepared { encoding, serials, .. } = ready.or_else(|| self.number(flight, &route))?;
        let Some((terms, emitted)) = encoding.finish() else {
            self.prepared.clear();
            return None;
        };
        self.outlet.serials = serials;
        out.count(Counter::Emissions, 1);
        let fed = self.outlet.feeds.fed(stage.children.iter());
        let dormant = self.outlet.dormant(stage, emitted.emission.stages());
        self.outlet.send(&terms, fed, dormant, &emitted, out);
        Some(())
    }

    fn route(&mut self, flight: &Flight, plan: &BoundPlan) -> Arc<Route> {
        let place = plan.plan.turn.place;
        self.routes.retain(|&at, route| at != place || route.plan.plan.hash() == plan.plan.hash());
        let route =
            self.routes.entry(place).or_insert_with(|| Route::new(plan.clone(), self.outlet.node).into());
        route.for_code(flight.header().code, self.outlet.node)
    }

    /// Whether any child takes the feed, or may call for it.
    fn has_children(&self, route: &Route) -> bool {
        route.stages.first().is_some_and(|stage| {
            !stage.dormant.is_empty() || !self.outlet.feeds.fed(stage.children.iter()).is_empty()
        })
    }

    /// Gives a flight the serial after those that are prepared.
    fn number(&self, flight: &Flight, route: &Route) -> Option<Prepared> {
        let terms = Terms::new(flight.header().clone(), route.plan.clone())?;
        let width = route.stages.first().filter(|stage| stage.id == 0)?.width;
        let mut serials = self.prepared.back().map_or(&self.outlet.serials, |last| &last.serials).clone();
        let serial = serials.next(route.plan.plan.turn.place, 0);
        let (payloads, key) = (flight.payloads().to_vec(), self.outlet.key.clone());
        let encoding = Job::new(move || {
            encode(&terms, &payloads, (serial, width), &key).map(|emitted| (terms, emitted))
        });
        Some(Prepared { header: flight.header().signed().clone(), encoding, is_begun: false, serials })
    }
}

/// The source's emission of a flight, with `width` packets of each generation.
fn encode(terms: &Terms, payloads: &[Bytes], (serial, width): (u32, u8), key: &SecretKey) -> Option<Emitted> {
    let mut emitter = Emitter::new(terms, 0, key)?;
    let sheet = |(generation, payload): (u8, &Bytes)| {
        let shape = terms.shape(generation)?;
        ENCODER.with_borrow_mut(|(encoder, coded)| {
            coded.resize(shape.n * shape.packet_len(), 0);
            encoder.encode(shape, payload, coded);
            Some(Sheet::new(serial, generation, (width, shape.packet_len()), |packets, stride| {
                emitter.mix_source(generation, coded, packets, stride);
            }))
        })
    };
    let sheets = (0..).zip(payloads).map(sheet).collect::<Option<_>>()?;
    Some(Emitted {
        serial,
        emission: emitter.sign()?,
        sheets,
        ahead: None,
        copy: None,
        uncopied: Generations::NONE,
    })
}
