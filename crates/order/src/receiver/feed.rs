//! Whether a receiver is so far behind that it could do without its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.

use std::time::Duration;

use rankcast_wire::{Epoch, MAX_FLIGHT_BATCHES, Seq, Time};

use crate::{Reading, routes::Routes};

/// A busy stream's heartbeat, and the time that its news gets to ripen, come to less than this.
const UNSEEN: Duration = Duration::from_millis(250);
/// A delay that lasts comes to count as the way's own, by this part of the time that passes.
const FORGIVEN: i64 = 10;

/// Decides when a receiver leaves the live feed, and when it merges into it again.
#[derive(Default)]
pub(super) struct Merge {
    pub behind: bool,
    /// A feed that comes back begins a little past the head that was known. What is missing below this number
    /// lies in that seam.
    seam: Seq,
    /// How much longer than usual the latest heartbeat took. It waits in the same queues as the live feed, so that
    /// much more of the stream is yet to come than the receiver knows of.
    queued: Duration,
    /// The usual offset from a writer's clock to this one's as a heartbeat comes, and when the last came.
    usual: Option<(Epoch, i64, Time)>,
    /// How far that one said the log reaches.
    announced: Seq,
}

impl Merge {
    /// Takes a heartbeat that has just come, and says that the log reaches `next`.
    pub fn heard(&mut self, Reading { epoch, time }: Reading, next: Seq, now: Time) {
        let offset = now.0.wrapping_sub(time.0).cast_signed();
        let usual = self.usual.filter(|&(known, ..)| known == epoch).map_or(offset, |(_, usual, at)| {
            offset.min(usual.saturating_add(now.since(at).as_micros() as i64 / FORGIVEN))
        });
        // Relays hold back one that has no news.
        let news = std::mem::replace(&mut self.announced, next) < next;
        self.queued = Duration::from_micros(if news { offset.abs_diff(usual) } else { 0 });
        self.usual = Some((epoch, usual, now));
    }

    /// Takes how many batches the foremost subscription is `missing` from a number on. The log is known to reach `next`.
    pub fn update(&mut self, missing: impl Fn(Seq) -> u64, next: Seq, routes: &Routes) {
        // So much is on its way even to a receiver that keeps up by repair.
        let in_flight = routes.batches_in(2 * routes.distance());
        let unseen = routes.batches_in(UNSEEN) + MAX_FLIGHT_BATCHES as u64;
        let queued = routes.batches_in(self.queued);
        if !self.behind {
            self.behind = missing(self.seam) + queued > in_flight + unseen;
        } else if missing(0) <= in_flight && queued <= in_flight + unseen / 2 {
            (self.behind, self.seam) = (false, next + in_flight + unseen);
        }
    }
}
