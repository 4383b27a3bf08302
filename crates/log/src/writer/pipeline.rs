//! One epoch's entries on their way to the keepers. Each keeper has a window of its own, so a slow
//! or dead one holds up nobody.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rankcast_topology::NodeId;
use rankcast_wire::{
    Carriage, Counter, Epoch, Flight, History, Lineage, Outbox, Seq, Time, Topic, charter::Charter, conflict,
    earliest,
};

use super::{
    follower::Follower,
    held::{Held, Histories},
    reports::{Electorate, Reports},
};
use crate::{
    entry::{Body, Entry, salt},
    epoch::Position,
    group::{BEAT, Group, SILENCE},
    message::{Bequest, Echo, Mark, Message, Report},
    pieces::MAX_WINDOW,
};

/// How long a committed entry is kept for a keeper that lags, beyond two round trips. After that it copies from its peers.
const HOLD: Duration = Duration::from_millis(500);
/// The most entries that may be uncommitted.
const MAX_UNCOMMITTED: u64 = 1024;
/// The widest window for messages, which must fit in a link's queue.
const MAX_POSTED: u64 = 16 << 20;
/// What a window allows for syncs, however quick they have been, since any disk has a slow one now and then.
const LEAST_SYNCING: Duration = Duration::from_millis(100);
/// How much of a capped link's time may be queued, beyond its round trip. Marks wait behind that and one more batch,
/// and a writer needs an echo each second. With less, a slow sync would leave the link idle.
pub const MOST_QUEUE: Duration = Duration::from_millis(200);
/// Marks pass a capped link's queue as frames if it carries this much in a beat, of which their copies take a twentieth.
const OVERTAKING_ROOM: u64 = 5000;
/// An echo that takes longer has waited for an outage or a pause, and says nothing of the next.
const LONGEST_ECHO: Duration = SILENCE.saturating_mul(2);

/// Why marks are sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    /// More has been stored. They go as frames where they can.
    Commit,
    /// Somebody waits for their echoes, so they must be answered.
    Question,
    /// The next beat makes up for any that is lost.
    Beat,
}

/// The writer's end of the log.
pub struct Pipeline {
    pub epoch: Epoch,
    /// The last entry of earlier epochs.
    pub adopted: Position,
    /// The number of this epoch's first batch.
    pub first: Seq,
    pub electorate: Electorate,
    /// The index of the entry that holds its charter.
    chartered: u64,
    /// The keepers that it is sent to.
    pub audience: Vec<NodeId>,
    held: VecDeque<Held>,
    /// The index of the last entry that is no longer held, and the history up to it.
    dropped: u64,
    dropped_history: Histories,
    /// The number after its last batch.
    numbered: Seq,
    bytes: u64,
    followers: BTreeMap<NodeId, Follower>,
    /// When the last marks must have been answered, if any went as frames.
    marks_due: Option<Time>,
    /// When marks last went as frames to every keeper and spare.
    pub hurried_to_all: Option<Time>,
    /// How long the quickest quorum takes for a sync.
    sync_time: Duration,
    /// A quorum has synced the entries up to here.
    stored: u64,
    /// A quorum has synced a mark that says so up to here.
    pub committed: u64,
    /// The number after the last committed batch, once the epoch's opening is committed.
    pub next: Option<Seq>,
    /// When the latest mark that a quorum has echoed was sent.
    pub confirmed: Option<Time>,
    /// How long that has lately taken, smoothed.
    pub echo_time: Duration,
    /// When it last committed an entry, or had none to commit.
    pub progressed: Time,
}

/// The most unsynced bytes that one keeper is sent. An entry waits for the sync under way and then for its own, and a
/// third lets the stream make up time. Two round trips come on top, since a loss costs a second one.
fn window(group: &Group, sync_time: Duration) -> u64 {
    let syncing = group
        .declared_bytes(LEAST_SYNCING)
        .clamp(1 << 20, MAX_POSTED)
        .max(group.declared_bytes(3 * sync_time));
    (syncing + group.declared_bytes(2 * group.longest_round_trip())).min(MAX_WINDOW)
}

