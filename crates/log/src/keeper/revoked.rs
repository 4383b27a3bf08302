//! Flights under a revoked key. No receiver takes them, so subscribers would wait at them until they expire, and later
//! batches with them. They expire at once instead, unless sound ones lie before them, as expiry is one mark, or the
//! topology's format does not say which keys are revoked. The writer then hears where they end, and pauses expiry there.
//!
//! Only the disk has the signatures. One run of a source has one key, so one flight speaks for its whole epoch.

use std::{collections::BTreeMap, iter::successors};

use rankcast_topology::{Format, Signed};
use rankcast_wire::{Epoch, FlightHeader, Outbox, Seq};

use super::{reads::Reader, replica::Replica};
use crate::{epoch::Position, group::Group};

/// What the topology says of an epoch's key.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Reading,
    Sound,
    /// It may also be one that this keeper has yet to learn of.
    Unknown,
    Revoked,
}

/// What a keeper has found out about the keys of its unexpired flights.
#[derive(Default)]
pub struct Vetting {
    /// The topology's version that `verdicts` follow.
    version: u64,
    verdicts: BTreeMap<Epoch, Verdict>,
    /// It has withheld a flight from a repair, whose key may have been revoked before the format recorded that.
    pub has_withheld: bool,
    /// The end of the first run of withheld flights that a sound one follows.
    pub withheld_to: Option<Seq>,
}

impl Replica {
    /// Reads one flight of each epoch that has not expired, once for each version. It is called at each beat.
    pub fn vet(&mut self, group: &Group, out: &mut Outbox) {
        let (counts, index, vetting) = (self.counts(), self.store.index(), &mut self.vetting);
        // Below format 4, any version but the first may have revoked a key, and does not say so.
        let may_hide_one =
            vetting.has_withheld || (group.mesh.format < Format::Four && group.mesh.version > 1);
        if !counts || (group.mesh.additions.past.revoked.is_empty() && !may_hide_one) {
            return;
        }
        let is_current = std::mem::replace(&mut vetting.version, group.mesh.version) == group.mesh.version;
        vetting.verdicts.retain(|&epoch, _| is_current && epoch >= index.base().at.epoch);
        let flight_after = |after| {
            let (at, _) = index.after(after).find(|(_, slot)| !slot.step.receipts.is_empty())?;
            (at.index <= self.commit).then_some(at)
        };
        let first = flight_after(index.before(self.oldest));
        let mut withheld_to = None;
        vetting.withheld_to = None;
        for at in successors(first, |at| flight_after(index.end_of(at.epoch).index)) {
            let (_, end) = index.at(index.end_of(at.epoch).index.min(self.commit));
            match vetting.verdicts.get(&at.epoch) {
                Some(Verdict::Revoked) if Some(at) == first => {
                    self.oldest = self.oldest.max(end);
                    break;
                }
                Some(Verdict::Revoked | Verdict::Unknown) => withheld_to = Some(end),
                Some(Verdict::Sound) if withheld_to.is_some() => {
                    vetting.withheld_to = withheld_to;
                    break;
                }
                Some(Verdict::Sound) => {}
                Some(Verdict::Reading) => break,
                None => {
                    let span = self.store.span(at.index - 1, at.index, 0);
                    if span.is_some_and(|span| self.reads.start(Reader::Vetting, span, out)) {
                        vetting.verdicts.insert(at.epoch, Verdict::Reading);
                    }
                    break;
                }
            }
        }
    }

    /// Takes that flight, if it could be read.
    pub fn judge(&mut self, flight: Option<(Position, Signed<FlightHeader>)>, group: &Group) {
        self.vetting.verdicts.retain(|_, verdict| *verdict != Verdict::Reading);
        let Some((at, header)) = flight else { return };
        let signed_it = |&key| header.clone().verify(|_| Some(key)).is_ok();
        let verdict = match FlightHeader::verify(header.clone(), &group.mesh, group.id) {
            Ok(_) => Verdict::Sound,
            Err(_) if group.mesh.additions.past.revoked.iter().any(signed_it) => Verdict::Revoked,
            Err(_) => Verdict::Unknown,
        };
        if self.store.index().holds(at) && at.index <= self.commit {
            self.vetting.verdicts.insert(at.epoch, verdict);
        }
    }
}
