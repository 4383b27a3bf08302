//! Who keeps and writes a stream's log, and the two ways in which keepers are counted: a [`Roll`] counts votes, and a
//! [`Majority`] counts keepers in any run.
//!
//! The rules are numbered as in `docs/log.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rankcast_topology::{NodeId, Stream, majority_of};
use serde::{Deserialize, Serialize};

use crate::Epoch;

/// An epoch's high bits are its era.
pub const EPOCH_ERA_SHIFT: u32 = 48;

/// One run of a keeper, and the disk that it ran on (rule 2).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Drawn when a keeper finds that it has lost its log, and stored.
    pub disk: u64,
    /// Drawn whenever a keeper may have forgotten anything, and never 0. It fits the 53 bits of a JSON number.
    pub id: u64,
}

/// The keepers that vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    /// How many must hold a batch. There are from `need` to 2 × `need` − 1 seats.
    pub need: usize,
    /// The run that holds each seat.
    pub runs: BTreeMap<NodeId, Run>,
}

impl Seats {
    /// Seats of which a majority is needed.
    pub fn by_majority(runs: BTreeMap<NodeId, Run>) -> Self {
        Self { need: majority_of(runs.len()), runs }
    }

    /// Whether this run holds a seat.
    pub fn holds(&self, keeper: NodeId, run: Run) -> bool {
        self.runs.get(&keeper) == Some(&run)
    }
}

/// A log entry that says who writes and who votes. The latest in a log applies, committed or not (rule 1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// The active source.
    pub writer: NodeId,
    /// The keepers that vote.
    pub seats: Seats,
    /// In a joint charter, the seats before a change. A quorum of those is needed too (rule 7).
    pub leaving: Option<Seats>,
    /// The newest version of the topology that its seats were chosen under. An older one that lacks a keeper has not deleted it.
    pub version: u64,
}

impl Charter {
    /// Its one or two lists of seats.
    pub fn lists(&self) -> impl Iterator<Item = &Seats> {
        self.leaving.iter().chain([&self.seats])
    }

    /// Whether a keeper has a seat in either list, in any run.
    pub fn names(&self, keeper: NodeId) -> bool {
        self.lists().any(|seats| seats.runs.contains_key(&keeper))
    }
}

/// A keeper's word in a claim or a poll: which run speaks, and for which log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// The run that speaks.
    pub run: Run,
    /// The epoch and index of its last entry. The better log has the higher one.
    pub tip: (Epoch, u64),
    /// That log's latest charter.
    pub charter: Option<Arc<Charter>>,
}

impl Vote {
    /// The vote of any keeper of a stream whose listed keepers all have seats, for whatever stands in for a log.
    pub fn stand_in(stream: &Stream) -> Self {
        let seats =
            Seats::by_majority(stream.keepers.iter().map(|&keeper| (keeper, Run::default())).collect());
        let charter =
            stream.sources.first().map(|&writer| Charter { writer, seats, leaving: None, version: 0 }.into());
        Self { run: Run::default(), tip: (Epoch::MAX, 1), charter }
    }

    /// The charter of the best log. A keeper that is copying a log from before charters has none to show.
    pub fn best_charter<'a>(votes: impl IntoIterator<Item = &'a Self>) -> Option<&'a Arc<Charter>> {
        votes.into_iter().filter(|vote| vote.charter.is_some()).max_by_key(|vote| vote.tip)?.charter.as_ref()
    }
}

/// Keepers that meet every quorum: `need` of each list of seats, in any run. No other keeper or spare counts.
/// Until a charter is known, the listed keepers stand for the seats.
#[derive(Clone, Copy, Debug)]
pub struct Majority<'a> {
    /// The latest charter of the present era.
    pub charter: Option<&'a Charter>,
    /// The stream's `keepers`.
    pub listed: &'a [NodeId],
}

impl Majority<'_> {
    /// The keepers that count. One may come twice.
    pub fn keepers(self) -> impl Iterator<Item = NodeId> {
        let seated = self.charter.into_iter().flat_map(Charter::lists).flat_map(|seats| seats.runs.keys());
        seated.chain(if self.charter.is_none() { self.listed } else { &[] }).copied()
    }

    /// Whether those that pass `test` are enough.
    pub fn passes(self, test: impl Fn(NodeId) -> bool) -> bool {
        let passes = |keeper: &&NodeId| test(**keeper);
        match self.charter {
            Some(charter) => {
                charter.lists().all(|seats| seats.runs.keys().filter(passes).count() >= seats.need)
            }
            None => self.listed.iter().filter(passes).count() >= majority_of(self.listed.len()),
        }
    }

    /// The highest value that enough of them have reached.
    pub fn reached<T: Ord + Copy>(self, value: impl Fn(NodeId) -> Option<T>) -> Option<T> {
        self.keepers()
            .filter_map(&value)
            .filter(|&least| self.passes(|keeper| value(keeper) >= Some(least)))
            .max()
    }
}

