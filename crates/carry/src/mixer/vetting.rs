//! A relay's verdicts on its parents' vouchers.

use bytes::Bytes;
use rankcast_evidence::{Flaw, Proof, Terms, Trail, Voucher};
use rankcast_plan::Feed;

use crate::gate::ParcelId;

/// One flight's vouchers.
#[derive(Debug)]
pub struct Vetting {
    trail: Trail,
    verdicts: Vec<(ParcelId, Result<Voucher, Flaw>)>,
    /// The vouchers that were admitted, as they came.
    admitted: Vec<Bytes>,
}

impl Vetting {
    pub fn new(terms: Terms) -> Self {
        Self { trail: Trail::new(terms), verdicts: Vec::new(), admitted: Vec::new() }
    }

    /// Judges a parcel's voucher. Returns any proof that this came upon.
    pub fn judge(&mut self, parcel: ParcelId, feed: &Feed, voucher: &Bytes) -> Option<Proof> {
        let verdict = self.trail.admit(feed, voucher);
        if verdict.is_ok() {
            self.admitted.push(voucher.clone());
        }
        self.verdicts.push((parcel, verdict));
        self.trail.take_proof()
    }

    pub fn verdict(&self, parcel: ParcelId) -> Option<&Result<Voucher, Flaw>> {
        self.verdicts.iter().rfind(|(judged, _)| *judged == parcel).map(|(_, verdict)| verdict)
    }

    pub fn admitted(&self) -> &[Bytes] {
        &self.admitted
    }

    pub fn held_bytes(&self) -> usize {
        self.admitted.iter().map(Bytes::len).sum()
    }
}
