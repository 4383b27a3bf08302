//! Sizes windows by the real round trip, once the declared one is about to cost batches.
//!
//! On a way that is much longer than declared, a window brings less than the stream. At the edge of expiry it brings
//! nothing, since each request arrives too late, and so it never grows. Queues lengthen a round trip too, and a window
//! that always followed it would feed them. So it follows only once the node lags. Frames do not yield to a queue as
//! messages do, so a way becomes too long for messages only when a batch is at stake.

use rankcast_wire::{Seq, Time};

use super::{ASK_LIFE, Fetcher};
use crate::{heads::Heads, routes::Routes};

/// A batch is at stake in the last of this many parts of its life, which leaves a window some seconds to take effect.
const PARTS: u32 = 4;

/// Until when windows follow the real round trip.
#[derive(Default)]
pub(crate) struct Stretch {
    all: Time,
    messages: Time,
}

impl Stretch {
    /// Sets [`Routes::stretch`] from when a wanted batch nears the end of its retention time, and [`Routes::message_stretch`] from when one is
    /// as old as a request's life. Both last until nothing is wanted.
    pub fn update(&mut self, fetcher: &Fetcher<Seq>, heads: &Heads, routes: &mut Routes, now: Time) {
        if let Some(first) = fetcher.first_wanted(..) {
            let held = heads.known(routes).held;
            let at_stake = heads.due() > 1
                && first.saturating_sub(heads.due()) <= routes.batches_in(routes.mesh.retention / PARTS);
            let lags = held.end.saturating_sub(first) > routes.batches_in(ASK_LIFE);
            for (until, begins) in [(&mut self.all, at_stake), (&mut self.messages, at_stake || lags)] {
                if begins || now < *until {
                    *until = now + ASK_LIFE;
                }
            }
        }
        [routes.stretch, routes.message_stretch] = [self.all, self.messages].map(|until| {
            let real = heads.round_trip().filter(|_| now < until);
            real.map(|real| real.saturating_sub(2 * routes.distance())).unwrap_or_default()
        });
    }
}
