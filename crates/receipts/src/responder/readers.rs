//! What the applications behind a receiver's subscriptions have had. Thousands of batches may lie in their buffers.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use rankcast_wire::{Seq, api::Ticket};

/// A subscription, the first number that it has not been handed, and the batches that it was given a gap for.
pub type Handed<'a> = (Ticket, Seq, &'a RangeSet<Seq>);

/// The first number that each application has not had. One that is not listed has each batch as it is handed over.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<Ticket, Seq>);

impl Readers {
    /// Takes a [`Read`](rankcast_wire::api::Request::Read).
    pub fn set(&mut self, ticket: Ticket, next: Option<Seq>) {
        match next {
            Some(next) => self.0.insert(ticket, next),
            None => self.0.remove(&ticket),
        };
    }

    pub fn reached(&self, &(ticket, handed, _): &Handed) -> Seq {
        self.0.get(&ticket).map_or(handed, |&read| read.min(handed))
    }

    /// The numbers that any of them is past, other than by a gap.
    pub fn had(&self, handed: &[Handed]) -> RangeSet<Seq> {
        let mut had = RangeSet::new();
        for subscription @ (.., skipped) in handed {
            had.extend(skipped.gaps(&(0..self.reached(subscription))));
        }
        had
    }
}
