//! One flight at a receiver.

use std::{mem, sync::Arc};

use bytes::Bytes;
use rankcast_evidence::{self as evidence, Intake, Terms, Trail, Voucher};
use rankcast_plan::Feed;
use rankcast_wire::{Generation, Time};

use super::{
    Receiver,
    deferred::Audit,
    gathering::{Contribution, Held},
    reception::{Case, Cue, Reception},
};
use crate::{
    flights::InFlight,
    format::{Evidence, Packet},
    gate::{Arrival, ParcelId},
    generations::Generations,
    progress::Progress,
    route::Route,
};

/// An audit keeps a larger voucher only if it is valid, as the plan then bounds its size. This is about four times
/// what a full flight has on a mesh of 160 relays.
const MAX_UNCHECKED_BYTES: usize = 128 << 10;

/// A parcel whose manifest has come.
#[derive(Debug)]
struct Parcel {
    id: ParcelId,
    evidence: Evidence,
    trust: Trust,
}

/// What is known of a parcel's packets before they are used.
#[derive(Debug)]
enum Trust {
    /// Nothing. An audit holds them against the voucher if they prove wrong.
    Unchecked,
    /// Its uplink is distrusted, so each is checked against this voucher.
    Vouched(Voucher),
    /// Its uplink is distrusted, and its voucher is not valid.
    False,
}

#[derive(Debug)]
pub struct Landing {
    terms: Terms,
    pub route: Arc<Route>,
    pub progress: Progress,
    parcels: Vec<Parcel>,
    receptions: Vec<Reception>,
}

impl Landing {
    pub fn new(terms: Terms, route: Arc<Route>, progress: Progress) -> Self {
        let reception = |generation| {
            Some(Reception::new(
                generation,
                terms.shape(generation)?,
                terms.header().batches_in([generation]),
            ))
        };
        let receptions = (0..Generations::MOST).map_while(reception).collect();
        Self { terms, route, progress, parcels: Vec::new(), receptions }
    }

    /// A flight whose turn is over. It decodes nothing and waits for no feed, but checks each parcel that comes.
    pub fn late(terms: Terms, route: Arc<Route>) -> Self {
        let progress = Progress::over(route.feeds.len());
        let mut landing = Self::new(terms, route, progress);
        landing.receptions.iter_mut().for_each(Reception::only_check);
        landing
    }

    /// Takes part of a parcel, and decodes what it completes.
    pub fn arrive(&mut self, arrival: Arrival, receiver: &mut Receiver) {
        let Arrival { parcel: id, generations, finished, evidence, packets, .. } = arrival;
        if let Some(evidence) = evidence {
            if self.route.feeds[id.feed].is_dormant() {
                receiver.desk.expect_stragglers(2 * Feed::GRACE, receiver.out.now);
            }
            let trust = self.trust(id, &evidence, receiver);
            self.parcels.push(Parcel { id, evidence, trust });
        }
        let Some(at) = self.parcels.iter().rposition(|parcel| parcel.id == id) else { return };
        self.progress.hear(receiver.out.now);
        if let Trust::Unchecked = self.parcels[at].trust {
            self.hold(at, packets.into_iter().map(|packet| (packet, Contribution::New)), receiver.out.now);
        } else {
            self.vet(at, packets, receiver);
        }
        let finished = self.progress.note(id.feed, generations, finished);
        self.advance(generations, finished, false, receiver);
    }

    fn trust(&self, id: ParcelId, evidence: &Evidence, receiver: &mut Receiver) -> Trust {
        let feed = &self.route.feeds[id.feed];
        let distrusted = |key: &_| self.terms.key(feed.parent) == Some(*key);
        if !receiver.distrusted.iter().any(distrusted) {
            return Trust::Unchecked;
        }
        self.admit(feed, &evidence.voucher(), receiver).map_or(Trust::False, Trust::Vouched)
    }

    fn admit(&self, feed: &Feed, voucher: &Bytes, receiver: &mut Receiver) -> Option<Voucher> {
        let mut trail = Trail::new(self.terms.clone());
        let verdict = trail.admit(feed, voucher);
        receiver.collected.proofs.extend(trail.take_proof());
        verdict.ok()
    }

    /// Checks a distrusted uplink's packets against its voucher, as a relay would.
    fn vet(&mut self, at: usize, mut packets: Vec<Packet>, receiver: &mut Receiver) {
        let (Parcel { id, trust, .. }, mut judged) = (&self.parcels[at], Vec::new());
        for (generation, packets) in Packet::by_generation(&mut packets) {
            let packets = Vec::from_iter(packets);
            let intake =
                if let Trust::Vouched(voucher) = trust { Intake::new(voucher, generation) } else { None };
            let verdicts =
                intake.map_or_else(|| vec![false; packets.len()], |mut intake| intake.add(&packets));
            let contributions = verdicts
                .into_iter()
                .map(|is_true| if is_true { Contribution::New } else { Contribution::False });
            let packets = packets.into_iter().map(|(index, bytes)| Packet { generation, index, bytes });
            judged.extend(packets.zip(contributions));
        }
        let false_packets =
            judged.iter().filter(|(_, contribution)| *contribution == Contribution::False).count();
        receiver.tallies.add_false(&self.terms, &self.route.feeds[id.feed], false_packets, receiver.out);
        self.hold(at, judged.into_iter(), receiver.out.now);
    }

