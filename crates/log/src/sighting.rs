//! How a keeper learns that its machine has been put back to a snapshot of its memory. Nothing in the snapshot shows
//! that, so the others tell it how far its clock had got (rule 2).

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::{Time, charter::Charter};
use serde::{Deserialize, Serialize};

use crate::group::BEAT;

/// Two machines' clocks drift apart by at most one part in this many.
const DRIFT: u32 = 1000;
/// A keeper that runs looks at its clock at each beat, so it slept through a longer span than this.
pub const SLEEP: Duration = BEAT.saturating_mul(2);
/// What a keeper adds to its clock when it comes to doubt. It outruns any bound that others hold, however loose the first
/// that it hears: catching up with each in turn would bring a new doubt with each tighter one.
const LAP: Duration = Duration::from_secs(3600);
/// How many runs of one keeper are remembered. Those that matter are its latest, and at most two that have seats.
const MAX_RUNS: usize = 8;

/// What is known of one run's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sighting {
    keeper: NodeId,
    run: u64,
    /// How many [`LAP`]s are in its clock.
    laps: u32,
    /// The latest reading that it has sent.
    shown: Time,
    /// It shows this by now, or more, unless the keeper has gone back in time or its machine has stood still.
    /// It is never, once the run is known to have ended or forgotten something.
    due: Time,
    /// The last span in which the keeper does not remember running.
    slept: Option<(Time, Time)>,
}

impl Sighting {
    fn after(self, span: Duration) -> Self {
        Self { due: self.due + (span - span / DRIFT).saturating_sub(Duration::from_micros(1)), ..self }
    }

    /// Whether it has forgotten sending `other`'s reading. That shows a snapshot even if the clock was set right.
    fn forgets(&self, other: &Self) -> bool {
        self.slept.is_some_and(|(from, to)| from < other.shown && other.shown < to)
    }

    fn join(self, other: Self) -> Self {
        let forgot = self.forgets(&other) || other.forgets(&self);
        let due = if forgot { Time::NEVER } else { self.due.max(other.due) };
        Self { due, ..if self.shown >= other.shown { self } else { other } }
    }
}

/// A sighting, and when it was made.
struct Dated {
    sighting: Sighting,
    at: Time,
    /// The run has spoken to this member itself.
    met: bool,
}

/// What a member knows of one keeper's runs.
#[derive(Default)]
struct Runs {
    known: BTreeMap<u64, Dated>,
    /// The one that spoke last.
    speaking: u64,
    /// When the last of them was first heard of.
    since: Time,
}

/// What a member knows of the keepers' clocks.
#[derive(Default)]
pub struct Sightings {
    keepers: BTreeMap<NodeId, Runs>,
    /// When a keeper's clock last leapt ahead of this member's, as it does if this member has gone back in time.
    leapt: Time,
    /// The laps in a keeper's own clock.
    pub laps: u32,
}

impl Sightings {
    fn of(&self, keeper: NodeId, run: u64, now: Time) -> Option<Sighting> {
        let Dated { sighting, at, .. } = self.keepers.get(&keeper)?.known.get(&run)?;
        Some(sighting.after(now.since(*at)))
    }

    fn put(&mut self, sighting: Sighting, now: Time) {
        let Runs { known, since, .. } = self.keepers.entry(sighting.keeper).or_default();
        if !known.contains_key(&sighting.run) {
            *since = now;
        }
        let met = known.get(&sighting.run).is_some_and(|dated| dated.met);
        known.insert(sighting.run, Dated { sighting, at: now, met });
        let stalest = known.iter().filter(|&(&run, _)| run != sighting.run).min_by_key(|(_, dated)| dated.at);
        if let Some((&run, _)) = stalest.filter(|_| known.len() > MAX_RUNS) {
            known.remove(&run);
        }
    }

