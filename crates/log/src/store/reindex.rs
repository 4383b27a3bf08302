//! Finding the archive's flights again after a start. A keeper starts on the checkpoints that its index needs, and
//! follows the rest of their chain backwards while it runs.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_wire::{Seq, disk::Op};

use super::{
    archive::Archive,
    load::MAX_READ,
    rebuild::{before_missing, checkpoint_after},
    segment::{Checkpoint, Label},
};
use crate::{
    entry::{FRAME_HEAD, frame_len},
    epoch::Position,
    ledger::Ledger,
};

/// What a walk reads to get a checkpoint.
#[derive(Debug)]
enum Part {
    Length,
    Checkpoint,
    /// The checkpoint is damaged or missing, and this is the segment that it lists.
    Listed(u64),
}

/// A walk under way. It has at most one read outstanding.
#[derive(Debug)]
pub struct Reindex {
    /// The segment whose checkpoint comes next, and what is being read for it.
    segment: u64,
    part: Part,
    /// The index of the last entry that has yet to be found.
    wanted: u64,
    /// What that entry must lead to, if it is a base. The log may have started afresh from a peer's there, and the
    /// checkpoints before then list a log that has lost.
    base: Option<Ledger>,
    /// Segments below this one have been given up.
    pub first_segment: u64,
    /// The log has started afresh since the walk began, so what it finds no longer leads to the index.
    pub is_stranded: bool,
    /// It has no read outstanding.
    pub is_idle: bool,
    /// How many of its reads the disk has refused.
    pub refusals: u32,
}

impl Reindex {
    /// A walk back from an index's base.
    pub fn new(base: &Ledger) -> Self {
        Self {
            segment: u64::MAX,
            part: Part::Length,
            wanted: base.at.index,
            base: Some(base.clone()),
            first_segment: 0,
            is_stranded: false,
            is_idle: true,
            refusals: 0,
        }
    }

    /// The next read.
    pub fn read(&mut self, label: Label, lengths: &BTreeMap<u64, u64>) -> Op {
        self.is_idle = false;
        if let Some(before) = before_missing(self.segment, lengths) {
            return self.read_listed(before, label, lengths);
        }
        self.part = Part::Length;
        Op::Read { file: label.file(self.segment), offset: 0, len: FRAME_HEAD }
    }

    fn read_listed(&mut self, segment: u64, label: Label, lengths: &BTreeMap<u64, u64>) -> Op {
        self.part = Part::Listed(segment);
        Op::Read { file: label.file(segment), offset: 0, len: lengths[&segment].min(MAX_READ) as usize }
    }

    /// Takes the last read's bytes, and returns the next read unless the walk has ended. Batches below `oldest` are of no use.
    pub fn advance(
        &mut self,
        bytes: Bytes,
        (label, lengths): (Label, &BTreeMap<u64, u64>),
        oldest: Seq,
        archive: &mut Archive,
    ) -> Option<Op> {
        let checkpoint = match self.part {
            Part::Length => {
                let stored = *lengths.get(&self.segment)?;
                if let Some(len) = frame_len(&bytes).filter(|&len| len as u64 <= stored) {
                    self.part = Part::Checkpoint;
                    return Some(Op::Read { file: label.file(self.segment), offset: 0, len });
                }
                None
            }
            Part::Checkpoint => label.read(&bytes).ok()?,
            Part::Listed(segment) => Some(checkpoint_after(label, segment, bytes)?),
        };
        let Some(checkpoint) = checkpoint else {
            let (&segment, _) = lengths.range(..self.segment).next_back()?;
            return Some(self.read_listed(segment, label, lengths));
        };
        let goes_on = self.take(checkpoint, lengths, archive);
        (goes_on && archive.first().is_none_or(|first| first > oldest)).then(|| self.read(label, lengths))
    }

    /// Adds what a checkpoint lists. Returns whether an earlier one may list more.
    pub fn take(
        &mut self,
        checkpoint: Checkpoint,
        lengths: &BTreeMap<u64, u64>,
        archive: &mut Archive,
    ) -> bool {
        let Checkpoint { base, previous, listed, slots, .. } = checkpoint;
        let Some(slots) = slots.get(..self.wanted.saturating_sub(listed) as usize) else { return false };
        if let Some(last) = slots.last()
            && let Some(base) = self.base.take()
            && (last.step.epoch, last.step.next, last.step.history)
                != (base.at.epoch, base.next, base.history)
        {
            return false;
        }
        // Segments are removed oldest first. One that is missing among others is damage, which reads will show.
        let is_hole = |segment| before_missing(segment, lengths).is_some();
        let is_stored = |place: super::Place| {
            place.segment >= self.first_segment
                && lengths.get(&place.segment).map_or(is_hole(place.segment), |&len| place.end() <= len)
        };
        let gone = slots.iter().rposition(|slot| !is_stored(slot.place)).map_or(0, |last| last + 1);
        let mut earlier = Archive::default();
        for (slot, index) in slots.iter().zip(listed.saturating_add(1)..).skip(gone) {
            earlier.push(Position { epoch: slot.step.epoch, index }, slot);
        }
        archive.prepend(earlier);
        self.wanted -= slots.len() as u64;
        if self.wanted == base.at.index {
            self.base.get_or_insert(base);
        }
        let has_previous = previous < self.segment && (lengths.contains_key(&previous) || is_hole(previous));
        let goes_on = gone == 0 && self.wanted > 0 && has_previous;
        self.segment = previous;
        goes_on
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ledger::{Receipt, Receipts, Step},
        store::index::{Place, Slot},
    };

    /// The first number that is found behind a base at the third entry, if a checkpoint lists three of these epochs.
    fn found(epochs: [u64; 3], stored: u64) -> Option<Seq> {
        let step = |epoch, next| {
            let receipt = Receipt {
                publisher: "p",
                request: next,
                fingerprint: Default::default(),
                terms: Default::default(),
            };
            Step { epoch, next, receipts: Receipts::new(&[receipt]), history: 0 }
        };
        let mut base = Ledger::default();
        [1, 2, 2].into_iter().zip(2..).for_each(|(epoch, next)| base.apply(&step(epoch, next)));
        let slot = |(epoch, next)| Slot {
            step: step(epoch, next),
            place: Place { segment: next, offset: 0, len: 9 },
        };
        let slots = epochs.into_iter().zip(2..).map(slot).collect();
        let checkpoint = Checkpoint {
            base: Ledger::default(),
            previous: 0,
            listed: 0,
            slots,
            charters: Default::default(),
        };
        let mut archive = Archive::default();
        Reindex::new(&base).take(checkpoint, &[(2, 9), (3, stored), (4, 9)].into(), &mut archive);
        archive.first()
    }

    #[test]
    fn entries_that_a_peers_base_has_overruled_are_not_archived() {
        assert_eq!([found([1, 2, 2], 9), found([1, 1, 1], 9)], [Some(1), None]);
    }

    #[test]
    fn the_archive_begins_after_a_segment_that_is_cut_short() {
        assert_eq!(found([1, 2, 2], 8), Some(3));
    }
}
