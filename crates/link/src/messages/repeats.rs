//! Copies and pings, which keep loss from holding messages up for long.
//!
//! Each loss of a packet holds up its stream for another round trip. On a long and very lossy path, some packet is always being
//! lost for the third or fourth time. So where the link has idle room, it copies what QUIC resends, and at worst everything.
//!
//! Copies take turns in that room until QUIC would resend anyway, so a clump of messages gets as many as a round trip holds.
//! They come late by design. So each is marked, lest it pass for reordering, and no round trip that it may explain counts as a queue.
//!
//! QUIC's probes back off without limit, and take a lost acknowledgement for a longer round trip. So the link sends its own.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rankcast_wire::{Time, earliest};

use super::{HOST_DELAY, ids::mark_copy};
use crate::{Terms, liveness::LEAST_PATIENCE};

/// A resending on a longer path costs more. So each such part of a round trip adds a copy of it, and from one, heavy loss has
/// every packet copied.
const LONG: Duration = Duration::from_millis(400);
/// A packet gets so many copies for each datagram of a mean run of losses, which leaves one run in 400 to outlast them. The most
/// are enough for runs of 30.
const COPIES: (f64, u32) = (6.0, 192);
/// Pings into a silence grow twice as far apart with each so many. A run must end in both directions before one is answered.
const PINGS: u32 = 64;
/// So that copying ends soon after the loss does.
const MOST_OWED: usize = 256 << 10;
/// A link that loses nothing is pinged after this long, or four round trips, as its neighbour may only be slow.
const PATIENCE: Duration = Duration::from_secs(1);

/// What a link has lately lost, in either direction.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Loss {
    #[default]
    None,
    Light,
    /// A tenth or more, in runs of this mean length.
    Heavy(f64),
}

/// A batch that is yet to be copied.
struct Copies {
    batch: Bytes,
    segment: usize,
    left: u32,
    /// When the next is due, the least time between two, and when the rest are of no use.
    due: Time,
    gap: Duration,
    until: Time,
}

pub(crate) struct Repeats {
    pub loss: Loss,
    pub round_trip: Duration,
    /// How long packets wait for the neighbour's thread. No ping can be answered sooner, and each adds to that wait.
    pub far_lag: Duration,
    /// The bytes that QUIC has lost, and that are yet to be copied.
    owed: usize,
    /// The next to be due comes first. These are the bytes of all their copies.
    waiting: VecDeque<Copies>,
    waiting_bytes: usize,
    /// When the newest batch that has been copied was first sent, and the time that its copies were spread over.
    copied: (Time, Duration),
    /// While a message is unacknowledged: when a packet last left, and the pings since the last acknowledgement.
    silence: Option<(Time, u32)>,
}

impl Repeats {
    /// A session's first datagram may end the handshake. QUIC resends it after three round trips, and a silent neighbour
    /// is given up after two and some time. So it is copied too, where that time is under a round trip.
    pub fn new(terms: &Terms) -> Self {
        let (loss, far_lag, waiting, waiting_bytes, copied, silence) = Default::default();
        let (round_trip, owed) = (terms.round_trip, (terms.round_trip > LEAST_PATIENCE).into());
        Self { loss, round_trip, far_lag, owed, waiting, waiting_bytes, copied, silence }
    }

    /// Takes the bytes that QUIC has just found lost. It resends before it sends anything new.
    pub fn lost(&mut self, bytes: usize) {
        self.owed = MOST_OWED.min(self.owed + bytes * self.resend_copies() as usize);
    }

    /// Takes an acknowledgement, after which something `is_unacked` or nothing is.
    pub fn acked(&mut self, is_unacked: bool) {
        self.silence = self.silence.filter(|_| is_unacked).map(|(at, _)| (at, 0));
    }

