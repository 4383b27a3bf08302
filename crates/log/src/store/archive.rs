//! The flights that have left the index, and are still on the disk. They serve repairs, and nothing else: no promise
//! lists them, and no peer copies them. So the archive needs only to find a number, and takes little memory.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use rankcast_wire::{Epoch, Seq};

use super::index::{Place, Slot};
use crate::{
    entry::{Record, frames, open_frame},
    epoch::Position,
};

/// A span is read and checked whole, so it is about as large as what a repair asks for at once.
const SPAN_ENTRIES: u8 = 64;
const SPAN_BYTES: u64 = 512 << 10;
/// These take 64 MB, and hold 64 million small flights or over 250 GB of large ones.
const MAX_SPANS: usize = 1_000_000;

/// Consecutive flights of one epoch, which lie in order in one segment.
#[derive(Clone, Debug)]
pub struct Span {
    epoch: Epoch,
    /// The index of the first.
    index: u64,
    entries: u8,
    pub seqs: Range<Seq>,
    /// From the start of the first to the end of the last.
    pub place: Place,
}

impl Span {
    fn of(at: Position, Slot { step, place }: &Slot) -> Option<Self> {
        let seqs = step.next.saturating_sub(step.receipts.len() as u64)..step.next;
        (!seqs.is_empty()).then_some(Self {
            epoch: at.epoch,
            index: at.index,
            entries: 1,
            seqs,
            place: *place,
        })
    }

    /// Takes in the flight after it, if that fits.
    fn join(&mut self, next: &Self) -> bool {
        let len = next.place.end().saturating_sub(self.place.offset);
        let follows = (next.epoch, next.index) == (self.epoch, self.index + u64::from(self.entries))
            && next.place.segment == self.place.segment
            && next.place.offset >= self.place.end();
        let fits = follows && self.entries < SPAN_ENTRIES && len <= SPAN_BYTES;
        if fits {
            (self.entries, self.seqs.end, self.place.len) = (self.entries + 1, next.seqs.end, len as u32);
        }
        fits
    }

    /// Its entries' frames, given its bytes, unless any of those are damaged.
    ///
    /// Between them may lie entries that were replaced. One that had the same position came earlier, so only a whole
    /// read tells the two apart.
    pub fn pick(&self, bytes: Bytes) -> Option<Vec<Bytes>> {
        let (mut picked, mut len) = (BTreeMap::new(), 0);
        let indices = self.index..self.index + u64::from(self.entries);
        for frame in frames(bytes) {
            len += frame.len();
            if let (Record::Entry(entry), _) = open_frame(&frame)?
                && entry.at.epoch == self.epoch
                && indices.contains(&entry.at.index)
            {
                picked.insert(entry.at.index, frame);
            }
        }
        let is_whole = len == self.place.len as usize && picked.len() == usize::from(self.entries);
        is_whole.then(|| picked.into_values().collect())
    }
}

/// The spans, in the log's order and with no flight missing between them.
#[derive(Default)]
pub struct Archive {
    spans: VecDeque<Span>,
    /// For each segment that holds a span, the number after its last batch.
    ends: BTreeMap<u64, Seq>,
}

impl Archive {
    /// Adds the entry that follows all that it holds.
    pub fn push(&mut self, at: Position, slot: &Slot) {
        let Some(span) = Span::of(at, slot) else { return };
        self.note_end(&span);
        if !self.spans.back_mut().is_some_and(|last| last.join(&span)) {
            self.spans.push_back(span);
        }
    }

    /// Adds the entries that come just before all that it holds.
    pub fn prepend(&mut self, earlier: Self) {
        for span in earlier.spans.into_iter().rev() {
            self.note_end(&span);
            self.spans.push_front(span);
        }
    }

    fn note_end(&mut self, span: &Span) {
        let end = self.ends.entry(span.place.segment).or_default();
        *end = span.seqs.end.max(*end);
    }

    /// Lets go of the spans that lie wholly below a number.
    pub fn drop_below(&mut self, floor: Seq) {
        self.spans.drain(..self.spans.partition_point(|span| span.seqs.end <= floor));
        while let Some(first) = self.ends.first_entry().filter(|first| *first.get() <= floor) {
            first.remove();
        }
    }

    /// The span that holds the first batch from `seq` on.
    pub fn find(&self, seq: Seq) -> Option<&Span> {
        let span = self.spans.get(self.spans.partition_point(|span| span.seqs.end <= seq))?;
        (self.first()? <= seq).then_some(span)
    }

    /// The number of its first batch.
    pub fn first(&self) -> Option<Seq> {
        self.spans.front().map(|span| span.seqs.start)
    }

    /// The number below which batches must go for the rest to fit in memory.
    pub fn overflow(&self) -> Seq {
        self.spans.len().checked_sub(MAX_SPANS).map_or(0, |excess| self.spans[excess].seqs.start)
    }

    /// The first segment that it needs.
    pub fn first_segment(&self) -> Option<u64> {
        self.ends.keys().next().copied()
    }

    /// The number below which batches must go for a segment to be free.
    pub fn end_of(&self, segment: u64) -> Seq {
        self.ends.get(&segment).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Body, Entry, frame};

    #[test]
    fn a_span_yields_the_entry_that_replaced_another_and_nothing_if_that_is_damaged() {
        let entry = |index, content| {
            let (at, lineage) = (Position { epoch: 1, index }, Default::default());
            frame(&Record::Entry(Entry {
                at,
                after: 1,
                body: Body::Open(content),
                lineage,
                payloads: Bytes::new(),
            }))
        };
        let stored = [entry(1, 10), entry(2, 20), entry(2, 21)];
        let mut bytes = stored.concat();
        let place = Place { segment: 1, offset: 0, len: bytes.len() as u32 };
        let span = Span { epoch: 1, index: 1, entries: 2, seqs: 1..3, place };
        assert_eq!(span.pick(bytes.clone().into()), Some(vec![entry(1, 10), entry(2, 21)]));
        assert_eq!(span.pick(stored[..2].concat().into()), None);
        *bytes.last_mut().unwrap() ^= 1;
        assert_eq!(span.pick(bytes.into()), None);
    }
}
