//! How far one keeper has been sent, and by which means.
//!
//! Frames are cheap, but nothing sends them again or slows them down. So a keeper that has missed an
//! entry gets messages for a while, and for longer each time that frames soon fail it again.

use std::{collections::VecDeque, time::Duration};

use rankcast_topology::Link;
use rankcast_wire::Time;

/// How far, beyond its link's round trip, a mark may overtake frames.
const OVERTAKING: Duration = Duration::from_millis(10);
const LEAST_REST: Duration = Duration::from_millis(50);
const MOST_REST: Duration = Duration::from_secs(30);
/// Frames that have served for this long have a clean record again.
const PROBATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Follower {
    pub sent: u64,
    /// When `sent` was last moved back. Echoes from before then are out of date.
    pub rewound: Time,
    /// The entries that went as frames and that no mark has asked after, and when each must have arrived.
    airborne: VecDeque<(u64, Time)>,
    /// How long it goes without frames after `rewound`.
    rest: Duration,
}

impl Follower {
    /// Whether it may be sent frames on this link. Spares would take from a capped link's capacity.
    pub fn takes_frames(&self, link: &Link, now: Time) -> bool {
        now >= self.rewound + self.rest && link.ends.iter().all(|end| end.capacity.is_none())
    }

    /// The next entry goes as frames.
    pub fn launch(&mut self, link: &Link, now: Time) {
        self.airborne.push_back((self.sent + 1, now + 2 * link.delay + OVERTAKING));
    }

    /// When the first entry after `index` that went as frames must have arrived.
    pub fn due_after(&self, index: u64) -> Option<Time> {
        self.airborne.iter().find(|&&(entry, _)| entry > index).map(|&(_, due)| due)
    }

    /// The last entry that is lost, if the keeper lacks it when a message sent now arrives.
    pub fn landed(&mut self, now: Time) -> u64 {
        self.airborne.retain(|&(_, due)| due > now);
        self.airborne.front().map_or(self.sent, |&(entry, _)| entry - 1)
    }

    /// What followed `tip` was lost.
    pub fn rewind(&mut self, tip: u64, now: Time) {
        let resumed = self.rewound + self.rest;
        let rest = if now < resumed {
            resumed.since(now)
        } else if now.since(resumed) < PROBATION {
            (4 * self.rest).clamp(LEAST_REST, MOST_REST)
        } else {
            LEAST_REST
        };
        *self = Self { sent: tip, rewound: now, airborne: VecDeque::new(), rest };
    }
}
