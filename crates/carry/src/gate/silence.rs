//! Whether a node's usual feeds have fallen silent. No relay on another link can fake that, as it can a flight's lateness.

use std::time::Duration;

use rankcast_topology::LinkId;
use rankcast_wire::{Seq, Time};

#[derive(Debug, Default)]
pub struct Silence(Option<Latest>);

/// The newest flight that a usual feed has brought.
#[derive(Clone, Copy, Debug)]
struct Latest {
    link: LinkId,
    end: Seq,
    came: Time,
    /// When the rest of it is overdue, and when the next flight is.
    overdue: [Time; 2],
}

impl Silence {
    /// A usual feed has brought the flight that ends there. The next is overdue a little before a dormant feed would be called.
    pub fn fed(&mut self, link: LinkId, end: Seq, grace: Duration, now: Time) {
        if self.0.is_none_or(|last| last.end < end) {
            let gap = self.0.map_or(grace, |last| now.since(last.came).min(2 * grace));
            self.0 = Some(Latest { link, end, came: now, overdue: [now + grace / 2, now + gap + grace / 2] });
        }
    }

    /// Whether a usual feed on another link than this may yet bring the flight that ends there, or the rest of it.
    pub fn may_bring(&self, end: Seq, link: LinkId, now: Time) -> bool {
        self.0.is_some_and(|last| last.link != link && now < last.overdue[usize::from(end > last.end)])
    }
}
