//! How many bytes of messages may be in flight.
//!
//! Where the link's rate is right, this never binds. But a path may have a deep queue before a line that is too fast to time,
//! or that others share, and a neighbour may be short of time. Neither loses anything until the feed is seconds late. So the
//! window shrinks when the least round trip of a round shows a queue (F4), as in LEDBAT. Loss is for the link's rate to judge.
//!
//! A line or a neighbour that stands still for a moment lengthens round trips too, and sending less would not shorten them.
//! So it allows for [`Stalls`]. Heavy loss lengthens single round trips, so a queue must then show in many.

use std::time::Duration;

use rankcast_wire::{Time, flow::HOLD};

use super::{HOST_DELAY, MOST_UNACKED, sorter::MOST_HELD, stalls::Stalls};
use crate::{
    Terms,
    flow::{Arrivals, Bucket, FASTEST_TIMED, Report},
};

/// The bytes a second that it may grow to where the link has no limit.
const UNLIMITED: f64 = 400e6;
/// The least window, and the first on a link whose rate is unknown, in packets.
const PACKETS: (f64, f64) = (8.0, 40.0);
/// The queue that messages may cause. The log may cause four times as much, as no frame is sent without it.
const TARGET: Duration = Duration::from_millis(8);
/// The least share by which it grows in a round.
const LEAST_STEP: f64 = 0.04;
/// A queue that outlasts its cuts by this long is part of the path.
const LASTING: Duration = Duration::from_millis(500);
/// Under heavy loss, a round shows a queue only with so many acknowledgements. Any one may be late for want of those before it,
/// or have come in a copy. But a queue delays them all.
const CONFIRMING: u32 = 8;
/// [`Stalls`] measures how far round trips swing. Where both hosts and the line stand still for much of the time, even the prompt
/// ones have waited, so a round trip may be so many swings longer than the least.
const STALLS_MET: u32 = 3;
/// A burst holds a few proofs, and is less than a busy flight, which goes at once too.
const MOST_BURST: usize = 256 << 10;
/// A neighbour may have so many bytes unacknowledged for each second of round trip, and this many on any path. All that
/// follows a lost packet stays for about three round trips.
const UNACKED: (f64, usize) = (120e6, 8 << 20);

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// No queue has shown, so it doubles in each round.
    SlowStart,
    /// A queue has stood `since` a round with this `round_trip` and `flight`.
    Draining { since: Time, round_trip: Duration, flight: f64 },
    /// It grows by a `step`, which doubles while no queue answers it.
    Avoidance { step: f64 },
}

/// What the link knows of its path, in bytes a second.
#[derive(Clone, Copy)]
pub(crate) struct Conditions {
    /// It may be infinite.
    pub rate: f64,
    pub feed_rate: f64,
    /// Whether either direction loses heavily.
    pub is_lossy: bool,
    pub near: Report,
    pub far: Report,
}

impl Conditions {
    /// Whether a heavy feed is most of what a line delivers, and that steadily. Then the line has not stood still. Acknowledgements
    /// cease only while a few flights in a row cross it.
    fn is_filled_by_feed(self) -> bool {
        let fills = |far: Arrivals| far.is_steady && 2.0 * self.feed_rate > f64::from(far.delivered);
        2.0 * self.feed_rate > FASTEST_TIMED && self.far.arrivals.is_some_and(fills)
    }
}

/// Some acknowledgements: when their newest packet was sent, its round trip, and their least.
#[derive(Clone, Copy)]
pub(crate) struct Sample {
    pub sent: Time,
    pub last: Duration,
    pub least: Duration,
    pub packets: u64,
}

/// One round trip's acknowledgements.
#[derive(Clone, Copy, Default)]
struct Round {
    began: Time,
    least: Option<Duration>,
    samples: u32,
    /// The bytes that were in flight as it began, which are those that it accounts for, and the most since.
    first: f64,
    flight: f64,
    acked: f64,
    /// Whether what it loses has been explained, as by reordering that the neighbour had yet to learn.
    is_excused: bool,
}

