//! A relay's or a source's answers: from its store, or fetched once for all who ask.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankcast_topology::LinkId;
use rankcast_wire::{Batch, Identity, Outbox, Seq, Time, earliest};

use super::{Dispatch, Supply, parse};
use crate::{
    fetch::{ASK_LIFE, Quotas, refuse},
    message::RepairMessage,
    routes::Routes,
    store::Store,
};

/// What all streams keep of their newest batches while nobody is behind, for repairs of single losses:
/// a sixth of a second of the full load.
const RECENT_BYTES: usize = 96 << 20;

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

    /// Keeps a batch that came unasked, for those who may ask.
    pub fn stock(&mut self, batch: Batch, routes: &Routes, now: Time) {
        self.keep(batch, routes.share(RECENT_BYTES).min(routes.store_bytes() / 16), now);
    }

    fn keep(&mut self, batch: Batch, budget: usize, now: Time) {
        self.store.insert(batch, now);
        if self.store.weight() > budget {
            self.readers.retain(|_, (_, until)| now < *until);
            let mut positions = Vec::from_iter(self.readers.values().map(|&(position, _)| position));
            positions.sort_unstable();
            while self.store.weight() > budget && self.store.evict(&positions).is_some() {}
        }
    }

    pub fn message(&mut self, link: LinkId, bytes: &[u8], routes: &Routes, out: &mut Outbox) {
        match parse(bytes, out) {
            Some(RepairMessage::Ask(ask)) => {
                if let Some(position) = ask.keys.iter().map(|&(seq, _)| seq).min().filter(|_| !ask.reminder) {
                    self.readers.insert(link, (position, out.now + ASK_LIFE));
                }
                let mut renewals = self.quotas.take(link, ask, routes, out);
                renewals.retain(|&asked| !self.supply.fetcher.renew(asked, out.now));
                refuse(renewals.into_iter().map(|asked| (link, asked.key)), out);
            }
            Some(answer) => {
                let mut answers = Vec::new();
                for (batch, askers) in self.supply.take(link, answer, routes, out) {
                    answers.extend(askers.into_iter().map(|asker| (asker, batch.clone())));
                    self.keep(batch, routes.store_bytes(), out.now);
                }
                self.dispatch.send(answers, &self.quotas, routes, out);
            }
            None => {}
        }
    }

    /// A link came up or went down.
    pub fn link(&mut self, link: LinkId) {
        self.quotas.link(link);
        self.supply.fetcher.link(link);
    }

    /// Batches older than those `lately_expired` are served only from memory.
    pub fn pump(&mut self, lately_expired: Range<Seq>, routes: &Routes, out: &mut Outbox) {
        let (mut answers, mut lacks) = (Vec::new(), Vec::new());
        for asked in self.quotas.admit(out.now) {
            match self.store.get(asked.key) {
                Some(batch) => answers.push((asked.link, batch.clone())),
                None if self.supply.fetcher.adopt(asked, routes) => {}
                None => lacks.push((asked.link, asked.key)),
            }
        }
        self.dispatch.send(answers, &self.quotas, routes, out);
        refuse(lacks, out);
        self.store.drop_below(lately_expired.start, Duration::ZERO, out.now);
        self.supply.fetcher.expire(lately_expired);
        self.supply.fetcher.pump(routes, out);
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.quotas.deadline(), self.supply.fetcher.deadline()])
    }
}
