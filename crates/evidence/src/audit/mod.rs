//! The receiver's audit, which runs off the delivery path.

mod asks;
mod case;
mod entry_links;
mod hold_off;
mod inquiry;
mod job;
mod lots;
mod queue;
mod replay;
mod trails;
mod work;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub use entry_links::{MAX_SIGHTED_LINKS, Sighting, narrow};
pub use job::{Arrival, Finding, Job};
use rankcast_plan::Feed;
use rankcast_topology::{Buffer, LinkId, NodeId, PublicKey, StreamId};
use rankcast_wire::{Counter, Event, Identity, Outbox, Time, earliest};
pub use trails::{Tainted, TrailAuditor};

use self::{
    case::{Case, Conduct},
    hold_off::{hold_off, witnesses},
    inquiry::Inquiries,
    lots::Lots,
    queue::Queue,
};
use crate::{Conviction, Proof, Terms, fetch::Message};

/// The least time between two sightings in one stream.
const SIGHTING_GAP: Duration = Duration::from_secs(1);
/// The least time between two verdicts that say the same of an uplink.
const REMINDER: Duration = Duration::from_secs(1);
/// The longest hold-off of a proof. It leaves over half of the 5 s for naming a liar.
const PROOF_HOLD_OFF: Duration = Duration::from_millis(1_500);

/// What an [`Auditor`] has found, for the rest of the node to act on.
#[derive(Clone, Debug)]
pub enum Verdict {
    /// A relay lied. The proof has been verified, and comes once for each key.
    Proof {
        /// The proof.
        proof: Box<Proof>,
        /// What it shows.
        conviction: Conviction,
        /// The flight, with the plan that the proof is judged under.
        terms: Terms,
    },
    /// A [`Verdict::Proof`] is held off. Save it now and tell nobody, since no other receiver may have one.
    HeldProof {
        /// The proof.
        proof: Box<Proof>,
        /// Its flight.
        terms: Terms,
    },
    /// An uplink sealed packets that it had not signed, or a voucher that is not valid. Name it, and check
    /// its packets before use. This is repeated each second while it goes on.
    Distrust {
        /// The uplink.
        link: LinkId,
        /// The key that its far end had. The relay may have another by now.
        key: PublicKey,
    },
    /// Where an error may have entered, for monitors to [`narrow`]. It is in this node's events too.
    Sighting(Sighting),
    /// A relay downstream of a liar could be neither cleared nor convicted, because nobody would give up the
    /// packets that it cites. It may well be honest. This is repeated while it lasts.
    Unverifiable {
        /// The relay.
        relay: NodeId,
    },
}

/// Finds out who caused the errors that a receiver saw. It works only in [`Auditor::tick`], within a budget
/// of about 1% of a core plus 8 to 24 µs for each job.
#[derive(Debug)]
pub struct Auditor {
    liars: BTreeSet<PublicKey>,
    /// There is one for each liar at most, with when it is due.
    held_proofs: Vec<(Time, Verdict)>,
    lots: Lots,
    queue: Queue,
    inquiries: Inquiries,
    next_sighting: BTreeMap<StreamId, Time>,
    next_reminder: BTreeMap<(LinkId, PublicKey), Time>,
}

impl Auditor {
    /// An auditor that knows of no liar.
    pub fn new(identity: &Identity) -> Self {
        Self {
            liars: BTreeSet::new(),
            held_proofs: Vec::new(),
            lots: Lots::new(identity, "hold-offs"),
            queue: Queue::new(identity.mesh.allowance(identity.node, Buffer::Audits) / 4),
            inquiries: Inquiries::new(identity),
            next_sighting: BTreeMap::new(),
            next_reminder: BTreeMap::new(),
        }
    }

    /// Queues a job. When jobs come faster than the budget allows, the oldest of the commonest kind go.
    pub fn submit(&mut self, job: Job, out: &mut Outbox) {
        let skipped = self.queue.push(job, out.now);
        out.count(Counter::AuditsSkipped, skipped);
    }

    /// Tells it of a key that a proof has convicted.
    pub fn convicted(&mut self, key: PublicKey) {
        self.liars.insert(key);
    }

    /// Makes a new proof against these keys if they lie again.
    pub fn forget(&mut self, unproven: impl Fn(PublicKey) -> bool) {
        self.liars.retain(|&key| !unproven(key));
    }

