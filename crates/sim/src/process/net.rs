//! A process's socket and links, run as the runtime runs them.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    net::SocketAddr,
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use rand::RngExt;
use rankcast_link::{Channel, Event, Keyring, Kind, Link, MAX_BATCH_BYTES, Terms, runs};
use rankcast_node::scheduling::{
    BACKLOG_BYTES, Backlog, Links, ROUND_WORK, Read, Run, is_former, may_linger, read_round,
};
use rankcast_protocol::Input;
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{Counter, Lane, LinkHealth, Time, Topic};

use super::Process;
use crate::{
    Group,
    agenda::Due,
    processor::{Cost, Processor},
    world::Outside,
};

/// What the kernel keeps for a socket where `net.core.rmem_max` has been raised to a usual 4 MiB.
const SOCKET_BYTES: usize = 4 << 20;
/// As in the runtime: how often links' health is reported.
const UPKEEP: Duration = Duration::from_millis(250);
/// The bytes of a QUIC packet from which its header's mask is drawn.
const MASK_SAMPLE: Range<usize> = 13..29;

thread_local! {
    /// Where frames are sealed.
    static BUFFER: RefCell<[u8; MAX_BATCH_BYTES]> = const { RefCell::new([0; MAX_BATCH_BYTES]) };
}

/// Datagrams that arrive together.
pub struct Datagrams {
    /// Where they arrive, and where they are from.
    route: (SocketAddr, SocketAddr),
    read: Read,
    segment: usize,
}

impl Datagrams {
    fn count(&self) -> usize {
        self.read.bytes.len().div_ceil(self.segment)
    }
}

pub(super) struct Net {
    keyring: Keyring,
    known: Links,
    ports: BTreeMap<LinkId, Port>,
    /// Each link by its near and far address.
    routes: BTreeMap<(SocketAddr, SocketAddr), LinkId>,
    /// What has not been read, with when it reached the machine.
    socket: VecDeque<(Time, Datagrams)>,
    socket_bytes: usize,
    backlog: Backlog,
    upkeep_at: Time,
}

/// This end of a link.
struct Port {
    link: Link,
    /// For as long as lanes take it to be up.
    channel: Option<Channel>,
    /// When the link needs to advance, which is at once after any input.
    advance_at: Time,
    /// When the pacer lets more frames go.
    release_at: Option<Time>,
    /// The datagrams that found the socket full. The kernel tells of them with its next read.
    overflowed: u64,
    /// Whether the topology no longer has it, or its session is under a former id.
    lingers: bool,
}

impl Net {
    pub fn new(keyring: Keyring, known: Links) -> Self {
        let (ports, routes, socket, socket_bytes, upkeep_at) = Default::default();
        let backlog = Backlog::new(BACKLOG_BYTES);
        Self { keyring, known, ports, routes, socket, socket_bytes, backlog, upkeep_at }
    }

    pub fn links_up(&self) -> Vec<LinkId> {
        self.ports.iter().filter(|(_, port)| port.channel.is_some()).map(|(&link, _)| link).collect()
    }

    pub fn is_drained(&self) -> bool {
        self.socket.is_empty() && self.backlog.is_empty()
    }

    pub fn deadline(&self) -> Time {
        let ports = self.ports.values().map(Port::deadline);
        ports.chain([self.known.deadline()]).fold(self.upkeep_at, Time::min)
    }
}

impl Port {
    fn deadline(&self) -> Time {
        self.release_at.map_or(self.advance_at, |at| at.min(self.advance_at))
    }

    fn greet(&mut self, known: &Links, now: Time) {
        self.link.send(now, Lane::Mesh, Topic::Gossip, known.hello());
        self.advance_at = now;
    }

    fn seal(&mut self, lane: Lane, frames: &[Bytes], processor: &mut Processor, outside: &mut Outside) {
        let Some(channel) = &mut self.channel else { return };
        BUFFER.with_borrow_mut(|buffer| {
            channel.seal(lane, frames, buffer, |batch, segment| {
                processor.spend(Cost::SEAL, batch.len().div_ceil(segment), batch.len());
                transmit(self.link.terms(), batch, segment, processor, outside);
            });
        });
    }

    /// Sends the frames whose turn has come.
    fn release(&mut self, now: Time, processor: &mut Processor, outside: &mut Outside) {
        while let Some((lane, frames)) = self.link.gate().release(now) {
            self.seal(lane, &frames, processor, outside);
        }
        self.release_at = self.link.gate().deadline();
    }