/// What a quorum of votes allows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mandate {
    /// The best log goes on, under its charter.
    Continue(Arc<Charter>),
    /// The era has yet to begin, and these are its first seats (rules 8 and 9).
    Found(Seats),
}

/// What a source or a keeper had heard before it sent a claim or a poll.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    /// The era in its topology.
    pub era: u16,
    /// The keepers that may begin that era, each with the run that an order names.
    pub founders: BTreeMap<NodeId, Option<u64>>,
    /// How many keepers its topology lists. An era needs a majority of so many, however few its order names.
    pub listed: usize,
    /// The charter of the best log that it had heard of.
    pub charter: Option<Arc<Charter>>,
    /// The run of each keeper that it had heard.
    pub runs: BTreeMap<NodeId, Run>,
    /// That charter's keepers which its topology no longer has. Operators have given up their disks.
    pub dropped: BTreeSet<NodeId>,
}

impl Roll {
    /// Whether the keepers for which `said` gives a run are a quorum of a charter.
    pub fn is_quorum(&self, charter: &Charter, said: impl Fn(NodeId) -> Option<Run>) -> bool {
        // Rule 3: a seated run has forgotten nothing.
        let are_seated = |seats: &Seats| {
            seats.runs.iter().filter(|&(&node, &seat)| said(node) == Some(seat)).count() >= seats.need
        };
        charter.lists().all(|seats| are_seated(seats) || self.is_everyone(seats, &said))
    }

    /// Rule 4: any other run may have an old disk, but all the seats together still hold one that knows.
    fn is_everyone(&self, seats: &Seats, said: impl Fn(NodeId) -> Option<Run>) -> bool {
        let (mut answered, mut lost) = (0, 0);
        for (&node, seat) in &seats.runs {
            match said(node).filter(|run| self.runs.get(&node) == Some(run)) {
                Some(run) => (answered, lost) = (answered + 1, lost + usize::from(run.disk != seat.disk)),
                None if self.dropped.contains(&node) => lost += 1,
                None => return false,
            }
        }
        let is_known = self.charter.as_ref().is_some_and(|heard| heard.lists().any(|list| list == seats));
        is_known && answered >= seats.need && lost < seats.need
    }

    /// What these votes allow, if they are a quorum of the best log's charter (rules 5 and 12) or may begin the era.
    pub fn decide(&self, votes: &BTreeMap<NodeId, Vote>) -> Option<Mandate> {
        let said = |node| votes.get(&node).map(|vote| vote.run);
        let (epoch, index) = votes.values().map(|vote| vote.tip).max()?;
        if index > 0 && epoch >> EPOCH_ERA_SHIFT >= self.era.into() {
            let charter = Vote::best_charter(votes.values())?;
            return self.is_quorum(charter, said).then(|| Mandate::Continue(charter.clone()));
        }
        let founder = |(&node, named): (&NodeId, &Option<u64>)| {
            Some((node, said(node).filter(|run| named.is_none_or(|id| id == run.id))?))
        };
        let runs: BTreeMap<_, _> = self.founders.iter().map(founder).collect::<Option<_>>()?;
        // The list may have grown since the order, and joiners raise the need only once they have seats.
        let need = majority_of(runs.len().max(self.listed)).min(runs.len());
        (need > 0).then_some(Mandate::Found(Seats { need, runs }))
    }
}

/// What a source or a keeper knows of who keeps and writes a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LogStatus {
    /// The era of the best log that it knows of.
    pub era: u16,
    /// That log's latest charter.
    pub charter: Option<Charter>,
    /// The run id of each keeper that it has heard in the last second with a disk that works. A keeper lists its own too.
    pub runs: BTreeMap<NodeId, u64>,
    /// The keepers that a source has heard in that time, and that cannot write.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub read_only: Vec<NodeId>,
    /// A keeper's own disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk: Option<DiskStatus>,
    /// The file that a keeper cannot read, and why. It is given from format 7.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreadable: Option<String>,
    /// The peers that have far more room for the log than a keeper itself. They are given from format 7.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub roomier: Vec<NodeId>,
    /// The keepers that have yet to copy batches past the retention time, each with the peers that hold all of those.
    /// A keeper speaks only for itself.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub copying: BTreeMap<NodeId, Vec<NodeId>>,
    /// The writer's topology version, once it has committed all that was numbered under earlier ones.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub committed_version: Option<u64>,
}