/// The bytes that the link to a keeper carries in so long, if it is capped.
fn carried(keeper: NodeId, span: Duration, group: &Group) -> Option<u64> {
    let (near, _) = group.mesh.links.get(&group.link_to(keeper)?)?.seen_from(group.me)?;
    Some((near.capacity? as f64 / 8.0 * span.as_secs_f64()) as u64)
}

/// The bytes a second of the link to a keeper, if it is capped and so many `unsynced` fill it.
fn full_link(keeper: NodeId, unsynced: u64, group: &Group) -> Option<u64> {
    let room = carried(keeper, MOST_QUEUE + group.round_trip(keeper), group)?;
    carried(keeper, Duration::from_secs(1), group).filter(|_| unsynced >= room)
}

impl Pipeline {
    /// Opens an epoch after `adopted`, numbering from `next`.
    pub fn open(
        epoch: Epoch,
        adopted: Position,
        history: Histories,
        next: Seq,
        electorate: Electorate,
    ) -> Self {
        let charter = electorate.charter.clone();
        let mut pipeline = Self {
            epoch,
            adopted,
            first: next,
            electorate,
            chartered: 0,
            audience: Vec::new(),
            held: VecDeque::new(),
            numbered: next,
            dropped: adopted.index,
            dropped_history: history,
            bytes: 0,
            followers: BTreeMap::new(),
            marks_due: None,
            hurried_to_all: None,
            sync_time: Duration::ZERO,
            stored: adopted.index,
            committed: adopted.index,
            next: None,
            confirmed: None,
            echo_time: Duration::ZERO,
            progressed: Time(0),
        };
        pipeline.enact(charter);
        pipeline
    }

    /// Adds a charter, which applies at once (rule 1).
    pub fn enact(&mut self, charter: Arc<Charter>) {
        (self.electorate.charter, self.chartered) = (charter.clone(), self.tip() + 1);
        self.push(Body::Charter(self.numbered, charter), self.history(), self.numbered, None);
    }

    /// How old its last confirmation may be while its keepers are sound. The next one takes as long again after a loss.
    pub fn patience(&self) -> Duration {
        SILENCE + 2 * self.echo_time
    }

    /// Whether its latest charter, and so its opening, is committed.
    pub fn is_settled(&self) -> bool {
        self.committed >= self.chartered
    }

    pub fn check_invariants(&self) {
        let (dropped, committed, stored, tip) = (self.dropped, self.committed, self.stored, self.tip());
        assert!(
            [self.adopted.index, dropped, committed, stored, tip].is_sorted(),
            "{dropped}, {committed}, {stored}, {tip}"
        );
        assert_eq!(
            self.next.is_some(),
            committed > self.adopted.index,
            "only a committed opening makes a writer"
        );
        for seats in self.electorate.charter.lists() {
            assert!(
                (seats.need..2 * seats.need).contains(&seats.runs.len()),
                "quorums of {seats:?} need not meet"
            );
        }
    }

    fn tip(&self) -> u64 {
        self.dropped + self.held.len() as u64
    }

    /// Its last entry, the history up to that, and the index up to which it has sent marks.
    pub fn end(&self) -> (Position, History, u64) {
        (self.position(self.tip()), self.last_histories().entries, self.stored)
    }

    fn position(&self, index: u64) -> Position {
        if index > self.adopted.index { Position { epoch: self.epoch, index } } else { self.adopted }
    }

    /// The history up to an entry that is held or was just dropped.
    fn history_at(&self, index: u64) -> Option<Histories> {
        match index.checked_sub(self.dropped)? {
            0 => Some(self.dropped_history),
            held => Some(self.held.get(held as usize - 1)?.histories),
        }
    }

    pub fn committed_history(&self) -> Option<History> {
        Some(self.history_at(self.committed)?.flights)
    }

    /// The number after the last batch that a mark may have covered, and its history, once the epoch's opening is committed.
    pub fn marked(&self) -> Option<(Seq, History)> {
        let last = self.stored.checked_sub(self.dropped + 1).and_then(|at| self.held.get(at as usize));
        self.next
            .map(|next| last.map_or(next, |held| held.next.max(next)))
            .zip(self.history_at(self.stored.max(self.committed)).map(|it| it.flights))
    }

