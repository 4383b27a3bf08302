//! When a receiver that has no subscription goes without its live feed.
//!
//! It lacks nothing, so it never falls behind. But a relay keeps its feed while any child wants it, and a feed that no longer
//! gets through only takes the room in which others must be repaired. So it rests once it has missed much, and then tries again.

use std::time::Duration;

use rankcast_wire::{Outbox, Seq, Time};

use super::horizon::Horizon;
use crate::routes::Routes;

/// A receiver that has missed this much of the stream is not current. By then it has reported an uplink that withholds.
const MISSED: Duration = Duration::from_secs(3);
/// A health check has left by then. Each would otherwise fill a narrow link for seconds, with a feed that it hardly reads.
const STAYED: Duration = Duration::from_secs(3);
/// A rest lasts one to two of these. Each try can fill a narrow link for several seconds, which must be a small part of the time.
const PERIOD: Duration = Duration::from_secs(60);

/// A receiver that keeps restarting remembers no rest. So until it has run for this long, with time to find that it misses
/// the feed, an idle one keeps no feed on against a neighbour that is behind.
const YOUNG: Duration = MISSED.saturating_mul(4);

#[derive(Default)]
pub(super) struct Rest {
    /// Until when it is young, from its first input on. A subscription ends that.
    young_until: Option<Time>,
    until: Time,
    /// The first number that it could have had, since it began or last rested.
    from: Option<Seq>,
    /// Since when it has had a subscription.
    read_since: Option<Time>,
}

impl Rest {
    /// Whether it goes without the feed, given whether it `is_read`. Repair serves a subscription until that has stayed.
    pub fn lasts(&mut self, is_read: bool, now: Time) -> bool {
        self.read_since = self.read_since.or(Some(now)).filter(|_| is_read);
        self.young_until.get_or_insert(now + YOUNG);
        now < self.until && self.read_since.is_none_or(|since| now < since + STAYED)
    }

    /// A subscription has been made, though it may not know its start yet.
    pub fn subscribed(&mut self) {
        self.young_until = Some(Time(0));
    }

    /// Whether it has only just started, and has had no subscription.
    pub fn is_young(&self, now: Time) -> bool {
        self.young_until.is_some_and(|until| now < until)
    }

    /// Looks back at a heartbeat, given how many batches the receiver has `missed` from a number on.
    pub fn review(
        &mut self,
        missed: impl FnOnce(Seq) -> u64,
        horizon: &Horizon,
        routes: &Routes,
        out: &Outbox,
    ) {
        if out.now < self.until {
            return;
        }
        let from = self.from.get_or_insert(horizon.next);
        if missed(horizon.first(true).max(*from)) > routes.batches_in(MISSED) {
            // Receivers' wall clocks mostly agree, so all that share a link try at once, and not one after another.
            let gone = Duration::from_micros(out.wall % PERIOD.as_micros() as u64);
            *self = Self {
                until: out.now + (2 * PERIOD - gone),
                young_until: self.young_until,
                ..Self::default()
            };
        }
    }
}
