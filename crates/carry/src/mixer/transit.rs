//! One flight on its way through a relay.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use rankcast_evidence::{Emitter, Flaw, PlainCopy, Sent, Tainted, Terms};
use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Generation, Outbox, Seq, Time};
use smallvec::SmallVec;

use super::{
    Noticed,
    cut_through::CutThrough,
    decoding::{Decoded, Decoding},
    pool::Pool,
    sampling::Sampling,
    standby::{Parked, Standby, ends_lies},
    vetting::Vetting,
};
use crate::{
    Tallies,
    feed::{Inbound, Need},
    flights::InFlight,
    format::{Draft, Evidence, Packet, Preview, Sheet},
    gate::{Arrival, ParcelId},
    generations::Generations,
    outlet::{Emitted, Outlet},
    progress::Progress,
    route::{OwnStage, Route},
};

/// What a flight needs of the relay around it.
pub struct Relay<'a> {
    pub outlet: &'a mut Outlet,
    pub sampling: &'a mut Sampling,
    pub standby: &'a mut Standby,
    pub decoding: &'a mut Decoding,
    pub down: &'a BTreeSet<LinkId>,
    pub tallies: &'a mut Tallies,
    pub feeds: &'a mut Inbound,
    pub noticed: &'a mut Noticed,
    pub out: &'a mut Outbox,
}

#[derive(Debug)]
pub struct Transit {
    terms: Terms,
    pub route: Arc<Route>,
    pub progress: Progress,
    /// None once every stage has emitted everything.
    vetting: Option<Vetting>,
    /// For each of the route's stages, a pool for each generation that it may still emit.
    pools: Vec<Vec<Option<Pool>>>,
    /// One for each of the route's stages.
    cut_through: Vec<CutThrough>,
    parked: Option<Box<Parked>>,
    /// Those that were tallied as emitted while they were parked.
    tallied: Generations,
    handled: Generations,
}

impl Transit {
    pub fn new(terms: Terms, route: Arc<Route>, progress: Progress, parks: bool) -> Self {
        let shapes = || (0..Generations::MOST).map_while(|generation| terms.shape(generation));
        let pools = |stage: &OwnStage| {
            let (all, some) = (stage.sends_copies(), stage.addressed.wanted(terms.header()));
            let pool = |(shape, at)| Some(Pool::new(&terms, shape, stage, &route.feeds, all || some.has(at)));
            shapes().zip(0..).map(pool).collect()
        };
        Self {
            pools: route.stages.iter().map(pools).collect(),
            cut_through: route.stages.iter().map(|_| CutThrough::Waiting).collect(),
            progress,
            vetting: Some(Vetting::new(terms.clone())),
            parked: parks.then(Box::default),
            tallied: Generations::NONE,
            handled: Generations::NONE,
            terms,
            route,
        }
    }

    /// Takes part of a parcel from a link. It leaves the evidence there if no stage needs the packets.
    pub fn arrive(&mut self, arrival: &mut Arrival, relay: &mut Relay) {
        let Arrival { parcel, generations, finished, .. } = *arrival;
        self.progress.note(parcel.feed, generations, finished);
        if let Some(stage) = self.wanting(parcel.feed, generations) {
            let voucher = arrival.evidence.take().map(Evidence::into_voucher);
            self.take(stage, parcel, voucher, std::mem::take(&mut arrival.packets), relay);
        }
    }

    /// Mixes what it can of a parcel whose manifest has yet to come, generation after generation.
    pub fn preview(&mut self, feed: usize, Preview { roots, packets, .. }: &Preview) {
        let mut stages = self.route.stages.iter().zip(&mut self.pools).filter(|_| self.parked.is_none());
        let Some((stage, pools)) = stages.find(|(stage, _)| stage.feeds.contains(&feed)) else { return };
        for ((generation, &root), pool) in (0..).zip(roots).zip(pools) {
            let premix =
                |pool: &mut Pool| pool.premix((&self.terms, stage), generation, (feed, root), packets);
            if !pool.as_mut().is_some_and(premix) {
                return;
            }
        }
    }

