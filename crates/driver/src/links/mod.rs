//! The node's links, which worker 0 runs.

mod callers;
mod change;
mod dismissals;
mod known;
mod search;

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

pub use known::is_former;
use known::{Known, may_linger};
use rankcast_link::{Event, Kind, Link};
use rankcast_protocol::Input;
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{BEAT, Carriage, Counter, Identity, Lane, LinkHealth, Phase, Time, Topic};

use crate::{
    Class, Datagrams, Host, LinkMail, Mail, Message, Report, Route, Run, Work, backlog::ROUND_WORK, mail::Up,
    worker::Worker,
};

/// The links' health is reported on every beat, and this often while the worker is awake anyway.
const REPORT: Duration = Duration::from_millis(250);

pub(crate) struct Links<O> {
    known: Known,
    slots: BTreeMap<LinkId, Slot<O>>,
    routes: BTreeMap<Route, LinkId>,
    /// For the true route of each neighbour that dials out, the one with its stand-in.
    callers: BTreeMap<Route, Route>,
    dismissals: dismissals::Dismissals,
    pending: Option<change::Pending>,
    buffer: Vec<u8>,
    beat_at: Time,
    report_at: Time,
    /// When to try again for a link whose port could not be bound.
    retry_at: Time,
}

struct Slot<O> {
    /// Boxed, so that all slots' deadlines lie in a few cache lines.
    link: Box<Link>,
    outlet: O,
    /// When the link needs to advance, which is at once after any input.
    due: Time,
    /// When the last datagram that it took reached the machine.
    heard: Time,
    /// Whether the topology no longer has it, or its session is under a former id. Lanes take it to be down.
    lingers: bool,
}

impl<O: Clone> Links<O> {
    pub fn new(identity: &Identity, known: &[u8]) -> Self {
        let (slots, routes, callers, dismissals, buffer, beat_at, report_at) = Default::default();
        let known = Known::new(identity.node, &identity.mesh, known);
        Self {
            known,
            slots,
            routes,
            callers,
            dismissals,
            buffer,
            beat_at,
            report_at,
            pending: None,
            retry_at: Time::NEVER,
        }
    }

    pub fn deadline(&self) -> Time {
        let adopt_at = self.pending.as_ref().map(|pending| pending.until);
        self.slots
            .values()
            .map(|slot| slot.due)
            .chain(adopt_at)
            .fold(self.beat_at.min(self.rewire_at()), Time::min)
    }

    fn rewire_at(&self) -> Time {
        self.known.deadline().min(self.retry_at)
    }

    pub fn health(&self, mesh: &Mesh) -> impl Iterator<Item = (LinkId, bool, LinkHealth)> {
        let current = self.slots.iter().filter(|(id, _)| mesh.links.contains_key(id));
        current.map(|(&id, slot)| (id, slot.is_up(), slot.link.health()))
    }

    /// Sends each part of a read on its way: to its link, to the backlog or to another worker.
    pub fn sort(&mut self, datagrams: Datagrams, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        let Datagrams { route, ref read, segment, reached } = datagrams;
        if let Some(notice) = dismissals::parse(&read.bytes[..segment.min(read.bytes.len())]) {
            return self.take_dismissal(notice, route.far, local, host);
        }
        if self.sort_labelled(&datagrams, local, host) {
            return;
        }
        self.dismiss_caller(route, &local.identity.mesh, host);
        let link = self.routes.get(&route).or_else(|| self.routes.get(self.callers.get(&route)?));
        let Some(&link) = link.filter(|_| !read.bytes.is_empty()) else {
            self.known.note_stray(route.near, route.far, reached);
            return host.count(Counter::Stray, datagrams.count());
        };
        self.slots[&link].link.gate().note_arrival(reached, &read.bytes, segment);
        for (kind, read) in datagrams.read.into_runs(segment) {
            let count = read.bytes.len().div_ceil(segment) as u64;
            let run = |read| Run::new(link, kind, read, segment, reached);
            let taken = match kind {
                _ if local.backlog.is_passed_by(kind) => {
                    self.hear(link, reached, Some(route.far), read.bytes.chunks(segment), local, host);
                    true
                }
                Kind::Frames(lane) if !local.runs(lane) => {
                    let run = run(read);
                    let weight = run.weight();
                    offer(lane, Mail::Sealed(run), Class::Frames, weight, local, host)
                }
                _ => local.admit(run(read), host).is_ok(),
            };
            if !taken {
                host.count(Counter::FramesShed, count);
                self.slots[&link].link.gate().excuse_loss(count);
            }
        }
    }

