//! How long work waits for a worker. This is the node's one detector of overload (F13).
//!
//! ```text
//!          a frame is late        one that came since is very late, and the worker is busy
//! Prompt ──────────────────▶ Late ────────────────────────────────────────────────────────▶ Overloaded
//!    ▲──── one is on time ─────┘                                                                │
//!    └───────────────────────────── it has not been busy for `CALM` ────────────────────────────┘
//! ```
//!
//! As in CoDel, only a standing queue counts. After a stall frames are late too, but only those that came during it. A worker
//! is *busy* if it has under a tenth of its time to spare. One that is not has only waited for a processor, and to leave its
//! feed would give the machine more work. One that is stays off it, although repair keeps its queue short.
//!
//! On a full machine timers are late as well. A node that took late answers for faults would end sessions and search for other
//! ways, which keeps the machine full. So its patience grows with that *lag*, which no neighbour's word can raise.

use std::time::Duration;

use rankcast_wire::{Time, flow::Load};

/// Five times the delay that the mesh aims for, so that no ordinary hiccup comes near it.
const VERY_LATE: Duration = Duration::from_millis(250);
/// A worker that has time to spare takes a whole window of repairs sooner than this.
const LATE: Duration = Duration::from_millis(60);
/// At format 6 repairs come in a burst after each heartbeat, and those may be a second apart.
const CALM: Duration = Duration::from_secs(2);
/// A wait that is longer than this is a stall, which operators are told of.
const STALL: Duration = Duration::from_millis(20);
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
    /// When it had last saved up a tenth of [`VERY_LATE`] between rounds, and what it has saved since.
    rested: (Time, Duration),
    /// When the last round ended, and when frames last had their turn.
    worked: Time,
    opened: Time,
    /// The latest wake-up in each eighth of the last [`CALM`], the present one first, and when that ends.
    wakes: ([Duration; 8], Time),
    pub lag: Duration,
    /// The time in stalls that has yet to be counted, and when the last of them ended.
    pub stalled: Duration,
    stall_ended: Time,
}

impl Detector {
    /// Takes a wake-up that was due by `expected`.
    pub fn woke(&mut self, expected: Time, now: Time) {
        self.waited(expected, now);
        // Once work is due, to wait for a processor is no rest.
        self.rested.1 += now.min(expected).since(self.worked);
        if self.rested.1 >= VERY_LATE / 10 {
            self.rested = (now, Duration::ZERO);
        }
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

    /// A round has ended.
    pub fn worked(&mut self, now: Time) {
        self.worked = now;
        match self.state {
            State::Overloaded { .. } if self.is_busy(now) => {
                self.state = State::Overloaded { until: now + CALM }
            }
            State::Overloaded { until } if now >= until => self.state = State::Prompt,
            _ => {}
        }
    }

    /// Takes frames that `reached` the machine then, and whose turn has come `now`. Returns whether they were late, and that was no hiccup.
    pub fn opened(&mut self, reached: Time, now: Time) -> bool {
        self.waited(reached, now);
        let wait = now.since(reached);
        let is_late = wait > LATE && !matches!(self.state, State::Prompt);
        let stands = wait > LATE
            && match self.state {
                State::Prompt => false,
                State::Late { since } => since <= reached,
                State::Overloaded { .. } => true,
            };
        // Frames that have waited through a whole round show a want of time too, as when threads share a core.
        let piles_up = stands && (self.is_busy(now) || reached <= self.worked);
        self.opened = now;
        let lasts = !matches!(self.state, State::Late { since } if now.since(since) <= 2 * VERY_LATE);
        self.state = match self.state {
            State::Overloaded { .. } if piles_up => State::Overloaded { until: now + CALM },
            State::Overloaded { .. } => self.state,
            _ if wait <= LATE => State::Prompt,
            _ if piles_up && wait > VERY_LATE => State::Overloaded { until: now + CALM },
            State::Late { .. } => self.state,
            State::Prompt => State::Late { since: now },
        };
        // A queue that has lasted need not be worked off first, as word of it must outrun the charges that it explains.
        is_late && lasts || wait.min(self.lag) > LATE
    }

    fn waited(&mut self, since: Time, now: Time) {
        if now.since(since) > STALL {
            self.stalled += now.since(since.max(std::mem::replace(&mut self.stall_ended, now)));
        }
    }

    fn is_busy(&self, now: Time) -> bool {
        now.since(self.rested.0) > VERY_LATE
    }

    pub fn load(&self, now: Time) -> Load {
        match self.state {
            State::Overloaded { .. } => Load::Overloaded,
            State::Late { .. } if self.opened >= self.rested.0 => Load::Late,
            _ if self.is_busy(now) => Load::Busy,
            _ => Load::Prompt,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a worker is overloaded after each of some frames, which come 100 ms apart and wait so long. It has been idle
    /// before those that wait under 10 ms, or before all if it only `wakes_late` for frames a second apart.
    fn verdicts(waits_ms: &[u64], wakes_late: bool) -> Vec<bool> {
        let mut detector = Detector::default();
        let open = |(index, &wait): (u64, &u64)| {
            let index = if wakes_late { 10 * index } else { index };
            let now = Time(index * 100_000 + wait * 1000).max(detector.worked);
            if wakes_late || wait < 10 {
                detector.woke(now, now);
            }
            detector.opened(Time(index * 100_000), now);
            detector.worked(now);
            detector.load(now) == Load::Overloaded
        };
        (0..).zip(waits_ms).map(open).collect()
    }

    #[test]
    fn a_long_queue_that_lasts_is_overload_and_a_stall_is_not() {
        assert_eq!(verdicts(&[5, 100, 200, 300], false), [false, false, false, true]);
        assert_eq!(verdicts(&[300, 290, 280, 270], false), [false, false, false, true]);
        assert_eq!(verdicts(&[5, 400, 330, 260, 190, 120, 50], false), [false; 7]);
    }

    #[test]
    fn a_worker_that_only_waits_for_a_processor_is_not_overloaded() {
        assert_eq!(verdicts(&[300; 20], true), [false; 20]);
    }

    #[test]
    fn hiccups_are_not_counted_and_a_queue_that_stands_is() {
        let counted = |waits_ms: &[u64]| {
            let mut detector = Detector::default();
            let open = |&(index, wait): &(u64, &u64)| {
                detector.opened(Time(index * 100_000), Time(index * 100_000 + wait * 1000))
            };
            (0..).zip(waits_ms).filter(open).count()
        };
        assert_eq!([&[100, 100, 100, 100, 5].repeat(4), &vec![100; 10]].map(|it| counted(it)), [0, 4]);
    }

    #[test]
    fn overload_lasts_while_the_worker_is_busy_and_then_ends() {
        let waits = [&[100, 300, 210, 120][..], &[30; 30], &[5; 21]].concat();
        assert_eq!(verdicts(&waits, false), [&[false][..], &[true; 53], &[false]].concat());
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
