//! The queue from lanes to one reader.
//!
//! Batches and gaps wait their turn, and credit bounds them. States do not queue: the reader is told how
//! each stream stands for it now, so it learns of a silence however much it has yet to read. A stream whose
//! lease has ended is silent, whatever its lane said last. So is one that has no lane, or is slow to begin.
//!
//! Batches that must no longer be handed on, or that take too much memory, are *recalled*: the queue drops them, and the
//! stream is subscribed to again from there. Its lane then gives the signed gap, or the batches once more.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker},
    time::Duration,
};

use rankcast_node::Unavailable;
use rankcast_wire::{
    Batch, History, Seq, Ties, Time,
    api::{self, Answer, Delivery, GapCause, StreamState},
};

use crate::{Error, ages::Ages, charge::Charge};

/// A reader is behind when the next thing that it has to read has waited this long.
const BEHIND: Duration = Duration::from_secs(1);

/// A stream cannot begin until its receiver hears of its head. That takes a round trip or two, and the reader is owed
/// word of a silence within 3.5 s.
const TO_BEGIN: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Queue(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    /// Batches and gaps, each with its turn.
    entries: VecDeque<(u64, Entry)>,
    /// Those that have been taken, and are still on their way to the reader.
    lent: VecDeque<Lent>,
    turns: u64,
    /// How often any stream's ties have changed.
    tie_changes: u64,
    streams: Vec<Subscription>,
    /// The streams whose subscription has ended, until the feed has looked into why.
    closed: Vec<usize>,
    /// The streams whose batches have been recalled, until they have a new subscription.
    recalled: Vec<usize>,
    ended: Option<End>,
    reader: Option<Waker>,
}

struct Lent {
    turn: u64,
    arrived: Time,
    stream: usize,
    /// Its number, if it is a batch.
    seq: Option<Seq>,
}

/// How one stream stands.
#[derive(Default)]
struct Subscription {
    /// How many subscriptions it has had. Only the last counts.
    inlets: u64,
    /// Where it begins, until the reader has been told.
    begin: Option<(Seq, History)>,
    /// What its lane gave for the beginning or gap that comes next.
    history: History,
    /// Where it goes on after all that has been queued, once it has begun.
    resume: Option<api::Start>,
    /// What its lane said last.
    reported: Option<StreamState>,
    /// When its lease ends. Until its lane has said anything, that is when it must have.
    lease: Time,
    /// It is not live until the reader has reached this turn.
    live_from: u64,
    /// The turn and the arrival of its next batch, if that has been held back for a tie.
    held: Option<(u64, Time)>,
    told: Option<StreamState>,
    /// Whether a publisher waits for receipts.
    is_awaited: bool,
    ages: Ages,
}

enum End {
    Refused(String),
    Interrupted,
    /// A batch that is lent has been recalled.
    Recalled,
}

pub struct Entry {
    /// Which of the feed's streams.
    pub stream: usize,
    pub delivery: Delivery,
    pub arrived: Time,
    /// That of the position after it.
    pub history: History,
    _charge: Charge,
}

impl Entry {
    fn new(stream: usize, delivery: Delivery, arrived: Time, history: History) -> Self {
        Self { stream, _charge: Charge::new(&delivery), delivery, arrived, history }
    }

    fn batch(&self) -> Option<&Batch> {
        if let Delivery::Batch { batch, .. } = &self.delivery { Some(batch) } else { None }
    }
}

/// What the reader takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Take {
    /// Any event. It counts as read.
    Read,
    /// Any event. A batch or a gap counts as unread until it is confirmed.
    Lend,
    /// Only beginnings and states.
    Notices,
}

impl Queue {
    pub fn poll_pop(&self, take: Take, now: Time, context: &mut Context<'_>) -> Poll<Result<Entry, Error>> {
        let mut shared = self.lock();
        shared.streams.iter_mut().for_each(|subscription| subscription.ages.advance(now));
        // What is lent is judged as it is confirmed.
        if take != Take::Lend && shared.lent.is_empty() {
            shared.judge_reader(now);
        }
        // A batch that is found to be held back may change a state.
        let next = shared.notice(now).or_else(|| shared.pop(take, now)).or_else(|| shared.notice(now));
        Poll::Ready(match (next, &shared.ended) {
            (Some(entry), _) => Ok(entry),
            (None, Some(End::Refused(reason))) => Err(Error::Refused(reason.clone())),
            (None, Some(End::Interrupted | End::Recalled)) => Err(Error::Interrupted),
            (None, None) => {
                shared.reader = Some(context.waker().clone());
                if !shared.closed.is_empty() || take != Take::Notices && !shared.recalled.is_empty() {
                    context.waker().wake_by_ref();
                }
                return Poll::Pending;
            }
        })
    }

