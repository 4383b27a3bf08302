//! A keeper's side.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use rankcast_topology::{LinkId, Mesh, Role, StreamId};
use rankcast_wire::{Extent, Flight, Identity, Outbox, Seq, Time, Topic, earliest};

use crate::{
    fetch::{Asked, Quotas, refuse},
    heads::{HEARTBEAT, Heads, Heard, View, Witness},
    message::{HeadMessage, RepairMessage},
    repair::{self, Dispatch},
    routes::Routes,
};

/// The source counts as silent when no heartbeat of its own has come for this long.
const SOURCE_SILENCE: Duration = Duration::from_millis(1500);
/// Each keeper waits this much longer than the one before it, so that one announces for all.
const STAGGER: Duration = Duration::from_millis(200);
/// Reads share the disk with commits, so they are few and short.
const MAX_READS: usize = 2;
const READ_BATCHES: u64 = 32;

/// Flights to read from the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// Comes back with the result.
    pub ticket: u64,
    /// The batches wanted.
    pub seqs: Range<Seq>,
}

/// Serves repairs from the log, and speaks for it while the source is silent.
///
/// Its own announcements say only what is committed or expired, which stays true however stale it is.
/// Only with a majority of the keepers does it sign a fresh head, which also says what is *not* committed.
pub struct Keeper {
    routes: Routes,
    heads: Heads,
    witness: Witness,
    quotas: Quotas<Seq>,
    dispatch: Dispatch,
    reads: Reads,
    extent: Option<Extent>,
    counts: bool,
    /// When the source will count as silent.
    source_silent: Time,
    /// When this keeper announces, unless another is heard first.
    announce: Option<Time>,
}

/// The batches that wait for the disk. Links take turns.
#[derive(Default)]
struct Reads {
    waiting: BTreeMap<LinkId, BTreeSet<Seq>>,
    running: BTreeMap<u64, Range<Seq>>,
    tickets: u64,
    turn: Option<LinkId>,
}

impl Reads {
    fn next(&mut self) -> Option<Read> {
        if self.running.len() >= MAX_READS {
            return None;
        }
        let unread = |seq: &Seq| !self.running.values().any(|seqs| seqs.contains(seq));
        let (before, after): (Vec<_>, Vec<_>) =
            self.waiting.iter().partition(|&(&link, _)| Some(link) <= self.turn);
        let (link, seqs) = after.into_iter().chain(before).find_map(|(&link, seqs)| {
            let mut seqs = seqs.iter().copied().filter(unread);
            let first = seqs.next()?;
            let run = seqs.zip(first + 1..first + READ_BATCHES).take_while(|(seq, next)| seq == next).count();
            Some((link, first..first + 1 + run as u64))
        })?;
        self.turn = Some(link);
        self.tickets += 1;
        self.running.insert(self.tickets, seqs.clone());
        Some(Read { ticket: self.tickets, seqs })
    }

    /// Removes the requests for these numbers, and returns them.
    fn settle(&mut self, seqs: Range<Seq>) -> Vec<(LinkId, Seq)> {
        let mut settled = Vec::new();
        self.waiting.retain(|&link, waiting| {
            settled.extend(waiting.extract_if(seqs.clone(), |_| true).map(|seq| (link, seq)));
            !waiting.is_empty()
        });
        settled
    }
}

impl Keeper {
    /// The component for one stream.
    pub fn new(identity: &Identity, stream: StreamId) -> Self {
        Self {
            routes: Routes::new(identity, stream, Role::Keeper),
            heads: Heads::new(),
            witness: Witness::new(identity),
            quotas: Quotas::new(),
            dispatch: Dispatch::default(),
            reads: Reads::default(),
            extent: None,
            counts: false,
            source_silent: Time(0),
            announce: None,
        }
    }

    /// Takes the log's extent after each input, and whether this keeper counts toward a quorum.
    pub fn set_extent(&mut self, extent: &Extent, counts: bool, out: &mut Outbox) {
        self.extent = Some(extent.clone());
        self.counts = counts;
        if self.announce.is_none() {
            self.hold_back(out.now);
        }
    }

    /// The next read to pass to the log. Call it until `None` after each input.
    pub fn next_read(&mut self) -> Option<Read> {
        self.reads.next()
    }

