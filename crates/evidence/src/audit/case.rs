//! One audit: what came is held against what was signed, and what was signed against its replay.

use std::collections::BTreeSet;

use bytes::Bytes;
use rankcast_topology::PublicKey;
use rankcast_wire::Generation;

use super::{
    Arrival, Job, Tainted,
    replay::{Inputs, Place, Replay, place},
    work,
};
use crate::{Intake, Proof, Terms, Trail, live::entry::claims};

/// What one [`Arrival`] shows about its uplink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Conduct {
    /// Its packets are true.
    Blameless,
    /// It signed for packets that differ from the replay. It lied, or was lied to.
    Tainted,
    /// It sent bytes that it did not sign, or a voucher that no honest node makes.
    False,
}

/// An audit in progress.
pub(super) struct Case {
    pub replay: Replay,
    /// For each arrival: its uplink's conduct, and its statement if that could be read.
    pub arrivals: Vec<(Conduct, Option<Place>)>,
    pub proofs: Vec<Proof>,
    /// Statements that differ from their replay, as does a parent's. A second liar could be among them.
    pub suspects: Vec<Place>,
}

impl Case {
    /// Looks at each arrival. There is no case if the job's batch is not its generation's.
    pub fn open(job: &Job) -> Option<Self> {
        let mut case = Self::new(&job.terms, job.generation, &job.batch)?;
        case.arrivals = job.arrivals.iter().map(|arrival| case.examine(arrival)).collect();
        Some(case)
    }

    /// A case in which any of the trails may be tainted.
    pub fn of_trails(Tainted { terms, batch, trails, .. }: &Tainted) -> Option<Self> {
        let mut case = Self::new(terms, batch.index() as u8, batch)?;
        for bytes in trails {
            case.replay.work += bytes.len() / 128;
            let tip = Trail::new(terms.clone()).tip(bytes);
            let Some(tip) = tip.filter(|tip| tip.statement().mixed(case.replay.generation).is_some()) else {
                continue;
            };
            case.replay.add(&tip);
            case.arrivals.push((Conduct::Tainted, Some(place(&tip))));
        }
        Some(case)
    }

    fn new(terms: &Terms, generation: u8, batch: &Generation) -> Option<Self> {
        let expected = terms.header().generations.get(usize::from(generation))?;
        let batch = Some(batch).filter(|batch| batch.info().hash == expected.hash)?.payload();
        let replay =
            Replay::new(terms.clone(), generation, batch.slice_ref(batch.get(..expected.len as usize)?))?;
        Some(Self { replay, arrivals: Vec::new(), proofs: Vec::new(), suspects: Vec::new() })
    }

    fn examine(&mut self, arrival: &Arrival) -> (Conduct, Option<Place>) {
        let Replay { terms, generation, shape, truth, work, .. } = &mut self.replay;
        *work += work::packets(*shape, arrival.packets.len());
        let clean =
            truth.are_clean(&arrival.packets.iter().map(|(_, packet)| &packet[..]).collect::<Vec<_>>());

        // Each uplink gets a trail of its own, so that none is blamed for what another sent.
        *work += work::SIGNATURE + arrival.voucher.len() / 128;
        let mut trail = Trail::new(terms.clone());
        let voucher = trail.admit(&arrival.feed, &arrival.voucher).ok();
        self.proofs.extend(trail.take_proof());
        let Some(mut intake) = voucher.and_then(|voucher| Intake::new(&voucher, *generation)) else {
            return (Conduct::False, None);
        };

        let tip = &intake.voucher().0.tip;
        let at = place(tip);
        self.replay.add(tip);
        let untrue = |((index, packet), clean): (&(u8, Bytes), bool)| {
            (!clean || !self.replay.has_true_row(at, *index, packet)).then(|| (*index, packet.clone()))
        };
        let untrue: Vec<_> = arrival.packets.iter().zip(clean).filter_map(untrue).collect();
        let conduct = match intake.add(&untrue) {
            vouched if vouched.is_empty() => Conduct::Blameless,
            vouched if vouched.contains(&false) => Conduct::False,
            _ => Conduct::Tainted,
        };
        if conduct == Conduct::Tainted {
            self.replay.received.extend(arrival.packets.iter().map(|(index, it)| (at, *index, it.clone())));
        }
        (conduct, Some(at))
    }

    /// Walks back from each tainted uplink through parents that differ from their replay, and convicts the
    /// statements where that ends. Keys that are `known` need no second proof.
    pub fn convict(&mut self, known: &BTreeSet<PublicKey>) {
        let mut forged = BTreeSet::new();
        let differing = self.differing();
        for &at in &differing {
            let (entry, parents) = (self.replay.steps[&at].entry.clone(), self.replay.parents(at));
            let first = !parents.iter().any(|parent| differing.contains(parent));
            if !first && !parents.iter().any(|parent| forged.contains(parent)) {
                match (known.contains(&entry.key()), self.replay.terms.copies(at.stage)) {
                    (true, _) => {}
                    // Its copies were found faithful as its statement was read, so only a forgery could hide a change.
                    (false, true) => _ = self.cites_forgery(at),
                    (false, false) => self.suspects.push(at),
                }
                continue;
            }
            self.replay.work += work::SIGNATURE;
            if !entry.is_genuine() {
                // The lie is then that of whoever signed for it.
                forged.insert(at);
            } else if !known.contains(&entry.key()) {
                self.replay.work += work::proof(self.replay.shape, entry.parents.len());
                let proof = if first {
                    let (proof, cited) = self.replay.charge(at);
                    proof.with_replay(self.replay.generation, cited.into_iter().map(Inputs::known).collect())
                } else {
                    Proof::new(&self.replay.terms, &entry, &claims(&entry.parents))
                };
                self.proofs.extend(proof.if_sound(&self.replay.terms));
            }
        }
    }

    /// Whether a suspect cites a forged statement, for whose packets nobody would answer. That convicts it.
    pub fn cites_forgery(&mut self, at: Place) -> bool {
        let entry = &self.replay.steps[&at].entry;
        self.replay.work += work::SIGNATURE * entry.parents.len();
        let forged = entry.parents.iter().any(|parent| !parent.is_genuine());
        if forged {
            self.proofs.extend(Proof::of_statement(&self.replay.terms, entry, &claims(&entry.parents)));
        }
        forged
    }

    fn differing(&mut self) -> BTreeSet<Place> {
        let untrue = self.arrivals.iter().filter(|(conduct, _)| *conduct != Conduct::Blameless);
        let (mut found, mut next) = (BTreeSet::new(), untrue.filter_map(|(_, at)| *at).collect::<Vec<_>>());
        while let Some(at) = next.pop() {
            if self.replay.differs(at) && found.insert(at) {
                next.extend(self.replay.parents(at));
            }
        }
        found
    }
}
