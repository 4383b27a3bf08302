//! The statements that one node holds for one flight.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_plan::{Feed, StageId};
use rankcast_topology::{Hash, LinkId, Signed};
use smallvec::SmallVec;

use super::{
    entry::{Entries, Entry, claims},
    voucher::Parts,
};
use crate::{Claim, Proof, Statement, Terms, Voucher, admissible::fits, leaves::Opening};

/// Why a voucher was not admitted. Its packets are then a loss on that link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// No honest node sends these bytes.
    #[error("the voucher is malformed or falsely signed")]
    False,
    /// It cannot stand beside what has come before. Its sender may well be honest. A trail that is
    /// empty never says this.
    #[error("the voucher conflicts with another of the same flight")]
    Conflict,
}

/// A stage emits a generation twice at most: short of rank, and again when the rest has come.
const EMISSIONS: usize = 2;

/// Every statement admitted for one flight.
///
/// A *slot* is a stage and a generation. Each statement fits the plan, so it fills slots of real ancestors. Where a slot has several variants, all are
/// genuine, and they number no more than two for each of their signer's links. The trail of any emission made from these
/// statements has the same bounds.
#[derive(Debug)]
pub struct Trail {
    terms: Terms,
    entries: BTreeMap<Hash, Arc<Entry>>,
    /// Each stage's statements that are not void.
    stages: BTreeMap<StageId, Entries>,
    /// The tips that each link has brought, so that no parent can use up the variants.
    fed: SmallVec<[(Option<LinkId>, Arc<Entry>); 2]>,
    proof: Option<Box<Proof>>,
}

impl Trail {
    /// An empty trail.
    pub fn new(terms: Terms) -> Self {
        Self { terms, entries: BTreeMap::new(), stages: BTreeMap::new(), fed: SmallVec::new(), proof: None }
    }

    /// Checks what [`crate::Emission::voucher`] made for one of this node's feeds. It costs one signature
    /// check, unless statements conflict.
    pub fn admit(&mut self, feed: &Feed, bytes: &Bytes) -> Result<Voucher, Flaw> {
        match self.add(feed, bytes) {
            // An honest relay's trail is part of one that stood, so it stands alone.
            Err(Flaw::Conflict) if Self::new(self.terms.clone()).add(feed, bytes).is_err() => {
                Err(Flaw::False)
            }
            verdict => verdict,
        }
    }

    fn add(&mut self, feed: &Feed, bytes: &Bytes) -> Result<Voucher, Flaw> {
        let (signed, leaves) = Signed::take_list(bytes).ok_or(Flaw::False)?;
        let Some(trail) = self.read(&signed) else {
            self.keep(Proof::of_last(&self.terms, &signed));
            return Err(Flaw::False);
        };
        let tip = trail.last().filter(|tip| tip.statement().stage == feed.parent && tip.is_genuine());
        let tip = Arc::clone(tip.ok_or(Flaw::False)?);
        let openings = self.open(&tip, feed, leaves).ok_or(Flaw::False)?;

        let brought =
            self.fed.iter().filter(|(link, fed)| *link == feed.link && fed.statement().stage == feed.parent);
        let brought = brought.map(|(_, fed)| fed);
        let is_new = brought.clone().all(|fed| fed.hash() != tip.hash());
        if is_new
            && generations(&tip).any(|generation| covering(brought.clone(), generation).count() >= EMISSIONS)
        {
            return Err(Flaw::Conflict);
        }
        self.merge(&trail)?;
        self.fed.extend(is_new.then(|| (feed.link, Arc::clone(&tip))));
        Ok(Voucher(Arc::new(Parts { terms: self.terms.clone(), feed: feed.clone(), tip, openings })))
    }

    /// Whether a stage may mix an admitted voucher's packets: not if they have been through it before, nor if the
    /// trail would get deeper than any without such a loop. A forgery that makes it look so convicts whoever cited it.
    pub fn may_feed(&mut self, voucher: &Voucher, stage: StageId) -> bool {
        let (tip, is_own) = (&voucher.0.tip, |entry: &Arc<Entry>| entry.statement().stage == stage);
        if tip.depth < self.deepest()
            && !(self.entries.values().any(is_own) && tip.trail().iter().any(is_own))
        {
            return true;
        }
        if let Some(forged) = tip.trail().iter().rfind(|entry| !entry.is_genuine()) {
            self.purge(forged, &[]);
        }
        false
    }

    fn deepest(&self) -> usize {
        self.terms.plan().plan.nodes().len()
    }

    /// A proof that [`Trail::admit`] came upon, against a relay that signed what is not admissible. Ask
    /// after each call, whatever its result.
    pub fn take_proof(&mut self) -> Option<Proof> {
        self.proof.take().map(|proof| *proof)
    }

    /// The last statement of the trail that `bytes` start with. No signature is checked.
    pub(crate) fn tip(&self, bytes: &[u8]) -> Option<Arc<Entry>> {
        self.read(&rankcast_wire::decode::<Vec<_>>(bytes)?)?.pop()
    }