    fn advance(&mut self, now: Time, processor: &mut Processor, outside: &mut Outside) {
        self.link.advance(now);
        let mut batch = Vec::new();
        while let Some(segment) = self.link.transmit(now, &mut batch) {
            processor.spend(Cost::LINK_DATAGRAM, batch.len().div_ceil(segment), 0);
            transmit(self.link.terms(), &mut batch, segment, processor, outside);
        }
        self.advance_at = self.link.deadline();
    }

    /// Ends the session, and tells the neighbour.
    fn close(&mut self, now: Time, processor: &mut Processor, outside: &mut Outside) {
        self.advance(now, processor, outside);
        if let Some(mut farewell) = self.link.close(now) {
            let len = farewell.len();
            transmit(self.link.terms(), &mut farewell, len, processor, outside);
        }
        self.advance_at = now;
    }
}

/// Keys come from the system's randomness, so nothing may depend on what sealed bytes are. A bit that is flipped in
/// this byte of a datagram always has the same effect.
fn flipped(len: usize, _: usize) -> usize {
    if MASK_SAMPLE.contains(&(len - 1)) { MASK_SAMPLE.start - 1 } else { len - 1 }
}

/// Puts a batch on a link's wire.
fn transmit(
    terms: &Terms,
    batch: &mut [u8],
    segment: usize,
    processor: &mut Processor,
    outside: &mut Outside,
) {
    processor.spend(Cost::SEND, 1, batch.len());
    let wire = outside.wires.get_mut(&(terms.link, terms.node)).expect("links stay laid");
    let route = (terms.far, terms.near);
    // A link that is tried at another address may reach the far end of a different one.
    let mut listeners =
        outside.listeners.iter().filter(|&(&(other, _), _)| other == route).map(|(_, far)| far);
    let Some(&far) = outside.listeners.get(&(route, terms.link)).or_else(|| listeners.next()) else { return };
    for Group { at, span } in
        wire.send(processor.at(), batch, segment, terms.mtu - terms.max_datagram, flipped)
    {
        let datagrams = Datagrams { route, read: Read::copy(&batch[span]), segment };
        outside.agenda.add(at, Due::Arrival(far, datagrams));
    }
}

impl Process {
    /// Takes datagrams into the socket, if it has room.
    pub fn arrive(&mut self, datagrams: Datagrams, outside: &mut Outside) {
        if self.net.socket_bytes >= SOCKET_BYTES {
            self.counted.add(Counter::Overflowed, 1);
            if let Some(&link) = self.net.routes.get(&datagrams.route) {
                self.net.ports.entry(link).and_modify(|port| port.overflowed += datagrams.count() as u64);
            }
            return;
        }
        self.net.socket_bytes += datagrams.read.bytes.len();
        self.net.socket.push_back((Time(outside.agenda.now.0 + self.clock_offset), datagrams));
        self.stir(outside);
    }

    /// Reads from the socket, and works on the backlog.
    pub(super) fn receive(&mut self, outside: &mut Outside) {
        read_round(|| {
            let (reached, datagrams) = self.net.socket.pop_front()?;
            let len = datagrams.read.bytes.len();
            self.net.socket_bytes -= len;
            self.processor.spend(Cost::READ, 1, len);
            self.sort(reached, datagrams, outside);
            Some(len)
        });
        let mut work = 0;
        while work < ROUND_WORK
            && let Some(run) = self.net.backlog.next()
        {
            work += run.work();
            match run.kind {
                Kind::Frames(lane) => self.open(lane, run, outside),
                Kind::Messages | Kind::Session => self.hear(run.link, run.reached, run.datagrams(), outside),
            }
        }
    }

    fn sort(&mut self, reached: Time, datagrams: Datagrams, outside: &mut Outside) {
        let Datagrams { route, ref read, segment } = datagrams;
        let found =
            self.net.routes.get(&route).and_then(|&link| Some((link, self.net.ports.get_mut(&link)?)));
        let Some((link, port)) = found else {
            self.net.known.note_stray(route.0, route.1, reached);
            return self.counted.add(Counter::Stray, datagrams.count() as u64);
        };
        let (gate, mut dropped) = (port.link.gate().clone(), std::mem::take(&mut port.overflowed));
        for (kind, bytes) in runs(&read.bytes, segment) {
            let part = || if bytes.len() == read.bytes.len() { read.clone() } else { Read::copy(bytes) };
            if self.net.backlog.is_passed_by(kind) {
                self.hear(link, reached, bytes.chunks(segment), outside);
            } else if !self.net.backlog.offer(Run::new(link, kind, part(), segment, reached)) {
                let shed = bytes.len().div_ceil(segment) as u64;
                self.counted.add(Counter::FramesShed, shed);
                dropped += shed;
            }
        }
        gate.excuse_loss(dropped);
    }

