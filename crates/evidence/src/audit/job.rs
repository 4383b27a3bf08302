//! What a receiver hands to its auditor.

use bytes::Bytes;
use rankcast_plan::Feed;
use rankcast_wire::Generation;

use crate::Terms;

/// One generation as a receiver got it, late packets included, with the true batch. Nothing in it has to be
/// checked or hashed first.
#[derive(Clone, Debug)]
pub struct Job {
    /// The flight that the packets came in.
    pub terms: Terms,
    /// The generation's place in that flight.
    pub generation: u8,
    /// The true batch, whether decoded or repaired.
    pub batch: Generation,
    /// Why it is audited.
    pub finding: Finding,
    /// What came, by feed and emission.
    pub arrivals: Vec<Arrival>,
}

/// What the receiver made of a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// It saw no error. This is a sample.
    Clean,
    /// It fell short of rank.
    Short,
    /// Decoding corrected an error of this rank. A rank not seen lately is audited first.
    Corrected(u8),
    /// It had another error: refused, in a late packet, or in a packet that failed its root.
    Dirty,
}

/// One emission's packets for one generation, as they came over one feed.
///
/// The packets must be of the same emission as the voucher, also when the uplink has restarted. Otherwise
/// an honest uplink would seem to have sent bytes that it did not sign.
#[derive(Clone, Debug)]
pub struct Arrival {
    /// The receiver's feed, from the plan.
    pub feed: Feed,
    /// What the uplink sealed as their voucher, unchecked.
    pub voucher: Bytes,
    /// The packets, each with its index in the emission. There is at least one.
    pub packets: Vec<(u8, Bytes)>,
}

impl Arrival {
    /// The bytes that these hold, which their senders chose.
    pub fn bytes(arrivals: &[Self]) -> usize {
        let packets = arrivals.iter().flat_map(|arrival| &arrival.packets).map(|(_, packet)| packet);
        arrivals.iter().map(|arrival| &arrival.voucher).chain(packets).map(Bytes::len).sum()
    }
}

impl Job {
    /// The most that [`Job::weight`] gives.
    pub const HEAVIEST: u64 = 3;

    /// How many small jobs one for this batch counts as. Large batches take longer to audit, so more of their
    /// jobs would only be handed over to be dropped.
    pub fn weight(batch: &Generation) -> u64 {
        (batch.payload().len().div_ceil(16 << 10) as u64).min(Self::HEAVIEST)
    }
}
