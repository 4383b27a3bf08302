//! Whether loss is of the window's making.
//!
//! A full path stops losing packets when it is sent less, and a lossy one does not. So heavy loss is put on
//! trial: for a few hundred packets, messages send a quarter as much. Loss that goes on is the path's own,
//! and from then on costs nothing but the packets.

use std::time::{Duration, Instant};

/// Loss is judged over at least this many packets, so that one short burst proves nothing.
const JUDGED: f64 = 200.0;
/// A trial may end sooner once it has lost this many, as a small window crawls through such loss.
const PLAIN: f64 = 16.0;
/// Loss is heavy above this share plus twice the path's own.
const EXCESS: f64 = 0.03;
const MOST_OWN: f64 = 0.3;
/// For this long after a trial has shown congestion, heavy loss needs no other.
const PRECEDENT: Duration = Duration::from_secs(2);

/// What heavy loss has turned out to be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Finding {
    /// It ended when less was sent.
    Congestion,
    /// It eased, but was still heavy. Either the window is far too large, or the path is lossy too.
    Unclear,
}

/// The fate of some packets.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub(super) acked: f64,
    pub(super) lost: f64,
    /// The most that was in flight meanwhile.
    pub(super) flight: f64,
}

impl Tally {
    fn add(&mut self, more: Self) {
        self.acked += more.acked;
        self.lost += more.lost;
        self.flight = self.flight.max(more.flight);
    }

    fn total(self) -> f64 {
        self.acked + self.lost
    }

    fn share(self) -> f64 {
        self.lost / self.total()
    }
}

#[derive(Clone)]
struct Trial {
    window: f64,
    /// What was sent before it began.
    before: Tally,
}

/// Sizes are in packets.
#[derive(Clone)]
pub(super) struct Loss {
    declared: f64,
    /// What the last trial left, and the mean since, which brings it down as the path mends.
    own: f64,
    mean: f64,
    tally: Tally,
    /// Packets that were sent before this have been judged.
    since: Option<Instant>,
    trial: Option<Trial>,
    congested_at: Option<Instant>,
}

impl Loss {
    pub(super) fn new(declared: f64) -> Self {
        let (tally, since, trial, congested_at) = Default::default();
        Self { declared, own: declared, mean: declared, tally, since, trial, congested_at }
    }

    /// The window that a trial allows, while there is one.
    pub(super) fn limit(&self) -> Option<f64> {
        self.trial.as_ref().map(|trial| trial.window)
    }

    /// Whether frames that lose this share fare far worse than messages do.
    pub(super) fn is_far_above(&self, share: f64) -> bool {
        share > heavy(self.own.max(self.mean))
    }

    /// Forgets the loss so far, and any trial of it.
    pub(super) fn dismiss(&mut self, now: Instant) {
        (self.tally, self.since, self.trial) = (Tally::default(), Some(now), None);
    }

    /// Counts packets that were sent at `sent`, under `window`.
    pub(super) fn count(&mut self, now: Instant, sent: Instant, fate: Tally, window: f64) -> Option<Finding> {
        if Some(sent) < self.since {
            self.trial.iter_mut().for_each(|trial| trial.before.add(fate));
            return None;
        }
        self.tally.add(fate);
        if self.trial.is_some() {
            let Tally { acked, lost, .. } = self.tally;
            let plain = acked >= 2.0 * PLAIN && lost >= PLAIN;
            // Losses show later than acknowledgements, so one window would understate them.
            let trial =
                self.trial.take_if(|trial| plain || acked + lost >= JUDGED.max(2.0 * trial.window))?;
            return self.end(now, &trial);
        }
        let sample = window.max(JUDGED);
        if self.tally.lost > heavy(self.own) * sample {
            return self.accuse(now);
        }
        if self.tally.total() >= sample {
            self.mean += 0.05 * (std::mem::take(&mut self.tally).share() - self.mean);
            self.own = self.own.min(1.5 * self.mean).max(self.declared);
        }
        None
    }

    fn accuse(&mut self, now: Instant) -> Option<Finding> {
        let before = std::mem::take(&mut self.tally);
        self.since = Some(now);
        if self.congested_at.is_some_and(|at| now - at < PRECEDENT) {
            return Some(Finding::Congestion);
        }
        self.trial = Some(Trial { window: before.flight / 4.0, before });
        None
    }

    fn end(&mut self, now: Instant, trial: &Trial) -> Option<Finding> {
        let own = std::mem::take(&mut self.tally).share().min(MOST_OWN).max(self.declared);
        if trial.before.share() <= heavy(own) {
            (self.own, self.mean) = (own, own);
            None
        } else if own > heavy(self.own) {
            Some(Finding::Unclear)
        } else {
            self.congested_at = Some(now);
            Some(Finding::Congestion)
        }
    }
}

fn heavy(own: f64) -> f64 {
    EXCESS + 2.0 * own
}
