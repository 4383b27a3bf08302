//! The queue that messages may cause.

use std::time::{Duration, Instant};

/// The usual target. The log may cause more, as no frame is sent without it.
pub(super) const QUEUE: Duration = Duration::from_millis(8);
const LOG_QUEUE: Duration = Duration::from_millis(30);
/// Less queue than this cannot be told from noise.
const LEAST_QUEUE: Duration = Duration::from_millis(1);
/// How long an overflow lowers the target.
const SHALLOW_FOR: Duration = Duration::from_secs(10);
/// A report of missing frames may be about those sent this long ago.
const REPORT_AGE: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub(super) struct Target {
    usual: Duration,
    /// Half the queue at which the path last overflowed, and when.
    shallow: Option<(Duration, Instant)>,
    /// The queue when loss last grew heavy.
    pub before_trial: Duration,
}

impl Target {
    pub fn new(carries_log: bool) -> Self {
        Self {
            usual: if carries_log { LOG_QUEUE } else { QUEUE },
            shallow: None,
            before_trial: Duration::ZERO,
        }
    }

    /// The target, given the queue that is `standing`, and whether the neighbour `misses_frames`.
    pub fn update(&mut self, now: Instant, standing: Duration, misses_frames: bool) -> Duration {
        self.shallow.take_if(|(_, at)| now - *at > SHALLOW_FOR);
        // A full queue drops frames, which come in bursts, and may spare packets that follow acknowledgements.
        if misses_frames && self.shallow.is_none_or(|(_, at)| now - at > REPORT_AGE) {
            self.overflowed(now, standing);
        }
        self.shallow.map_or(self.usual, |(shallow, _)| shallow.min(self.usual))
    }

    pub fn overflowed(&mut self, now: Instant, queue: Duration) {
        if queue > 2 * LEAST_QUEUE {
            self.shallow = Some((queue / 2, now));
        }
    }

    pub fn is_lowered(&self) -> bool {
        self.shallow.is_some()
    }
}
