//! When batches came to a receiver.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::Bytes;
use rangemap::RangeMap;
use rankcast_topology::take_decoded;
use rankcast_wire::{Budget, Identity, Outbox, Seq, Time, encode};

use super::NOTHING;
use crate::message::{Answer, Ask, Digits, LEAST_ROOM, Mark, Question, doubtful};

/// Each batch has its own time, unless more than so many moments come in a second, and at once. Batches then share the
/// time of the last among them, which is up to 0.1 s late.
const MOMENTS: (f64, u64) = (10.0, 32);
/// A quarter of an hour of a busy stream, in 300 KB.
const KEPT: usize = 8192;
/// What the least room holds.
pub(crate) const MARKS_IN_AN_ANSWER: usize = LEAST_ROOM / 20;

/// A receiver's latest marks in one stream.
pub struct Marks {
    run: u32,
    marks: VecDeque<Mark>,
    /// Those of each mark's last batch.
    digits: VecDeque<Option<Digits>>,
    /// Those of the generations that have no mark yet, by their ends.
    new_digits: BTreeMap<Seq, Digits>,
    /// How many came before those.
    dropped: u64,
    /// The batches that have no mark yet, each with [`Mark::maybe_earlier`], and when the last came.
    unmarked: (RangeMap<Seq, bool>, u64),
    moments: Budget,
    /// What has been pushed since the last record.
    unrecorded: Vec<Arrival>,
}

/// Some batches, the wall clock, and [`Mark::maybe_earlier`].
type Arrival = (Range<Seq>, u64, bool);

impl Marks {
    /// None yet.
    pub fn new(me: &Identity) -> Self {
        let [a, b, c, d, ..] = me.seed("marks");
        let ((marks, dropped, unmarked), moments) = (Default::default(), Budget::new(MOMENTS.0, MOMENTS.1));
        Self {
            run: u32::from_le_bytes([a, b, c, d]),
            marks,
            digits: VecDeque::new(),
            new_digits: BTreeMap::new(),
            dropped,
            unmarked,
            moments,
            unrecorded: Vec::new(),
        }
    }

    /// Notes batches that the receiver has verified for the first time that it knows of, with the digits of the last.
    /// The log had reached `end_at_start` when this run began.
    pub fn push(&mut self, seqs: Range<Seq>, digits: Digits, end_at_start: Seq, out: &Outbox) {
        let (wall, maybe_earlier) = (out.wall, seqs.start < end_at_start);
        let joined =
            self.unrecorded.pop_if(|last| (last.0.end, last.1, last.2) == (seqs.start, wall, maybe_earlier));
        self.unrecorded.push((joined.map_or(seqs.start, |last| last.0.start)..seqs.end, wall, maybe_earlier));
        self.add((seqs.clone(), wall, maybe_earlier), out.now);
        self.new_digits.insert(seqs.end, digits);
    }

    /// What has been pushed since the last call, for the next start.
    pub fn take_record(&mut self) -> Option<Bytes> {
        self.unrecorded.first()?;
        Some(self.unrecorded.drain(..).flat_map(|entry| encode(&entry)).collect())
    }

    /// Takes earlier runs' records, end to end, before any push. A monitor keeps the first time that it hears for a batch.
    pub fn restore(&mut self, mut records: &[u8]) {
        // It stands in for the monotonic clock, so it rises even where the wall clock was set back.
        let mut elapsed = 0_u64;
        while let Some(((seqs, wall, maybe_earlier), rest)) = take_decoded::<Arrival>(records)
            && !seqs.is_empty()
        {
            elapsed =
                elapsed.saturating_add(wall.div_ceil(1000).abs_diff(self.unmarked.1).saturating_mul(1000));
            self.add((seqs, wall, maybe_earlier), Time(elapsed));
            records = rest;
        }
        self.mark();
        self.moments = Budget::new(MOMENTS.0, MOMENTS.1);
    }

    fn add(&mut self, (seqs, wall, maybe_earlier): Arrival, now: Time) {
        let wall_ms = wall.div_ceil(1000);
        if wall_ms != self.unmarked.1 && self.moments.take(now, 1) {
            self.mark();
        }
        self.unmarked.0.insert(seqs, maybe_earlier);
        self.unmarked.1 = wall_ms;
    }

    fn mark(&mut self) {
        let (unmarked, wall_ms) = (std::mem::take(&mut self.unmarked.0), self.unmarked.1);
        for (seqs, maybe_earlier) in unmarked {
            let is_full = self.marks.len() == KEPT;
            self.dropped += self.marks.drain(..usize::from(is_full)).count() as u64;
            self.digits.drain(..usize::from(is_full));
            self.digits.push_back(self.new_digits.get(&seqs.end).copied());
            self.marks.push_back(Mark { seqs, wall_ms, maybe_earlier });
        }
        self.new_digits.clear();
    }

    /// The answer, given the first number that the receiver lacks and the log still holds.
    pub fn answer(&mut self, ask: &Ask, first_missing: Seq) -> Answer {
        let Question::Marks { cursor: (run, count), below } = ask.question else { return NOTHING };
        self.mark();
        let told = if run == self.run {
            count.saturating_sub(self.dropped).min(self.marks.len() as u64) as usize
        } else {
            0
        };
        let ripe = self
            .marks
            .range(told..)
            .rposition(|mark| mark.seqs.end <= below)
            .map_or(told, |last| told + last + 1);
        let end = ripe.min(told + MARKS_IN_AN_ANSWER);
        Answer::Marks {
            marks: self.marks.range(told..end).cloned().collect(),
            digits: self.digits.range(told..end).copied().collect(),
            doubtful: doubtful(self.marks.range(told..end)),
            cursor: (self.run, self.dropped + end as u64),
            is_final: first_missing >= below && self.marks.range(end..).all(|mark| mark.seqs.start >= below),
        }
    }
}
