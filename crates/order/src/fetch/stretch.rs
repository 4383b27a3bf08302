//! Sizes windows by the real round trip, once the declared one is about to cost batches.
//!
//! On a way that is much longer than declared, a window brings less than the stream. At the edge of expiry it brings
//! nothing, since each request arrives too late, and so it never grows. Queues lengthen a round trip too, and a window
//! that always followed it would feed them. So the declared one is used for as long as nothing is at stake.

use rankcast_wire::{Seq, Time};

use super::{ASK_LIFE, Fetcher};
use crate::{heads::Heads, routes::Routes};

/// A batch is at stake in the last of this many parts of its life, which leaves a window some seconds to take effect.
const PARTS: u32 = 4;

/// Until when windows follow the real round trip.
#[derive(Default)]
pub(crate) struct Stretch(Time);

impl Stretch {
    /// Sets [`Routes::stretch`], from when a wanted batch nears its expiry until nothing is wanted.
    pub fn update(&mut self, fetcher: &Fetcher<Seq>, heads: &Heads, routes: &mut Routes, now: Time) {
        if let Some(first) = fetcher.first_wanted(..) {
            let oldest = heads.known(routes).held.start;
            let at_stake = oldest > 1
                && first.saturating_sub(oldest) <= routes.batches_in(routes.mesh.retention / PARTS);
            if at_stake || now < self.0 {
                self.0 = now + ASK_LIFE;
            }
        }
        let real = heads.round_trip().filter(|_| now < self.0);
        routes.stretch = real.map(|real| real.saturating_sub(2 * routes.distance())).unwrap_or_default();
    }
}
