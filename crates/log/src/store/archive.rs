//! The flights that have left the index, and are still on the disk. No promise lists them, and receivers and
//! peers ask for them by number. So the archive needs only to find a number, and takes little memory.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::{Buf, Bytes};
use rankcast_wire::{Epoch, Seq, decode};
use serde::{Deserialize, Serialize};

use super::index::{Place, Slot};
use crate::{
    entry::{FRAME_HEAD, Record, frame_len, open_frame},
    epoch::Position,
};

/// A span is read and checked whole, so it is about as large as what a repair asks for at once.
const SPAN_ENTRIES: u8 = 64;
const SPAN_BYTES: u64 = 512 << 10;
/// These take 64 MB, and hold 64 million small flights or over 250 GB of large ones.
const MAX_SPANS: usize = 1_000_000;

/// Consecutive flights of one epoch, which lie in order in one segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub(super) epoch: Epoch,
    pub(super) entries: u8,
    pub seqs: Range<Seq>,
    /// From the start of the first to the end of the last.
    pub place: Place,
}

impl Span {
    fn of(at: Position, Slot { step, place }: &Slot) -> Option<Self> {
        let seqs = step.next.saturating_sub(step.receipts.len() as u64)..step.next;
        (!seqs.is_empty()).then_some(Self { epoch: at.epoch, entries: 1, seqs, place: *place })
    }

    /// Takes in the flight after it, if that fits.
    fn join(&mut self, next: &Self) -> bool {
        let len = next.place.end().saturating_sub(self.place.offset);
        let follows = (next.epoch, next.seqs.start) == (self.epoch, self.seqs.end)
            && next.place.segment == self.place.segment
            && next.place.offset >= self.place.end();
        let fits = follows && self.entries < SPAN_ENTRIES && len <= SPAN_BYTES;
        if fits {
            (self.entries, self.seqs.end, self.place.len) = (self.entries + 1, next.seqs.end, len as u32);
        }
        fits
    }

    /// The numbers and the frame of each of its flights that is sound, given its bytes.
    ///
    /// Between them may lie entries that were replaced. Those are of other epochs, or came before what replaced them.
    pub fn pick(&self, mut bytes: Bytes) -> Vec<(Range<Seq>, Bytes)> {
        let (mut picked, mut is_at_frame) = (BTreeMap::new(), true);
        while !bytes.is_empty() {
            // Damage may have hit a length, so after it every place is tried where an entry of this epoch could start.
            let may_start =
                is_at_frame || bytes.get(FRAME_HEAD..).and_then(decode) == Some((0_u8, self.epoch));
            let frame = frame_len(&bytes)
                .filter(|&len| may_start && len <= bytes.len())
                .map(|len| bytes.slice(..len));
            let opened = frame.and_then(|frame| Some((open_frame::<Record>(&frame)?.0, frame)));
            is_at_frame = opened.is_some();
            bytes.advance(opened.as_ref().map_or(1, |(_, frame)| frame.len()));
            if let Some((Record::Entry(entry), frame)) = opened
                && let Some(seqs) = entry.seqs().filter(|seqs| self.seqs.contains(&seqs.start))
                && entry.at.epoch == self.epoch
            {
                picked.split_off(&seqs.start);
                // The span ends with its last flight, so one with those numbers that lies before has been replaced.
                if seqs.end < self.seqs.end || bytes.is_empty() {
                    picked.insert(seqs.start, (seqs, frame));
                }
            }
        }
        picked.into_values().collect()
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

    pub fn into_spans(self) -> impl Iterator<Item = Span> {
        self.spans.into_iter()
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
    use rankcast_topology::{NodeId, Sample, StreamId, Verified};
    use rankcast_wire::{Content, FlightHeader, GenerationInfo, Time};

    use super::*;
    use crate::entry::{Body, Entry, frame};

    fn flight(epoch: Epoch, seq: Seq, wall: u64) -> (Range<Seq>, Bytes) {
        let mesh = Sample::new().stream("s", &["r"]).mesh();
        let (content, hash) = (Content::Batch(Default::default()), Default::default());
        let header = FlightHeader {
            deployment: mesh.deployment,
            stream: StreamId(0),
            signer: NodeId(0),
            epoch,
            plan: Default::default(),
            code: mesh.code,
            accepted: Time(0),
            wall,
            first: seq,
            generations: vec![GenerationInfo { len: 0, hash, content }],
            lineage: None,
            version: None,
            counts: None,
        };
        let body = Body::Flight(Verified::sign(header, &Sample::key("s")).signed().clone());
        let (at, lineage) = (Position { epoch, index: seq }, Default::default());
        (seq..seq + 1, frame(&Record::Entry(Entry { at, after: 1, body, lineage, payloads: Bytes::new() })))
    }

    fn pick(stored: &[(Range<Seq>, Bytes)], damage: impl FnOnce(&mut [u8])) -> Vec<(Range<Seq>, Bytes)> {
        let mut bytes = Vec::from_iter(stored.iter().flat_map(|(_, frame)| frame.clone()));
        damage(&mut bytes);
        let place = Place { segment: 1, offset: 0, len: bytes.len() as u32 };
        Span { epoch: 1, entries: 3, seqs: 1..stored.last().unwrap().0.end, place }.pick(bytes.into())
    }

    #[test]
    fn a_span_yields_the_entry_that_replaced_another_and_neither_if_that_is_damaged() {
        let stored = [flight(1, 1, 0), flight(2, 2, 0), flight(1, 2, 0), flight(1, 2, 1)];
        assert_eq!(pick(&stored, |_| {}), [flight(1, 1, 0), flight(1, 2, 1)]);
        assert_eq!(pick(&stored, |bytes| *bytes.last_mut().unwrap() ^= 1), [flight(1, 1, 0)]);
    }

    #[test]
    fn damage_to_any_byte_of_a_flight_costs_that_flight_alone() {
        let stored = [1, 2, 3].map(|seq| flight(1, seq, 0));
        for at in 0..stored[1].1.len() {
            let picked = pick(&stored, |bytes| bytes[stored[0].1.len() + at] ^= 1);
            assert_eq!(picked, [stored[0].clone(), stored[2].clone()], "{at}");
        }
    }
}