    /// Sends what its stages have mixed to the children that take it ahead of a statement.
    pub fn send_ahead(&mut self, outlet: &mut Outlet, down: &BTreeSet<LinkId>, out: &mut Outbox) {
        for (stage, (cut_through, pools)) in self.cut_through.iter_mut().zip(&mut self.pools).enumerate() {
            cut_through.advance((&self.terms, &self.route, stage), pools, (outlet, down), out);
        }
    }

    /// The place of the feed's stage, if it still needs any of these generations.
    fn wanting(&self, feed: usize, generations: Generations) -> Option<usize> {
        let stage = self.route.stages.iter().position(|stage| stage.feeds.contains(&feed))?;
        let mut pools = self.open_pools(stage);
        pools.any(|(generation, pool)| generations.has(generation) && !pool.is_full()).then_some(stage)
    }

    fn take(
        &mut self,
        stage: usize,
        parcel: ParcelId,
        voucher: Option<Bytes>,
        mut packets: Vec<Packet>,
        relay: &mut Relay,
    ) {
        let (feed, now) = (&self.route.feeds[parcel.feed], relay.out.now);
        let Some(vetting) = &mut self.vetting else { return };
        self.progress.hear(now);
        if let Some(voucher) = voucher {
            relay.noticed.proofs.extend(vetting.judge(parcel, (feed, self.route.stages[stage].id), &voucher));
            self.pools.iter_mut().flatten().flatten().for_each(|pool| pool.drop_void(now));
        }
        if let Some(parked) = &mut self.parked {
            let is_usual = !feed.is_dormant() && parked.parcel.is_none_or(|first| first == parcel);
            if is_usual && vetting.verdict(parcel).is_some_and(Result::is_ok) {
                return parked.add(parcel, packets);
            }
            self.unpark(relay);
            return self.take(stage, parcel, None, packets, relay);
        }
        let voucher = match vetting.verdict(parcel) {
            Some(Ok(voucher)) => Some(voucher),
            Some(Err(Flaw::False)) => None,
            Some(Err(Flaw::Conflict)) | None => return,
        };
        let mut false_packets = 0;
        for (generation, packets) in Packet::runs(&mut packets) {
            let pool = self.pools[stage].get_mut(usize::from(generation)).and_then(Option::as_mut);
            false_packets +=
                match (voucher.and_then(|it| Some((it, it.statement().mixed(generation)?.root))), pool) {
                    (Some(_), None) => 0,
                    (Some((voucher, root)), Some(pool)) => {
                        let plan = &self.route.stages[stage];
                        pool.premix((&self.terms, plan), generation, (parcel.feed, root), packets);
                        pool.confirm(parcel, voucher, generation, now);
                        let false_packets =
                            pool.add(parcel, voucher, generation, Packet::take_all(packets), now);
                        pool.mix_early(&self.terms, plan, generation);
                        false_packets
                    }
                    (None, None) => packets.len(),
                    (None, Some(pool)) => {
                        packets.iter().inspect(|packet| pool.add_unvouched(&packet.bytes, now)).count()
                    }
                };
        }
        relay.tallies.add_false(&self.terms, feed, false_packets, relay.out);
        if false_packets > 0 {
            relay.standby.beware(now);
        }
    }

    /// Whether it is the parked flight that ends there.
    pub fn is_parked_as(&self, end: Seq) -> bool {
        self.parked.is_some() && self.terms.header().seqs().end == end
    }

    /// Takes any parked packets as if they had just come.
    pub fn unpark(&mut self, relay: &mut Relay) {
        if let Some(Parked { parcel: Some(parcel), packets, .. }) = self.parked.take().map(|parked| *parked) {
            self.take(0, parcel, None, packets, relay);
        }
    }

