//! Writers' heartbeats that a later one has overtaken. Those of an earlier writer show how far the log had reached, which
//! a source on disks that were put back must learn, however many numbers it has used since. Only it can tell whether
//! its log covers them.

use rankcast_wire::{Budget, Epoch, Seq, Time};

use crate::Head;

/// The most that are passed on in a second, and at once. Neighbours have a few between them, and a liar may replay
/// any number.
const ALLOWED: u64 = 20;

/// Picks out those that the writer may have missed, each once.
pub(super) struct Overtaken {
    /// The epoch of the last heartbeat that was news.
    epoch: Epoch,
    /// The least serial that was heard in it. Keepers that are put back grant an epoch again, so a lower one may be
    /// another writer's.
    first_serial: u64,
    /// The most that those of other epochs have shown.
    reached: (Epoch, Seq),
    budget: Budget,
}

impl Default for Overtaken {
    fn default() -> Self {
        Self { epoch: 0, first_serial: 0, reached: (0, 0), budget: Budget::new(ALLOWED as f64, ALLOWED) }
    }
}

impl Overtaken {
    /// Takes a heartbeat that is news.
    pub fn follow(&mut self, head: &Head) {
        if let Some(reading) = head.clock.filter(|reading| reading.epoch != self.epoch) {
            (self.epoch, self.first_serial) = (reading.epoch, head.serial);
        }
    }

    /// Whether an overtaken heartbeat is one to pass on.
    pub fn wants(&self, head: &Head, now: Time) -> bool {
        let Some(reading) = head.clock.filter(|_| self.budget.has(now, 1)) else { return false };
        if reading.epoch == self.epoch {
            head.serial < self.first_serial
        } else {
            reading.epoch > self.reached.0 || head.extent.next > self.reached.1
        }
    }

    /// The same for one that has been verified, which is then wanted no more.
    pub fn take(&mut self, head: &Head, now: Time) -> bool {
        let Some(reading) = head.clock.filter(|_| self.wants(head, now)) else { return false };
        if reading.epoch == self.epoch {
            self.first_serial = head.serial;
        } else {
            self.reached = (self.reached.0.max(reading.epoch), self.reached.1.max(head.extent.next));
        }
        self.budget.take(now, 1)
    }
}
