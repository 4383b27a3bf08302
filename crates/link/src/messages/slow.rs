//! What a slow bottleneck asks of messages: even spacing while it lasts, and speed as soon as it ends.

use std::time::{Duration, Instant};

use rankcast_wire::Time;

/// The least that timers and samples can resolve. A path that takes less for a packet is not slow.
pub(super) const SLOW: Duration = Duration::from_millis(1);
/// Among so many packets, one meets an empty queue and next to no jitter.
const SPELL: u32 = 50;
/// A path that carries fewer in this time takes 20 ms for each, which jitter does not hide. Its fade may be over before 50 have crossed.
const LONGEST_SPELL: Duration = Duration::from_secs(1);

/// Spaces packets evenly. QUIC's own pacer sends at least ten at once, which is more than a slow path may queue. The
/// loss would keep the window well below what the path holds.
#[derive(Default)]
pub(crate) struct Spacing {
    free_at: Time,
    /// Whether packets have waited for their turn since the last one, so that a late timer must be made up for.
    is_backlogged: bool,
}

impl Spacing {
    /// How many of so many bytes may go now, or else when to ask again. The last datagram may overdraw them.
    pub(crate) fn allowance(&self, now: Time, gap: Duration, bytes: usize) -> Result<usize, Time> {
        match gap {
            Duration::ZERO => Ok(bytes),
            _ if now < self.free_at => Err(self.free_at),
            _ => Ok(1),
        }
    }

    /// Notes so many full packets' worth, each of which takes `gap`.
    pub(crate) fn sent(&mut self, now: Time, packets: f64, gap: Duration) {
        let from = if self.is_backlogged {
            self.free_at
        } else {
            Time(now.0.saturating_sub(gap.as_micros() as u64))
        };
        *self =
            Self { free_at: self.free_at.max(from) + gap.mul_f64(packets), is_backlogged: !gap.is_zero() };
    }

    /// Notes that QUIC had nothing to send in its turn.
    pub(crate) fn idle(&mut self) {
        self.is_backlogged = false;
    }
}

/// Finds the end of a slow bottleneck by the time that full packets no longer spend in crossing it. A window that probed
/// its way up would take ten round trips.
#[derive(Clone, Default)]
pub(super) struct Widening {
    /// The least round trip that they took before the last spell, in it, and in this one. Under jitter, the first few
    /// after the end may be only a little quicker, and must not lower the mark that the others are held against.
    least: [Option<Duration>; 3],
    /// When this spell began, and its samples so far.
    spell: Option<(Instant, u32)>,
}

impl Widening {
    /// Forgets the samples, which may be from before a fade. Those of a trickle stay, as it may end before it is timed again.
    pub(super) fn afresh(&self, base: Duration) -> Self {
        let is_trickle = self.least[0].is_some_and(|least| least >= base + LONGEST_SPELL / SPELL);
        if is_trickle { self.clone() } else { Self::default() }
    }

    /// Takes a full packet's round trip, the path's least, and the `most` that crossing the bottleneck can add, which
    /// tells it from a queue. Returns whether the path has become four times as wide.
    pub(super) fn sample(
        &mut self,
        now: Instant,
        round_trip: Duration,
        base: Duration,
        most: Duration,
    ) -> bool {
        let least = |both: [Option<Duration>; 2]| both.into_iter().flatten().min();
        let [before, last, this] = self.least;
        let this = least([this, Some(round_trip)]);
        let (began, samples) = self.spell.unwrap_or((now, 0));
        self.spell =
            Some((began, samples + 1)).filter(|_| samples + 1 < SPELL && now - began < LONGEST_SPELL);
        self.least =
            if self.spell.is_none() { [least([before, last]), this, None] } else { [before, last, this] };
        let crossing = before.unwrap_or_default().saturating_sub(base);
        (SLOW..=most).contains(&crossing) && 4 * round_trip.saturating_sub(base) < crossing
    }
}
