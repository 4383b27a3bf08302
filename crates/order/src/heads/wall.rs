//! The one sign that a machine has of its own stops: its wall clock is set right afterwards.
//!
//! No promise rests on the wall clock's reading. A step forward only takes away this machine's word for the time before.

use std::time::Duration;

use rankcast_wire::Time;
use serde::{Deserialize, Serialize};

use super::LEAST_STOP;

/// Time daemons slew the wall clock by less than one part in this many.
const SLEW: u32 = 10;

/// The local clock and the wall clock, at the last look.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Wall(Option<(Time, u64)>);

impl Wall {
    /// Whether the wall clock has stepped forward since the last call.
    pub fn has_stepped(&mut self, now: Time, wall: u64) -> bool {
        let Some((then, wall_then)) = self.0.replace((now, wall)) else { return false };
        let (elapsed, by_wall) = (now.since(then), Duration::from_micros(wall.saturating_sub(wall_then)));
        by_wall > elapsed + elapsed / SLEW + LEAST_STOP
    }
}
