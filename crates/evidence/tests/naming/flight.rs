//! One flight's way through a grid.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use rankcast_codec::{Truth, craft::RandomError, mix};
use rankcast_evidence::{
    Arrival, Emitter, Finding, Intake, Job, Proof, Sent, Terms, Trail,
    craft::{Lie, Malformation, Rewrite},
};
use rankcast_plan::Feed;
use rankcast_topology::{Hash, Sample, SecretKey};
use rankcast_wire::Generation;

use crate::grid::{Grid, node};

/// What a relay does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Act {
    Honest,
    /// Emits twice from different inputs, as after a restart. It is honest.
    Restarts,
    /// Signs an error of this rank.
    Lies(usize),
    /// Takes earlier errors out, and signs one of its own.
    Launders,
    /// Signs the truth and two lies, and hands them out at random.
    Equivocates,
    Malforms(Malformation),
    FalseBytes,
    /// Sends an error with a voucher that an auditor cannot replay.
    Evades(Evasion),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evasion {
    Empty,
    Truncated,
    IncompleteTrail,
    /// Its statement covers the first generation alone.
    OtherGenerations,
}

impl Evasion {
    pub const ALL: [Self; 4] = [Self::Empty, Self::Truncated, Self::IncompleteTrail, Self::OtherGenerations];
}

impl Act {
    pub fn is_honest(self) -> bool {
        matches!(self, Self::Honest | Self::Restarts)
    }
}

/// One emission, as it leaves its relay.
#[derive(Clone)]
pub struct Variant {
    pub sent: Sent,
    lie: Option<Lie>,
    pub packets: BTreeMap<u8, Vec<Bytes>>,
    evasion: Option<Evasion>,
}

impl Variant {
    pub fn hash(&self) -> Hash {
        self.lie.as_ref().map_or(self.sent.emission.hash(), |lie| lie.statement.hash())
    }

    pub fn voucher(&self, feed: &Feed) -> Bytes {
        let honest = self.sent.emission.voucher(&feed.packets);
        let width = self.sent.terms.stage(feed.parent).unwrap().width;
        let voucher =
            self.lie.as_ref().map_or(honest.clone(), |lie| lie.voucher(&honest, width, &feed.packets));
        match self.evasion {
            Some(Evasion::Empty) => Bytes::new(),
            Some(Evasion::Truncated) => voucher.slice(..voucher.len() - 1),
            _ => voucher,
        }
    }

    pub fn slice(&self, generation: u8, feed: &Feed) -> Vec<(u8, Bytes)> {
        let packets = self.packets.get(&generation).into_iter().flatten().cloned();
        (0..).zip(packets).filter(|(index, _)| feed.packets.contains(index)).collect()
    }
}

pub struct Flight {
    pub terms: Terms,
    pub batches: Vec<Generation>,
    /// For each stage.
    pub variants: Vec<Vec<Variant>>,
    /// What relays found on the way.
    pub proofs: Vec<Proof>,
    rng: ChaCha8Rng,
}

impl Flight {
    /// Sends three batches, numbered from `first`, which seeds all else. Links lose one packet in twenty.
    pub fn new(grid: &Grid, first: u64, acts: &[(&str, Act)]) -> Self {
        Self::of(3, grid, first, acts)
    }

    /// The same, with any number of batches.
    pub fn of(count: usize, grid: &Grid, first: u64, acts: &[(&str, Act)]) -> Self {
        let (terms, batches) = grid.flight(first, count as _);
        let rng = ChaCha8Rng::seed_from_u64(first);
        let mut flight =
            Self { terms, batches, variants: vec![Vec::new(); grid.stages.len()], proofs: Vec::new(), rng };
        for (stage, name) in grid.in_order() {
            let act =
                acts.iter().find(|(relay, _)| *relay == node(name)).map_or(Act::Honest, |&(_, act)| act);
            let key = Sample::key(node(name));
            let mut variants = Vec::from_iter(flight.emit(stage, &key));
            match (act, variants.first().cloned()) {
                (Act::Restarts, _) => variants.extend(flight.emit(stage, &key)),
                (Act::Honest, _) | (_, None) => {}
                (Act::Equivocates, Some(honest)) => {
                    variants.extend([1, 2].map(|rank| flight.spoil(&honest, Act::Lies(rank), &key)));
                }
                (_, Some(honest)) => variants = vec![flight.spoil(&honest, act, &key)],
            }
            flight.variants[usize::from(stage)] = variants;
        }
        flight
    }

