//! What a source has heard from its keepers.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use rangemap::RangeSet;
use rankcast_topology::NodeId;
use rankcast_wire::{
    Epoch, MAX_RUNS, Seq, Time,
    charter::{Charter, Majority, Roll, Vote},
};

use crate::{
    epoch::{Fence, Position},
    group::{Group, SILENCE},
    message::{MoreNews, News, Report, Serial, StandIn},
};

/// Whose word a writer needs: its latest charter, and what it had heard before it claimed its epoch.
pub struct Electorate {
    pub charter: Arc<Charter>,
    pub roll: Arc<Roll>,
}

/// A keeper's last report.
struct Heard {
    report: Report,
    /// From the last that had news.
    vote: Vote,
    invites: bool,
    at: Time,
}

/// Each keeper's last report.
#[derive(Default)]
pub struct Reports {
    heard: BTreeMap<NodeId, Heard>,
    /// What followed each one's last news.
    more: BTreeMap<NodeId, MoreNews>,
    /// When each last reported a disk that answers reads.
    served: BTreeMap<NodeId, Time>,
    /// The most that a majority has reported to be committed, and when a keeper that can serve all that last reported.
    acknowledged: Position,
    held: Time,
    /// The highest fence in recent reports. Sources that went by older ones could each defer to the other.
    pub highest: Fence,
    /// What a claim or a poll that left now could rest on.
    pub roll: Arc<Roll>,
    /// The last epoch in the best log that was lately reported, and its charter's writer.
    pub best: Option<(Epoch, NodeId)>,
    /// The last epoch in the best log, when a quorum was last heard.
    pub opening: Option<Epoch>,
}

impl Reports {
    /// Whether a report has been overtaken by a later one.
    pub fn is_stale(&self, keeper: NodeId, serial: Serial) -> bool {
        self.report(keeper)
            .is_some_and(|last| serial.run == last.serial.run && serial.count <= last.serial.count)
    }

    /// Whether a keeper's run has lately given news.
    pub fn knows(&self, keeper: NodeId, report: &Report, now: Time) -> bool {
        self.recent(now).any(|(other, heard)| other == keeper && heard.vote.run == report.state.run)
    }

    pub fn hear(&mut self, keeper: NodeId, report: Report, news: Option<News>, group: &Group, now: Time) {
        let (commit, serves, is_full) = (report.state.commit, !report.cannot_serve, news.is_some());
        self.served.extend(serves.then_some((keeper, now)));
        let last = || self.heard.remove(&keeper).map(|last| (last.vote, last.invites));
        let (vote, invites) = news.map(|news| (news.vote, news.invites)).or_else(last).unwrap_or_default();
        self.heard.insert(keeper, Heard { report, vote, invites, at: now });
        let committed = self.majority(group).reached(|keeper| Some(self.report(keeper)?.state.commit));
        self.acknowledged = self.acknowledged.max(committed.unwrap_or_default());
        if serves && commit >= self.acknowledged {
            self.held = now;
        }
        self.highest = self.recent(now).map(|(_, heard)| heard.report.state.fence).max().unwrap_or_default();
        if is_full {
            self.review(group, now);
        }
    }

    /// Takes the news from a report that a frame has overtaken.
    pub fn hear_late(&mut self, keeper: NodeId, news: News, group: &Group, now: Time) {
        self.heard.entry(keeper).and_modify(|heard| (heard.vote, heard.invites) = (news.vote, news.invites));
        self.review(group, now);
    }

    /// Takes stock of who is heard.
    pub fn review(&mut self, group: &Group, now: Time) {
        self.heard.retain(|keeper, _| group.members.contains(keeper));
        let votes = self.votes(now, |_, _| true);
        self.roll = group.roll(&votes).into();
        let tip = self.recent(now).map(|(_, heard)| heard.vote.tip.0).max();
        let charter = Vote::best_charter(self.recent(now).map(|(_, heard)| &heard.vote));
        if tip.is_some() {
            self.best = tip.zip(charter.map(|charter| charter.writer));
        }
        if self.roll.decide(&votes).is_some() {
            self.opening = tip;
        }
    }

    /// A keeper's last report, however old.
    pub fn report(&self, keeper: NodeId) -> Option<&Report> {
        self.heard.get(&keeper).map(|heard| &heard.report)
    }

    /// The same, if it is recent and counts as a vote.
    pub fn sound(&self, keeper: NodeId, now: Time) -> Option<&Report> {
        let heard = self.heard.get(&keeper).filter(|heard| now.since(heard.at) < SILENCE)?;
        Some(&heard.report).filter(|report| report.state.sound)
    }

    /// Whether a keeper's last news was that it wants another writer.
    pub fn invites(&self, keeper: NodeId) -> bool {
        self.heard.get(&keeper).is_some_and(|heard| heard.invites)
    }

    pub fn hear_more(&mut self, keeper: NodeId, more: MoreNews) {
        self.more.insert(keeper, more);
    }

    /// Whether every quorum has a keeper whose groups were changed after a `version`.
    pub fn have_regrouped(&self, version: u64, of: &Electorate, now: Time) -> bool {
        let is_later = |more: &MoreNews| more.grouped_since > Some(version);
        self.more.values().any(is_later)
            && !self.is_quorum(of, now, |keeper, _| !self.more.get(&keeper).is_some_and(is_later))
    }