pub(crate) struct Window {
    packet: f64,
    declared: Duration,
    carries_log: bool,
    phase: Phase,
    size: f64,
    /// What was in flight in the last round of slow start.
    uncut: f64,
    /// The round trip with no queue, once there is a sample.
    base: Option<Duration>,
    /// What jitter adds to that while next to nothing is in flight. Under load, each packet waits for the slowest before it.
    jitter: Duration,
    stalls: Stalls,
    smoothed: Duration,
    /// The last few samples, the newest first.
    latest: [Duration; 8],
    round: Round,
    /// When it was last filled, and the highest rate that a feed has been sent at.
    filled: Time,
    pub most_feed: f64,
    pub flight: usize,
    /// Whether it, or its pace, held anything back when a batch last left.
    is_backlogged: bool,
    /// The bytes that may still go beyond it.
    burst: usize,
    /// Spreads it over a round trip.
    pace: Bucket,
}

impl Window {
    pub fn new(terms: &Terms) -> Self {
        Self {
            packet: terms.max_datagram as f64,
            declared: terms.round_trip,
            carries_log: terms.carries_log,
            phase: Phase::SlowStart,
            size: 0.0,
            uncut: 0.0,
            base: None,
            jitter: Duration::ZERO,
            stalls: Stalls::default(),
            smoothed: Duration::ZERO,
            latest: [Duration::MAX; _],
            round: Round::default(),
            filled: Time(0),
            most_feed: 0.0,
            flight: 0,
            is_backlogged: false,
            burst: 0,
            pace: Bucket::new(UNLIMITED, MOST_BURST as f64, HOLD / 2),
        }
    }

    /// The least round trip, or the declared one until there is a sample.
    pub fn base(&self) -> Duration {
        self.base.unwrap_or(self.declared)
    }

    /// The longest of the last few round trips, without any wait in this end's sorter. It is endless until there are enough.
    pub fn recent(&self) -> Duration {
        self.latest.into_iter().max().unwrap_or_default()
    }

    /// The bytes a second that it lets through.
    pub fn rate(&self) -> f64 {
        self.pace.rate()
    }

    /// The bytes that may be written now. Otherwise it says when to ask again, unless only an acknowledgement can make room.
    pub fn room(&self, now: Time, is_resending: bool) -> Result<usize, Option<Time>> {
        let room = if is_resending { self.size } else { self.size - self.flight as f64 };
        if self.burst == 0 && room < 2.0 * self.packet {
            return Err(None);
        }
        // Two at a time let the far end time the line.
        let paced =
            self.pace.allowance(now).map(|bytes| bytes.max(2 * self.packet as usize).min(room as usize));
        if self.burst > 0 { Ok(self.burst.max(paced.unwrap_or(0))) } else { paced.map_err(Some) }
    }

    /// The bytes that it leaves unused, if that is most of it and the path has no queue.
    pub fn spare(&self) -> Option<f64> {
        let is_idle = 2.0 * self.round.flight < self.size && !matches!(self.phase, Phase::Draining { .. });
        is_idle.then_some(self.size - self.round.flight)
    }

    /// Lets a message of so many bytes go at once, unless the path has been found full.
    pub fn allow_burst(&mut self, bytes: usize) {
        if matches!(self.phase, Phase::SlowStart) {
            self.burst = MOST_BURST.min(self.burst + bytes);
        }
    }

    pub fn sent(&mut self, now: Time, bytes: usize, more_wait: bool) {
        let free = bytes.min(self.burst);
        (self.burst, self.flight) = (self.burst - free, self.flight + bytes);
        self.is_backlogged = more_wait || 2.0 * self.flight as f64 > self.size;
        self.pace.spend(now, bytes - free, more_wait);
        self.round.flight = self.round.flight.max(self.flight as f64);
    }

    /// Lets it double again, as what it was cut for has been explained.
    pub fn forget_cuts(&mut self) {
        (self.phase, self.size) = (Phase::SlowStart, self.size.max(self.uncut));
        self.round.is_excused = true;
    }

