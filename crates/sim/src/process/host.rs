//! The simulated machine, as one worker's driver sees it.

use std::{ops::Range, sync::Arc, time::Duration};

use rand::RngExt;
use rankcast_driver::{Class, Datagrams, Host, Read, Report, Route, Started, Work};
use rankcast_link::{Link, Terms};
use rankcast_protocol::{Input, Output};
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{Counter, Counters, Entropy, Identity, Lane, Time};

use super::{Machine, Mail, socket::SOCKET_BYTES};
use crate::{Card, Group, agenda::Local, processor::Cost, world::Outside};

/// The bytes of a QUIC packet from which its header's mask is drawn.
const MASK_SAMPLE: Range<usize> = 13..29;

pub type Outlet = Arc<Terms>;

pub(super) struct Simulated<'a> {
    pub machine: &'a mut Machine,
    pub worker: usize,
    pub outside: &'a mut Outside,
}

/// Keys come from the system's randomness, so nothing may depend on what sealed bytes are. A bit that is flipped in
/// this byte of a datagram always has the same effect.
fn flipped(len: usize, _: usize) -> usize {
    if MASK_SAMPLE.contains(&(len - 1)) { MASK_SAMPLE.start - 1 } else { len - 1 }
}

/// What IP and UDP add to each datagram.
pub fn headers(route: Route) -> usize {
    if route.far.is_ipv4() { 28 } else { 48 }
}

/// A batch on its way to the wire of a link, or of any that has had its route.
pub struct Leaving {
    way: (Option<LinkId>, Route),
    batch: Vec<u8>,
    segment: usize,
}

impl Machine {
    /// The sending card takes a batch, in the order of the world's time.
    pub fn leave(&mut self, Leaving { way, mut batch, segment }: Leaving, outside: &mut Outside) {
        let pass = |card: &mut Card| card.pass(outside.agenda.now, batch.len(), segment, headers(way.1));
        if let Some(at) = self.sending.as_mut().and_then(pass) {
            self.put_on_wire(at, way, &mut batch, segment, outside);
        }
    }

    fn put_on_wire(
        &self,
        at: Time,
        (link, Route { near, far }): (Option<LinkId>, Route),
        batch: &mut [u8],
        segment: usize,
        outside: &mut Outside,
    ) {
        let Outside { listeners, wires, .. } = &mut *outside;
        // A link that is tried at another address may reach the far end of a different one.
        let own = link.and_then(|link| listeners.get_key_value(&((far, near), link)));
        let any = || listeners.range(((far, near), LinkId(0))..=((far, near), LinkId(u32::MAX))).next();
        let Some((&(_, laid), &to)) = own.or_else(any) else { return };
        let Some(wire) = wires.get_mut(&(link.unwrap_or(laid), self.node)) else { return };
        let route = Route { near: far, far: near };
        for Group { at, span } in wire.send(at, batch, segment, headers(route), flipped) {
            outside.deliver(
                at,
                to,
                Datagrams { route, read: Read::copy(&batch[span]), segment, reached: at },
            );
        }
    }
}

impl Simulated<'_> {
    fn transmit(&mut self, link: Option<LinkId>, route: Route, batch: &mut [u8], segment: usize) {
        self.machine.processor.spend(Cost::SEND, 1, batch.len());
        let (at, way) = (self.machine.processor.at(), (link, route));
        if self.machine.sending.is_some() {
            self.machine.schedule(
                at,
                Local::Leaving(Leaving { way, batch: batch.to_vec(), segment }),
                self.outside,
            );
        } else {
            self.machine.put_on_wire(at, way, batch, segment, self.outside);
        }
    }
}

impl Host<Outlet> for Simulated<'_> {
    fn now(&self) -> Time {
        self.machine.now()
    }

    fn spend(&mut self, work: Work, count: usize, bytes: usize) {
        let cost = match work {
            Work::Seal => Cost::SEAL,
            Work::LinkDatagram => Cost::LINK_DATAGRAM,
            Work::Output => Cost::OUTPUT,
        };
        self.machine.processor.spend(cost, count, bytes);
    }

    fn wall(&self) -> u64 {
        crate::WALL_START + self.machine.processor.at().0
    }

    fn count(&mut self, counter: Counter, by: u64) {
        self.machine.counted.add(counter, by);
    }

    fn totals(&self) -> Counters {
        self.machine.counters()
    }

    fn read(&mut self, _: usize) -> Option<Datagrams> {
        let (datagrams, dropped) = self.machine.threads[self.worker].socket.pop()?;
        self.machine.processor.spend(Cost::READ, 1, datagrams.read.bytes.len());
        if dropped > 0 {
            self.machine.gates.get(&datagrams.route).inspect(|gate| gate.excuse_loss(dropped));
        }
        Some(datagrams)
    }

    fn socket_room(&self, streams: usize) -> usize {
        SOCKET_BYTES / 2 / streams
    }

    fn send(&mut self, terms: &Outlet, _: Duration, batch: &mut [u8], segment: usize) {
        self.transmit(Some(terms.link), Route::of(terms), batch, segment);
    }

    fn send_unlinked(&mut self, route: Route, datagram: &mut [u8]) {
        self.transmit(None, route, datagram, datagram.len());
    }

    fn next_mail(&mut self) -> Option<Mail> {
        let at = self.machine.processor.at();
        self.machine.threads[self.worker].mail.pop_front_if(|(sent, _)| *sent <= at).map(|(_, mail)| mail)
    }

    fn post(&mut self, worker: usize, mail: Mail) {
        self.machine.post(worker, mail, self.machine.processor.at());
    }

    fn adopt(&mut self, mesh: &Mesh, mail: Vec<(usize, Mail)>) {
        for (worker, mail) in mail {
            self.post(worker, mail);
        }
        self.machine.mesh = mesh.clone();
    }

    fn offer(&mut self, worker: usize, mail: Mail, _: Class, _: usize) -> bool {
        self.post(worker, mail);
        true
    }

    fn start_lane(&mut self, identity: &Identity, lane: Lane) -> Started {
        self.machine.lanes_started += 1;
        let (start, machine) = (self.machine.lanes_started, (self.outside.factory)(identity, lane));
        let entropy = Entropy::seeded(identity.seed(&format!("entropy of lane {start}")));
        Started { machine, start, entropy, inputs: vec![Input::Tick] }
    }

    fn end_lane(&mut self, lane: Lane) {
        self.machine.lane_counters.remove(&lane).inspect(|ended| self.machine.counted.merge(ended));
    }

    fn handle(&mut self, lane: &mut dyn rankcast_protocol::Machine, input: Input, out: &mut Output) {
        self.machine.handle(lane, input, out);
    }

    fn act(&mut self, start: u64, out: &mut Output) -> Option<Input> {
        let began = Time(out.io.now.0 - self.machine.clock_offset);
        for action in out.io.actions.drain(..) {
            self.machine.act((out.io.lane, start), action, began, self.outside);
        }
        None
    }

    fn open_link(&mut self, _: LinkId, terms: Terms) -> Option<(Link, Outlet)> {
        let link = Link::new(self.now(), terms.clone(), &self.machine.keyring, self.outside.rng.random());
        self.machine.gates.insert(Route::of(&terms), link.gate().clone());
        Some((link, Arc::new(terms)))
    }

    fn report(&mut self, report: Report<'_, Outlet>) {
        match report {
            Report::Rewired { known, .. } => drop(self.outside.known_links.insert(self.machine.node, known)),
            // These are for operators, of whom the simulator has none.
            Report::State(..) | Report::Refused(..) | Report::TooNarrow(..) | Report::Beat(_) => {}
        }
    }
}
