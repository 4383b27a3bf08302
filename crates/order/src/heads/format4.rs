//! The stream clock in a fresh head of topology format 4, as receivers of release 0.4.0 read it.
//!
//! Those tie each writer's clock by the head's reading, and go on by a [`Stamp`]'s clock once that writer has ended. They
//! take the stream clock for a keeper that never restarts.

use std::time::Duration;

use rankcast_wire::{DRIFT, Epoch, Outbox, StreamClock, Time};
use serde::{Deserialize, Serialize};

use super::{Bounds, Head, LEAST_STOP, Reading};

/// Every receiver that hears heartbeats has a nonce answered within this long.
const ROUND: Duration = Duration::from_millis(1500);

/// The stops that a full list of release 0.4.0 has.
const MAX_STOPS: usize = 4;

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
    /// [`Duration::MAX`] for a time that was not watched.
    lost: Duration,
}

#[cfg(test)]
impl Head {
    /// A writer's fresh head of release 0.4.0 in epoch 1, whose clock has stopped before each of these times.
    pub(crate) fn of_old_writer(time: Time, stops: &[Time]) -> Self {
        Self {
            deployment: rankcast_topology::DeploymentId([0; 16]),
            stream: rankcast_topology::StreamId(0),
            signer: rankcast_topology::NodeId(0),
            serial: 0,
            clock: Some(Reading { epoch: 1, time }),
            extent: rankcast_wire::Extent { oldest: 1, next: 1, voids: Vec::new() },
            nonces: Vec::new(),
            stamps: Vec::new(),
            stops: stops
                .iter()
                .chain([&Time::NEVER])
                .map(|&before| Stop { before, lost: Duration::ZERO })
                .collect(),
            history: None,
            tail: Default::default(),
        }
    }
}

/// Gives two stamps: of the clock since its first epoch, and since its latest.
pub(super) fn write(Bounds { since, epoch, least, most, watched, .. }: Bounds, head: &mut Head) {
    let width = most.since(least);
    let within_us = u32::try_from(width.as_micros()).unwrap_or(u32::MAX);
    head.stamps = [since, epoch].map(|run| Stamp { run, time: most, within_us }).into();
    let unwatched =
        Some(Stop { before: watched.min(most), lost: Duration::MAX }).filter(|_| watched > Time(0));
    head.stops = unwatched.into_iter().chain([Stop { before: Time::NEVER, lost: width }]).collect();
}

pub(super) fn read(head: &Head) -> Option<Bounds> {
    read_stamps(head).or_else(|| read_own_clock(head))
}

/// A writer of release 0.4.0 goes by its machine's clock, and lists where its keepers saw that stand still. So it is a
/// stream clock that lasts one epoch, and is watched since its last stop.
fn read_own_clock(head: &Head) -> Option<Bounds> {
    let Reading { epoch, time } = head.clock?;
    let (stops, unseen) = head.stops.split_at(head.stops.iter().position(|stop| stop.before == Time::NEVER)?);
    let watched = stops.iter().map(|stop| stop.before).max().unwrap_or(Time(0));
    Some(Bounds {
        since: epoch,
        epoch,
        least: time,
        most: time + unseen[0].lost,
        watched,
        ..Bounds::default()
    })
}

/// Stamps that a source or a keeper of release 0.4.0 took are of several clocks, and give no bounds.
pub(super) fn read_stamps(head: &Head) -> Option<Bounds> {
    let [first, latest] = head.stamps[..] else { return None };
    let width = if first.within_us == u32::MAX { u64::MAX } else { first.within_us.into() };
    let watched = match head.stops.iter().find(|stop| stop.lost == Duration::MAX) {
        // A handover has rewritten the list.
        Some(_) if head.stops.len() == MAX_STOPS => Bounds::INHERITED,
        stop => stop.map_or(Time(0), |stop| stop.before),
    };
    let (least, most) = (Time(first.time.0.saturating_sub(width)), first.time);
    (first == Stamp { run: first.run, ..latest }).then_some(Bounds {
        since: first.run,
        epoch: latest.run,
        least,
        most,
        watched,
        ..Bounds::default()
    })
}

/// Carries the clock of a writer of release 0.4.0 over to the stream clock, when its source is upgraded.
///
/// That writer went by its machine's own clock, which runs on. So for one round of nonces this source answers in that
/// writer's epoch, and receivers go on from there by the stamps. Otherwise its last commands would arrive with no age.
/// In a second round they tie the new epoch, and only then are batches taken.
#[derive(Clone, Copy)]
pub(crate) struct Handover {
    epoch: Epoch,
    /// When this source first had a stream clock.
    began: Option<Time>,
}

impl Handover {
    /// Takes this source's last heartbeat from before it started. Its serial is the wall clock of that time, which shows
    /// whether its reading is of the clock that this run has.
    pub fn after(own: &Head, out: &Outbox) -> Option<Self> {
        let Reading { epoch, time } = own.clock.filter(|reading| reading.time <= out.now)?;
        let (elapsed, by_wall) =
            (out.now.since(time), Duration::from_micros(out.wall.checked_sub(own.serial)?));
        (elapsed.abs_diff(by_wall) < LEAST_STOP + elapsed / DRIFT).then_some(Self { epoch, began: None })
    }

    /// A stream clock that goes on from the earlier writer's, and so dates its batches too.
    pub fn clock(&self, now: Time) -> Bounds {
        Bounds {
            since: self.epoch,
            epoch: self.epoch,
            least: now,
            most: now,
            watched: Bounds::INHERITED,
            ..Bounds::default()
        }
    }

    /// This source has a stream clock. One that began before the earlier writer needs no handing over.
    pub fn begin(self, clock: StreamClock, now: Time) -> Option<Self> {
        (clock.since >= self.epoch).then_some(Self { began: self.began.or(Some(now)), ..self })
    }

    pub fn ends(&self) -> Option<Time> {
        self.began.map(|began| began + 2 * ROUND)
    }

    /// Turns a fresh head, whose poll began at `polled`, into one of the earlier writer's.
    pub(super) fn rewrite(&self, head: &mut Head, polled: Time) {
        if self.began.is_some_and(|began| polled < began + ROUND) {
            head.clock = Some(Reading { epoch: self.epoch, time: polled });
            // That writer's stops are forgotten here, so a receiver that it never told must give no age. One that it
            // did tell keeps what it knows only if the list is full.
            head.stops = vec![Stop { before: polled, lost: Duration::MAX }; MAX_STOPS];
        }
    }
}
