//! The batches whose replies wait to be sent. They lie in a queue for each consumer and each cause, and the queues take
//! turns. So no backlog holds up another consumer's reply, a new reply, or one that a publisher waits for.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use rankcast_wire::{Seq, receipt::Reply};

/// Why a batch's replies are to be sent.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// The writer has reminded the receiver of them.
    #[default]
    Overdue,
    /// One has just been made.
    New,
    /// The writer waits for an earlier batch's, and so may soon wait for these.
    Held,
}

type Queue = (Cause, String);

/// A batch's replies go together, so it is in the queue of each consumer that has answered it.
#[derive(Default)]
pub(super) struct Due {
    seqs: BTreeSet<Seq>,
    /// None is empty.
    queues: BTreeMap<Queue, BTreeSet<Seq>>,
    /// The one that went first in the last letter.
    led: Queue,
}

impl Due {
    /// Takes all the replies to one batch.
    pub fn insert(&mut self, replies: &[Reply], cause: Cause) {
        for Reply { seq, consumer, .. } in replies {
            self.seqs.insert(*seq);
            self.queues.entry((cause, consumer.clone())).or_default().insert(*seq);
        }
    }

    /// Takes all the replies to one batch.
    pub fn remove(&mut self, replies: &[Reply]) {
        for Reply { seq, consumer, .. } in replies {
            self.seqs.remove(seq);
            for key in [Cause::Overdue, Cause::New, Cause::Held].map(|cause| (cause, consumer.clone())) {
                if self.queues.get_mut(&key).is_some_and(|queue| queue.remove(seq) && queue.is_empty()) {
                    self.queues.remove(&key);
                }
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

    /// Lets the next queue go first.
    pub fn begin_letter(&mut self) {
        if let Some((next, _)) = self.queue_from(Bound::Excluded(&self.led)) {
            self.led = next.clone();
        }
    }

    /// The first batch of the queue that goes first, or else of one that follows it.
    pub fn first(&self) -> Option<Seq> {
        self.queue_from(Bound::Included(&self.led))?.1.first().copied()
    }

    fn queue_from(&self, from: Bound<&Queue>) -> Option<(&Queue, &BTreeSet<Seq>)> {
        self.queues.range((from, Bound::Unbounded)).chain(&self.queues).next()
    }
}
