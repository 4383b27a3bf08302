//! The batches that receipts have yet to hear of. A receiver has a sealed one only once it has the key too.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_history::message::{Digits, check_digits};
use rankcast_order::Receiver;
use rankcast_receipts::Arrival;
use rankcast_topology::KeyId;
use rankcast_wire::{Generation, Seq, batch_hash};

/// Past this the lowest are forgotten, and fetched again if somebody waits for them.
const MAX_LOCKED: usize = 16_384;

#[derive(Default)]
pub struct Arrivals {
    /// Each with the digits of its last batch.
    pub readable: Vec<(Arrival, Digits)>,
    /// By their first numbers, with the keys that they wait for.
    locked: BTreeMap<Seq, ((Arrival, Digits), BTreeSet<KeyId>)>,
}

impl Arrivals {
    pub fn push(&mut self, batch: &Generation, order: &Receiver) {
        if order.is_addressed_only() && batch.seqs().count() > 1 {
            // It may have had some of a bundle by themselves, and others' batches count by its accounts.
            let own = batch.seqs().filter(|&seq| order.own_from(seq) == seq);
            let excerpts =
                own.filter_map(|seq| Generation::verify_excerpt(batch.header(), batch.excerpt(seq)?));
            return excerpts.for_each(|excerpt| self.push(&excerpt, order));
        }
        let last = batch.batch(batch.seqs().end - 1).filter(|_| batch.info().batches() > 1);
        let arrival =
            (batch.into(), check_digits(&last.map_or(batch.info().hash, |last| batch_hash(last.payload()))));
        let lacking = batch.lacking_keys(order.stream_keys());
        if lacking.is_empty() {
            return self.readable.push(arrival);
        }
        self.locked.insert(batch.seq(), (arrival, lacking));
        if self.locked.len() > MAX_LOCKED {
            self.locked.pop_first();
        }
    }

    /// The receiver may have more keys. They come too late for what has expired.
    pub fn unlock(&mut self, order: &Receiver) {
        self.locked = self.locked.split_off(&order.extent().oldest);
        let keys = order.stream_keys();
        let unlocked = self.locked.extract_if(.., |_, (_, lacking)| lacking.iter().all(|&key| keys.has(key)));
        self.readable.extend(unlocked.map(|(_, (arrival, _))| arrival));
    }
}
