//! A receiver's part.

mod received;
mod retry;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankcast_topology::{LinkId, Mesh, StreamId, Verified};
use rankcast_wire::{
    Budget, Counter, Epoch, Extent, Identity, Outbox, Seq, Time, Topic, api::Request, encode,
    receipt::Receipt,
};
pub use received::Arrival;
use received::Received;
use retry::{Losses, Patience, Remedy};

use crate::{
    Part,
    message::{Appeal, Contents, LetterKey, Message, Query, Reminder},
    queries::Queries,
    shares::{Shares, tokens},
};

/// The letters a second on a busy stream, and how many may follow each other at once on a quiet one.
const LETTER_RATE: f64 = 40.0;
const LETTER_BURST: u64 = 3;
/// A receipt has the latest runs, and then as many more as reminders ask for, up to the most.
const LATEST_RUNS: usize = 2;
const MOST_RUNS: usize = 8;
/// How far back a receiver with no subscriber must be whole to confirm a batch, and how far it fetches to reach the anchor.
const WHOLE_FOR: u64 = 1024;
/// How many batches one query makes it fetch.
const FETCH: usize = 256;
/// The letters of the longest patience, at the most that are sent.
const REMEMBERED: usize = 512;

/// What the receiver knows of its stream.
pub struct Sight {
    /// The first number that its foremost subscription needs and that it has never had.
    pub needed: Option<Seq>,
    /// The log.
    pub log: Extent,
    /// To the log and back.
    pub round_trip: Duration,
}

/// Answers queries.
pub struct Responder {
    me: Identity,
    stream: StreamId,
    queries: Queries,
    received: Received,
    /// What each consumer has acknowledged.
    taken: BTreeMap<String, Receipt>,
    session: Option<Session>,
    /// Whether there may be more to tell.
    is_stirred: bool,
    /// Whether the standing query's reminders have yet to be looked at.
    is_reminded: bool,
    letters: Budget,
    count: u8,
}

/// The exchange with one writer.
struct Session {
    epoch: Epoch,
    key: LetterKey,
    shares: Shares,
    /// The receipts that have been sent, with when, as long as they may be lost.
    told: VecDeque<(Time, Contents)>,
    losses: Losses,
    appeals: Budget,
}

