//! A circuit breaker for calls.
//!
//! A call helps when one way is slow and another is not. When flights come late by *every* way, the cause is one that the
//! ways share: this node's own processor, the source's, or a whole host's. A second copy then only adds to the shortage.
//!
//! ```text
//!          a first copy is late            all have been, for `LASTING`, and a usual feed brings one
//! Closed ───────────────────────▶ Late ──────────────────────────────────────────────────────────────▶ Open
//!    ▲───────────────────────────────┴──────────────── a first copy is on time ───────────────────────────┘
//! ```
//!
//! Only a usual feed keeps it open, so a relay that dies in an overload is still gone round.

use std::time::Duration;

use rankcast_wire::Time;

/// A flight that has queued for longer than so many graces has used up what a detour could save it.
const LATE: u32 = 4;
/// A call and its answer take less than so many graces, so one that can help has closed the breaker before it opens.
const LASTING: u32 = 5;
/// The longest that a silent usual feed holds calls back. By then repair has taken over.
const LONGEST_OPEN: Duration = Duration::from_millis(250);
/// The least delay is that of the last one or two such periods. So a way that has become longer for good comes to count as
/// on time, as does a source whose clock has stood still.
const PERIOD: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Closed,
    Late {
        since: Time,
    },
    Open {
        until: Time,
    },
}

#[derive(Debug, Default)]
pub struct Breaker {
    state: State,
    base: BaseDelay,
}

impl Breaker {
    /// Takes the first copy of a flight, whose signed header says when it was `accepted`.
    pub fn arrived(&mut self, accepted: Time, by_usual_feed: bool, grace: Duration, now: Time) {
        let queued = self.base.excess(accepted, now);
        self.state = match self.state {
            _ if queued <= LATE * grace => State::Closed,
            State::Closed => State::Late { since: now },
            State::Late { since } if now < since + LASTING * grace => self.state,
            // A feed that is so late may well pause for as long.
            _ if by_usual_feed => State::Open { until: now + queued.min(LONGEST_OPEN) },
            state => state,
        };
    }

    /// No call is made before this time.
    pub fn open_until(&self) -> Time {
        if let State::Open { until } = self.state { until } else { Time(0) }
    }
}

/// The least that flights have lately taken, plus the unknown offset from the stream's clock to this node's, in µs.
#[derive(Debug, Default)]
struct BaseDelay {
    /// In the last period, and in this one.
    least: [Option<i64>; 2],
    period_ends: Time,
}

impl BaseDelay {
    /// How much longer than the least this flight took.
    fn excess(&mut self, accepted: Time, now: Time) -> Duration {
        let delay = now.0.wrapping_sub(accepted.0).cast_signed();
        if now >= self.period_ends {
            (self.least, self.period_ends) = ([self.least[1], None], now + PERIOD);
        }
        self.least[1] = Some(self.least[1].map_or(delay, |least| least.min(delay)));
        Duration::from_micros(delay.abs_diff(self.least.into_iter().flatten().fold(delay, i64::min)))
    }
}
