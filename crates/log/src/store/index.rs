//! A keeper's log in memory: everything about each entry but its bytes.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use rankcast_wire::{Epoch, History, Seq, charter::Charter, conflict};
use serde::{Deserialize, Serialize};

use super::charters::Charters;
use crate::{
    address_index::{AddressIndex, RecentAddresses},
    entry::salt,
    epoch::Position,
    ledger::{Ledger, Receipt, Step},
    message::Shape,
};

/// Adding up this many full flights takes some tens of milliseconds, and is forty times what a beat brings at most.
const SUMMED_AT_ONCE: u64 = 4096;

/// Where an entry's frame is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub segment: u64,
    pub offset: u64,
    pub len: u32,
}

impl Place {
    pub fn end(self) -> u64 {
        self.offset.saturating_add(self.len.into())
    }
}

/// One entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slot {
    pub step: Step,
    pub place: Place,
}

/// The sum of the expired entries, and a slot for each later one.
#[derive(Debug, Default)]
pub struct Index {
    base: Ledger,
    slots: VecDeque<Slot>,
    /// The voids up to the tip.
    voids: Vec<Range<Seq>>,
    /// The sum up to a later entry than the base, so that a promise need not add up the whole log.
    sum: Option<Ledger>,
    /// Where a receiver is `addressed_only`: whom the batches were for, up to the entry of this index.
    recent: Option<(RecentAddresses, u64)>,
    pub(super) charters: Charters,
}

impl Index {
    pub fn new(base: Ledger) -> Self {
        Self {
            voids: base.voids.clone(),
            base,
            slots: VecDeque::new(),
            sum: None,
            recent: None,
            charters: Charters::default(),
        }
    }

    pub fn base(&self) -> &Ledger {
        &self.base
    }

    pub fn tip(&self) -> Position {
        let index = self.base.at.index + self.slots.len() as u64;
        Position { epoch: self.slots.back().map_or(self.base.at.epoch, |slot| slot.step.epoch), index }
    }

    /// The charter that applies at the last entry at or before `index`, or else at the base.
    pub fn charter(&self, index: u64) -> Option<&Arc<Charter>> {
        self.charters.at(index.max(self.base.at.index))
    }

    /// How many slots are at or before `index`.
    fn upto(&self, index: u64) -> usize {
        index.saturating_sub(self.base.at.index).min(self.slots.len() as u64) as usize
    }

    /// The slots after `index`, each with its position.
    pub fn after(&self, index: u64) -> impl Iterator<Item = (Position, &Slot)> {
        let skipped = self.upto(index);
        let indices = self.base.at.index + 1 + skipped as u64..;
        let slots = self.slots.range(skipped..).zip(indices);
        slots.map(|(slot, index)| (Position { epoch: slot.step.epoch, index }, slot))
    }

    /// The last entry at or before `index`, or else the base, and the number that follows it.
    pub fn at(&self, index: u64) -> (Position, Seq) {
        let count = self.upto(index);
        let Some(Slot { step, .. }) = self.slots.range(..count).next_back() else {
            return (self.base.at, self.base.next);
        };
        (Position { epoch: step.epoch, index: self.base.at.index + count as u64 }, step.next)
    }

    /// Whether the log passes through `position`, from its base on.
    pub fn holds(&self, position: Position) -> bool {
        self.at(position.index).0 == position
    }

    /// The history up to the last entry at or before `index`, or else up to the base.
    pub fn history(&self, index: u64) -> History {
        self.slots.range(..self.upto(index)).next_back().map_or(self.base.history, |slot| slot.step.history)
    }

    /// The same as subscribers know it, which leaves charters out.
    pub fn flights_history(&self, index: u64) -> History {
        self.history(index) ^ self.charter(index).map_or(0, |charter| salt(charter))
    }

    /// Whether it passes through `position`, and is not known to do so in another history.
    pub fn holds_in(&self, position: Position, history: History) -> bool {
        self.holds(position) && !conflict(self.history(position.index), history)
    }

    /// The index of the last entry whose numbers are all below `seq`.
    pub fn before(&self, seq: Seq) -> u64 {
        self.base.at.index + self.slots.partition_point(|slot| slot.step.next <= seq) as u64
    }

    /// The voids below a number.
    pub fn voids(&self, next: Seq) -> Vec<Range<Seq>> {
        self.voids.iter().filter(|void| void.end <= next).cloned().collect()
    }

    /// The sum of the entries up to `index`.
    pub fn ledger(&self, index: u64) -> Ledger {
        let mut ledger = self.sum_before(index).clone();
        self.add_up(&mut ledger, index);
        ledger
    }

    fn sum_before(&self, index: u64) -> &Ledger {
        self.sum.as_ref().filter(|sum| sum.at.index <= index).unwrap_or(&self.base)
    }

