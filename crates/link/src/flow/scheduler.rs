//! Shares a link's rate out among all that it sends (F2). It counts bytes, and never looks inside them.
//!
//! Priorities share by start-time fair queueing, with weights so far apart that the order is nearly strict, and nothing
//! starves. Lanes take turns within a priority. Frames wait here, and any thread releases them. Messages wait with the link's
//! own thread, which asks for their turn.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rankcast_topology::SEAL_BYTES;
use rankcast_wire::{
    Lane, Time,
    flow::{HOLD, Priority},
};

use super::{
    bucket::{AHEAD, BURST, Bucket},
    spacing::TIMED_BYTES,
    totals::Sent,
};
use crate::MAX_BATCH_BYTES;

/// For each [`Priority`]. A backlog keeps a tenth beside a feed that would take everything.
const WEIGHTS: [f64; 4] = [36.0, 18.0, 9.0, 1.0];
/// What goes ahead of frames does not wait for the line to be free, unless more than this has yet to leave. On a slow line
/// one datagram takes longer, and a few would overflow its queue.
const MOST_UNSENT: Duration = Duration::from_millis(20);
/// On a line that has been timed, one long datagram in so many follows the last in half the time. That shows if it has widened.
const PROBES: u32 = 8;
/// A loan leaves at so many times the rate.
pub(super) const LOAN_PACE: f64 = 8.0;
/// A frame of the feed may wait this long, beyond the time that the link needs for so many bytes, which are a large flight.
const PATIENCE: (Duration, f64) = (Duration::from_millis(100), 160_000.0);

/// One lane's frames of one priority, each with when it came.
struct Queue {
    lane: Lane,
    frames: VecDeque<(Time, Bytes)>,
    bytes: usize,
}

pub(crate) struct Scheduler {
    bucket: Bucket,
    declared: f64,
    headers: usize,
    /// For each priority, the lanes with frames waiting, the next to go first.
    queues: [VecDeque<Queue>; 4],
    /// In virtual time: when each priority's last turn ended, and when the latest turn began.
    finished: [f64; 4],
    clock: f64,
    /// While it probes: the long datagrams so far, and the bytes that the next one pays for.
    probe: Option<(u32, usize)>,
    /// The bytes that may still go beyond the rate, and until when.
    loan: (f64, Time),
    pub sent: Sent,
    /// Frames dropped so far.
    pub shed: u64,
}

impl Scheduler {
    /// For a link of `declared` bytes a second, which may be infinite. Each datagram's `headers` are part of them.
    pub fn new(declared: f64, headers: usize) -> Self {
        let (queues, finished, clock, probe, loan, sent, shed) = Default::default();
        Self {
            bucket: Bucket::new(declared, f64::INFINITY, HOLD),
            declared,
            headers,
            queues,
            finished,
            clock,
            probe,
            loan,
            sent,
            shed,
        }
    }

    pub fn rate(&self) -> f64 {
        self.bucket.rate()
    }

    pub fn set_rate(&mut self, now: Time, rate: f64, probes: bool) {
        self.bucket.set_rate(now, rate.min(self.declared));
        self.probe = probes.then(|| self.probe.unwrap_or_default());
    }

    /// See [`Bucket::set_lag`].
    pub fn set_lag(&mut self, lag: Duration) {
        self.bucket.set_lag(lag);
    }

    /// Lets so many bytes go beyond the rate, `until` then.
    pub fn lend(&mut self, bytes: f64, until: Time) {
        self.loan = (bytes, until);
    }

    /// What is left of them.
    pub fn loan(&self, now: Time) -> f64 {
        if now <= self.loan.1 { self.loan.0 } else { 0.0 }
    }

    /// Sends nothing for so long, while the line works off its queue.
    pub fn pause(&mut self, now: Time, span: Duration) {
        if self.rate().is_finite() {
            self.bucket.spend(now, self.bucket.bytes_in(span.as_micros() as f64), true);
        }
    }

    /// Takes frames, and hands them straight back if the link has no limit. A full queue refuses whole offers, as part of an
    /// emission is of little use.
    pub fn offer(
        &mut self,
        now: Time,
        lane: Lane,
        priority: Priority,
        frames: Vec<Bytes>,
    ) -> Option<Vec<Bytes>> {
        let bytes = frames.iter().map(|frame| frame.len() + SEAL_BYTES + self.headers).sum::<usize>();
        self.sent.feed += if priority == Priority::Feed { bytes as f64 } else { 0.0 };
        if self.rate().is_infinite() && self.next_frames().is_none() {
            self.charge(now, None, bytes, frames.len(), false);
            return Some(frames);
        }
        if frames.is_empty()
            || self.queued(lane, priority)
                >= self.bucket.bytes_in(self.patience().as_micros() as f64).min(32 << 20)
        {
            self.shed += frames.len() as u64;
            return None;
        }
        self.bucket.spend(now, 0, true);
        let turns = &mut self.queues[priority as usize];
        let queue = match turns.iter().position(|queue| queue.lane == lane) {
            Some(at) => &mut turns[at],
            None => turns.push_back_mut(Queue { lane, frames: VecDeque::new(), bytes: 0 }),
        };
        queue.bytes += bytes;
        queue.frames.extend(frames.into_iter().map(|frame| (now, frame)));
        None
    }

