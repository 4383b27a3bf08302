//! Asks the keepers which expired batches were for others, before a subscription gets a gap for them.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use rankcast_wire::{Branch, History, Outbox, Seq, Time, Topic, branch};

use crate::{
    heads::{Denial, HEARTBEAT, Question},
    message::HeadMessage,
    routes::Routes,
};

/// Where a round trip is under 0.4 s, they take less than the time for which keepers go on serving what has expired. On a longer
/// way, a withheld denial can widen the gap by the batches that expire meanwhile.
const ATTEMPTS: u8 = 4;
/// One for each subscription.
const MOST_HELD: usize = 256;

/// A question that has not been answered.
struct Asking {
    end: Seq,
    attempts: u8,
    /// When it was last sent.
    sent: Option<Time>,
    next_attempt: Time,
}

#[derive(Default)]
pub(super) struct Denials {
    /// Whether a head has said that the keepers know of batches which were not for everyone.
    pub are_offered: bool,
    /// The latest first.
    held: VecDeque<Denial>,
    /// By their first numbers.
    asking: BTreeMap<Seq, Asking>,
    /// A question has gone unanswered, so gaps wait for none until then. Expiry would overtake a reader that always waited.
    unanswered_until: Time,
}

impl Denials {
    /// Whether a position may pass over others' expired batches. If its history is of a log that was put back, the numbers
    /// before it may since have gone to batches of its own. One with no history has been told that nothing vouches for those.
    pub fn let_pass(&self, next: Seq, history: History) -> bool {
        !self.are_offered || history == 0 || next == 1 || self.branch_before(next) == Some(branch(history))
    }

    /// The branch of the log's history up to `next`, by the latest denial that names it.
    pub fn branch_before(&self, next: Seq) -> Option<Branch> {
        self.held.iter().find_map(|it| match next.cmp(&it.question.first) {
            Ordering::Less => None,
            Ordering::Equal => it.follows,
            Ordering::Greater => it.reaches_branch.filter(|_| next <= it.end),
        })
    }

    /// Where the denials that speak of `seq` end, if that is short of what they were asked.
    pub fn cut_short_after(&self, seq: Seq) -> Option<Seq> {
        let furthest = self.held.iter().filter(|it| it.question.first <= seq).max_by_key(|it| it.end)?;
        Some(furthest.end).filter(|&end| seq < end && end < furthest.question.end)
    }

    /// Whether a gap for these expired batches must wait for a denial, which [`Self::ask`] then asks for. Only one that
    /// begins where they do is of use, unless the position `may_pass`.
    pub fn awaits(&mut self, seqs: &Range<Seq>, may_pass: bool, now: Time) -> bool {
        let answers = |it: &Denial| {
            it.question.first == seqs.start || may_pass && (it.question.first..it.end).contains(&seqs.start)
        };
        let is_answered = self.held.iter().any(answers);
        let awaits = self.are_offered && !is_answered && now >= self.unanswered_until;
        if awaits {
            self.asking.entry(seqs.start).or_insert(Asking {
                end: seqs.end,
                attempts: 0,
                sent: None,
                next_attempt: now,
            });
        }
        awaits
    }

    /// Sends the questions that are due on every uplink. Returns whether it has given them up instead.
    pub fn ask(&mut self, routes: &Routes, out: &mut Outbox) -> bool {
        let now = out.now;
        for (&first, asking) in &mut self.asking {
            // With no uplink the way counts as the longest. So the pause is worked out anew, and ends soon after a cut does.
            let pause = routes.two_round_trips().max(HEARTBEAT / 2);
            asking.next_attempt = asking.sent.map_or(now, |sent| sent + pause);
            if now < asking.next_attempt {
                continue;
            }
            if asking.attempts == ATTEMPTS || routes.mesh.badge(routes.node).is_none() {
                self.unanswered_until = now + routes.mesh.retention / 2;
                self.asking.clear();
                return true;
            }
            send_question(first..asking.end, asking.attempts, routes, out);
            asking.attempts += 1;
            (asking.sent, asking.next_attempt) = (Some(now), now + pause);
        }
        false
    }

    /// Takes a denial for this receiver that has been verified, and returns whether it was asked for.
    pub fn take(&mut self, denial: &Denial) -> bool {
        let Question { first, end, .. } = denial.question;
        let is_asked = self.asking.get(&first).is_some_and(|it| it.end == end);
        if is_asked {
            self.asking.remove(&first);
            self.held.truncate(MOST_HELD - 1);
            self.held.push_front(denial.clone());
        }
        is_asked
    }

    /// The runs that were for others.
    pub fn runs(&self) -> impl Iterator<Item = &Range<Seq>> {
        self.held.iter().flat_map(|denial| &denial.runs)
    }

    /// Forgets what it has been told.
    pub fn forget(&mut self) {
        self.held.clear();
    }

    pub fn deadline(&self) -> Option<Time> {
        self.asking.values().map(|asking| asking.next_attempt).min()
    }
}

/// Asks on every uplink which of some numbers were not for this receiver.
pub(super) fn send_question(seqs: Range<Seq>, attempt: u8, routes: &Routes, out: &mut Outbox) {
    let Some(badge) = routes.mesh.badge(routes.node) else { return };
    let message =
        HeadMessage::Question { question: Question { badge, first: seqs.start, end: seqs.end }, attempt };
    routes.routes().iter().for_each(|way| out.send(way.link, Topic::Head, &message));
}
