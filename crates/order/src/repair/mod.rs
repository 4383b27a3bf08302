//! [`rankcast_wire::Topic::Repair`]: fetching verified batches, and serving them from memory.

mod cache;
mod parcel;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cache::Cache;
pub(crate) use cache::weight;
use parcel::Checker;
pub(crate) use parcel::Dispatch;
use rankcast_topology::{LinkId, Signed};
use rankcast_wire::{
    Batch, Counter, FlightHeader, Identity, MAX_FLIGHT_BATCHES, Outbox, Seq, Time, Topic, decode, earliest,
};

use crate::{
    fetch::{Asked, Desk, Fetcher, by_link, refuse},
    frames::{Joined, Joiner},
    message::{Body, RepairMessage},
    routes::Routes,
};

/// Above the largest batch under the widest code.
const MAX_MESSAGE_BYTES: usize = 3 << 20;

/// The repair message in `bytes`. Anything else is counted as malformed.
pub(crate) fn parse(bytes: &[u8], out: &mut Outbox) -> Option<RepairMessage> {
    let mut message = Some(bytes).filter(|bytes| bytes.len() <= MAX_MESSAGE_BYTES).and_then(decode);
    if let Some(RepairMessage::Ask(ask)) = &mut message {
        ask.framed = decode(bytes).is_some_and(|(_, framed): (RepairMessage, bool)| framed);
    }
    out.count(Counter::Malformed, message.is_none().into());
    message
}

/// Answers the requests that cannot be met, and the reminders of those that are not here.
pub(crate) fn turn_down(requests: Vec<Asked<Seq>>, desk: &Desk<Seq>, out: &mut Outbox) {
    let (lost, lacks): (Vec<_>, Vec<_>) =
        requests.into_iter().partition(|asked| asked.reminder && desk.form(asked.link).framed);
    let key = |asked: Asked<Seq>| (asked.link, asked.key);
    refuse(lacks.into_iter().map(key), out);
    for (link, seqs) in by_link(lost.into_iter().map(key)) {
        out.send(link, Topic::Repair, &RepairMessage::Lost(seqs));
    }
}

/// Gets batches from neighbours.
pub(crate) struct Supply {
    pub fetcher: Fetcher<Seq>,
    /// Links that have brought false bytes under a true header, until the caller takes them.
    pub false_links: BTreeSet<LinkId>,
    checker: Checker,
    joiners: BTreeMap<LinkId, Joiner>,
}

/// A verified batch, and the neighbours that wait for it.
pub(crate) type Arrival = (Batch, Vec<LinkId>);

impl Supply {
    pub fn new(identity: &Identity) -> Self {
        Self {
            fetcher: Fetcher::new(),
            false_links: BTreeSet::new(),
            checker: Checker::new(identity.seed("repair decoder")),
            joiners: BTreeMap::new(),
        }
    }

    /// Takes a neighbour's frames, and returns the wanted batches that they complete.
    pub fn frames(
        &mut self,
        link: LinkId,
        frames: Vec<Bytes>,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        for frame in frames {
            if self.fetcher.is_idle() {
                self.joiners.clear();
                break;
            }
            match self.joiners.entry(link).or_default().add(frame, out.now) {
                Ok(None) => {}
                Ok(Some(Joined { bytes, spread, .. })) => {
                    if let Some(fast) = routes.peer(link).and_then(|peer| peer.is_fast(bytes.len(), spread)) {
                        self.fetcher.record(link).path.timed(fast, out.now);
                    }
                    let message = parse(&bytes, out);
                    arrivals.extend(
                        message.into_iter().flat_map(|message| self.take(link, message, routes, out)),
                    );
                }
                Err(_) => out.count(Counter::Malformed, 1),
            }
        }
        arrivals
    }

    /// A link came up or went down. Its neighbour may have restarted, with new serials.
    pub fn link(&mut self, link: LinkId) {
        self.fetcher.link(link);
        self.joiners.remove(&link);
    }

