//! How a keeper learns that its machine has been put back to a snapshot of its memory. Nothing in the snapshot shows
//! that, so the others tell it how far its clock had got.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::Time;
use serde::{Deserialize, Serialize};

use crate::{group::BEAT, message::Incarnation};

/// Two machines' clocks drift apart by at most one part in this many.
const DRIFT: u32 = 1000;
/// A keeper that runs looks at its clock at each beat, so it slept through a longer span than this.
pub const SLEEP: Duration = BEAT.saturating_mul(2);

/// What is known of one incarnation's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub of: Incarnation,
    /// The latest reading that it has sent.
    shown: Time,
    /// It shows this by now, or more, unless the keeper has gone back in time or its machine has stood still.
    pub due: Time,
    /// The last span in which the keeper does not remember running.
    slept: Option<(Time, Time)>,
}

impl Sighting {
    fn after(self, span: Duration) -> Self {
        Self { due: self.due + (span - span / DRIFT).saturating_sub(Duration::from_micros(1)), ..self }
    }

    /// Whether a keeper whose clock shows `now` remembers every reading of it that others have had.
    pub fn may_have_frozen(&self, now: Time) -> bool {
        self.shown <= now && self.due != Time::NEVER
    }

    /// Whether it has forgotten sending `other`'s reading. That shows a snapshot even if the clock was set right.
    fn forgets(&self, other: &Self) -> bool {
        self.slept.is_some_and(|(from, to)| from < other.shown && other.shown < to)
    }

    fn join(self, other: Self) -> Self {
        if self.of != other.of {
            return if self.of > other.of { self } else { other };
        }
        let forgot = self.forgets(&other) || other.forgets(&self);
        let due = if forgot { Time::NEVER } else { self.due.max(other.due) };
        Self { due, ..if self.shown >= other.shown { self } else { other } }
    }
}

/// What a member knows of the keepers' clocks.
#[derive(Default)]
pub struct Sightings {
    /// Each keeper's sighting, and when it was made.
    known: BTreeMap<NodeId, (Sighting, Time)>,
    /// When a keeper's clock last leapt ahead of this member's, as it does if this member has gone back in time.
    leapt: Time,
    /// When it first heard of each keeper's present incarnation.
    met: BTreeMap<NodeId, Time>,
}

impl Sightings {
    /// Since when this member is known not to have gone back in time. Only an incarnation that it knew before can show that.
    pub fn steady_since(&self) -> Time {
        self.leapt.max(self.met.values().copied().min().unwrap_or_default())
    }

    /// When it first heard of a keeper's incarnation, if that is the latest.
    pub fn met(&self, keeper: NodeId, of: Incarnation) -> Option<Time> {
        self.met
            .get(&keeper)
            .copied()
            .filter(|_| self.known.get(&keeper).is_some_and(|(seen, _)| seen.of == of))
    }

    pub fn of(&self, keeper: NodeId, now: Time) -> Option<Sighting> {
        self.known.get(&keeper).map(|&(sighting, at)| sighting.after(now.since(at)))
    }

    /// Forgets keepers that have left. One that joins again would be sent to a second incarnation, and not pass for new.
    pub fn keep_only(&mut self, keepers: &[NodeId]) {
        self.known.retain(|keeper, _| keepers.contains(keeper));
        self.met.retain(|keeper, _| keepers.contains(keeper));
    }

    /// Those of some keepers, to be told to another member.
    pub fn tell(&self, keepers: &[NodeId], now: Time) -> Vec<(NodeId, Sighting)> {
        keepers.iter().filter_map(|&keeper| Some((keeper, self.of(keeper, now)?))).collect()
    }

    /// Takes what another member tells. Its time on the way only makes `due` earlier.
    pub fn hear(&mut self, told: Vec<(NodeId, Sighting)>, keepers: &[NodeId], now: Time) {
        for (keeper, theirs) in told.into_iter().filter(|(keeper, _)| keepers.contains(keeper)) {
            let ours = self.of(keeper, now).unwrap_or(theirs);
            if ours.of == theirs.of && theirs.due.since(ours.due) > SLEEP {
                self.leapt = now;
            }
            if ours.of < theirs.of || !self.met.contains_key(&keeper) {
                self.met.insert(keeper, now);
            }
            let joined = ours.join(theirs);
            self.known.insert(keeper, (joined, now));
        }
    }

    /// Notes a keeper's own clock.
    pub fn look(&mut self, me: NodeId, of: Incarnation, now: Time) {
        let last = self.known.get(&me).map(|&(last, _)| last).filter(|last| last.of == of);
        let slept = last.and_then(|last| {
            Some((last.shown, now)).filter(|_| now.since(last.shown) > SLEEP).or(last.slept)
        });
        self.known.insert(me, (Sighting { of, shown: now, due: now, slept }, now));
    }
}
