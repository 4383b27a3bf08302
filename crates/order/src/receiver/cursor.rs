//! One subscription's place in the stream.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use rangemap::RangeSet;
use rankcast_topology::{NodeId, Topology};
use rankcast_wire::{
    Batch, History, Outbox, Seq, Ties, Time,
    api::{Answer, Delivery, GapCause, Reply, StreamState, Ticket},
    conflict, earliest, encode,
};

use super::{
    cancelled::Cancelled, clock::Clock, horizon::Horizon, losses::Owed, membership::Verdict, opener::Opener,
    others::Others, shares::Pace, timely::Lateness,
};
use crate::{
    fetch::{ASK_LIFE, Fetcher, Owner},
    store::Store,
};

/// A subscription is behind when it lacks what has been known of for this long.
const BEHIND: Duration = Duration::from_secs(1);
/// A lease is renewed by at least this much, since each renewal wakes the client.
const LEASE_STEP: Duration = Duration::from_millis(200);
/// One that has less than this left is renewed by any amount.
const LEASE_LOW: Duration = Duration::from_secs(2);
/// A client that gives no credit for this long is slower than the mesh.
const SATED: Duration = Duration::from_millis(50);
/// How many batches are fetched for it before its client has shown its pace.
const LEAST_AHEAD: u64 = 16;
/// How many of its gaps it tells apart. A timely subscriber that lags gets about one a second.
const MAX_SKIPPED: usize = 1024;

/// A subscription whose start is known.
pub(super) struct Cursor {
    pub ticket: Ticket,
    /// Whose share of the links its requests take.
    pub owner: Owner,
    /// The next number to deliver.
    pub position: Seq,
    /// The log's up to there, or 0 until a batch or a head has shown it.
    history: History,
    /// Whether its client has yet to be told that nothing before `position` is vouched for.
    unvouched: bool,
    /// Within an advance: the batches from here to `position` were for others, and its client has yet to be told.
    passed: Option<Seq>,
    /// Which of the batches that expire before it has them are the receiver's loss.
    pub owed: Owed,
    /// Whether the stream has given numbers below `position` to other batches than its client got.
    pub forked: bool,
    /// Whether it skips batches that have outlived the retention time.
    pub timely: bool,
    /// It takes no batch below this number, even one that is held or on its way. That is 0 unless it is timely.
    pub floor: Seq,
    pub lateness: Lateness,
    /// What its client was last told of operators' orders to expire batches.
    cancelled: Cancelled,
    /// Whether it began at `oldest` or at a bare number, and has yet to be live.
    pub replays: bool,
    /// How old the last batch was when it came to it, if a tie could tell.
    pub age: Option<Duration>,
    /// How many of its batches have expired since it was last live.
    pub expired: u64,
    /// The batches that it was given a gap for.
    pub skipped: RangeSet<Seq>,
    /// Where it began, and whether that was at a position which its client gave.
    pub began: Seq,
    pub is_resumed: bool,
    pub credit: u32,
    /// Everything from `position` up to this number is held or wanted.
    pub fetched_to: Seq,
    /// What the client was last told.
    pub state: Option<StreamState>,
    /// The end of the client's lease.
    lease: Time,
    /// When the source was due to fall silent, as of the last advance.
    silent_from: Time,
    /// When it was due to be in doubt, as of the same.
    live_until: Time,
    behind: bool,
    /// Whether a batch has come for it with no current tie, and so perhaps after a stop of the local clock.
    pub awaits_tie: bool,
    /// When it last had a batch to date.
    pub dated: Option<Time>,
    /// The end of the log when the cursor last reached its goal, and when that was.
    goal: Option<(Seq, Time)>,
    held_until: Option<Time>,
    /// Since when its batches have had no tie.
    ageless: Option<Time>,
    /// What the client was last told, to work out the ages of batches that wait for its reader.
    ties: Ties,
    /// When `position` last changed.
    moved: Option<Time>,
    /// The batches that its client has taken since it was last sated.
    run: u64,
    pace: Pace,
}

impl Cursor {
    pub fn new(ticket: Ticket, owner: Owner, (position, history): (Seq, History), credit: u32) -> Self {
        Self {
            ticket,
            owner,
            position,
            history,
            unvouched: false,
            passed: None,
            owed: Owed::default(),
            forked: false,
            timely: false,
            replays: false,
            floor: 0,
            lateness: Lateness::default(),
            cancelled: Cancelled::default(),
            age: None,
            expired: 0,
            skipped: RangeSet::new(),
            began: position,
            is_resumed: false,
            credit,
            fetched_to: position,
            state: None,
            lease: Time(0),
            silent_from: Time::NEVER,
            live_until: Time::NEVER,
            behind: true,
            awaits_tie: false,
            dated: None,
            goal: None,
            held_until: None,
            ageless: None,
            ties: Ties::default(),
            moved: None,
            run: 0,
            pace: Pace::default(),
        }
    }