    /// Gives a link its own datagrams.
    pub fn hear<'a>(
        &mut self,
        link: LinkId,
        reached: Time,
        from: Option<SocketAddr>,
        datagrams: impl Iterator<Item = &'a [u8]>,
        local: &mut Worker<O>,
        host: &mut dyn Host<O>,
    ) {
        self.send_outgoing(local, host);
        let (Some(slot), now) = (self.slots.get_mut(&link), host.now()) else { return };
        for datagram in datagrams {
            host.spend(Work::LinkDatagram, 1, 0);
            host.count(Counter::Stray, (!slot.link.receive_from(now, reached, from, datagram)).into());
        }
        (slot.due, slot.heard) = (now, slot.heard.max(reached));
        // Frames right behind these may need the session that these began.
        self.dispatch(link, local, host);
    }

    pub fn take(&mut self, mail: LinkMail, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        match mail {
            LinkMail::Topology(mesh, key) => self.prepare(mesh, key, local, host),
            LinkMail::Send(message) => self.send(message, host),
            LinkMail::Busy(link) => drop(self.slots.entry(link).and_modify(|slot| slot.due = host.now())),
            LinkMail::Unclaimed(datagrams) => self.sort(*datagrams, local, host),
        }
    }

    /// Call it before a session can change, so that no message goes out in a later one than its lane knew of.
    fn send_outgoing(&mut self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        local.outgoing.drain(..).for_each(|message| self.send(message, host));
    }

    fn send(
        &mut self,
        Message { link, lane, topic, bytes, carriage, ticket }: Message,
        host: &mut dyn Host<O>,
    ) {
        let open = self.slots.get_mut(&link).filter(|slot| match slot.lingers {
            true => may_linger(lane, topic, &bytes),
            false => slot.link.is_up(),
        });
        let sent = open.is_some_and(|slot| {
            let now = host.now();
            let due = match carriage {
                Carriage::Reliable => slot.link.send_with(now, ticket, lane, topic, bytes).then_some(now),
                Carriage::Burst => slot.link.send_burst(now, lane, topic, bytes).then_some(now),
                Carriage::InTurn => slot.link.send_in_turn(now, ticket, lane, bytes).then_some(now),
                Carriage::Soft => slot.link.send_soft(now, lane, topic, bytes),
                Carriage::By(due) => slot.link.send_soft(due, lane, topic, bytes),
                Carriage::OnBeat(period) => {
                    slot.link.send_soft(slot.link.next_beat(now, period), lane, topic, bytes)
                }
            };
            due.inspect(|&due| slot.due = slot.due.min(due)).is_some()
        });
        host.count(Counter::MessagesDropped, (!sent).into());
    }

    /// Runs the links that have had input or are due.
    pub fn advance(&mut self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        // This goes first, so that word of an overload leaves in the round that finds it.
        if self.report_at <= host.now() {
            self.beat(host.now(), local, host);
        }
        self.send_outgoing(local, host);
        let (now, mut advanced) = (host.now(), Vec::new());
        // Every link's whole window in one round would hold up the next pulses, until a starved node lost its sessions.
        let share = ROUND_WORK / self.slots.values().filter(|slot| slot.due <= now).count().max(1);
        for (&id, slot) in self.slots.iter_mut().filter(|(_, slot)| slot.due <= now) {
            slot.advance(share, &mut self.buffer, host);
            advanced.push(id);
        }
        advanced.into_iter().for_each(|link| self.dispatch(link, local, host));
        self.adopt_if_ready(local, host);
        if self.rewire_at() <= now {
            self.rewire(local, host);
        }
    }

    fn beat(&mut self, now: Time, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        let phase = Phase::common(host.now(), host.wall());
        [self.beat_at, self.report_at] = [BEAT, REPORT].map(|period| now.next_beat(period, phase));
        for (&id, slot) in &mut self.slots {
            let terms = slot.link.terms();
            slot.link.set_phase(if terms.to_receiver { phase.downward(terms.node) } else { phase });
            slot.link.set_lag(local.load.lag);
            host.count(Counter::FramesShed, slot.link.gate().take_shed());
            host.count(Counter::MessagesDropped, slot.link.take_skipped());
            if slot.is_up() {
                self.known.note_up(id, now);
            }
        }
        let links = Vec::from_iter(self.health(&local.identity.mesh));
        host.report(Report::Beat(&links));
        let links = links.into_iter().map(|(link, _, health)| (link, health)).collect();
        let health = Input::Health { links, counters: Box::new(host.totals()) };
        offer(Lane::Mesh, Mail::Input(Lane::Mesh, health), Class::Notes, 1 << 10, local, host);
    }

    pub fn close(mut self, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        self.send_outgoing(local, host);
        self.slots.values_mut().for_each(|slot| slot.close(&mut self.buffer, host));
    }

    /// Passes a link's events on.
    fn dispatch(&mut self, link: LinkId, local: &mut Worker<O>, host: &mut dyn Host<O>) {
        self.follow_caller(link);
        while let Some(slot) = self.slots.get_mut(&link)
            && let Some(event) = slot.link.event()
        {
            if let Event::Up(session) = &event {
                slot.lingers = is_former(link) || session.is_former;
            }
            match event {
                Event::Up(_) if slot.lingers => slot.greet(&self.known, host.now()),
                Event::Message { lane, topic, bytes } if slot.lingers => {
                    if may_linger(lane, topic, &bytes) {
                        if self.known.hear(link, &bytes) {
                            slot.greet(&self.known, host.now());
                        }
                        let len = bytes.len();
                        offer(lane, Mail::Lingering(link, bytes), Class::Messages, len, local, host);
                    }
                }
                Event::Down if slot.lingers => {}
                _ if is_former(link) => {}
                Event::Message { lane, topic, bytes } => {
                    let (len, mail) = (bytes.len(), Mail::Message(Message::heard(link, lane, topic, bytes)));
                    let passed = offer(lane, mail, Class::Messages, len, local, host);
                    host.count(Counter::MessagesDropped, (!passed).into());
                }
                Event::Up(session) => {
                    let (gate, route) = (slot.link.gate().clone(), Route::of(slot.link.terms()));
                    let up =
                        Box::new(Up { session, gate, outlet: slot.outlet.clone(), route, since: slot.heard });
                    broadcast(|| Mail::Up(link, up.clone()), local, host);
                    host.report(Report::State(link, true));
                }
                Event::Down => {
                    broadcast(|| Mail::Down(link), local, host);
                    host.count(Counter::LinkDowns, 1);
                    host.report(Report::State(link, false));
                }
                Event::Refused(cause) => host.report(Report::Refused(link, cause)),
                Event::TooNarrow => host.report(Report::TooNarrow(link, slot.link.terms().mtu)),
            }
            self.send_outgoing(local, host);
        }
    }
}

