//! The stream clock, as a writer stamps batches by it and as a reader works out their ages.

use std::time::Duration;

use crate::{Batch, Epoch, Slips, Time};

/// Two clocks may differ in rate by one part in this many. Oscillators that nobody slews are within a tenth of that.
pub const DRIFT: u32 = 1000;

/// Any batch waits this long for a tie: from when a dead source's last one lapses until its keepers answer for it.
const LEAST_WAIT: Duration = Duration::from_secs(1);

/// The stream clock on the machine of the writer that keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StreamClock {
    /// The epoch that started this clock, which names it.
    pub since: Epoch,
    /// The writer's epoch.
    pub epoch: Epoch,
    /// How many microseconds it is ahead of the local clock.
    pub ahead: i64,
}

impl StreamClock {
    /// What it shows at a local time.
    pub fn at(&self, local: Time) -> Time {
        Time(local.0.saturating_add_signed(self.ahead))
    }

    /// Sets it to show `shown` at a local time.
    pub fn set(&mut self, shown: Time, local: Time) {
        self.ahead = shown.0.wrapping_sub(local.0).cast_signed();
    }
}

/// An upper bound on the stream clock, from a fresh head.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tie {
    /// It dates the batches of these epochs, both included. A later writer may put the clock forward.
    pub epochs: (Epoch, Epoch),
    /// It dates no stamp below this, since the clock has lost time after those, or may have.
    pub floor: Time,
    /// The most that the stream clock showed when the nonce was drawn.
    pub most: Time,
    /// The local time of that.
    pub drawn: Time,
    /// The local clock may stop unnoticed, so from this time on the tie no longer counts.
    pub lapses: Time,
}

impl Tie {
    /// The most that the stream clock shows at a local time.
    pub fn most_at(&self, local: Time) -> Time {
        let elapsed = local.since(self.drawn);
        // The 2 µs cover rounding in both clocks.
        self.most + elapsed + elapsed / DRIFT + Duration::from_micros(2)
    }

    /// Whether this stamp of this epoch's writer is on the tie's clock.
    pub fn covers(&self, epoch: Epoch, stamp: Time) -> bool {
        (self.epochs.0..=self.epochs.1).contains(&epoch) && stamp >= self.floor
    }
}

/// What ties say of a stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Age {
    /// It is at most this old.
    AtMost(Duration),
    /// The next tie may tell.
    Awaited,
    /// No tie will: its clock has been forgotten, or has lost time.
    Unknown,
}

/// A receiver's ties to one stream's clock.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ties {
    /// Oldest first. Some may have lapsed.
    pub list: Vec<Tie>,
    /// No command waits for a tie past this local time, since the log goes on without giving one.
    pub patience: Time,
    /// What ages count on top of them.
    pub slips: Slips,
}

impl Default for Ties {
    fn default() -> Self {
        Self { list: Vec::new(), patience: Time::NEVER, slips: Slips::default() }
    }
}

impl Ties {
    /// The age of a stamp of this epoch's writer, by the tightest tie that has not lapsed.
    pub fn age(&self, epoch: Epoch, stamp: Time, now: Time) -> Age {
        let current = self.list.iter().filter(|tie| now < tie.lapses && tie.covers(epoch, stamp));
        match current.map(|tie| tie.most_at(now)).filter(|&most| most >= stamp).min() {
            Some(most) => {
                let age = most.since(stamp) + self.slips.since(epoch, stamp);
                Age::AtMost(age + age / DRIFT)
            }
            None => match self.list.last() {
                Some(tie) if epoch <= tie.epochs.1 && !tie.covers(epoch, stamp) => Age::Unknown,
                _ => Age::Awaited,
            },
        }
    }

    /// The age with which a batch is handed over now, or else until when it waits for a tie.
    ///
    /// A batch of unknown age is not acted on, so one waits for as long as it is valid. `waiting` holds since when its
    /// reader has had no tie, so that a run of batches waits only once.
    pub fn date(
        &self,
        batch: &Batch,
        waiting: &mut Option<Time>,
        now: Time,
    ) -> Result<Option<Duration>, Time> {
        match self.age(batch.header().epoch, batch.header().accepted, now) {
            Age::AtMost(age) => {
                *waiting = None;
                Ok(Some(age))
            }
            Age::Unknown => Ok(None),
            Age::Awaited => {
                waiting.take_if(|since| {
                    self.list.last().is_some_and(|tie| *since < tie.lapses && tie.lapses <= now)
                });
                let since = *waiting.get_or_insert(now);
                let end = (since + batch.valid_for().unwrap_or_default())
                    .min(self.patience)
                    .max(since + LEAST_WAIT);
                if now < end { Err(end) } else { Ok(None) }
            }
        }
    }
}