    /// The history that the next flight follows.
    pub fn history(&self) -> History {
        self.last_histories().flights
    }

    fn last_histories(&self) -> Histories {
        self.held.back().map_or(self.dropped_history, |held| held.histories)
    }

    /// The index of a keeper's position, as far as it is in this epoch.
    fn reach(&self, position: Position) -> u64 {
        if position.epoch == self.epoch { position.index.min(self.tip()) } else { self.adopted.index }
    }

    /// How far a keeper has synced.
    fn synced(&self, keeper: NodeId, reports: &Reports) -> u64 {
        self.reach(reports.report(keeper).map(|report| report.state.tip).unwrap_or_default())
    }

    /// The bytes of this epoch's entries up to one that is held or was just dropped.
    fn bytes_upto(&self, index: u64) -> u64 {
        self.held.get((index - self.dropped) as usize).map_or(self.bytes, |next| next.start)
    }

    /// Whether it holds entries that are not committed yet.
    pub fn is_committing(&self) -> bool {
        self.tip() > self.committed
    }

    /// The flights that wait only for their marks, oldest first.
    pub fn stored_flights(&self) -> impl Iterator<Item = &Flight> {
        let place = |index| (index - self.dropped) as usize;
        self.held.range(place(self.committed)..place(self.stored)).filter_map(Held::flight)
    }

    /// Those, and then the flights that are not stored yet.
    pub fn uncommitted_flights(&self) -> impl Iterator<Item = &Flight> {
        self.held.range((self.committed - self.dropped) as usize..).filter_map(Held::flight)
    }

    /// Whether another flight may be added.
    pub fn has_room(&self, group: &Group) -> bool {
        self.bytes - self.bytes_upto(self.committed) < 2 * window(group, self.sync_time)
            && self.tip() - self.committed < MAX_UNCOMMITTED
    }

    /// If what is unsynced, with `boarding` bytes more, fills a capped link in every quorum: the bytes a second
    /// that the best quorum can take.
    pub fn full_links(&self, boarding: u64, reports: &Reports, group: &Group, now: Time) -> Option<u64> {
        let unsynced = self.bytes - self.bytes_upto(self.stored.max(self.committed)) + boarding;
        group.peers().find_map(|keeper| full_link(keeper, unsynced, group))?;
        let takes = |keeper| full_link(keeper, unsynced, group).unwrap_or(u64::MAX);
        Some(reports.reached(&self.electorate, now, |keeper, _| Some(takes(keeper))).unwrap_or(0))
            .filter(|&it| it < u64::MAX)
    }

    /// Adds a flight.
    pub fn append(&mut self, flight: Flight, lineage: Lineage) {
        let header = flight.header();
        self.push(Body::Flight(header.signed().clone()), lineage.after, header.seqs().end, Some(flight));
    }

    fn push(&mut self, body: Body, flights: History, next: Seq, flight: Option<Flight>) {
        let histories = Histories { entries: flights ^ salt(&self.electorate.charter), flights };
        let lineage = Lineage { before: self.last_histories().entries, after: histories.entries };
        let entry = Entry {
            at: self.position(self.tip() + 1),
            after: self.position(self.tip()).epoch,
            body,
            lineage,
            payloads: Default::default(),
        };
        let held = self.held.push_back_mut(Held::new(entry, flight, self.bytes, next, histories));
        (self.bytes, self.numbered) = (self.bytes + held.bytes(), next);
    }

