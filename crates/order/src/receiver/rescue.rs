//! When a receiver gives up its live feed for a subscription that is not its foremost.
//!
//! Beside a current subscription, one that has come back gets only the room that the feed leaves. On a nearly full link that
//! is less than the stream, so it drifts toward expiry. Repair carries the current one's batches in fewer bytes. They stay
//! fresh, since the receiver polls for the head and keeps the backlog's queue short. That still adds a few round trips, so
//! it is done only once the other is halfway to a loss. See `journal/complete-or-timely.md`.
//!
//! ```text
//!      halfway to expiry           it slips            the queue is short            it needs no more
//! Calm ────────────────▶ Watching ─────────▶ Draining ───────────────────▶ Rescuing ─────────────────▶ Rejoining ─▶ Calm
//! ```

use std::time::Duration;

use rankcast_wire::{Seq, Time};

use super::{cursor::Cursor, horizon::Horizon};
use crate::{
    fetch::{ASK_LIFE, Background, Fetcher},
    routes::Routes,
};

/// How often subscriptions are looked at.
const LOOK: Duration = Duration::from_millis(100);
/// A lag that has grown by this much is not just waiting for a packet to be sent again.
const SLIP: Duration = Duration::from_secs(1);
/// What the backlog may queue for at first, which keeps a link busy across a disk's read or a late timer.
const LEAST_QUEUE: Duration = Duration::from_millis(50);
/// Losses or a slow disk can leave a link idle under so short a queue. So it grows by one of so many parts of any further slip,
const GROWTH_PARTS: u32 = 4;
/// up to this and three round trips, which is what any window allows for.
const MOST_QUEUE: Duration = Duration::from_millis(500);

/// Each `least` is the least that the hindmost subscription has been past halfway in that state.
#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Calm,
    Watching {
        least: Duration,
    },
    /// The feed stays on while the long queue empties, or the first live batches would wait behind it.
    Draining {
        until: Time,
    },
    Rescuing {
        least: Duration,
        queue: Duration,
    },
    /// The feed has been asked for, and may not have come yet.
    Rejoining {
        until: Time,
    },
}

#[derive(Default)]
pub(super) struct Rescue {
    state: State,
    next_look: Time,
    /// Until when a subscription counts as waiting for its backlog. Its client may be out of credit at any one look.
    needed_until: Time,
}

impl Rescue {
    pub fn update(
        &mut self,
        cursors: &[Cursor],
        horizon: &Horizon,
        fetcher: &Fetcher<Seq>,
        routes: &Routes,
        now: Time,
    ) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK;
        let starved = trailing(cursors).filter(|it| it.is_starved(now) && fetcher.wanted(it.owner) > 0);
        let risk = starved.map(|it| past_halfway(it, horizon, routes)).max();
        if risk.is_some() {
            self.needed_until = now + ASK_LIFE;
        }
        let (needed, queues) = (now < self.needed_until, fetcher.is_backlogged());
        self.state = match (self.state, risk.filter(|risk| !risk.is_zero())) {
            (State::Calm, Some(risk)) => State::Watching { least: risk },
            (State::Watching { .. } | State::Draining { .. }, _) if !needed => State::Calm,
            (State::Watching { least }, Some(risk)) if risk >= least + SLIP && queues => {
                State::Draining { until: now + ASK_LIFE }
            }
            (State::Watching { least }, Some(risk)) => State::Watching { least: least.min(risk) },
            (State::Draining { until }, Some(risk)) if !queues || now >= until => {
                State::Rescuing { least: risk, queue: LEAST_QUEUE }
            }
            (State::Rescuing { .. }, _) if !needed => State::Rejoining { until: now + ASK_LIFE },
            (State::Rescuing { least, queue }, Some(risk)) => {
                let grown = LEAST_QUEUE + risk.saturating_sub(least) / GROWTH_PARTS;
                // A link that has a queue is not idle, and a longer one would only make current batches late.
                let most = if queues { queue } else { queue + LOOK / GROWTH_PARTS };
                State::Rescuing { least: least.min(risk), queue: grown.clamp(queue, most) }
            }
            (State::Rejoining { until }, _) if now >= until => State::Calm,
            (state, _) => state,
        };
    }

    pub fn leaves_feed(&self) -> bool {
        matches!(self.state, State::Rescuing { .. })
    }

    /// Whether the foremost subscription must learn of new batches by asking.
    pub fn polls(&self) -> bool {
        matches!(self.state, State::Rescuing { .. } | State::Rejoining { .. })
    }

    /// The subscriptions that get only what the foremost one leaves of each link.
    pub fn background(&self, cursors: &[Cursor], routes: &Routes) -> Background {
        let queue = match self.state {
            State::Draining { .. } => LEAST_QUEUE,
            State::Rescuing { queue, .. } => queue,
            _ => return Background::default(),
        };
        let round_trip = routes.two_round_trips() / 2;
        Background {
            owners: trailing(cursors).map(|it| it.owner).collect(),
            answer_time: round_trip + queue.min(MOST_QUEUE + 3 * round_trip),
        }
    }
}

fn trailing(cursors: &[Cursor]) -> impl Iterator<Item = &Cursor> {
    let foremost = cursors.iter().map(|it| it.position).max();
    cursors.iter().filter(move |it| Some(it.position) < foremost)
}

/// By how much a subscription lags beyond half of its batches' life. At the edge of expiry a lag can grow no more, so what
/// has expired counts too.
fn past_halfway(cursor: &Cursor, horizon: &Horizon, routes: &Routes) -> Duration {
    let rate = routes.batches_in(Duration::from_secs(1)).max(1);
    let time_of = |batches: u64| Duration::from_millis(batches.saturating_mul(1000) / rate);
    let lag = cursor.age.unwrap_or_else(|| time_of(horizon.lag(cursor.position))) + time_of(cursor.expired);
    let life =
        if cursor.timely { routes.mesh.retention } else { routes.mesh.kept_for(routes.stream, u64::MAX) };
    lag.saturating_sub(life / 2)
}