    /// Takes a message of [`rankcast_wire::Topic::Evidence`].
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) -> Option<Verdict> {
        let Some(Message::Answer(route, found)) = Message::read(bytes) else {
            out.count(Counter::Malformed, 1);
            return None;
        };
        let (proof, terms) = self.inquiries.answer(route.id, link, found, out.now)?;
        self.publish(proof, &terms)
    }

    /// Does the audits that the budget allows, and gives up on requests that are overdue.
    pub fn tick(&mut self, out: &mut Outbox) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        self.inquiries.tick(&mut verdicts, out);
        while let Some((job, unexplained)) = self.queue.pop(out.now) {
            let news = self.audit(&job, unexplained, &mut verdicts, out);
            self.queue.audited((job.terms.header().stream, job.finding), news);
        }
        verdicts
            .extend(self.held_proofs.extract_if(.., |(due, _)| *due <= out.now).map(|(_, verdict)| verdict));
        verdicts
    }

    /// When it next needs a tick. That may be in the past.
    pub fn deadline(&self) -> Option<Time> {
        earliest([
            self.held_proofs.iter().map(|&(due, _)| due).min(),
            self.queue.deadline(),
            self.inquiries.deadline(),
        ])
    }

    /// Returns whether it found anything that known liars do not explain.
    fn audit(&mut self, job: &Job, unexplained: bool, verdicts: &mut Vec<Verdict>, out: &mut Outbox) -> bool {
        let Some(mut case) = Case::open(job) else { return false };
        out.count(Counter::Audits, 1);
        if unexplained {
            verdicts.extend(self.sight(&mut case, job, out));
        }
        for (arrival, &(conduct, _)) in job.arrivals.iter().zip(&case.arrivals) {
            if conduct == Conduct::False {
                verdicts.extend(self.distrust(&job.terms, &arrival.feed, out.now));
            }
        }
        let known = self.liars.len();
        case.convict(&self.liars);
        // Inquiries keep away from the liars just found, and may find others.
        self.hold_proofs(&mut case, job, verdicts, out.now);
        self.inquiries.open(&mut case, job, unexplained, &self.liars, out);
        self.hold_proofs(&mut case, job, verdicts, out.now);
        self.queue.budget.charge(out.now, case.replay.work as u64);
        self.liars.len() > known
    }

    /// A proof is not held off if its lie costs repairs, or if few others can have one.
    fn hold_proofs(&mut self, case: &mut Case, job: &Job, verdicts: &mut Vec<Verdict>, now: Time) {
        for proof in case.proofs.drain(..) {
            let accused = proof.accused(job.terms.plan()).map(|(_, key)| key);
            let liar = accused.filter(|_| matches!(job.finding, Finding::Corrected(_)));
            let crowds = job
                .arrivals
                .iter()
                .map(|it| liar.map_or(0, |liar| witnesses(&job.terms, it.feed.parent, liar)));
            if let Some(verdict) = self.publish(proof.clone(), &job.terms) {
                let wait = hold_off(crowds.min().unwrap_or(0), PROOF_HOLD_OFF, self.lots.draw());
                if !wait.is_zero() {
                    verdicts.push(Verdict::HeldProof { proof: Box::new(proof), terms: job.terms.clone() });
                }
                self.held_proofs.push((now + wait, verdict));
            }
        }
    }

    fn distrust(&mut self, terms: &Terms, feed: &Feed, now: Time) -> Option<Verdict> {
        let (link, key) = feed.link.zip(terms.key(feed.parent)).filter(|_| feed.parent > 0)?;
        let next = Some(self.next_reminder.entry((link, key)).or_default()).filter(|next| **next <= now)?;
        *next = now + REMINDER;
        Some(Verdict::Distrust { link, key })
    }

    fn sight(&mut self, case: &mut Case, job: &Job, out: &mut Outbox) -> Option<Verdict> {
        let next = self.next_sighting.entry(job.terms.header().stream).or_default();
        let sighting = (*next <= out.now).then(|| entry_links::sight(case, job))??;
        *next = out.now + SIGHTING_GAP;
        let mesh = &job.terms.plan().mesh;
        let links = sighting.links.iter().map(|&(_, link)| mesh.link_name(link)).collect();
        out.event(Event::EntryLinks { stream: mesh.stream_name(sighting.stream), links });
        Some(Verdict::Sighting(sighting))
    }

    fn publish(&mut self, proof: Proof, terms: &Terms) -> Option<Verdict> {
        let known = proof.accused(terms.plan()).is_some_and(|(_, key)| self.liars.contains(&key));
        let conviction = (!known).then(|| proof.judge(terms).ok())??;
        self.liars.insert(conviction.key);
        Some(Verdict::Proof { proof: Box::new(proof), conviction, terms: terms.clone() })
    }
}