    /// See [`rankcast_wire::charter::LogStatus::copying`].
    pub fn copying(&self, now: Time) -> BTreeMap<NodeId, Vec<NodeId>> {
        self.recent(now)
            .filter_map(|(keeper, _)| Some((keeper, self.more.get(&keeper)?.copying.clone()?)))
            .collect()
    }

    /// See [`MoreNews::away`]. To that it adds what no keeper which is heard can serve, if those are a majority.
    pub fn away(&self, oldest: Seq, group: &Group, now: Time) -> Vec<Range<Seq>> {
        let told = || {
            self.recent(now)
                .filter(|(_, heard)| !heard.report.cannot_serve)
                .filter_map(|(keeper, _)| Some((keeper, self.more.get(&keeper)?)))
        };
        let served_from = told().map(|(_, it)| it.served_from).min().flatten();
        let served_from =
            served_from.filter(|_| self.majority(group).passes(|keeper| told().any(|it| it.0 == keeper)));
        let runs = told().flat_map(|(_, it)| it.away.clone()).chain(served_from.map(|from| oldest..from));
        RangeSet::from_iter(runs.filter(|run| !run.is_empty())).into_iter().take(MAX_RUNS).collect()
    }

    /// See [`MoreNews::addressed`].
    pub fn have_addressed(&self) -> bool {
        self.more.values().any(|more| more.addressed)
    }

    pub fn stand_in(&self, keeper: NodeId) -> Option<StandIn> {
        self.more.get(&keeper)?.stand_in
    }

    /// How long the quickest quorum takes for a sync, if that is slow.
    pub fn slow_sync(&self, of: &Electorate, now: Time) -> Duration {
        let time = |keeper, _: &Report| Some(Reverse(self.more.get(&keeper)?.slow_sync));
        self.reached(of, now, time).and_then(|Reverse(time)| time).unwrap_or_default()
    }

    /// Since when a majority has been heard that can serve every batch, whether or not it counts.
    pub fn majority_served(&self, group: &Group) -> Option<Time> {
        Some(self.majority(group).reached(|keeper| self.served.get(&keeper).copied())?.min(self.held))
    }

    fn majority<'a>(&'a self, group: &'a Group) -> Majority<'a> {
        group.majority(self.heard.values().map(|heard| &heard.vote))
    }

    /// The keepers that are heard, and have no vote.
    pub fn read_only(&self, now: Time) -> Vec<NodeId> {
        self.recent(now).filter(|(_, heard)| !heard.report.state.sound).map(|(keeper, _)| keeper).collect()
    }

    fn recent(&self, now: Time) -> impl Iterator<Item = (NodeId, &Heard)> {
        let recent = self.heard.iter().filter(move |(_, heard)| now.since(heard.at) < SILENCE);
        recent.map(|(&keeper, heard)| (keeper, heard))
    }

    /// The votes of the keepers that are heard, are sound and pass `test`.
    pub fn votes(&self, now: Time, test: impl Fn(NodeId, &Report) -> bool) -> BTreeMap<NodeId, Vote> {
        let passing =
            self.recent(now).filter(|(keeper, it)| it.report.state.sound && test(*keeper, &it.report));
        passing.map(|(keeper, heard)| (keeper, heard.vote.clone())).collect()
    }

    /// Whether those that pass `test` could grant a claim that left now.
    pub fn present(&self, now: Time, test: impl Fn(NodeId, &Report) -> bool) -> bool {
        self.roll.decide(&self.votes(now, test)).is_some()
    }

    /// Whether those that pass `test` are a quorum for a writer.
    pub fn is_quorum(&self, of: &Electorate, now: Time, test: impl Fn(NodeId, &Report) -> bool) -> bool {
        let said =
            |keeper| self.sound(keeper, now).filter(|report| test(keeper, report)).map(|it| it.state.run);
        of.roll.is_quorum(&of.charter, said)
    }

    /// The highest value that a quorum has reached (rule 6).
    pub fn reached<T: Ord + Copy>(
        &self,
        of: &Electorate,
        now: Time,
        value: impl Fn(NodeId, &Report) -> Option<T>,
    ) -> Option<T> {
        let values = self.recent(now).filter_map(|(keeper, heard)| value(keeper, &heard.report));
        values
            .filter(|&least| self.is_quorum(of, now, |keeper, report| value(keeper, report) >= Some(least)))
            .max()
    }

    /// The most that a keeper which was heard at this time or later knows to be committed, whether or not it counts.
    pub fn committed(&self, since: Time) -> Position {
        self.recent(since).map(|(_, heard)| heard.report.state.commit).max().unwrap_or_default()
    }

    /// The same for what those keepers have found beyond damage.
    pub fn salvageable(&self, since: Time) -> Option<Position> {
        self.recent(since).filter_map(|(keeper, _)| self.more.get(&keeper)?.salvageable).max()
    }

    /// Of the other keepers that are heard, the one with the best log.
    pub fn best_but(&self, keeper: NodeId, now: Time) -> Option<NodeId> {
        let others = self.recent(now).filter(|&(other, _)| other != keeper);
        others.max_by_key(|(_, heard)| heard.report.state.tip).map(|(best, _)| best)
    }

    /// Why nothing commits, for clients and operators.
    pub fn explain(&self, group: &Group, now: Time) -> String {
        let obstacle = group.obstacle(&self.votes(now, |_, _| true));
        obstacle.unwrap_or_else(|| "the keepers answer, but are slow to sync or are catching up".into())
    }
}
