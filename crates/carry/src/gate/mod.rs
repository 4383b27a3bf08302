//! The way in for frames, at relays and receivers alike.
//!
//! Packets pass only as part of a flight whose header the source signed, and over a feed that the flight's plan
//! gives this node. Nothing that one link sends can displace what another has sent. A stale flight is never
//! opened. A relay refuses its packets, and a receiver lets them pass to be checked.
//!
//! They also wait for the whole of their manifest. So the sender has sealed a voucher for every packet that
//! passes, and one that sends no voucher has only withheld. Meanwhile a relay may look at those that have a preview.

mod inbox;
mod lateness;
mod silence;
mod unread;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rankcast_evidence::Terms;
use rankcast_plan::{BoundPlan, Feed};
use rankcast_topology::{Buffer, Format, Hash, LinkId, Mesh, NodeId, PublicKey, Role, StreamId, Verified};
use rankcast_wire::{Counter, FlightHeader, Identity, Outbox, Seq, Time, first_of_era, flow::FeedEnd};

pub use self::window::FlightId;
use self::{
    inbox::{Inbox, Place, Slot, State},
    lateness::Lateness,
    silence::Silence,
    window::{Freshness, Window},
};
use crate::{
    Tallies,
    feed::Inbound,
    format::{Evidence, Frame, Label, Packet, Preview, Signal, Unpacker},
    generations::Generations,
    progress::Progress,
    route::Route,
};

/// The most batches that one heartbeat makes a node expect, unless the stream declares more in a second. A restarted log
/// skips far more numbers.
const MAX_EXPECTED: u64 = 10_000;

/// Frames are waiting for a plan that this node lacks. Nothing has vouched for the hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MissingPlan {
    /// The hash of the signed plan.
    pub hash: Hash,
    /// The link that the frames came over. An honest neighbour there holds the plan.
    pub link: LinkId,
}

/// Tells a flight's parcels apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParcelId {
    /// Its feed's place in [`Route::feeds`].
    pub feed: usize,
    pub serial: u32,
}

/// Part of a parcel.
#[derive(Debug)]
pub struct Arrival {
    pub flight: FlightId,
    /// The hash of the flight's header.
    pub header: Hash,
    pub parcel: ParcelId,
    /// The generations of the whole parcel.
    pub generations: Generations,
    /// Those whose last packet has come, or been overtaken, and that await no top-up.
    pub finished: Generations,
    /// Present in a parcel's first part.
    pub evidence: Option<Evidence>,
    /// None of them came before, and each has its generation's length.
    pub packets: Vec<Packet>,
}

/// A flight that has reached this node for the first time.
#[derive(Debug)]
pub struct Opened {
    pub flight: FlightId,
    pub terms: Terms,
    pub route: Arc<Route>,
}

/// A parcel of which more has come ahead of its manifest. See [`Gate::preview`].
#[derive(Clone, Copy, Debug)]
pub struct Previewed {
    pub flight: FlightId,
    pub parcel: ParcelId,
    link: LinkId,
}

/// What came through the gate.
#[derive(Debug, Default)]
pub struct Passed {
    pub opened: Vec<Opened>,
    pub arrivals: Vec<Arrival>,
    pub previewed: Vec<Previewed>,
    pub missing: Vec<MissingPlan>,
}

#[derive(Debug)]
pub struct Gate {
    pub node: NodeId,
    pub stream: StreamId,
    pub mesh: Mesh,
    pub tallies: Tallies,
    pub feeds: Inbound,
    window: Window,
    inboxes: BTreeMap<LinkId, Box<Inbox>>,
    /// What they may hold between them. Each is sure of an equal part.
    allowance: usize,
    pub down: BTreeSet<LinkId>,
    /// The keys that far ends had earlier in their present sessions.
    former_keys: BTreeSet<(LinkId, PublicKey)>,
    committed: Option<Seq>,
    /// The end of the furthest flight that has come.
    pub furthest: Seq,
    /// Whether a charge may cite single batches to this node.
    keeps_gaps: bool,
    /// When it last heard that the log had grown.
    news_at: Time,
    lateness: Lateness,
    silence: Silence,
}