    /// Gives notice of a parked flight once it is whole. It is unparked if it stops short, or a child may well need it.
    fn advance_parked(&mut self, relay: &mut Relay, tick: bool) {
        let Some(parked) = self.parked.as_mut().filter(|parked| !parked.is_offered) else { return };
        let (stage, header, now) = (&self.route.stages[0], self.terms.header(), relay.out.now);
        let verdict = parked.parcel.and_then(|parcel| self.vetting.as_ref()?.verdict(parcel));
        let Some(Ok(voucher)) = verdict.filter(|_| parked.is_whole(&self.terms)) else {
            if tick {
                self.unpark(relay);
            }
            return;
        };
        let trail = Vec::from_iter(voucher.stages().chain([stage.id]));
        let children = relay.outlet.dormant(stage, &trail);
        let children = children.iter().filter_map(|&(feed, need)| Some((feed.link?, need)));
        let (children, end) = (children.filter(|(link, _)| !relay.down.contains(link)), header.seqs().end);
        let is_wanted =
            |(link, need)| need != Need::Unlikely || relay.outlet.feeds.awaits(link, (end, need), now);
        if voucher.statement().generations.len() < header.generations.len()
            || children.clone().any(is_wanted)
            || ends_lies(stage, &self.route) && !parked.is_clean(&self.terms, relay.sampling)
        {
            return self.unpark(relay);
        }
        for (&id, link) in children.filter_map(|(link, _)| self.terms.plan().mesh.links.get_key_value(&link))
        {
            relay.outlet.feeds.offer((id, link.delay), (end, Need::Unlikely), None, relay.out);
        }
        let all = Generations::below(header.generations.len());
        (parked.is_offered, self.tallied, self.handled) = (true, all, all);
        let batches = header.batches_in(all.iter());
        relay.tallies.emitted += batches;
        relay.tallies.enough += batches;
        relay.out.count(Counter::Handled, batches);
        relay.feeds.have(end);
    }

    /// Makes every emission that is due. Parents come first, so one stage's may set off the next.
    /// Waits end only on a `tick`: until then, what a stage lacks may be in this node's own queue.
    pub fn advance(&mut self, relay: &mut Relay, tick: bool) {
        self.advance_parked(relay, tick);
        for stage in 0..self.pools.len() {
            // A shortfall that a sole parent passes on must not cost a wait at every hop.
            let feeds = &self.route.stages[stage].feeds;
            let is_sole = Feed::usual(&self.route.feeds[feeds.clone()]).count() == 1;
            let over = if is_sole { self.progress.exhausted(feeds.clone()) } else { Generations::NONE };
            let all_in = self
                .open_pools(stage)
                .all(|(at, pool)| pool.is_full() || over.has(at) && (pool.is_ready() || pool.is_saturated()));
            let due = |(generation, due): (u8, Time)| {
                (all_in || tick && due <= relay.out.now).then_some(generation)
            };
            let mut going: Generations = self.dues(stage).filter_map(due).collect();
            if !going.is_empty() {
                going |=
                    self.open_pools(stage).filter(|(_, pool)| pool.is_ready()).map(|(at, _)| at).collect();
                self.emit(stage, going, relay);
            }
        }
        if self.pools.iter().flatten().all(Option::is_none) && self.vetting.take().is_some() {
            relay.feeds.have(self.terms.header().seqs().end);
        }
    }

    fn open_pools(&self, stage: usize) -> impl Iterator<Item = (u8, &Pool)> {
        (0..).zip(&self.pools[stage]).filter_map(|(generation, pool)| Some((generation, pool.as_ref()?)))
    }

    /// When each generation that has something to emit stops waiting, for rank or for the rest of its flight.
    fn dues(&self, stage: usize) -> impl Iterator<Item = (u8, Time)> {
        let plan = &self.route.stages[stage];
        let exhausted = self.progress.exhausted(plan.feeds.clone());
        let in_transit = self.progress.in_transit(plan.feeds.clone());
        let rest_coming = self.open_pools(stage).any(|(at, pool)| !pool.is_full() && in_transit.has(at));
        self.open_pools(stage).filter_map(move |(generation, pool)| {
            let since = pool.since()?;
            let due = match (pool.is_ready(), rest_coming) {
                (true, true) => since + plan.wait,
                (true, false) => self.progress.quiet_at().min(since + plan.wait),
                (false, _) => self.progress.give_up_at(since, plan.wait, exhausted.has(generation)),
            };
            Some((generation, due))
        })
    }

