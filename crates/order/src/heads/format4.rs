//! The stream clock in a fresh head of topology format 4, as receivers of release 0.4.0 read it.
//!
//! Those tie each writer's clock by the head's reading, and go on by a [`Stamp`]'s clock once that writer has ended. They
//! take the stream clock for a keeper that never restarts.

use std::time::Duration;

use rankcast_wire::Time;
use serde::{Deserialize, Serialize};

use super::{Bounds, Head};

/// A reading of a clock that outlasts writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Names the clock.
    run: u64,
    time: Time,
    /// At most how far that is past the head's own reading.
    within_us: u32,
}

/// The most that a writer's clock has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// [`Time::NEVER`] stands for any time so far.
    before: Time,
    lost: Duration,
}

/// Gives two stamps: of the clock since its first epoch, and since its latest.
pub(super) fn write(Bounds { since, epoch, least, most }: Bounds, head: &mut Head) {
    let width = most.since(least);
    let within_us = u32::try_from(width.as_micros()).unwrap_or(u32::MAX);
    head.stamps = [since, epoch].map(|run| Stamp { run, time: most, within_us }).into();
    head.stops = Vec::from_iter(head.clock.map(|_| Stop { before: Time::NEVER, lost: width }));
}

/// Stamps that a source or a keeper of release 0.4.0 took are of several clocks, and give no bounds.
pub(super) fn read(head: &Head) -> Option<Bounds> {
    let [first, latest] = head.stamps[..] else { return None };
    let width = if first.within_us == u32::MAX { u64::MAX } else { first.within_us.into() };
    let (least, most) = (Time(first.time.0.saturating_sub(width)), first.time);
    (first == Stamp { run: first.run, ..latest }).then_some(Bounds {
        since: first.run,
        epoch: latest.run,
        least,
        most,
    })
}
