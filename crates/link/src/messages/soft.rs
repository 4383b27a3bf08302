//! Soft state in sealed datagrams, which nobody acknowledges.
//!
//! An acknowledgement wakes both ends once more, and that is most of what a small message costs. What is repeated anyway
//! can do without one. Each datagram goes twice in one batch instead, which wakes nobody. That is enough only while a link
//! seldom loses two in a row, so on any other link, and beyond a small budget, soft state goes over QUIC like the rest.
//!
//! A datagram holds a serial (4 B), which its copy shares, then any [stamp](crate::sounding), then messages, then zeros. Each
//! message follows its length (2 B), its lane's slot (2 B) and its topic (1 B).

use bytes::{Buf, BufMut, Bytes};
use rankcast_topology::SEAL_BYTES;
use rankcast_wire::{Budget, Lane, LinkHealth, Time, Topic};

use super::{TOPICS, number_of};
use crate::{
    Terms,
    datagram::{lane_of, slot_of},
    frames::Window,
    sounding::STAMP_BYTES,
};

/// Sealed, this is QUIC's least datagram, which crosses even a path whose MTU is declared wrong.
const BODY_BYTES: usize = 1200 - SEAL_BYTES;
const SERIAL_BYTES: usize = 4;
const HEAD_BYTES: usize = 5;
/// With their copies, these fit one batch.
const MOST_BODIES: usize = 16;
/// So many messages are worth a wake-up of their own.
const MOST_HELD: usize = 64;
/// No window holds these messages back. So they take at most so many bytes a second, and one part in so many of a capped link.
const RATE: (f64, f64) = (64e3, 80.0);
const TOKEN_BYTES: usize = 16;
/// A link is clean once so many datagrams have come since it lost two in a row.
const CLEAN_AFTER: u64 = 500;
/// A link that declares more loss would be unclean a third of the time.
const MOST_LOSS_PERMILLE: u16 = 30;

/// One session's soft state, both ways.
pub(crate) struct Soft {
    /// What waits for a beat, and when the first of that is due. All of it goes then.
    held: Vec<(Lane, Topic, Bytes)>,
    pub(crate) due: Time,
    /// `None` on a link whose terms rule it out.
    budget: Option<Budget>,
    bodies: Vec<Vec<u8>>,
    serial: u32,
    serials: Window,
    /// The losses that have followed another, and how many datagrams must have come for the link to be clean again.
    pairs: u64,
    clean_from: u64,
    /// What the latest pulses have said: this end's, and the neighbour's.
    is_near_clean: bool,
    pub(crate) is_far_clean: bool,
}

fn pairs(health: LinkHealth) -> u64 {
    health.lost.saturating_sub(health.loss_runs)
}

impl Soft {
    pub(crate) fn new(terms: &Terms, health: LinkHealth) -> Self {
        let rate = RATE.0.min(terms.rate() / RATE.1);
        let burst = (rate as usize).min(MOST_BODIES * BODY_BYTES) / TOKEN_BYTES;
        let suits = !terms.metered && terms.burst <= 1 && terms.loss_permille <= MOST_LOSS_PERMILLE;
        Self {
            held: Vec::new(),
            due: Time::NEVER,
            budget: suits.then(|| Budget::new(rate / TOKEN_BYTES as f64, burst as u64)),
            bodies: Vec::new(),
            serial: 0,
            serials: Window::new(),
            pairs: pairs(health),
            clean_from: 0,
            is_near_clean: false,
            is_far_clean: false,
        }
    }

    /// Whether the way to this end is clean, for a pulse to say.
    pub(crate) fn judge(&mut self, health: LinkHealth) -> bool {
        if std::mem::replace(&mut self.pairs, pairs(health)) < self.pairs {
            self.clean_from = health.received + CLEAN_AFTER;
        }
        self.is_near_clean = self.budget.is_some() && health.received >= self.clean_from;
        self.is_near_clean
    }

    pub(crate) fn is_clean(&self) -> bool {
        self.is_near_clean && self.is_far_clean
    }

    /// Holds a message until it is `due` at the latest. Returns when to release it.
    pub(crate) fn hold(&mut self, due: Time, message: (Lane, Topic, Bytes)) -> Time {
        let has_room = self.held.len() < MOST_HELD && message.2.len() <= MOST_BODIES * BODY_BYTES;
        self.held.push(message);
        self.due = self.due.min(if has_room { due } else { Time(0) });
        self.due
    }

    pub(crate) fn release(&mut self, now: Time) -> Vec<(Lane, Topic, Bytes)> {
        if now < self.due {
            return Vec::new();
        }
        self.due = Time::NEVER;
        std::mem::take(&mut self.held)
    }

    /// Puts a message in a datagram, if it can go that way.
    pub(crate) fn pack(&mut self, now: Time, lane: Lane, topic: Topic, message: &[u8]) -> bool {
        let len = HEAD_BYTES + message.len();
        let fits_last = self.bodies.last().is_some_and(|body| body.len() + len <= BODY_BYTES);
        let fits = fits_last || self.bodies.len() < MOST_BODIES && SERIAL_BYTES + len <= BODY_BYTES;
        let pays = |budget: &mut Budget| budget.take(now, len.div_ceil(TOKEN_BYTES) as u64);
        if !(self.is_clean() && fits && !message.is_empty() && self.budget.as_mut().is_some_and(pays)) {
            return false;
        }
        if !fits_last {
            self.bodies.push_mut(Vec::with_capacity(BODY_BYTES)).put_u32(self.serial);
            self.serial = self.serial.wrapping_add(1);
        }
        let body = self.bodies.last_mut().expect("there is one with room");
        body.put_u16(message.len() as u16);
        body.put_u16(slot_of(lane));
        body.put_u8(number_of(topic) as u8);
        body.put_slice(message);
        true
    }

    /// The bodies that wait, padded to one length, with a `stamp` if there is room. Each is to be sealed twice.
    pub(crate) fn take(&mut self, stamp: impl FnOnce() -> Option<[u8; STAMP_BYTES]>) -> Option<Vec<Vec<u8>>> {
        if let Some(body) = self.bodies.first_mut().filter(|body| body.len() + STAMP_BYTES <= BODY_BYTES)
            && let Some(stamp) = stamp()
        {
            body.extend(stamp);
            body[SERIAL_BYTES..].rotate_right(STAMP_BYTES);
        }
        let longest = self.bodies.iter().map(Vec::len).max()?;
        self.bodies.iter_mut().for_each(|body| body.resize(longest, 0));
        Some(std::mem::take(&mut self.bodies))
    }

    /// The messages in a body, up to the first that is malformed. Its copy has none.
    pub(crate) fn read<F: FnOnce(&mut Bytes)>(
        &mut self,
        mut body: Bytes,
        take_stamp: F,
    ) -> impl Iterator<Item = (Lane, Topic, Bytes)> + use<F> {
        let serial = body.try_get_u32().map(|serial| self.serials.expand(serial));
        if !serial.is_ok_and(|serial| self.serials.admit(serial, &mut LinkHealth::default())) {
            body.clear();
        }
        take_stamp(&mut body);
        std::iter::from_fn(move || {
            let len = usize::from(body.try_get_u16().ok()?);
            let lane = lane_of(body.try_get_u16().ok()?)?;
            let topic = *TOPICS.get(usize::from(body.try_get_u8().ok()?))?;
            // A copy, so that a message that is kept pins no buffer.
            let message = Bytes::copy_from_slice(body.get(..len).filter(|_| len > 0)?);
            body.advance(len);
            Some((lane, topic, message))
        })
    }
}