    fn add_up(&self, ledger: &mut Ledger, index: u64) {
        let rest = self.after(ledger.at.index).take_while(|(at, _)| at.index <= index);
        rest.for_each(|(_, slot)| ledger.apply(&slot.step));
    }

    /// Whom the batches were for, up to some entry at or before `index`, or else up to the base.
    pub fn addresses(&self, index: u64) -> &AddressIndex {
        &self.sum_before(index).addresses
    }

    /// The same exactly, for the latest batches that it [has listed](Self::list_recent).
    pub fn recent(&self) -> Option<&RecentAddresses> {
        self.recent.as_ref().map(|(recent, _)| recent)
    }

    /// Lists whom the batches were for up to an index, or with none drops that list.
    pub fn list_recent(&mut self, index: Option<u64>) {
        let (known, base) = (self.recent.take(), self.base.at.index);
        let Some(index) = index else { return };
        let (mut recent, mut listed) = known
            .filter(|&(_, listed)| listed >= base)
            .unwrap_or_else(|| (RecentAddresses::new(self.base.next, self.flights_history(base)), base));
        for (at, Slot { step, .. }) in self.after(listed).take_while(|(at, _)| at.index <= index) {
            recent.add(step.seqs(), &step.receipts.addresses, self.flights_history(at.index));
            listed = at.index;
        }
        self.recent = Some((recent, listed));
    }

    /// Moves the running sum some way towards `index`. All below `oldest` has expired.
    pub fn sum_towards(&mut self, index: u64, oldest: Seq) {
        self.base.addresses.note_expiry(oldest);
        let mut sum = self.sum.take().unwrap_or_else(|| self.base.clone());
        sum.addresses.note_expiry(oldest);
        let index = index.min(sum.at.index + SUMMED_AT_ONCE);
        self.add_up(&mut sum, index);
        self.sum = Some(sum);
    }

    /// The batches up to `index`, newest first.
    pub fn receipts(&self, index: u64) -> impl Iterator<Item = (Seq, Receipt<&str>)> {
        self.slots.range(..self.upto(index)).rev().flat_map(|slot| slot.step.numbered().rev())
    }

    /// The last entry of an epoch at or below `epoch`, or else the base.
    pub fn end_of(&self, epoch: Epoch) -> Position {
        self.at(self.base.at.index + self.slots.partition_point(|slot| slot.step.epoch <= epoch) as u64).0
    }

    /// The last entry of each epoch up to `index`, newest first.
    pub fn ends(&self, index: u64) -> impl Iterator<Item = Position> {
        let earlier = |end: &Position| (end.epoch > self.base.at.epoch).then(|| self.end_of(end.epoch - 1));
        std::iter::successors(Some(self.at(index).0), earlier)
    }

    /// Describes the log up to `index` to a peer.
    pub fn shape(&self, index: u64) -> Shape {
        Shape { ends: self.ends(index).collect(), base: self.base.at.index }
    }

    /// The index of the last entry that this log and a peer's both still hold.
    pub fn shared(&self, theirs: &Shape) -> Option<u64> {
        let (end, ours) = theirs
            .ends
            .iter()
            .map(|end| (end, self.end_of(end.epoch)))
            .find(|(end, ours)| end.epoch == ours.epoch)?;
        Some(end.index.min(ours.index)).filter(|&index| index >= self.base.at.index.max(theirs.base))
    }

    /// Puts an entry at `index`, which is at most one past the tip. A new copy of the entry that is
    /// there replaces that alone. Any other entry replaces everything from there on.
    pub fn put(&mut self, index: u64, slot: Slot, charter: Option<&Arc<Charter>>) {
        let before = self.upto(index - 1);
        match self.slots.get_mut(before) {
            Some(held) if held.step.epoch == slot.step.epoch => *held = slot,
            _ => {
                self.cut(index - 1);
                slot.step.note_void(self.at(index - 1).1, &mut self.voids);
                self.slots.push_back(slot);
                charter.into_iter().for_each(|charter| self.charters.push(index, charter));
            }
        }
    }

    /// Drops the entries after `index`.
    pub fn cut(&mut self, index: u64) {
        self.slots.truncate(self.upto(index));
        self.charters.cut(self.tip().index);
        self.sum.take_if(|sum| sum.at.index > index);
        self.recent.take_if(|&mut (_, at)| at > index);
        let next = self.at(index).1;
        self.voids.retain(|void| void.end <= next);
    }

    /// Folds the entries up to `index` into the base.
    pub fn expire(&mut self, index: u64) {
        let count = self.upto(index);
        self.slots.drain(..count).for_each(|slot| self.base.apply(&slot.step));
        self.charters.expire(self.base.at.index);
        self.sum.take_if(|sum| sum.at.index < self.base.at.index);
    }
}