    pub fn begin(&mut self, out: &mut Outbox) {
        self.send_with_history(Delivery::Begin(self.position), out);
    }

    /// Begins at a position that its client gave.
    pub fn resume(&mut self, out: &mut Outbox) {
        self.is_resumed = true;
        self.unvouched = self.history == 0 && self.position > 1;
        self.begin(out);
    }

    /// Delivers what it can of what is for `me`, and returns the gaps that it met.
    pub fn advance(
        &mut self,
        (me, topology, opener, others): (NodeId, &Topology, &mut Opener, &mut Others),
        store: &Store,
        fetcher: &Fetcher<Seq>,
        horizon: &Horizon,
        clock: &Clock,
        out: &mut Outbox,
    ) -> Vec<(Range<Seq>, GapCause)> {
        let silent = out.now >= clock.silent_from();
        // A receiver that was paused may hear the source again before it has noticed the silence.
        let slept = out.now >= std::mem::replace(&mut self.silent_from, clock.silent_from());
        self.live_until = clock.live_until();
        if silent || slept {
            self.report(horizon.next, true, out);
        }
        if !silent {
            self.renew(out);
        }
        if self.state.is_none() || self.awaits_tie || out.now >= self.live_until {
            self.report(horizon.next, silent, out);
        }
        if self.credit == 0 && self.moved.is_some_and(|moved| out.now >= moved + SATED) {
            self.run = 0;
        }
        let ties = clock
            .ties_for(|| store.gaps(self.position..horizon.next).any(|gap| !horizon.used(gap).is_empty()));
        if self.ties != *ties {
            self.ties = ties.into_owned();
            out.reply(Reply { ticket: self.ticket, answer: Answer::Ties(self.ties.clone()) });
        }
        let mut gaps = Vec::<(Range<Seq>, _)>::new();
        self.held_until = None;
        let floor = self.floor.max(self.cancelled.before());
        // A gap takes no credit, but waits for some, or a stalled client would get one at each heartbeat.
        while self.credit > 0 && self.held_until.is_none() && !self.forked {
            if std::mem::take(&mut self.unvouched) {
                self.history = horizon.history_at(self.position);
                let (seqs, cause) = (self.position..self.position, GapCause::Unvouched);
                self.send_with_history(Delivery::Gap { seqs, cause, notice: Bytes::new() }, out);
            } else if let Some(batch) = store
                .get(self.position)
                .filter(|_| self.position >= floor)
                .and_then(|it| it.batch(self.position))
            {
                self.compare(batch.follows());
                let verdict =
                    others.membership.judge(&batch, me, topology, out.now < clock.silent_from(), out.now);
                if self.forked || verdict == Verdict::Pending {
                    break;
                } else if verdict == Verdict::Ambiguous {
                    self.tell_passed(out);
                    let (seqs, cause) = (self.position..self.position + 1, GapCause::Ambiguous);
                    let run = gaps.pop_if(|(last, why)| (last.end, *why) == (seqs.start, cause));
                    gaps.push((run.map_or(seqs.start, |(run, _)| run.start)..seqs.end, cause));
                    self.note_skipped(seqs.clone());
                    self.step_past(batch.history(), out.now);
                    self.send_with_history(Delivery::Gap { seqs, cause, notice: Bytes::new() }, out);
                } else if verdict == Verdict::Mine {
                    self.tell_passed(out);
                    let Some(batch) = opener.open(batch) else { break };
                    self.deliver(batch, out);
                } else {
                    self.passed.get_or_insert(self.position);
                    self.age = self.ties.date(&batch, &mut None, out.now).unwrap_or_default();
                    self.step_past(batch.history(), out.now);
                }
            } else if let Some((end, cause, head)) = horizon.gap(self.position, self.timely) {
                self.tell_passed(out);
                // What is on its way is worth waiting for, even though it has expired.
                let from = floor.clamp(self.position, end);
                let awaited = fetcher.first_wanted(from..end).filter(|_| cause == GapCause::Expired);
                let mut seqs =
                    self.position..store.first_from(from).into_iter().chain(awaited).fold(end, Seq::min);
                if seqs.is_empty() {
                    break;
                } else if cause == GapCause::Expired {
                    if let Some(next) = others.end_of_run(seqs.start).map(|next| next.min(seqs.end)) {
                        self.passed = Some(seqs.start);
                        self.move_to(next, others.history_at(next), out.now);
                        continue;
                    }
                    seqs.end = others.next_run(seqs.start).unwrap_or(end).min(seqs.end);
                }
                let history = match cause {
                    // The restarted log goes on from this very position, so its next batch must follow the last one taken.
                    GapCause::LogRestarted if seqs.end == end && self.history != 0 => self.history,
                    _ if seqs.end == head.extent.next => head.history.unwrap_or_default(),
                    _ => 0,
                };
                self.expired += if cause == GapCause::Expired { seqs.end - seqs.start } else { 0 };
                self.move_to(seqs.end, history, out.now);
                self.send_with_history(
                    Delivery::Gap { seqs: seqs.clone(), cause, notice: encode(head.signed()) },
                    out,
                );
                self.note_skipped(seqs.clone());
                gaps.push((seqs, cause));
            } else {
                break;
            }
        }
        self.tell_passed(out);
        self.pace.note(self.credit == 0, out.now);
        self.report(horizon.next, silent, out);
        gaps
    }

