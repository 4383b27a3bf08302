//! A receiver's part.

mod due;
mod lag;
mod readers;
mod received;
mod replies;
mod retry;
mod session;
mod timeline;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use lag::Gauge;
pub use lag::{ConsumerLag, Lag};
use rangemap::RangeSet;
use rankcast_topology::{LinkId, Mesh, SecretKey, StreamId};
use rankcast_wire::{
    Counter, Epoch, Extent, History, Identity, Outbox, Seq, Time,
    api::{self, Request},
    decode, earliest, encode,
    receipt::{Receipt, Run},
    taken::Taken,
};
pub use readers::Handed;
use readers::Readers;
pub use received::Arrival;
use received::Received;
use replies::Replies;
use session::{Round, Session};

use crate::{
    Part,
    message::{Contents, Message, Query, Reminder, in_doubt, left_out},
    queries::Queries,
};

/// A receipt has the latest runs, and then as many more as reminders ask for, up to the most.
const LATEST_RUNS: usize = 2;
const MOST_RUNS: usize = 64;
/// How far it fetches to reach the anchor, which spares the writer a look at the log. One of release 0.5.0 takes none.
const TO_ANCHOR: u64 = 1024;
/// How many batches it fetches at a time.
const FETCH: usize = 256;
/// Between records of what it has had. What came later is young enough to be fetched again after a restart.
const RECORD_PAUSE: Duration = Duration::from_millis(200);

/// What the receiver knows of its stream.
pub struct Sight {
    /// The log.
    pub log: Extent,
    /// To the log and back.
    pub round_trip: Duration,
}

/// Given some numbers and the history before them, or 0, it finds the first of them that an `addressed_only` receiver is not
/// sent, and the histories before and after those.
pub trait Passage: Fn(Range<Seq>, History) -> Option<(Range<Seq>, [History; 2])> {}

impl<F: Fn(Range<Seq>, History) -> Option<(Range<Seq>, [History; 2])>> Passage for F {}

