//! How long packets wait inside the two nodes, which the window must not take for a queue on the path.
//!
//! Each end tells the other in its pulses, after the flags: the two parts in microseconds, 4 B each.

use std::time::Duration;

use rankcast_wire::Time;

use super::sorter::MOST_HOLD;

/// A node that is further behind than this is overloaded, and should be sent less.
pub(super) const MOST_LAG: Duration = Duration::from_millis(30);
/// A lag is remembered for one or two of these.
const SPELL: Duration = Duration::from_millis(50);
/// Less growth than this can wait for the next beat.
const NEWS: Wait = Wait { hold: Duration::from_micros(100), lag: Duration::from_millis(4) };

/// The wait at one end.
#[derive(Clone, Copy, Default)]
pub(super) struct Wait {
    /// Behind a gap, in the sorter.
    pub(super) hold: Duration,
    /// For the node's thread.
    pub(super) lag: Duration,
}

impl Wait {
    pub(super) fn total(self) -> Duration {
        self.hold + self.lag
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Waits {
    pub(super) near: Wait,
    pub(super) far: Wait,
    told: Wait,
    /// When the spell began, and the worst lag in it.
    spell: (Time, Duration),
}

impl Waits {
    /// Takes this end's hold, and how long the packets that it is about to answer have waited for it.
    pub(super) fn measure(&mut self, now: Time, hold: Duration, lag: Duration) {
        let (began, worst) = self.spell;
        if now >= began + SPELL {
            self.near.lag = if now < began + 2 * SPELL { worst } else { Duration::ZERO };
            self.spell = (now, Duration::ZERO);
        }
        self.spell.1 = self.spell.1.max(lag.min(MOST_LAG));
        self.near = Wait { hold, lag: self.near.lag.max(self.spell.1) };
    }

    /// Whether the wait has grown by enough to be worth a pulse of its own.
    pub(crate) fn is_news(&self) -> bool {
        self.near.hold > self.told.hold * 17 / 16 + NEWS.hold || self.near.lag > self.told.lag + NEWS.lag
    }

    /// Adds this end's wait to a pulse.
    pub(crate) fn tell(&mut self, pulse: &mut Vec<u8>) {
        self.told = self.near;
        pulse.extend(
            [self.near.hold, self.near.lag].iter().flat_map(|part| (part.as_micros() as u32).to_be_bytes()),
        );
    }

    /// Takes what a pulse said. An older build says nothing.
    pub(crate) fn hear(&mut self, said: &[u8]) {
        let part = |index: usize| {
            let micros = said.as_chunks().0.get(index).map_or(0, |&part| u32::from_be_bytes(part));
            Duration::from_micros(micros.into())
        };
        self.far = Wait { hold: part(0).min(MOST_HOLD), lag: part(1).min(MOST_LAG) };
    }
}
