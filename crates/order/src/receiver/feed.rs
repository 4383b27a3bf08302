//! Whether a receiver is so far behind that it could do without its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.

use std::{ops::Range, time::Duration};

use rankcast_wire::{MAX_FLIGHT_BATCHES, Seq};

use crate::routes::Routes;

/// A busy stream's heartbeat, and the time that its news gets to ripen, come to less than this.
const UNSEEN: Duration = Duration::from_millis(250);

/// Decides when a receiver leaves the live feed, and when it merges into it again.
#[derive(Default)]
pub(super) struct Merge {
    pub behind: bool,
    /// A feed that comes back begins a little past the head that was known. What is missing in that seam
    /// is no sign of falling behind again.
    seam: Range<Seq>,
}

impl Merge {
    /// Takes how many batches the foremost subscription is `missing` from a number on. The `newest` ones that the
    /// log is known to hold are not yet counted.
    pub fn update(
        &mut self,
        missing: impl Fn(Seq) -> u64,
        overloaded: bool,
        newest: Range<Seq>,
        routes: &Routes,
    ) {
        // So much is on its way even to a receiver that keeps up by repair.
        let in_flight = routes.batches_in(2 * routes.distance());
        let unseen = routes.batches_in(UNSEEN) + MAX_FLIGHT_BATCHES as u64;
        if !self.behind {
            let outside_seam = missing(0) + missing(self.seam.end) - missing(self.seam.start);
            self.behind = overloaded || outside_seam > in_flight + unseen;
        } else if missing(0) <= in_flight && !overloaded {
            (self.behind, self.seam) = (false, newest.start..newest.end + in_flight + unseen);
        }
    }
}