impl Gate {
    pub fn new(identity: &Identity, stream: StreamId) -> Self {
        Self {
            node: identity.node,
            stream,
            mesh: identity.mesh.clone(),
            tallies: Tallies::default(),
            feeds: Inbound::default(),
            window: Window::default(),
            inboxes: BTreeMap::new(),
            allowance: identity.allowance(stream, Buffer::Early),
            down: BTreeSet::new(),
            former_keys: BTreeSet::new(),
            committed: None,
            furthest: 0,
            keeps_gaps: keeps_gaps(&identity.mesh, identity.node),
            news_at: Time(0),
            lateness: Lateness::default(),
            silence: Silence::default(),
        }
    }

    /// Moves to a newer topology. A link that stays up has proved any new key that this gives its far end.
    pub fn set_mesh(&mut self, mesh: Mesh) {
        self.keeps_gaps = keeps_gaps(&mesh, self.node);
        self.tallies.missed.retain(|link, _| self.keeps_gaps && mesh.links.contains_key(link));
        let before = std::mem::replace(&mut self.mesh, mesh);
        let rekeyed =
            before.neighbours(self.node).iter().filter(|far| before.key(far.node) != self.mesh.key(far.node));
        self.former_keys.extend(rekeyed.filter_map(|far| Some((far.link, before.key(far.node)?))));
        self.former_keys.retain(|&(_, key)| !self.mesh.is_revoked(key));
    }

    pub fn add_plan(&mut self, plan: BoundPlan, out: &mut Outbox) -> Passed {
        let mut passed = Passed::default();
        if plan.plan.stream == self.stream {
            self.window.add_plan(Route::new(plan, self.node), out.now);
        }
        for (link, mut inbox) in std::mem::take(&mut self.inboxes) {
            for serial in inbox.awaiting_plan() {
                let mut slot = inbox.take(serial, out.now);
                slot.state = State::Unlabelled;
                self.pass(link, &mut inbox, &mut slot, Vec::new(), &mut passed, out);
                inbox.put_back(slot, out);
            }
            self.inboxes.insert(link, inbox);
        }
        passed
    }

    /// Takes the notices out of a link's frames, and notes them unless this node declines its feed.
    pub fn notices(&mut self, link: LinkId, frames: &mut Vec<Bytes>, out: &mut Outbox) {
        frames.retain(|frame| {
            let Some(Signal::Notice(flights)) = Signal::parse(frame) else { return true };
            if !self.feeds.declines() {
                self.notice(link, flights, out);
            }
            false
        });
    }

    fn notice(&mut self, link: LinkId, flights: Vec<(Seq, u8)>, out: &mut Outbox) {
        self.feeds.heard(link, out.now);
        let dormant = self.window.serving().find_map(|route| Some((route, *route.dormant.get(&link)?)));
        if let Some((route, mut patience)) = dormant {
            // As when the usual parent has stopped in good order, is changing its key, or has ended the feed (F12).
            if Feed::usual(&route.feeds).all(|feed| feed.link.is_some_and(|link| self.is_over(link))) {
                patience.first = Duration::ZERO;
            }
            self.feeds.notice(link, flights, patience, out);
        } else if let Some(spared) = self.feeds.muted_notice(link, flights, self.grace(), out) {
            // A muted feed is charged with just what it would be if it ran.
            let is_late = |route| self.lateness.is_late(spared.start, route, true, out.now);
            if !self.window.newest_routes().any(is_late) {
                self.tallies.links.entry(link).or_default().came +=
                    (spared.end - spared.start).min(MAX_EXPECTED);
            }
        }
    }

    /// Whether a link is down, or its parent has ended the feed.
    fn is_over(&self, link: LinkId) -> bool {
        self.down.contains(&link) || self.feeds.ended(link).is_some()
    }

    /// Takes a parent's word. A monitor is told of a shortage beside any charge that follows from it.
    pub fn hear(&mut self, link: LinkId, ended: Option<FeedEnd>, now: Time) {
        self.feeds.hear(link, ended, now);
        self.tallies.links.entry(link).or_default().is_short = ended.is_some_and(FeedEnd::is_shortage);
    }

    /// Whether flights can be expected of a feed over a link.
    pub fn supplies(&self, link: LinkId, feed: &Feed, now: Time) -> bool {
        self.feeds.supplies((link, feed), self.mesh.format >= Format::Seven, now)
    }