    /// Sends each keeper what its window allows.
    pub fn send(&mut self, reports: &Reports, group: &Group, out: &mut Outbox) {
        let window = window(group, self.sync_time);
        for at in 0..self.audience.len() {
            let keeper = self.audience[at];
            let synced = self.synced(keeper, reports);
            let mut follower = self.followers.remove(&keeper).unwrap_or_default();
            follower.sent = follower.sent.max(synced);
            let link = group.link_to(keeper).filter(|_| synced >= self.dropped);
            if let Some((id, link)) = link.and_then(|id| Some((id, group.mesh.links.get(&id)?))) {
                follower.review(link, synced, group, out.now);
                // Flights are no use to a keeper until it has the log that this epoch continues.
                let last = if synced > self.adopted.index { self.tip() } else { self.adopted.index + 1 };
                // More than keeps a capped link busy would only hold up the messages behind it. Loss costs round trips.
                let resends = 2 + (link.loss * 40.0) as u32;
                let busy = MOST_QUEUE + 3 * self.sync_time + resends * group.round_trip(keeper);
                let most = if follower.framed {
                    window
                } else {
                    carried(keeper, busy, group).unwrap_or(window).min(MAX_POSTED)
                };
                let limit = self.bytes_upto(synced) + window.min(most);
                while follower.sent < last
                    && self.bytes_upto(follower.sent) < limit
                    && follower.link_free <= out.now + MOST_QUEUE
                {
                    let held = &mut self.held[(follower.sent - self.dropped) as usize];
                    let speed = carried(keeper, Duration::from_secs(1), group).unwrap_or(u64::MAX);
                    let crossing = Duration::from_micros(held.bytes() * 1_000_000 / speed.max(1));
                    if follower.framed && held.is_urgent() {
                        out.frames(id, held.pieces(group));
                        follower.launched(crossing, out.now);
                    } else if held.committed.is_none() || follower.may_catch_up(held.bytes(), group, out.now)
                    {
                        out.send_bytes(id, Topic::Log, held.message());
                        follower.posted(crossing, out.now);
                    } else {
                        break;
                    }
                }
            }
            self.followers.insert(keeper, follower);
        }
    }

    /// When frames that a commit waits for must have been answered.
    pub fn overdue_at(&self) -> Option<Time> {
        let entries = self.followers.values().map(|follower| follower.due_after(self.stored));
        earliest(entries.chain([self.marks_due.filter(|_| self.committed < self.stored)]))
    }

    /// Sends each keeper a mark.
    pub fn mark(
        &mut self,
        (oldest, due): (Seq, Seq),
        bequest: &Bequest,
        occasion: Occasion,
        group: &Group,
        out: &mut Outbox,
    ) {
        let mut followers = std::mem::take(&mut self.followers);
        followers.retain(|keeper, _| self.audience.contains(keeper));
        self.marks_due = None;
        let mut hurried = 0;
        for &keeper in &self.audience {
            let follower = followers.entry(keeper).or_default();
            let index = self.stored.min(follower.sent).max(self.dropped);
            let commit = Some(self.position(index)).filter(|at| at.epoch == self.epoch);
            let history = self.history_at(index).unwrap_or_default().entries;
            let sightings = group.sightings.tell(&[keeper], Some(&self.electorate.charter), out.now);
            let overtakes = follower.is_queueing(group.round_trip(keeper), out.now)
                && carried(keeper, BEAT, group).is_some_and(|bytes| bytes >= OVERTAKING_ROOM);
            let sent = self.position(if overtakes { follower.synced.0 } else { follower.landed(out.now) });
            let mark = Message::Mark(
                Mark { epoch: self.epoch, beat: out.now, sent, commit, history, sightings, oldest, due },
                bequest.clone(),
            );
            if overtakes {
                group.hurry(keeper, &mark, out);
            } else if occasion == Occasion::Commit && follower.takes_hurried_marks() {
                group.hurry(keeper, &mark, out);
                self.marks_due = self.marks_due.max(Some(out.now + follower.grace));
                hurried += usize::from(group.members.contains(&keeper));
            } else if occasion == Occasion::Beat {
                group.send_by(Carriage::InTurn, keeper, &mark, out);
            } else {
                group.send(keeper, &mark, out);
            }
        }
        if hurried == group.members.len() {
            self.hurried_to_all = Some(out.now);
        }
        self.followers = followers;
    }

