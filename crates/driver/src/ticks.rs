//! When lanes may be told that their deadlines have passed.
//!
//! What has already arrived goes first, or a pause would look like loss. But a worker that never
//! catches up must still tick.

use std::time::Duration;

use rankcast_wire::Time;

/// Waking this late means that the process was paused.
const PAUSE: Duration = Duration::from_millis(20);
/// After a pause, the time that worker 0 gets to pass on what waits in the sockets.
const HOLD: Duration = Duration::from_millis(2);
/// How long a backlog may put ticks off: in general, and after a pause.
const PATIENCE: Duration = Duration::from_millis(1);
const PATIENCE_AFTER_PAUSE: Duration = Duration::from_millis(50);

/// One worker's ticks.
pub struct Ticks {
    not_before: Time,
    not_after: Option<Time>,
    woke: Time,
}

impl Ticks {
    /// For a worker that starts now.
    pub fn new(now: Time) -> Self {
        Self { not_before: now, not_after: None, woke: now }
    }

    /// When to wake for a lane's deadline.
    pub fn wake(&self, deadline: Option<Time>) -> Option<Time> {
        deadline.map(|at| at.max(self.not_before))
    }

    /// Starts a round, which was due by `expected`.
    pub fn woke(&mut self, now: Time, expected: Time) {
        if now.since(expected) > PAUSE && self.not_after.is_none() {
            (self.not_before, self.not_after) = (now + HOLD, Some(now + PATIENCE_AFTER_PAUSE));
        }
        self.woke = now;
    }

    /// Whether lanes may tick in this round, which has `drained` all that had arrived or has not.
    pub fn allowed(&mut self, now: Time, drained: bool) -> bool {
        let not_after = *self.not_after.get_or_insert(self.woke + PATIENCE);
        let allowed = now >= self.not_before && (drained || now >= not_after);
        if allowed {
            self.not_after = None;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_goes_before_ticks_but_not_for_ever() {
        let ms = |ms: u64| Time(ms * 1_000);
        let mut ticks = Ticks::new(ms(0));
        assert!(!ticks.allowed(ms(0), false) && ticks.allowed(ms(1), false));
        ticks.woke(ms(500), ms(10));
        assert!(!ticks.allowed(ms(500), true), "the sockets may not have been read yet");
        assert!(!ticks.allowed(ms(540), false) && ticks.allowed(ms(550), false));
    }
}
