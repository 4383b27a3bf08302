//! The writer's side of the stream clock: what it shows, and what it stamps batches by. The rules are in `clock.rs`.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::{DRIFT, StreamClock, Time, charter::Majority};

use super::clock::{Bounds, LEAST_STOP, MEMO_ERROR};

/// Longer than any tie lasts.
const TIES_END: Duration = Duration::from_secs(10);
/// Drift is taken off ahead, in steps of so many microseconds, so that the clock seldom changes between two inputs.
const DRIFT_STEP: u64 = 250_000;
/// A publisher's stamps hold the others up for one poll in this long at most.
const DOUBT_SPACING: Duration = Duration::from_secs(1);

pub(super) struct Stamper {
    /// What it tells keepers and receivers.
    pub clock: StreamClock,
    /// The least that each keeper has been heard to hold, as its [`lead`].
    held: BTreeMap<NodeId, i64>,
    /// What most of them hold.
    quorum: Option<i64>,
    /// When a publisher was last found ahead. No earlier poll counts.
    doubted: Option<Time>,
    /// How far it was put forward by rule 5, and until when ties from before that may be current.
    leaps: Vec<(Duration, Time)>,
}

/// By how many microseconds a reading is ahead of a local clock that is slowed by all that a keeper's lower bound can lose.
fn lead(shown: Time, local: Time) -> i64 {
    shown.0.wrapping_sub(local.0).cast_signed().saturating_add(drift(local.0))
}

fn drift(micros: u64) -> i64 {
    (2 * (micros / u64::from(DRIFT))).cast_signed()
}

impl Stamper {
    pub fn new(clock: StreamClock) -> Self {
        Self { clock, held: BTreeMap::new(), quorum: None, doubted: None, leaps: Vec::new() }
    }

    /// Rule 1.
    pub fn stamps(&self, now: Time) -> Option<StreamClock> {
        let held = self.quorum?.saturating_sub(drift(now.0.next_multiple_of(DRIFT_STEP)));
        let leapt = self.leaps.iter().filter(|&&(_, until)| now < until).map(|&(by, _)| by).sum::<Duration>();
        let ahead = held.min(self.clock.ahead - leapt.as_micros() as i64);
        Some(StreamClock { ahead: ahead.saturating_sub(MEMO_ERROR.as_micros() as i64), ..self.clock })
    }

    /// Takes a keeper's answer to the poll that began at `polled`.
    pub fn answered(
        &mut self,
        keeper: NodeId,
        majority: Majority,
        told: Option<Bounds>,
        polled: Time,
        now: Time,
    ) {
        let before = self.held.remove(&keeper);
        let is_ours = |told: &Bounds| (told.since, told.epoch) == (self.clock.since, self.clock.epoch);
        let Some(told) = told.filter(is_ours).filter(|_| self.doubted <= Some(polled)) else { return };
        // A slow answer takes nothing from a quicker one, unless it proves that the keeper has lost time.
        let before = before.filter(|&before| before <= lead(told.least, polled));
        self.held.insert(keeper, before.into_iter().fold(lead(told.least, now), i64::max));
        self.quorum = majority.reached(|keeper| self.held.get(&keeper).copied()).or(self.quorum);
    }

    /// Rule 6. Returns whether the keepers must be asked anew.
    pub fn doubt(&mut self, stamp: Time, now: Time) -> bool {
        let doubts = stamp > self.clock.at(now) + LEAST_STOP
            && self.doubted.is_none_or(|at| now >= at + DOUBT_SPACING);
        if doubts {
            (self.held, self.quorum, self.doubted) = (BTreeMap::new(), None, Some(now));
        }
        doubts
    }

    /// Puts the clock forward. Stamps follow only once no tie from before can date them.
    pub fn leap(&mut self, by: Duration, now: Time) {
        self.leaps.retain(|&(_, until)| now < until);
        self.leaps.push((by, now + TIES_END));
        self.clock.set(self.clock.at(now) + by, now);
    }
}
