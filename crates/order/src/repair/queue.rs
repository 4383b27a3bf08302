//! Answers that wait for a link of declared capacity.
//!
//! A request does not say how large its answer will be, so a window that suits small batches can draw minutes of large
//! ones. What a link has been given cannot be called back. So it is given little, and the rest waits here.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use rangemap::RangeSet;
use rankcast_wire::{Generation, Seq, Time};

use crate::{
    fetch::Asked,
    store::{Stored, weight},
};

/// What a link is given ahead, which keeps it busy across any late timer.
const AHEAD: Duration = Duration::from_secs(1);
/// It is given more in steps of this long, which keeps flights together.
const STEP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Queue {
    waiting: VecDeque<Generation>,
    bytes: usize,
    /// When the link can have sent all that it has been given.
    busy_until: Time,
}

impl Queue {
    /// Adds an answer, unless `most` bytes wait. Its neighbour then learns that it was lost, as from a full link.
    pub fn push(&mut self, batch: Generation, most: usize) {
        if self.bytes < most {
            self.bytes += weight(batch.bytes());
            self.waiting.push_back(batch);
        }
    }

    /// The answers whose turn has come, on a link that carries `rate` bytes a second.
    pub fn take_due(&mut self, rate: u64, now: Time) -> Vec<Generation> {
        let mut due = Vec::new();
        while let Some(batch) = self.waiting.pop_front_if(|_| self.busy_until <= now + AHEAD + STEP) {
            let sending = batch.payload().len() as u64 * 1_000_000 / rate.max(1);
            self.busy_until = self.busy_until.max(now) + Duration::from_micros(sending);
            self.bytes -= weight(batch.bytes());
            due.push(batch);
        }
        due
    }

    /// Takes out the `reminders` whose answers wait here, and drops the answers that they cancel.
    pub fn remind(&mut self, reminders: &mut Vec<Asked<Seq>>, now: Time) {
        let waiting = RangeSet::from_iter(self.waiting.iter().map(Generation::seqs));
        let own = reminders.extract_if(.., |asked| waiting.contains(&asked.key));
        let cancelled = BTreeSet::from_iter(own.filter(|asked| asked.until <= now).map(|asked| asked.key));
        self.drop_if(|seqs| cancelled.range(seqs).next().is_some());
    }

    fn drop_if(&mut self, is_unwanted: impl Fn(Range<Seq>) -> bool) {
        self.waiting.retain(|batch| !is_unwanted(batch.seqs()));
        self.bytes = self.waiting.iter().map(|batch| weight(batch.bytes())).sum();
    }

    /// Drops what the log no longer has `held`, once batches that the neighbour has yet to ask for are within `margin` of
    /// expiry too. Until then an expired answer costs nothing, and may be the last copy.
    pub fn make_way(&mut self, held: &Range<Seq>, margin: u64) {
        let is_urgent = |last: &Generation| last.seqs().end < held.end.min(held.start + margin);
        if self.waiting.back().is_some_and(is_urgent) {
            self.drop_if(|seqs| seqs.end <= held.start);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then(|| Time(self.busy_until.0.saturating_sub(AHEAD.as_micros() as u64)))
    }
}
