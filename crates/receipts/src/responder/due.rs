//! The batches whose replies wait to be sent. Consumers take turns, so that one's backlog holds up no other.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use rankcast_wire::{Seq, receipt::Reply};

/// A batch's replies go together, so it is in the queue of each consumer that has answered it.
#[derive(Default)]
pub(super) struct Due {
    seqs: BTreeSet<Seq>,
    /// None is empty.
    queues: BTreeMap<String, BTreeSet<Seq>>,
    /// The consumer that went first in the last letter.
    led: String,
}

impl Due {
    /// Takes all the replies to one batch.
    pub fn insert(&mut self, replies: &[Reply]) {
        for Reply { seq, consumer, .. } in replies {
            self.seqs.insert(*seq);
            self.queues.entry(consumer.clone()).or_default().insert(*seq);
        }
    }

    /// Takes all the replies to one batch.
    pub fn remove(&mut self, replies: &[Reply]) {
        for Reply { seq, consumer, .. } in replies {
            self.seqs.remove(seq);
            if self.queues.get_mut(consumer).is_some_and(|queue| queue.remove(seq) && queue.is_empty()) {
                self.queues.remove(consumer);
            }
        }
    }

    pub fn remove_below(&mut self, seq: Seq) {
        self.seqs = self.seqs.split_off(&seq);
        self.queues.retain(|_, queue| {
            *queue = queue.split_off(&seq);
            !queue.is_empty()
        });
    }

    pub fn contains(&self, seq: Seq) -> bool {
        self.seqs.contains(&seq)
    }

    pub fn is_empty(&self) -> bool {
        self.seqs.is_empty()
    }

    /// Lets the next consumer go first.
    pub fn begin_letter(&mut self) {
        if let Some((next, _)) = self.queue_from(Bound::Excluded(&self.led)) {
            self.led = next.clone();
        }
    }

    /// The first batch of the consumer that goes first, or else of one that follows it.
    pub fn first(&self) -> Option<Seq> {
        self.queue_from(Bound::Included(&self.led))?.1.first().copied()
    }

    fn queue_from(&self, from: Bound<&str>) -> Option<(&String, &BTreeSet<Seq>)> {
        self.queues.range::<str, _>((from, Bound::Unbounded)).chain(&self.queues).next()
    }
}
