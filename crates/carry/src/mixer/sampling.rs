//! Errors that would end at this relay, because its children are behind and go without the live feed.
//!
//! Only receivers audit. So a few such emissions go to those children after all, or a liar could not be named
//! for as long as they are behind. A stage that only stands by has no such child, so it audits all that it can decode.

use rankcast_evidence::Terms;
use rankcast_wire::{Budget, Generation, Identity, Time};

use crate::{
    collector::judge::{Failure, Judge, Sorted},
    format::Sheet,
};

/// Emissions a second, and at once. One names a liar. The others make up for a child that loses or sheds it, within
/// the 5 s of the promise, and take little from catching up.
const SAMPLES: (f64, u64) = (0.5, 4);

#[derive(Debug)]
pub struct Sampling {
    identity: Identity,
    /// Made when it is first needed, which on most relays is never.
    judge: Option<Box<Judge>>,
    budget: Budget,
}

impl Sampling {
    pub fn new(identity: &Identity) -> Self {
        Self { identity: identity.clone(), judge: None, budget: Budget::new(SAMPLES.0, SAMPLES.1) }
    }

    /// Whether to send an emission of `width` packets that no child has asked for.
    pub fn takes(&mut self, terms: &Terms, sheets: &[Sheet], width: u8, now: Time) -> bool {
        self.budget.has(now, 1)
            && sheets.iter().any(|sheet| self.has_error(terms, sheet, width))
            && self.budget.take(now, 1)
    }

    fn has_error(&mut self, terms: &Terms, sheet: &Sheet, width: u8) -> bool {
        let packets = Vec::from_iter((0..width).map(|index| sheet.packet(index)));
        match self.decode(terms, sheet.generation, packets.iter().map(|packet| &packet[..])) {
            Ok((_, rank)) => rank > 0,
            Err(failure) => failure == Failure::Refused,
        }
    }

    /// The generation that some packets hold, and the rank of their errors.
    pub fn decode<'a>(
        &mut self,
        terms: &Terms,
        generation: u8,
        packets: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(Generation, usize), Failure> {
        let shape = terms.shape(generation).ok_or(Failure::Short)?;
        let judge =
            self.judge.get_or_insert_with(|| Box::new(Judge::new(&self.identity, Default::default())));
        let (batch, errata) = judge.decode(terms, generation, Sorted::new(shape.n, packets))?;
        Ok((batch, errata.rank()))
    }
}