    /// The reader has just read so many more of those that were lent.
    pub fn confirm(&self, read: usize, now: Time) {
        let mut shared = self.lock();
        let read = read.min(shared.lent.len());
        shared.lent.drain(..read);
        shared.judge_reader(now);
    }

    /// Adds a stream, which has no way in yet.
    pub fn add_stream(&self, now: Time) {
        self.lock().streams.push(Subscription { lease: now + TO_BEGIN, ..Default::default() });
    }

    /// Takes note that a stream has no subscription.
    pub fn silence(&self, stream: usize) {
        let mut shared = self.lock();
        shared.retire_inlet(stream);
        let subscription = &mut shared.streams[stream];
        (subscription.reported, subscription.lease) = (Some(StreamState::Silent), Time(0));
    }

    /// Where a new subscription to a stream must start, if an earlier one began.
    pub fn resume(&self, stream: usize) -> Option<api::Start> {
        self.lock().streams[stream].resume
    }

    /// The streams whose subscription has ended since the last call.
    pub fn take_closed(&self) -> Vec<usize> {
        std::mem::take(&mut self.lock().closed)
    }

    /// A stream that needs a new subscription, as its batches have been recalled.
    pub fn recalled(&self) -> Option<usize> {
        self.lock().recalled.last().copied()
    }

    pub fn has_recalled_lent(&self) -> bool {
        matches!(self.lock().ended, Some(End::Recalled))
    }

    /// Ends the queue after what it holds.
    pub fn interrupt(&self) {
        self.lock().ended.get_or_insert(End::Interrupted);
    }

    /// When a stream's lease ends.
    pub fn lease(&self, stream: usize) -> Time {
        let subscription = &self.lock().streams[stream];
        subscription.reported.map_or(Time(0), |_| subscription.lease)
    }

    /// A batch's stamp, corrected for its stream's slips.
    pub fn stamp(&self, stream: usize, header: &rankcast_wire::FlightHeader) -> Time {
        self.lock().streams[stream].ages.ties.slips.correct(header.epoch, header.accepted)
    }

    /// A stream's ties to its clock.
    pub fn ties(&self, stream: usize) -> Ties {
        self.lock().streams[stream].ages.ties.clone()
    }

    pub fn is_awaited(&self) -> bool {
        self.lock().streams.iter().any(|stream| stream.is_awaited)
    }

    pub fn tie_changes(&self) -> u64 {
        self.lock().tie_changes
    }

    /// When the reader must be told of a silence, unless a lease is renewed, or that it is behind, unless it reads.
    pub fn deadline(&self) -> Option<Time> {
        let shared = self.lock();
        let heard =
            shared.streams.iter().filter(|subscription| subscription.told != Some(StreamState::Silent));
        let live = shared.streams.iter().filter(|subscription| subscription.told == Some(StreamState::Live));
        let is_live = live.clone().next().is_some();
        let unread = shared.unread().filter(|_| is_live && shared.lent.is_empty());
        let held = shared.streams.iter().filter_map(|subscription| subscription.ages.held_until);
        heard
            .map(|subscription| subscription.lease)
            .chain(held)
            .chain(live.filter_map(|subscription| Some(subscription.held?.1 + BEHIND)))
            .chain(unread.map(|(_, arrived)| arrived + BEHIND))
            .min()
    }

    pub fn is_empty(&self) -> bool {
        self.lock().entries.is_empty()
    }