    /// Whether a keeper has had something in this epoch that this writer does not remember sending. To go on in the
    /// epoch would give those entries' places to others, and count the keeper's copies as theirs.
    pub fn is_behind(&self, report: &Report, now: Time) -> bool {
        let tip = report.state.tip;
        let differs =
            self.history_at(tip.index).is_some_and(|ours| conflict(ours.entries, report.state.tip_history));
        (tip.epoch == self.epoch && (tip.index > self.tip() || differs))
            || report.echo.is_some_and(|echo| echo.epoch == self.epoch && echo.beat > now)
    }

    /// Takes a keeper's echo, which may show that entries were lost on the way.
    pub fn echoed(&mut self, keeper: NodeId, echo: Echo, out: &mut Outbox) {
        let Some(tip) = echo.short.filter(|_| echo.epoch == self.epoch).map(|tip| self.reach(tip)) else {
            return;
        };
        if let Some(follower) =
            self.followers.get_mut(&keeper).filter(|follower| echo.beat > follower.rewound)
        {
            out.count(Counter::Resent, follower.sent.saturating_sub(tip));
            follower.rewind(tip, out.now);
        }
    }

    /// Works out what the keepers' reports add up to. Returns the flights that are now committed.
    pub fn advance(
        &mut self,
        reports: &Reports,
        expired: (Seq, Seq),
        bequest: &Bequest,
        group: &Group,
        out: &mut Outbox,
    ) -> Vec<Flight> {
        let epoch = self.epoch;
        let echoed = |report: &Report| report.echo.filter(|echo| echo.epoch == epoch).map(|echo| echo.beat);
        let last = self.tip();
        let countable = |(&keeper, follower): (&NodeId, &mut Follower)| {
            let report = reports.report(keeper).filter(|report| report.state.tip.epoch == epoch)?;
            let due = echoed(report)? + group.round_trip(keeper);
            Some((keeper, follower.countable(report.state.tip.index.min(last), due, out.now)))
        };
        let countable: BTreeMap<_, _> = self.followers.iter_mut().filter_map(countable).collect();
        let reached = |position: fn(&Report) -> Position| {
            let ours = |keeper, report: &Report| {
                let most = countable.get(&keeper).filter(|_| report.state.fence.epoch == epoch)?;
                Some(self.reach(position(report)).min(*most))
            };
            reports.reached(&self.electorate, out.now, ours).unwrap_or(0)
        };
        let (stored, committed) = (reached(|report| report.state.tip), reached(|report| report.state.commit));
        let confirmed = reports.reached(&self.electorate, out.now, |_, report| echoed(report));
        if let Some(sent) = confirmed.filter(|_| confirmed > self.confirmed) {
            self.echo_time = (3 * self.echo_time + out.now.since(sent).min(LONGEST_ECHO)) / 4;
            self.confirmed = confirmed;
        }
        if stored > self.stored {
            let quickest =
                reports.reached(&self.electorate, out.now, |_, report| Some(Reverse(report.sync_time)));
            self.sync_time = quickest.map_or(self.sync_time, |Reverse(time)| time.min(SILENCE));
            self.stored = stored;
            self.mark(expired, bequest, Occasion::Commit, group, out);
        }
        let mut flights = Vec::new();
        // After a long pause, a successor may be about to expire what these reports vouch for.
        let timely = self.confirmed.is_some_and(|at| out.now.since(at) <= group.mesh.retention / 8);
        while timely && self.committed < committed {
            let held = &mut self.held[(self.committed - self.dropped) as usize];
            self.next = Some(held.next);
            flights.extend(held.commit(out.now));
            (self.committed, self.progressed) = (self.committed + 1, out.now);
        }
        if !self.is_committing() {
            self.progressed = out.now;
        }
        let linked = self.audience.iter().filter(|&&keeper| group.link_to(keeper).is_some());
        let everywhere = linked.map(|&keeper| self.synced(keeper, reports)).min().unwrap_or(0);
        let hold = HOLD + 2 * group.longest_round_trip();
        let spent = |held: &Held, index| {
            held.committed.is_some_and(|at| index < everywhere || out.now.since(at) > hold)
        };
        while let Some(held) = self.held.pop_front_if(|held| spent(held, self.dropped)) {
            (self.dropped, self.dropped_history) = (self.dropped + 1, held.histories);
        }
        flights
    }
}