    /// Gives a lane the frames in a run.
    fn open(&mut self, lane: Lane, run: Run, outside: &mut Outside) {
        let (now, link, mut frames) = (self.now(), run.link, Vec::new());
        let channel = self.net.ports.get_mut(&link).and_then(|port| port.channel.as_mut());
        let Some(channel) = channel.filter(|_| self.lanes.contains_key(&lane)) else {
            return self.counted.add(Counter::Stray, run.datagrams().count() as u64);
        };
        for Read { bytes, .. } in &run.reads {
            self.processor.spend(Cost::SEAL, bytes.len().div_ceil(run.segment), bytes.len());
            channel.open(now, lane, bytes, run.segment, &mut frames);
        }
        if !frames.is_empty() {
            self.input(lane, Input::Frames { link, frames }, outside);
            self.release_frames(outside);
        }
    }

    /// Gives a link its own datagrams.
    fn hear<'a>(
        &mut self,
        link: LinkId,
        reached: Time,
        datagrams: impl Iterator<Item = &'a [u8]>,
        outside: &mut Outside,
    ) {
        let now = self.now();
        let Some(port) = self.net.ports.get_mut(&link) else { return };
        for datagram in datagrams {
            self.processor.spend(Cost::LINK_DATAGRAM, 1, 0);
            self.counted.add(Counter::Stray, (!port.link.receive(now, reached, datagram)).into());
        }
        port.advance_at = now;
        self.dispatch(link, outside);
    }

    pub(super) fn send_frames(
        &mut self,
        link: LinkId,
        lane: Lane,
        frames: Vec<Bytes>,
        outside: &mut Outside,
    ) {
        let now = self.now();
        let Some(port) = self.net.ports.get_mut(&link).filter(|port| port.channel.is_some()) else { return };
        match port.link.gate().offer(now, lane, frames) {
            Some(frames) => port.seal(lane, &frames, &mut self.processor, outside),
            None => port.release(now, &mut self.processor, outside),
        }
    }

    pub(super) fn send_message(&mut self, link: LinkId, lane: Lane, topic: Topic, bytes: Bytes) {
        let now = self.now();
        let port = self.net.ports.get_mut(&link);
        let open = port.filter(|it| it.channel.is_some() || it.lingers && may_linger(lane, topic, &bytes));
        let sent = open.is_some_and(|port| {
            port.advance_at = now;
            port.link.send(now, lane, topic, bytes)
        });
        self.counted.add(Counter::MessagesDropped, (!sent).into());
    }

    fn release_frames(&mut self, outside: &mut Outside) {
        let now = self.now();
        for port in self.net.ports.values_mut().filter(|port| port.release_at.is_some_and(|at| at <= now)) {
            port.release(now, &mut self.processor, outside);
        }
    }

    /// Runs the links that have had input or are due.
    pub(super) fn advance_links(&mut self, outside: &mut Outside) {
        self.release_frames(outside);
        let (now, mut advanced) = (self.now(), Vec::new());
        for (&link, port) in self.net.ports.iter_mut().filter(|(_, port)| port.advance_at <= now) {
            port.advance(Time(self.processor.at().0 + self.clock_offset), &mut self.processor, outside);
            advanced.push(link);
        }
        advanced.into_iter().for_each(|link| self.dispatch(link, outside));
        if self.net.known.deadline() <= now {
            self.rewire(outside);
        }
        if self.net.upkeep_at <= now {
            self.net.upkeep_at = now.next_beat(UPKEEP, self.identity.node);
            self.report_health(outside);
        }
    }

    /// Passes a link's events on.
    fn dispatch(&mut self, link: LinkId, outside: &mut Outside) {
        let now = self.now();
        while let Some(port) = self.net.ports.get_mut(&link)
            && let Some(event) = port.link.event()
        {
            if let Event::Up(session) = &event {
                port.lingers = is_former(link) || session.is_former;
            }
            match event {
                Event::Up(_) if port.lingers => port.greet(&self.net.known, now),
                Event::Message { lane, topic, bytes } if port.lingers && may_linger(lane, topic, &bytes) => {
                    if self.net.known.hear(link, &bytes) {
                        port.greet(&self.net.known, now);
                    }
                    self.input(lane, Input::Message { link, topic, bytes }, outside);
                }
                _ if port.lingers => {}
                Event::Message { lane, topic, bytes } if port.channel.is_some() => {
                    self.input(lane, Input::Message { link, topic, bytes }, outside);
                }
                Event::Up(session) => {
                    port.channel = Some(Channel::new(session, port.link.gate().clone()));
                    self.net.backlog.drop_frames(link);
                    self.tell_lanes(&Input::Link { link, up: true }, outside);
                }
                Event::Down => {
                    self.counted.add(Counter::LinkDowns, 1);
                    self.take_down(link, outside);
                }
                _ => {}
            }
        }
    }

    fn take_down(&mut self, link: LinkId, outside: &mut Outside) {
        if self.net.ports.get_mut(&link).and_then(|port| port.channel.take()).is_some() {
            self.tell_lanes(&Input::Link { link, up: false }, outside);
        }
    }

    fn report_health(&mut self, outside: &mut Outside) {
        let (now, mut links) = (self.now(), Vec::new());
        for (&link, port) in &mut self.net.ports {
            if port.channel.is_some() {
                self.net.known.note_up(link, now);
            }
            self.counted.add(Counter::FramesShed, port.link.gate().take_shed());
            self.counted.add(Counter::MessagesDropped, port.link.take_skipped());
            links.extend(self.identity.mesh.links.contains_key(&link).then(|| (link, port.link.health())));
        }
        self.input(Lane::Mesh, Input::Health { links, counters: Box::new(self.counters()) }, outside);
    }

    /// Before lanes hear of a new topology, takes down the links on which either end has a new key.
    pub(super) fn end_sessions(&mut self, mesh: &Mesh, rekeyed: bool, outside: &mut Outside) {
        let (now, node) = (self.now(), self.identity.node);
        for link in self.net.ports.keys().copied().collect::<Vec<_>>() {
            if mesh.far_key(node, link) != self.identity.mesh.far_key(node, link) {
                self.take_down(link, outside);
            }
            if rekeyed {
                self.net.ports.entry(link).and_modify(|port| port.close(now, &mut self.processor, outside));
                self.dispatch(link, outside);
            }
        }
    }

    pub(super) fn follow_topology(&mut self, outside: &mut Outside) {
        let now = self.now();
        self.net.known.follow(&self.identity.mesh, now);
        self.rewire(outside);
        self.net.ports.values_mut().filter(|it| it.lingers).for_each(|it| it.greet(&self.net.known, now));
    }

    /// Ends the links that are not wanted as they are, or lets them linger, and adds the missing ones.
    pub(super) fn rewire(&mut self, outside: &mut Outside) {
        let (now, mut totals) = (self.now(), BTreeMap::<_, LinkHealth>::new());
        let plan = self.net.known.plan(now);
        let slots = self.net.ports.iter().map(|(&link, port)| (link, plan.slot_for(link, &port.link)));
        for (link, slot) in Vec::from_iter(slots.filter(|&(link, slot)| slot != Some(link))) {
            self.take_down(link, outside);
            let mut port = self.net.ports.remove(&link).expect("it was just listed");
            totals.insert(link, port.link.health());
            match slot {
                Some(former) => drop(self.net.ports.insert(former, Port { lingers: true, ..port })),
                None => port.close(now, &mut self.processor, outside),
            }
        }
        for (slot, terms) in plan.wanted {
            self.net.ports.entry(slot).or_insert_with(|| {
                let link = Link::new(now, terms, &self.net.keyring, outside.rng.random());
                link.inherit(totals.get(&slot).copied().unwrap_or_default());
                let lingers = is_former(slot);
                Port { link, channel: None, advance_at: now, release_at: None, overflowed: 0, lingers }
            });
        }
        let route = |port: &Port| (port.link.terms().near, port.link.terms().far);
        self.net.routes = self.net.ports.iter().map(|(&slot, port)| (route(port), slot)).collect();
        outside.known_links.insert(self.identity.node, self.net.known.to_bytes());
    }
}
