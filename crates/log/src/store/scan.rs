//! Finding committed entries without checkpoints, by reading segments whole. Sound frames are the truth, and checkpoints
//! only a cache.
//!
//! A sound entry may have been replaced by one that is damaged. So it counts only if a seal or a later entry shows that
//! it is committed. Those lie after it, so segments are scanned newest first.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_wire::{Epoch, History, Seq, charter::Charter, decode};

use super::{
    index::{Place, Slot},
    load::seals_after,
};
use crate::{
    entry::{Body, FRAME_HEAD, Record, frame_len, open_frame},
    epoch::{Fence, Position},
    ledger::Ledger,
};

/// A committed entry.
#[derive(Debug)]
pub struct Found {
    pub at: Position,
    pub slot: Slot,
    /// The charter that applies at it, if that is known.
    pub charter: Option<Arc<Charter>>,
    /// The history up to it as subscribers know it, if it is a flight that has been read.
    pub flights_history: Option<History>,
}

/// What the segments so far have shown.
#[derive(Debug, Default)]
pub struct Scan {
    /// For each epoch, the last of its entries that is known to be committed.
    ends: BTreeMap<Epoch, u64>,
    /// For some epochs, an index past which no earlier epoch has an entry, whatever an older seal says. Only an order
    /// replaces what was committed. The indices rise with the epochs.
    ceilings: BTreeMap<Epoch, u64>,
    /// The furthest sum of entries, and the charter that applies there.
    pub base: Option<(Ledger, Option<Arc<Charter>>)>,
    /// The highest of these marks in any state.
    pub oldest: Seq,
    pub fence: Fence,
}

impl Scan {
    /// The last entry that is known to be committed.
    pub fn committed(&self) -> Position {
        self.ends.last_key_value().map(|(&epoch, &index)| Position { epoch, index }).unwrap_or_default()
    }

    /// Takes word that an entry is committed.
    pub fn note_commit(&mut self, at: Position) {
        let end = self.ends.entry(at.epoch).or_default();
        *end = at.index.max(*end);
        self.note_ceiling(at.epoch, at.index.saturating_sub(1));
    }

    /// Takes word that the committed entries of `epoch` are the next after `previous`, or go on from it.
    fn note_link(&mut self, previous: Position, epoch: Epoch) {
        self.note_commit(previous);
        if previous.epoch < epoch {
            self.note_ceiling(epoch, previous.index);
        }
    }

    fn note_ceiling(&mut self, epoch: Epoch, index: u64) {
        if self.ceilings.range(epoch..).next().is_none_or(|(_, &known)| index < known) {
            while let Some((&looser, _)) =
                self.ceilings.range(..epoch).next_back().filter(|it| *it.1 >= index)
            {
                self.ceilings.remove(&looser);
            }
            self.ceilings.insert(epoch, index);
        }
    }

    /// Takes a sum of entries, which are always committed ones.
    pub fn note_base(&mut self, base: Ledger, charter: Option<Arc<Charter>>) {
        self.note_commit(base.at);
        if self.base.as_ref().is_none_or(|(known, _)| known.at < base.at) {
            self.base = Some((base, charter));
        }
    }

    /// Whether an entry is committed. If so, the one before it is too.
    pub fn accepts(&mut self, at: Position, previous: Option<Position>) -> bool {
        let ceiling = self.ceilings.range(at.epoch.saturating_add(1)..).next();
        let is_committed = self.ends.get(&at.epoch).is_some_and(|&end| at.index <= end)
            && ceiling.is_none_or(|(_, &last)| at.index <= last);
        previous.into_iter().filter(|_| is_committed).for_each(|previous| self.note_link(previous, at.epoch));
        is_committed
    }

    /// The sound, committed entries in the bytes of a segment, newest first. One that has been mended comes twice.
    pub fn segment(&mut self, segment: u64, bytes: &Bytes) -> Vec<Found> {
        for (state, addendum) in seals_after(0, bytes, |of| of == segment).filter_map(|(said, _)| said) {
            (self.oldest, self.fence) = (self.oldest.max(state.oldest), self.fence.max(state.fence));
            self.note_commit(state.commit);
            addendum.earlier_ends.iter().fold(state.commit.epoch, |later, &end| {
                self.note_link(end, later);
                end.epoch
            });
        }
        let mut found = Vec::new();
        for (record, place) in sound_records(segment, bytes).into_iter().rev() {
            match record {
                Record::Reset(charter, mut base, annex, addresses) => {
                    base.attach(Some(annex));
                    base.addresses = *addresses;
                    self.note_base(base, charter);
                }
                Record::Entry(entry) if self.accepts(entry.at, Some(entry.previous())) => {
                    let flights_history = match &entry.body {
                        Body::Flight(header) => header.peek().ok().and_then(|it| Some(it.lineage?.after)),
                        Body::Open(_) | Body::Charter(..) => None,
                    };
                    let (at, charter) = (entry.at, entry.charter().cloned());
                    let slot = entry.step().map(|step| Slot { step, place });
                    found.extend(slot.map(|slot| Found { at, slot, charter, flights_history }));
                }
                _ => {}
            }
        }
        found
    }
}

/// A segment's records whose checksums hold. Damage may have hit a length, so after it every place is tried.
fn sound_records(segment: u64, bytes: &Bytes) -> Vec<(Record, Place)> {
    let record_at = |offset: usize| {
        let len = frame_len(&bytes[offset..]).filter(|&len| len <= bytes.len() - offset)?;
        // The checksum comes last, as batches' bytes could make it cost too much.
        decode::<Record>(&bytes[offset + FRAME_HEAD..offset + len])
            .filter(|record| !matches!(record, Record::Entry(entry) if entry.at.index == 0))?;
        let (mut record, rest) = open_frame(&bytes.slice(offset..offset + len))?;
        if let Record::Entry(entry) = &mut record {
            entry.attach(&rest);
        }
        Some((record, Place { segment, offset: offset as u64, len: len as u32 }))
    };
    let mut from = 0;
    let next = || (from..bytes.len()).find_map(record_at).inspect(|(_, place)| from = place.end() as usize);
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(epoch: Epoch, index: u64) -> Position {
        Position { epoch, index }
    }

    #[test]
    fn an_entry_counts_only_once_something_later_shows_it_to_be_committed() {
        let mut scan = Scan::default();
        scan.note_commit(at(3, 9));
        assert!(!scan.accepts(at(3, 10), None) && !scan.accepts(at(1, 5), None));
        assert!(scan.accepts(at(3, 7), Some(at(1, 6))));
        assert!(
            scan.accepts(at(1, 5), None) && !scan.accepts(at(1, 7), None) && !scan.accepts(at(2, 6), None)
        );
    }

    #[test]
    fn what_an_order_has_replaced_does_not_count_though_an_older_seal_says_that_it_is_committed() {
        let mut scan = Scan::default();
        scan.note_commit(at(9, 20));
        scan.note_link(at(1, 4), 9);
        [at(2, 12), at(1, 8)].into_iter().for_each(|older| scan.note_commit(older));
        assert!(
            scan.accepts(at(1, 4), None) && !scan.accepts(at(1, 5), None) && !scan.accepts(at(2, 10), None)
        );
    }
}
