//! A relay's part, which keepers and standbys play too, as they may be the writer's only way to the mesh.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use rankcast_topology::{LinkId, Mesh, Neighbour, NodeId, Role, Signed, StreamId, Verified};
use rankcast_wire::{Budget, Counter, Epoch, Identity, Outbox, Time, Topic, encode};

use crate::{
    Part,
    message::{Appeal, Letter, MAX_MESSAGE_BYTES, Message, Query},
    queries::{QUERY_LIFE, Queries},
    shares::{Shares, tokens},
};

/// How long letters wait for others to share a message with. Each of a way's hops adds this to a confirmation.
const GATHER: Duration = Duration::from_micros(400);
/// A forwarder that is never quiet gathers for longer. It has so many turns for each link in a second, and at once.
const TURNS: (f64, u64) = (1000.0, 16);
/// The turns that a message takes. The writer's one thread pays for each that it gets, and only one hop leads to it. A second way
/// only stands in for the first, so it can wait.
const TO_WRITER: u64 = 5;
const BY_SECOND_WAY: u64 = 10;
/// What a letter takes beyond its body.
const ENVELOPE_BYTES: usize = 24;
/// A copy is known for one if it comes within this time, or within so many letters.
const COPY_TIME: Duration = Duration::from_millis(500);
const COPY_LETTERS: usize = 1 << 16;

/// Floods queries and appeals, and passes letters back.
pub struct Forwarder {
    node: NodeId,
    stream: StreamId,
    mesh: Mesh,
    /// The topology's, once they have been needed.
    shares: Option<Shares>,
    up: BTreeSet<LinkId>,
    queries: Queries,
    budgets: BTreeMap<LinkId, Budget>,
    /// For each receiver, the last query that it has appealed to.
    appeals: BTreeMap<NodeId, ((Epoch, u64), Budget)>,
    seen: Seen,
    gathered: BTreeMap<LinkId, Gathered>,
}

/// The letters that wait for one link.
struct Gathered {
    letters: Vec<Letter>,
    bytes: usize,
    /// When they go, and the turns that this takes.
    due: Option<(Time, u64)>,
    turns: Budget,
}

/// What a message holds for the writer.
pub(crate) enum Mail {
    Letters(Vec<Letter>),
    Appeal(Verified<Appeal>),
}

impl Forwarder {
    /// The part for one stream.
    pub fn new(me: &Identity, stream: StreamId) -> Self {
        let (shares, up, queries, budgets, appeals, seen, gathered) = Default::default();
        Self {
            node: me.node,
            stream,
            mesh: me.mesh.clone(),
            shares,
            up,
            queries,
            budgets,
            appeals,
            seen,
            gathered,
        }
    }

    /// Sends the letters that have waited long enough.
    pub fn pump(&mut self, out: &mut Outbox) {
        for (&link, gathered) in &mut self.gathered {
            if let Some((_, turns)) = gathered.due.take_if(|(due, _)| *due <= out.now) {
                gathered.turns.charge(out.now, turns);
                gathered.send(link, out);
            }
        }
    }

    /// Floods this node's own query.
    pub(crate) fn post(&mut self, query: Verified<Query>, out: &mut Outbox) {
        self.flood(&Message::Query(query.signed().clone()), |_| true, out);
        self.queries.post(query, out.now);
    }

    /// Floods a new query. Of any other message, returns what is new and within its sender's share.
    pub(crate) fn admit(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) -> Option<Mail> {
        let Some(message) = Message::parse(bytes) else {
            out.count(Counter::Malformed, 1);
            return None;
        };
        match message {
            Message::Query(signed) => {
                let query = self.queries.take(link, signed, (&self.mesh, self.stream), out)?;
                self.flood(
                    &Message::Query(query.signed().clone()),
                    |far| far.link != link && far.node != query.writer,
                    out,
                );
                None
            }
            Message::Letters(letters) => self.admit_letters(link, letters, out).map(Mail::Letters),
            Message::Appeal(signed) => self.admit_appeal(link, signed, out).map(Mail::Appeal),
        }
    }

    fn admit_letters(
        &mut self,
        link: LinkId,
        mut letters: Vec<Letter>,
        out: &mut Outbox,
    ) -> Option<Vec<Letter>> {
        self.queries.standing(out.now)?;
        let (far, shares, offered) = (self.mesh.neighbour(self.node, link)?, self.shares(), letters.len());
        let is_author = far.role == Role::Receiver;
        let budget = self
            .budgets
            .entry(link)
            .or_insert_with(|| shares.letters(if is_author { 1 } else { shares.receivers }));
        letters.retain(|letter| {
            (!is_author || letter.from == far.node) && budget.take(out.now, tokens(letter.body.len()))
        });
        out.count(Counter::Throttled, (offered - letters.len()) as u64);
        letters.retain(|letter| self.seen.insert(letter, out.now));
        Some(letters)
    }

