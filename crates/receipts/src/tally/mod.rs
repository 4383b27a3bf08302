//! A source's part.

mod addresses;
mod claims;
mod commits;
mod keys;
mod replies;
mod waits;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use addresses::Addresses;
use claims::{Claim, Claims};
use commits::Commits;
use keys::Keys;
use rankcast_topology::{LinkId, Mesh, NodeId, StreamId, Verified};
use rankcast_wire::{
    Addressees, Batch, Counter, Epoch, Extent, Flight, History, Identity, Outbox, Seq, Time,
    api::{Answer, Reply, Request, Ticket},
    earliest,
    receipt::Wait,
};
use waits::Waits;

use crate::{
    Forwarder, Part,
    forwarder::Mail,
    message::{Contents, LetterKey, Need, Query},
    queries::QUERY_LIFE,
};

/// A batch is overdue after twice the time in which the whole grid confirms it. The writer looks that often.
const OVERDUE: Duration = Duration::from_millis(200);
/// Queries go on for this long after the last wait, so that a publisher's next finds one standing.
const LINGER: Duration = Duration::from_secs(2);
/// A query for a new need follows the last one no sooner than this.
const LEAST_GAP: Duration = Duration::from_millis(20);
/// Half of the calls that a node allows, so that waits never shut publishers out.
const MAX_WAITS: usize = 32_768;
/// Each consumer that a query names makes every letter longer.
const MAX_CONSUMERS: usize = 16;
/// How long the keepers get to return a batch whose addressees a wait needs. Clients allow 1.5 s for a late answer.
const LOOKUP: Duration = Duration::from_secs(1);
/// Waits that lack their batches are looked up again after every input, but with a rest for each so many of them. After a
/// takeover there may be thousands, and the writer must still answer its keepers.
const LOOKS_AT_ONCE: usize = 128;
const REST: Duration = Duration::from_millis(1);
const NOT_WRITER: &str = "this source is not the stream's writer";

/// The log as its writer has committed it.
pub struct Log {
    /// Its numbers.
    pub extent: Extent,
    /// The history up to their end.
    pub history: History,
}

/// Answers publishers' waits while the source is the writer, and is a forwarder while it is not.
pub struct Tally {
    me: Identity,
    stream: StreamId,
    forwarder: Forwarder,
    keys: Keys,
    term: Option<Term>,
}

/// One epoch as the writer. Nothing is handed to the next, which asks the receivers anew.
struct Term {
    epoch: Epoch,
    voids: Vec<Range<Seq>>,
    commits: Commits,
    claims: Claims,
    addresses: Addresses,
    pending: Vec<Pending>,
    /// So many of the first of those have been looked up in vain, and are not again before this time.
    resting: (usize, Time),
    /// Whether an input has come since, which may have brought their batches.
    is_look_owed: bool,
    waits: Waits,
    /// What queries ask for, each with until when.
    needs: BTreeMap<Need, Time>,
    /// The last query's serial, and when it was sent.
    queried: (u64, Time),
    /// Its [`Query::replies_from`].
    replies_from: Option<Seq>,
    /// Whether that one lacks any of the needs.
    has_news: bool,
    review: Option<Time>,
}

/// A request that needs a batch's addressees, which are not known yet.
struct Pending {
    ticket: Ticket,
    seq: Seq,
    /// The wait that then begins, unless it asks only for those.
    wait: Option<Wait>,
    came: Time,
}

impl Tally {
    /// The part for one stream.
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        let mut keys = Keys::default();
        keys.set_mesh(me, stream);
        Self { me: me.clone(), stream, forwarder: Forwarder::new(me, stream), keys, term: None }
    }

    /// Takes the source's epoch after each input, if it is the writer.
    pub fn set_epoch(&mut self, epoch: Option<Epoch>, log: impl FnOnce() -> Option<Log>, out: &mut Outbox) {
        if let Some(ended) = self.term.take_if(|term| Some(term.epoch) != epoch) {
            ended
                .waits
                .tickets()
                .chain(ended.pending.iter().map(|pending| pending.ticket))
                .for_each(|ticket| out.reply(Reply { ticket, answer: Answer::Failed(NOT_WRITER.into()) }));
        }
        if let (None, Some(epoch)) = (&self.term, epoch)
            && let Some(Log { extent, history }) = log()
        {
            let (addresses, pending, waits, needs, queried, replies_from, has_news, review) =
                Default::default();
            let commits = Commits::new(extent.next, history, out.now);
            self.term = Some(Term {
                epoch,
                voids: extent.voids,
                commits,
                claims: Claims::default(),
                addresses,
                pending,
                resting: (0, Time(0)),
                is_look_owed: false,
                waits,
                needs,
                queried,
                replies_from,
                has_news,
                review,
            });
        }
    }

    /// Takes each flight that has been committed.
    pub fn committed(&mut self, flight: &Flight, now: Time) {
        let (Some(term), header) = (&mut self.term, flight.header()) else { return };
        if header.first >= term.commits.next() {
            flight.batches().for_each(|batch| term.addresses.push(batch.seq(), &batch.info().to));
        }
        term.commits.push(header.seqs().end, header.lineage.unwrap_or_default().after, now);
    }

    /// Does what is due. `look_up` gives an older batch, or else begins to fetch it.
    pub fn pump(
        &mut self,
        has_expired: impl Fn(Seq) -> bool,
        mut look_up: impl FnMut(Seq, &mut Outbox) -> Option<Batch>,
        out: &mut Outbox,
    ) {
        self.forwarder.pump(out);
        self.keys.work_ahead(&self.me, self.stream, out.now);
        let Some(term) = &mut self.term else { return };
        term.begin_waits(
            &self.me.mesh,
            has_expired,
            |seq, out| Some(look_up(seq, out)?.info().to.clone()),
            out,
        );
        let now = out.now;
        for Claim { from, name, seqs, .. } in term.claims.check(|seq| Some(look_up(seq, out)?.history()), now)
        {
            term.waits.confirm(from, &name, seqs, out);
        }
        if term.review.is_some_and(|due| due <= out.now)
            && let Some(query) = term.review(&self.me, self.stream, out)
        {
            self.forwarder.post(Verified::sign(query, &self.me.key), out);
        }
        term.waits.time_out(out);
    }
}