/// How much of the log a keeper's disk can be relied on to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskStatus {
    /// The keeper is reading it or cannot, so it may hold anything.
    Loading,
    /// It is the one that the latest charter in its log seats.
    Seated,
    /// It is empty, damaged or without a seat.
    Unseated,
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEATED: Run = Run { disk: 1, id: 1 };
    const RESTARTED: Run = Run { disk: 1, id: 2 };
    const EMPTIED: Run = Run { disk: 2, id: 2 };

    fn runs(runs: &[Run]) -> BTreeMap<NodeId, Run> {
        (0..).map(NodeId).zip(runs.iter().copied()).collect()
    }

    fn charter() -> Charter {
        Charter {
            writer: NodeId(9),
            seats: Seats::by_majority(runs(&[SEATED; 3])),
            leaving: None,
            version: 0,
        }
    }

    fn heard(before: &[Run]) -> Roll {
        Roll { charter: Some(charter().into()), runs: runs(before), ..Roll::default() }
    }

    fn is_quorum(roll: &Roll, charter: &Charter, said: &[Run]) -> bool {
        roll.is_quorum(charter, |node| runs(said).get(&node).copied())
    }

    #[test]
    fn a_restarted_keeper_votes_only_together_with_every_seat() {
        let passes = |said: &[Run]| is_quorum(&heard(said), &charter(), said);
        assert!(passes(&[SEATED, SEATED]) && !passes(&[SEATED, RESTARTED]));
        assert!(passes(&[RESTARTED, RESTARTED, EMPTIED]) && !passes(&[SEATED, EMPTIED, EMPTIED]));
    }

    #[test]
    fn every_seat_is_a_quorum_only_in_the_runs_and_under_the_seats_that_were_heard_before() {
        let said = [RESTARTED; 3];
        assert!(!is_quorum(&heard(&[RESTARTED, RESTARTED, SEATED]), &charter(), &said));
        assert!(!is_quorum(&Roll { charter: None, ..heard(&said) }, &charter(), &said));
    }

    #[test]
    fn a_seat_that_operators_have_dropped_counts_as_a_lost_disk_and_never_as_an_answer() {
        let without =
            |dropped: &[_], said: &[Run]| Roll { dropped: dropped.iter().copied().collect(), ..heard(said) };
        let passes = |said: &[Run]| is_quorum(&without(&[NodeId(2)], said), &charter(), said);
        assert!(passes(&[RESTARTED, RESTARTED]) && !passes(&[SEATED, EMPTIED]));
        let two = Charter { seats: Seats::by_majority(runs(&[SEATED; 2])), ..charter() };
        let roll = Roll { charter: Some(two.clone().into()), ..without(&[NodeId(1)], &[SEATED]) };
        assert!(!is_quorum(&roll, &two, &[SEATED]));
    }

    #[test]
    fn a_joint_charter_needs_a_quorum_of_each_list() {
        let seats = Seats::by_majority(runs(&[SEATED, RESTARTED, SEATED]));
        let joint = Charter { seats, leaving: Some(charter().seats), ..charter() };
        assert!(!is_quorum(&heard(&[]), &joint, &[SEATED, RESTARTED]));
        assert!(is_quorum(&heard(&[]), &joint, &[SEATED, RESTARTED, SEATED]));
    }

    #[test]
    fn an_era_needs_a_majority_of_the_listed_keepers_though_its_order_names_fewer() {
        let named = runs(&[SEATED; 3]);
        let roll = Roll {
            era: 1,
            founders: named.keys().map(|&node| (node, None)).collect(),
            listed: 5,
            ..Roll::default()
        };
        let votes = named.iter().map(|(&node, &run)| (node, Vote { run, ..Vote::default() })).collect();
        assert_eq!(roll.decide(&votes), Some(Mandate::Found(Seats { need: 3, runs: named })));
    }

    #[test]
    fn a_majority_counts_the_seats_and_neither_spares_nor_keepers_that_are_only_listed() {
        let (charter, listed) = (charter(), [0, 1, 2, 3, 4].map(NodeId));
        let majority = Majority { charter: Some(&charter), listed: &listed };
        assert!(majority.passes(|node| node.0 < 2) && !majority.passes(|node| node.0 >= 2));
        assert_eq!(majority.reached(|node| Some(node.0)), Some(1));
        assert_eq!(Majority { charter: None, ..majority }.reached(|node| Some(node.0)), Some(2));
    }

    #[test]
    fn an_era_begins_only_with_every_named_run() {
        let founders = [(NodeId(0), Some(2)), (NodeId(1), Some(2))].into();
        let roll = Roll { era: 1, founders, ..Roll::default() };
        let decide = |said: &[Run]| {
            let vote = |(node, run)| (node, Vote { run, tip: (1, 1), charter: Some(charter().into()) });
            roll.decide(&runs(said).into_iter().map(vote).collect())
        };
        assert_eq!(decide(&[SEATED; 3]), None);
        let seats = Seats { need: 2, runs: runs(&[RESTARTED, EMPTIED]) };
        assert_eq!(decide(&[RESTARTED, EMPTIED]), Some(Mandate::Found(seats)));
    }
}
