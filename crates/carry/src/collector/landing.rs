//! One flight at a receiver.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use rankcast_evidence::{self as evidence, Flaw, Intake, Job, Terms};
use rankcast_wire::{Batch, Time};

use super::{
    Receiver,
    gathering::{Held, Standing},
    reception::{Case, Cue, Reception},
};
use crate::{
    flights::InFlight,
    format::{Evidence, Packet},
    gate::{Arrival, ParcelId},
    generations::Generations,
    progress::Progress,
    route::Route,
    vetting::{Vetting, by_generation},
};

/// A parcel that has begun to come.
#[derive(Debug)]
struct Parcel {
    id: ParcelId,
    /// Whether its packets are checked against its voucher before use.
    distrusted: bool,
    evidence: Option<Evidence>,
    voucher: Option<Bytes>,
    /// While the voucher is missing: which packets have come, in the order that they were sent.
    came: Vec<bool>,
}

impl Parcel {
    fn note(&mut self, generations: Generations, slice: &Range<u8>, packets: &[Packet]) {
        if self.evidence.is_some() || self.voucher.is_some() {
            return;
        }
        self.came.resize(generations.iter().count() * slice.len(), false);
        for packet in packets {
            let before = (generations & Generations::below(packet.generation.into())).iter().count();
            let at = before * slice.len() + usize::from(packet.index.wrapping_sub(slice.start));
            self.came.get_mut(at).into_iter().for_each(|came| *came = true);
        }
    }

    /// Shards lie among the packets, so a burst of loss that takes a voucher takes a run of packets too.
    fn is_unbroken(&self) -> bool {
        !self.came.windows(3).any(|run| run == [false; 3])
    }

    fn voucher(&mut self) -> Option<Bytes> {
        if let Some(evidence) = self.evidence.take() {
            self.voucher = Some(evidence.voucher());
        }
        self.voucher.clone()
    }
}

#[derive(Debug)]
pub struct Landing {
    terms: Terms,
    pub route: Arc<Route>,
    pub progress: Progress,
    parcels: Vec<Parcel>,
    receptions: Vec<Reception>,
    /// Only for distrusted uplinks.
    vetting: Option<Box<Vetting>>,
}

impl Landing {
    pub fn new(terms: Terms, route: Arc<Route>, progress: Progress) -> Self {
        let reception = |generation| Some(Reception::new(generation, terms.shape(generation)?));
        let receptions = (0..Generations::MOST).map_while(reception).collect();
        Self { terms, route, progress, parcels: Vec::new(), receptions, vetting: None }
    }

    /// Takes part of a parcel, and decodes what it completes.
    pub fn arrive(&mut self, arrival: Arrival, receiver: &mut Receiver) {
        let Arrival { parcel: id, generations, finished, evidence, packets, .. } = arrival;
        let at = self.parcels.iter().position(|held| held.id == id).unwrap_or_else(|| {
            let distrusted = self
                .terms
                .key(self.route.feeds[id.feed].parent)
                .is_some_and(|key| receiver.distrusted.contains(&key));
            self.parcels.push(Parcel { id, distrusted, evidence: None, voucher: None, came: Vec::new() });
            self.parcels.len() - 1
        });
        if evidence.is_some() {
            self.parcels[at].evidence = evidence;
        }
        self.parcels[at].note(generations, &self.route.feeds[id.feed].packets, &packets);
        self.progress.hear(receiver.out.now);
        if self.parcels[at].distrusted {
            self.vet(at, packets, receiver);
        } else {
            self.hold(at, packets.into_iter().map(|packet| (packet, Standing::New)), receiver.out.now);
        }
        let finished = self.progress.note(id.feed, generations, finished);
        self.advance(generations, finished, false, receiver);
    }

    /// Checks a distrusted uplink's packets against its voucher, as a relay would.
    fn vet(&mut self, at: usize, packets: Vec<Packet>, receiver: &mut Receiver) {
        let parcel = &mut self.parcels[at];
        if parcel.evidence.is_some() {
            self.receptions.iter_mut().for_each(|reception| reception.drop_unvouched(at as u16));
        }
        let (feed, voucher) = (&self.route.feeds[parcel.id.feed], parcel.voucher());
        let vetting = self.vetting.get_or_insert_with(|| Box::new(Vetting::new(self.terms.clone())));
        let Some((verdict, packets)) = vetting.vet(parcel.id, feed, voucher, packets.clone()) else {
            let unvouched = packets.into_iter().map(|packet| (packet, Standing::Unvouched));
            return self.hold(at, unvouched, receiver.out.now);
        };
        receiver.collected.proofs.extend(vetting.take_proof());
        let failing =
            if matches!(verdict, Err(Flaw::Conflict)) { Standing::Unvouched } else { Standing::False };
        let mut judged = Vec::new();
        for (generation, packets) in by_generation(packets) {
            let intake = verdict.as_ref().ok().and_then(|voucher| Intake::new(voucher, generation));
            let verdicts =
                intake.map_or_else(|| vec![false; packets.len()], |mut intake| intake.add(&packets));
            let packets = packets.into_iter().map(|(index, bytes)| Packet { generation, index, bytes });
            judged.extend(
                packets
                    .zip(verdicts.into_iter().map(|is_true| if is_true { Standing::New } else { failing })),
            );
        }
        let false_packets = judged.iter().filter(|(_, standing)| *standing == Standing::False).count();
        receiver.tallies.add_false(&self.terms, feed, false_packets, receiver.out);
        self.hold(at, judged.into_iter(), receiver.out.now);
    }