    fn emit(&mut self, stage: usize, generations: Generations, relay: &mut Relay) {
        let route = Arc::clone(&self.route);
        let plan = &route.stages[stage];
        let (emitted, decoded) = self.mix(stage, generations, relay).unzip();
        if let Some(emitted) = &emitted {
            let now = relay.out.now;
            let present = plan
                .children
                .iter()
                .filter(|child| child.link.is_none_or(|link| !relay.down.contains(&link)));
            let mut fed = relay.outlet.feeds.fed(present.clone());
            if fed.is_empty()
                && present.clone().next().is_some()
                && relay.sampling.takes(&self.terms, &emitted.sheets, plan.width, now)
            {
                fed.extend(present);
            }
            let mut trail = SmallVec::<[_; 16]>::from_slice(emitted.emission.stages());
            let decodes = self.terms.decodes(plan.id);
            if decodes && !plan.dormant.is_empty() {
                trail.extend(self.vetting.iter().flat_map(|vetting| vetting.stages(plan.feeds.clone())));
            }
            let mut dormant = relay.outlet.dormant(plan, &trail);
            // Where both ways are nearly full, every hasty call would bring a second copy.
            if decodes && relay.feeds.is_slow(now) {
                dormant.iter_mut().for_each(|(_, need)| *need = Need::Unlikely);
            }
            dormant.retain(|(child, _)| child.link.is_some_and(|link| !relay.down.contains(&link)));
            relay.outlet.send(&self.terms, fed, dormant, emitted, relay.out);
            self.account(stage, emitted, decoded.unwrap_or(Generations::NONE), relay);
        }
        // Even if nothing could be signed, or these generations would be due for ever.
        for generation in generations.iter() {
            self.pools[stage][usize::from(generation)].take_if(|pool| {
                pool.note_emitted() || decoded.is_some_and(|decoded| decoded.has(generation))
            });
        }
        let Some(emitted) = emitted else { return };
        for (at, feed) in route.feeds.iter().enumerate() {
            if feed.link.is_none() && plan.children.contains(feed) {
                self.feed_own_stage(at, &emitted, relay);
            }
        }
        let packets = emitted.sheets.into_iter().map(Sheet::into_packets).collect();
        relay.noticed.sent.push(Sent { terms: self.terms.clone(), emission: emitted.emission, packets });
    }

    /// Returns the emission, and those of its generations that were decoded.
    fn mix(
        &mut self,
        stage: usize,
        generations: Generations,
        relay: &mut Relay,
    ) -> Option<(Emitted, Generations)> {
        let Relay { outlet, decoding, sampling, noticed, down, out, .. } = relay;
        let plan = &self.route.stages[stage];
        let (mut drafts, mut whole) = (Vec::with_capacity(self.pools[stage].len()), Vec::new());
        let mut keys = [&outlet.key].into_iter().chain(&outlet.former_key);
        let (mut emitter, key) =
            keys.find_map(|key| Some((Emitter::new(&self.terms, plan.id, key)?, key)))?;
        let mut copies = Vec::new();
        // What was tallied while it was parked has been found clean.
        let inspects = ends_lies(plan, &self.route) && self.tallied.is_empty();
        let mut note = |batch: Generation, rank, is_copied: bool| {
            copies.extend(is_copied.then(|| batch.clone()));
            if let Some(vetting) = self.vetting.as_ref().filter(|_| rank > 0) {
                let (terms, trails) = (self.terms.clone(), vetting.admitted().to_vec());
                noticed.tainted.push(Tainted { terms, batch, rank, trails });
            }
        };
        for generation in generations.iter() {
            let Some(pool) = &mut self.pools[stage][usize::from(generation)] else { continue };
            let decoded =
                self.terms.decodes(plan.id).then(|| decoding.decode(&self.terms, generation, pool, out));
            let Some(Decoded { batch, rank, coded }) = decoded.flatten() else {
                if (inspects || pool.is_copied)
                    && !self.terms.decodes(plan.id)
                    && let Ok((batch, rank)) = sampling.decode(&self.terms, generation, pool.packets())
                {
                    note(batch, rank, pool.is_copied);
                }
                if let Some((draft, mix)) = pool.mix(&self.terms, plan, generation)
                    && emitter.add(mix)
                {
                    drafts.push((generation, draft));
                }
                continue;
            };
            let mix = |packets: &mut [u8], stride| emitter.mix_source(generation, coded, packets, stride);
            drafts.push((generation, Draft::new((plan.width, pool.packet_len()), mix).0));
            whole.push(generation);
            note(batch, rank, pool.is_copied);
        }
        let is_owed =
            |&at: &u8| self.pools[stage][usize::from(at)].as_ref().is_some_and(|pool| pool.is_copied);
        let copied = Generations::from_iter(copies.iter().map(|batch| batch.index() as u8));
        let uncopied = (generations & !copied).iter().filter(is_owed).collect();
        if !copies.is_empty() && !plan.addressed.is_empty() {
            let is_fed = |link| !down.contains(&link) && !outlet.feeds.is_cut(link);
            outlet.pusher.push((&self.terms, plan.id, key), &plan.addressed, &copies, is_fed, out);
        }
        let emission = emitter.sign()?;
        let copy = (!copies.is_empty() && plan.sends_copies()).then(|| {
            let copies = copies.iter().map(|batch| (batch.index() as u8, batch.payload().clone()));
            PlainCopy::sign((self.terms.header().hash(), plan.id), copies.collect(), key)
        });
        let ahead = self.cut_through[stage].finish(emission.statement());
        outlet.unsigned.credit(ahead.is_some().into());
        let next = || outlet.serials.next(self.route.plan.plan.turn.place, stage);
        let serial = ahead.as_ref().map_or_else(next, |ahead| ahead.serial);
        let sheets = drafts.iter_mut().map(|(generation, draft)| draft.number(serial, *generation)).collect();
        Some((Emitted { serial, emission, sheets, ahead, copy, uncopied }, whole.into_iter().collect()))
    }

