//! Spells in which a line or a machine stands still.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_wire::Time;

/// When the stall that `at` falls in ends, or else `at`. One begins each `period`, and lasts for a random part of it.
pub fn wait_out(period: Duration, seed: u64, at: Time) -> Time {
    let period = period.as_micros() as u64;
    let Some(into) = (at.0 + seed % period.max(1)).checked_rem(period) else { return at };
    let began = (at.0 + seed).wrapping_sub(into);
    let lasts = ChaCha8Rng::seed_from_u64(began).random_range(0..period);
    Time(at.0 + lasts.saturating_sub(into))
}
