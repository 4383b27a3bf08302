//! The committed flights that lie beyond damage in a last segment, or in the chain of checkpoints. The log ends at the damage, and peers usually supply
//! the rest. If none is left, an order goes on after these flights, and only the damaged ones are lost.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_wire::{Epoch, History, Outbox, Seq, charter::Charter, decode, disk::Op, era_of};
use serde::{Deserialize, Serialize};

use super::{
    Index, Label, Place, Span, Store,
    archive::Archive,
    index::Slot,
    load::{ENTRY_TAG, seals_after},
    token,
};
use crate::{
    entry::{Body, Entry, FRAME_HEAD, Record, frame, frame_len, frames, open_frame, salt},
    epoch::Position,
    ledger::{Annex, Ledger},
    message::State,
};

/// It has a file of its own, since the next start reads a later segment.
#[derive(Serialize, Deserialize)]
pub struct Salvage {
    /// The sum of the sound entries, at the place of the last, and the charter there.
    base: Ledger,
    charter: Option<Arc<Charter>>,
    spans: Vec<Span>,
    oldest: Seq,
    annex: Annex,
    #[serde(skip)]
    pub is_unsaved: bool,
}

impl Salvage {
    pub fn file(label: Label) -> String {
        format!("{}salvage", label.patch_prefix())
    }

    pub fn end(&self) -> Position {
        self.base.at
    }

    /// The segments that it needs.
    pub fn segments(&self) -> impl Iterator<Item = u64> {
        self.spans.iter().map(|span| span.place.segment)
    }
}

/// The committed entries that a start finds beyond the log that it has loaded. They are added newest first.
pub struct Remains<'a> {
    index: &'a Index,
    /// The loaded log is committed up to here.
    commit: u64,
    /// A sum that goes further.
    base: Option<Ledger>,
    ends: EpochEnds,
    slots: Vec<(Position, Slot)>,
    charter: Option<Arc<Charter>>,
    /// The history as subscribers know it, if the last entry shows that.
    flights_history: Option<History>,
    oldest: Seq,
}

impl<'a> Remains<'a> {
    pub fn beyond(index: &'a Index, commit: u64) -> Self {
        let (base, ends, slots, charter, flights_history) = Default::default();
        Self { index, commit, base, ends, slots, charter, flights_history, oldest: 0 }
    }

    /// Whether an entry is committed, and lies between the loaded log and what has been added.
    fn wants(&self, at: Position) -> bool {
        let before = self.slots.last().map_or(u64::MAX, |(later, _)| later.index);
        self.ends.cover(at) && (self.commit + 1..before).contains(&at.index)
    }

    /// Adds what a damaged segment has.
    pub fn add_segment(&mut self, segment: u64, bytes: &Bytes) {
        let state_at = |offset: u64| match open_frame(&frames(bytes.slice(offset as usize..)).next()?)? {
            (Record::State(state), _) => Some(state),
            _ => None,
        };
        let states = seals_after(0, bytes, |of| of == segment).filter_map(|seal| state_at(seal.at.1));
        let Some(last) = states.inspect(|state| self.ends.add(state.commit)).last() else { return };
        self.oldest = self.oldest.max(last.oldest);
        for (entry, place) in sound_entries(segment, bytes, last.tip).into_iter().rev() {
            let Some(step) = entry.step().filter(|_| self.wants(entry.at)) else { continue };
            if let (Body::Flight(header), []) = (&entry.body, &self.slots[..]) {
                self.flights_history = header.peek().ok().and_then(|it| Some(it.lineage?.after));
            }
            self.charter = self.charter.take().or(entry.charter().cloned());
            self.ends.add(entry.previous());
            self.slots.push((entry.at, Slot { step, place }));
        }
    }

    /// Adds the end of a log whose chain of checkpoints is broken. Its entries up to `base` have been summed.
    pub fn add_end(&mut self, end: &Index, base: Ledger, state: State) {
        self.ends.add(state.commit);
        self.oldest = self.oldest.max(state.oldest);
        for (at, slot) in Vec::from_iter(end.after(0)).into_iter().rev() {
            if self.wants(at) {
                self.charter = self.charter.take().or(end.charter(at.index).cloned());
                self.ends.add(end.at(at.index - 1).0);
                self.slots.push((at, slot.clone()));
            }
        }
        self.base = self.base.take().or(Some(base).filter(|base| base.at.index > self.commit));
    }