    /// Whether a run whose clock shows `now` may have forgotten something.
    pub fn is_behind(&self, keeper: NodeId, run: u64, now: Time) -> bool {
        self.of(keeper, run, now).is_some_and(|seen| seen.due > now + LAP * self.laps)
    }

    /// Sets a keeper's own clock on by a lap. Fails if it has forgotten a reading that they have had.
    pub fn catch_up(&mut self, me: NodeId, run: u64, now: Time) -> bool {
        let own = now + LAP * self.laps;
        let Some(seen) = self.of(me, run, now).filter(|seen| seen.shown <= own && seen.due != Time::NEVER)
        else {
            return false;
        };
        self.laps += 1;
        // It may have been paused until just now, and that span is one with this.
        let from = seen.slept.filter(|&(_, to)| to == own).map_or(own, |(from, _)| from);
        self.put(Sighting { laps: self.laps, shown: own + LAP, slept: Some((from, own + LAP)), ..seen }, now);
        true
    }

    /// Since when this member is known not to have gone back in time. Only a run that it knew before can show that,
    /// and not one that doubts.
    pub fn steady_since(&self, doubter: NodeId) -> Time {
        let others = self.keepers.iter().filter(|&(&keeper, _)| keeper != doubter);
        self.leapt.max(others.map(|(_, runs)| runs.since).min().unwrap_or(Time::NEVER))
    }

    /// Notes that a run speaks. A new one ends those before it, which only a snapshot can bring back.
    /// Returns whether this one is still to be believed.
    pub fn meet(&mut self, keeper: NodeId, run: u64) -> bool {
        let Some(Runs { known, speaking, .. }) = self.keepers.get_mut(&keeper) else { return true };
        *speaking = run;
        if known.get(&run).is_some_and(|dated| !dated.met) {
            for (&other, dated) in known.iter_mut() {
                dated.sighting.due = if dated.met { Time::NEVER } else { dated.sighting.due };
                dated.met |= other == run;
            }
        }
        known.get(&run).is_none_or(|dated| dated.sighting.due != Time::NEVER)
    }

    /// Forgets keepers that have left.
    pub fn keep_only(&mut self, keepers: &[NodeId]) {
        self.keepers.retain(|keeper, _| keepers.contains(keeper));
    }

    /// Those of some keepers' speaking and seated runs, to be told to another member.
    pub fn tell(&self, keepers: &[NodeId], charter: Option<&Charter>, now: Time) -> Vec<Sighting> {
        let mut told = Vec::new();
        for (&keeper, runs) in self.keepers.iter().filter(|(keeper, _)| keepers.contains(keeper)) {
            let seats =
                || charter.into_iter().flat_map(Charter::lists).filter_map(|seats| seats.runs.get(&keeper));
            let matters = |&&run: &&u64| run == runs.speaking || seats().any(|seat| seat.id == run);
            told.extend(runs.known.keys().filter(matters).filter_map(|&run| self.of(keeper, run, now)));
        }
        told
    }

    /// Takes what another member tells. Its time on the way only makes `due` earlier.
    pub fn hear(&mut self, told: &[Sighting], keepers: &[NodeId], now: Time) {
        for &theirs in told.iter().filter(|theirs| keepers.contains(&theirs.keeper)) {
            let ours = self.of(theirs.keeper, theirs.run, now).unwrap_or(theirs);
            if theirs.laps == ours.laps && theirs.due.since(ours.due) > SLEEP {
                self.leapt = now;
            }
            self.put(ours.join(theirs), now);
        }
    }

    /// Notes a keeper's own clock.
    pub fn look(&mut self, me: NodeId, run: u64, now: Time) {
        let own = now + LAP * self.laps;
        let slept = self.of(me, run, now).and_then(|last| {
            Some((last.shown, own)).filter(|_| own.since(last.shown) > SLEEP).or(last.slept)
        });
        self.put(Sighting { keeper: me, run, laps: self.laps, shown: own, due: own, slept }, now);
        self.keepers.entry(me).or_default().speaking = run;
    }
}
