//! Flights under a revoked key. No receiver takes them, so subscribers would wait at them until they expire, and later
//! batches with them. They expire at once instead, unless sound ones lie before them: expiry is one mark.
//!
//! Only the disk has the signatures. One run of a source has one key, so one flight speaks for its whole epoch.

use rankcast_topology::Signed;
use rankcast_wire::{FlightHeader, Outbox};

use super::{reads::Reader, replica::Replica};
use crate::{epoch::Position, group::Group};

impl Replica {
    /// Reads the oldest flight that has not expired, once for each epoch and version. It is called at each beat.
    pub fn vet_oldest(&mut self, group: &Group, out: &mut Outbox) {
        if group.mesh.additions.past.revoked.is_empty() || !self.counts() {
            return;
        }
        let index = self.store.index();
        let mut flights =
            index.after(index.before(self.oldest)).filter(|(_, slot)| !slot.step.receipts.is_empty());
        let Some((at, _)) = flights.next().filter(|(at, _)| at.index <= self.commit) else { return };
        let vetted = Some((at.epoch, group.mesh.version));
        if self.vetted != vetted
            && let Some(span) = self.store.span(at.index - 1, at.index, 0)
            && self.reads.start(Reader::Vetting, span, out)
        {
            self.vetted = vetted;
        }
    }

    /// Takes that flight, if it could be read.
    pub fn judge_oldest(&mut self, flight: Option<(Position, Signed<FlightHeader>)>, group: &Group) {
        let index = self.store.index();
        let Some((at, header)) = flight.filter(|(at, _)| index.holds(*at) && at.index <= self.commit) else {
            self.vetted = None;
            return;
        };
        // One that merely fails to verify may be under a key that this keeper has yet to learn of.
        let signed_it = |&key| header.clone().verify(|_| Some(key)).is_ok();
        if FlightHeader::verify(header.clone(), &group.mesh, group.id).is_err()
            && group.mesh.additions.past.revoked.iter().any(signed_it)
        {
            let (_, next) = index.at(index.end_of(at.epoch).index.min(self.commit));
            // More of the epoch may yet turn out to be committed.
            (self.oldest, self.vetted) = (self.oldest.max(next), None);
        }
    }
}