    pub fn into_salvage(self) -> Option<Salvage> {
        let (end, first, index) = (self.slots.first()?.0, self.slots.last()?.0, self.index);
        let loaded = Vec::from_iter(index.after(self.commit).take_while(|&(at, _)| self.wants(at)));
        let mut base = self.base.unwrap_or_else(|| index.ledger(self.commit));
        let (summed, mut archive) = (base.at.index, Archive::default());
        for (at, slot) in loaded.into_iter().chain(self.slots.iter().rev().map(|(at, slot)| (*at, slot))) {
            archive.push(at, slot);
            if at.index > summed {
                // Only a new era skips numbers. Any others are those of damaged flights.
                let start = slot.step.next.saturating_sub(slot.step.receipts.len() as u64);
                base.voids.extend((era_of(start) > era_of(base.next)).then_some(base.next..start));
                base.next = start;
                base.apply(&slot.step);
            }
        }
        let charter = self.charter.or(index.charter(first.index).cloned());
        // The latest charter may be among the damage, and subscribers' histories must go on all the same.
        if let Some(history) = self.flights_history {
            base.history = history ^ charter.as_deref().map_or(0, salt);
        }
        base.at = end;
        let (annex, spans) = (base.annex(), archive.into_spans().collect());
        Some(Salvage { base, annex, charter, spans, oldest: self.oldest, is_unsaved: true })
    }
}

/// For each epoch, the last of its entries that is known to be committed.
#[derive(Default)]
struct EpochEnds(BTreeMap<Epoch, u64>);

impl EpochEnds {
    fn add(&mut self, committed: Position) {
        let end = self.0.entry(committed.epoch).or_default();
        *end = committed.index.max(*end);
    }

    fn cover(&self, at: Position) -> bool {
        self.0.get(&at.epoch).is_some_and(|&end| at.index <= end)
    }
}

/// A segment's entries up to `tip` whose checksums hold. Damage may have hit a length, so after it every place is tried.
fn sound_entries(segment: u64, bytes: &Bytes, tip: Position) -> Vec<(Entry, Place)> {
    let entry_at = |offset: usize| {
        let len = frame_len(&bytes[offset..]).filter(|&len| len <= bytes.len() - offset)?;
        let start = decode::<(u8, Position)>(&bytes[offset + FRAME_HEAD..offset + len]);
        start.filter(|&(tag, at)| tag == ENTRY_TAG && at <= tip && at.index <= tip.index)?;
        let (entry, _) = Entry::open(&bytes.slice(offset..offset + len))?;
        Some((entry, Place { segment, offset: offset as u64, len: len as u32 }))
    };
    let mut from = 0;
    let next = || (from..bytes.len()).find_map(entry_at).inspect(|(_, place)| from = place.end() as usize);
    std::iter::from_fn(next).collect()
}

impl Store {
    /// Where the log would end with what has been salvaged.
    pub fn salvaged(&self) -> Option<Position> {
        self.salvage.as_ref().map(Salvage::end)
    }

    /// Whether the log goes on after what has been salvaged, and the disk has yet to hear of that.
    pub(super) fn is_salvage_unrecorded(&self) -> bool {
        self.salvaged() == Some(self.index.base().at)
    }

    /// The number after the last batch that it holds, with what has been salvaged.
    pub fn next_held(&self) -> Seq {
        self.salvage.iter().map(|it| it.base.next).fold(self.index.at(u64::MAX).1, Seq::max)
    }

    /// Saves what has been salvaged, or lets it go once the log is `committed` that far or all of it has expired.
    pub(super) fn review_salvage(&mut self, committed: Position, oldest: Seq, out: &mut Outbox) {
        let file = || Salvage::file(self.label);
        if self.salvage.take_if(|it| it.end() <= committed || it.base.next <= oldest).is_some() {
            out.disk(token::STRANDED, Op::Remove { file: file() });
        } else if let Some(salvage) = self.salvage.as_mut().filter(|it| it.is_unsaved) {
            salvage.is_unsaved = false;
            out.disk(token::STRANDED, Op::Replace { file: file(), bytes: frame(salvage) });
        }
    }

    /// Starts the log afresh after what has been salvaged, as after a peer's base. Returns the expiry mark there.
    /// A disk that takes no writes holds those flights all the same, so peers may copy from there.
    pub fn adopt_salvage(&mut self, floor: Seq, commit: u64, out: &mut Outbox) -> Option<Seq> {
        let salvage =
            self.salvage.as_ref().filter(|_| self.has_room() || (self.is_failing() && !self.is_writing()))?;
        let (mut base, charter, spans, oldest) =
            (salvage.base.clone(), salvage.charter.clone(), salvage.spans.clone(), salvage.oldest);
        base.attach(Some(salvage.annex.clone()));
        self.archived_early = base.next;
        self.reset(base, charter, floor, commit, out);
        spans.into_iter().for_each(|span| self.patches.add(span));
        self.patches.save_list(self.label, out);
        Some(oldest)
    }
}
