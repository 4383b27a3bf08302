//! A relay's verdicts on its parents' vouchers.

use bytes::Bytes;
use rankcast_evidence::{Flaw, Proof, Terms, Trail, Voucher};
use rankcast_plan::{Feed, StageId};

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

    /// Judges the voucher of a parcel for one of a stage's feeds. Returns any proof that this came upon.
    pub fn judge(
        &mut self,
        parcel: ParcelId,
        (feed, stage): (&Feed, StageId),
        voucher: &Bytes,
    ) -> Option<Proof> {
        let verdict = self.trail.admit(feed, voucher);
        let verdict =
            verdict.and_then(|it| self.trail.may_feed(&it, stage).then_some(it).ok_or(Flaw::Conflict));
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