    /// Whether any feed may still bring flights. With no feed in the plans, nobody can have said that none will.
    pub fn is_fed(&self, now: Time) -> bool {
        let mut feeds = self
            .newest_routes()
            .flat_map(|route| &route.feeds)
            .filter_map(|feed| Some((feed.link?, feed)))
            .peekable();
        feeds.peek().is_none() || feeds.any(|(link, feed)| self.supplies(link, feed, now))
    }

    /// Whether it has no feed, and a usual parent puts that down to a want of processor time.
    pub fn waits_for_time(&self, now: Time) -> bool {
        let mut usual =
            self.newest_routes().flat_map(|route| Feed::usual(&route.feeds)).filter_map(|feed| feed.link);
        usual.any(|link| self.feeds.ended(link) == Some(FeedEnd::NoTime)) && !self.is_fed(now)
    }

    fn grace(&self) -> Duration {
        Feed::grace(self.mesh.within_ms(self.stream))
    }

    pub fn frames(&mut self, link: LinkId, frames: Vec<Bytes>, out: &mut Outbox) -> Passed {
        self.down.remove(&link);
        self.window.sweep(out.now);
        let mut inbox = self.inboxes.remove(&link).unwrap_or_default();
        inbox.allowance =
            self.allowance.saturating_sub(self.held_bytes()).max(self.allowance / (self.inboxes.len() + 1));
        inbox.sweep(out);

        let (mut passed, mut left) = (Passed::default(), frames.len());
        let mut frames = frames.into_iter().filter_map(Frame::parse).peekable();
        let (mut malformed, top_ups) = (left, self.window.top_ups(link));
        while let Some(serial) = frames.peek().map(|frame| frame.head.serial) {
            let (mut slot, mut packets) = (inbox.take(serial, out.now), Vec::with_capacity(left.min(256)));
            let top_ups = top_ups.filter(|_| slot.is_lacking());
            while let Some(frame) = frames.next_if(|frame| frame.head.serial == serial) {
                top_ups.inspect(|&top_ups| inbox.asking.hear(&frame, top_ups, out.now));
                let ignored = matches!(slot.state, State::Refused);
                malformed -= usize::from(ignored || slot.unpacker.push(frame, &mut packets).is_some());
                left -= 1;
            }
            self.pass(link, &mut inbox, &mut slot, packets, &mut passed, out);
            inbox.put_back(slot, out);
        }
        out.count(Counter::Malformed, malformed as u64);
        self.inboxes.insert(link, inbox);
        passed
    }

    /// Places a parcel if it can be, and passes on what is new of it.
    fn pass(
        &mut self,
        link: LinkId,
        inbox: &mut Inbox,
        slot: &mut Slot,
        mut packets: Vec<Packet>,
        passed: &mut Passed,
        out: &mut Outbox,
    ) {
        if matches!(slot.state, State::Unlabelled | State::Previewed(_)) && slot.unpacker.has_manifest() {
            slot.state = match slot.unpacker.label().filter(|label| slot.unpacker.allows(label)) {
                Some(label) => match self.admit_header(link, inbox, &label, passed, out) {
                    Ok(header) => self.place(link, header, &label, &mut slot.unpacker, &mut packets, out),
                    Err(state) => state,
                },
                None => State::Refused,
            };
            if matches!(slot.state, State::Refused) {
                inbox.unread.keep_refused(std::mem::take(&mut slot.unpacker), out);
                out.count(Counter::ParcelsDropped, 1);
            }
        }
        if matches!(slot.state, State::Unlabelled)
            && let Some(label) = slot.unpacker.preview_label()
        {
            let place =
                label.and_then(|it| self.place_preview(link, inbox, it, &mut slot.unpacker, passed, out));
            slot.state = State::Previewed(place);
        }
        if let State::Previewed(Some((flight, feed))) = slot.state {
            passed.previewed.push(Previewed { flight, parcel: ParcelId { feed, serial: slot.serial }, link });
        }
        let State::Placed(place) = &mut slot.state else { return };
        let evidence = slot.unpacker.take_evidence();
        if evidence.is_some() || !packets.is_empty() {
            let (finished, came) = place.count(&packets);
            let fresh = (!came.is_empty()).then(|| self.window.get(&place.header)).flatten();
            if let Some(fresh) = fresh.as_ref().filter(|_| self.keeps_gaps && !place.late) {
                // A dormant feed stands in for any usual one, which may have been muted in its favour.
                let stands_in = fresh.route.feeds[place.feed].is_dormant();
                let floor = first_of_era(&self.mesh, self.stream, fresh.terms.header().first);
                for (_, gaps) in self.tallies.missed.iter_mut().filter(|(id, _)| stands_in || **id == link) {
                    came.iter().for_each(|at| gaps.came(floor, fresh.terms.header().seqs_of(at), out.now));
                }
            }
            let came =
                fresh.map_or(came.iter().count() as u64, |it| it.terms.header().batches_in(came.iter()));
            let tally = self.tallies.links.entry(link).or_default();
            tally.came += came;
            tally.late += if place.late { came } else { 0 };
            let Place { flight, header, feed, generations, .. } = *place;
            let parcel = ParcelId { feed, serial: slot.serial };
            passed.arrivals.push(Arrival {
                flight,
                header,
                parcel,
                generations,
                finished,
                evidence,
                packets,
            });
        }
    }

