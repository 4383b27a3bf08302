//! When a reminder shows that a letter was lost, and what to do then.

use std::time::Duration;

use rankcast_wire::Time;

/// What a busy mesh adds to a round trip.
const SLACK: Duration = Duration::from_millis(100);
/// Losses that are further apart than so many of the longest waits have nothing to do with each other.
const RELATED: u32 = 4;

/// How long a letter may take to show in a query.
#[derive(Clone, Copy)]
pub(super) struct Patience {
    first: Duration,
    longest: Duration,
}

impl Patience {
    /// If every receiver were hidden, each forwarder would check a thousand appeals a second.
    pub fn new(round_trip: Duration, receivers: u64) -> Self {
        let first = 2 * round_trip + SLACK;
        Self { first, longest: (2 * first).max(Duration::from_millis(receivers.max(500))) }
    }
}

/// What to do about a reminder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Remedy {
    /// The letter may still be on its way.
    Wait,
    /// A relay may have died with it, and the query has shown new ways.
    Repeat,
    /// Those ways have failed too.
    Appeal,
}

/// The latest losses in a row.
#[derive(Clone, Copy, Default)]
pub(super) struct Losses {
    count: u32,
    last: Time,
}

impl Losses {
    /// Takes a reminder of something that was `sent`.
    pub fn reminded(&mut self, sent: Time, patience: Patience, now: Time) -> Remedy {
        if now.since(self.last) > RELATED * patience.longest {
            self.count = 0;
        }
        if now.since(sent) < (patience.first * (1 << self.count.min(8))).min(patience.longest) {
            return Remedy::Wait;
        }
        *self = Self { count: self.count.saturating_add(1), last: now };
        if self.count == 1 { Remedy::Repeat } else { Remedy::Appeal }
    }
}
