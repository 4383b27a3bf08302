//! Whether a receiver is so far behind that it declines its live feed.
//!
//! Behind a long gap, live batches only wait in the store, while their coded packets take the capacity and the
//! time that the gap needs. The same batches cost less when they are fetched in their turn.
//!
//! That is not so over a way that is far longer than declared. What it lacks there is round trips, of which each lost packet of a
//! repair costs one more at each hop, and the feed none. So it keeps the feed, and only the gap needs repair.
//!
//! ```text
//!          it lacks much, or must leave               repair brings nothing
//! Taking ═════════════════════════════▶ Declining ═══════════════════════════════════▶ StandingIn
//!    ▲── it has been current for `CALM` ───┘   ▲── repair brings a batch, or the feed none ──┘
//! ```

use std::{ops::Range, time::Duration};

use rankcast_wire::{Seq, Time};

use crate::{fetch::ASK_LIFE, heads::HEARTBEAT, routes::Routes};

/// A busy stream's heartbeat, and the time that its news gets to come live, add up to less than this. So does the repair
/// of a lost flight, unless the feed leaves it no room.
const SLACK: Duration = Duration::from_millis(250);
/// Repair that keeps up costs little, and a feed that is tried too soon takes the room of the next gap (F14).
const CALM: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Taking,
    /// `until` it may take the feed again. Repair has brought nothing that was asked of it `since` then.
    Declining { until: Time, since: Time },
    /// The feed stands in for repair, so that only the gap can be lost. It last brought a batch `at` that time.
    StandingIn { at: Time },
}

#[derive(Default)]
pub(super) struct Merge {
    state: State,
    /// How many batches it lacks, if that is few enough to matter, and when they are next counted.
    lacks: (Option<u64>, Time),
    /// The first of them, and since when it has been the first.
    first: (Seq, Time),
    /// Since when it has lacked too many.
    short_since: Option<Time>,
    /// When it last went without the feed.
    declined: Option<Time>,
}

impl Merge {
    pub fn is_behind(&self) -> bool {
        !matches!(self.state, State::Taking)
    }

    pub fn wants_feed(&self) -> bool {
        !matches!(self.state, State::Declining { .. })
    }

    /// A batch has come, `live` or by repair. Repair that leaves the first hole open brings delivery no nearer.
    pub fn arrive(&mut self, live: bool, now: Time) {
        let helps = !live && now < self.first.1 + 2 * ASK_LIFE;
        match &mut self.state {
            State::StandingIn { at } if live => *at = now,
            State::StandingIn { .. } if helps => {
                self.state = State::Declining { until: now + CALM, since: now }
            }
            State::Declining { since, .. } if helps => *since = now,
            _ => {}
        }
    }

    /// Takes the lost runs that the foremost subscription is `missing`, and whether repair is `expected` to bring any.
    /// A receiver that `must_leave` the feed does so whatever it lacks, and otherwise one whose way `is_long` never does.
    pub fn update(
        &mut self,
        missing: impl Iterator<Item = Range<Seq>>,
        must_leave: bool,
        is_long: bool,
        expected: bool,
        routes: &Routes,
        now: Time,
    ) {
        // So much is on its way even to a receiver that keeps up by repair.
        let in_flight = routes.batches_in(routes.two_round_trips() + SLACK) + routes.grain;
        // Off the feed, a heartbeat's news may be found missing all at once.
        let is_off = self.declined.is_some_and(|at| now < at + CALM);
        let most = in_flight + if is_off { routes.batches_in(HEARTBEAT) } else { 0 };
        // A backlog may have thousands of runs, so they are counted seldom, and no further than matters.
        if now >= self.lacks.1 {
            let mut missing = missing.peekable();
            let first = missing.peek().map(|run| run.start);
            self.first = if first == Some(self.first.0) { self.first } else { (first.unwrap_or(0), now) };
            let add = |sum, run: Range<Seq>| Some(sum + (run.end - run.start)).filter(|&sum| sum <= most);
            self.lacks = (missing.try_fold(0, add), now + SLACK / 16);
        }
        let is_current = self.lacks.0.is_some_and(|lacks| lacks <= in_flight);
        self.short_since = self.short_since.or(Some(now)).filter(|_| self.lacks.0.is_none());
        self.declined = if self.is_behind() { Some(now) } else { self.declined };
        let is_behind = self.short_since.is_some_and(|since| now >= since + SLACK);
        let (calm, round_trip) = (if is_behind { now + CALM } else { now }, 2 * routes.distance());
        self.state = match self.state {
            _ if is_long && !must_leave => State::Taking,
            State::Taking if is_behind || must_leave => State::Declining { until: calm, since: now },
            State::Declining { until, .. } if now >= until && is_current && !must_leave => State::Taking,
            // By then it has tried every way. Sooner, the feed would only drown a faded link, where one batch takes seconds.
            State::Declining { since, .. } if expected && now >= since + 3 * ASK_LIFE + round_trip => {
                State::StandingIn { at: now }
            }
            State::Declining { until, since } => {
                State::Declining { until: until.max(calm), since: if expected { since } else { now } }
            }
            State::StandingIn { at } if now >= at + ASK_LIFE + round_trip => {
                State::Declining { until: calm, since: now }
            }
            State::StandingIn { .. } if is_current => State::Taking,
            state => state,
        };
    }
}