    /// What an honest node does.
    fn emit(&mut self, stage: u16, key: &SecretKey) -> Option<Variant> {
        let terms = self.terms.clone();
        let (planned, mut trail, mut intakes) = (terms.stage(stage)?, Trail::new(terms.clone()), Vec::new());
        let generations = 0..self.batches.len() as u8;
        for (feed, generation) in
            planned.feeds.iter().flat_map(|feed| generations.clone().map(move |at| (feed, at)))
        {
            let Some(arrival) = self.arrive(feed, generation) else { continue };
            let voucher = trail.admit(feed, &arrival.voucher).ok();
            self.proofs.extend(trail.take_proof());
            if let Some(mut intake) = voucher.and_then(|voucher| Intake::new(&voucher, generation)) {
                intake.add(&arrival.packets);
                intakes.push(intake);
            }
        }
        let (mut emitter, mut packets, mut buffers) =
            (Emitter::new(&terms, stage, key)?, BTreeMap::new(), Vec::new());
        for (generation, batch) in (0..).zip(&self.batches) {
            let shape = terms.shape(generation)?;
            let (len, stride) = (shape.packet_len(), shape.packet_len() + 5);
            let mut out = vec![0; usize::from(planned.width) * stride];
            // A stage that must decode fails to in the last generation.
            if stage == 0 || terms.decodes(stage) && generation + 1 < generations.end {
                let coded: Vec<_> = Truth::new(shape, batch.payload()).packets().flatten().copied().collect();
                emitter.mix_source(generation, &coded, &mut out, stride);
            } else if !emitter.mix(generation, &intakes.iter().collect::<Vec<_>>(), &mut out, stride) {
                continue;
            }
            packets.insert(generation, out.chunks(stride).map(|row| row[..len].to_vec().into()).collect());
            buffers.push((out.into(), stride));
        }
        let sent = Sent { emission: emitter.sign()?, terms, packets: buffers };
        Some(Variant { sent, lie: None, packets, evasion: None })
    }

    pub fn spoil(&mut self, honest: &Variant, act: Act, key: &SecretKey) -> Variant {
        let evasion = if let Act::Evades(how) = act { Some(how) } else { None };
        let mut variant = Variant { evasion, ..honest.clone() };
        let (mut rewrite, _) = Rewrite::new(&honest.sent.emission.voucher(&(0..1))).unwrap();
        for (&generation, packets) in &mut variant.packets {
            let rank = if let Act::Lies(rank) = act { rank } else { 1 };
            let shape = self.terms.shape(generation).unwrap();
            let error = RandomError::new(shape, rank, &mut self.rng);
            let truth = Truth::new(shape, self.batches[usize::from(generation)].payload());
            for packet in packets.iter_mut() {
                let mut altered = packet.to_vec();
                if act == Act::Launders {
                    mix(&packet[..shape.n], &Vec::from_iter(truth.packets()), &mut altered, packet.len());
                }
                error.add_to(&mut altered, &mut self.rng);
                *packet = altered.into();
            }
            rewrite.vouch_for(self.terms.format(), generation, packets.clone());
        }
        match act {
            Act::Malforms(how) => rewrite.malform(how, key),
            Act::Evades(Evasion::IncompleteTrail) => rewrite.omit_source(),
            Act::Evades(Evasion::OtherGenerations) => (1..3).for_each(|at| rewrite.omit_generation(at)),
            _ => {}
        }
        Variant { lie: (act != Act::FalseBytes).then(|| rewrite.sign(key)), ..variant }
    }

    fn arrive(&mut self, feed: &Feed, generation: u8) -> Option<Arrival> {
        let variant = self.variants[usize::from(feed.parent)].choose(&mut self.rng)?;
        let mut packets = variant.slice(generation, feed);
        packets.retain(|_| self.rng.random_bool(0.95));
        (!packets.is_empty()).then(|| Arrival { feed: feed.clone(), voucher: variant.voucher(feed), packets })
    }

    /// One generation as the receiver got it.
    pub fn job(&mut self, generation: u8) -> Job {
        let (terms, batch) = (self.terms.clone(), self.batches[usize::from(generation)].clone());
        let plan = terms.plan().plan.whole();
        let arrivals = plan.sinks[0].feeds.iter().filter_map(|feed| self.arrive(feed, generation));
        Job { arrivals: arrivals.collect(), terms, generation, batch, finding: Finding::Dirty }
    }
}

/// Whether any packet of a job is not a mix of the true batch.
pub fn is_spoiled(job: &Job) -> bool {
    let truth = Truth::new(job.terms.shape(job.generation).unwrap(), job.batch.payload());
    job.arrivals.iter().flat_map(|arrival| &arrival.packets).any(|(_, packet)| !truth.is_clean(packet))
}
