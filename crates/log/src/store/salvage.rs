//! The committed flights that lie beyond damage in a last segment. The log ends at the damage, and peers usually supply
//! the rest. If none is left, an order goes on after these flights, and only the damaged ones are lost.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use rankcast_wire::{Epoch, Outbox, Seq, charter::Charter, decode, disk::Op, era_of};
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

    /// What a damaged segment has beyond the entry `commit` of the log that was loaded.
    pub fn find(index: &Index, commit: u64, segment: u64, bytes: &Bytes) -> Option<Self> {
        let state_at = |offset: u64| match open_frame(&frames(bytes.slice(offset as usize..)).next()?)? {
            (Record::State(state), _) => Some(state),
            _ => None,
        };
        let states = seals_after(0, bytes, |of| of == segment).filter_map(|seal| state_at(seal.at.1));
        let states = Vec::from_iter(states);
        let mut ends = EpochEnds::of(&states);
        let mut entries: Vec<(Entry, Place)> = Vec::new();
        for (entry, place) in sound_entries(segment, bytes, states.last()?.tip).into_iter().rev() {
            let before = entries.last().map_or(u64::MAX, |(later, _)| later.at.index);
            if ends.cover(entry.at) && (commit + 1..before).contains(&entry.at.index) {
                ends.add(entry.previous());
                entries.push((entry, place));
            }
        }
        let (last, first) = (&entries.first()?.0, entries.last()?.0.at);
        let loaded = index.after(commit).take_while(|(at, _)| at.index < first.index && ends.cover(*at));
        let found = entries
            .iter()
            .rev()
            .filter_map(|(it, place)| Some((it.at, Slot { step: it.step()?, place: *place })));

        let (mut base, mut archive) = (index.ledger(commit), Archive::default());
        for (at, slot) in loaded.map(|(at, slot)| (at, slot.clone())).chain(found) {
            // Only a new era skips numbers. Any others are those of damaged flights.
            let start = slot.step.next.saturating_sub(slot.step.receipts.len() as u64);
            base.voids.extend((era_of(start) > era_of(base.next)).then_some(base.next..start));
            base.next = start;
            base.apply(&slot.step);
            archive.push(at, &slot);
        }
        let charter = entries.iter().find_map(|(entry, _)| entry.charter()).or(index.charter(first.index));
        // The latest charter may be among the damage, and subscribers' histories must go on all the same.
        if let Body::Flight(header) = &last.body
            && let Some(lineage) = header.peek().ok()?.lineage
        {
            base.history = lineage.after ^ charter.map_or(0, |charter| salt(charter));
        }
        base.at = last.at;
        let (annex, spans, oldest) = (base.annex(), archive.into_spans().collect(), states.last()?.oldest);
        Some(Self { base, annex, charter: charter.cloned(), spans, oldest, is_unsaved: true })
    }

    pub fn end(&self) -> Position {
        self.base.at
    }

    /// The segments that it needs.
    pub fn segments(&self) -> impl Iterator<Item = u64> {
        self.spans.iter().map(|span| span.place.segment)
    }
}

/// For each epoch, the last of its entries that is known to be committed.
struct EpochEnds(BTreeMap<Epoch, u64>);

impl EpochEnds {
    fn of(states: &[State]) -> Self {
        Self(states.iter().map(|state| (state.commit.epoch, state.commit.index)).collect())
    }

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
        self.reset(base, charter, floor, commit, out);
        spans.into_iter().for_each(|span| self.patches.add(span));
        self.patches.save_list(self.label, out);
        Some(oldest)
    }
}
