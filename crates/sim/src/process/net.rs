//! A process's socket and links, run as the runtime runs them.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use rand::RngExt;
use rankcast_link::{Channel, Event, Keyring, Kind, Link, MAX_BATCH_BYTES, Terms, runs};
use rankcast_node::scheduling::{BACKLOG_BYTES, Backlog, ROUND_WORK, Read, Run, read_round};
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
/// As in the runtime: how often links' health is reported, and how long a link that is removed or moved stays.
const UPKEEP: Duration = Duration::from_millis(250);
const LINGER: Duration = Duration::from_millis(500);
/// The bytes of a QUIC packet from which its header's mask is drawn.
const MASK_SAMPLE: Range<usize> = 13..29;

thread_local! {
    /// Where frames are sealed.
    static BUFFER: RefCell<[u8; MAX_BATCH_BYTES]> = const { RefCell::new([0; MAX_BATCH_BYTES]) };
}

/// Datagrams that arrive together.
pub struct Datagrams {
    link: LinkId,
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
    ports: BTreeMap<LinkId, Port>,
    /// What has not been read, with when it reached the machine.
    socket: VecDeque<(Time, Datagrams)>,
    socket_bytes: usize,
    backlog: Backlog,
    upkeep_at: Time,
    /// When to bring the links in line with the topology, if they are not.
    rewire_at: Option<Time>,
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
}

impl Net {
    pub fn new(keyring: Keyring) -> Self {
        let (ports, socket, socket_bytes, upkeep_at, rewire_at) = Default::default();
        Self {
            keyring,
            ports,
            socket,
            socket_bytes,
            backlog: Backlog::new(BACKLOG_BYTES),
            upkeep_at,
            rewire_at,
        }
    }

    pub fn links_up(&self) -> Vec<LinkId> {
        self.ports.iter().filter(|(_, port)| port.channel.is_some()).map(|(&link, _)| link).collect()
    }

    pub fn is_drained(&self) -> bool {
        self.socket.is_empty() && self.backlog.is_empty()
    }

    pub fn deadline(&self) -> Time {
        let ports = self.ports.values().map(Port::deadline);
        ports.chain(self.rewire_at).fold(self.upkeep_at, Time::min)
    }
}

impl Port {
    fn deadline(&self) -> Time {
        self.release_at.map_or(self.advance_at, |at| at.min(self.advance_at))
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
    let (wire, far) = outside.wires.get_mut(&(terms.link, terms.node)).expect("links stay laid");
    for Group { at, span } in
        wire.send(processor.at(), batch, segment, terms.mtu - terms.max_datagram, flipped)
    {
        let datagrams = Datagrams { link: terms.link, read: Read::copy(&batch[span]), segment };
        outside.agenda.add(at, Due::Arrival(*far, datagrams));
    }
}

impl Process {
    /// Takes datagrams into the socket, if it has room.
    pub fn arrive(&mut self, datagrams: Datagrams, outside: &mut Outside) {
        if self.net.socket_bytes >= SOCKET_BYTES {
            self.counted.add(Counter::Overflowed, 1);
            self.net
                .ports
                .entry(datagrams.link)
                .and_modify(|port| port.overflowed += datagrams.count() as u64);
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
        let Datagrams { link, ref read, segment } = datagrams;
        let Some(port) = self.net.ports.get_mut(&link) else {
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
        let sent = self.net.ports.get_mut(&link).filter(|port| port.channel.is_some()).is_some_and(|port| {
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
        if self.net.rewire_at.take_if(|at| *at <= now).is_some() {
            self.rewire(|_, _| true, outside);
        }
        if self.net.upkeep_at <= now {
            self.net.upkeep_at = now.next_beat(UPKEEP, self.identity.node);
            self.report_health(outside);
        }
    }

    /// Passes a link's events on.
    fn dispatch(&mut self, link: LinkId, outside: &mut Outside) {
        while let Some(port) = self.net.ports.get_mut(&link)
            && let Some(event) = port.link.event()
        {
            match event {
                Event::Message { lane, topic, bytes } if port.channel.is_some() => {
                    self.input(lane, Input::Message { link, topic, bytes }, outside);
                }
                Event::Up(session) if self.identity.mesh.links.contains_key(&link) => {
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
        let mut links = Vec::new();
        for (&link, port) in &mut self.net.ports {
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

    /// Replaces the links to a key that is no longer listed at once, and other changed ones after they have lingered.
    pub(super) fn follow_topology(&mut self, outside: &mut Outside) {
        self.rewire(|old, new| new.is_some_and(|new| new.peer != old.peer), outside);
        self.net.rewire_at = Some(self.now() + LINGER);
    }

    fn rewire(&mut self, urgent: impl Fn(&Terms, Option<&Terms>) -> bool, outside: &mut Outside) {
        let (now, mut ended) = (self.now(), BTreeMap::new());
        for (&link, port) in &mut self.net.ports {
            let (old, new) = (port.link.terms(), Terms::new(&self.identity.mesh, self.identity.node, link));
            if new.as_ref() != Some(old) && urgent(old, new.as_ref()) {
                port.close(now, &mut self.processor, outside);
                ended.insert(link, port.link.health());
            }
        }
        for &link in ended.keys() {
            self.take_down(link, outside);
            self.net.ports.remove(&link);
        }
        self.add_links(&ended, outside);
    }

    /// Adds each of the topology's links that is missing. It carries on the totals of the one that it replaces.
    pub(super) fn add_links(&mut self, totals: &BTreeMap<LinkId, LinkHealth>, outside: &mut Outside) {
        let now = self.now();
        for terms in Terms::all(&self.identity.mesh, self.identity.node) {
            let health = totals.get(&terms.link).copied().unwrap_or_default();
            self.net.ports.entry(terms.link).or_insert_with(|| {
                let link = Link::new(now, terms, &self.net.keyring, outside.rng.random());
                link.inherit(health);
                Port { link, channel: None, advance_at: now, release_at: None, overflowed: 0 }
            });
        }
    }
}
