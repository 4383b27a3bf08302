//! The questions that are out, one for each job at most.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_receipts::message::LetterKey;
use rankcast_topology::{LinkId, Mesh, NodeId, StreamId};
use rankcast_wire::{Counter, Identity, Outbox, Time};

use super::routes::{Route, Routes};
use crate::{
    courier::send,
    message::{Answer, Ask, Envelope, LEAST_ROOM, MOST_ROOM, Question, Sealed, Tell},
};

/// What busy nodes and lost packets may add to a round trip. It doubles with each second failure in a row, so many times.
const SLACK: Duration = Duration::from_millis(500);
const DOUBLINGS: u32 = 3;

/// One of the things that a monitor keeps asking about a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    /// A source, for new batches.
    Follow(NodeId),
    /// The keepers, for those that it has missed.
    Backfill,
    /// A receiver, for its marks.
    Marks(NodeId),
}

pub(super) type Job = (StreamId, Task);

/// How a question ended.
pub(super) struct Ended {
    pub job: Job,
    pub question: Question,
    pub answer: Option<Answer>,
    /// Whether the answer took all of its room, so that there may be more.
    pub is_full: bool,
    /// When the route has room for the next.
    pub rested: Time,
}

struct Out {
    job: Job,
    node: NodeId,
    ask: Ask,
    route: Route,
    until: Time,
}

#[derive(Default)]
pub(super) struct Asker {
    routes: Routes,
    keys: BTreeMap<(StreamId, NodeId), LetterKey>,
    /// By their ids.
    out: BTreeMap<u64, Out>,
    timeouts: BTreeSet<(Time, u64)>,
    /// For the jobs whose last answers were full.
    rooms: BTreeMap<Job, u32>,
    /// Each node's failures in a row, once it has been asked.
    failures: BTreeMap<NodeId, u32>,
}

impl Asker {
    pub fn ask(&mut self, me: &Identity, job: Job, node: NodeId, question: Question, out: &mut Outbox) {
        let (stream, room) = (job.0, self.rooms.remove(&job).unwrap_or(LEAST_ROOM as u32));
        let id = (out.entropy.draw() as u64 >> 1..)
            .find(|id| !self.out.contains_key(id))
            .expect("most ids are free");
        let is_patient = matches!(job.1, Task::Follow(_)) && self.failures.get(&node) == Some(&0);
        let (ask, route) =
            (Ask { id, room, is_patient, question }, self.routes.to(node, &me.mesh, me.node).clone());
        if !self.keys.contains_key(&(stream, node)) {
            self.keys.extend(
                me.mesh
                    .key(node)
                    .and_then(|far| LetterKey::new(me, stream, far))
                    .map(|key| ((stream, node), key)),
            );
        }
        if let Some(key) = self.keys.get(&(stream, node)) {
            send(
                &Envelope { stream, route: route.links.clone(), hop: 0, letter: ask.seal(me.node, key) },
                &me.mesh,
                me.node,
                out,
            );
        }
        let patience = (2 * route.round_trip(&me.mesh) + SLACK)
            * (1 << self.failures.get(&node).map_or(0, |count| DOUBLINGS.min(count / 2)));
        let until = out.now + patience + ask.hold();
        self.timeouts.insert((until, id));
        self.out.insert(id, Out { job, node, ask, route, until });
    }

    /// Takes a message, and returns the question that it answers.
    pub fn message(&mut self, mesh: &Mesh, link: LinkId, bytes: &[u8], out: &mut Outbox) -> Option<Ended> {
        let open = |Envelope { stream, letter, .. }| {
            Some((stream, letter.from, Tell::open(&letter, self.keys.get(&(stream, letter.from))?)?))
        };
        let Some((stream, node, Tell(id, answer))) = Envelope::parse(link, bytes).and_then(open) else {
            out.count(Counter::Malformed, 1);
            return None;
        };
        self.out.get(&id).filter(|asked| (asked.job.0, asked.node) == (stream, node))?;
        let Out { job, ask, route, until, .. } = self.out.remove(&id)?;
        self.timeouts.remove(&(until, id));
        self.routes.worked(node);
        self.failures.insert(node, 0);
        let is_full = bytes.len() >= ask.room as usize && !matches!(job.1, Task::Marks(_));
        self.rooms.extend((bytes.len() >= LEAST_ROOM).then(|| (job, MOST_ROOM.min(2 * bytes.len()) as u32)));
        let rested = out.now + route.time_for(bytes.len(), mesh);
        Some(Ended { job, question: ask.question, answer: Some(answer), is_full, rested })
    }

    /// The next question that has had no answer in time.
    pub fn time_out(&mut self, now: Time) -> Option<Ended> {
        self.timeouts.first().filter(|(until, _)| *until <= now)?;
        let Out { job, node, ask, route, .. } = self.out.remove(&self.timeouts.pop_first()?.1)?;
        self.routes.failed(node, &route);
        self.failures.entry(node).and_modify(|count| *count = count.saturating_add(1)).or_insert(1);
        Some(Ended { job, question: ask.question, answer: None, is_full: false, rested: now })
    }

    pub fn set_mesh(&mut self, before: &Mesh, mesh: &Mesh) {
        self.keys.retain(|&(_, node), _| mesh.key(node) == before.key(node));
        (self.routes, self.failures) = Default::default();
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timeouts.first().map(|&(until, _)| until)
    }
}