    fn hold(&mut self, at: usize, packets: impl Iterator<Item = (Packet, Standing)>, now: Time) {
        let Some(uplink) = self.route.parent(self.parcels[at].id.feed) else { return };
        for (Packet { generation, index, bytes }, standing) in packets {
            let held = Held { parcel: at as u16, index, uplink, standing, bytes };
            self.receptions[usize::from(generation)].add(held, now);
        }
    }

    /// Ends the waits that are over.
    pub fn tick(&mut self, receiver: &mut Receiver) {
        self.advance(Generations::ALL, Generations::NONE, true, receiver);
    }

    /// Waits end only on a `tick`: until then, what a reception lacks may be in this node's own queue.
    fn advance(
        &mut self,
        generations: Generations,
        finished: Generations,
        tick: bool,
        receiver: &mut Receiver,
    ) {
        let exhausted = self.exhausted();
        for generation in (generations & Generations::below(self.receptions.len())).iter() {
            let Some(due) = self.due_of(generation, exhausted) else { continue };
            let cue = Cue {
                feed_finished: finished.has(generation),
                exhausted: exhausted.has(generation),
                due: tick && due <= receiver.out.now,
            };
            if let Some(case) = self.receptions[usize::from(generation)].advance(&self.terms, cue, receiver) {
                receiver.collected.jobs.push(self.job(generation, case));
            }
        }
    }

    fn exhausted(&self) -> Generations {
        self.progress.exhausted(0..self.route.feeds.len())
    }

    fn due_of(&self, generation: u8, exhausted: Generations) -> Option<Time> {
        let since = self.receptions[usize::from(generation)].since()?;
        Some(self.progress.give_up_at(since, self.route.wait, exhausted.has(generation)))
    }

    fn job(&mut self, generation: u8, Case { batch, finding, mut packets }: Case) -> Job {
        packets.sort_by_key(|held| held.parcel);
        let arrival = |packets: &[Held]| {
            let parcel = &mut self.parcels[usize::from(packets[0].parcel)];
            evidence::Arrival {
                feed: self.route.feeds[parcel.id.feed].clone(),
                voucher: parcel.voucher(),
                unbroken: parcel.is_unbroken(),
                packets: packets.iter().map(|held| (held.index, held.bytes.clone())).collect(),
            }
        };
        let arrivals = packets.chunk_by(|a, b| a.parcel == b.parcel).map(arrival).collect();
        Job { terms: self.terms.clone(), generation, batch, finding, arrivals }
    }

    /// The place in this flight of a batch.
    pub fn generation_of(&self, batch: &Batch) -> Option<usize> {
        let header = self.terms.header();
        let generation = usize::try_from(batch.seq().checked_sub(header.first)?).ok()?;
        (header.batches.get(generation)?.hash == batch.info().hash).then_some(generation)
    }

    /// Takes a batch that came by repair.
    pub fn learn(&mut self, batch: &Batch, receiver: &mut Receiver) {
        if let Some(generation) = self.generation_of(batch) {
            self.receptions[generation].learn(batch.clone(), receiver);
        }
    }
}

impl InFlight for Landing {
    fn due(&self) -> Option<Time> {
        let exhausted = self.exhausted();
        (0..self.receptions.len() as u8).filter_map(|generation| self.due_of(generation, exhausted)).min()
    }

    fn held_bytes(&self) -> usize {
        let vouchers = |parcel: &Parcel| {
            parcel.evidence.as_ref().map_or(0, Evidence::held_bytes)
                + parcel.voucher.as_ref().map_or(0, Bytes::len)
        };
        self.receptions.iter().map(Reception::held_bytes).sum::<usize>()
            + self.parcels.iter().map(vouchers).sum::<usize>()
            + self.vetting.as_ref().map_or(0, |vetting| vetting.held_bytes())
    }
}
