//! Second liars. A relay downstream of a liar differs from its replay whether it is honest or not, so the
//! auditor fetches what its parents really sent, and repeats its step from those packets.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{LinkId, NodeId, PublicKey, StreamId};
use rankcast_wire::{Counter, Identity, Lane, Outbox, Time};

use super::{
    Job, Verdict,
    asks::Asks,
    case::Case,
    replay::{Place, Replay},
    work,
};
use crate::{
    Cited, Proof, Terms,
    fetch::{Message, Want, disjoint_routes},
    live::entry::Entry,
};

/// The most inquiries that are open at once: usually, and for an error not yet explained.
const OPEN: [usize; 2] = [4, 16];
/// How long a relay's stage waits for its next turn: after one with no answer, and after it was cleared.
const TURNS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];
/// A suspect is listed as unverifiable after so many inquiries in a row came to nothing.
const FAILURES: u8 = 3;
/// The least time between two notices that a stream is dirty.
const NOTICE_GAP: Duration = Duration::from_secs(1);

/// A relay in one stream, with which of its stages it is.
type Suspect = (StreamId, NodeId, usize);

#[derive(Debug, Default)]
struct Record {
    next_turn: Time,
    failures: u8,
}

#[derive(Debug)]
struct Inquiry {
    /// Tells it from earlier inquiries into the same suspect, whose answers may still come.
    number: u64,
    terms: Terms,
    generation: u8,
    entry: std::sync::Arc<Entry>,
    proof: Proof,
    /// Each input's packets, once they are known.
    cited: Vec<Option<Cited>>,
}

#[derive(Debug)]
pub(super) struct Inquiries {
    node: NodeId,
    records: BTreeMap<Suspect, Record>,
    open: BTreeMap<Suspect, Inquiry>,
    /// Each request is for one input of a numbered inquiry.
    asks: Asks<(Suspect, u64, usize)>,
    opened: u64,
    next_notice: BTreeMap<StreamId, Time>,
}

impl Inquiries {
    pub fn new(identity: &Identity) -> Self {
        Self {
            node: identity.node,
            records: BTreeMap::new(),
            open: BTreeMap::new(),
            asks: Asks::new(identity.seed("packet requests")),
            opened: 0,
            next_notice: BTreeMap::new(),
        }
    }

    /// Opens inquiries into those of a case's suspects that have waited longest. An error that is not yet
    /// explained may never come again, so for it no suspect waits for its turn.
    pub fn open(
        &mut self,
        case: &mut Case,
        job: &Job,
        unexplained: bool,
        liars: &BTreeSet<PublicKey>,
        out: &mut Outbox,
    ) {
        if case.suspects.is_empty() {
            return;
        }
        self.notify(job, out);
        let turn = |&at: &Place| {
            let suspect = suspect(&job.terms, at);
            (self.records.get(&suspect).map_or(Time(0), |record| record.next_turn), suspect, at)
        };
        let mut turns: Vec<_> = case.suspects.iter().map(turn).collect();
        turns.sort();
        for (turn, suspect, at) in turns {
            let due = unexplained || (turn <= out.now && !self.open.contains_key(&suspect));
            if due && self.open.len() < OPEN[usize::from(unexplained)] && !case.cites_forgery(at) {
                self.inquire(suspect, at, &mut case.replay, liars, out);
            }
        }
    }

    fn notify(&mut self, job: &Job, out: &mut Outbox) {
        let stream = job.terms.header().stream;
        let next = self.next_notice.entry(stream).or_default();
        if *next <= out.now {
            *next = out.now + NOTICE_GAP;
            let links: BTreeSet<_> = job.arrivals.iter().filter_map(|arrival| arrival.feed.link).collect();
            links.into_iter().for_each(|link| _ = Message::Dirty.send(link, Lane::Stream(stream), out));
        }
    }