    /// Takes the result of a read. Every read must get one, even if it is empty or ends early.
    pub fn read_done(&mut self, ticket: u64, flights: &[Flight], out: &mut Outbox) {
        let Some(asked) = self.reads.running.remove(&ticket) else { return };
        let mut answers = Vec::new();
        for flight in flights {
            let (first, batches) = (flight.header().first, flight.batches().collect::<Vec<_>>());
            let settled = self.reads.settle(flight.header().seqs());
            answers.extend(
                settled.into_iter().map(|(link, seq)| (link, batches[(seq - first) as usize].clone())),
            );
        }
        self.dispatch.send(answers, &self.quotas, &self.routes, out);
        // What follows the last flight of a short read is read again.
        let read_to =
            flights.last().map(|flight| flight.header().seqs().end).filter(|&end| end > asked.start);
        refuse(self.reads.settle(asked.start..read_to.unwrap_or(asked.end).min(asked.end)), out);
    }

    /// Takes a message of [`Topic::Head`] or [`Topic::Repair`].
    pub fn message(&mut self, link: LinkId, topic: Topic, bytes: &[u8], out: &mut Outbox) {
        if topic == Topic::Head {
            if let Some(heard) = self.heads.message(link, bytes, &mut self.routes, out) {
                self.heard(link, heard, out);
            }
        } else if let Some(RepairMessage::Ask(ask)) = repair::parse(bytes, out) {
            let mut renewals = self.quotas.take(link, ask, &self.routes, out);
            let waiting = self.reads.waiting.entry(link).or_default();
            renewals
                .extract_if(.., |asked| asked.until <= out.now)
                .for_each(|cancelled| _ = waiting.remove(&cancelled.key));
            renewals.retain(|asked| !waiting.contains(&asked.key));
            repair::deny(link, renewals, out);
        }
        self.tick(out);
    }

    fn heard(&mut self, link: LinkId, heard: Heard, out: &mut Outbox) {
        match heard {
            Heard::Beat(head) if head.clock.is_some() => {
                self.source_silent = out.now + SOURCE_SILENCE;
                self.hold_back(out.now);
            }
            Heard::Beat(head) => {
                let covers = |own: &Extent| own.next <= head.extent.next && own.oldest <= head.extent.oldest;
                if self.extent.as_ref().is_none_or(covers) {
                    self.hold_back(out.now);
                }
            }
            Heard::Poll(number) => {
                if let Some(extent) = self.extent.clone().filter(|_| self.counts) {
                    out.send(
                        link,
                        Topic::Head,
                        &(HeadMessage::Polled(number, extent), self.witness.stamp(out.now)),
                    );
                }
            }
            Heard::Polled(number, extent) => self.witness.polled(link, number, extent, &self.routes),
            Heard::Fresh(_) => {}
        }
    }

    fn hold_back(&mut self, now: Time) {
        let keepers = self.routes.declared().map_or(&[][..], |stream| &stream.keepers);
        let place = keepers.iter().position(|&keeper| keeper == self.routes.node).unwrap_or_default();
        self.announce = Some(now + SOURCE_SILENCE + STAGGER * place as u32);
    }

    /// A link came up or went down.
    pub fn link(&mut self, link: LinkId, up: bool, out: &mut Outbox) {
        self.heads.link(link, up, &mut self.routes, out);
        self.reads.waiting.remove(&link);
        self.quotas.link(link);
        self.tick(out);
    }

    /// Moves to a newer topology.
    pub fn set_mesh(&mut self, mesh: Mesh, out: &mut Outbox) {
        self.heads.set_mesh(mesh, &mut self.routes);
        self.tick(out);
    }

    /// Does what is due.
    pub fn tick(&mut self, out: &mut Outbox) {
        let view = self.extent.as_ref().map(|extent| View { extent, epoch: None, counts: self.counts });
        if self.announce.is_some_and(|due| due <= out.now) {
            view.into_iter().for_each(|view| self.heads.beat(&self.witness, view, &self.routes, out));
            self.announce = Some(out.now + HEARTBEAT);
        }
        // While the source is heard nonces go to it, since only its heads tie its clock to a receiver's.
        let witness = (out.now >= self.source_silent).then_some(&mut self.witness);
        self.heads.pump(witness, &self.routes, out);
        self.witness.pump(view, &self.routes, out);
        self.admit(out);
    }

    fn admit(&mut self, out: &mut Outbox) {
        let next = self.extent.as_ref().map_or(0, |extent| extent.next);
        let mut lacks = Vec::new();
        for Asked { link, key, .. } in self.quotas.admit(out.now) {
            let waiting = self.reads.waiting.entry(link).or_default();
            if key < next && waiting.len() < self.routes.most_wanted() {
                waiting.insert(key);
            } else {
                lacks.push((link, key));
            }
        }
        refuse(lacks, out);
    }

    /// When [`Self::tick`] is next due.
    pub fn deadline(&self) -> Option<Time> {
        earliest([self.announce, self.heads.deadline(), self.witness.deadline(), self.quotas.deadline()])
    }
}
