//! Decoding at a relay below a liar that the plan could not avoid.

use rankcast_codec::Encoder;
use rankcast_evidence::Terms;
use rankcast_wire::{Budget, Counter, Event, Generation, Identity, Outbox};

use super::pool::Pool;
use crate::collector::judge::{Failure, Judge, Sorted};

#[derive(Debug)]
pub struct Decoding {
    identity: Identity,
    /// Made when they are first needed, which on most relays is never.
    coders: Option<Box<(Judge, Encoder)>>,
    coded: Vec<u8>,
    /// As at a receiver: the first hundred, and then ten a second.
    refusal_events: Budget,
}

/// A generation without its errors.
pub struct Decoded<'a> {
    pub batch: Generation,
    /// The rank of the errors that it had.
    pub rank: usize,
    /// The encoder's packets, one after another.
    pub coded: &'a [u8],
}

impl Decoding {
    pub fn new(identity: &Identity) -> Self {
        Self {
            identity: identity.clone(),
            coders: None,
            coded: Vec::new(),
            refusal_events: Budget::new(10.0, 100),
        }
    }

    /// Errors above t are reported here, since receivers will only find the generation short.
    pub fn decode(
        &mut self,
        terms: &Terms,
        generation: u8,
        pool: &Pool,
        out: &mut Outbox,
    ) -> Option<Decoded<'_>> {
        let shape = terms.shape(generation)?;
        let new = || Box::new((Judge::new(&self.identity, Default::default()), Encoder::new()));
        let (judge, encoder) = &mut **self.coders.get_or_insert_with(new);
        match judge.decode(terms, generation, Sorted::new(shape.n, pool.packets())) {
            Ok((batch, errata)) => {
                self.coded.resize(shape.n * shape.packet_len(), 0);
                encoder.encode(shape, batch.payload(), &mut self.coded);
                out.count(Counter::CorrectedByRelay, (errata.rank() > 0).into());
                out.count(Counter::CorrectedAtT, (errata.rank() == shape.t()).into());
                Some(Decoded { batch, rank: errata.rank(), coded: &self.coded })
            }
            Err(Failure::Refused) => {
                out.count(Counter::Refused, 1);
                if self.refusal_events.take(out.now, 1) {
                    let stream = terms.plan().mesh.stream_name(terms.header().stream);
                    out.event(Event::Refused { stream, seq: terms.header().seqs_of(generation).start });
                }
                None
            }
            Err(Failure::Short) => None,
        }
    }
}