    /// Takes any acknowledgements.
    pub fn update(&mut self, now: Time, sample: Option<Sample>, path: Conditions) {
        if let Some(Sample { sent, last, least, packets }) = sample {
            // The path had a long queue even when this end sent next to nothing, so what the window was cut for was others' too.
            if self.base.is_some_and(|base| least + LASTING < base) {
                self.forget_cuts();
            }
            self.base = Some(self.base.map_or(least, |base| base.min(least)));
            if path.is_filled_by_feed() {
                self.stalls = Stalls::default();
            } else if self.is_backlogged {
                self.stalls.note(sent + last, least, self.base());
            }
            let least = *self.round.least.insert(self.round.least.map_or(least, |before| before.min(least)));
            self.round.acked += packets as f64 * self.packet;
            self.round.samples = self.round.samples.saturating_add(1);
            self.smoothed = (7 * self.smoothed + last) / 8;
            self.latest.rotate_right(1);
            self.latest[0] = last;
            let (empty, target) = self.allowed(path);
            let is_in_doubt = path.is_lossy && least > empty + target && self.round.samples < CONFIRMING;
            if sent >= self.round.began && !is_in_doubt {
                let first = self.flight as f64;
                let round = std::mem::replace(
                    &mut self.round,
                    Round { began: now, first, flight: first, ..Round::default() },
                );
                self.end_round(now, round, [least, last], path);
            }
        }
        // Under jitter the least round trip is far below the usual one, and the shorter hold makes up for that.
        let usual = self.base() + path.near.hold.min(path.far.hold);
        let longest = self.base().max(self.declared) * 5 / 4
            + HOST_DELAY
            + 2 * self.jitter
            + path.near.wait()
            + path.far.wait();
        if self.flight == 0 && now >= self.filled + 4 * LASTING + 2 * longest {
            (self.filled, self.phase, self.size) = (now, Phase::SlowStart, 0.0);
        }
        // More would overflow the neighbour's sorter, which then gives up packets that are only late. Few wait the whole hold.
        let sorted = 1.15 * MOST_HELD as f64 * self.packet / path.far.hold.as_secs_f64();
        let most = ((2.0 * path.rate).min(UNLIMITED) * (longest + self.stalls.longest).as_secs_f64())
            .min(sorted * (usual + path.far.hold).max(HOST_DELAY).as_secs_f64())
            .min(self.most_unacked(path) as f64);
        self.most_feed = self.most_feed.max(path.feed_rate.min(path.rate));
        let least = match self.phase {
            Phase::SlowStart if self.carries_log || path.rate.is_finite() => most,
            // What a feed has ceased to send is known to fit.
            Phase::SlowStart => {
                (PACKETS.1 * self.packet).max((self.most_feed - path.feed_rate) * usual.as_secs_f64())
            }
            // One round can meet several stalls, and pass for a queue. On a faster line, this floor would fill a real one.
            _ if path.rate < FASTEST_TIMED && self.is_held_up_by_stalls() => {
                // A shaper that has just faded passes for stalls, before the link's rate has followed it.
                let delivered = path.far.arrivals.map_or(0.0, |far| f64::from(far.delivered));
                path.rate.min(2.0 * delivered) * self.stalled_round_trip().as_secs_f64()
            }
            _ => 0.0,
        };
        // A tenth of the feed adds little to a path that is full.
        let share = path.feed_rate.min(path.rate) / 10.0 * (longest + TARGET).as_secs_f64();
        self.size = self.size.max(least).max(share).min(most).max(PACKETS.0 * self.packet);
        let round_trip = self.smoothed.clamp(usual, usual.max(longest));
        let gain = if matches!(self.phase, Phase::SlowStart) { 2.0 } else { 1.25 };
        self.pace
            .set_rate(now, (gain * self.size / round_trip.as_secs_f64()).min(sorted.min(1.25 * UNLIMITED)));
    }

    /// The most bytes that may be sent beyond the first that is unacknowledged. The neighbour has to keep them.
    pub fn most_unacked(&self, path: Conditions) -> usize {
        let round_trip = self.base().max(self.declared) + path.near.hold + path.far.hold;
        ((UNACKED.0 * round_trip.as_secs_f64()) as usize).clamp(UNACKED.1, MOST_UNACKED)
    }