    /// Notes a batch that was sent while the window had so many `spare` bytes.
    pub fn sent(&mut self, now: Time, batch: &[u8], segment: usize, has_message: bool, spare: Option<f64>) {
        if has_message {
            self.silence = Some((now, self.silence.map_or(0, |(_, pings)| pings)));
        }
        let owed = batch.len().min(self.owed.next_multiple_of(segment));
        self.owed = self.owed.saturating_sub(owed);
        let Some(spare) = spare else { return };
        // Bare acknowledgements are many, and no window would show that their copies had filled the way back.
        let (len, copies, spread) = match self.loss {
            Loss::Heavy(run) if has_message && self.round_trip >= LONG => {
                // A batch takes a quarter of what is spare while its copies go, so they thin out as more of them wait.
                // What is resent has cost a round trip already, and all that waits is held up behind it.
                let taken = if owed > 0 { 0.0 } else { self.waiting_bytes as f64 };
                let fit = (spare / 4.0 - taken) / 4.0 / batch.len() as f64;
                (
                    batch.len(),
                    ((COPIES.0 * run).min(fit) as u32).clamp(self.resend_copies(), COPIES.1),
                    self.round_trip / 4,
                )
            }
            _ if owed > 0 => (owed, self.resend_copies(), self.round_trip / 16),
            _ => return,
        };
        let (batch, gap) = (Bytes::copy_from_slice(&batch[..len]), spread / copies);
        self.waiting_bytes += len * copies as usize;
        self.copied = (now, spread);
        self.queue(Copies {
            batch,
            segment,
            left: copies,
            due: now + gap,
            gap,
            until: now + self.round_trip,
        });
    }

    /// How much of the round trip of a packet that was `sent` then may be the wait for a copy.
    pub fn lateness(&self, sent: Time) -> Duration {
        if sent <= self.copied.0 { self.copied.1 } else { Duration::ZERO }
    }

    /// Whether a copy is due. One that is not `marked` and that the link has had no room for is dropped. Later, it would pass for
    /// reordering, and teach the neighbour to wait as long at every loss.
    pub fn has_copy(&mut self, now: Time, marked: bool) -> bool {
        let early = if marked { Duration::ZERO } else { self.round_trip * 5 / 8 };
        while let Some(late) = self.waiting.pop_front_if(|it| it.until + HOST_DELAY < now + early) {
            self.waiting_bytes -= late.batch.len() * late.left as usize;
        }
        self.waiting.front().is_some_and(|it| it.due <= now)
    }

    /// Puts the next copy in `buffer`, and returns its segment size.
    pub fn take_copy(&mut self, now: Time, marked: bool, buffer: &mut Vec<u8>) -> Option<usize> {
        let copies = self.waiting.pop_front()?;
        let segment = copies.segment;
        self.waiting_bytes -= copies.batch.len();
        buffer.extend_from_slice(&copies.batch);
        buffer.chunks_mut(segment).filter(|_| marked).for_each(mark_copy);
        self.queue(Copies { left: copies.left - 1, due: now + copies.gap, ..copies });
        Some(segment)
    }

    fn queue(&mut self, copies: Copies) {
        if copies.left > 0 {
            self.waiting.insert(self.waiting.partition_point(|it| it.due <= copies.due), copies);
        }
    }

    /// Whether a ping should find out now what has been lost.
    pub fn take_ping(&mut self, now: Time) -> bool {
        let is_due = self.ping_at().is_some_and(|at| at <= now);
        self.silence =
            self.silence.map(|(at, pings)| if is_due { (now, pings.saturating_add(1)) } else { (at, pings) });
        is_due
    }

    /// When the next ping is due, or a copy that is not due already.
    pub fn deadline(&self, now: Time) -> Option<Time> {
        earliest([self.waiting.front().map(|it| it.due).filter(|&due| due > now), self.ping_at()])
    }

    fn ping_at(&self) -> Option<Time> {
        let ((at, pings), round_trip) = (self.silence?, self.round_trip + self.far_lag + HOST_DELAY);
        let longest = PATIENCE.max(4 * round_trip);
        Some(
            at + match (self.loss, pings) {
                (Loss::Heavy(_), 1..) => longest.min(round_trip / 16 * (1 << (pings / PINGS).min(16))),
                (Loss::None, _) | (_, PINGS..) => longest,
                _ => 2 * round_trip,
            },
        )
    }

    /// Four leave one in a thousand of what a path that loses a quarter has to resend.
    fn resend_copies(&self) -> u32 {
        1 + (self.round_trip.div_duration_f64(LONG) as u32).min(3)
    }
}
