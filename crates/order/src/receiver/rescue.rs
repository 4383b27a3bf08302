//! When a receiver gives up its live feed for a subscription that is not its foremost.
//!
//! Beside a current subscription, one that has come back gets only the room that the feed leaves. On a nearly full link that
//! is less than the stream, so it drifts toward expiry. Repair carries the current one's batches in fewer bytes, but up to
//! three seconds later. So that is done only once the other is halfway to a loss, and never where it could make a fresh
//! command stale to save an old one.

use std::time::Duration;

use rankcast_wire::{Seq, Time};

use super::{cursor::Cursor, horizon::Horizon};
use crate::{
    fetch::{ASK_LIFE, Fetcher, Owner},
    routes::Routes,
};

/// A lag is compared over this long, in which a window has grown to its link's pace.
const PERIOD: Duration = ASK_LIFE.saturating_mul(2);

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
    /// Until when the stream counts as one of batches that go stale.
    perishable_until: Time,
}

impl Rescue {
    /// A batch with a `valid_for` has come.
    pub fn perishable(&mut self, routes: &Routes, now: Time) {
        (self.state, self.perishable_until) = (State::Calm, now + routes.mesh.keep(routes.stream));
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
        if now < self.perishable_until || cursors.iter().any(|cursor| cursor.timely) {
            self.state = State::Calm;
        } else if now >= self.next_look {
            self.next_look = now + PERIOD;
            // One at the edge of expiry is past help, and would keep the feed off for good.
            let kept = horizon.oldest() + routes.batches_in(2 * PERIOD)..horizon.first(true);
            let is_kept =
                |it: &&Cursor| it.position < kept.end && (horizon.oldest() == 1 || it.position >= kept.start);
            let halfway = routes.batches_in(routes.mesh.kept_for(routes.stream, u64::MAX) / 2);
            // A replay chose its batches, and a slow client is its own limit.
            let starved =
                cursors.iter().filter(|it| !it.replays && it.credit > 0 && fetcher.wanted(it.owner) > 0);
            let hindmost = starved.filter(is_kept).min_by_key(|it| it.position);
            let at_risk =
                hindmost.map(|it| (it.owner, horizon.lag(it.position))).filter(|&(_, lag)| lag > halfway);
            let is_past_help =
                |owner| cursors.iter().any(|it| it.owner == owner && it.position < horizon.oldest());
            // Without the feed even a current subscription wants batches, and may do so at every look.
            let foremost = cursors.iter().map(|it| it.position).max();
            let trails = |owner| cursors.iter().any(|it| it.owner == owner && Some(it.position) < foremost);
            self.state = match (self.state, at_risk) {
                (State::Rescuing(owner), _)
                    if fetcher.wanted(owner) > 0 && trails(owner) && !is_past_help(owner) =>
                {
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
        if let State::Rescuing(owner) = self.state { Some(owner) } else { None }
    }
}
