//! The counts in one epoch's headers, by which `addressed_only` receivers know that they have missed nothing.

use std::{ops::Range, time::Duration};

use rankcast_topology::{Mesh, StreamId};
use rankcast_wire::{Lineage, OwnCounter, OwnCounts, Packed, Seq, Time};

/// The time between two heartbeats that speak to all those receivers.
const PERIOD: Duration = Duration::from_secs(1);

pub struct Counting {
    counter: Option<OwnCounter>,
    next_mark: Time,
}

impl Counting {
    pub fn new(mesh: &Mesh, stream: StreamId) -> Self {
        Self { counter: OwnCounter::new(mesh, stream), next_mark: Time(0) }
    }

    pub fn set_mesh(&mut self, mesh: &Mesh, stream: StreamId) {
        OwnCounter::renew(&mut self.counter, mesh, stream);
    }

    /// Counts the next flight, and returns what its header says.
    pub fn flight(
        &mut self,
        seqs: Range<Seq>,
        lineage: Lineage,
        packed: &Packed,
        now: Time,
    ) -> Option<OwnCounts> {
        let counter = self.counter.as_mut()?;
        if now >= self.next_mark {
            let passed = 1 + now.since(self.next_mark).div_duration_f64(PERIOD) as u32;
            (0..passed).take(OwnCounter::MARKS).for_each(|_| counter.mark(seqs.start));
            self.next_mark = self.next_mark + passed * PERIOD;
        }
        counter.add(seqs.clone(), lineage, packed.addressed());
        counter.counts(Some(seqs.start), seqs.end)
    }
}
