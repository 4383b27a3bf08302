//! How long after a dormant parent's notice the usual feeds have lately brought a flight, which sets the wait before a call.
//!
//! The wait follows the worst of the last few hundred flights, and not their mean: a busy host's delays are rare and long.

use std::{collections::VecDeque, time::Duration};

use rankcast_wire::{Seq, Time};

/// What timers and the rounding of a notice's ages may add to any flight.
const LEAST_WAIT: Duration = Duration::from_millis(2);
/// The worst is that of the last one or two such numbers of flights, so under one in this many exceeds it.
const WINDOW: u64 = 256;
/// The plan's wait holds until so many flights have been timed.
const LEAST_SAMPLES: u64 = 32;
/// More flights than a notice's wait ever spans.
const MOST_TIMED: usize = 64;

#[derive(Debug, Default)]
pub struct Skew {
    /// The end of the last flight that was noticed, as each is in several notices.
    noticed: Seq,
    timed: VecDeque<Timed>,
    samples: u64,
    /// In the last window, and in this one.
    worst: [Duration; 2],
}

#[derive(Debug)]
struct Timed {
    end: Seq,
    offered: Time,
    /// Whether a dormant feed has come first, so that having the flight says nothing of the usual ones.
    is_overtaken: bool,
}

impl Skew {
    /// The wait, which is never longer than the `planned` one.
    pub fn wait(&self, planned: Duration) -> Duration {
        let measured = LEAST_WAIT + 2 * self.worst[0].max(self.worst[1]);
        if self.samples < LEAST_SAMPLES { planned } else { planned.min(measured) }
    }

    /// The parent has `offered` the flight that ends there, which this node may have `had` already.
    pub fn notice(&mut self, end: Seq, offered: Time, had: bool) {
        if end <= self.noticed {
            return;
        }
        self.noticed = end;
        if had {
            self.sample(Duration::ZERO);
        } else {
            self.timed.truncate(MOST_TIMED - 1);
            self.timed.push_front(Timed { end, offered, is_overtaken: false });
        }
    }

    /// A dormant feed has begun to bring a flight before the usual ones.
    pub fn overtaken(&mut self, end: Seq) {
        self.timed.iter_mut().filter(|it| it.end == end).for_each(|it| it.is_overtaken = true);
    }

    /// This node has all of a flight.
    pub fn have(&mut self, end: Seq, now: Time) {
        self.stop(|it| it.end == end && !it.is_overtaken, now);
    }

    /// A usual feed has begun to bring a flight.
    pub fn fed_as_usual(&mut self, end: Seq, now: Time) {
        self.stop(|it| it.end == end && it.is_overtaken, now);
    }

    fn stop(&mut self, which: impl Fn(&Timed) -> bool, now: Time) {
        if let Some(timed) = self.timed.iter().position(which).and_then(|at| self.timed.remove(at)) {
            self.sample(now.since(timed.offered));
        }
    }

    fn sample(&mut self, skew: Duration) {
        if self.samples.is_multiple_of(WINDOW) {
            self.worst = [self.worst[1], Duration::ZERO];
        }
        (self.samples, self.worst[1]) = (self.samples + 1, self.worst[1].max(skew));
    }
}