    /// Only a true appeal uses up its author's share, and none does twice, so nobody can spend another's.
    fn admit_appeal(
        &mut self,
        link: LinkId,
        signed: Signed<Appeal>,
        out: &mut Outbox,
    ) -> Option<Verified<Appeal>> {
        let ((epoch, serial), claimed) = (self.queries.standing(out.now)?.number, signed.peek().ok()?);
        let is_current =
            claimed.query.0 == epoch && claimed.query.1.abs_diff(serial) <= 4 * QUERY_LIFE.as_millis() as u64;
        let is_ours = (claimed.deployment, claimed.stream) == (self.mesh.deployment, self.stream);
        let key = self.mesh.receiver_key(self.stream, claimed.from).filter(|_| is_current && is_ours)?;
        let (shares, cost) = (self.shares(), tokens(signed.size()));
        let (last, budget) = self.appeals.entry(claimed.from).or_insert_with(|| ((0, 0), shares.appeals()));
        if claimed.query <= *last {
            return None;
        } else if !budget.has(out.now, cost) {
            out.count(Counter::Throttled, 1);
            return None;
        }
        let appeal = self.queries.check(link, out, || signed.verify(|_| Some(key)))?;
        budget.charge(out.now, cost);
        *last = appeal.query;
        Some(appeal)
    }

    pub(crate) fn pass_on(&mut self, link: LinkId, mail: Mail, out: &mut Outbox) {
        match mail {
            Mail::Appeal(appeal) => self.flood(
                &Message::Appeal(appeal.signed().clone()),
                |far| far.link != link && far.role != Role::Receiver,
                out,
            ),
            Mail::Letters(letters) => {
                let writer = self.queries.standing(out.now).map(|query| query.writer);
                let ways = self.queries.ways().iter().filter(|&&way| way != link);
                for (rank, &way) in ways.enumerate() {
                    let is_last = self.mesh.neighbour(self.node, way).map(|far| far.node) == writer;
                    let turns = if rank > 0 {
                        BY_SECOND_WAY
                    } else if is_last {
                        TO_WRITER
                    } else {
                        1
                    };
                    let gathered = self.gathered.entry(way).or_insert_with(Gathered::new);
                    for letter in letters.iter().filter(|it| it.forks || rank == 0) {
                        gathered.push(way, letter.clone(), turns, out);
                    }
                }
            }
        }
    }

    fn flood(&self, message: &Message, wanted: impl Fn(&Neighbour) -> bool, out: &mut Outbox) {
        let bytes = encode(message);
        for far in self.mesh.neighbours(self.node) {
            if wanted(far) && self.up.contains(&far.link) && self.mesh.carries(far.node, self.stream) {
                out.send_bytes(far.link, Topic::Receipt, bytes.clone());
            }
        }
    }

    pub(crate) fn shares(&mut self) -> Shares {
        *self.shares.get_or_insert_with(|| Shares::new(&self.mesh, self.stream))
    }
}

impl Part for Forwarder {
    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        if let Some(mail) = self.admit(link, bytes, out) {
            self.pass_on(link, mail, out);
        }
    }

    fn link(&mut self, link: LinkId, up: bool) {
        if up {
            self.up.insert(link);
        } else {
            self.up.remove(&link);
            self.queries.link_down(link);
        }
    }

    fn set_mesh(&mut self, mesh: &Mesh) {
        (self.mesh, self.shares) = (mesh.clone(), None);
        self.queries.set_mesh(mesh);
        self.budgets.clear();
        self.appeals.clear();
    }

    fn deadline(&self) -> Option<Time> {
        self.gathered.values().filter_map(|gathered| Some(gathered.due?.0)).min()
    }
}

impl Gathered {
    fn new() -> Self {
        Self { letters: Vec::new(), bytes: 0, due: None, turns: Budget::new(TURNS.0, TURNS.1) }
    }

    fn push(&mut self, link: LinkId, letter: Letter, turns: u64, out: &mut Outbox) {
        let more = letter.body.len() + ENVELOPE_BYTES;
        if self.bytes > 0 && self.bytes + more > MAX_MESSAGE_BYTES / 2 {
            self.send(link, out);
        }
        self.letters.push(letter);
        self.bytes += more;
        let due = ((out.now + GATHER).max(self.turns.holds_at(turns)), turns);
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    fn send(&mut self, link: LinkId, out: &mut Outbox) {
        self.bytes = 0;
        out.send(link, Topic::Receipt, &Message::Letters(std::mem::take(&mut self.letters)));
    }
}

/// Keyed hashes of the latest letters. A tag alone would let a liar's garbled copy shut the true one out.
#[derive(Default)]
struct Seen {
    hasher: RandomState,
    newer: HashSet<u64>,
    older: HashSet<u64>,
    turns: Time,
}

impl Seen {
    /// Returns whether the letter is new.
    fn insert(&mut self, letter: &Letter, now: Time) -> bool {
        if now >= self.turns || self.newer.len() >= COPY_LETTERS {
            (self.older, self.turns) = (std::mem::take(&mut self.newer), now + COPY_TIME);
        }
        let hash = self.hasher.hash_one(letter);
        !self.older.contains(&hash) && self.newer.insert(hash)
    }
}
