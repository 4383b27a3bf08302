//! Second liars. A relay downstream of a liar differs from its replay whether it is honest or not, so the
//! auditor repeats its step from what its parents really sent. It computes those packets where it can, and fetches the rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_codec::Errors;
use rankcast_topology::{Format, LinkId, NodeId, PublicKey, StreamId};
use rankcast_wire::{Budget, Counter, Identity, Lane, Outbox, Time};

use super::{
    Finding, Job, Verdict,
    asks::Asks,
    case::Case,
    replay::{Inputs, Place, Replay, Replayed},
    work,
};
use crate::{
    Cited, Proof, Terms,
    fetch::{Found, Message, SketchTerms, Want},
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
    inputs: Vec<Inputs>,
    /// Those that the auditor has seen, if it has asked for sketches.
    errors: Option<Errors>,
}

impl Inquiry {
    fn is_complete(&self) -> bool {
        self.inputs.iter().all(|it| matches!(it, Inputs::Known(_)))
    }

    /// Takes an answer about one input. Says whether it was true, unless that input was known already.
    fn learn(&mut self, index: usize, found: Found) -> Option<bool> {
        let Inputs::Unknown(truth) = &self.inputs[index] else { return None };
        let (statement, generation) = (self.entry.statement(), self.generation);
        let input = &statement.mixed(generation)?.inputs[index];
        let root = self.entry.parent(input).statement().mixed(generation)?.root;
        let slice = &self.terms.stage(statement.stage)?.feeds[usize::from(input.feed)].packets;
        let is_true =
            |cited: &Cited| cited.vouched(statement, input, generation, &root, &self.terms).is_some();
        let cited = match (found, &self.errors) {
            (Found::Packets(cited), _) => Some(cited),
            (Found::Sketch(_), None) => None,
            (Found::Sketch(it), Some(errors)) => {
                it.complete((truth, errors), (slice, &input.used), self.terms.format())
            }
        };
        let Some(cited) = cited.filter(is_true) else { return Some(false) };
        self.inputs[index] = Inputs::Known(cited);
        Some(true)
    }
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
                case.proofs.extend(self.inquire(suspect, at, &mut case.replay, liars, out));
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

    /// Returns a proof if the suspect lied, and that takes no request to show.
    fn inquire(
        &mut self,
        suspect: Suspect,
        at: Place,
        replay: &mut Replay,
        liars: &BTreeSet<PublicKey>,
        out: &mut Outbox,
    ) -> Option<Proof> {
        out.count(Counter::Inquiries, 1);
        let (proof, inputs) = replay.charge(at);
        replay.work += work::proof(replay.shape, 2 * inputs.len());
        let (terms, generation, entry) =
            (replay.terms.clone(), replay.generation, replay.steps[&at].entry.clone());
        let mut inquiry = Inquiry { suspect, terms, generation, entry, proof, inputs, errors: None };
        if inquiry.is_complete() {
            return self.judge(inquiry).map(|(proof, _)| proof);
        }
        inquiry.errors = (replay.terms.format() >= Format::Seven).then(|| replay.errors());
        let (terms, Replayed { entry, mixed, .. }) = (&replay.terms, &replay.steps[&at]);
        self.opened += 1;
        let plan = terms.plan();
        let convicted =
            plan.plan.nodes().filter(|&node| plan.mesh.key(node).is_some_and(|key| liars.contains(&key)));
        let shunned = convicted.chain([suspect.1]).collect();
        for (index, (input, packets)) in mixed.inputs.iter().zip(&inquiry.inputs).enumerate() {
            let Inputs::Unknown(truth) = packets else { continue };
            let (feed, statement) = (replay.feed(entry, input), entry.parent(input).hash());
            let (slice, used) = (feed.packets.clone(), input.used.to_vec());
            let truth = Vec::from_iter(truth.packets.chunks(replay.shape.packet_len()));
            let sketch =
                inquiry.errors.as_ref().and_then(|it| SketchTerms::new(&truth, it, self.asks.draw()));
            let want = Want::Packets { statement, generation, slice, used, sketch };
            let holder = terms.stage(feed.parent).expect("an entry's parents fit the plan").node;
            self.asks.send(terms, (holder, &shunned), &want, (self.opened, index), out);
        }
        self.open.insert(self.opened, inquiry);
        None
    }

    /// Takes an answer. Returns a proof if it was the last that was missing, and the suspect lied.
    pub fn answer(&mut self, id: u64, link: LinkId, found: Found, now: Time) -> Option<(Proof, Terms)> {
        let (number, _) = self.asks.answered(id, link, (found.size(), now), |(number, index)| {
            self.open.get_mut(&number)?.learn(index, found)
        })?;
        let (_, inquiry) = self.open.extract_if(number..=number, |_, it| it.is_complete()).next()?;
        self.judge(inquiry)
    }

    /// Repeats the suspect's step, once all its inputs are known.
    fn judge(&mut self, inquiry: Inquiry) -> Option<(Proof, Terms)> {
        let Inquiry { suspect, terms, generation, proof, inputs, .. } = inquiry;
        self.failures.remove(&suspect);
        let cited = inputs.into_iter().map(Inputs::known).collect();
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