/// Hands mail to a lane: at once if it runs on worker 0, or else if its worker has room.
fn offer<O: Clone>(
    lane: Lane,
    mail: Mail<O>,
    class: Class,
    bytes: usize,
    local: &mut Worker<O>,
    host: &mut dyn Host<O>,
) -> bool {
    if !local.runs(lane) {
        return host.offer(local.placement.worker(lane), mail, class, bytes);
    }
    local.take(mail, host);
    true
}

fn broadcast<O: Clone>(mail: impl Fn() -> Mail<O>, local: &mut Worker<O>, host: &mut dyn Host<O>) {
    (1..local.placement.workers).for_each(|worker| host.post(worker, mail()));
    local.take(mail(), host);
}

impl<O> Slot<O> {
    /// Whether lanes may use it.
    fn is_up(&self) -> bool {
        self.link.is_up() && !self.lingers
    }

    fn greet(&mut self, known: &Known, now: Time) {
        self.link.send(now, Lane::Mesh, Topic::Gossip, known.hello());
        self.due = now;
    }

    /// Sends until it has used up its `share` of bytes. It then stays due.
    fn advance(&mut self, mut share: usize, buffer: &mut Vec<u8>, host: &mut dyn Host<O>) {
        let now = host.now();
        self.link.advance(now);
        while let Some(segment) = self.link.transmit(now, buffer) {
            host.spend(Work::LinkDatagram, buffer.len().div_ceil(segment), 0);
            match self.link.destination() {
                Some(far) => host.send_unlinked(Route { near: self.link.terms().near, far }, buffer),
                None => host.send(&self.outlet, Duration::ZERO, buffer, segment),
            }
            share = share.saturating_sub(buffer.len());
            if share == 0 {
                return;
            }
        }
        self.due = self.link.deadline();
    }

    /// Ends the session, and tells the neighbour.
    fn close(&mut self, buffer: &mut Vec<u8>, host: &mut dyn Host<O>) {
        self.advance(usize::MAX, buffer, host);
        self.due = host.now();
        if let Some(mut farewell) = self.link.close(self.due) {
            let len = farewell.len();
            host.send(&self.outlet, Duration::ZERO, &mut farewell, len);
        }
    }
}