    /// Counts an emission.
    fn account(&mut self, stage: usize, emitted: &Emitted, decoded: Generations, relay: &mut Relay) {
        relay.out.count(Counter::Emissions, 1);
        let header = self.terms.header();
        relay.out.count(Counter::Handled, header.batches_in((emitted.generations() & !self.handled).iter()));
        self.handled |= emitted.generations();
        for sheet in &emitted.sheets {
            let Some(pool) = &self.pools[stage][usize::from(sheet.generation)] else { continue };
            // A child that takes copies has got nothing of what could not be decoded. This relay is then starved, and not at fault.
            let untallied = Generations::one(sheet.generation) & !self.tallied & !emitted.uncopied;
            let batches = header.batches_in(untallied.iter());
            relay.tallies.emitted += batches;
            let enough = pool.is_ready() || decoded.has(sheet.generation);
            relay.tallies.enough += batches * u64::from(enough);
            if !relay.tallies.missed.is_empty() && (!enough || emitted.uncopied.has(sheet.generation)) {
                relay.tallies.spoiled.add(header.seqs_of(sheet.generation), relay.out.now);
            }
            relay.out.count(Counter::MixedShort, u64::from(!enough));
            if !enough {
                relay.standby.beware(relay.out.now);
            }
        }
    }

    fn feed_own_stage(&mut self, feed: usize, emitted: &Emitted, relay: &mut Relay) {
        self.progress.note(feed, emitted.generations(), emitted.generations());
        let Some(stage) = self.wanting(feed, emitted.generations()) else { return };
        let slice = self.route.feeds[feed].packets.clone();
        let packets = emitted.sheets.iter().flat_map(|sheet| {
            slice.clone().map(|index| Packet {
                generation: sheet.generation,
                index,
                bytes: sheet.packet(index),
            })
        });
        let voucher = emitted.emission.voucher(&slice);
        self.take(stage, ParcelId { feed, serial: emitted.serial }, Some(voucher), packets.collect(), relay);
    }
}

impl InFlight for Transit {
    fn is_over(&self) -> bool {
        self.vetting.is_none()
    }

    fn due(&self) -> Option<Time> {
        if let Some(parked) = &self.parked {
            return (parked.parcel.is_some() && !parked.is_offered).then(|| self.progress.quiet_at());
        }
        (0..self.pools.len()).flat_map(|stage| self.dues(stage)).map(|(_, due)| due).min()
    }

    fn held_bytes(&self) -> usize {
        let pooled: usize = self.pools.iter().flatten().flatten().map(Pool::held_bytes).sum();
        pooled
            + self.parked.as_ref().map_or(0, |parked| parked.bytes)
            + self.vetting.as_ref().map_or(0, Vetting::held_bytes)
    }
}