    /// Returns the flight and the feed of a preview's label, if a stage of this node can use it.
    fn place_preview(
        &mut self,
        link: LinkId,
        inbox: &mut Inbox,
        label: Label,
        unpacker: &mut Unpacker,
        passed: &mut Passed,
        out: &mut Outbox,
    ) -> Option<(FlightId, usize)> {
        self.window.serving().find(|route| !route.stages.is_empty())?;
        let header = self.admit_header(link, inbox, &label, passed, out).ok()?;
        let fresh = self.window.get(&header)?;
        let feed =
            feed_of(&fresh.route, link, &label).filter(|&feed| !fresh.route.feeds[feed].is_dormant())?;
        unpacker.open_preview(label, fresh.terms.header());
        Some((fresh.id, feed))
    }

    /// What has come of a parcel, unless its manifest has.
    pub fn preview(&self, Previewed { parcel, link, .. }: Previewed) -> Option<&Preview> {
        self.inboxes.get(&link)?.preview(parcel.serial)
    }

    /// Brings a label's header into the window, and returns its hash. Only a verified header is
    /// remembered, so a forgery can never make the real one look like a duplicate.
    fn admit_header(
        &mut self,
        link: LinkId,
        inbox: &mut Inbox,
        label: &Label,
        passed: &mut Passed,
        out: &mut Outbox,
    ) -> Result<Hash, State> {
        let claimed = label.header.clone().read().map_err(|_| State::Refused)?;
        let hash = claimed.hash();
        if self.window.get(&hash).is_some() {
            return Ok(hash);
        }
        let (route, stale) = match self.window.freshness(&claimed) {
            Freshness::New(route) => (route, false),
            Freshness::Stale(route) if route.stages.is_empty() && inbox.stale.take(out.now, 1) => {
                (route, true)
            }
            Freshness::Stale(_) => return Err(State::Refused),
            Freshness::PlanMissing => {
                if inbox.reminders.take(out.now, 1) {
                    passed.missing.push(MissingPlan { hash: claimed.plan, link });
                }
                return Err(State::AwaitingPlan);
            }
        };
        let route = route.for_code(claimed.code, self.node);
        feed_of(&route, link, label).filter(|_| inbox.forgeries.has(out.now, 1)).ok_or(State::Refused)?;
        let header = FlightHeader::verify_read(claimed, &self.mesh, self.stream).ok();
        let Some(terms) = header.and_then(|header| Terms::new(header, route.plan.clone())) else {
            inbox.forgeries.take(out.now, 1);
            out.count(Counter::Malformed, 1);
            return Err(State::Refused);
        };
        self.furthest = self.furthest.max(terms.header().seqs().end);
        let flight = self.window.insert(terms.clone(), Arc::clone(&route), stale, out.now);
        passed.opened.extend((!stale).then_some(Opened { flight, terms, route }));
        Ok(hash)
    }

    /// Whether a parcel is a last resort's, while a usual feed may still bring its flight.
    fn is_too_soon(&mut self, link: LinkId, header: &Hash, label: &Label, now: Time) -> bool {
        self.window.get(header).is_some_and(|fresh| {
            let (route, end) = (&fresh.route, fresh.terms.header().seqs().end);
            feed_of(route, link, label).is_some_and(|feed| route.plan.plan.is_last_resort(&route.feeds[feed]))
                && self.silence.may_bring(end, link, now)
        })
    }

