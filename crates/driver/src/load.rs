//! How long work waits for a worker. This is the node's one detector of overload (F13).
//!
//! ```text
//!          a frame is late          one that came since is very late
//! Prompt ──────────────────▶ Late ───────────────────────────────────▶ Overloaded
//!    ▲─ on time, or drained ───┘                                           │
//!    └─────────────────────── none has been late for `CALM` ───────────────┘
//! ```
//!
//! As in CoDel, only a standing queue counts. After a stall frames are late too, but only those that came during it.
//!
//! On a full machine timers are late as well. A node that took late answers for faults would end sessions and search for other
//! ways, which keeps the machine full. So its patience grows with that *lag*, which no neighbour's word can raise.

use std::time::Duration;

use rankcast_wire::{Time, flow::Load};

/// Five times the delay that the mesh aims for, so that no ordinary hiccup comes near it.
const VERY_LATE: Duration = Duration::from_millis(250);
/// A worker that has time to spare takes a whole window of repairs sooner than this.
const LATE: Duration = Duration::from_millis(60);
/// Repairs may come in a burst after each heartbeat, and those may be a second apart.
const CALM: Duration = Duration::from_secs(2);
/// An idle machine's timers are not as late as this.
const LEAST_LAG: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, Default)]
enum State {
    #[default]
    Prompt,
    Late {
        since: Time,
    },
    Overloaded {
        until: Time,
    },
}

#[derive(Default)]
pub(crate) struct Detector {
    state: State,
    /// When it ran out of work, unless it has taken frames since.
    drained: Option<Time>,
    /// The latest wake-up in each eighth of the last [`CALM`], the present one first, and when that ends.
    wakes: ([Duration; 8], Time),
    pub lag: Duration,
}

impl Detector {
    /// Takes a wake-up that was due by `expected`.
    pub fn woke(&mut self, expected: Time, now: Time) {
        let (wakes, ends) = &mut self.wakes;
        wakes[0] = wakes[0].max(now.since(expected));
        if now >= *ends {
            let mut sorted = *wakes;
            sorted.sort_unstable();
            // The worst two count for nothing, since a pause says nothing of the next moment.
            let [.., usual, _, _] = sorted;
            self.lag = if usual < LEAST_LAG { Duration::ZERO } else { usual.min(VERY_LATE) };
            wakes.rotate_right(1);
            (wakes[0], *ends) = (Duration::ZERO, now + CALM / 8);
        }
    }

    /// Takes frames that `reached` the machine then, and whose turn has come `now`. Returns whether they waited in a standing queue.
    pub fn opened(&mut self, reached: Time, now: Time) -> bool {
        let wait = now.since(reached);
        // If the queue was empty before they came, they waited for a processor, and less work would not have helped.
        let was_idle = self.drained.take().is_some_and(|at| at <= reached);
        let (stands, state) = match self.state {
            State::Overloaded { until } if now < until && (wait <= LATE || was_idle) => (false, self.state),
            State::Overloaded { until } if now < until => (true, State::Overloaded { until: now + CALM }),
            _ if wait <= LATE => (false, State::Prompt),
            _ if was_idle => (false, State::Late { since: now }),
            State::Late { since } if since <= reached && wait > VERY_LATE => {
                (true, State::Overloaded { until: now + CALM })
            }
            State::Late { since } => (since <= reached, self.state),
            State::Prompt | State::Overloaded { .. } => (false, State::Late { since: now }),
        };
        self.state = state;
        stands
    }

    /// The worker has done all that it had read.
    pub fn drained(&mut self, now: Time) {
        self.drained = Some(now);
    }

    pub fn load(&self, now: Time) -> Load {
        match self.state {
            State::Late { .. } if self.drained.is_none() => Load::Late,
            State::Overloaded { until } if now < until => Load::Overloaded,
            _ => Load::Prompt,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a worker is overloaded after each of some frames, which come 100 ms apart and wait so long.
    fn verdicts(waits_ms: &[u64]) -> Vec<bool> {
        let mut detector = Detector::default();
        let open = |(index, wait): (u64, &u64)| {
            let now = Time(index * 100_000 + wait * 1000);
            detector.opened(Time(index * 100_000), now);
            detector.load(now) == Load::Overloaded
        };
        (0..).zip(waits_ms).map(open).collect()
    }

    #[test]
    fn a_long_queue_that_lasts_is_overload_and_a_stall_is_not() {
        assert_eq!(verdicts(&[5, 100, 200, 300]), [false, false, false, true]);
        assert_eq!(verdicts(&[300, 290, 280, 270]), [false, false, false, true]);
        assert_eq!(verdicts(&[5, 400, 330, 260, 190, 120, 50]), [false; 7]);
    }

    #[test]
    fn a_worker_that_wakes_late_and_then_drains_its_queue_is_not_overloaded() {
        let mut detector = Detector::default();
        for second in (0..10).map(|second| Time(second * 1_000_000)) {
            assert!(!detector.opened(second, second + 2 * VERY_LATE));
            detector.drained(second + 3 * VERY_LATE);
        }
    }

    #[test]
    fn overload_lasts_from_one_burst_to_the_next_and_then_ends() {
        let waits = [&[100, 300, 210, 120][..], &[30; 10], &[100], &[5; 21]].concat();
        assert_eq!(verdicts(&waits), [&[false][..], &[true; 34], &[false]].concat());
    }

    #[test]
    fn late_wake_ups_that_recur_are_lag_and_a_pause_is_not() {
        let (mut detector, mut now) = (Detector::default(), Time(0));
        let lags = [5000, 0, 40, 40, 40, 0, 0, 0, 0, 0, 0].map(|late| {
            let expected = now + CALM / 8;
            now = expected + Duration::from_millis(late);
            detector.woke(expected, now);
            detector.lag.as_millis()
        });
        assert_eq!(lags, [0, 0, 0, 40, 40, 40, 40, 40, 40, 40, 0]);
    }
}
