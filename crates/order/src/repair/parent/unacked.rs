//! The answers that a parent has sent on one link, and that the child has yet to acknowledge.
//!
//! A statement of a cursor crosses the answers that are on their way. So the parent leaves their batches out of it, until
//! it shows that they have come or are lost. As in RFC 9002, an answer is lost when a later one has come, and a ping stands
//! in for that later one if there is none.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rangemap::RangeSet;
use rankcast_wire::{MAX_BATCH_BYTES, MAX_FLIGHT_GENERATIONS, Seq, Time, flow::HOLD};

use crate::{
    fetch::RENEWAL,
    message::{MAX_HOLES, Serial, TRACKS},
    repair::want::Meter,
    routes::Routes,
};

/// Round trips and losses are moving means of about so many answers.
const SMOOTHING: u32 = 8;

/// The bytes of frames that may always be on their way. All streams together get one flight of the largest batches.
pub(crate) fn least_window(routes: &Routes) -> u64 {
    (routes.fraction() * (MAX_FLIGHT_GENERATIONS * MAX_BATCH_BYTES) as f64) as u64 + MAX_BATCH_BYTES as u64
}

struct Sent {
    number: u32,
    /// A ping has none.
    seqs: Range<Seq>,
    bytes: u64,
    at: Time,
    /// Whether it or a later answer of its track has been acknowledged.
    is_passed: bool,
}

#[derive(Default)]
pub(super) struct Unacked {
    tracks: [VecDeque<Sent>; TRACKS],
    /// The batches in all of those.
    pub seqs: RangeSet<Seq>,
    /// The bytes of frames that are on their way, and of those that have lately come.
    framed: u64,
    delivered: Meter,
    /// How long frames take to be acknowledged, queues included.
    round_trip: Duration,
    /// The share of framed answers that were lost in spite of their spares.
    pub loss: f32,
    /// Since when every one has been lost.
    pub failing_since: Option<Time>,
}

impl Unacked {
    pub fn len(&self) -> usize {
        self.tracks.iter().map(VecDeque::len).sum()
    }

    pub fn push(&mut self, serial: Serial, seqs: Range<Seq>, bytes: u64, now: Time) {
        let queue = &mut self.tracks[usize::from(serial.track)];
        // Pings that pile up show that the child acknowledges nothing. The last is worth as much as all.
        if queue.iter().rev().take_while(|sent| sent.seqs.is_empty()).nth(MAX_HOLES).is_some() {
            queue.pop_back();
        }
        self.seqs.extend(Some(seqs.clone()).filter(|seqs| !seqs.is_empty()));
        self.framed += if serial.is_framed() { bytes } else { 0 };
        queue.push_back(Sent { number: serial.number, seqs, bytes, at: now, is_passed: false });
    }

    /// Whether more frames may go. Nothing else holds them back on an uncapped link, so this bounds the queue that they make
    /// anywhere up to the child's lane: a `least` round trip and [`HOLD`] (F4).
    pub fn has_room_for_frames(&self, least: Duration, routes: &Routes, now: Time) -> bool {
        let stream = routes.batches_in(2 * least) * routes.batch_bytes() as u64;
        self.framed < least_window(routes) + stream.max(self.delivered.read(span(least), now))
    }

    /// Takes a statement's acknowledgements, and what it still `lacks`. Returns the tracks on which to send a ping.
    /// Frames wait longer if either end `is_busy`.
    pub fn settle(
        &mut self,
        acks: [u32; TRACKS],
        lacks: &RangeSet<Seq>,
        (least, is_busy): (Duration, bool),
        now: Time,
    ) -> Vec<u8> {
        let (mut silent, is_lacking) =
            (Vec::new(), |sent: &Sent| !sent.seqs.is_empty() && lacks.overlaps(&sent.seqs));
        for (track, (queue, number)) in (0..).zip(self.tracks.iter_mut().zip(acks)) {
            let is_framed = Serial { track, number }.is_framed();
            if let Some(at) = queue.iter().position(|sent| sent.number == number && !sent.is_passed) {
                let latest = now.since(queue[at].at);
                let mean = (self.round_trip * (SMOOTHING - 1) + latest) / SMOOTHING;
                self.round_trip = if is_framed { latest.max(mean) } else { self.round_trip };
                queue.range_mut(..=at).for_each(|sent| sent.is_passed = true);
            }
            // Messages come in order, or a full queue has dropped them. Frames may overtake each other, or all be lost.
            let (reordered, timeout) = (
                self.round_trip * 9 / 8,
                2 * self.round_trip + span(least) + if is_busy { RENEWAL } else { 4 * HOLD },
            );
            queue.retain(|sent| {
                let (age, lacks) = (now.since(sent.at), is_lacking(sent));
                let stays = if is_framed {
                    age < timeout && (!sent.is_passed || lacks && age < reordered)
                } else {
                    !sent.is_passed
                };
                if !stays && !sent.seqs.is_empty() {
                    self.seqs.remove(sent.seqs.clone());
                    if is_framed {
                        self.framed -= sent.bytes;
                        self.delivered.add(
                            if sent.is_passed && !lacks { sent.bytes } else { 0 },
                            span(least),
                            now,
                        );
                        self.failing_since = self.failing_since.or(Some(now)).filter(|_| lacks);
                        self.loss += (f32::from(lacks) - self.loss) / SMOOTHING as f32;
                    }
                }
                stays
            });
            // Each ping waits as long again as the oldest answer had.
            if let Some((first, last)) =
                queue.iter().find(|sent| !sent.is_passed && !sent.seqs.is_empty()).zip(queue.back())
            {
                let pause =
                    if last.seqs.is_empty() { last.at.since(first.at).min(RENEWAL) } else { Duration::ZERO };
                silent.extend((now >= last.at + pause.max(span(least))).then_some(track));
            }
        }
        silent
    }

    pub fn check(&self) {
        let framed = self.tracks[TRACKS / 2..].iter().flatten().map(|sent| sent.bytes);
        assert_eq!(self.framed, framed.sum::<u64>());
        assert!(self.len() > 0 || self.seqs.is_empty(), "a batch counts as on its way, though no answer is");
    }
}

fn span(least_round_trip: Duration) -> Duration {
    2 * least_round_trip + HOLD
}