    fn inquire(
        &mut self,
        suspect: Suspect,
        at: Place,
        replay: &mut Replay,
        liars: &BTreeSet<PublicKey>,
        out: &mut Outbox,
    ) {
        self.opened += 1;
        let (number, (proof, cited)) = (self.opened, replay.charge(at));
        replay.work += work::proof(replay.shape, 2 * cited.len());
        let (terms, generation, replayed) = (&replay.terms, replay.generation, &replay.steps[&at]);
        let plan = terms.plan();
        let convicted = plan.plan.stages.iter().map(|stage| stage.node);
        let convicted = convicted.filter(|&node| plan.mesh.key(node).is_some_and(|key| liars.contains(&key)));
        let shunned = convicted.chain([suspect.1]).collect();
        for (index, input) in
            replayed.mixed.inputs.iter().enumerate().filter(|(index, _)| cited[*index].is_none())
        {
            let (feed, statement) =
                (replay.feed(&replayed.entry, input), replayed.entry.parent(input).hash());
            let want = Want::Packets {
                statement,
                generation,
                slice: feed.packets.clone(),
                used: input.used.clone(),
            };
            let holder = plan.plan.stages[usize::from(feed.parent)].node;
            for route in disjoint_routes(&plan.mesh, self.node, holder, &shunned) {
                self.asks.send(suspect.0, route, want.clone(), (suspect, number, index), out);
            }
        }
        out.count(Counter::Inquiries, 1);
        self.records.entry(suspect).or_default().next_turn = out.now + TURNS[0];
        self.open.insert(
            suspect,
            Inquiry { number, terms: terms.clone(), generation, entry: replayed.entry.clone(), proof, cited },
        );
    }

    /// Takes fetched packets. Returns a proof if they were the last missing, and the suspect lied.
    pub fn answer(
        &mut self,
        id: u64,
        link: LinkId,
        cited: Cited,
        out: &mut Outbox,
    ) -> Option<(Proof, Terms)> {
        let (suspect, number, index) = self.asks.answered(id, link)?;
        let inquiry = self.open.get_mut(&suspect).filter(|inquiry| inquiry.number == number)?;
        if inquiry.cited[index].is_none() {
            let (statement, generation) = (inquiry.entry.statement(), inquiry.generation);
            let input = &statement.mixed(generation)?.inputs[index];
            let root = inquiry.entry.parent(input).statement().mixed(generation)?.root;
            let vouched = cited.vouched(statement, input, generation, &root, &inquiry.terms);
            inquiry.cited[index] = vouched.map(|_| cited);
        }
        if inquiry.cited.contains(&None) {
            return None;
        }
        let Inquiry { terms, generation, proof, cited, .. } = self.open.remove(&suspect)?;
        self.records.insert(suspect, Record { next_turn: out.now + TURNS[1], failures: 0 });
        Some((proof.with_replay(generation, cited).if_sound(&terms)?, terms))
    }

    /// Gives up on the inquiries that have no request left open.
    pub fn tick(&mut self, verdicts: &mut Vec<Verdict>, out: &mut Outbox) {
        self.asks.expire(out.now);
        let waiting: BTreeSet<_> = self.asks.purposes().map(|&(_, number, _)| number).collect();
        let stuck = |_: &Suspect, inquiry: &mut Inquiry| !waiting.contains(&inquiry.number);
        for (suspect, _) in self.open.extract_if(.., stuck) {
            let record = self.records.entry(suspect).or_default();
            record.next_turn = out.now + TURNS[0];
            record.failures = (record.failures + 1) % FAILURES;
            if record.failures == 0 {
                verdicts.push(Verdict::Unverifiable { relay: suspect.1 });
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.asks.deadline()
    }
}

fn suspect(terms: &Terms, (stage, _): Place) -> Suspect {
    let stages = &terms.plan().plan.stages;
    let node = stages[usize::from(stage)].node;
    let earlier = stages[..usize::from(stage)].iter().filter(|earlier| earlier.node == node);
    (terms.header().stream, node, earlier.count())
}
