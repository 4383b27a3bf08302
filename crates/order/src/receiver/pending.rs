//! A subscription whose start is not known yet, and whether a position lay beyond the head when it was given.

use rankcast_wire::{
    History, Seq, Time,
    api::{Start, Ticket},
};

use super::{clock::Clock, cursor::Cursor, horizon::Horizon};
use crate::{
    Head, Reading,
    fetch::{ASK_LIFE, Owner},
    heads::{LEAST_STOP, Milestone, asked_about},
};

pub(super) struct Pending {
    pub ticket: Ticket,
    pub owner: Owner,
    pub from: Start,
    pub credit: u32,
    /// The first nonce that was drawn after it was made.
    pub nonce: u64,
    /// Whether it lies beyond a keeper's fresh head. The ties that are sought each second bring the writer's.
    pub awaits_writer: bool,
    made: Time,
    /// When the first heartbeat came since. Before that it may have been cut off, and no fresh head was due.
    pub first_beat: Option<Time>,
    /// Whether a fresh head has come since, and the log had reached its position by then.
    answered: bool,
    /// Whether that head, or another, has also told all that its signer can about the position.
    pub settled: bool,
    /// When the writer last answered about another position. It waits for its turn for as long as that goes on.
    passed_over: Option<Time>,
    /// When the log was found to have reached its position, and when the source took the batch before.
    pub reached: Option<Time>,
    pub previous: Option<Reading>,
    /// The latest time at which the log is known not to have reached it.
    short_until: Option<Reading>,
}

impl Pending {
    pub fn new(ticket: Ticket, owner: Owner, from: Start, credit: u32, nonce: u64, made: Time) -> Self {
        let (awaits_writer, answered, settled, passed_over, reached, previous, short_until, first_beat) =
            Default::default();
        Self {
            ticket,
            owner,
            from,
            credit,
            nonce,
            awaits_writer,
            made,
            first_beat,
            answered,
            settled,
            passed_over,
            reached,
            previous,
            short_until,
        }
    }

    pub fn cursor(&self, position: (Seq, History)) -> Cursor {
        Cursor::new(self.ticket, self.owner, position, self.credit)
    }

    pub fn seq(&self) -> Option<Seq> {
        match self.from {
            Start::At(seq) | Start::After { next: seq, .. } => Some(seq),
            Start::Now | Start::Oldest => None,
        }
    }

    /// The history that it came with.
    pub fn history(&self) -> History {
        if let Start::After { history, .. } = self.from { history } else { 0 }
    }

    /// Its position, until the writer has said when the log reached that. A history needs no such word.
    pub fn question(&self) -> Option<Seq> {
        self.seq().filter(|_| self.history() == 0 && !self.settled)
    }

    /// Takes a fresh head for a later nonce, once the log has reached its position.
    pub fn answer(&mut self, head: &Head, clock: &Clock, now: Time) {
        self.answered |= head.clock.is_some() || !self.awaits_writer;
        let (Some(seq), Some(reading)) = (self.seq(), head.clock) else {
            return self.settled |= self.answered;
        };
        let short_of = |position| {
            let time = Milestone::of(head).filter(|it| it.next < position).map(|it| it.until).max()?;
            Some(Reading { time, ..reading })
        };
        self.short_until = short_of(seq).max(self.short_until);
        // The log reached it no later than any higher position.
        let asked =
            head.nonces.iter().filter_map(|nonce| asked_about(nonce, seq)).filter(|&it| it >= seq).min();
        let is_told = |latest| latest == short_of(seq) || !self.precedes(latest, clock, now);
        let settled = self.question().is_none() || asked.map(short_of).is_some_and(is_told);
        if !self.settled {
            (self.settled, self.passed_over) = (settled, (!settled).then_some(now));
        }
    }

    /// Whether it was provably made before a reading. A stop of the local clock that is too short to find must not get a
    /// good position refused.
    fn precedes(&self, reading: Option<Reading>, clock: &Clock, now: Time) -> bool {
        reading.and_then(|it| clock.age(it, now)).is_some_and(|age| self.made + LEAST_STOP + age < now)
    }

    /// Whether the log, which has reached its position `seq`, did so only after it was made. Its reader then cannot have
    /// had the batch before. None while that may yet be learnt.
    pub fn was_ahead(&self, seq: Seq, horizon: &Horizon, clock: &Clock, now: Time) -> Option<bool> {
        let reached = self.reached.unwrap_or(now);
        // The log's history will refuse a wrong one that came with its own.
        let is_vouched = self.history() != 0 && !self.awaits_writer;
        if reached <= self.made + LEAST_STOP || is_vouched || seq == 1 || horizon.gap(seq - 1).is_some() {
            return Some(false);
        }
        if self.answered && [self.previous, self.short_until].iter().any(|&it| self.precedes(it, clock, now))
        {
            return Some(true);
        }
        let is_judged = self.previous.is_some_and(|it| {
            clock.age(it, now).is_some() || !clock.may_tie(it.epoch) || now >= clock.silent_from()
        });
        (self.settled && is_judged || now >= self.passed_over.unwrap_or(reached) + ASK_LIFE).then_some(false)
    }
}