    fn end_round(&mut self, now: Time, round: Round, [round_trip, last]: [Duration; 2], path: Conditions) {
        let (flight, is_least) = (round.flight, round.flight <= (PACKETS.0 + 2.0) * self.packet);
        if is_least {
            self.jitter = (7 * self.jitter + last.saturating_sub(self.base()).min(2 * TARGET)) / 8;
        }
        if matches!(self.phase, Phase::SlowStart) {
            self.uncut = flight;
        }
        // A path with no queue shows a flood only as loss. The link's rate takes some tenths of a second to follow that.
        if !round.is_excused && 4.0 * round.acked < round.first && round.first > 3.0 * PACKETS.1 * self.packet
        {
            (self.phase, self.size) =
                (Phase::Avoidance { step: LEAST_STEP }, (4.0 * round.acked).max(PACKETS.1 * self.packet));
            return;
        }
        let (empty, target) = self.allowed(path);
        let [fullness, newest] =
            [round_trip, last].map(|it| it.saturating_sub(empty).div_duration_f64(target));
        self.filled = if 4.0 * flight > self.size { now } else { self.filled };
        self.phase = match self.phase {
            Phase::Draining { since, round_trip: first, flight: then } if fullness > 1.0 => {
                // A queue of the window's own making gets shorter as less is in flight.
                let is_level = 8 * first.abs_diff(round_trip) < first.saturating_sub(empty);
                // A node that is short of time keeps packets waiting too. Taken for the path, that would widen the windows of repair.
                let is_of_path = !path.far.is_starved() && !path.near.is_starved();
                if now >= since + LASTING && is_of_path && (is_least || is_level && flight <= 0.7 * then) {
                    self.base = Some(round_trip.saturating_sub(path.far.wait()));
                    self.uncut = then;
                    return self.forget_cuts();
                }
                if is_level || is_least {
                    Phase::Draining { since, round_trip: first, flight: then }
                } else {
                    Phase::Draining { since: now, round_trip, flight }
                }
            }
            _ if fullness > 1.0 => Phase::Draining { since: now, round_trip, flight },
            Phase::Draining { .. } => Phase::Avoidance { step: LEAST_STEP },
            Phase::Avoidance { step } if self.is_backlogged && newest < 0.25 => {
                Phase::Avoidance { step: (1.5 * step).min(1.0) }
            }
            phase => phase,
        };
        let growth = |step: f64| 1.0 + (step * (1.0 - 2.0 * newest)).max(LEAST_STEP);
        self.size = match self.phase {
            Phase::Draining { .. } if is_least => self.size,
            Phase::Draining { .. } => {
                // What the path has just taken, for a round trip with most of the target in it.
                let fits = round.first * (empty + target * 3 / 4).div_duration_f64(last.max(round_trip));
                self.size.min(fits).max(self.size.min(flight) / 2.0)
            }
            _ if !self.is_backlogged || 4.0 * flight < self.size || newest > 1.0 => self.size,
            Phase::SlowStart => self.size * growth(1.0),
            Phase::Avoidance { step } => self.size * growth(step),
        };
    }

    /// Whether there are stalls, and they account for all that the usual round trip has beyond the least.
    fn is_held_up_by_stalls(&self) -> bool {
        self.stalls.longest > TARGET && self.smoothed <= self.stalled_round_trip()
    }

    /// The longest round trip that stalls explain.
    fn stalled_round_trip(&self) -> Duration {
        self.base() + STALLS_MET * self.stalls.longest
    }

    /// A round trip with no queue, and the queue that messages may add.
    fn allowed(&self, path: Conditions) -> (Duration, Duration) {
        // The least of a few samples still has the jitter of the way back, which this end's hold measures.
        let empty =
            self.base() + path.far.wait() + path.near.hold.max(2 * self.jitter).max(self.stalls.longest);
        // Each packet waits for its own bits to be sent, and perhaps for another's.
        let own =
            2.0 * self.packet * (self.base().as_secs_f64() / self.size.max(self.packet)).max(1.0 / path.rate);
        let target = if self.carries_log { 4 * TARGET } else { TARGET };
        (empty, target.max(Duration::from_secs_f64(own)).max(self.base() / 32))
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::{LinkId, NodeId};

    use super::*;

    #[test]
    fn a_queue_under_heavy_loss_must_show_in_many_acknowledgements() {
        let (mesh, usual) =
            (rankcast_topology::Sample::new().stream("s", &["r"]).mesh(), Duration::from_millis(1_300));
        let terms = Terms::new(&mesh, NodeId(0), LinkId(0)).unwrap();
        let terms = Terms { round_trip: usual, carries_log: false, ..terms };
        let (near, far) = Default::default();
        let path = Conditions { rate: 740e3, feed_rate: 0.0, is_lossy: true, near, far };
        let size_after = |late_ones: usize| {
            let (mut window, mut sent) = (Window::new(&terms), Time(0));
            for last in [usual].into_iter().chain(vec![2 * usual; late_ones]).chain([usual]) {
                sent = sent.max(window.round.began) + Duration::from_millis(1);
                window.sent(sent, 30_000, false);
                window.update(sent + last, Some(Sample { sent, last, least: last, packets: 21 }), path);
                window.flight = 0;
            }
            window.size
        };
        assert_eq!(size_after(CONFIRMING as usize - 1), size_after(0));
        assert!(size_after(CONFIRMING as usize) < size_after(0) / 2.0);
    }
}
