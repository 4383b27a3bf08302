//! Finds out whether a shaper has widened.
//!
//! A shaper's token bucket lets a few datagrams through at once, so a pair shows nothing. But it passes only so many bytes beyond
//! its rate, however they are sent. So a full link sends a *loan* of a few bytes beyond its rate, and sees from the far end's
//! [`Tally`] whether they came through at once. If so, it sends a larger one. Otherwise it waits, and lets any queue drain.
//! No loan is paid back. That keeps the bucket empty, so a small loan is enough to show that a shaper is as narrow as before.

use std::time::Duration;

use rankcast_wire::Time;

use super::{estimator::News, scheduler::LOAN_PACE, spacing::Tally, totals::Sent};

const DATAGRAM: f64 = 1_500.0;
/// The first loan is two datagrams, or what the line sends in this long or in a third of a round trip.
const FIRST: Duration = Duration::from_millis(25);
/// If this share of a loan has passed, the next is so many times as large. A wide line may lose one datagram of two.
const PASSED: (f64, f64) = (0.4, 3.0);
/// A loan that is to decide does so if this share of it passes.
const DECIDING: f64 = 0.6;
/// Loans that fail cost about this share of what is sent.
const FAILED: f64 = 0.1;
/// But runs of loans are at least and at most this far apart, as batches may expire while a wide line goes unused.
const PAUSE: (Duration, Duration) = (Duration::from_millis(400), Duration::from_millis(1_500));
/// A bucket that is kept empty never passes as much beyond its rate as that rate sends in this long, or as so many datagrams.
const DEEPEST: (Duration, f64) = (Duration::from_millis(700), 8.0);
/// Beyond this round trip a run of loans would outlast a good second, so one loan is large enough to decide.
const LONG: Duration = Duration::from_millis(250);
/// The pause between those. It is short, as each takes a round trip to judge.
const LONG_PAUSE: Duration = Duration::from_millis(600);
/// An ask is repeated this long after its answer was due.
const AGAIN: Duration = Duration::from_millis(100);

/// What the link is to do next.
#[derive(Clone, Copy, Debug)]
pub(super) enum Step {
    /// Send so many bytes beyond the rate, by this time.
    Borrow(f64, Time),
    /// The loan has failed, and may be in a queue. Since the last failure, the line has `carried` so many bytes a second.
    Drain { carried: f64 },
    /// Forget the rate.
    Widened,
}

#[derive(Clone, Copy)]
enum State {
    Waiting {
        until: Time,
    },
    /// The first report from `due` on shows what became of the loan. It began at the tally `from`, with so many bytes `borrowed`.
    Lent {
        due: Time,
        from: Tally,
        borrowed: f64,
    },
}

pub(super) struct Probe {
    state: State,
    /// When to ask the far end for a report. Its own pulses may be too rare to wait for.
    pub ask_at: Time,
    /// When the link was last full.
    pub used: Time,
    /// The bytes that have passed beyond the rate in this run of loans, and the share that the path delivered before it.
    passed: f64,
    delivers: f64,
    /// The tally and the bytes sent when a loan last failed, which is when the bucket was last empty.
    emptied: Option<(Tally, f64)>,
}

impl Probe {
    pub fn new(now: Time) -> Self {
        let until = now + PAUSE.0;
        Self {
            state: State::Waiting { until },
            ask_at: until,
            used: now,
            passed: 0.0,
            delivers: 1.0,
            emptied: None,
        }
    }

    /// Whether to ask for a report now. An ask or its answer may be lost, so it is repeated.
    pub fn asks(&mut self, now: Time, round_trip: Duration, is_full: bool) -> bool {
        self.used = if is_full { now } else { self.used };
        let is_due = now >= self.ask_at;
        if is_due {
            self.ask_at = now + if is_full { round_trip + AGAIN } else { PAUSE.0 };
        }
        is_due && is_full
    }

    /// Takes a report about a `line` of so many bytes a second.
    pub fn hear(&mut self, now: Time, sent: Sent, news: News, line: f64, is_full: bool) -> Option<Step> {
        let tally = news.pulsed.and(news.arrivals)?.tally?;
        let sending = |bytes: f64| Duration::from_secs_f64(bytes / line);
        let first = (line * FIRST.max(news.least / 3).as_secs_f64()).max(2.0 * DATAGRAM);
        let deepest = (line * DEEPEST.0.as_secs_f64()).max(DEEPEST.1 * DATAGRAM);
        let bytes = match self.state {
            State::Waiting { until } if now >= until && is_full => {
                // The path's own loss must not fail every loan. Either measure of it alone is too rough.
                let of_late = self.emptied.map(|(then, all)| tally.since(then).0 / (sent.all - all).max(1.0));
                self.delivers = of_late.unwrap_or(1.0).max(1.0 - news.loss).clamp(0.25, 1.0);
                if news.least > LONG { deepest / DECIDING } else { first }
            }
            State::Lent { due, from, borrowed } if now >= due => {
                let (used, (arrived, span)) = (sent.borrowed - borrowed, tally.since(from));
                let passed = (arrived / self.delivers - line * span.as_secs_f64()).min(used).max(0.0);
                if passed <= PASSED.0 * used {
                    // A queue holds what a policer drops.
                    let cost = (used - passed).min(if news.loss > FAILED { PASSED.1 * first } else { first });
                    let pause = sending(cost / FAILED).clamp(PAUSE.0, PAUSE.1);
                    let until = now + if news.least > LONG { LONG_PAUSE } else { pause };
                    (self.state, self.ask_at, self.passed) = (State::Waiting { until }, until, 0.0);
                    let (arrived, span) =
                        tally.since(self.emptied.replace((tally, sent.all)).map_or(tally, |it| it.0));
                    return Some(Step::Drain { carried: arrived / span.max(PAUSE.0).as_secs_f64() });
                }
                self.passed += passed;
                let left = deepest - self.passed;
                if left <= 0.0 {
                    return Some(Step::Widened);
                }
                (PASSED.1 * used).min(left / DECIDING).max(2.0 * first)
            }
            _ => return None,
        };
        // The datagram before the loan may have yet to be paid for, and only the one after it leaves early by its last part.
        let until = now + sending(bytes / (LOAN_PACE - 1.0) + DATAGRAM);
        self.ask_at = until + sending(DATAGRAM);
        self.state =
            State::Lent { due: self.ask_at + news.least * 31 / 32, from: tally, borrowed: sent.borrowed };
        Some(Step::Borrow(bytes, until))
    }
}
