//! The sender's side of [credit](super::credit), for one stream on one link.
//!
//! ```text
//!              a grant
//! Unmetered ────────────▶ Metered
//!     ▲──────────────────────┘
//!      frames have waited for `LAPSE` with no grant
//! ```
//!
//! No frame is dropped, and none waits for longer than [`PATIENCE`]. So a neighbour that grants falsely, or not at all, delays
//! only its own frames.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rankcast_wire::Time;

use super::credit::Grant;

/// By then a reader has found that it is overloaded, and has said that it goes without its feed.
const PATIENCE: Duration = Duration::from_millis(500);
const LAPSE: Duration = PATIENCE.saturating_mul(2);
/// A stream's rate is taken over this long at least, so that a burst earns itself no room.
const RATE_SPAN: Duration = Duration::from_millis(100);
/// Another thread takes the grants, so a sender that waits looks for them this often.
const POLL: Duration = Duration::from_millis(1);
/// It sends an empty frame this often, which brings a grant even if the last ones or a whole window were lost.
const PERSIST: Duration = Duration::from_millis(20);
/// No link has a longer round trip.
const LONGEST_TRIP: Duration = Duration::from_secs(4);
/// A longer round trip comes to count as the link's own, by this part of the time that passes.
const FORGIVEN: u32 = 10;

/// Keeps frames back while the neighbour's socket has no room for them.
#[derive(Default)]
pub struct Throttle {
    /// Each with when it was offered.
    held: VecDeque<(Time, Vec<Bytes>)>,
    /// `None` while unmetered.
    meter: Option<Meter>,
    /// When the latest grant came.
    granted: Time,
    looked: Time,
}

struct Meter {
    grant: Grant,
    /// The least time lately from sending a datagram to the grant that covers it, less its wait in the socket.
    round_trip: Option<Duration>,
    /// When frames that are not known to have been read left, and the first one's number.
    sent: VecDeque<(Time, u32)>,
    /// How many frames were offered at each time of late, and in all.
    offers: VecDeque<(Time, u64)>,
    offered: u64,
    /// Since when frames have waited with no new grant, and when the next probe is due.
    stalled: Option<(Time, Time)>,
}

impl Throttle {
    /// Takes frames, which will leave together.
    pub fn offer(&mut self, frames: Vec<Bytes>, now: Time) {
        if let Some(meter) = &mut self.meter {
            meter.offers.push_back((now, frames.len() as u64));
            meter.offered += frames.len() as u64;
        }
        self.held.push_back((now, frames));
    }

    /// Frames that may leave. They would be numbered from `next`, and `grant` is the neighbour's latest.
    pub fn release(&mut self, next: u32, grant: Option<(Grant, Time)>, now: Time) -> Option<Vec<Bytes>> {
        let &(offered, _) = self.held.front()?;
        self.looked = now;
        // Nobody has read what was never sent.
        if let Some((grant, at)) = grant.filter(|&(it, at)| at > self.granted && !precedes(next, it.read)) {
            let since = at.since(std::mem::replace(&mut self.granted, at));
            self.meter.get_or_insert_with(|| Meter::new(grant)).take(grant, since);
        }
        self.meter.take_if(|meter| meter.stalled.is_some_and(|(since, _)| now >= since + LAPSE));
        if let Some(meter) = &mut self.meter {
            if !meter.has_room(next, now) {
                let (_, probe) = meter.stalled.get_or_insert((now, now + PERSIST));
                if now < offered + PATIENCE {
                    *Some(probe).filter(|probe| now >= **probe)? = now + PERSIST;
                    meter.sent.push_back((now, next));
                    return Some(vec![Bytes::new()]);
                }
            }
            meter.sent.push_back((now, next));
        }
        self.held.pop_front().map(|(_, frames)| frames)
    }

    /// When the oldest frames that wait were offered.
    pub fn held_since(&self) -> Option<Time> {
        self.held.front().map(|&(offered, _)| offered)
    }

    /// When to try [`Throttle::release`] again, if any frames wait.
    pub fn deadline(&self) -> Option<Time> {
        self.held.front().map(|_| self.looked + POLL)
    }
}

impl Meter {
    fn new(grant: Grant) -> Self {
        let (sent, offers) = Default::default();
        Self { grant, round_trip: None, sent, offers, offered: 0, stalled: None }
    }

