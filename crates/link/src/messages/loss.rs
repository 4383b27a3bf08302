//! Whether loss is of the window's making.
//!
//! A full path stops losing packets when it is sent less, and a lossy one does not. So heavy loss is put on
//! trial: for a moment, messages send a quarter as much. Loss that goes on is the path's own, and from then
//! on costs nothing but the packets. A long, slow path may carry too few in that moment to show anything. The
//! window then goes on growing, so the next trial has more to go by.

use std::time::{Duration, Instant};

/// Loss is judged over at least this many packets, so that one short burst proves nothing.
const JUDGED: f64 = 200.0;
/// A trial may end sooner once it has lost this many, as a small window crawls through such loss.
const PLAIN: f64 = 16.0;
/// A trial holds messages back for no longer than this, or one round trip. It is [`JUDGED`] packets at the
/// smallest window over 20 ms.
const LONGEST: Duration = Duration::from_millis(500);
/// A trial that loses none of its packets might, by chance, as well have lost this many.
const LUCK: f64 = 2.0;
/// Loss is heavy above this share plus twice the path's own.
const EXCESS: f64 = 0.03;
/// The most loss that can count as the path's own.
const MOST_OWN: f64 = 0.3;
/// For this long after a trial has shown congestion, heavy loss needs no other.
const PRECEDENT: Duration = Duration::from_secs(2);

/// What heavy loss has turned out to be.
#[derive(Clone, Copy)]
pub(super) enum Finding {
    /// It ended when less was sent. That was the loss `before` the trial, in which so many packets `passed`.
    Congestion { before: Tally, passed: f64 },
    /// It eased, but was still heavy. Either the window is far too large, or the path is lossy too.
    Unclear { before: Tally },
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
    pub(super) fn add(&mut self, more: Self) {
        self.acked += more.acked;
        self.lost += more.lost;
        self.flight = self.flight.max(more.flight);
    }

    pub(super) fn total(self) -> f64 {
        self.acked + self.lost
    }

    pub(super) fn share(self) -> f64 {
        self.lost / self.total().max(1.0)
    }
}

#[derive(Clone)]
struct Trial {
    window: f64,
    /// When it stops holding messages back. The fate of its last packets shows a round trip later.
    until: Instant,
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
    /// Whether the last sample's loss was heavy.
    suspect: bool,
    trial: Option<Trial>,
    congested_at: Option<Instant>,
}

impl Loss {
    pub(super) fn new(declared: f64) -> Self {
        let (tally, since, suspect, trial, congested_at) = Default::default();
        Self { declared, own: declared, mean: declared, tally, since, suspect, trial, congested_at }
    }

    /// The window that a trial allows, while it holds messages back.
    pub(super) fn limit(&self, now: Instant) -> Option<f64> {
        self.trial.as_ref().filter(|trial| now < trial.until).map(|trial| trial.window)
    }

    /// Whether loss has been heavy, and is yet to be judged.
    pub(super) fn is_suspect(&self) -> bool {
        self.suspect
    }

    pub(super) fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Whether more is lost than can count as the path's own, and that is on trial.
    pub(super) fn is_on_trial_for_much(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| trial.before.share() > MOST_OWN)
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
        if let Some(trial) = self.trial.take_if(|trial| sent >= trial.until) {
            return self.end(now, &trial);
        }
        self.tally.add(fate);
        if self.trial.is_some() {
            let Tally { acked, lost, .. } = self.tally;
            let (plain, own) = (acked >= 2.0 * PLAIN && lost >= PLAIN, self.tally.share());
            // Losses show later than acknowledgements, so one window would understate them. It can only acquit.
            let trial = self.trial.take_if(|trial| {
                let whole = acked + lost >= 2.0 * trial.window;
                whole && acked + lost >= JUDGED || plain && (whole || trial.before.share() <= heavy(own))
            })?;
            return self.end(now, &trial);
        }
        let sample = window.max(JUDGED);
        if self.tally.lost > heavy(self.own) * sample {
            return self.accuse(now, now - sent);
        }
        if self.tally.total() >= sample {
            self.suspect = false;
            self.mean += 0.05 * (std::mem::take(&mut self.tally).share() - self.mean);
            self.own = self.own.min(1.5 * self.mean).max(self.declared);
        }
        None
    }

    fn accuse(&mut self, now: Instant, round_trip: Duration) -> Option<Finding> {
        let before = std::mem::take(&mut self.tally);
        self.since = Some(now);
        if self.congested_at.is_some_and(|at| now - at < PRECEDENT) {
            return Some(Finding::Congestion { before: Tally::default(), passed: 0.0 });
        }
        // Loss that is over within a round trip, as in a fade or when sending starts with a burst, needs no answer.
        self.suspect = !self.suspect;
        if self.suspect {
            return None;
        }
        self.trial =
            Some(Trial { window: before.flight / 4.0, until: now + round_trip.max(LONGEST), before });
        None
    }

    fn end(&mut self, now: Instant, trial: &Trial) -> Option<Finding> {
        let tally = std::mem::take(&mut self.tally);
        let own = tally.share().min(MOST_OWN).max(self.declared);
        if trial.before.share() <= heavy(own) {
            (self.own, self.mean) = (own, own);
            None
        } else if trial.before.share() <= heavy((tally.lost + LUCK) / tally.total()) {
            None
        } else if own > heavy(self.own) {
            Some(Finding::Unclear { before: trial.before })
        } else {
            self.congested_at = Some(now);
            Some(Finding::Congestion { before: trial.before, passed: tally.acked.min(trial.window) })
        }
    }
}

fn heavy(own: f64) -> f64 {
    EXCESS + 2.0 * own
}