    /// Takes no batch that is cancelled, and has its client hand none on.
    pub fn cancel(&mut self, cancelled: &Cancelled, out: &mut Outbox) {
        if self.cancelled != *cancelled {
            self.cancelled = cancelled.clone();
            out.reply(Reply { ticket: self.ticket, answer: cancelled.answer() });
        }
    }

    /// A clock has stood still, or may have, so lateness that was counted on it is too low.
    pub fn clock_lost(&mut self, out: &mut Outbox) {
        out.reply(Reply { ticket: self.ticket, answer: Answer::ClockLost });
        (self.behind, self.goal) = (true, None);
        if self.state == Some(StreamState::Live) {
            self.tell(StreamState::Behind, out);
        }
    }

    /// Takes the log's history up to `position`.
    pub fn compare(&mut self, history: History) {
        self.forked |= conflict(history, self.history);
        if self.history == 0 {
            self.history = history;
        }
    }

    fn deliver(&mut self, batch: Batch, out: &mut Outbox) {
        let dated = self.ties.date(&batch, &mut self.ageless, out.now);
        (self.held_until, self.dated) = (dated.err(), Some(out.now));
        if let Ok(age) = dated {
            let history = batch.history();
            self.send(Delivery::Batch { stale: batch.is_stale(age), batch, age }, out);
            (self.credit, self.age) = (self.credit - 1, age);
            self.step_past(history, out.now);
        }
    }

    fn step_past(&mut self, history: History, now: Time) {
        self.run += 1;
        self.pace.took();
        self.move_to(self.position + 1, history, now);
    }

    fn tell_passed(&mut self, out: &mut Outbox) {
        if let Some(first) = self.passed.take() {
            let (seqs, cause) = (first..self.position, GapCause::Passed);
            self.send_with_history(Delivery::Gap { seqs, cause, notice: Bytes::new() }, out);
        }
    }

    fn renew(&mut self, out: &mut Outbox) {
        if self.silent_from >= self.lease + LEASE_STEP
            || (self.silent_from > self.lease && out.now + LEASE_LOW >= self.lease)
        {
            self.lease = self.silent_from;
            out.reply(Reply { ticket: self.ticket, answer: Answer::Lease(self.lease) });
        }
    }

    fn move_to(&mut self, position: Seq, history: History, now: Time) {
        (self.position, self.history, self.moved) = (position, history, Some(now));
    }

    /// Tells the client if its state has changed.
    fn report(&mut self, next: Seq, silent: bool, out: &mut Outbox) {
        let in_doubt = silent || self.awaits_tie || out.now >= self.live_until;
        if in_doubt || self.position >= next {
            // After a silence or a lapse of ties it is behind until it has caught up.
            (self.behind, self.goal) = (in_doubt, None);
        } else {
            let (goal, set) = *self.goal.get_or_insert((next, out.now));
            let late = out.now.since(set) >= BEHIND;
            if self.position >= goal {
                self.behind &= late;
                self.goal = Some((next, out.now));
            } else {
                self.behind |= late;
            }
        }
        let state = match (silent, self.behind) {
            (true, _) => StreamState::Silent,
            (false, true) => StreamState::Behind,
            (false, false) => StreamState::Live,
        };
        self.tell(state, out);
    }

    fn tell(&mut self, state: StreamState, out: &mut Outbox) {
        if state == StreamState::Live {
            (self.replays, self.expired) = (false, 0);
        }
        if self.state.replace(state) != Some(state) {
            self.send(Delivery::State(state), out);
        }
    }

