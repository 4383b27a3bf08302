//! When batches are due, after the retention time, and when they expire, after `keep_s`. Time is kept on the log's clock, which each writer runs on from where the
//! keepers last heard it. It stands still between writers and while most keepers are out of reach, and so
//! never gains on real time.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use rangemap::RangeSet;
use rankcast_wire::{MAX_RUNS, Seq, Time, earliest};

use crate::{
    group::{BEAT, Group, SILENCE},
    message::{Ages, MAX_STAMPS},
};

/// A writer rounds the times of its own acknowledgements up to this.
const GRAIN: Duration = Duration::from_millis(100);
/// It hands them on rounded up to the retention time over this, so that they fit in every mark.
const HANDED_GRAINS: u32 = 16;
/// The same two for batches that are due, as parts of `keep_s`.
const KEPT_GRAINS: u32 = 1024;
const HANDED_KEPT_GRAINS: u32 = 8;
/// How long a batch is owed after an acknowledgement. That is six sevenths of the shortest retention time.
const OWED: Duration = Duration::from_secs(30);

/// By each time, everything below its number had been acknowledged.
#[derive(Default)]
struct Stamps(VecDeque<(Time, Seq)>);

impl Stamps {
    fn add(&mut self, at: Time, grain: Duration, next: Seq) {
        let by = Time(at.0.checked_next_multiple_of(grain.as_micros().max(1) as u64).unwrap_or(u64::MAX));
        if self.0.back().is_none_or(|&(_, known)| known < next) {
            let by = self.0.pop_back_if(|(time, _)| *time >= by).map_or(by, |(time, _)| time);
            self.0.push_back((by, next));
        }
    }

    /// Takes out those up to a time.
    fn take_until(&mut self, until: Option<Time>) -> impl Iterator<Item = (Time, Seq)> {
        self.0.drain(..self.0.iter().take_while(|&&(time, _)| Some(time) <= until).count())
    }

    /// Of those up to a time, keeps only the last in each grain.
    fn thin_until(&mut self, until: Option<Time>, grain: Duration) {
        let grain_of = |time: Time| time.0 / grain.as_micros().max(1) as u64;
        let old = Vec::from_iter(self.take_until(until));
        let last_ones = old.chunk_by(|a, b| grain_of(a.0) == grain_of(b.0)).filter_map(<[_]>::last);
        last_ones.rev().for_each(|&stamp| self.0.push_front(stamp));
    }
}

/// The two marks, and what will move them.
#[derive(Default)]
pub struct Expiry {
    oldest: Seq,
    due: Seq,
    /// Where `due` would be, but for `holds`.
    aged: Seq,
    /// Where `oldest` would be, but for `due`.
    kept_out: Seq,
    /// Until each time, nothing is due from its number on.
    holds: BTreeMap<Time, Seq>,
    /// What the log's clock showed, and when.
    set: (Time, Time),
    /// When it stops, unless the epoch has opened. Until then no retry can be answered.
    stops: Option<Time>,
    /// When it stops, unless a majority of the keepers is heard again. Without one, a batch may be out of reach.
    lapses: Option<Time>,
    /// Of the batches within the retention time, and of the older ones.
    own: Stamps,
    kept: Stamps,
    /// Of both, for later writers.
    handed: Stamps,
    /// See [`crate::message::Holdings::lost`].
    lost: RangeSet<Seq>,
}

impl Expiry {
    /// Everything below this number has expired.
    pub fn oldest(&self) -> Seq {
        self.oldest.max(1)
    }

    /// The retention time has passed for everything below this number.
    pub fn due(&self) -> Seq {
        self.due.max(self.oldest())
    }

    pub fn note_lost(&mut self, lost: Vec<Range<Seq>>) {
        self.lost.extend(lost.into_iter().filter(|run| !run.is_empty()).take(MAX_RUNS));
        self.lost.remove(0..self.oldest());
    }

    pub fn lost(&self) -> Vec<Range<Seq>> {
        self.lost.iter().filter(|run| run.end > self.oldest).cloned().collect()
    }

    /// `oldest` and `due`.
    pub fn marks(&self) -> (Seq, Seq) {
        (self.oldest(), self.due())
    }

    fn clock(&self, now: Time) -> Time {
        self.set.0 + earliest([self.stops, self.lapses]).map_or(now, |stops| stops.min(now)).since(self.set.1)
    }

