//! Signed copies at a receiver. Two uplinks each send every flight whole, and the first true copy of a generation counts.

use std::collections::VecDeque;

use rankcast_evidence::{Checked, PlainCopy, Terms};
use rankcast_plan::Feed;
use rankcast_topology::Hash;
use rankcast_wire::{Budget, Counter};

use super::Receiver;
use crate::{format::Evidence, generations::Generations};

/// A second's flights. A later copy counts as a flight that was sent again.
const REMEMBERED: usize = 256;
/// Proofs a second, and at once. One names a liar.
const PROOFS: (f64, u64) = (2.0, 4);

#[derive(Debug)]
pub struct Copies {
    /// The generations that have come true, by their flights' headers. The latest first.
    taken: VecDeque<(Hash, Generations)>,
    proofs: Budget,
}

impl Default for Copies {
    fn default() -> Self {
        Self { taken: VecDeque::new(), proofs: Budget::new(PROOFS.0, PROOFS.1) }
    }
}

impl Copies {
    /// Takes a parcel of these generations. Even a second copy is checked, or a liar on the slower line would go unnamed.
    pub fn arrive(
        &mut self,
        terms: &Terms,
        feed: &Feed,
        (generations, evidence): (Generations, Evidence),
        receiver: &mut Receiver,
    ) {
        let header = terms.header();
        let lens = generations.iter().map(|at| (at, header.generations[usize::from(at)].len as usize));
        let Checked { batches, spoiled, proof } = match PlainCopy::parse(&evidence.into_voucher(), lens) {
            Some(copy) => copy.check(terms),
            None => Checked { spoiled: generations.iter().count(), ..Checked::default() },
        };
        receiver.out.count(Counter::FalseCopies, spoiled as u64);
        match proof {
            Some(proof) => {
                receiver.collected.proofs.extend(self.proofs.take(receiver.out.now, 1).then_some(proof))
            }
            None => receiver.tallies.add_false(terms, feed, spoiled, receiver.out),
        }
        let taken = self.taken(header.hash());
        for batch in batches {
            let (generation, count) = (Generations::one(batch.index() as u8), batch.info().batches());
            if (*taken & generation).is_empty() {
                *taken |= generation;
                receiver.tallies.enough += count;
                if batch.seqs().end > receiver.desk.next {
                    [Counter::Handled, Counter::SignedCopies]
                        .into_iter()
                        .for_each(|it| receiver.out.count(it, count));
                    receiver.collected.batches.push(batch);
                }
            }
        }
        if *taken == Generations::below(header.generations.len()) {
            receiver.feeds.have(header.seqs().end);
        }
    }

    fn taken(&mut self, header: Hash) -> &mut Generations {
        let at = self.taken.iter().position(|&(known, _)| known == header).unwrap_or_else(|| {
            self.taken.truncate(REMEMBERED - 1);
            self.taken.push_front((header, Generations::NONE));
            0
        });
        &mut self.taken[at].1
    }
}
