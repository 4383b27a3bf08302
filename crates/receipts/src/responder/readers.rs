//! What the applications behind a receiver's subscriptions have had. Thousands of batches may lie in their buffers.

use std::{collections::BTreeMap, ops::Range};

use rangemap::RangeSet;
use rankcast_wire::{Seq, api::Ticket};

/// A subscription, the numbers that it has been handed, and those of them that came as gaps. The numbers start at 0 if it
/// resumed at a position.
pub type Handed<'a> = (Ticket, Range<Seq>, &'a RangeSet<Seq>);

/// A subscription that is not listed has each batch as it is handed over.
#[derive(Default)]
pub(super) struct Readers {
    by_ticket: BTreeMap<Ticket, Reader>,
    /// The batches below this number have been read, or came while there was no subscriber.
    counted: Seq,
}

struct Reader {
    /// The first number that its application has not had.
    next: Seq,
    /// What was counted when it subscribed. It takes no receipt for those away, and gives none for others before its start.
    found: Seq,
}

impl Readers {
    /// Takes a [`Read`](rankcast_wire::api::Request::Read).
    pub fn set(&mut self, ticket: Ticket, next: Option<Seq>) {
        match next {
            Some(next) => {
                self.by_ticket.entry(ticket).or_insert(Reader { next, found: self.counted }).next = next
            }
            None => _ = self.by_ticket.remove(&ticket),
        }
    }

    pub fn count(&mut self, next: Seq) {
        self.counted = self.counted.max(next);
    }

    pub fn reached(&self, (ticket, handed, _): &Handed) -> Seq {
        self.by_ticket.get(ticket).map_or(handed.end, |reader| reader.next.min(handed.end))
    }

    /// The numbers that any of them is past, other than by a gap or by joining late.
    pub fn had(&self, handed: &[Handed]) -> RangeSet<Seq> {
        let mut had = RangeSet::new();
        for subscription @ (ticket, seqs, skipped) in handed {
            let found = self.by_ticket.get(ticket).map_or(seqs.start, |reader| reader.found.min(seqs.start));
            for part in [0..found, seqs.start..self.reached(subscription)].iter().filter(|it| !it.is_empty())
            {
                had.extend(skipped.gaps(part));
            }
        }
        had
    }
}
