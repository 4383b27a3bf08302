//! When a receiver gives up its live feed for a subscription that is not its foremost.
//!
//! Beside a current subscription, one that has come back gets only the room that the feed leaves. On a nearly full link that
//! is less than the stream, so it drifts toward expiry. Repair carries the current one's batches in fewer bytes, but up to
//! three seconds later. So that is done only once the other is halfway to a loss, and never where it could make a fresh
//! command stale to save an old one.

use std::time::Duration;

use rankcast_wire::{Generation, Seq, Time};

use super::{cursor::Cursor, horizon::Horizon};
use crate::{
    fetch::{ASK_LIFE, Fetcher, Owner},
    routes::Routes,
};

/// A lag is compared over this long, in which a window has grown to its link's pace.
const PERIOD: Duration = ASK_LIFE.saturating_mul(2);
/// Three times what going without the feed adds to a batch's age. It takes little from a longer life, or a reader that lags by more.
const HARMLESS: Duration = ASK_LIFE.saturating_mul(3);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Calm,
    /// This subscription had this lag at the last look.
    Watching(Owner, u64),
    Rescuing(Owner),
}

#[derive(Default)]
pub(super) struct Rescue {
    state: State,
    next_look: Time,
    /// Until when the stream counts as one of batches that soon go stale.
    perishable_until: Time,
}

impl Rescue {
    /// Takes a generation that has come.
    pub fn note(&mut self, generation: &Generation, routes: &Routes, now: Time) {
        if generation.perishes_within(HARMLESS) {
            self.perishable_until = now + routes.mesh.keep(routes.stream);
        }
    }

    /// The subscription for which the receiver goes without its feed.
    pub fn update(
        &mut self,
        cursors: &[Cursor],
        horizon: &Horizon,
        fetcher: &Fetcher<Seq>,
        routes: &Routes,
        now: Time,
    ) -> Option<Owner> {
        if now >= self.next_look {
            self.next_look = now + PERIOD;
            // One at the edge of expiry is past help, and would keep the feed off for good.
            let edge = horizon.oldest() + routes.batches_in(2 * PERIOD);
            let is_kept = |it: &&Cursor| horizon.oldest() == 1 || it.position >= edge;
            let halfway = routes.batches_in(routes.mesh.kept_for(routes.stream, u64::MAX) / 2);
            // A replay chose its batches, and a slow client is its own limit.
            let starved =
                cursors.iter().filter(|it| !it.replays && it.credit > 0 && fetcher.wanted(it.owner) > 0);
            // Without the feed even a current subscription wants batches, and may do so at every look.
            let foremost = cursors.iter().map(|it| it.position).max();
            let trails = |it: &Cursor| Some(it.position) < foremost;
            let hindmost = starved.filter(|it| is_kept(it) && trails(it)).min_by_key(|it| it.position);
            let at_risk =
                hindmost.map(|it| (it.owner, horizon.lag(it.position))).filter(|&(_, lag)| lag > halfway);
            let gains =
                |it: &Cursor| trails(it) && it.position >= horizon.oldest() && fetcher.wanted(it.owner) > 0;
            self.state = match (self.state, at_risk) {
                (State::Rescuing(owner), _) if cursors.iter().any(|it| it.owner == owner && gains(it)) => {
                    self.state
                }
                (State::Watching(watched, before), Some((owner, lag)))
                    if watched == owner && lag >= before && fetcher.is_backlogged() =>
                {
                    State::Rescuing(owner)
                }
                (_, Some((owner, lag))) => State::Watching(owner, lag),
                (_, None) => State::Calm,
            };
        }
        let State::Rescuing(owner) = self.state else { return None };
        let needs_feed = |it: &Cursor| {
            it.timely
                || now < self.perishable_until && horizon.lag(it.position) <= routes.batches_in(HARMLESS)
        };
        (!cursors.iter().any(needs_feed)).then_some(owner)
    }
}
