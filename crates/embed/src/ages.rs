//! Works the ages of one stream's batches out again as they leave the queue.

use std::sync::Arc;

use rankcast_wire::{Ties, Time, api::Delivery};

use crate::queue::Queue;

/// A view of a [`Feed`](crate::Feed)'s ties, for any thread.
pub struct FeedTies {
    queue: Queue,
    streams: Vec<Arc<str>>,
}

impl FeedTies {
    pub(crate) fn new(queue: Queue, streams: Vec<Arc<str>>) -> Self {
        Self { queue, streams }
    }

    /// A count that rises whenever any stream's ties change.
    pub fn changes(&self) -> u64 {
        self.queue.tie_changes()
    }

    /// Each stream, in the order of the starts, with its ties as they are now.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Ties)> {
        self.streams.iter().enumerate().map(|(index, name)| (&**name, self.queue.ties(index)))
    }
}

#[derive(Default)]
pub struct Ages {
    pub ties: Ties,
    /// Since when batches have had no tie.
    waiting: Option<Time>,
    /// Until when the next is held back for one.
    pub held_until: Option<Time>,
}

impl Ages {
    pub fn tie(&mut self, ties: Ties) {
        (self.ties, self.held_until) = (ties, None);
    }

    pub fn advance(&mut self, now: Time) {
        self.held_until.take_if(|until| *until <= now);
    }

    /// Whether the stream's next delivery may go to the reader now. If so, a batch has its age as of now.
    pub fn release(&mut self, delivery: &mut Delivery, now: Time) -> bool {
        if self.held_until.is_none()
            && let Delivery::Batch { batch, age, stale } = delivery
        {
            match self.ties.date(batch, &mut self.waiting, now) {
                Ok(known) => (*age, *stale) = (known, batch.is_stale(known)),
                // Its lane has waited for it already.
                Err(_) if age.is_none() => {}
                Err(until) => self.held_until = Some(until),
            }
        }
        self.held_until.is_none()
    }
}