impl Term {
    /// Queues a request, or returns why it cannot.
    fn admit(&mut self, pending: Pending) -> Option<Answer> {
        let seq = pending.seq;
        if !(1..self.commits.next()).contains(&seq) {
            // A later writer may have.
            return Some(Answer::Failed(format!("this source has committed no batch as number {seq}")));
        } else if self.voids.iter().any(|void| void.contains(&seq)) {
            return Some(Answer::Waited(Err(format!("a restart of the log has given up number {seq}"))));
        } else if self.waits.len() + self.pending.len() >= MAX_WAITS {
            return Some(Answer::Failed(format!("this source has {MAX_WAITS} waits open")));
        }
        self.pending.push(pending);
        None
    }

    fn begin_waits(
        &mut self,
        mesh: &Mesh,
        has_expired: impl Fn(Seq) -> bool,
        mut look_up: impl FnMut(Seq, &mut Outbox) -> Option<Addressees>,
        out: &mut Outbox,
    ) {
        self.is_look_owed = out.now < self.resting.1;
        let first = if self.is_look_owed { self.resting.0 } else { 0 };
        for Pending { ticket, seq, wait, came } in self.pending.split_off(first) {
            let told = || wait.as_ref()?.sent_to.clone().filter(|_| has_expired(seq));
            let answer = match (self.addresses.get(seq).or_else(told).or_else(|| look_up(seq, out)), wait) {
                (Some(to), None) => Some(Answer::Addressed(seq, to)),
                (Some(to), Some(wait)) => match wait.for_batch_to(&to, mesh) {
                    Ok(wait) => self.begin(ticket, wait, came, out),
                    Err(refusal) => Some(Answer::Waited(Err(refusal))),
                },
                // An outcome waits for the answer, and no keeper returns a batch that has expired.
                (None, wait) if out.now < came + LOOKUP && (wait.is_some() || !has_expired(seq)) => {
                    self.pending.push(Pending { ticket, seq, wait, came });
                    None
                }
                (None, _) => Some(Answer::Failed(format!(
                    "no keeper has returned batch {seq}, so this source cannot tell whom it is for"
                ))),
            };
            answer.into_iter().for_each(|answer| out.reply(Reply { ticket, answer }));
        }
        self.resting.0 = self.pending.len();
        if !self.is_look_owed {
            self.resting.1 = out.now + REST * (self.pending.len() / LOOKS_AT_ONCE) as u32;
        }
    }

    /// Returns the answer if the wait cannot begin.
    fn begin(&mut self, ticket: Ticket, wait: Wait, came: Time, out: &mut Outbox) -> Option<Answer> {
        let (Wait { seq, who, taken_by, replies, timeout, .. }, now) = (wait, out.now);
        let need = Need { taken_by, reply: replies };
        let is_new = !self.needs.contains_key(&need);
        if is_new && need.taken_by.is_some() && self.consumers().len() >= MAX_CONSUMERS {
            return Some(Answer::Waited(Err(format!(
                "a stream's publishers may wait for {MAX_CONSUMERS} consumers' names at a time"
            ))));
        }
        if is_new || replies && self.replies_from.is_none_or(|from| seq < from) {
            (self.has_news, self.review) = (true, earliest([self.review, Some(self.queried.1 + LEAST_GAP)]));
        }
        self.needs.insert(need.clone(), now + LINGER);
        self.waits.add((seq, ticket), need, &who, came + timeout, out);
        None
    }

