//! A receiver's part.

mod received;
mod replies;
mod retry;
mod session;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{LinkId, Mesh, SecretKey, StreamId};
use rankcast_wire::{
    Counter, Extent, Identity, Outbox, Seq, Time,
    api::{self, Answer, Request},
    earliest,
    receipt::Receipt,
};
pub use received::Arrival;
use received::Received;
use replies::{Refusal, Replies};
use session::{Round, Session};

use crate::{
    Part,
    message::{Contents, Message, Query, Reminder},
    queries::Queries,
};

/// A receipt has the latest runs, and then as many more as reminders ask for, up to the most.
const LATEST_RUNS: usize = 2;
const MOST_RUNS: usize = 8;
/// How far back a receiver with no subscriber must be whole to confirm a batch, and how far it fetches to reach the anchor.
const WHOLE_FOR: u64 = 1024;
/// How many batches one query makes it fetch.
const FETCH: usize = 256;

/// What the receiver knows of its stream.
pub struct Sight {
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
    needed: Option<Seq>,
    /// What each consumer has acknowledged.
    taken: BTreeMap<String, Receipt>,
    replies: Replies,
    session: Option<Session>,
    /// The batches that have come since it last looked for something to tell.
    arrivals: u64,
    /// Whether there may be more to tell.
    is_stirred: bool,
    /// Whether the standing query's reminders have yet to be looked at.
    is_reminded: bool,
}

impl Responder {
    /// The part for one stream.
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        let (queries, received, taken, replies, session, arrivals, is_stirred, is_reminded) =
            Default::default();
        Self {
            me: me.clone(),
            needed: None,
            stream,
            queries,
            received,
            taken,
            replies,
            session,
            arrivals,
            is_stirred,
            is_reminded,
        }
    }

    /// Takes a batch that has been verified, and offered to the subscriptions. Returns its numbers, if it is new.
    pub fn arrived(&mut self, arrival: Arrival) -> Option<std::ops::Range<Seq>> {
        (self.arrivals, self.is_stirred) = (self.arrivals + 1, true);
        self.received.insert(arrival)
    }

    /// The first number that the log holds and the receiver has not had, or else one past the log's end.
    pub fn first_missing(&self, log: &Extent) -> Seq {
        self.received.first_missing(log.oldest, log)
    }

    /// Takes the first number that the foremost subscription still needs, if there is one. No receipt goes beyond that.
    pub fn set_needed(&mut self, needed: Option<Seq>) {
        self.is_stirred |= std::mem::replace(&mut self.needed, needed) != needed;
    }

    /// Does what is due, and returns the batches to fetch, as the writer waits for them and no subscriber may.
    pub fn pump(&mut self, sight: impl FnOnce() -> Sight, out: &mut Outbox) -> BTreeSet<Seq> {
        if self.deadline().is_none_or(|due| out.now < due) {
            return BTreeSet::new();
        }
        let (is_reminded, arrivals) =
            (std::mem::take(&mut self.is_reminded), std::mem::take(&mut self.arrivals));
        self.is_stirred = false;
        let Some(query) = self.queries.standing(out.now).cloned() else {
            self.session.iter_mut().for_each(Session::lapse);
            self.replies.want(None);
            return BTreeSet::new();
        };
        if self.session.as_ref().is_none_or(|session| !session.is_for(&query)) {
            self.session = Session::new(&self.me, &query);
            self.replies.begin_anew();
        }
        let is_mine = |reminder: &&Reminder| reminder.who.iter().any(|ids| ids.contains(&self.me.node.0));
        let (sight, reminders) = (sight(), Vec::from_iter(query.reminders.iter().filter(is_mine)));
        let receipts = self.receipts(&query, &reminders, &sight);
        let reminders = if is_reminded { &reminders[..] } else { &[] };
        if let Some(session) = &mut self.session {
            self.replies.want(query.replies_from);
            let round = Round {
                me: &self.me,
                queries: &self.queries,
                query: &query,
                receipts,
                round_trip: sight.round_trip,
            };
            session.reminded(&round, reminders, &mut self.replies, out);
            session.tell(round, arrivals, &mut self.replies, out);
        }
        self.missing(&query, reminders, &sight)
    }

    /// The first number that must come before any later one counts.
    fn first_gap(&self, sight: &Sight) -> Seq {
        let recent =
            sight.log.next.saturating_sub(WHOLE_FOR).max(self.received.first().unwrap_or(sight.log.next));
        self.needed.unwrap_or_else(|| self.received.first_missing(recent, &sight.log))
    }

    fn receipts(&self, query: &Query, reminders: &[&Reminder], sight: &Sight) -> Contents {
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
        Contents {
            sealed: None,
            receipts: [(None, Receipt { runs, next })].into_iter().chain(taken).collect(),
            replies: Vec::new(),
        }
    }

    fn missing(&self, query: &Query, reminders: &[&Reminder], sight: &Sight) -> BTreeSet<Seq> {
        let missing = |Reminder { seqs, .. }: &&Reminder| {
            let start =
                if self.needed.is_some() { seqs.start } else { seqs.start.min(self.first_gap(sight)) };
            let reach = if query.anchor.saturating_sub(seqs.end) <= WHOLE_FOR { query.anchor } else { 0 };
            let end = seqs.end.max(reach).min(sight.log.next);
            // A subscription fetches what lies ahead of it by itself.
            let end = self.needed.map_or(end, |needed| end.min(needed));
            let from = |seq| Some(self.received.first_missing(seq, &sight.log));
            std::iter::successors(from(start), move |seq| from(seq.saturating_add(1)))
                .take_while(move |&seq| seq < end)
        };
        reminders
            .iter()
            .filter(|it| it.need.taken_by.is_none() || it.need.reply)
            .flat_map(missing)
            .take(FETCH)
            .collect()
    }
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

    fn request(&mut self, request: Request, out: &mut Outbox) -> Option<Request> {
        match request {
            Request::Taken { consumer, receipt: Some(receipt) } => self.taken.insert(consumer, receipt),
            Request::Taken { consumer, receipt: None } => self.taken.remove(&consumer),
            Request::Reply { ticket, reply } => {
                let answer = match self.replies.insert(reply) {
                    Ok(()) => Answer::Replied(Ok(())),
                    Err(Refusal::AnsweredBy(first)) => Answer::Replied(Err(format!(
                        "consumer {first} has already answered that batch for this receiver"
                    ))),
                    Err(Refusal::Full) => Answer::Failed(
                        "this receiver's replies come faster than its share of the mesh carries them".into(),
                    ),
                };
                out.reply(api::Reply { ticket, answer });
                return None;
            }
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

    fn set_key(&mut self, key: &SecretKey) {
        self.me.key = key.clone();
    }

    fn set_mesh(&mut self, mesh: &Mesh) {
        (self.me.mesh, self.session) = (mesh.clone(), None);
        self.queries.set_mesh(mesh);
    }

    fn deadline(&self) -> Option<Time> {
        let (receipts, replies) = self.session.as_ref().map(Session::may_send_at).unwrap_or_default();
        earliest([self.is_stirred.then_some(receipts), self.replies.are_due().then_some(replies)])
    }
}
