//! Whether a receiver has a use for its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.

use rankcast_wire::{MAX_FLIGHT_BATCHES, Seq};

use crate::routes::Routes;

/// How a receiver stands with its live feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Feed {
    /// It is at the head of the stream, give or take a few repairs.
    #[default]
    Wanted,
    /// It is behind. It does better without the feed, wherever its uplinks can replay what they leave out.
    Optional,
    /// It has no room for more.
    Useless,
}

/// Decides on the [`Feed`].
#[derive(Default)]
pub(super) struct Merge {
    pub feed: Feed,
    /// A feed that comes back begins a little past the head that was known. What is missing below this number
    /// lies in that seam.
    seam: Seq,
}

impl Merge {
    /// Takes how many batches the foremost subscription is `missing` from a number on, and whether the store has
    /// just `spilled` one of its own. The log is known to reach `next`.
    pub fn update(&mut self, missing: impl Fn(Seq) -> u64, spilled: bool, next: Seq, routes: &Routes) {
        // So much is on its way even to a receiver that keeps up by repair.
        let in_flight = routes.batches_in(2 * routes.distance());
        // A busy stream's heartbeat, and the time that its news gets to ripen, come to less than a quarter of a second.
        let unseen = routes.rate() / 4 + MAX_FLIGHT_BATCHES as u64;
        if spilled {
            self.feed = Feed::Useless;
        } else if self.feed == Feed::Wanted {
            if missing(self.seam) > in_flight + unseen {
                self.feed = Feed::Optional;
            }
        } else if missing(0) <= in_flight {
            (self.feed, self.seam) = (Feed::Wanted, next + in_flight + unseen);
        }
    }
}
