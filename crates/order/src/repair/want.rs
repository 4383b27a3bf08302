//! What both ends of a cursor count with.

use std::{ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_wire::{Outbox, Seq, Time};

use crate::message::Class;

/// A [hole](crate::message::Hole), on this node's clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Want {
    pub seqs: Range<Seq>,
    pub class: Class,
    /// When an answer ceases to be of use.
    pub until: Time,
}

impl Want {
    /// The same for other numbers.
    pub fn of(&self, seqs: Range<Seq>) -> Self {
        Self { seqs, ..*self }
    }

    /// What is left of it without these numbers.
    pub fn without<'a>(&'a self, seqs: &'a RangeSet<Seq>) -> impl Iterator<Item = Self> + 'a {
        seqs.gaps(&self.seqs).map(|gap| self.of(gap))
    }
}

/// How many numbers a run has.
pub(crate) fn count(seqs: &Range<Seq>) -> u64 {
    seqs.end.saturating_sub(seqs.start)
}

/// The numbers that two runs share, which may be none.
pub(crate) fn overlap(one: &Range<Seq>, other: &Range<Seq>) -> Range<Seq> {
    one.start.max(other.start)..one.end.min(other.end)
}

/// A sum that decays exponentially. At a steady rate it is what comes in one `span`, so a window of that size clocks itself.
#[derive(Clone, Copy, Default)]
pub(super) struct Meter {
    sum: f64,
    at: Time,
}

impl Meter {
    pub fn add(&mut self, amount: u64, span: Duration, now: Time) {
        (self.sum, self.at) = (self.decayed(span, now) + amount as f64, now);
    }

    pub fn read(&self, span: Duration, now: Time) -> u64 {
        self.decayed(span, now).round() as u64
    }

    fn decayed(&self, span: Duration, now: Time) -> f64 {
        self.sum * (-now.since(self.at).div_duration_f64(span)).exp()
    }
}

/// A choice of carriage stands for this long. It removes its own cause, and the other would bring that back.
pub(super) const CARRIAGE_LIFE: Duration = Duration::from_secs(20);

/// Whether a node has no time for messages. Once it has been short, it has none until its work is done.
#[derive(Default)]
pub(super) struct Busy {
    until: Time,
}

impl Busy {
    pub fn update(&mut self, has_work: bool, out: &Outbox) -> bool {
        if out.is_overloaded() || !out.lag.is_zero() || has_work && out.now < self.until {
            self.until = out.now + CARRIAGE_LIFE;
        }
        out.now < self.until
    }
}

/// Lets inputs share one pass over the holes, if those are many. A node then spends a bounded share of its time on such passes.
#[derive(Default)]
pub(crate) struct Debounce {
    rests_until: Time,
    is_pending: bool,
}

impl Debounce {
    /// A pass over so many holes takes no longer than an input does.
    pub const FEW: usize = 32;
    /// About ten times what a pass takes for each hole.
    const REST: Duration = Duration::from_micros(10);

    /// Whether a pass may be made now. If not, one is due at the deadline.
    pub fn admits(&mut self, now: Time) -> bool {
        self.is_pending = now < self.rests_until;
        !self.is_pending
    }

    pub fn passed(&mut self, holes: usize, now: Time) {
        self.rests_until = now + Self::REST * holes.saturating_sub(Self::FEW) as u32;
    }

    /// When a pass is next made, if one is `due` then for other reasons.
    pub fn deadline(&self, due: Option<Time>) -> Option<Time> {
        if self.is_pending { Some(self.rests_until) } else { due }
    }
}