    /// Notes that a majority of the keepers has been heard since `at`.
    pub fn heard(&mut self, at: Time, now: Time) {
        (self.set, self.lapses) = ((self.clock(now), now), Some(at + SILENCE));
    }

    /// Forgets a mark that has run on while another was the writer, and held batches for retries.
    pub fn forget_mark(&mut self) {
        (self.oldest, self.due, self.aged, self.kept_out) = (0, 0, 0, 0);
    }

    /// Takes an earlier writer's mark.
    pub fn inherit(&mut self, oldest: Seq) {
        self.oldest = self.oldest.max(oldest);
    }

    /// Goes on from an earlier writer's ages, in a log that ends before `next`.
    pub fn resume(&mut self, ages: Ages, next: Seq, now: Time) {
        let stamps: VecDeque<_> = ages.stamps.into_iter().map(|(by, seq)| (by, seq.min(next))).collect();
        (self.own, self.kept, self.handed) = (Stamps(stamps.clone()), Stamps::default(), Stamps(stamps));
        (self.set, self.stops, self.holds) = ((ages.clock, now), Some(now + BEAT), BTreeMap::new());
    }

    /// What a later writer may go on from.
    pub fn ages(&self, now: Time) -> Ages {
        Ages { clock: self.clock(now), stamps: self.handed.0.iter().copied().collect() }
    }

    /// Notes that everything below `next` is acknowledged.
    pub fn acknowledge(&mut self, next: Seq, retention: Duration, now: Time) {
        let clock = self.clock(now);
        (self.set, self.stops) = ((clock, now), None);
        if next > self.due() {
            self.own.add(clock, GRAIN, next);
            // The last answers may die with this process, and their publishers need time to ask again.
            self.handed.add(clock + SILENCE, retention / HANDED_GRAINS, next);
            self.handed.0.drain(..self.handed.0.len().saturating_sub(MAX_STAMPS));
        }
    }

    /// Notes that a batch is acknowledged again, maybe with no number. Its publisher may have seen no other answer.
    /// Once its own time is up it is held no further, so repeats cannot put expiry off for ever.
    pub fn repeat(&mut self, seq: Option<Seq>, retention: Duration, now: Time) {
        let (first, owed) = (self.aged.max(self.due()), OWED.min(retention * 6 / 7));
        let until = self.clock(now) + owed;
        if seq.is_none_or(|seq| seq >= first) {
            self.hold(seq.unwrap_or(first), until);
        }
        if let Some(seq) = seq.filter(|&seq| seq >= first) {
            self.hand_on_hold(seq, until, retention);
        }
    }

    fn hold(&mut self, seq: Seq, until: Time) {
        let held = self.holds.entry(Time(until.0.next_multiple_of(GRAIN.as_micros() as u64))).or_insert(seq);
        *held = seq.min(*held);
    }

    /// Has later writers keep `seq`, and all after it, until then.
    fn hand_on_hold(&mut self, seq: Seq, until: Time, retention: Duration) {
        let earliest = Time(until.0.saturating_sub(retention.as_micros() as u64));
        self.handed.0.iter_mut().filter(|(_, next)| *next > seq).for_each(|(at, _)| *at = earliest.max(*at));
    }

    /// Moves the marks.
    pub fn advance(&mut self, group: &Group, now: Time) {
        let (clock, retention, keep) = (self.clock(now), group.mesh.retention, group.mesh.keep(group.id));
        let ago = |span: Duration| clock.0.checked_sub(span.as_micros() as u64).map(Time);
        for (time, next) in self.own.take_until(ago(retention)) {
            self.aged = self.aged.max(next);
            self.kept.add(time, GRAIN.max(keep / KEPT_GRAINS), next);
        }
        self.kept_out = self.kept.take_until(ago(keep)).fold(self.kept_out, |out, (_, next)| out.max(next));
        self.holds.retain(|&until, _| until > clock);
        self.due = self.due.max(self.holds.values().copied().fold(self.aged, Seq::min));
        self.inherit(if keep > retention { self.due.min(self.kept_out) } else { self.due });
        if keep > retention {
            self.handed.thin_until(ago(retention), keep / HANDED_KEPT_GRAINS);
        }
        self.handed.0.retain(|&(_, next)| next > self.oldest);
    }
}