impl Responder {
    /// The part for one stream.
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        let (queries, received, taken, session, is_stirred, is_reminded, count) = Default::default();
        let letters = Budget::new(LETTER_RATE, LETTER_BURST);
        Self {
            me: me.clone(),
            stream,
            queries,
            received,
            taken,
            session,
            is_stirred,
            is_reminded,
            letters,
            count,
        }
    }

    /// Takes a batch that has been verified, and offered to the subscriptions.
    pub fn arrived(&mut self, arrival: Arrival) {
        self.received.insert(arrival);
        self.is_stirred = true;
    }

    /// Does what is due, and returns the batches to fetch, as the writer waits for them and no subscriber may.
    pub fn pump(&mut self, sight: impl FnOnce() -> Sight, out: &mut Outbox) -> BTreeSet<Seq> {
        if self.deadline().is_none_or(|due| out.now < due) {
            return BTreeSet::new();
        }
        let is_reminded = std::mem::take(&mut self.is_reminded);
        self.is_stirred = false;
        let Some(query) = self.queries.standing(out.now).cloned() else {
            self.session.iter_mut().for_each(|session| session.told = VecDeque::new());
            return BTreeSet::new();
        };
        let is_mine = |reminder: &&Reminder| reminder.who.iter().any(|ids| ids.contains(&self.me.node.0));
        let (sight, reminders) = (sight(), Vec::from_iter(query.reminders.iter().filter(is_mine)));
        let contents = self.contents(&query, &reminders, &sight);
        let reminders = if is_reminded { &reminders[..] } else { &[] };
        if let Some(mut session) = self.session_with(&query) {
            self.answer(&mut session, &query, reminders, (contents, sight.round_trip), out);
            self.session = Some(session);
        }
        self.missing(&query, reminders, &sight)
    }

    fn session_with(&mut self, query: &Verified<Query>) -> Option<Session> {
        let (epoch, far) = (query.number.0, query.signed_by());
        self.session.take().filter(|it| (it.epoch, it.key.far) == (epoch, far)).or_else(|| {
            let (key, shares) =
                (LetterKey::new(&self.me, self.stream, far)?, Shares::new(&self.me.mesh, self.stream));
            let (told, losses) = Default::default();
            Some(Session { epoch, key, shares, told, losses, appeals: shares.own_appeals() })
        })
    }

    fn answer(
        &mut self,
        session: &mut Session,
        query: &Query,
        reminders: &[&Reminder],
        (contents, round_trip): (Contents, Duration),
        out: &mut Outbox,
    ) {
        let patience = Patience::new(round_trip, session.shares.receivers);
        let lost = session.told.iter().find(|(_, told)| reminders.iter().any(|it| answers(told, it)));
        let remedy = lost.map_or(Remedy::Wait, |&(sent, _)| session.losses.reminded(sent, patience, out.now));
        if remedy >= Remedy::Repeat {
            session.told.clear();
        }
        if remedy == Remedy::Appeal {
            self.appeal(session, query, contents.clone(), out);
        }
        if session.told.back().is_none_or(|(_, told)| *told != contents) {
            let cost = self.send(session, &contents, out);
            self.letters.charge(out.now, cost);
            session.told.drain(..session.told.len().saturating_sub(REMEMBERED));
            session.told.push_back((out.now, contents));
        }
    }

    /// The first number that must come before any later one counts.
    fn first_gap(&self, sight: &Sight) -> Seq {
        let recent =
            sight.log.next.saturating_sub(WHOLE_FOR).max(self.received.first().unwrap_or(sight.log.next));
        sight.needed.unwrap_or_else(|| self.received.first_missing(recent, &sight.log))
    }

    fn contents(&self, query: &Query, reminders: &[&Reminder], sight: &Sight) -> Contents {
        let next = self.first_gap(sight);
        let runs = self.received.runs_below(next).enumerate().filter(|(age, run)| {
            *age < LATEST_RUNS
                || reminders.iter().any(|it| it.seqs.start < run.seqs.end && run.seqs.start < it.seqs.end)
        });
        let mut runs = Vec::from_iter(runs.map(|(_, run)| run).take(MOST_RUNS));
        runs.reverse();
        let taken = query
            .consumers
            .iter()
            .filter_map(|name| Some((Some(name.clone()), self.taken.get(name)?.clone())));
        Contents { receipts: [(None, Receipt { runs, next })].into_iter().chain(taken).collect() }
    }

    fn missing(&self, query: &Query, reminders: &[&Reminder], sight: &Sight) -> BTreeSet<Seq> {
        let missing = |Reminder { seqs, .. }: &&Reminder| {
            let start =
                if sight.needed.is_some() { seqs.start } else { seqs.start.min(self.first_gap(sight)) };
            let reach = if query.anchor.saturating_sub(seqs.end) <= WHOLE_FOR { query.anchor } else { 0 };
            let end = seqs.end.max(reach).min(sight.log.next);
            // A subscription fetches what lies ahead of it by itself.
            let end = sight.needed.map_or(end, |needed| end.min(needed));
            let from = |seq| Some(self.received.first_missing(seq, &sight.log));
            std::iter::successors(from(start), move |seq| from(seq.saturating_add(1)))
                .take_while(move |&seq| seq < end)
        };
        reminders.iter().filter(|it| it.need.taken_by.is_none()).flat_map(missing).take(FETCH).collect()
    }

    /// Returns the letter's tokens.
    fn send(&mut self, session: &Session, contents: &Contents, out: &mut Outbox) -> u64 {
        self.count = self.count.wrapping_add(1);
        let letter = session.key.write(self.me.node, session.epoch, self.count, contents);
        let (cost, bytes) = (tokens(letter.body.len()), encode(&Message::Letters(vec![letter])));
        self.queries.ways().iter().for_each(|&link| out.send_bytes(link, Topic::Receipt, bytes.clone()));
        cost
    }

    fn appeal(&self, session: &mut Session, query: &Query, contents: Contents, out: &mut Outbox) {
        let (deployment, stream) = (query.deployment, query.stream);
        let appeal = Appeal { deployment, stream, from: self.me.node, query: query.number, contents };
        let appeal = Verified::sign(appeal, &self.me.key).signed().clone();
        if session.appeals.take(out.now, tokens(appeal.size())) {
            out.count(Counter::Appeals, 1);
            let bytes = encode(&Message::Appeal(appeal));
            self.queries
                .all_ways()
                .iter()
                .for_each(|&link| out.send_bytes(link, Topic::Receipt, bytes.clone()));
        }
    }
}

/// Whether the writer would not have sent this reminder, had these contents reached it.
fn answers(contents: &Contents, Reminder { need, seqs, .. }: &Reminder) -> bool {
    let mut receipts = contents.receipts.iter().filter(|(name, _)| *name == need.taken_by);
    receipts.any(|(_, receipt)| receipt.covers(seqs.start) || receipt.covers(seqs.end.saturating_sub(1)))
}

impl Part for Responder {
    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        let Some(Message::Query(signed)) = Message::parse(bytes) else {
            return out.count(Counter::Malformed, 1);
        };
        if self.queries.take(link, signed, (&self.me.mesh, self.stream), out).is_some() {
            (self.is_stirred, self.is_reminded) = (true, true);
        }
    }

    fn request(&mut self, request: Request, _: &mut Outbox) -> Option<Request> {
        match request {
            Request::Taken { consumer, receipt: Some(receipt) } => self.taken.insert(consumer, receipt),
            Request::Taken { consumer, receipt: None } => self.taken.remove(&consumer),
            other => return Some(other),
        };
        self.is_stirred = true;
        None
    }

    fn link(&mut self, link: LinkId, up: bool) {
        if !up {
            self.queries.link_down(link);
        }
    }

    fn set_mesh(&mut self, mesh: &Mesh) {
        (self.me.mesh, self.session) = (mesh.clone(), None);
        self.queries.set_mesh(mesh);
    }

    fn deadline(&self) -> Option<Time> {
        self.is_stirred.then(|| self.letters.holds_at(1))
    }
}