    fn note_skipped(&mut self, seqs: Range<Seq>) {
        self.skipped.insert(seqs);
        // Joining the oldest two can only hold a receipt back.
        let first = self.skipped.first().filter(|_| self.skipped.len() > MAX_SKIPPED).cloned();
        if let Some((first, second)) = first.zip(self.skipped.iter().nth(1).cloned()) {
            self.skipped.insert(first.start..second.end);
        }
    }

    /// Whether its batches come, but more slowly than its client takes them.
    pub fn is_starved(&self, now: Time) -> bool {
        self.credit > 0 && self.moved.is_some_and(|moved| now < moved + ASK_LIFE)
    }

    /// How far ahead it is worth fetching. That follows what the client has taken, and not its credit, or a slow or
    /// passing one would take a quick one's share of the links to fill memory.
    pub fn appetite(&self) -> u64 {
        LEAST_AHEAD + self.run / 2
    }

    /// How much of the store it needs, if what is fetched takes `time`, in which the stream brings `most`.
    pub fn need(&self, time: Duration, most: u64) -> u64 {
        LEAST_AHEAD + self.pace.batches_in(time).map_or(most, |read| read.min(most))
    }

    /// How far ahead it can be fetched for with no store, as its client has been taking batches when they come.
    pub fn passes(&self) -> u64 {
        self.run / 2
    }

    /// A batch at or after its position did not fit, and must be fetched again.
    pub fn evicted(&mut self, seq: Seq) {
        self.fetched_to = self.fetched_to.min(seq);
        self.run = self.run.min(seq - self.position);
    }

    /// When it must next [`Self::advance`], even if nothing arrives.
    pub fn deadline(&self) -> Option<Time> {
        let falls_behind = self.goal.filter(|_| !self.behind).map(|(_, set)| set + BEHIND);
        earliest([falls_behind, self.held_until, Some(self.live_until).filter(|_| !self.behind)])
    }

    fn send_with_history(&self, delivery: Delivery, out: &mut Outbox) {
        if self.history != 0 {
            out.reply(Reply { ticket: self.ticket, answer: Answer::History(self.history) });
        }
        self.send(delivery, out);
    }

    fn send(&self, delivery: Delivery, out: &mut Outbox) {
        out.reply(Reply { ticket: self.ticket, answer: Answer::Delivery(delivery) });
    }
}

#[cfg(test)]
mod tests {
    use rankcast_wire::{Action, Lane};

    use super::*;

    /// What a subscription is told when its receiver runs at `now_ms`, having heard what was signed at `signed_ms`.
    fn told(cursor: &mut Cursor, signed_ms: u64, now_ms: u64) -> Vec<String> {
        let (mut clock, mut out) = (Clock::default(), Outbox::new(Lane::Mesh));
        out.now = Time(now_ms * 1000);
        clock.heard(Time(signed_ms * 1000));
        cursor.advance(
            (
                NodeId(0),
                &rankcast_topology::Sample::new().stream("s", &["r"]).mesh(),
                &mut Opener::default(),
                &mut Others::default(),
            ),
            &Store::default(),
            &Fetcher::new(),
            &Horizon::new(),
            &clock,
            &mut out,
        );
        let said = |action| match action {
            Action::Reply(Reply { answer: Answer::Lease(until), .. }) => format!("until {}", until.0 / 1000),
            Action::Reply(Reply { answer: Answer::Delivery(Delivery::State(state)), .. }) => {
                format!("{state:?}")
            }
            other => panic!("{other:?}"),
        };
        out.actions.into_iter().map(said).collect()
    }

    fn live() -> Cursor {
        let mut cursor = Cursor::new(0, Owner::Node, (1, 0), 1);
        assert_eq!(told(&mut cursor, 0, 10), ["until 3500", "Live"]);
        cursor
    }

    #[test]
    fn a_lease_counts_from_the_signing_and_not_from_the_hearing() {
        assert_eq!(told(&mut live(), 1000, 2999), ["until 4500"]);
        assert_eq!(told(&mut live(), 1000, 3000), ["until 4500", "Behind"]);
        assert_eq!(told(&mut live(), 1000, 9000), ["Silent"]);
    }

    #[test]
    fn a_small_renewal_waits_until_it_matters() {
        let mut cursor = live();
        assert_eq!(told(&mut cursor, 100, 110), [""; 0]);
        assert_eq!(told(&mut cursor, 100, 1500), ["until 3600"]);
    }

    #[test]
    fn a_silence_that_was_slept_through_is_still_told() {
        assert_eq!(told(&mut live(), 8000, 9000), ["Silent", "until 11500", "Live"]);
    }
}