    /// Changes a queue that has not ended, and wakes its reader.
    fn update(&self, change: impl FnOnce(&mut Shared)) {
        let mut shared = self.lock();
        if shared.ended.is_none() {
            change(&mut shared);
        }
        let reader = shared.reader.take();
        drop(shared);
        reader.into_iter().for_each(rankcast_node::wakes::wake);
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shared {
    fn tie(&mut self, stream: usize, ties: Ties) {
        self.streams[stream].ages.tie(ties);
        self.tie_changes += 1;
    }

    /// Stops listening to a stream's subscription, and returns the number of the next.
    fn retire_inlet(&mut self, stream: usize) -> u64 {
        self.recalled.retain(|&recalled| recalled != stream);
        let subscription = &mut self.streams[stream];
        (subscription.inlets, subscription.history) = (subscription.inlets + 1, 0);
        subscription.is_awaited = false;
        subscription.inlets
    }

    /// Hands out none of a stream's batches below this number.
    fn recall_below(&mut self, stream: usize, floor: Seq) {
        let first_lent = self.lent.iter().filter(|lent| lent.stream == stream).find_map(|lent| lent.seq);
        if first_lent.is_some_and(|seq| seq < floor) {
            self.entries.clear();
            self.ended = Some(End::Recalled);
        }
        self.recall_if(stream, |batch, _| batch.seq() < floor);
    }

    /// Drops a stream's first batch and all after it, if that batch and its arrival call for it.
    fn recall_if(&mut self, stream: usize, is_due: impl FnOnce(&Batch, Time) -> bool) {
        let own = self.entries.iter().filter(|(_, entry)| entry.stream == stream);
        let mut batches = own.filter_map(|(turn, entry)| Some((*turn, entry.batch()?, entry.arrived)));
        let Some((first, batch, _)) = batches.next().filter(|&(_, batch, arrived)| is_due(batch, arrived))
        else {
            return;
        };
        let subscription = &mut self.streams[stream];
        subscription.resume = Some(api::Start::After { next: batch.seq(), history: batch.follows() });
        (subscription.reported, subscription.held) = (subscription.reported.map(short_of_live), None);
        self.entries.retain(|(turn, entry)| entry.stream != stream || *turn < first);
        self.recalled.push(stream);
    }

    fn push(&mut self, mut entry: Entry) {
        let is_recalled = self.recalled.contains(&entry.stream);
        let subscription = &mut self.streams[entry.stream];
        let history = std::mem::take(&mut subscription.history);
        match entry.delivery {
            Delivery::State(state) if is_recalled => subscription.reported = Some(short_of_live(state)),
            _ if is_recalled => {}
            Delivery::Begin(_) if subscription.resume.is_some() => {}
            Delivery::Begin(next) => {
                (subscription.begin, subscription.resume) =
                    (Some((next, history)), Some(api::Start::After { next, history }))
            }
            Delivery::State(state) => {
                (subscription.reported, subscription.live_from) = (Some(state), self.turns)
            }
            Delivery::Batch { ref batch, .. } => {
                entry.history = batch.history();
                subscription.resume =
                    Some(api::Start::After { next: batch.seq() + 1, history: entry.history });
                self.enqueue(entry);
            }
            Delivery::Gap { ref seqs, .. } => {
                entry.history = history;
                subscription.resume = Some(api::Start::After { next: seqs.end, history });
                self.fold_into(&mut entry);
                self.enqueue(entry);
            }
        }
    }

    fn enqueue(&mut self, entry: Entry) {
        self.entries.push_back((self.turns, entry));
        self.turns += 1;
    }

    /// Removes the gap of the same cause that `entry` carries on from. Gaps need no credit, and would pile up.
    fn fold_into(&mut self, entry: &mut Entry) {
        if let Delivery::Gap {
            seqs,
            cause: cause @ (GapCause::Expired | GapCause::Passed | GapCause::Ambiguous),
            ..
        } = &mut entry.delivery
            && let Some(at) = self.entries.iter().rposition(|(_, other)| other.stream == entry.stream)
            && let Delivery::Gap { seqs: earlier, cause: earlier_cause, .. } = &self.entries[at].1.delivery
            && earlier_cause == cause
        {
            seqs.start = earlier.start;
            self.entries.remove(at);
        }
    }

    fn pop(&mut self, take: Take, now: Time) -> Option<Entry> {
        if take == Take::Notices {
            return None;
        }
        let is_ready = |(turn, it): &mut (u64, Entry)| {
            let subscription = &mut self.streams[it.stream];
            let is_ready = subscription.ages.release(&mut it.delivery, now);
            subscription.held = subscription.held.or(Some((*turn, it.arrived))).filter(|_| !is_ready);
            is_ready
        };
        let Some(place) = self.entries.iter_mut().position(is_ready) else {
            // No tie will come for what is left, so its reader had better subscribe again.
            self.entries.retain(|_| self.ended.is_none());
            return None;
        };
        let (turn, entry) = self.entries.remove(place)?;
        let lent =
            Lent { turn, arrived: entry.arrived, stream: entry.stream, seq: entry.batch().map(Batch::seq) };
        self.lent.extend((take == Take::Lend).then_some(lent));
        Some(entry)
    }

    /// The turn and the arrival of the next thing that the reader has to read.
    fn unread(&self) -> Option<(u64, Time)> {
        let ready = || self.entries.iter().find(|(_, it)| self.streams[it.stream].ages.held_until.is_none());
        self.lent
            .front()
            .map(|lent| (lent.turn, lent.arrived))
            .or_else(|| ready().map(|(turn, entry)| (*turn, entry.arrived)))
    }

    /// Streams share the queue, so a reader that is late with one is behind in all.
    fn judge_reader(&mut self, now: Time) {
        if self.unread().is_some_and(|(_, arrived)| now.since(arrived) >= BEHIND) {
            self.streams.iter_mut().for_each(|subscription| subscription.live_from = self.turns);
        }
    }

    /// The next beginning or change of state that the reader has not been told of.
    fn notice(&mut self, now: Time) -> Option<Entry> {
        let (reached, ended) = (self.unread().map_or(self.turns, |(turn, _)| turn), self.ended.is_some());
        let draining = ended && !self.entries.is_empty();
        self.streams.iter_mut().enumerate().find_map(|(stream, subscription)| {
            if subscription.held.is_some_and(|(_, arrived)| now.since(arrived) >= BEHIND) {
                subscription.live_from = self.turns;
            }
            let reached = subscription.held.map_or(reached, |(turn, _)| turn.min(reached));
            let (begin, history) = subscription.begin.take().unzip();
            let delivery = begin.map(Delivery::Begin).or_else(|| {
                let state = match subscription.reported {
                    _ if draining => StreamState::Silent,
                    _ if ended => return None,
                    _ if now >= subscription.lease => StreamState::Silent,
                    Some(StreamState::Live) if reached < subscription.live_from => StreamState::Behind,
                    state => state?,
                };
                (subscription.told.replace(state) != Some(state)).then_some(Delivery::State(state))
            })?;
            Some(Entry::new(stream, delivery, now, history.unwrap_or_default()))
        })
    }
}

fn short_of_live(state: StreamState) -> StreamState {
    if state == StreamState::Live { StreamState::Behind } else { state }
}

/// One subscription's way into the queue. Its lane drops it at the end.
pub struct Inlet {
    queue: Queue,
    stream: usize,
    number: u64,
}

impl Inlet {
    pub fn new(queue: &Queue, stream: usize) -> Self {
        Self { queue: queue.clone(), stream, number: queue.lock().retire_inlet(stream) }
    }

    fn is_current(&self, shared: &Shared) -> bool {
        shared.streams[self.stream].inlets == self.number
    }

    pub fn push(&self, answer: Answer, arrived: Time) {
        if let Answer::Ties(ties) = &answer {
            // They come every second, and must not wake a reader that has nothing to read.
            let mut shared = self.queue.lock();
            if shared.ended.is_none() && shared.entries.is_empty() && shared.lent.is_empty() {
                return shared.tie(self.stream, ties.clone());
            }
        }
        // Leases and ties keep coming, so this runs though the reader is stopped.
        if Charge::is_excessive() {
            self.queue
                .update(|shared| shared.recall_if(self.stream, |_, queued| arrived.since(queued) >= BEHIND));
        }
        self.queue.update(|shared| match answer {
            _ if !self.is_current(shared) => {}
            Answer::Delivery(delivery) => shared.push(Entry::new(self.stream, delivery, arrived, 0)),
            Answer::Cancelled { before, .. } | Answer::Outlived(before) => {
                shared.recall_below(self.stream, before)
            }
            Answer::History(history) => shared.streams[self.stream].history = history,
            Answer::Awaited(is_awaited) => shared.streams[self.stream].is_awaited = is_awaited,
            Answer::Lease(until) => shared.streams[self.stream].lease = until,
            Answer::Ties(ties) => shared.tie(self.stream, ties),
            // What is lent is out of reach, so its reader has to subscribe again.
            Answer::ClockLost if !shared.lent.is_empty() => {
                shared.entries.clear();
                shared.ended = Some(End::Interrupted);
            }
            // A topology overtook the subscription, which then ends like one that had begun.
            Answer::Failed(reason) if reason == Unavailable::NoLane.to_string() => {}
            Answer::Failed(reason) => shared.ended = Some(End::Refused(reason)),
            _ => {}
        });
    }
}

impl Drop for Inlet {
    fn drop(&mut self) {
        self.queue.update(|shared| {
            let closed = self.is_current(shared).then_some(self.stream);
            shared.closed.extend(closed);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use bytes::Bytes;
    use rankcast_topology::{Sample, StreamId};
    use rankcast_wire::{Flight, FlightHeader, Hashed, Tie, api::Publish};

    use super::*;

    const LEASE: Time = Time(3_500_000);

    fn gap(seqs: Range<u64>, cause: GapCause) -> Answer {
        Answer::Delivery(Delivery::Gap { seqs, cause, notice: Bytes::new() })
    }

    fn batch() -> Batch {
        let mesh = Sample::new().stream("s", &["a"]).receiver("x", &["a"]).mesh();
        let header = FlightHeader {
            deployment: mesh.deployment,
            stream: StreamId(0),
            signer: mesh.node_named("s").unwrap(),
            epoch: 1,
            plan: Default::default(),
            code: mesh.code,
            accepted: Time(0),
            wall: 0,
            first: 1,
            generations: Vec::new(),
            lineage: None,
            version: None,
            counts: None,
        };
        let (publisher, payload) = ("p".into(), "open".into());
        let publish = Publish {
            publisher,
            request: 1,
            resumes: false,
            repeats: false,
            epoch: None,
            valid_for_ms: Some(60_000),
            made: None,
            to: Default::default(),
            payload,
        };
        Flight::sign(header, vec![Hashed::new(publish)], &Sample::key("s")).batches().next().unwrap()
    }

    fn state(state: StreamState) -> Answer {
        Answer::Delivery(Delivery::State(state))
    }

    fn drain(queue: &Queue, take: Take, now: Time) -> Vec<String> {
        let next = || match queue.poll_pop(take, now, &mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(Entry { stream, delivery: Delivery::Gap { seqs, .. }, .. })) => {
                Some(format!("{stream}: {seqs:?}"))
            }
            Poll::Ready(Ok(Entry { stream, delivery, .. })) => Some(format!("{stream}: {delivery:?}")),
            _ => None,
        };
        std::iter::from_fn(next).collect()
    }

    fn add(queue: &Queue) -> Inlet {
        queue.add_stream(Time(0));
        let stream = queue.lock().streams.len() - 1;
        Inlet::new(queue, stream)
    }

    #[test]
    fn a_stream_that_cannot_begin_is_silent() {
        let queue = Queue::default();
        let inlet = add(&queue);
        assert_eq!(drain(&queue, Take::Read, Time(0)), [""; 0]);
        let due = queue.deadline().unwrap();
        assert!(due <= LEASE);
        assert_eq!(drain(&queue, Take::Read, due), ["0: State(Silent)"]);
        inlet.push(Answer::Delivery(Delivery::Begin(7)), due);
        inlet.push(Answer::Lease(due + BEHIND), due);
        inlet.push(state(StreamState::Live), due);
        assert_eq!(drain(&queue, Take::Read, due), ["0: Begin(7)", "0: State(Live)"]);
    }

    /// A stream that is known to be live, with two events to read.
    fn live_with_two() -> (Queue, Inlet) {
        let queue = Queue::default();
        let inlet = add(&queue);
        inlet.push(Answer::Lease(LEASE), Time(0));
        inlet.push(state(StreamState::Live), Time(0));
        assert_eq!(drain(&queue, Take::Read, Time(0)), ["0: State(Live)"]);
        [1..2, 2..3].into_iter().for_each(|seqs| inlet.push(gap(seqs, GapCause::LogRestarted), Time(0)));
        (queue, inlet)
    }

    #[test]
    fn silence_goes_first_and_live_waits_its_turn() {
        let (queue, inlet) = live_with_two();
        inlet.push(state(StreamState::Silent), Time(0));
        assert_eq!(drain(&queue, Take::Notices, Time(0)), ["0: State(Silent)"]);
        inlet.push(state(StreamState::Live), Time(0));
        assert_eq!(
            drain(&queue, Take::Read, Time(0)),
            ["0: State(Behind)", "0: 1..2", "0: 2..3", "0: State(Live)"]
        );
    }

    #[test]
    fn a_lease_ends_with_no_word_from_the_lane() {
        let (queue, inlet) = live_with_two();
        assert_eq!(drain(&queue, Take::Notices, Time(0) + BEHIND), ["0: State(Behind)"]);
        assert_eq!(queue.deadline(), Some(LEASE));
        assert_eq!(drain(&queue, Take::Notices, Time(LEASE.0 - 1)), [""; 0]);
        assert_eq!(drain(&queue, Take::Read, LEASE), ["0: State(Silent)", "0: 1..2", "0: 2..3"]);
        assert_eq!(queue.deadline(), None);
        inlet.push(Answer::Lease(LEASE + BEHIND), LEASE);
        assert_eq!(drain(&queue, Take::Read, LEASE), ["0: State(Live)"]);
    }

    #[test]
    fn a_late_reader_is_behind() {
        let (queue, _inlet) = live_with_two();
        let events = drain(&queue, Take::Read, Time(0) + BEHIND);
        assert_eq!(events, ["0: State(Behind)", "0: 1..2", "0: 2..3", "0: State(Live)"]);
    }

    #[test]
    fn so_is_one_that_takes_only_notices() {
        let (queue, _inlet) = live_with_two();
        let due = Time(0) + BEHIND;
        assert_eq!(queue.deadline(), Some(due));
        assert_eq!(drain(&queue, Take::Notices, Time(due.0 - 1)), [""; 0]);
        assert_eq!(drain(&queue, Take::Notices, due), ["0: State(Behind)"]);
    }

    #[test]
    fn what_is_lent_counts_as_unread() {
        let ((queue, _inlet), late) = (live_with_two(), Time(0) + BEHIND);
        assert_eq!(drain(&queue, Take::Lend, Time(0)), ["0: 1..2", "0: 2..3"]);
        queue.confirm(1, late);
        assert_eq!(drain(&queue, Take::Lend, late), ["0: State(Behind)"]);
        queue.confirm(1, late);
        assert_eq!(drain(&queue, Take::Lend, late), ["0: State(Live)"]);
    }

    fn secs(seconds: u64) -> Time {
        Time(seconds * 1_000_000)
    }

    /// A tie by which the stream clock showed `most` when the local one showed `drawn`, in seconds.
    fn tie(since: u64, most: u64, drawn: u64) -> Answer {
        let (epochs, lapses) = ((since, 2), secs(drawn + 2));
        let tie = Tie { epochs, floor: Time(0), most: secs(most), drawn: secs(drawn), lapses };
        Answer::Ties(Ties { list: vec![tie], ..Ties::default() })
    }

    /// Adds a stream with a batch that has just been stamped.
    fn add_with_batch(queue: &Queue) -> Inlet {
        let inlet = add(queue);
        inlet.push(tie(1, 0, 0), Time(0));
        let age = Some(Duration::ZERO);
        inlet.push(Answer::Delivery(Delivery::Batch { batch: batch(), age, stale: false }), Time(0));
        inlet
    }

    /// The stream of each batch that can be taken at this second, its age in seconds, and whether it is stale.
    fn ages(queue: &Queue, take: Take, now: u64) -> Vec<(usize, Option<u64>, bool)> {
        let next = || match queue.poll_pop(take, secs(now), &mut Context::from_waker(Waker::noop())) {
            Poll::Ready(entry) => entry.ok(),
            Poll::Pending => None,
        };
        let aged = |entry: Entry| match entry.delivery {
            Delivery::Batch { age, stale, .. } => Some((entry.stream, age.map(|age| age.as_secs()), stale)),
            _ => None,
        };
        std::iter::from_fn(next).filter_map(aged).collect()
    }

    #[test]
    fn a_batch_that_waits_gets_its_age_from_the_latest_tie() {
        for (since, most, expected) in
            [(1, 30, (0, Some(30), false)), (1, 70, (0, Some(70), true)), (2, 30, (0, None, true))]
        {
            let queue = Queue::default();
            let inlet = add_with_batch(&queue);
            inlet.push(tie(since, most, 1), secs(1));
            assert_eq!(ages(&queue, Take::Read, 1), [expected]);
        }
    }

    #[test]
    fn with_no_tie_a_command_waits_while_it_is_valid_and_holds_up_no_other_stream() {
        let queue = Queue::default();
        let inlets = [(); 3].map(|()| add_with_batch(&queue));
        inlets[2].push(tie(1, 5, 5), secs(5));
        assert_eq!(ages(&queue, Take::Read, 5), [(2, Some(5), false)]);
        inlets[1].push(tie(1, 40, 20), secs(20));
        assert_eq!(ages(&queue, Take::Read, 20), [(1, Some(40), false)]);
        assert_eq!(queue.deadline(), Some(secs(65)));
        assert_eq!(ages(&queue, Take::Read, 65), [(0, None, true)]);
    }

    #[test]
    fn a_stream_is_not_live_while_its_next_batch_has_long_awaited_a_tie() {
        let queue = Queue::default();
        let inlet = add_with_batch(&queue);
        inlet.push(Answer::Lease(secs(99)), Time(0));
        let mut shared = queue.lock();
        (shared.streams[0].reported, shared.streams[0].told) =
            (Some(StreamState::Live), Some(StreamState::Live));
        drop(shared);
        assert_eq!(drain(&queue, Take::Lend, secs(21)), ["0: State(Behind)"]);
        inlet.push(tie(1, 21, 21), secs(21));
        assert_eq!(ages(&queue, Take::Lend, 21), [(0, Some(21), false)]);
        queue.confirm(1, secs(21));
        assert_eq!(drain(&queue, Take::Lend, secs(21)), ["0: State(Live)"]);
    }

    #[test]
    fn a_stop_of_the_clock_recalls_what_is_lent() {
        let queue = Queue::default();
        let inlet = add_with_batch(&queue);
        inlet.push(Answer::ClockLost, Time(0));
        assert_eq!(ages(&queue, Take::Lend, 0), [(0, Some(0), false)]);
        inlet.push(Answer::ClockLost, Time(0));
        let popped = queue.poll_pop(Take::Lend, Time(0), &mut Context::from_waker(Waker::noop()));
        assert!(matches!(popped, Poll::Ready(Err(Error::Interrupted))));
    }

    #[test]
    fn what_is_left_of_an_ended_feed_is_not_live() {
        let (queue, _inlet) = live_with_two();
        queue.interrupt();
        assert_eq!(drain(&queue, Take::Read, Time(0)), ["0: State(Silent)", "0: 1..2", "0: 2..3"]);
    }

    #[test]
    fn unread_notices_do_not_pile_up() {
        let queue = Queue::default();
        let inlets = [add(&queue), add(&queue)];
        inlets.iter().for_each(|inlet| inlet.push(Answer::Lease(LEASE), Time(0)));
        for seq in 1..1000 {
            for inlet in &inlets {
                inlet.push(gap(seq..seq + 1, GapCause::Expired), Time(0));
                inlet.push(
                    state(if seq % 2 == 0 { StreamState::Silent } else { StreamState::Behind }),
                    Time(0),
                );
            }
        }
        let events = drain(&queue, Take::Read, Time(0));
        assert_eq!(events, ["0: State(Behind)", "1: State(Behind)", "0: 1..1000", "1: 1..1000"]);
    }

    #[test]
    fn a_log_restart_stays_a_gap_of_its_own() {
        let queue = Queue::default();
        let inlet = add(&queue);
        inlet.push(gap(1..5, GapCause::Expired), Time(0));
        inlet.push(gap(5..9, GapCause::LogRestarted), Time(0));
        inlet.push(gap(9..12, GapCause::Expired), Time(0));
        assert_eq!(drain(&queue, Take::Read, Time(0)), ["0: 1..5", "0: 5..9", "0: 9..12"]);
    }

    #[test]
    fn a_refusal_outlasts_its_subscription() {
        let queue = Queue::default();
        add(&queue).push(Answer::Failed("beyond the head".into()), Time(0));
        let end = queue.poll_pop(Take::Read, Time(0), &mut Context::from_waker(Waker::noop()));
        assert!(matches!(end, Poll::Ready(Err(Error::Refused(reason))) if reason == "beyond the head"));
    }
}
