//! Asks the keepers about numbers that nothing accounts for. Delivery waits for the answer, so no question is given up.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rankcast_wire::{Counter, Outbox, Seq, Time};

use crate::{
    fetch::{ASK_LIFE, SWEEP},
    heads::{Denial, HEARTBEAT},
    receiver::denials::send_question,
    routes::Routes,
};

struct Asking {
    end: Seq,
    attempts: u8,
    /// When it was last sent, and the least pause after that.
    sent: Option<(Time, Duration)>,
    next_attempt: Time,
    /// When nobody needs the answer any longer.
    until: Time,
}

/// By their first numbers.
#[derive(Default)]
pub(in crate::receiver) struct Questions(BTreeMap<Seq, Asking>);

impl Questions {
    /// Somebody needs to know about these numbers. It must say so again while it does.
    pub fn want(&mut self, seqs: Range<Seq>, now: Time) {
        let asking = Asking { end: seqs.end, attempts: 0, sent: None, next_attempt: now, until: now };
        self.0.entry(seqs.start).or_insert(asking).until = now + ASK_LIFE;
    }

    /// Whether a denial answers one of the questions, which is then closed.
    pub fn close(&mut self, denial: &Denial) -> bool {
        let first = denial.question.first;
        self.0.extract_if(first..=first, |_, asking| asking.end == denial.question.end).count() > 0
    }

    /// A link has come up, and may be a way to the keepers.
    pub fn hasten(&mut self, now: Time) {
        for asking in self.0.values_mut() {
            (asking.attempts, asking.sent, asking.next_attempt) = (0, None, now);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.0.values().map(|asking| asking.next_attempt).min()
    }
}

impl super::Accounts {
    /// Sends the questions that are due. The pause after each doubles, up to a heartbeat's.
    pub fn ask(&mut self, routes: &Routes, out: &mut Outbox) {
        let now = out.now;
        self.questions.0.retain(|first, asking| now < asking.until && !self.marks.contains_key(first));
        for (&first, asking) in &mut self.questions.0 {
            // A link that has just come up counts as the longest way, until its first heartbeat. So this is worked out anew.
            let due = |(sent, pause): (Time, Duration)| sent + routes.two_round_trips().max(pause);
            if asking.sent.map_or(asking.next_attempt, due) <= now {
                send_question(first..asking.end, asking.attempts, routes, out);
                out.count(Counter::DenialsAsked, 1);
                asking.sent = Some((now, (SWEEP * (1 << asking.attempts.min(4))).min(HEARTBEAT)));
                // Relays choose their way by the attempt, so it goes on changing.
                asking.attempts = asking.attempts.checked_add(1).unwrap_or(4);
            }
            asking.next_attempt = asking.sent.map_or(asking.next_attempt, due);
        }
    }
}