    /// Takes a neighbour's answer, and returns the wanted batches in it.
    pub fn take(
        &mut self,
        link: LinkId,
        message: RepairMessage,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Vec<Arrival> {
        match message {
            RepairMessage::Batches { header, batches } => {
                return self.unpack(link, header, batches, routes, out);
            }
            RepairMessage::Lack(seqs) => {
                seqs.into_iter().for_each(|seq| self.fetcher.refused(seq, link, out.now))
            }
            RepairMessage::Lost(seqs) => {
                let ways = routes.routes();
                seqs.into_iter().for_each(|seq| self.fetcher.lost(seq, link, &ways, out.now));
            }
            RepairMessage::Ask(_) => {}
        }
        Vec::new()
    }

    fn unpack(
        &mut self,
        link: LinkId,
        signed: Signed<FlightHeader>,
        mut bodies: Vec<(u8, Body)>,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        let Ok(FlightHeader { first, .. }) = signed.peek() else {
            out.count(Counter::Malformed, 1);
            return arrivals;
        };
        // What nobody wants costs no signature and no hash.
        let seq = |index: u8| first.saturating_add(index.into());
        bodies.truncate(MAX_FLIGHT_BATCHES);
        bodies.retain(|&(index, _)| self.fetcher.wants(&seq(index)));
        if bodies.is_empty() {
            return arrivals;
        }
        let (header, ways) = (self.checker.header(link, signed, routes, out), routes.routes());
        for (index, body) in bodies {
            let coded = matches!(body, Body::Coded(_));
            let checked = header.as_ref().map(|header| self.checker.batch(header, index.into(), body));
            // A header that fails proves nothing: the sender may hold another version of the topology.
            self.false_links.extend(matches!(checked, Some((_, false))).then_some(link));
            match checked {
                Some((Some(batch), clean)) => {
                    if coded {
                        self.fetcher.record(link).decoded(clean);
                    }
                    arrivals.push((batch, self.fetcher.answered(seq(index), link, &ways, out.now)))
                }
                _ => {
                    out.count(Counter::FalseRepairs, 1);
                    self.fetcher.lied(seq(index), link, coded, out.now);
                }
            }
        }
        arrivals
    }
}

/// Answers from memory, and fetches the rest once for all who ask.
pub(crate) struct Depot {
    desk: Desk<Seq>,
    dispatch: Dispatch,
    cache: Cache,
    pub supply: Supply,
}

impl Depot {
    pub fn new(identity: &Identity, routes: &Routes) -> Self {
        let (desk, supply) = (Desk::new(), Supply::new(identity));
        let mut depot = Self { desk, dispatch: Dispatch::default(), cache: Cache::default(), supply };
        depot.size(routes);
        depot
    }

    /// Follows the topology.
    pub fn size(&mut self, routes: &Routes) {
        self.cache.share_memory(routes);
    }

    /// Keeps a batch for those who may ask.
    pub fn stock(&mut self, batch: Batch, now: Time) {
        self.cache.insert(batch, now);
    }

    pub fn message(&mut self, link: LinkId, bytes: &[u8], routes: &Routes, out: &mut Outbox) {
        match parse(bytes, out) {
            Some(RepairMessage::Ask(ask)) => self.desk.take(link, ask, routes, out),
            Some(answer) => {
                let arrivals = self.supply.take(link, answer, routes, out);
                self.pass_on(arrivals, routes, out);
            }
            None => {}
        }
    }

    pub fn frames(&mut self, link: LinkId, frames: Vec<Bytes>, routes: &Routes, out: &mut Outbox) {
        let arrivals = self.supply.frames(link, frames, routes, out);
        self.pass_on(arrivals, routes, out);
    }

    fn pass_on(&mut self, arrivals: Vec<Arrival>, routes: &Routes, out: &mut Outbox) {
        let mut answers = Vec::new();
        for (batch, askers) in arrivals {
            answers.extend(askers.into_iter().map(|asker| (asker, batch.clone())));
            self.stock(batch, out.now);
        }
        self.dispatch.send(answers, &self.desk, routes, out);
    }

    /// A link came up or went down.
    pub fn link(&mut self, link: LinkId) {
        self.supply.link(link);
    }

    /// Batches below `gone` are served only from memory.
    pub fn pump(&mut self, gone: Seq, routes: &Routes, out: &mut Outbox) {
        let (mut answers, mut lacks) = (Vec::new(), Vec::new());
        for asked in self.desk.admit(out.now) {
            match self.cache.get(asked.key).filter(|_| !asked.reminder) {
                Some(batch) => answers.push((asked.link, batch.clone())),
                None if asked.key >= gone && self.supply.fetcher.adopt(asked) => {}
                None => lacks.push(asked),
            }
        }
        self.dispatch.send(answers, &self.desk, routes, out);
        turn_down(lacks, &self.desk, out);
        self.supply.fetcher.pump(routes, out);
        self.cache.sweep(out.now);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.desk.deadline(), self.supply.fetcher.deadline(), self.cache.deadline()])
    }
}