    fn keep(&mut self, proof: Option<Proof>) {
        self.proof = proof.map(Box::new).or(self.proof.take());
    }

    /// Joins statements up, if they are exactly the last one's trail and each fits the plan.
    fn read(&self, signed: &[Signed<Statement>]) -> Option<Vec<Arc<Entry>>> {
        // Each statement's place, and whether a later one cites it.
        let mut places = BTreeMap::<Hash, (usize, bool)>::new();
        let mut trail = Vec::with_capacity(signed.len());
        for signed in signed {
            let claim = Claim::read(signed.clone(), &self.terms).ok()?;
            let mut parents = Entries::new();
            for hash in &claim.statement().parents {
                let (place, is_cited) = places.get_mut(hash)?;
                *is_cited = true;
                parents.push(Arc::clone(&trail[*place]));
            }
            let entry = match self.entries.get(&claim.hash()) {
                Some(known) => Arc::clone(known),
                None => {
                    fits(claim.statement(), &claims(&parents), &self.terms).ok()?;
                    Some(Entry::new(claim, parents)).filter(|entry| entry.depth <= self.deepest())?
                }
            };
            places.insert(entry.hash(), (trail.len(), false));
            trail.push(entry);
        }
        trail.sort_unstable_by_key(|entry| entry.order());
        (places.values().filter(|(_, is_cited)| *is_cited).count() + 1 == trail.len()).then_some(trail)
    }

    fn open(&self, tip: &Entry, feed: &Feed, bytes: Bytes) -> Option<Vec<Opening>> {
        let width = self.terms.stage(feed.parent)?.width;
        let (len, generations) = (Opening::len(width, &feed.packets), &tip.statement().generations);
        if bytes.len() != len * generations.len() {
            return None;
        }
        let opening = |at: usize| {
            Opening::verify(
                self.terms.format(),
                bytes.slice(at * len..(at + 1) * len),
                width,
                &feed.packets,
                &generations[at].root,
            )
        };
        (0..generations.len()).map(opening).collect()
    }

    /// Adds a whole trail, or none of it.
    fn merge(&mut self, trail: &[Arc<Entry>]) -> Result<(), Flaw> {
        let seated =
            trail.iter().all(|entry| self.entries.contains_key(&entry.hash()) || self.seat(entry, trail));
        if seated && !trail.iter().any(|entry| entry.is_void()) {
            self.entries.extend(trail.iter().map(|entry| (entry.hash(), Arc::clone(entry))));
            return Ok(());
        }
        for variants in self.stages.values_mut() {
            variants.retain(|held| self.entries.contains_key(&held.hash()));
        }
        Err(Flaw::Conflict)
    }

    /// Gives a statement of `trail` its slots.
    fn seat(&mut self, entry: &Arc<Entry>, trail: &[Arc<Entry>]) -> bool {
        let stage = entry.statement().stage;
        let is_first = self.stages.entry(stage).or_default().is_empty();
        let has_room =
            is_first || generations(entry).all(|generation| self.contest(entry, generation, trail));
        self.stages.entry(stage).or_default().push(Arc::clone(entry));
        has_room && !entry.is_void()
    }

    /// Holds a statement against the variants of one of its slots, and says whether it may stand beside them.
    fn contest(&mut self, entry: &Arc<Entry>, generation: u8, trail: &[Arc<Entry>]) -> bool {
        let stage = entry.statement().stage;
        let rival = covering(&self.stages[&stage], generation).next().cloned();
        if let Some(rival) = rival {
            for forged in [&rival, entry].into_iter().filter(|claimant| !claimant.is_genuine()) {
                self.purge(forged, trail);
            }
        }
        let signer = self.terms.stage(stage).map(|stage| stage.node);
        let links = signer.map_or(0, |signer| self.terms.plan().mesh.neighbours(signer).len());
        covering(&self.stages[&stage], generation).count() < EMISSIONS * links && !entry.is_void()
    }

    /// Voids a forgery and all that rests on it, and convicts whoever first signed for it.
    fn purge(&mut self, forged: &Entry, trail: &[Arc<Entry>]) {
        forged.make_void();
        let mut all: Vec<_> = self.entries.values().chain(trail).cloned().collect();
        all.sort_by_key(|entry| (entry.depth, entry.statement().stage));
        let mut proof = None;
        for entry in all.iter().filter(|entry| entry.parents.iter().any(|parent| parent.is_void())) {
            entry.make_void();
            if proof.is_none() && entry.is_genuine() {
                proof = Proof::of_statement(&self.terms, entry, &claims(&entry.parents));
            }
        }
        self.keep(proof);
        self.stages.values_mut().for_each(|variants| variants.retain(|held| !held.is_void()));
    }
}

fn generations(entry: &Entry) -> impl Iterator<Item = u8> {
    entry.statement().generations.iter().map(|mixed| mixed.generation)
}

fn covering<'a>(
    entries: impl IntoIterator<Item = &'a Arc<Entry>>,
    generation: u8,
) -> impl Iterator<Item = &'a Arc<Entry>> {
    entries.into_iter().filter(move |entry| entry.statement().mixed(generation).is_some())
}
