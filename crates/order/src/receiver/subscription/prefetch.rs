//! How far ahead of a subscription batches are fetched, and how urgently.

use std::time::Duration;

use rankcast_wire::{MAX_FLIGHT_GENERATIONS, Seq, Time, flow::HOLD};

use crate::{
    fetch::ASK_LIFE,
    heads::HEARTBEAT,
    message::Class,
    receiver::{horizon::Horizon, shares::Pace},
    routes::Routes,
};

/// How many batches are fetched for it before its client has shown its pace.
const LEAST_AHEAD: u64 = MAX_FLIGHT_GENERATIONS as u64;

/// Whether a backlog is on its way to expiry. Lags are counted in batches, since a batch's age includes its wait at the publisher.
#[derive(Clone, Copy, Default)]
enum Risk {
    #[default]
    None,
    /// It is well into its batches' life, and has lagged by no less than this `since` then.
    Watched { least: u64, since: Time },
    /// It has lost ground there. That lasts while it keeps waiting for batches, as it last did `at` this time.
    Expiring { at: Time },
}

#[derive(Default)]
pub(in crate::receiver) struct Prefetch {
    /// Nothing more is asked for below this number, as that would come too late.
    pub from: Seq,
    /// Everything up to this number is held or wanted.
    pub to: Seq,
    /// Whether it began at `oldest` or at a bare number, and has yet to be live.
    pub replays: bool,
    /// When its position last changed, and the batches that its client has taken since it was last sated.
    moved: Option<Time>,
    run: u64,
    pace: Pace,
    risk: Risk,
}

impl Prefetch {
    pub fn new(position: Seq) -> Self {
        Self { to: position, ..Self::default() }
    }

    /// Its position has moved, past a batch that it `took` or over a gap.
    pub(super) fn moved(&mut self, took: bool, now: Time) {
        self.moved = Some(now);
        if took {
            self.run += 1;
            self.pace.took();
        }
    }

    /// Takes its client's credit before a delivery. One that has given none for a link's hold is slower than the mesh.
    pub(super) fn note_sated(&mut self, credit: u32, now: Time) {
        if credit == 0 && self.moved.is_some_and(|moved| now >= moved + HOLD) {
            self.run = 0;
        }
    }

    /// Takes its client's credit after one.
    pub(super) fn note_credit(&mut self, credit: u32, now: Time) {
        self.pace.note(credit == 0, now);
    }

    /// How far ahead it is worth fetching. That follows what the client has taken, and not its credit, or a slow or
    /// passing one would take a quick one's share of the links to fill memory.
    pub fn appetite(&self) -> u64 {
        LEAST_AHEAD + self.passes()
    }

    /// How much of the store it needs, if what is fetched takes `time`, in which the stream brings `most`.
    pub fn need(&self, time: Duration, most: u64) -> u64 {
        LEAST_AHEAD + self.pace.batches_in(time).map_or(most, |read| read.min(most))
    }

    /// How far ahead it can be fetched for with no store, as its client has been taking batches when they come.
    pub fn passes(&self) -> u64 {
        self.run / 2
    }

    /// A batch that lay so far `ahead` of it did not fit, and must be fetched again.
    pub fn evicted(&mut self, ahead: u64) {
        self.run = self.run.min(ahead);
    }

    /// Whether it is well into its batches' life, so that one more outage would cost it some.
    pub fn is_at_risk(&self) -> bool {
        !matches!(self.risk, Risk::None)
    }

    /// The class of a backlog at `position`, which is `timely` or not, and whose client `waits` for a batch or does not.
    pub fn backlog(
        &mut self,
        position: Seq,
        (timely, is_front): (bool, bool),
        waits: bool,
        horizon: &Horizon,
        routes: &Routes,
        now: Time,
    ) -> Class {
        let life = if timely { routes.mesh.retention } else { routes.mesh.kept_for(routes.stream, u64::MAX) };
        let (lag, first) = (horizon.lag(position), horizon.first(timely));
        // The foremost one's receiver has left the feed already, so it waits longer before others must too.
        let quarters = if is_front { 3 } else { 2 };
        let is_late = lag > routes.batches_in(life * quarters / 4)
            || first > 1 && 4 * lag > u64::from(quarters) * horizon.lag(first);
        self.risk = match self.risk {
            Risk::Expiring { .. } if waits => Risk::Expiring { at: now },
            Risk::Expiring { at } if now < at + ASK_LIFE && lag > routes.near_the_head() => self.risk,
            _ if !is_late => Risk::None,
            // At the edge of expiry a lag can grow no more. Elsewhere it waits until heartbeats have shown the stream's rate.
            Risk::Watched { least, since } => {
                let slips = lag > least + routes.batches_in(HEARTBEAT) && now >= since + 2 * HEARTBEAT;
                if waits && (slips || position < first) {
                    Risk::Expiring { at: now }
                } else {
                    Risk::Watched { least: least.min(lag), since }
                }
            }
            Risk::None | Risk::Expiring { .. } => Risk::Watched { least: lag, since: now },
        };
        if matches!(self.risk, Risk::Expiring { .. }) { Class::Expiring } else { Class::Backlog }
    }
}
