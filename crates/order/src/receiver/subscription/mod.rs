//! One subscription: it hands its client what follows its [`Position`].

mod liveness;
mod position;
mod prefetch;
mod timely;

use std::ops::Range;

use bytes::Bytes;
use liveness::Liveness;
use position::Position;
use prefetch::Prefetch;
use rankcast_topology::{NodeId, Topology};
use rankcast_wire::{
    Batch, History, Outbox, Seq, Ties, Time,
    api::{Answer, Delivery, GapCause, Reply, StreamState, Ticket},
    earliest, encode,
};
use timely::Floor;

use super::{
    accounts::Passage, cancelled::Cancelled, clock::Clock, horizon::Horizon, membership::Verdict,
    opener::Opener, others::Others,
};
use crate::{fetch::Owner, repair::Fetcher, store::Store};

/// A subscription whose start is known.
pub(super) struct Subscription {
    pub ticket: Ticket,
    /// Whose share of the links its holes take.
    pub owner: Owner,
    pub credit: u32,
    /// Whether it skips batches that have outlived the retention time.
    pub timely: bool,
    pub position: Position,
    pub liveness: Liveness,
    pub prefetch: Prefetch,
    pub floor: Floor,
    /// What its client was last told of operators' orders to expire batches.
    cancelled: Cancelled,
    /// When it last had a batch to date.
    pub dated: Option<Time>,
    held_until: Option<Time>,
    /// Since when its batches have had no tie.
    ageless: Option<Time>,
    /// What the client was last told, to work out the ages of batches that wait for its reader.
    ties: Ties,
}

impl Subscription {
    pub fn new(ticket: Ticket, owner: Owner, (next, history): (Seq, History), credit: u32) -> Self {
        Self {
            ticket,
            owner,
            credit,
            timely: false,
            position: Position::new(next, history),
            liveness: Liveness::new(ticket),
            prefetch: Prefetch::new(next),
            floor: Floor::default(),
            cancelled: Cancelled::default(),
            dated: None,
            held_until: None,
            ageless: None,
            ties: Ties::default(),
        }
    }

    pub fn begin(&mut self, out: &mut Outbox) {
        self.send_with_history(Delivery::Begin(self.position.next), out);
    }

    /// Begins at a position that its client gave.
    pub fn resume(&mut self, out: &mut Outbox) {
        self.position.is_resumed = true;
        self.position.unvouched = self.position.history == 0 && self.position.next > 1;
        self.begin(out);
    }

    /// Delivers what it can of what is for `me`, and returns the gaps that it met.
    pub fn advance(
        &mut self,
        (me, topology, opener, others): (NodeId, &Topology, &mut Opener, &mut Others),
        store: &Store,
        fetcher: &Fetcher,
        horizon: &Horizon,
        clock: &Clock,
        out: &mut Outbox,
    ) -> Vec<(Range<Seq>, GapCause)> {
        self.liveness.look(clock, self.position.next, horizon.next, out);
        self.prefetch.note_sated(self.credit, out.now);
        let ties = clock.ties_for(|| {
            let mut lacking = store.gaps(self.position.next..horizon.next).flat_map(|gap| horizon.used(gap));
            lacking.any(|seqs| others.may_be_sent(seqs))
        });
        if self.ties != *ties {
            self.ties = ties.into_owned();
            out.reply(Reply { ticket: self.ticket, answer: Answer::Ties(self.ties.clone()) });
        }
        let mut gaps = Vec::<(Range<Seq>, _)>::new();
        self.held_until = None;
        let floor = self.floor.seq.max(self.cancelled.before());
        // A gap takes no credit, but waits for some, or a stalled client would get one at each heartbeat.
        while self.credit > 0 && self.held_until.is_none() && !self.position.forked {
            if std::mem::take(&mut self.position.unvouched) {
                self.position.history = horizon.history_at(self.position.next);
                let (seqs, cause) = (self.position.next..self.position.next, GapCause::Unvouched);
                self.send_with_history(Delivery::Gap { seqs, cause, notice: Bytes::new() }, out);
            } else if let Some(batch) = store
                .get(self.position.next)
                .filter(|_| self.position.next >= floor)
                .and_then(|it| it.batch(self.position.next))
            {
                self.position.compare(batch.follows());
                let verdict =
                    others.membership.judge(&batch, me, topology, out.now < clock.silent_from(), out.now);
                if self.position.forked || verdict == Verdict::Pending {
                    break;
                } else if verdict == Verdict::Ambiguous {
                    self.tell_passed(out);
                    let (seqs, cause) = (self.position.next..self.position.next + 1, GapCause::Ambiguous);
                    let run = gaps.pop_if(|(last, why)| (last.end, *why) == (seqs.start, cause));
                    gaps.push((run.map_or(seqs.start, |(run, _)| run.start)..seqs.end, cause));
                    self.position.note_skipped(seqs.clone());
                    self.step_past(batch.history(), out.now);
                    self.send_with_history(Delivery::Gap { seqs, cause, notice: Bytes::new() }, out);
                } else if verdict == Verdict::Mine {
                    self.tell_passed(out);
                    let Some(batch) = opener.open(batch) else { break };
                    self.deliver(batch, out);
                } else {
                    self.position.passed.get_or_insert(self.position.next);
                    self.step_past(batch.history(), out.now);
                }
            } else if self.pass_unsent(others, store, horizon, out.now) {
                continue;
            } else if let Some((end, cause, head)) = horizon.gap(self.position.next, self.timely) {
                // What is on its way is worth waiting for, even though it has expired.
                let from = floor.clamp(self.position.next, end);
                let awaited = fetcher.first_wanted(from..end).filter(|_| cause == GapCause::Expired);
                let mut seqs =
                    self.position.next..store.first_from(from).into_iter().chain(awaited).fold(end, Seq::min);
                if seqs.is_empty() {
                    break;
                } else if cause == GapCause::Expired {
                    let may_pass = others.let_pass(seqs.start, self.position.history);
                    // An `addressed_only` receiver may hold thousands of its own beyond these, and asks about all at once.
                    let asked = seqs.start..if others.accounts.is_some() { end } else { seqs.end };
                    let passed = others.end_of_run(seqs.start).filter(|_| may_pass);
                    if let Some(next) = passed.map(|next| next.min(seqs.end)) {
                        self.position.passed.get_or_insert(seqs.start);
                        let at_end = head.history.filter(|_| next == head.extent.next);
                        self.move_to(next, at_end.unwrap_or_else(|| others.history_at(next)), out.now);
                        continue;
                    } else if others.denials.awaits(&asked, may_pass, out.now) {
                        break;
                    }
                    seqs.end =
                        others.end_of_gap(seqs.start).filter(|_| may_pass).unwrap_or(end).min(seqs.end);
                }
                self.tell_passed(out);
                let history = match cause {
                    // The restarted log goes on from this very position, so its next batch must follow the last one taken.
                    GapCause::LogRestarted if seqs.end == end && self.position.history != 0 => {
                        self.position.history
                    }
                    _ if seqs.end == head.extent.next => head.history.unwrap_or_default(),
                    _ => 0,
                };
                self.move_to(seqs.end, history, out.now);
                self.send_with_history(
                    Delivery::Gap { seqs: seqs.clone(), cause, notice: encode(head.signed()) },
                    out,
                );
                self.position.note_skipped(seqs.clone());
                gaps.push((seqs, cause));
            } else {
                break;
            }
        }
        // A client that saved a position with no history would resume as unvouched. The next batch or head will give one.
        if self.position.history != 0 {
            self.tell_passed(out);
        }
        self.prefetch.note_credit(self.credit, out.now);
        self.liveness.report(self.position.next, horizon.next, out);
        self.prefetch.replays &= self.liveness.state != Some(StreamState::Live);
        gaps
    }

