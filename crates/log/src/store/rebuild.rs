//! Standing in for a damaged or missing checkpoint. It lists the entries of the segment before, which can be read instead.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    index::Slot,
    load::{Harm, scan},
    segment::{Checkpoint, Label},
};
use crate::entry::{Record, frames};

/// The checkpoint that follows a segment with these bytes, if its entries are sound.
pub fn checkpoint_after(label: Label, segment: u64, bytes: Bytes) -> Option<Checkpoint> {
    let own = label.read(&frames(bytes.clone()).next()?).ok()?;
    let unchanged = own.as_ref().map(|own| own.listed + own.slots.len() as u64);
    let mut checkpoint = own.unwrap_or_default();
    let (records, _, harm) = scan(segment, bytes, Some(&mut checkpoint));
    // Entries beyond damage may have replaced those before it.
    if harm == Some(Harm::Damaged) {
        return None;
    }
    let (mut entries, mut tip) = (BTreeMap::new(), None);
    for (record, place) in records {
        match record {
            Record::Entry(entry) => _ = entries.insert(entry.at, (entry, place)),
            Record::Reset(_, base, ..) | Record::FirstReset(base) => {
                (checkpoint.base, entries) = (base, BTreeMap::new())
            }
            Record::State(state) => tip = Some(state.tip),
            Record::FirstState(_) => {}
        }
    }
    let mut slots = Vec::new();
    while let Some((entry, place)) = tip.and_then(|tip| entries.remove(&tip)) {
        slots.push(Slot { step: entry.step()?, place });
        tip = Some(entry.previous());
    }
    slots.reverse();
    let listed = tip.map(|tip| tip.index).or(unchanged)?;
    Some(Checkpoint { previous: segment, listed, slots, ..checkpoint })
}

/// The segment that a missing one's checkpoint listed. Across a longer gap, its last entries may have been replaced.
pub fn before_missing(segment: u64, lengths: &BTreeMap<u64, u64>) -> Option<u64> {
    segment.checked_sub(1).filter(|before| !lengths.contains_key(&segment) && lengths.contains_key(before))
}
