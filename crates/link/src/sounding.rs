//! Measures a line for its operators, with the datagrams that cross it anyway. Nothing here steers the link.
//!
//! **The round trip.** From format 7, a few pulses and soft datagrams a second carry a *stamp*: a byte of flags, the sender's
//! clock, and the *transit* of the last stamp that it got (4 B each, in microseconds). A transit is the time at which a stamp reached
//! the machine, less the clock in it. Two opposite transits add up to a round trip, as the clocks' offsets cancel. Neither has
//! any time in it that a node has waited for a processor.
//!
//! **The rate.** A small pulse and its full-size twin leave together, so the second arrives as much later as the line takes to send
//! it. That shows a narrow line even while it is idle. Jitter parts them too, so several gaps in a row must agree.

use std::time::Duration;

use bytes::Buf;
use rankcast_wire::{BEAT, Time};

use crate::{
    Terms,
    datagram::number_in,
    flow::Reports,
    liveness::{PADDED, TWIN},
};

pub(crate) const STAMP_BYTES: usize = 9;
/// Neither a pulse's report nor a soft message starts with a byte as high as this.
const STAMP: u8 = 0xFC;
const HAS_TRANSIT: u8 = 1;
/// Asks for a twin with the next beat.
const WANTS_TWIN: u8 = 2;
/// A radio that sends in time slots can part twins by this much, whatever its rate.
const SLOT: Duration = Duration::from_millis(10);
/// So many gaps in a row must lie within this factor of each other.
const AGREEMENT: (u8, f64) = (4, 1.25);

#[derive(Default)]
pub(crate) struct Sounding {
    next_stamp: Time,
    transit: Option<u32>,
    /// The last three round trips, the newest first.
    round_trips: Option<[Duration; 3]>,
    /// The number of a twin that has yet to come, and when its small pulse did.
    twin: Option<(u32, Time)>,
    /// How many long gaps in a row have agreed, and the first of them.
    gaps: Option<(u8, Duration)>,
    /// The bytes a second that the inward line carries, if that is under half of what it declares.
    pub rate: Option<u64>,
}

impl Sounding {
    /// The median of the last three.
    pub fn round_trip(&self) -> Option<Duration> {
        let mut sorted = self.round_trips?;
        sorted.sort_unstable();
        Some(sorted[1])
    }

    /// The stamp for a datagram that leaves now, if one is due.
    pub fn stamp(&mut self, now: Time, reports: &Reports) -> Option<[u8; STAMP_BYTES]> {
        if now < self.next_stamp {
            return None;
        }
        self.next_stamp = now + BEAT / 2;
        // More twins are of no use if the neighbour knows its rate or the path reorders, and would crowd a very narrow line.
        let is_of_use = reports.far.pace.is_none() && reports.near.hold < SLOT;
        let wants_twin =
            is_of_use && self.gaps.is_some_and(|(count, gap)| count < AGREEMENT.0 && gap < BEAT / 2);
        let mut stamp = [0; STAMP_BYTES];
        stamp[0] = STAMP | self.transit.map_or(0, |_| HAS_TRANSIT) | if wants_twin { WANTS_TWIN } else { 0 };
        stamp[1..5].copy_from_slice(&(now.0 as u32).to_be_bytes());
        stamp[5..].copy_from_slice(&self.transit.unwrap_or(0).to_be_bytes());
        Some(stamp)
    }

    /// Takes any stamp from the start of a `body` that `reached` the machine then. Returns whether it asks for a twin.
    pub fn hear(&mut self, reached: Time, body: &mut impl Buf) -> bool {
        if body.remaining() < STAMP_BYTES || body.chunk()[0] < STAMP {
            return false;
        }
        let (flags, sent, outward) = (body.get_u8(), body.get_u32(), body.get_u32());
        let inward = *self.transit.insert((reached.0 as u32).wrapping_sub(sent));
        if flags & HAS_TRANSIT != 0 {
            let new = Duration::from_micros(inward.wrapping_add(outward).cast_signed().max(0) as u64);
            let [last, before, _] = self.round_trips.unwrap_or([new; 3]);
            self.round_trips = Some([new, last, before]);
        }
        flags & WANTS_TWIN != 0
    }

    /// Takes a `sealed` pulse with these flags, which `reached` the machine then.
    pub fn pulse(&mut self, flags: u8, sealed: &[u8], reached: Time, terms: &Terms) {
        let Some(number) = number_in(sealed) else { return };
        if flags & TWIN != 0 {
            self.twin = Some((number.wrapping_add(1), reached));
        }
        let Some((_, small)) = self.twin.take_if(|(twin, _)| flags & PADDED != 0 && *twin == number) else {
            return;
        };
        let gap = reached.since(small);
        if gap <= 2 * terms.sending(terms.mtu)[1] + SLOT {
            (self.gaps, self.rate) = (None, None);
            return;
        }
        let agrees = |&(_, first): &(u8, Duration)| gap.max(first) < gap.min(first).mul_f64(AGREEMENT.1);
        let (count, first) = self.gaps.filter(agrees).unwrap_or((0, gap));
        self.gaps = Some((AGREEMENT.0.min(count + 1), first));
        if count + 1 >= AGREEMENT.0 {
            self.rate = Some((terms.mtu as f64 / gap.min(first).as_secs_f64()) as u64);
        }
    }
}
