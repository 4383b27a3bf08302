//! Whether frames come faster than a worker can take them, by how long they wait for it.
//!
//! ```text
//!          a frame is late          one that came since is very late
//! Prompt ──────────────────▶ Late ───────────────────────────────────▶ Overloaded
//!    ▲──── one is on time ─────┘                                           │
//!    └─────────────────────── none has been late for `CALM` ───────────────┘
//! ```
//!
//! After a stall frames are late too, but only those that came during it. See journal/own-queue.md.

use std::time::Duration;

use rankcast_topology::Role;
use rankcast_wire::Time;

/// Five times the delay that the mesh aims for, so that no ordinary hiccup comes near it.
const VERY_LATE: Duration = Duration::from_millis(250);
/// A worker that has time to spare takes a whole window of repairs sooner than this.
const LATE: Duration = Duration::from_millis(60);
/// Repairs come in a burst after each heartbeat, and those may be a second apart.
const CALM: Duration = Duration::from_secs(2);
/// A queue of less than a full flight is far from overflowing, and to fetch it by repair would only cost more.
const LEAST_QUEUE_BYTES: usize = 1 << 20;
/// Repair costs a receiver less than its feed. So there a queue of any size is overload once it makes subscribers `behind`.
const BEHIND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) enum Load {
    #[default]
    Prompt,
    Late {
        since: Time,
    },
    Overloaded {
        until: Time,
    },
}

impl Load {
    /// Takes frames that `reached` the machine then, and whose turn has come `now`, with so many bytes `queued` behind them.
    pub fn opened(&mut self, reached: Time, queued: usize, role: Role, now: Time) {
        let wait = now.since(reached);
        let piles_up =
            wait > VERY_LATE && queued >= LEAST_QUEUE_BYTES || wait > BEHIND && role == Role::Receiver;
        *self = match *self {
            Self::Overloaded { until } if now < until && wait <= LATE => return,
            Self::Overloaded { until } if now < until => Self::Overloaded { until: now + CALM },
            _ if wait <= LATE => Self::Prompt,
            Self::Late { since } if since <= reached && piles_up => Self::Overloaded { until: now + CALM },
            Self::Late { .. } => return,
            Self::Prompt | Self::Overloaded { .. } => Self::Late { since: now },
        };
    }

    pub fn overloaded_until(self) -> Time {
        if let Self::Overloaded { until } = self { until } else { Time(0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a worker is overloaded after each of some frames, which come 100 ms apart and wait so long.
    fn verdicts(queued: usize, waits_ms: &[u64]) -> Vec<bool> {
        let mut load = Load::default();
        let open = |(index, wait): (u64, &u64)| {
            let now = Time(index * 100_000 + wait * 1000);
            load.opened(Time(index * 100_000), queued, Role::Receiver, now);
            now < load.overloaded_until()
        };
        (0..).zip(waits_ms).map(open).collect()
    }

    #[test]
    fn a_long_queue_that_lasts_is_overload_and_a_stall_is_not() {
        assert_eq!(verdicts(LEAST_QUEUE_BYTES, &[5, 100, 200, 300]), [false, false, false, true]);
        assert_eq!(verdicts(LEAST_QUEUE_BYTES, &[300, 290, 280, 270]), [false, false, false, true]);
        assert_eq!(verdicts(LEAST_QUEUE_BYTES, &[5, 400, 330, 260, 190, 120, 50]), [false; 7]);
        assert_eq!(verdicts(0, &[5, 100, 200, 300]), [false; 4]);
        assert_eq!(verdicts(0, &[5, 100, 600, 1100]), [false, false, false, true]);
    }

    #[test]
    fn overload_lasts_from_one_burst_to_the_next_and_then_ends() {
        let waits = [&[100, 300, 210, 120][..], &[30; 10], &[100], &[5; 21]].concat();
        let verdicts = verdicts(LEAST_QUEUE_BYTES, &waits);
        assert_eq!(verdicts, [&[false][..], &[true; 34], &[false]].concat());
    }
}
