//! What receipts need of a receiver.

use std::{ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_topology::StreamKeys;
use rankcast_wire::{Extent, Outbox, Seq, api::Ticket};

use super::Receiver;
use crate::fetch::ASK_LIFE;

impl Receiver {
    /// Each subscription, the numbers that it has been handed, whether it resumed, and the numbers that came as gaps.
    pub fn handed(&self) -> impl Iterator<Item = (Ticket, Range<Seq>, bool, &RangeSet<Seq>)> {
        static NONE: RangeSet<Seq> = RangeSet::new();
        let begun = self.subscriptions.begun().iter().map(|it| {
            (it.ticket, it.position.began..it.position.next, it.position.is_resumed, &it.position.skipped)
        });
        begun.chain(self.subscriptions.unbegun().map(|ticket| (ticket, 0..0, false, &NONE)))
    }

    /// The keys with which it can read sealed batches.
    pub fn stream_keys(&self) -> &StreamKeys {
        &self.subscriptions.opener.keys
    }

    /// The log, as signed heads and batches show it. Batches that no keeper has count as void.
    pub fn extent(&self) -> Extent {
        Extent {
            oldest: self.horizon.oldest(),
            next: self.horizon.next,
            voids: [self.horizon.voids(), self.horizon.lost()].concat(),
        }
    }

    /// The first number from `seq` on that is not void, nor known to be a batch for other receivers.
    pub fn own_from(&self, seq: Seq) -> Seq {
        let skip = |seq: &Seq| {
            let void = self.horizon.voids().iter().find(|void| void.contains(seq));
            void.map(|void| void.end).or_else(|| self.subscriptions.others.end_of_run(*seq))
        };
        std::iter::successors(Some(seq), skip).last().unwrap_or(seq)
    }

    /// No earlier run of this receiver can have had a batch from this number on.
    pub fn end_at_start(&self) -> Seq {
        self.end_at_start.unwrap_or(Seq::MAX)
    }

    /// How long a message lately takes to the log and back.
    pub fn round_trip(&self) -> Duration {
        self.heads.round_trip().unwrap_or_else(|| 2 * self.routes.distance())
    }

    /// Fetches batches that no subscription needs. Ask again for those that do not come.
    pub fn fetch(&mut self, seqs: impl IntoIterator<Item = Seq>, out: &mut Outbox) {
        seqs.into_iter().for_each(|seq| self.supply.fetcher.want(seq, out.now + ASK_LIFE));
        self.tick(out);
    }
}