    fn place(
        &mut self,
        link: LinkId,
        header: Hash,
        label: &Label,
        unpacker: &mut Unpacker,
        packets: &mut Vec<Packet>,
        out: &mut Outbox,
    ) -> State {
        // It is kept, and looked at again when the call for it is repeated.
        if self.is_too_soon(link, &header, label, out.now) {
            return State::Unlabelled;
        }
        let grace = self.grace();
        let place = self.window.get(&header).and_then(|fresh| {
            // False bytes are held against the key that the plan lists, so its holder must have sealed them.
            let key = fresh.terms.key(label.stage)?;
            let sealed =
                Some(key) == self.mesh.far_key(self.node, link) || self.former_keys.contains(&(link, key));
            let feed = feed_of(&fresh.route, link, label).filter(|_| sealed)?;
            let generations =
                Generations(label.generations) & Generations::below(fresh.terms.header().generations.len());
            let untallied = fresh.offer(feed, Some(generations).filter(|some| !some.is_empty())?)?;
            let end = fresh.terms.header().seqs().end;
            self.feeds.heard(link, out.now);
            if fresh.route.feeds[feed].is_dormant() {
                self.feeds.fed_by_dormant(link, end, fresh.is_covered(), out);
            } else {
                self.silence.fed(link, end, grace, out.now);
                self.feeds.fed_as_usual(link, fresh.terms.header().seqs(), fresh.is_covered(), out);
            }
            let ends = fresh.route.stages.is_empty() || self.feeds.has(end);
            let late = self.lateness.is_late(fresh.terms.header().first, &fresh.route, ends, out.now);
            let untallied = if fresh.stale || late && ends { Generations::NONE } else { untallied };
            unpacker.open(label, fresh.terms.header(), packets);
            let (slice_len, slice_end) = (label.packets.len(), label.packets.end.into());
            let (flight, counts) = (fresh.id, Default::default());
            let top_ups = fresh.route.feeds[feed].has_top_ups() && !fresh.stale;
            Some(Place {
                flight,
                header,
                feed,
                generations,
                untallied,
                late,
                top_ups,
                slice_len,
                slice_end,
                passed: 0,
                counts,
            })
        });
        place.map_or(State::Refused, State::Placed)
    }

    /// Notes that a link went down or came up. Its neighbour may have restarted, with new serials.
    pub fn link(&mut self, link: LinkId, up: bool) {
        self.former_keys.retain(|&(other, _)| other != link);
        if up {
            self.down.remove(&link);
        } else {
            self.down.insert(link);
            self.inboxes.remove(&link);
            self.feeds.forget(link);
            self.tallies.missed.remove(&link);
            self.tallies.links.entry(link).and_modify(|tally| tally.is_short = false);
        }
    }

    /// The terms and route of a flight whose packets have just passed.
    pub fn flight(&mut self, header: &Hash) -> Option<(Terms, Arc<Route>)> {
        self.window.get(header).map(|fresh| (fresh.terms.clone(), Arc::clone(&fresh.route)))
    }

    /// The terms of any flight whose plan it holds.
    pub fn terms(&self, header: &Verified<FlightHeader>) -> Option<Terms> {
        Terms::new(header.clone(), self.window.route(header.plan)?.plan.clone())
    }

    /// Keeps the trail of a parcel that has passed, and that nothing here needs any more.
    pub fn leave_unread(&mut self, arrival: Arrival, out: &Outbox) -> Option<()> {
        let (evidence, fresh) = (arrival.evidence?, self.window.get(&arrival.header)?);
        let inbox = self.inboxes.get_mut(&fresh.route.feeds[arrival.parcel.feed].link?)?;
        inbox.unread.keep(fresh.terms.header(), arrival.generations, evidence, out)
    }

    /// The trails that relays have sent, and that were dropped unread since the last call.
    pub fn take_unread(&mut self) -> Vec<(Seq, Bytes)> {
        let mut all = Vec::new();
        for (&link, inbox) in self.inboxes.iter_mut().filter(|(_, inbox)| !inbox.unread.trails.is_empty()) {
            let may_lie = self.mesh.neighbour(self.node, link).is_some_and(|far| far.role == Role::Relay);
            all.extend(inbox.unread.trails.drain(..).filter(|_| may_lie));
        }
        all
    }

