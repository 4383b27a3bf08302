//! Second liars. A relay downstream of a liar differs from its replay whether it is honest or not, so the
//! auditor fetches what its parents really sent, and repeats its step from those packets.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{LinkId, NodeId, PublicKey, StreamId};
use rankcast_wire::{Budget, Counter, Identity, Lane, Outbox, Time};

use super::{
    Finding, Job, Verdict,
    asks::Asks,
    case::Case,
    replay::{Place, Replay},
    work,
};
use crate::{
    Cited, Proof, Terms,
    fetch::{Message, Want},
    live::entry::Entry,
};

/// The most inquiries that are open at once: usually, and for an error not yet explained. A suspect whose parent
/// never answers keeps two or three open, and one holds a generation's packets at most.
const OPEN: [usize; 2] = [16, 32];
/// A suspect's next turn comes after a secret share of so many milliseconds, so that it cannot lie between them.
const TURN_MS: u64 = 2_000;
/// A turn from this long ago belongs to an earlier spell of errors.
const SPELL: Duration = Duration::from_secs(60);
/// Where links have room it has extra turns, each of which uses up a secret share of so many.
const EXTRA_MS: u64 = 1_000;
/// The milliseconds that can be saved up, for errors of a kind that has been rare. That is about four turns.
const SAVED_MS: u64 = 2 * EXTRA_MS;
/// A suspect is listed as unverifiable after so many inquiries in a row came to nothing.
const FAILURES: u8 = 3;
/// The least time between two notices that a stream is dirty.
const NOTICE_GAP: Duration = Duration::from_secs(1);

/// A relay in one stream, with which of its stages it is.
type Suspect = (StreamId, NodeId, usize);

#[derive(Debug)]
struct Inquiry {
    suspect: Suspect,
    terms: Terms,
    generation: u8,
    entry: std::sync::Arc<Entry>,
    proof: Proof,
    /// Each input's packets, once they are known.
    cited: Vec<Option<Cited>>,
}

#[derive(Debug)]
pub(super) struct Inquiries {
    next_turn: BTreeMap<Suspect, Time>,
    /// Each kind of error has extra turns of its own, so that the known liar's usual ones do not use them up.
    extras: BTreeMap<(Suspect, Finding), Budget>,
    /// How many inquiries in a row have come to nothing.
    failures: BTreeMap<Suspect, u8>,
    /// By their numbers.
    open: BTreeMap<u64, Inquiry>,
    /// Each request is for one input of a numbered inquiry.
    asks: Asks<(u64, usize)>,
    opened: u64,
    next_notice: BTreeMap<StreamId, Time>,
}

impl Inquiries {
    pub fn new(identity: &Identity) -> Self {
        Self {
            next_turn: BTreeMap::new(),
            extras: BTreeMap::new(),
            failures: BTreeMap::new(),
            open: BTreeMap::new(),
            asks: Asks::new(identity),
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
        self.next_turn.retain(|_, &mut turn| out.now < turn + SPELL);
        let turn = |&at: &Place| {
            let suspect = suspect(&job.terms, at);
            (*self.next_turn.entry(suspect).or_insert(out.now), suspect, at)
        };
        let mut turns: Vec<_> = case.suspects.iter().map(turn).collect();
        turns.sort();
        for (turn, suspect, at) in turns {
            let extras = self.extras.entry((suspect, job.finding)).or_insert(Budget::new(1_000.0, SAVED_MS));
            let extra = extras.holds_at(0) <= out.now && self.asks.has_room(out.now);
            let due = unexplained || turn <= out.now || extra;
            if due && self.open.len() < OPEN[usize::from(unexplained)] && !case.cites_forgery(at) {
                if extra {
                    extras.charge(out.now, self.asks.draw() % EXTRA_MS);
                }
                self.next_turn.insert(suspect, out.now + Duration::from_millis(self.asks.draw() % TURN_MS));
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
        let convicted =
            plan.plan.nodes().filter(|&node| plan.mesh.key(node).is_some_and(|key| liars.contains(&key)));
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
                used: input.used.to_vec(),
            };
            let holder = terms.stage(feed.parent).expect("an entry's parents fit the plan").node;
            self.asks.send(terms, (holder, &shunned), &want, (number, index), out);
        }
        out.count(Counter::Inquiries, 1);
        self.open.insert(
            number,
            Inquiry {
                suspect,
                terms: terms.clone(),
                generation,
                entry: replayed.entry.clone(),
                proof,
                cited,
            },
        );
    }

    /// Takes fetched packets. Returns a proof if they were the last missing, and the suspect lied.
    pub fn answer(&mut self, id: u64, link: LinkId, cited: Cited, now: Time) -> Option<(Proof, Terms)> {
        let (number, _) = self.asks.answered(id, link, (cited.packets.len(), now), |(number, index)| {
            let inquiry = self.open.get_mut(&number).filter(|inquiry| inquiry.cited[index].is_none())?;
            let (statement, generation) = (inquiry.entry.statement(), inquiry.generation);
            let input = &statement.mixed(generation)?.inputs[index];
            let root = inquiry.entry.parent(input).statement().mixed(generation)?.root;
            let vouched = cited.vouched(statement, input, generation, &root, &inquiry.terms);
            inquiry.cited[index] = vouched.map(|_| cited);
            Some(inquiry.cited[index].is_some())
        })?;
        if self.open.get(&number)?.cited.contains(&None) {
            return None;
        }
        let Inquiry { suspect, terms, generation, proof, cited, .. } = self.open.remove(&number)?;
        self.failures.remove(&suspect);
        Some((proof.with_replay(generation, cited).if_sound(&terms)?, terms))
    }

    /// Gives up on the inquiries that have no request left open.
    pub fn tick(&mut self, verdicts: &mut Vec<Verdict>, out: &mut Outbox) {
        self.asks.flush(out);
        self.asks.expire(out.now);
        let waiting: BTreeSet<_> = self.asks.purposes().map(|&(number, _)| number).collect();
        for (_, Inquiry { suspect, .. }) in self.open.extract_if(.., |number, _| !waiting.contains(number)) {
            let failures = self.failures.entry(suspect).or_default();
            *failures = (*failures + 1) % FAILURES;
            if *failures == 0 {
                verdicts.push(Verdict::Unverifiable { relay: suspect.1 });
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.asks.deadline()
    }
}

fn suspect(terms: &Terms, Place { stage, .. }: Place) -> Suspect {
    let node = terms.stage(stage).expect("a replayed statement fits the plan").node;
    let earlier = terms.plan().plan.stages_of(node).take_while(|&(earlier, _)| earlier < stage);
    (terms.header().stream, node, earlier.count())
}
