//! When a child states its cursor again. It does so at once if the parent would otherwise idle, waste its link or keep a
//! current reader waiting. Anything else waits for company.

use std::{ops::Range, time::Duration};

use rangemap::RangeMap;
use rankcast_topology::{Format, LinkId};
use rankcast_wire::{
    Outbox, Seq, Time, Topic, encode,
    flow::{HOLD, Priority, Room},
};

use crate::{
    fetch::{RENEWAL, life_until},
    message::{Class, Cursor, Hole, RepairMessage, Serial, TRACKS},
    repair::{
        keyed,
        parent::least_window,
        want::{Want, count, overlap},
    },
    routes::Routes,
};

/// So many coded answers in a row with no error show that plain ones are worth another try.
const TRUE_RUN: u32 = 64;

/// Holes, each with its class and the end of its life.
pub(crate) type Told = RangeMap<Seq, (Class, Time)>;

/// What a parent has been told, and what it has yet to be.
#[derive(Default)]
pub(super) struct Statement {
    /// The holes of the last, without what the parent has answered since.
    told: Told,
    at: Time,
    acks: [u32; TRACKS],
    /// Whether an answer has come since, and the bytes of those that came as frames.
    unacked: Option<u64>,
    /// Whether the next cannot wait.
    pub is_urgent: bool,
    /// When the next is due, unless more happens.
    pub due: Option<Time>,
    /// How many more answers the parent is asked to code.
    coded: u32,
    pub has_asked_for_coded: bool,
}

impl Statement {
    pub fn reset(&mut self) {
        *self = Self { coded: self.coded, ..Self::default() };
    }

    /// An answer of so many bytes has come.
    pub fn acknowledge(&mut self, serial: Serial, bytes: usize) {
        if let Some(ack) = self.acks.get_mut(usize::from(serial.track)) {
            *ack = serial.number;
            *self.unacked.get_or_insert(0) += if serial.is_framed() { bytes as u64 } else { 0 };
        }
    }

    /// The parent no longer has these holes.
    pub fn answered(&mut self, seqs: Range<Seq>) {
        if !seqs.is_empty() {
            self.told.remove(seqs);
        }
    }

    /// The runs of `seqs` that the parent has been told of, and has neither answered nor refused.
    pub fn told(&self, seqs: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        let runs = self.told.overlapping(seqs.clone()).map(move |(told, _)| overlap(told, &seqs));
        runs.filter(|run| !run.is_empty())
    }

    /// Whether the parent pushes this batch, or already has.
    pub fn stands_ahead_of(&self, seq: Seq) -> bool {
        self.told.get(&seq).is_some_and(|&(class, _)| class == Class::Ahead)
    }

    pub fn is_coded(&self) -> bool {
        self.coded > 0
    }

    /// An answer was as an honest node sends it, or was not.
    pub fn checked(&mut self, clean: bool) {
        self.coded = if clean { self.coded.saturating_sub(1) } else { TRUE_RUN };
    }

    /// Whether it has nothing to say while nothing is wanted.
    pub fn is_idle(&self) -> bool {
        self.told.is_empty() && self.due.is_none() && !self.is_urgent
    }

    /// A parent that has left an ask unanswered for `wait` is told again, in case either was lost. Each time waits twice as long.
    pub fn repeat(&mut self, wait: Duration, now: Time) {
        self.is_urgent |= now >= self.at + wait / 2;
    }

    /// States these holes, if that is due.
    pub fn state(&mut self, link: LinkId, holes: Vec<Want>, busy: bool, routes: &Routes, out: &mut Outbox) {
        let now = out.now;
        let (mut listed, mut told, mut changed, mut renewed) = (0, 0, false, false);
        for hole in &holes {
            let (mut same, mut kept) = (0, 0);
            for (seqs, &(class, until)) in self.told.overlapping(&hole.seqs) {
                let shared = count(&overlap(seqs, &hole.seqs));
                (same, kept) = (same + if class == hole.class { shared } else { 0 }, kept + shared);
                renewed |= hole.until >= until + RENEWAL / 2;
            }
            self.is_urgent |= same < count(&hole.seqs) && hole.class == Class::Current;
            changed |= same < count(&hole.seqs);
            (listed, told) = (listed + count(&hole.seqs), told + kept);
        }
        let withdrawn = self.told.iter().map(|(seqs, _)| count(seqs)).sum::<u64>() > told;
        let reminds = renewed || self.is_urgent && !changed;
        self.is_urgent |=
            renewed || withdrawn || 4 * told < 3 * listed || self.unacked >= Some(least_window(routes) / 2);
        // The last messages need no acknowledgement until something else is wanted.
        changed |= self.unacked.is_some_and(|framed| framed > 0 || listed > 0);
        self.due = if self.is_urgent { Some(now) } else { changed.then(|| self.at + HOLD) };
        if self.due.is_none_or(|due| now < due) {
            return;
        }
        if let Room::At(at) = out.room(link, Priority::Control) {
            return self.due = Some(at);
        }
        let hole = |want: &Want| Hole {
            seqs: want.seqs.clone(),
            class: want.class,
            life_ms: life_until(want.until, now).as_millis() as u16,
        };
        let (coded, extracts) = (self.is_coded(), routes.mesh.addressed_only(routes.node).is_some());
        let cursor =
            Cursor { holes: holes.iter().map(hole).collect(), acks: self.acks, coded, busy, extracts };
        let mut told =
            RangeMap::from_iter(holes.into_iter().map(|hole| (hole.seqs, (hole.class, hole.until))));
        if routes.mesh.format >= Format::Seven {
            out.send_at(Priority::Control, link, Topic::Repair, encode(&RepairMessage::Cursor(cursor)));
        } else {
            keyed::state(link, &cursor, &self.told, &mut told, (reminds, routes.is_heavy()), out);
        }
        *self = Self {
            told,
            at: now,
            acks: self.acks,
            coded: self.coded,
            has_asked_for_coded: self.is_coded(),
            ..Self::default()
        };
    }
}
