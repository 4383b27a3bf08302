//! How long a publisher has waited for a source that serves.

use std::{pin::Pin, time::Duration};

use tokio::time::{Instant, Sleep, sleep};

use crate::endpoint::TO_NOTICE;

/// The longest that one try goes without an answer, unless the source is busy. Pings catch a source that is lost, and
/// one without keepers says so. This catches one that hangs.
const PATIENCE: Duration = Duration::from_secs(30);
/// It looks at the clock this often. A gap of `STOP` means that this process stood still, and could have read no answer.
const TICK: Duration = Duration::from_millis(100);
const STOP: Duration = Duration::from_millis(400);

/// A wait is a series of tries, each at one source. All times are on `awake`.
pub(super) struct Countdown {
    /// Zero sets no time, and only rules out a second try.
    limit: Duration,
    /// How long a try may go unserved, so that the next source has time too.
    share: Duration,
    /// What earlier tries took of the limit.
    spent: Duration,
    /// When this try began, or its source last committed anything.
    answered: Duration,
    /// The same, or when the line to it was last seen to be the cause of the wait.
    served: Duration,
    /// The time for which this process has run, as of `looked`.
    awake: Duration,
    looked: Instant,
    /// It is never more than a tick away, so no answer has to move it.
    timer: Pin<Box<Sleep>>,
}

impl Countdown {
    pub fn new(limit: Duration, has_standby: bool) -> Self {
        let share = if has_standby { limit.saturating_sub(TO_NOTICE).max(TO_NOTICE) } else { Duration::MAX };
        let (zero, timer) = (Duration::ZERO, Box::pin(sleep(Duration::ZERO)));
        let share = if limit.is_zero() { Duration::MAX } else { share };
        Self {
            limit,
            share,
            spent: zero,
            answered: zero,
            served: zero,
            awake: zero,
            looked: Instant::now(),
            timer,
        }
    }

    fn look(&mut self) -> Duration {
        let last = std::mem::replace(&mut self.looked, Instant::now());
        self.awake += Some(self.looked - last).filter(|&gap| gap < STOP).unwrap_or_default();
        self.awake
    }

    /// A new wait begins.
    pub fn restart(&mut self) {
        self.spent = Duration::ZERO;
        self.excuse();
    }

    /// The source commits other batches, so this try has cost nothing so far. Earlier ones still count, or a batch
    /// that is turned away at every try would wait for ever.
    pub fn excuse(&mut self) {
        self.answered = self.look();
        self.served = self.answered;
    }

    /// The source has answered all that has reached it. This try has cost nothing so far, unless it fails.
    pub fn blame_the_line(&mut self) {
        self.served = self.look();
    }

    /// Ends a try.
    pub fn fail(&mut self) {
        let began = self.answered;
        self.excuse();
        self.spent += self.answered - began;
    }

    /// Whether the tries that have failed took up the limit.
    pub fn is_over(&self) -> bool {
        self.spent >= self.limit
    }

    /// How long this try has gone without an answer.
    pub fn unanswered(&self) -> Duration {
        self.awake - self.answered
    }

    /// Resolves when this try is out of time. The limit applies only if `anything_waits`. This is cancel safe.
    pub async fn expiry(&mut self, anything_waits: bool) {
        let limited = anything_waits && !self.limit.is_zero();
        let left =
            if limited { self.limit.saturating_sub(self.spent).min(self.share) } else { Duration::MAX };
        let due = self.served.saturating_add(left).min(self.answered + PATIENCE);
        loop {
            self.timer.as_mut().await;
            let Some(rest) = due.checked_sub(self.look()).filter(|rest| !rest.is_zero()) else { return };
            // A wait that begins meanwhile is due no sooner than a limit from now.
            let soonest = if self.limit.is_zero() { TICK } else { self.limit.min(TICK) };
            self.timer.as_mut().reset(self.looked + rest.min(soonest));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, timeout};

    use super::*;

    const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// How long the try lasts, if this is heard at every half second.
    async fn lasts(countdown: &mut Countdown, hear: fn(&mut Countdown)) -> Duration {
        let began = Instant::now();
        while timeout(ms(500), countdown.expiry(true)).await.is_err() && began.elapsed() < ms(100_000) {
            hear(countdown);
        }
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_limit_of_any_length_is_kept_to() {
        for limit in [7, 300, 2_050, 30_000].map(ms) {
            let mut countdown = Countdown::new(limit, false);
            assert_eq!(lasts(&mut countdown, |_| ()).await, limit);
            countdown.fail();
            assert!(countdown.is_over());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_source_that_hangs_leaves_time_for_a_standby() {
        let mut countdown = Countdown::new(ms(10_000), true);
        assert_eq!(lasts(&mut countdown, |_| ()).await, ms(7_000));
        countdown.fail();
        assert!(!countdown.is_over());
        assert_eq!(lasts(&mut countdown, |_| ()).await, ms(3_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_excuses_any_wait_and_a_line_only_so_much() {
        let mut countdown = Countdown::new(ms(1_000), true);
        assert_eq!(lasts(&mut countdown, Countdown::excuse).await, ms(100_000));
        countdown.restart();
        assert_eq!(lasts(&mut countdown, Countdown::blame_the_line).await, PATIENCE);
        countdown.fail();
        assert!(countdown.is_over());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stop_of_the_process_does_not_count() {
        let mut countdown = Countdown::new(ms(2_000), false);
        advance(ms(60_000)).await;
        assert_eq!(lasts(&mut countdown, |_| ()).await, ms(2_000));
    }
}