    fn read(
        &mut self,
        from: NodeId,
        contents: &Contents,
        key: Option<&LetterKey>,
        receivers: u64,
        out: &mut Outbox,
    ) {
        for (name, receipt) in &contents.receipts {
            if !self.waits.knows(name) {
                continue;
            }
            for run in receipt.runs.iter().filter(|run| run.history != 0 && !run.seqs.is_empty()) {
                let (seqs, last) = (run.seqs.start..run.seqs.end.min(receipt.next), run.seqs.end - 1);
                let looked_up = self.claims.history(last);
                if self.commits.vouches_for(run) || looked_up == Some(run.history) {
                    self.waits.confirm(from, name, seqs, out);
                } else if last < self.commits.anchor() && looked_up.is_none() && self.waits.is_any_for(&seqs)
                {
                    self.claims.add(last, Claim { from, name: name.clone(), seqs, history: run.history });
                }
            }
        }
        let opened = contents.sealed.as_ref().and_then(|sealed| key?.decrypt(sealed)).unwrap_or_default();
        for reply in contents.replies.iter().chain(&opened).filter(|_| self.replies_from.is_some()) {
            self.waits.reply(from, reply.clone(), receivers, out);
        }
    }

    fn consumers(&self) -> Vec<String> {
        BTreeSet::from_iter(self.needs.keys().filter_map(|need| need.taken_by.clone())).into_iter().collect()
    }

    /// The next query, if one is needed.
    fn review(&mut self, me: &Identity, stream: StreamId, out: &mut Outbox) -> Option<Query> {
        let (now, open) = (out.now, self.waits.needs());
        self.needs.retain(|need, until| now < *until || open.contains(need));
        let consumers = self.consumers();
        self.waits.retain_consumers(&consumers);
        self.replies_from = self.waits.first_for_replies().or(self.replies_from);
        if self.replies_from.take_if(|_| self.needs.keys().all(|need| !need.reply)).is_some() {
            self.waits.forget_replies();
        }
        self.review = (!self.needs.is_empty()).then_some(now + OVERDUE);
        self.review?;
        let is_overdue = |seq| now.since(self.commits.time_of(seq)) >= OVERDUE;
        let reminders = self.waits.reminders(is_overdue, out.entropy.draw() as usize);
        if !std::mem::take(&mut self.has_news)
            && reminders.is_empty()
            && now.since(self.queried.1) < QUERY_LIFE / 3
        {
            return None;
        }
        // A count alone would go back with a restored snapshot of memory.
        self.queried = ((self.queried.0 + 1).max(out.wall / 1000), now);
        Some(Query {
            deployment: me.mesh.deployment,
            stream,
            writer: me.node,
            number: (self.epoch, self.queried.0),
            anchor: self.commits.anchor(),
            consumers,
            replies_from: self.replies_from,
            reminders,
            sealed: me.mesh.sealed_since(stream) > 0,
        })
    }
}

impl Part for Tally {
    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        let receivers = self.forwarder.shares().receivers;
        match (self.forwarder.admit(link, bytes, out), &mut self.term) {
            (None, _) => {}
            (Some(mail), None) => self.forwarder.pass_on(link, mail, out),
            (Some(Mail::Appeal(appeal)), Some(term)) => {
                let key = self.keys.get(&self.me, self.stream, appeal.from);
                term.read(appeal.from, &appeal.contents, key, receivers, out)
            }
            (Some(Mail::Letters(letters)), Some(term)) => {
                out.count(Counter::Letters, letters.len() as u64);
                for letter in letters {
                    let key = self.keys.get(&self.me, self.stream, letter.from);
                    match key.and_then(|key| key.read(&letter, term.epoch)) {
                        Some(contents) => term.read(letter.from, &contents, key, receivers, out),
                        None => out.count(Counter::Malformed, 1),
                    }
                }
            }
        }
    }

    fn request(&mut self, request: Request, out: &mut Outbox) -> Option<Request> {
        let (ticket, seq, wait) = match request {
            Request::Wait { ticket, wait } => (ticket, wait.seq, Some(wait)),
            Request::Addressees { ticket, seq } => (ticket, seq, None),
            other => return Some(other),
        };
        let answer = match &mut self.term {
            None => Answer::Failed(NOT_WRITER.into()),
            Some(term) => term.admit(Pending { ticket, seq, wait, came: out.now })?,
        };
        out.reply(Reply { ticket, answer });
        None
    }

    fn link(&mut self, link: LinkId, up: bool) {
        self.forwarder.link(link, up);
    }

    fn set_mesh(&mut self, mesh: &Mesh) {
        self.me.mesh = mesh.clone();
        self.forwarder.set_mesh(mesh);
        self.keys.set_mesh(&self.me, self.stream);
    }

    fn deadline(&self) -> Option<Time> {
        let term = self.term.iter().flat_map(|term| {
            let lapse = term.pending.first().map(|first| term.resting.1.max(first.came + LOOKUP));
            [term.review, term.waits.deadline(), lapse, term.is_look_owed.then_some(term.resting.1)]
        });
        earliest(term.chain([self.forwarder.deadline()]))
    }
}
