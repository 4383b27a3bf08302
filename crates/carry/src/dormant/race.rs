//! Whether a child's usual feeds keep up with a dormant one that is awake.
//!
//! An awake feed brings flights uncalled, so calls no longer show whether it is needed. The child times one such flight
//! after another instead. If its usual feeds miss that too, it calls all the same, which keeps the feed awake: an outage
//! then costs a wait only at its start. A usual feed that stays behind is *muted*, and sends notices in place of parcels.

use std::time::Duration;

use rankcast_plan::Feed;
use rankcast_topology::LinkId;
use rankcast_wire::{Seq, Time};

/// A feed is sent away once it has been of no use for this long, which outlasts a busy relay's stalls.
pub const USELESS: Duration = Feed::GRACE.saturating_mul(10);

#[derive(Debug, Default)]
pub struct Race {
    timed: Option<Timed>,
    /// The last flight that the usual feeds missed, and since when they have brought none in time.
    missed: Option<(Seq, Time)>,
}

/// A flight that a dormant feed has brought, and when the usual ones should have too.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    pub end: Seq,
    pub link: LinkId,
    pub due: Time,
}

impl Race {
    /// Times a flight, unless another is being timed.
    pub fn time(&mut self, flight: Timed) {
        self.timed.get_or_insert(flight);
    }

    /// The usual feeds have offered all of the flight that ends there.
    pub fn covered(&mut self, end: Seq) {
        self.timed.take_if(|timed| timed.end == end);
    }

    /// The usual feeds have not brought the flight that ends there in time.
    pub fn miss(&mut self, end: Seq, now: Time) {
        self.missed = Some(self.missed.map_or((end, now), |(last, since)| (last.max(end), since)));
    }

    /// The timed flight, once the usual feeds have missed it.
    pub fn take_missed(&mut self, now: Time) -> Option<Timed> {
        self.timed.take_if(|timed| timed.due <= now).inspect(|timed| self.miss(timed.end, now))
    }

    /// A usual feed has come as far as `end`. Returns whether it has long been behind.
    pub fn lags(&mut self, end: Seq, now: Time) -> bool {
        self.missed.take_if(|(last, _)| *last < end);
        self.missed.is_some_and(|(_, since)| now.since(since) >= USELESS)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timed.map(|timed| timed.due)
    }
}
