//! A relay's barrier for the nonces that receivers draw as each second begins.
//!
//! They reach it one after another, from further and further away, and each that went on alone would cost every hop a
//! request and a signature check. So it waits for the links that asked in the last round. Waiting makes a tie looser, but
//! no looser than the slowest of those is anyway, and by [`LONGEST`] at most over all hops.

use std::{collections::BTreeSet, time::Duration};

use rankcast_topology::LinkId;
use rankcast_wire::Time;

use super::timing::RENEWAL;

/// A round ends this long after its second began, which is enough for the grid's longest way.
const LONGEST: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Round {
    /// The second of the wall clock that it belongs to.
    second: u64,
    ends: Time,
    asked: BTreeSet<LinkId>,
    awaited: BTreeSet<LinkId>,
}

impl Round {
    /// A link has brought nonces.
    pub fn asked(&mut self, link: LinkId, now: Time, wall: u64) {
        let period = RENEWAL.as_micros() as u64;
        if std::mem::replace(&mut self.second, wall / period) != self.second {
            self.ends = now + LONGEST.saturating_sub(Duration::from_micros(wall % period));
            self.awaited = std::mem::take(&mut self.asked);
        }
        self.awaited.remove(&link);
        self.asked.extend((now < self.ends).then_some(link));
    }

    /// No nonce goes on before this time.
    pub fn opens(&self) -> Time {
        if self.awaited.is_empty() { Time(0) } else { self.ends }
    }
}
