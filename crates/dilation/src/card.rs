//! The receiving half of a network card. Loopback brings datagrams at once, so each is hidden until the card has taken it in.

use std::{
    os::fd::RawFd,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
};

use crate::{Nanos, calendar::Calendar};

/// A card tells of what it has taken in no sooner than this after it last found a thread early, as real ones moderate
/// their interrupts.
pub const MODERATION: Nanos = 100_000;
/// Sockets whose descriptors differ by a multiple of this would share an entry. No node has so many.
const SOCKETS: usize = 1 << 12;

pub struct Card {
    mbit: u32,
    calendar: Box<Calendar>,
    /// For each socket, when its next batch of datagrams is in, or 0 if that has not been booked.
    heads: Box<[AtomicI64]>,
}

impl Card {
    pub fn new(mbit: u32) -> Self {
        let heads = (0..SOCKETS).map(|_| AtomicI64::new(0)).collect();
        Self { mbit, calendar: Calendar::new(1), heads }
    }

    fn head(&self, socket: RawFd) -> &AtomicI64 {
        &self.heads[socket as usize % SOCKETS]
    }

    /// When a socket's next batch is in, if that has been booked.
    pub fn due(&self, socket: RawFd) -> Option<Nanos> {
        Some(self.head(socket).load(Relaxed)).filter(|&due| due != 0)
    }

    /// Books a socket's next batch, whose first byte `came` then.
    pub fn book(&self, socket: RawFd, came: Nanos, bytes: u64) {
        let span = (bytes * 8_000 / u64::from(self.mbit)) as Nanos;
        self.head(socket).store(self.calendar.book(came, span), Relaxed);
    }

    /// That batch has been read.
    pub fn clear(&self, socket: RawFd) {
        self.head(socket).store(0, Relaxed);
    }
}
