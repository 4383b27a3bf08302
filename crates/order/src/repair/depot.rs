//! A relay's or a source's answers: from its store, or fetched once for all who ask.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{LinkId, Verified};
use rankcast_wire::{Batch, Counter, FlightHeader, Identity, MAX_BATCH_BYTES, Outbox, Seq, Time, earliest};

use super::{Arrival, Dispatch, Supply, deny, parse};
use crate::{
    fetch::{ASK_LIFE, Quotas, refuse},
    heads::Heads,
    message::RepairMessage,
    routes::Routes,
    store::Store,
};

pub(crate) struct Depot {
    quotas: Quotas<Seq>,
    dispatch: Dispatch,
    store: Store,
    /// Where the neighbours that have lately asked are reading, and until when that counts.
    readers: BTreeMap<LinkId, (Seq, Time)>,
    pub supply: Supply,
}

impl Depot {
    pub fn new(identity: &Identity) -> Self {
        let (dispatch, store, readers) = Default::default();
        Self { quotas: Quotas::new(), dispatch, store, readers, supply: Supply::new(identity) }
    }

    /// Notes that these children go without the live feed, and so will read from `seq` on unless they are further back.
    pub fn expect(&mut self, unfed: &[LinkId], seq: Seq, now: Time) {
        self.readers.retain(|_, (_, until)| now < *until);
        unfed.iter().for_each(|&link| self.readers.entry(link).or_insert((seq, now)).1 = now + ASK_LIFE);
    }

    /// The batch that some live packets hold, unless it would not be kept.
    pub fn decode(
        &mut self,
        header: &Verified<FlightHeader>,
        generation: u8,
        packets: &[&[u8]],
        routes: &Routes,
        now: Time,
    ) -> Option<Batch> {
        let index = usize::from(generation);
        let full =
            self.store.room(routes.store_bytes().saturating_sub(self.store.weight()), MAX_BATCH_BYTES) == 0;
        if full && !self.store.has_passed(&self.positions(now))
            || self.store.get(header.first + index as u64).is_some()
            || packets.len() < header.code.k.into()
        {
            return None;
        }
        Batch::verify(header, index, self.supply.checker.decode(header, index, packets)?.0)
    }

    /// Keeps batches that came unasked, within `budget` bytes.
    pub fn stock(
        &mut self,
        batches: impl IntoIterator<Item = Batch>,
        budget: usize,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        let arrivals =
            batches.into_iter().map(|batch| (batch.clone(), self.supply.fetcher.forget(batch.seq())));
        let arrivals = arrivals.collect();
        self.pass_on(arrivals, budget, routes, out);
    }

    fn pass_on(&mut self, arrivals: Vec<Arrival>, budget: usize, routes: &Routes, out: &mut Outbox) {
        let mut answers = Vec::new();
        for (batch, askers) in arrivals {
            answers.extend(askers.into_iter().map(|asker| (asker, batch.clone())));
            self.store.insert(batch, out.now);
        }
        self.dispatch.send(answers, &self.quotas, routes, out);
        let positions = self.positions(out.now);
        while self.store.weight() > budget {
            let full = self.store.weight() > routes.store_bytes();
            out.count(Counter::Evicted, u64::from(full && !self.store.has_passed(&positions)));
            self.store.evict(&positions);
        }
    }

    fn positions(&self, now: Time) -> Vec<Seq> {
        let readers = self.readers.values().filter(|&&(_, until)| now < until);
        let mut positions = Vec::from_iter(readers.map(|&(position, _)| position));
        positions.sort_unstable();
        positions
    }

    pub fn message(&mut self, link: LinkId, bytes: &[u8], routes: &Routes, out: &mut Outbox) {
        match parse(bytes, out) {
            Some(RepairMessage::Ask(ask)) => {
                if let Some(position) = ask.keys.iter().map(|&(seq, _)| seq).min().filter(|_| !ask.reminder) {
                    self.readers.insert(link, (position, out.now + ASK_LIFE));
                }
                let mut renewals = self.quotas.take(link, ask, routes, out);
                renewals.retain(|&asked| !self.supply.fetcher.renew(asked, out.now));
                deny(link, renewals, out);
            }
            Some(answer) => {
                let arrivals = self.supply.take(link, answer, routes, out);
                self.pass_on(arrivals, routes.store_bytes(), routes, out);
            }
            None => {}
        }
    }

    /// A link came up or went down.
    pub fn link(&mut self, link: LinkId) {
        self.quotas.link(link);
        self.supply.fetcher.link(link);
    }

    pub fn pump(&mut self, heads: &Heads, routes: &Routes, out: &mut Outbox) {
        let (mut answers, mut lacks) = (Vec::new(), Vec::new());
        for asked in self.quotas.admit(out.now) {
            match self.store.get(asked.key) {
                Some(batch) => answers.push((asked.link, batch.clone())),
                None if !heads.is_void(asked.key) && self.supply.fetcher.adopt(asked, routes) => {}
                None => lacks.push((asked.link, asked.key)),
            }
        }
        self.dispatch.send(answers, &self.quotas, routes, out);
        refuse(lacks, out);
        let known = heads.known(routes);
        self.store.drop_below(known.gone, Duration::ZERO, out.now);
        self.supply.fetcher.know(known);
        self.supply.fetcher.pump(routes, out);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.quotas.deadline(), self.supply.fetcher.deadline()])
    }
}
