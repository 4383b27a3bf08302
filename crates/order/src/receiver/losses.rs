//! What a receiver tells operators that it has lost.

use std::ops::Range;

use rankcast_wire::{Counter, Event, Outbox, Seq};

use super::seen::Seen;
use crate::routes::Routes;

/// Which batches a receiver owes a subscription. Asking for others, which have expired, makes no loss.
#[derive(Clone, Copy, Default)]
pub(super) struct Owed {
    /// All from here on, which were not known to have expired when it was made.
    pub from: Seq,
    /// Whether its history shows that it goes on from where it had got to. It is then also owed the earlier ones, whether it or
    /// its receiver was away.
    pub resumed: bool,
}

/// The losses that have been told, so that each is told once.
#[derive(Default)]
pub(super) struct Losses {
    expired: Seen,
    voided: Seen,
    /// The last number of each void that a subscription was owed.
    passed: Seen,
}

impl Losses {
    /// A subscription has had a notice that these have expired. The receiver has had, or lost, those that are `seen`.
    pub fn expired(
        &mut self,
        seqs: Range<Seq>,
        owed: Owed,
        seen: &mut Seen,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        let first = if owed.resumed { seqs.start } else { owed.from.max(seqs.start) };
        if first >= seqs.end {
            return;
        }
        seen.insert(first..seqs.end);
        let new = self.expired.insert(first..seqs.end);
        if new > 0 {
            out.count(Counter::Expired, new);
            out.event(Event::Expired {
                stream: routes.mesh.stream_name(routes.stream),
                first,
                last: seqs.end - 1,
            });
        }
    }

    /// A subscription has had a notice that a restart of the log gave these up. They may have been batches.
    pub fn passed_void(&mut self, seqs: &Range<Seq>, owed: Owed, out: &mut Outbox) {
        if owed.resumed || owed.from < seqs.end {
            out.count(Counter::Voided, self.passed.insert(seqs.end - 1..seqs.end));
        }
    }

    /// Restarts of the log have given these up. Nobody can say how many were used, so none is counted.
    pub fn voided<'a>(
        &mut self,
        voids: impl Iterator<Item = &'a Range<Seq>>,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        for void in voids.filter(|void| !void.is_empty() && self.voided.insert((*void).clone()) > 0) {
            let stream = routes.mesh.stream_name(routes.stream);
            out.event(Event::Voided { stream, first: void.start, last: void.end - 1 });
        }
    }
}
