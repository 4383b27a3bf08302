//! Whether a receiver is so far behind that it could do without its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.

use std::{ops::Range, time::Duration};

use rankcast_wire::{Seq, Time};

use crate::{fetch::ASK_LIFE, heads::HEARTBEAT, routes::Routes};

/// A busy stream's heartbeat, and the time that its news gets to ripen, come to less than this. So does the repair of
/// a lost flight, unless the feed leaves it no room.
const UNSEEN: Duration = Duration::from_millis(250);
/// Repair that has brought nothing for this long, beyond its round trip, has had time to try every way. Any less would put
/// the feed on a faded link, where one batch takes seconds and the feed only drowns it.
const FRUITLESS: Duration = ASK_LIFE.saturating_mul(3);

/// Decides when a receiver leaves the live feed, and when it merges into it again.
#[derive(Default)]
pub(super) struct Merge {
    pub behind: bool,
    /// A feed that comes back begins up to a heartbeat past the head that was known. What is missing in that seam
    /// is no sign of falling behind again.
    seam: Range<Seq>,
    /// Since when it has lacked too much.
    short_since: Option<Time>,
    /// Since when it has been behind and asked in vain.
    fruitless_since: Option<Time>,
    /// While the feed stands in for such repair: when that began, or the feed last brought a batch.
    standing_in: Option<Time>,
    /// When a batch last came, by either way.
    pub arrived: Time,
}

impl Merge {
    pub fn wants_feed(&self) -> bool {
        !self.behind || self.standing_in.is_some()
    }

    /// The live feed brought a batch.
    pub fn fed(&mut self, now: Time) {
        self.standing_in = self.standing_in.and(Some(now));
    }

    /// Repair brought a batch.
    pub fn repaired(&mut self) {
        (self.fruitless_since, self.standing_in) = (None, None);
    }

    /// Takes whether repair is `expected` to bring something. If it does not, the feed comes back, so that only the gap
    /// can be lost. A feed that brings nothing either gives way again.
    pub fn watch_repair(&mut self, expected: bool, routes: &Routes, now: Time) {
        if !self.behind {
            return self.repaired();
        }
        let round_trip = 2 * routes.distance();
        if let Some(fed) = self.standing_in {
            self.standing_in = Some(fed).filter(|_| now < fed + ASK_LIFE + round_trip);
        } else {
            self.fruitless_since = self.fruitless_since.or(Some(now)).filter(|_| expected);
            let lasted = self.fruitless_since.take_if(|since| now >= *since + FRUITLESS + round_trip);
            self.standing_in = lasted.and(Some(now));
        }
    }

    /// Takes the runs that the foremost subscription is `missing`. They do not include the `newest` batches that the
    /// log is known to hold, which are not yet asked for.
    pub fn update(
        &mut self,
        missing: impl Iterator<Item = Range<Seq>>,
        overloaded: bool,
        newest: Range<Seq>,
        routes: &Routes,
        now: Time,
    ) {
        // So much is on its way even to a receiver that keeps up by repair.
        let in_flight = routes.in_flight(now.since(self.arrived));
        let unseen = routes.batches_in(UNSEEN);
        let in_seam =
            |run: &Range<Seq>| run.end.min(self.seam.end).saturating_sub(run.start.max(self.seam.start));
        let lacks: u64 = missing.map(|run| run.end - run.start - in_seam(&run)).sum();
        if !self.behind {
            self.short_since = self.short_since.or(Some(now)).filter(|_| lacks > in_flight + unseen);
            if overloaded || self.short_since.is_some_and(|since| now >= since + UNSEEN) {
                *self = Self { behind: true, arrived: self.arrived, ..Self::default() };
            }
        } else if lacks <= in_flight && newest.end <= newest.start + in_flight + unseen && !overloaded {
            self.behind = false;
            self.seam = newest.start..newest.end + in_flight + routes.batches_in(HEARTBEAT);
        }
    }
}
