//! Whether a receiver is so far behind that it could do without its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.

use std::{ops::Range, time::Duration};

use rankcast_wire::{Seq, Time};

use crate::{heads::HEARTBEAT, routes::Routes};

/// A busy stream's heartbeat, and the time that its news gets to ripen, come to less than this. So does the repair of
/// a lost flight, unless the feed leaves it no room.
const UNSEEN: Duration = Duration::from_millis(250);

/// Decides when a receiver leaves the live feed, and when it merges into it again.
#[derive(Default)]
pub(super) struct Merge {
    pub behind: bool,
    /// A feed that comes back begins up to a heartbeat past the head that was known. What is missing in that seam
    /// is no sign of falling behind again.
    seam: Range<Seq>,
    /// Since when it has lacked too much.
    short_since: Option<Time>,
}

impl Merge {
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
        let in_flight = routes.in_flight();
        let unseen = routes.batches_in(UNSEEN);
        let in_seam =
            |run: &Range<Seq>| run.end.min(self.seam.end).saturating_sub(run.start.max(self.seam.start));
        let lacks: u64 = missing.map(|run| run.end - run.start - in_seam(&run)).sum();
        if !self.behind {
            self.short_since = self.short_since.or(Some(now)).filter(|_| lacks > in_flight + unseen);
            if overloaded || self.short_since.is_some_and(|since| now >= since + UNSEEN) {
                *self = Self { behind: true, ..Self::default() };
            }
        } else if lacks <= in_flight && newest.end <= newest.start + in_flight + unseen && !overloaded {
            self.behind = false;
            self.seam = newest.start..newest.end + in_flight + routes.batches_in(HEARTBEAT);
        }
    }
}
