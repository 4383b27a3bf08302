//! How far one keeper's clock is ahead of the source's. A stop of the source raises that by its length.
//!
//! A poll shows the offset only to within its round trip, so a short stop cannot be told from a poll that was slow on its
//! way out. It can be bounded all the same: by the most that the offset is now, less the least that it has been.

use std::time::Duration;

use rankcast_wire::Time;

use super::head::{DRIFT, Stamp};

type Micros = i128;

fn span(micros: Micros) -> Duration {
    Duration::from_micros(u64::try_from(micros.max(0)).unwrap_or(u64::MAX))
}

/// Bounds on the offset.
#[derive(Clone, Copy)]
pub(super) struct Offset {
    /// At the latest answer.
    least: Micros,
    most: Micros,
    /// On the lowest that it has been, plus the stops that have been listed since. Both rise as fast as clocks may
    /// drift, since receivers add that much to every age.
    floor: Micros,
    ceiling: Micros,
    /// The closest that `least` and `most` have been, in any run of this keeper: the part of a round trip that is no jitter.
    pub transit: Duration,
    /// `least` as it was at a time, until another keeper has vouched for what came before.
    mark: Option<(Time, Micros)>,
    /// Whether `floor` covers the time before this keeper's first answer.
    pub reaches_back: bool,
}

impl Offset {
    /// By an answer to the poll that started at `started`.
    pub fn new(stamp: Stamp, started: Time) -> Self {
        let most = Micros::from(stamp.time.0) - Micros::from(started.0);
        let least = most - Micros::from(stamp.within_us);
        Self {
            least,
            most,
            floor: least,
            ceiling: most,
            transit: stamp.within(),
            mark: None,
            reaches_back: false,
        }
    }

    /// The least that the keeper's own clock has lost, by a poll that started `elapsed` after the last.
    pub fn lost_by_keeper(&self, next: Self, elapsed: Duration) -> Duration {
        span(self.least - next.most).saturating_sub(elapsed / DRIFT)
    }

    /// Takes the bounds of a poll that started `elapsed` after the last. Other keepers have `watched` that much of the time.
    pub fn follow(&mut self, next: Self, elapsed: Duration, watched: Duration) {
        let drift = (elapsed / DRIFT).as_micros() as Micros;
        let (least, most) = (self.least - drift, self.most + drift);
        // Drift while this keeper was away is no stop, or the others would have found it.
        self.floor = (self.least + (watched / DRIFT).as_micros() as Micros).min(self.floor + drift);
        self.ceiling = most.min(self.ceiling + drift);
        (self.least, self.most) = (next.least.max(least), next.most);
        // A short stop of the keeper's own clock must not cancel an earlier stop of the source's.
        if next.most < least {
            self.floor -= most - next.least;
            (self.least, self.mark) = (next.least, None);
        }
        self.transit = self.transit.min(span(self.most - self.least));
    }

    /// A stop of this length has been listed.
    pub fn explain(&mut self, lost: Duration) {
        let bounds = [&mut self.floor, &mut self.ceiling].into_iter();
        let marked = self.mark.iter_mut().map(|(_, least)| least);
        bounds.chain(marked).for_each(|bound| *bound += lost.as_micros() as Micros);
    }

    /// Forgets what the source's clock may have lost so far.
    pub fn reset(&mut self) {
        (self.floor, self.reaches_back) = (self.least, true);
    }

    /// Asks for another keeper's word on the time up to `now`, when the latest answer came.
    pub fn mark(&mut self, now: Time) {
        self.mark.get_or_insert((now, self.least));
    }

    /// Up to when it asks for that.
    pub fn marked(&self) -> Option<Time> {
        self.mark.map(|(time, _)| time)
    }

    /// By another keeper, the source's clock had lost this much by then.
    pub fn inherit(&mut self, lost: Duration) {
        let Some((_, least)) = self.mark.take() else { return };
        let floor = least - lost.as_micros() as Micros;
        self.floor = if self.reaches_back { floor.max(self.floor) } else { floor };
        self.reaches_back = true;
    }

    /// The least that the source's clock has lost, beyond the listed stops.
    pub fn proven(&self) -> Duration {
        span(self.least - self.ceiling)
    }

    /// The most that it can have lost, beyond those.
    pub fn unseen(&self) -> Duration {
        span(self.most - self.floor)
    }

    /// That, without the quickest round trip. Each keeper adds its own, so this is what a new run takes over.
    /// Jitter must stay in, or each run would take a slow answer for less loss, and restarts would wear the bound down.
    pub fn bequest(&self) -> Duration {
        self.unseen().saturating_sub(self.transit)
    }

    /// The part of [`Self::unseen`] that no quicker answer would take away.
    pub fn lasting(&self) -> Duration {
        span(self.least - self.floor)
    }
}