    fn hold(&mut self, at: usize, packets: impl Iterator<Item = (Packet, Contribution)>, now: Time) {
        let Some(uplink) = self.route.parent(self.parcels[at].id.feed) else { return };
        for (Packet { generation, index, bytes }, contribution) in packets {
            let held = Held { parcel: at as u16, index, uplink, contribution, bytes };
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
                self.submit(generation, case, receiver);
            }
        }
        if !self.receptions.iter().any(Reception::is_gathering) {
            receiver.feeds.have(self.terms.header().seqs().end);
        }
    }

    fn exhausted(&self) -> Generations {
        self.progress.exhausted(0..self.route.feeds.len())
    }

    fn due_of(&self, generation: u8, exhausted: Generations) -> Option<Time> {
        let since = self.receptions[usize::from(generation)].since()?;
        Some(self.progress.give_up_at(since, self.route.wait, exhausted.has(generation)))
    }

    fn submit(&self, generation: u8, Case { batch, finding, packets }: Case, receiver: &mut Receiver) {
        let audit = Audit {
            terms: self.terms.clone(),
            generation,
            finding,
            arrivals: self.arrivals(packets, receiver),
        };
        match batch {
            Some(batch) => receiver.collected.jobs.push(audit.with(batch)),
            None => {
                receiver.collected.refetch.extend(receiver.desk.deferred.refetch.add(audit, receiver.out))
            }
        }
    }

    fn arrivals(&self, mut packets: Vec<Held>, receiver: &mut Receiver) -> Vec<evidence::Arrival> {
        packets.sort_by_key(|held| held.parcel);
        let arrival = |packets: &[Held]| {
            let parcel = &self.parcels[usize::from(packets[0].parcel)];
            let (feed, voucher) = (&self.route.feeds[parcel.id.feed], parcel.evidence.voucher());
            let kept = voucher.len() <= MAX_UNCHECKED_BYTES || self.admit(feed, &voucher, receiver).is_some();
            evidence::Arrival {
                feed: feed.clone(),
                // An empty one names its sender just as well.
                voucher: if kept { voucher } else { Bytes::new() },
                packets: packets.iter().map(|held| (held.index, held.bytes.clone())).collect(),
            }
        };
        packets.chunk_by(|a, b| a.parcel == b.parcel).map(arrival).collect()
    }

    /// Ends the flight. Audits that it is still owed stay with the desk.
    pub fn end(mut self, receiver: &mut Receiver) {
        for (generation, mut reception) in (0..).zip(mem::take(&mut self.receptions)) {
            let cue = Cue { feed_finished: false, exhausted: false, due: true };
            if reception.is_unchecked()
                && let Some(case) = reception.advance(&self.terms, cue, receiver)
            {
                self.submit(generation, case, receiver);
            }
            let Some((finding, packets, batch)) = reception.into_unaudited() else { continue };
            let batch = batch.or_else(|| receiver.desk.truth(&self.terms, generation).cloned());
            let decodable = self.terms.shape(generation).is_some_and(|shape| packets.len() >= shape.k);
            let audit = Audit {
                terms: self.terms.clone(),
                generation,
                finding,
                arrivals: self.arrivals(packets, receiver),
            };
            if decodable || batch.is_some() {
                receiver.desk.deferred.add(audit, batch);
            } else {
                // It must not displace those that defeated the decoder. Delivery fetches its batch anyway.
                _ = receiver.desk.deferred.refetch.add(audit, receiver.out);
            }
        }
    }

    /// The place in this flight of a batch.
    pub fn generation_of(&self, batch: &Generation) -> Option<usize> {
        let header = self.terms.header();
        let generation = usize::try_from(batch.seq().checked_sub(header.first)?).ok()?;
        (header.generations.get(generation)?.hash == batch.info().hash).then_some(generation)
    }

    /// Takes a batch that came by repair.
    pub fn learn(&mut self, batch: &Generation, receiver: &mut Receiver) {
        if let Some(generation) = self.generation_of(batch) {
            self.receptions[generation].learn(batch.clone(), receiver);
        }
    }
}

impl InFlight for Landing {
    /// Every packet is checked, however late.
    fn is_over(&self) -> bool {
        false
    }

    fn due(&self) -> Option<Time> {
        let exhausted = self.exhausted();
        (0..self.receptions.len() as u8).filter_map(|generation| self.due_of(generation, exhausted)).min()
    }

    fn held_bytes(&self) -> usize {
        self.receptions.iter().map(Reception::held_bytes).sum::<usize>()
            + self.parcels.iter().map(|parcel| parcel.evidence.held_bytes()).sum::<usize>()
    }
}