    /// The next lane's frames that may go now.
    pub fn release(&mut self, now: Time) -> Option<(Lane, Vec<Bytes>)> {
        let (priority, allowance) =
            (self.next_frames()?, self.bucket.allowance(now).ok()?.min(MAX_BATCH_BYTES - 2048));
        let patience = if priority == Priority::Feed as usize { self.patience() } else { Duration::MAX };
        let mut queue = self.queues[priority].pop_front()?;
        let (lane, mut frames, mut spent) = (queue.lane, Vec::new(), 0);
        while spent < allowance
            && let Some((came, frame)) = queue.frames.pop_front()
        {
            let bytes = frame.len() + SEAL_BYTES + self.headers;
            queue.bytes -= bytes;
            if now.since(came) > patience {
                self.shed += 1;
            } else {
                spent += bytes;
                frames.push(frame);
            }
        }
        debug_assert_eq!(queue.bytes == 0, queue.frames.is_empty());
        self.queues[priority].extend((queue.bytes > 0).then_some(queue));
        self.charge(now, Some(priority), spent, frames.len(), false);
        Some((lane, frames))
    }

    /// When more frames may go, if any wait. A feed sleeps for half a burst more, in which a line as wide as declared still has
    /// that burst to send, and then sends for all that time.
    pub fn deadline(&self) -> Option<Time> {
        let strides = self.rate() == self.declared && !self.queues[Priority::Feed as usize].is_empty();
        self.next_frames().map(|_| self.bucket.ready_at() + if strides { BURST / 2 } else { Duration::ZERO })
    }

    /// Whether a pulse or a knock may go now, or else when.
    pub fn pulse_allowance(&self, now: Time) -> Result<(), Time> {
        let at = Time(self.bucket.ready_at().0.saturating_sub(MOST_UNSENT.as_micros() as u64));
        if at <= now { Ok(()) } else { Err(at) }
    }

    /// The bytes of messages that may go now, or else when to ask again. Those of no priority get only what is idle.
    pub fn allowance(&self, now: Time, priority: Option<Priority>) -> Result<usize, Time> {
        let Some(frames) = self.next_frames() else { return self.bucket.allowance(now) };
        if priority.is_some_and(|it| (self.start(it as usize), it as usize) <= (self.start(frames), frames)) {
            return self.pulse_allowance(now).map(|()| self.bucket.bytes_in(AHEAD.as_micros() as f64));
        }
        Err(self.bucket.ready_at().max(now + AHEAD))
    }

    /// Accounts for so many datagrams that are no frames, with so many bytes between them. More may `wait` behind them.
    pub fn spend(
        &mut self,
        now: Time,
        priority: Option<Priority>,
        bytes: usize,
        datagrams: usize,
        wait: bool,
    ) {
        self.charge(now, priority.map(|it| it as usize), bytes + datagrams * self.headers, datagrams, wait);
    }

    /// The bytes of a lane's frames that wait.
    pub fn queued(&self, lane: Lane, priority: Priority) -> usize {
        self.queues[priority as usize].iter().find(|queue| queue.lane == lane).map_or(0, |queue| queue.bytes)
    }

    /// Drops all frames, and goes back to the declared rate, as the next session may find another path.
    pub fn reset(&mut self, now: Time) {
        self.queues = Default::default();
        self.set_rate(now, self.declared, false);
        self.bucket.set_lag(Duration::ZERO);
        self.bucket.spend(now, 0, false);
    }

    fn charge(&mut self, now: Time, priority: Option<usize>, bytes: usize, datagrams: usize, wait: bool) {
        let wait = wait || self.next_frames().is_some();
        let (is_timed, mut paid) = (bytes >= datagrams.max(1) * TIMED_BYTES, bytes);
        if let Some((count, owed)) = self.probe.as_mut().filter(|_| is_timed) {
            *count = (*count + 1) % PROBES;
            let deferred = if *count == 0 { bytes / 2 } else { 0 };
            paid = bytes - deferred + std::mem::replace(owed, deferred);
        }
        let borrowed = self.loan(now).min(paid as f64 * (1.0 - 1.0 / LOAN_PACE));
        self.loan.0 -= borrowed;
        self.sent.borrowed += borrowed;
        self.bucket.spend(now, paid - borrowed as usize, wait);
        let is_train = is_timed && (datagrams > 1 || wait && self.bucket.ready_at() > now);
        self.sent.all += bytes as f64;
        self.sent.in_trains += if is_train { bytes as f64 } else { 0.0 };
        if let Some(priority) = priority {
            self.clock = self.start(priority);
            self.finished[priority] = self.clock + bytes as f64 / WEIGHTS[priority];
        }
    }

    fn start(&self, priority: usize) -> f64 {
        self.finished[priority].max(self.clock)
    }

    /// The priority whose frames go next.
    fn next_frames(&self) -> Option<usize> {
        let waiting = (0..WEIGHTS.len()).filter(|&priority| !self.queues[priority].is_empty());
        waiting.min_by(|&a, &b| self.start(a).total_cmp(&self.start(b)))
    }

    fn patience(&self) -> Duration {
        PATIENCE.0 + Duration::from_secs_f64(PATIENCE.1 / self.rate())
    }
}
