//! How far one keeper has been sent, and by which means.
//!
//! Frames are cheap, but nothing sends them again or slows them down. So a keeper that has missed an
//! entry gets messages for a while, and for longer each time that frames soon fail it again.

use std::{collections::VecDeque, time::Duration};

use rankcast_topology::Link;
use rankcast_wire::Time;

use crate::{
    group::{BEAT, Group, SILENCE},
    pieces::{PROBATION, next_rest},
};

/// How far, beyond its link's round trip, a mark may overtake frames.
const OVERTAKING: Duration = Duration::from_millis(10);
/// The least declared bits a second at which entries go as frames. A full flight then crosses within [`OVERTAKING`].
const LEAST_FRAMED: u64 = 800_000_000;
/// A mark leaves at each beat, so a keeper has had one at most this long before any report, even if the beat was late.
const MARK_GAP: Duration = BEAT.saturating_mul(2);
/// A keeper that lags gets this many times the declared rate, or else so many bytes a second.
const CATCH_UP_PACE: u64 = 3;
const LEAST_CATCH_UP: u64 = 32 << 20;
const CATCH_UP_BURST: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Follower {
    pub sent: u64,
    /// When `sent` was last moved back. Echoes from before then are out of date.
    pub rewound: Time,
    /// Whether it gets frames now, and how long they may take to be answered.
    pub framed: bool,
    pub grace: Duration,
    /// The last entry that went as a message, until it is synced.
    posted: Option<u64>,
    /// Since when some such entry has been unsynced.
    posted_since: Time,
    /// How far it has synced, and when that last rose or nothing was posted.
    pub synced: (u64, Time),
    /// When a capped link will have carried what was sent, at the soonest. A keeper that copies from its peers syncs it before.
    pub link_free: Time,
    /// When the committed bytes sent so far are paid for.
    paced: Time,
    /// The entries that went as frames and that no mark has asked after, and when each must have arrived.
    airborne: VecDeque<(u64, Time)>,
    /// The last entry that it is counted for.
    checked: u64,
    /// The later tips that it has reported, and when each came.
    unchecked: VecDeque<(u64, Time)>,
    /// How long it goes without frames after `rewound`.
    rest: Duration,
}

impl Follower {
    /// Decides by which means it is sent what comes next.
    pub fn review(&mut self, link: &Link, synced: u64, group: &Group, now: Time) {
        // Spares take from a declared capacity, which must leave room to catch up as well.
        let needed = LEAST_FRAMED.max(8 * CATCH_UP_PACE * group.declared_bytes(Duration::from_secs(1)));
        let has_room = link.ends.iter().all(|end| end.capacity.is_none_or(|bits| bits >= needed));
        self.framed = has_room && now >= self.rewound + self.rest;
        self.grace = 2 * link.delay + OVERTAKING;
        self.posted.take_if(|posted| *posted <= synced);
        if self.posted.is_none() {
            self.posted_since = now;
        }
        if self.posted.is_none() || synced != self.synced.0 {
            self.synced = (synced, now);
        }
        while self.airborne.pop_front_if(|(entry, _)| *entry <= synced).is_some() {}
    }

    /// The next entry has gone as frames, which hold its link for so long.
    pub fn launched(&mut self, crossing: Duration, now: Time) {
        self.link_free = self.link_free.max(now) + crossing;
        self.sent += 1;
        self.airborne.push_back((self.sent, self.link_free + self.grace));
    }

    /// The next entry has gone as a message, which holds its link for so long.
    pub fn posted(&mut self, crossing: Duration, now: Time) {
        self.link_free = self.link_free.max(now) + crossing;
        self.sent += 1;
        self.posted = Some(self.sent);
    }

    /// The last entry that it may be counted for, given its tip and when the echo of its last mark was `due`. A keeper that
    /// is put back to a snapshot learns of that from a mark, and an entry may reach it first, however long ago that left.
    pub fn countable(&mut self, tip: u64, due: Time, now: Time) -> u64 {
        if tip > self.unchecked.back().map_or(self.checked, |&(last, _)| last) {
            self.unchecked.push_back((tip, now));
        }
        while let Some((tip, _)) = self.unchecked.pop_front_if(|(_, came)| *came <= due + MARK_GAP) {
            self.checked = tip;
        }
        self.checked
    }

    /// A mark that overtook a message would make that look lost.
    pub fn takes_hurried_marks(&self) -> bool {
        self.framed && self.posted.is_none()
    }

    /// Whether a mark would wait behind messages that move. If they do not, only a mark behind them can show a loss.
    pub fn is_queueing(&self, round_trip: Duration, now: Time) -> bool {
        self.posted.is_some()
            && now.since(self.posted_since) > BEAT
            && now.since(self.synced.1) < SILENCE + 2 * round_trip
    }

    /// Whether it may be sent so many committed bytes now. A whole window at once would hold up commits.
    pub fn may_catch_up(&mut self, bytes: u64, group: &Group, now: Time) -> bool {
        let allowed = self.paced <= now + CATCH_UP_BURST;
        if allowed {
            let rate = (CATCH_UP_PACE * group.declared_bytes(Duration::from_secs(1))).max(LEAST_CATCH_UP);
            self.paced = self.paced.max(now) + Duration::from_micros(bytes * 1_000_000 / rate);
        }
        allowed
    }

    /// When the first entry after `index` that went as frames must have arrived. While frames are on probation any
    /// entry counts, or they would be sent in vain until the next beat whenever commits can do without this keeper.
    pub fn due_after(&self, index: u64) -> Option<Time> {
        let on_probation =
            |due: Time| !self.rest.is_zero() && due.since(self.rewound + self.rest) < PROBATION;
        self.airborne.iter().find(|&&(entry, due)| entry > index || on_probation(due)).map(|&(_, due)| due)
    }

    /// The last entry that is lost, if the keeper lacks it when a message sent now arrives.
    pub fn landed(&mut self, now: Time) -> u64 {
        self.airborne.retain(|&(_, due)| due > now);
        self.airborne.front().map_or(self.sent, |&(entry, _)| entry - 1)
    }

    /// What followed `tip` was lost.
    pub fn rewind(&mut self, tip: u64, now: Time) {
        let resumed = self.rewound + self.rest;
        let rest = if now < resumed { resumed.since(now) } else { next_rest(self.rest, now.since(resumed)) };
        let mut unchecked = std::mem::take(&mut self.unchecked);
        unchecked.retain(|&(entry, _)| entry <= tip);
        let checked = self.checked.min(tip);
        *self = Self { sent: tip, rewound: now, rest, checked, unchecked, ..Self::default() };
    }
}