    /// Takes a grant that came so long `since` the last.
    fn take(&mut self, grant: Grant, since: Duration) {
        if precedes(grant.read, self.grant.read) {
            return;
        }
        (self.grant, self.stalled) = (grant, None);
        let read = std::iter::from_fn(|| self.sent.pop_front_if(|(_, first)| precedes(*first, grant.read)));
        if let Some((left, _)) = read.last() {
            let most = self.round_trip.map_or(LONGEST_TRIP, |trip| trip + since.min(PERSIST) / FORGIVEN);
            self.round_trip = Some(grant.reached.since(left).min(most).min(LONGEST_TRIP));
        }
    }

    /// What is on the wire takes no room in the socket. Twice a round trip's frames are allowed for that, so no distance
    /// slows a stream, and one that was held up can catch up.
    fn has_room(&mut self, next: u32, now: Time) -> bool {
        let trips = 2 * self.round_trip.unwrap_or(LONGEST_TRIP);
        let span = RATE_SPAN.max(trips);
        while self.sent.pop_front_if(|(at, _)| now.since(*at) > LONGEST_TRIP).is_some() {}
        while let Some((_, frames)) = self.offers.pop_front_if(|(at, _)| now.since(*at) > span) {
            self.offered -= frames;
        }
        let on_the_wire = self.offered as f64 * trips.div_duration_f64(span);
        self.round_trip.is_none()
            || u64::from(next.wrapping_sub(self.grant.read))
                < u64::from(self.grant.window) + on_the_wire as u64
    }
}

/// Serial number arithmetic, as in RFC 1982.
fn precedes(earlier: u32, later: u32) -> bool {
    later.wrapping_sub(earlier).cast_signed() > 0
}

#[cfg(test)]
mod tests {
    use rankcast_topology::StreamId;

    use super::{super::credit::Credit, *};

    const STREAM: StreamId = StreamId(3);
    const WINDOW: u32 = 2_000;

    /// Offers 100 frames a millisecond for 3 s, to a reader `delay` ms away that `reads` in some milliseconds, over a link that
    /// `carries` in some. Returns the most that its socket held, and the longest that a frame was kept back in ms.
    fn run(delay: u64, reads: impl Fn(u64) -> bool, carries: impl Fn(u64) -> bool) -> (usize, u64) {
        let (mut throttle, mut credit, mut next) =
            (Throttle::default(), Credit::default(), u32::MAX - 120_000);
        let (mut down, mut up) = (VecDeque::new(), VecDeque::<(u64, Vec<u8>)>::new());
        let (mut fullest, mut longest, mut released) = (0, 0, 0);
        for ms in 0..4_000 {
            let now = Time(ms * 1_000);
            while let Some((_, grants)) = up.pop_front_if(|(at, _)| *at <= ms) {
                credit.take(&grants, now);
            }
            if ms < 3_000 {
                throttle.offer(vec![Bytes::from_static(b"frame"); 100], now);
            }
            while let Some(frames) = throttle.release(next, credit.taken.get(&STREAM).copied(), now) {
                next = next.wrapping_add(frames.len() as u32);
                down.extend(carries(ms).then_some((ms + delay, next, frames.len())));
                if frames.len() > 1 {
                    (longest, released) = (longest.max(ms - released), released + 1);
                }
            }
            fullest = down.iter().filter(|it| it.0 <= ms).map(|it| it.2).sum::<usize>().max(fullest);
            while let Some((at, read, count)) = down.pop_front_if(|(at, ..)| *at <= ms && reads(ms)) {
                let grants = credit.read(
                    STREAM,
                    Grant { read, window: WINDOW, reached: Time(at * 1_000) },
                    count == 1,
                    now,
                );
                up.extend(grants.filter(|_| carries(ms)).map(|grants| (ms + delay, grants)));
            }
        }
        assert_eq!(released, 3_000, "frames were dropped");
        (fullest, longest)
    }

    #[test]
    fn a_reader_that_stalls_finds_little_more_than_its_window() {
        let (fullest, longest) = run(1, |ms| !(1_100..1_300).contains(&ms), |_| true);
        assert!(fullest < 2_700 && (150..200).contains(&longest), "{fullest} {longest}");
    }

    #[test]
    fn no_distance_holds_a_stream_up() {
        assert_eq!([1, 30, 90, 400].map(|delay| run(delay, |_| true, |_| true).1), [0; 4]);
    }

    #[test]
    fn a_probe_ends_the_wait_for_a_window_that_was_lost() {
        assert!(run(1, |_| true, |ms| !(1_000..1_050).contains(&ms)).1 < 60);
    }

    #[test]
    fn a_reader_that_falls_silent_holds_no_frame_up_for_long() {
        assert_eq!(run(1, |ms| ms < 500, |_| true).1, PATIENCE.as_millis() as u64);
    }
}
