//! The counts in a writer's heads, by which `addressed_only` receivers know that they have missed nothing.

use rankcast_topology::{Mesh, StreamId};
use rankcast_wire::{Epoch, Flight, History, Outbox, OwnCounter, OwnCounts, Seq, Time};

use super::HEARTBEAT;

/// Whether counts would cost a line more to repeat than the denial does that makes up for their loss.
fn is_long(counts: &OwnCounts) -> bool {
    counts.size() > 128
}

/// It does nothing on a stream that has no such receiver.
#[derive(Default)]
pub(crate) struct Counting {
    counter: Option<OwnCounter>,
    epoch: Option<Epoch>,
    /// Where the log ended at the last heartbeat.
    told: Seq,
    /// When a heartbeat must next speak to all those receivers.
    due: Time,
}

impl Counting {
    pub fn set_mesh(&mut self, mesh: &Mesh, stream: StreamId) {
        OwnCounter::renew(&mut self.counter, mesh, stream);
    }

    /// Takes the epoch that this source writes in, whenever that changes.
    pub fn begin(&mut self, epoch: Option<Epoch>) {
        (self.epoch, self.due) = (epoch, Time(0));
        self.counter.iter_mut().for_each(|counter| counter.restart((0, 0)));
    }

    /// Takes the flights that keepers may serve, in order. A fresh head may reach to the end of any. They may come again.
    pub fn add<'a>(&mut self, flights: impl IntoIterator<Item = &'a Flight>) {
        let Some(counter) = &mut self.counter else { return };
        for flight in flights {
            let header = flight.header();
            if Some(header.epoch) == self.epoch && header.first >= counter.next() {
                let addressed = flight.generations().flat_map(|it| it.addressed()).map(|(_, to)| to);
                counter.add(header.seqs(), header.lineage.unwrap_or_default(), addressed);
            }
        }
    }

    /// When a heartbeat is due for those receivers' sake.
    pub fn due(&self) -> Time {
        if self.counter.is_some() { self.due } else { Time::NEVER }
    }

    /// The counts for a heartbeat. Once a second they are for all, and otherwise for those with news.
    pub fn heartbeat(&mut self, (next, history): (Seq, History), out: &Outbox) -> Option<OwnCounts> {
        let counter = self.counter.as_mut()?;
        if counter.next() < next {
            counter.restart((next, history));
        }
        let told = std::mem::replace(&mut self.told, next);
        if out.now < self.due {
            return counter.counts(Some(told), next);
        }
        self.due = out.next_beat(HEARTBEAT);
        counter.mark(next);
        let counts = counter.counts(None, next);
        if counts.as_ref().is_none_or(is_long) {
            counter.forget_before(next);
        }
        counts
    }

    /// The counts for a fresh head.
    pub fn fresh(&self, next: Seq) -> Option<OwnCounts> {
        self.counter.as_ref()?.counts(None, next)
    }
}
