//! What a source has heard from its keepers, and which of it counts.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::NodeId;
use rankcast_wire::{Epoch, Time};

use crate::{
    epoch::{Fence, Position},
    group::{Group, SILENCE},
    message::{Incarnation, Report, Serial, State},
};

/// Whether a keeper's word counts beside that of `others`.
///
/// A keeper that has restarted since may have lost what it vouched for. Every majority holds a peer
/// that it merged from, and whatever that peer said too late to be merged lists its new incarnation.
pub fn counts<'a>(
    keeper: NodeId,
    state: &State,
    others: impl IntoIterator<Item = &'a State>,
    group: &Group,
) -> bool {
    let supersedes = |other: &State| {
        group.agrees(other) && other.incarnations.get(&keeper) > state.incarnations.get(&keeper)
    };
    state.counts && group.agrees(state) && !others.into_iter().any(supersedes)
}

/// The highest value that a majority has reached, given each keeper's.
fn of_majority<T: Ord>(values: impl Iterator<Item = T>, group: &Group) -> Option<T> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.into_iter().nth_back(group.quorum() - 1)
}

/// Each keeper's last report.
#[derive(Default)]
pub struct Roll {
    reports: BTreeMap<NodeId, (Report, Time)>,
    /// When each last reported a disk that answers reads.
    served: BTreeMap<NodeId, Time>,
    /// The most that a majority has reported to be committed, and when a keeper that can serve all that last reported.
    acknowledged: Position,
    held: Time,
    /// The highest fence in recent reports. Sources that went by older ones could each defer to the other.
    pub highest: Fence,
    /// The highest epoch in any report.
    pub highest_ever: Epoch,
}

impl Roll {
    /// Whether a report has been overtaken by a later one.
    pub fn is_stale(&self, keeper: NodeId, serial: Serial) -> bool {
        self.report(keeper)
            .is_some_and(|last| serial.run == last.serial.run && serial.count <= last.serial.count)
    }

    pub fn hear(&mut self, keeper: NodeId, report: Report, serves: bool, group: &Group, now: Time) {
        self.served.extend(serves.then_some((keeper, now)));
        self.highest_ever = self.highest_ever.max(report.state.fence.epoch);
        let commit = report.state.commit;
        self.reports.insert(keeper, (report, now));
        let commits =
            group.stream.keepers.iter().filter_map(|&keeper| Some(self.report(keeper)?.state.commit));
        self.acknowledged = self.acknowledged.max(of_majority(commits, group).unwrap_or_default());
        if serves && commit >= self.acknowledged {
            self.held = now;
        }
        self.highest = self.recent(now).map(|(_, report)| report.state.fence).max().unwrap_or_default();
    }

    /// A keeper's last report, whether or not it counts.
    pub fn report(&self, keeper: NodeId) -> Option<&Report> {
        self.reports.get(&keeper).map(|(report, _)| report)
    }

    /// Whether a keeper has reported lately.
    pub fn has_heard(&self, keeper: NodeId, now: Time) -> bool {
        self.recent(now).any(|(heard, _)| heard == keeper)
    }

    /// Since when a majority has been heard that can serve every batch, whether or not it counts.
    pub fn majority_served(&self, group: &Group) -> Option<Time> {
        let served = group.stream.keepers.iter().filter_map(|keeper| self.served.get(keeper).copied());
        Some(of_majority(served, group)?.min(self.held))
    }

    fn recent(&self, now: Time) -> impl Iterator<Item = (NodeId, &Report)> {
        let recent = self.reports.iter().filter(move |(_, (_, heard))| now.since(*heard) < SILENCE);
        recent.map(|(&keeper, (report, _))| (keeper, report))
    }

    fn counting<'a>(&'a self, group: &'a Group, now: Time) -> impl Iterator<Item = (NodeId, &'a Report)> {
        let states = move || self.recent(now).map(|(_, report)| &report.state);
        let listed = self.recent(now).filter(|(keeper, _)| group.stream.keepers.contains(keeper));
        listed.filter(move |&(keeper, report)| counts(keeper, &report.state, states(), group))
    }

    /// The highest value that a majority of counting keepers has reached.
    pub fn majority<T: Ord>(
        &self,
        group: &Group,
        now: Time,
        value: impl Fn(NodeId, &Report) -> Option<T>,
    ) -> Option<T> {
        of_majority(self.counting(group, now).filter_map(|(keeper, report)| value(keeper, report)), group)
    }

    /// Whether a majority counts and passes `test`.
    pub fn present(&self, group: &Group, now: Time, test: impl Fn(&Report) -> bool) -> bool {
        self.counting(group, now).filter(|(_, report)| test(report)).count() >= group.quorum()
    }

    /// A keeper's incarnation, if a majority has lately reported it.
    pub fn registered(&self, keeper: NodeId, group: &Group, now: Time) -> Option<Incarnation> {
        let latest = self.report(keeper)?.state.incarnations.get(&keeper)?;
        let lists = |state: &State| group.agrees(state) && state.incarnations.get(&keeper) == Some(latest);
        (self.recent(now).filter(|(_, report)| lists(&report.state)).count() >= group.quorum())
            .then_some(*latest)
    }

    /// The most that a keeper which is heard knows to be committed, whether or not it counts.
    pub fn committed(&self, now: Time) -> Position {
        self.recent(now).map(|(_, report)| report.state.commit).max().unwrap_or_default()
    }

    /// Of the other keepers that are heard, the one with the best log.
    pub fn best_but(&self, keeper: NodeId, now: Time) -> Option<NodeId> {
        let others = self.recent(now).filter(|&(other, _)| other != keeper);
        others.max_by_key(|(_, report)| report.state.tip).map(|(best, _)| best)
    }

    /// Whether a majority counts without these.
    pub fn present_without(&self, keepers: &BTreeSet<NodeId>, group: &Group, now: Time) -> bool {
        self.counting(group, now).filter(|(keeper, _)| !keepers.contains(keeper)).count() >= group.quorum()
    }

    /// Why there is no majority, for clients and operators.
    pub fn explain(&self, group: &Group, now: Time) -> String {
        if self.present(group, now, |_| true) {
            return "the keepers answer, but are slow to sync or are catching up".into();
        }
        let trouble = |&keeper: &NodeId| {
            let why = match self.recent(now).find(|&(heard, _)| heard == keeper) {
                None => "is not answering",
                Some((_, report)) if !group.agrees(&report.state) => "has another version of the topology",
                _ if self.counting(group, now).any(|(counting, _)| counting == keeper) => return None,
                _ => "does not count yet (see its alarms)",
            };
            Some(format!("{} {why}", group.mesh.node_name(keeper)))
        };
        let troubles: Vec<_> = group.stream.keepers.iter().filter_map(trouble).collect();
        let (quorum, keepers) = (group.quorum(), group.stream.keepers.len());
        format!("there is no quorum of {quorum} among the {keepers} keepers: {}", troubles.join(", and "))
    }
}
