//! The evidence of parcels that are dropped unread: late ones, repeats, and those whose plan is gone. A lie in one spoils
//! nothing, but its trail and the true batch still convict the liar.

use bytes::Bytes;
use rankcast_evidence::Statement;
use rankcast_topology::Signed;
use rankcast_wire::{Budget, FlightHeader, Outbox, Seq};

use crate::{
    format::{Evidence, Unpacker},
    generations::Generations,
};

/// The generations of one link that are audited: each second, in about 1% of a core, and at once, which covers the 20 that
/// must name a liar.
const AUDITS: (f64, u64) = (50.0, 32);

/// One link's unread trails, each with the number of a batch that it covers. Nothing vouches for either.
#[derive(Debug)]
pub struct Unread {
    audits: Budget,
    pub trails: Vec<(Seq, Bytes)>,
}

impl Default for Unread {
    fn default() -> Self {
        Self { audits: Budget::new(AUDITS.0, AUDITS.1), trails: Vec::new() }
    }
}

impl Unread {
    /// Keeps the trail of a parcel that the gate has not let pass.
    pub fn keep_refused(&mut self, mut unpacker: Unpacker, out: &Outbox) -> Option<()> {
        let label = self.audits.has(out.now, 1).then(|| unpacker.label())??;
        let header = label.header.read().ok()?;
        self.keep(&header, Generations(label.generations), unpacker.take_evidence()?, out)
    }

    pub fn keep(
        &mut self,
        header: &FlightHeader,
        generations: Generations,
        evidence: Evidence,
        out: &Outbox,
    ) -> Option<()> {
        let voucher =
            (!out.is_overloaded() && self.audits.has(out.now, 1)).then(|| evidence.into_voucher())?;
        let (_, leaves) = Signed::<Statement>::take_list(&voucher)?;
        let (trail, mut seq) = (voucher.slice(..voucher.len() - leaves.len()), header.first);
        for (generation, info) in (0..Generations::MOST).zip(&header.generations) {
            if generations.has(generation) && self.audits.take(out.now, 1) {
                self.trails.push((seq, trail.clone()));
            }
            seq = seq.checked_add(info.batches())?;
        }
        Some(())
    }
}