/// Answers queries.
pub struct Responder {
    me: Identity,
    stream: StreamId,
    queries: Queries,
    /// With what its earlier runs had.
    received: Received,
    /// When it last gave a record of those, and whether more have come since.
    recorded: (Time, bool),
    readers: Readers,
    gauge: Gauge,
    /// What each consumer has acknowledged.
    taken: BTreeMap<String, Taken>,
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
            readers: Readers::new(me.mesh.replaced_in(me.node)),
            recorded: Default::default(),
            gauge: Gauge::default(),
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
        self.received.insert(arrival).inspect(|_| self.recorded.1 = true)
    }

    /// Counts the batches that the log has shown to be for others as had, from a number on. None is of a later epoch than
    /// this. So an `addressed_only` receiver's runs are as long as any other's.
    pub fn pass(&mut self, from: (Seq, Epoch), passage: impl Passage) {
        self.is_stirred |= self.received.pass(from, passage);
    }

    /// The first number that the log holds and the receiver has not had, or else one past the log's end.
    pub fn first_missing(&self, log: &Extent) -> Seq {
        self.received.first_missing(log.oldest, log)
    }

    /// Takes the subscriptions as they stand, and the log's end as the node started. No receipt goes beyond the foremost.
    pub fn follow<'a>(&mut self, handed: impl Iterator<Item = Handed<'a>>, end_at_start: Seq) {
        self.readers.had_name_from(end_at_start);
        let has_changed = self.readers.follow(handed, self.received.end());
        self.is_stirred |= has_changed;
        self.recorded.1 |= has_changed;
    }

    /// How far its applications are behind the `log`, which ended at `end_at_start` as the node started. `own_from`
    /// gives the first number from a given one on that may be a batch for this receiver.
    pub fn lag(&mut self, log: &Extent, end_at_start: Seq, own_from: impl Fn(Seq) -> Seq, now: Time) -> Lag {
        self.gauge.read((&self.readers, &self.received), log, end_at_start, own_from, now)
    }

    /// How far each consumer is behind the `log`, as of the last [`Responder::lag`].
    pub fn consumers(&mut self, log: &Extent, now: Time) -> Vec<ConsumerLag> {
        self.gauge.consumers(self.taken.keys(), (&self.readers, &self.received), log, now)
    }

    /// Does what is due, and returns the batches to fetch, as the writer waits for them and no subscriber may.
    pub fn pump(&mut self, sight: impl FnOnce() -> Sight, out: &mut Outbox) -> BTreeSet<Seq> {
        let is_awaited = self.queries.standing(out.now).is_some();
        for ticket in self.readers.untold(is_awaited) {
            out.reply(api::Reply { ticket, answer: api::Answer::Awaited(is_awaited) });
        }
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
        let missing = self.missing(&query, &reminders, &sight);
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
        missing
    }

    /// The first number that must come before any later one counts.
    fn first_gap(&self, sight: &Sight) -> Seq {
        self.readers.needed().unwrap_or_else(|| self.first_missing(&sight.log))
    }

    fn receipts(&self, query: &Query, reminders: &[&Reminder], sight: &Sight) -> Contents {
        let (next, turn) = (self.first_gap(sight), query.number.1);
        let had = &self.readers.had(next);
        let parts = self.received.runs_below(had.last().map_or(0, |last| last.end)).flat_map(
            |Run { seqs, history }| {
                had.overlapping(seqs.clone()).rev().map(move |had| {
                    let Range { start, end } = seqs.start.max(had.start)..seqs.end.min(had.end);
                    (start..end, Run { seqs: start..seqs.end, history })
                })
            },
        );
        let own = choose(parts, reminders, turn);
        let mut receipts =
            Vec::from_iter(own.map(|(seqs, run)| (None, Receipt { runs: vec![run], next: seqs.end })));
        for (name, taken) in query.consumers.iter().filter_map(|name| self.taken.get_key_value(name)) {
            let its = Vec::from_iter(
                reminders.iter().copied().filter(|it| it.need.taken_by.as_ref() == Some(name)),
            );
            for (_, span) in choose(taken.spans().rev().map(|span| (span.seqs.clone(), span)), &its, turn) {
                let mut receipt = span.receipt();
                // A later writer could not look up a last batch that has expired.
                for run in
                    receipt.runs.iter_mut().filter(|run| run.history != 0 && run.seqs.end < query.anchor)
                {
                    let last = run.seqs.end - 1;
                    if last < sight.log.oldest || sight.log.voids.iter().any(|void| void.contains(&last)) {
                        self.received.prolong(run);
                    }
                }
                let name = match (span.is_taken, span.is_in_doubt) {
                    (true, _) => name.clone(),
                    (false, false) => left_out(name),
                    (false, true) => in_doubt(name),
                };
                receipts.push((Some(name), receipt));
            }
        }
        Contents { receipts, ..Contents::default() }
    }

    fn missing(&self, query: &Query, reminders: &[&Reminder], sight: &Sight) -> BTreeSet<Seq> {
        let missing = |Reminder { seqs, .. }: &&Reminder| {
            let start = if self.readers.needed().is_some() {
                seqs.start
            } else {
                seqs.start.min(self.first_gap(sight))
            };
            let reach = if query.anchor.saturating_sub(seqs.end) <= TO_ANCHOR { query.anchor } else { 0 };
            let end = seqs.end.max(reach).min(sight.log.next);
            // A subscription fetches what lies ahead of it by itself.
            let end = self.readers.needed().map_or(end, |needed| end.min(needed));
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

/// Of runs that come latest first, those that a letter has room for. If reminders ask for more, each `turn` has others.
fn choose<T>(
    mut runs: impl Iterator<Item = (Range<Seq>, T)>,
    reminders: &[&Reminder],
    turn: u64,
) -> std::vec::IntoIter<(Range<Seq>, T)> {
    let mut chosen = Vec::from_iter(runs.by_ref().take(LATEST_RUNS));
    let overdue = RangeSet::from_iter(reminders.iter().map(|it| it.seqs.clone()).filter(|it| !it.is_empty()));
    let older = runs.take_while(|_| !overdue.is_empty());
    let mut asked = Vec::from_iter(older.filter(|(seqs, _)| overdue.overlaps(seqs)));
    if asked.len() > MOST_RUNS - LATEST_RUNS {
        // Queries' numbers rise in even steps, which would keep to a few places.
        let first = BuildHasherDefault::<DefaultHasher>::new().hash_one(turn) as usize % asked.len();
        asked.rotate_left(first);
    }
    chosen.extend(asked.into_iter().take(MOST_RUNS - LATEST_RUNS));
    chosen.into_iter()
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
            Request::Taken { consumer, taken: Some(taken) } => {
                taken.acknowledged().rev().take(MOST_RUNS).for_each(|seqs| self.readers.note_read(seqs));
                self.taken.insert(consumer, taken);
            }
            Request::Taken { consumer, taken: None } => _ = self.taken.remove(&consumer),
            Request::Waiting { consumer, from } => {
                self.gauge.set_waiting(consumer, from);
                return None;
            }
            Request::Received(record) => {
                let (received, readers) = decode(&record)?;
                self.received = received;
                self.readers.restore(readers);
            }
            Request::Unsubscribe { ticket } => {
                self.readers.set(ticket, None);
                return Some(request);
            }
            Request::Read { ticket, next } => self.readers.set(ticket, next),
            Request::Reply { ticket, reply } => {
                self.readers.note_read(reply.seq..reply.seq.saturating_add(1));
                out.reply(api::Reply { ticket, answer: self.replies.insert(reply) });
            }
            other => return Some(other),
        };
        self.is_stirred = true;
        None
    }

    /// It rides on the lane's other inputs.
    fn take_record(&mut self, now: Time) -> Option<Bytes> {
        (self.recorded.1 && now >= self.recorded.0 + RECORD_PAUSE).then(|| {
            self.recorded = (now, false);
            encode(&(&self.received, self.readers.record()))
        })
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