    pub fn newest_routes(&self) -> impl Iterator<Item = &Route> {
        self.window.newest_routes()
    }

    /// A new flight's progress, which waits for no feed that is known to be over.
    pub fn progress(&self, route: &Route) -> Progress {
        let mut progress = Progress::new(&route.feeds);
        let over = route.feeds.iter().filter_map(|feed| feed.link).filter(|&link| self.is_over(link));
        over.for_each(|link| progress.give_up(route, link));
        progress
    }

    /// Notes that the log has committed everything below `next`, and expects it of the links whose feeds it has not declined.
    pub fn committed(&mut self, next: Seq, now: Time) {
        self.lateness.committed(next, now);
        // The numbers that a new era leaps over were never sent.
        let known =
            self.committed.map_or(next, |known| known.max(first_of_era(&self.mesh, self.stream, next)));
        let rate = self.mesh.streams.get(&self.stream).map_or(0, |stream| stream.rate.into());
        let news = next.saturating_sub(known).min(MAX_EXPECTED.max(rate));
        self.committed = self.committed.max(Some(next));
        if self.window.newest_routes().all(|route| route.feeds.is_empty()) {
            self.tallies.unplanned += news;
        }
        // The word to resume a feed may have to go all the way up, so a feed is due only a round trip later. These
        // batches left since the last news, and a link that misses a quarter of them is not yet short.
        let transit = self.window.newest_routes().map(|route| route.transit).max().unwrap_or_default();
        let last_news = if news > 0 { std::mem::replace(&mut self.news_at, now) } else { self.news_at };
        let owe = |link| self.feeds.had_taken(link, 2 * transit, last_news + now.since(last_news) / 4);
        let fed = |route: &&Route| Feed::usual(&route.feeds).filter_map(|feed| feed.link).any(owe);
        let routes = Vec::from_iter(self.window.newest_routes().filter(fed));
        self.tallies.unowed += if routes.is_empty() { news } else { 0 };
        self.tallies.expect(&routes, next - news..next, owe);
        if self.keeps_gaps && news > 0 {
            let usual =
                |route: &Route| BTreeSet::from_iter(Feed::usual(&route.feeds).filter_map(|it| it.link));
            // While flights take turns among plans, only an input that all of them use owes every batch.
            let mut owing = self.window.newest_routes().map(usual).reduce(|a, b| &a & &b).unwrap_or_default();
            owing.retain(|&link| owe(link) && !self.down.contains(&link));
            let missed = &mut self.tallies.missed;
            missed.iter_mut().filter(|(link, _)| !owing.contains(link)).for_each(|(_, gaps)| gaps.release());
            let sent = first_of_era(&self.mesh, self.stream, next)..next;
            owing
                .into_iter()
                .for_each(|link| missed.entry(link).or_default().expect(sent.clone(), now + transit));
        }
    }

    pub fn tick(&mut self, out: &mut Outbox) {
        self.window.sweep(out.now);
        for (&link, inbox) in &mut self.inboxes {
            inbox.sweep(out);
            inbox.asking.tick(link, out);
        }
        self.feeds.tick(out);
    }

    pub fn deadline(&self) -> Option<Time> {
        rankcast_wire::earliest(
            self.inboxes.values().map(|inbox| inbox.deadline()).chain([self.feeds.deadline()]),
        )
    }

    pub fn held_bytes(&self) -> usize {
        self.inboxes.values().map(|inbox| inbox.held_bytes()).sum()
    }
}

fn keeps_gaps(mesh: &Mesh, node: NodeId) -> bool {
    mesh.nodes.get(&node).is_some_and(|it| it.role == Role::Relay)
        && mesh.nodes.keys().any(|&other| mesh.addressed_only(other).is_some())
}

/// The place in the route of the feed that a label claims to fill.
fn feed_of(route: &Route, link: LinkId, label: &Label) -> Option<usize> {
    let claimed =
        |feed: &Feed| (feed.parent, feed.link, &feed.sent()) == (label.stage, Some(link), &label.packets);
    route.feeds.iter().position(claimed)
}