    /// Goes past batches that an `addressed_only` receiver is not sent. Returns whether it has moved, or is found to have forked.
    fn pass_unsent(&mut self, others: &mut Others, store: &Store, horizon: &Horizon, now: Time) -> bool {
        let (Some(accounts), next) = (&mut others.accounts, self.position.next) else { return false };
        // The accounts may have forgotten what the next own batch follows. If it is held, it will not come again to show them.
        let unknown = accounts.end_of_others(next).filter(|&end| accounts.history_at(end).is_none());
        if let Some(batch) = unknown.and_then(|end| store.get(end)?.batch(end)) {
            accounts.history(batch.seq(), batch.follows());
        }
        // A restart of the log gives its own notice.
        let voids = horizon.voids().iter().filter(|void| void.end > next).map(|void| void.start);
        let limit = voids.fold(Seq::MAX, Seq::min);
        let (end, history) = match accounts.pass((next, self.position.history), limit) {
            Passage::To(end, history) => (end, history),
            Passage::Forked => {
                self.position.forked = true;
                return true;
            }
            Passage::Barred => {
                // A batch that the log has lost will never show the history before it.
                let end = accounts.end_of_others(next).map(|end| end.min(limit));
                let Some(end) = end.filter(|&end| end > next && horizon.is_void(end)) else { return false };
                (end, others.history_at(end))
            }
        };
        self.position.passed.get_or_insert(next);
        self.move_to(end, history, now);
        true
    }

    /// Takes no batch that is cancelled, and has its client hand none on.
    pub fn cancel(&mut self, cancelled: &Cancelled, out: &mut Outbox) {
        if self.cancelled != *cancelled {
            self.cancelled = cancelled.clone();
            out.reply(Reply { ticket: self.ticket, answer: cancelled.answer() });
        }
    }

    fn deliver(&mut self, batch: Batch, out: &mut Outbox) {
        let dated = self.ties.date(&batch, &mut self.ageless, out.now);
        (self.held_until, self.dated) = (dated.err(), Some(out.now));
        if let Ok(age) = dated {
            let history = batch.history();
            self.send(Delivery::Batch { stale: batch.is_stale(age), batch, age }, out);
            self.credit -= 1;
            self.step_past(history, out.now);
        }
    }

    fn step_past(&mut self, history: History, now: Time) {
        (self.position.next, self.position.history) = (self.position.next + 1, history);
        self.prefetch.moved(true, now);
    }

    fn tell_passed(&mut self, out: &mut Outbox) {
        if let Some(first) = self.position.passed.take() {
            let (seqs, cause) = (first..self.position.next, GapCause::Passed);
            self.send_with_history(Delivery::Gap { seqs, cause, notice: Bytes::new() }, out);
        }
    }

    fn move_to(&mut self, position: Seq, history: History, now: Time) {
        (self.position.next, self.position.history) = (position, history);
        self.prefetch.moved(false, now);
    }

    /// When it must next [`Self::advance`], even if nothing arrives.
    pub fn deadline(&self) -> Option<Time> {
        earliest([self.liveness.deadline(), self.held_until])
    }

    fn send_with_history(&self, delivery: Delivery, out: &mut Outbox) {
        if self.position.history != 0 {
            out.reply(Reply { ticket: self.ticket, answer: Answer::History(self.position.history) });
        }
        self.send(delivery, out);
    }

    fn send(&self, delivery: Delivery, out: &mut Outbox) {
        out.reply(Reply { ticket: self.ticket, answer: Answer::Delivery(delivery) });
    }
}
