//! An order to restart a log: whom it names, and whether it has been carried out.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Result, bail, ensure};
use rankcast_protocol::status::{Log, NodeStatus, State};
use rankcast_topology::{
    Role, StreamId, Topology,
    draft::{ANY_RUN, Order},
    majority_of,
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Session,
    apply::{POLL_INTERVAL, RECENT},
    seats::reports,
};

/// A keeper that has stopped is missed within a second, and word of that is on its way soon after.
const NOTICE: Duration = Duration::from_millis(1400);
const MOST_SEATS: usize = 5;

/// Who runs, as of some time after the command began.
pub struct Survey {
    /// Each keeper's run.
    runs: BTreeMap<String, u64>,
    /// The sources that are taken to write.
    writers: Vec<String>,
    /// What each source that runs hears.
    sources: BTreeMap<String, Log>,
}

impl Survey {
    fn of(nodes: &[NodeStatus], in_force: &Topology, stream: StreamId) -> Self {
        let reports = reports(nodes, in_force, stream, RECENT);
        let sources = || reports.iter().filter(|(node, _)| node.role == Role::Source);
        // A source that has written may remember a takeover that restored keepers have forgotten.
        let has_epoch = |node: &NodeStatus| node.streams.values().any(|it| it.state != State::Standby);
        let mut writers =
            Vec::from_iter(sources().filter(|(node, _)| has_epoch(node)).map(|(node, _)| node.name.clone()));
        if writers.is_empty() {
            writers.extend(reports.iter().filter_map(|(_, log)| log.writer.clone()));
        }
        writers.sort();
        writers.dedup();
        let runs = reports.iter().rev().flat_map(|(_, log)| log.runs.clone()).collect();
        Self {
            runs,
            writers,
            sources: sources().map(|&(node, log)| (node.name.clone(), log.clone())).collect(),
        }
    }

    /// The keepers of `next` that are to begin the era: the listed ones that run within the writer's reach. If those
    /// are too few, spares follow, and then those that `next` adds or gives new keys. These have yet to start, so any run
    /// of theirs will do.
    pub fn founders(
        &self,
        in_force: &Topology,
        next: &Topology,
        stream: StreamId,
        writer: &str,
    ) -> Result<BTreeMap<String, String>> {
        let runs = self.reach(writer, in_force, next).map_or(&self.runs, |log| &log.runs);
        let (listed, all) = (&next.streams[&stream].keepers, || next.keepers_and_spares(stream));
        let is_new = |&keeper: &_| in_force.keeper_key(stream, keeper) != next.key(keeper);
        let running = all().filter(|keeper| !is_new(keeper)).map(|keeper| next.node_name(keeper));
        let running = running.filter_map(|name| Some((format!("{:x}", runs.get(&name)?), name)));
        let need = majority_of(listed.len());
        let is_listed = |name: &str| next.node_named(name).is_some_and(|keeper| listed.contains(&keeper));
        let named = running.enumerate().take_while(|(before, (_, name))| *before < need || is_listed(name));
        let mut founders = BTreeMap::from_iter(named.map(|(_, (run, name))| (name, run)));
        if founders.len() < need {
            // With no survivor in sight, those that stay listed may be out of reach only from here, and hold the log.
            let is_blind =
                founders.is_empty() && listed.iter().filter(|keeper| is_new(keeper)).count() >= need;
            let new =
                listed.iter().filter(|keeper| is_blind || is_new(keeper)).take(MOST_SEATS - founders.len());
            founders.extend(new.map(|&keeper| (next.node_name(keeper), ANY_RUN.into())));
        }
        let away =
            listed.iter().map(|&keeper| next.node_name(keeper)).filter(|name| !founders.contains_key(name));
        let unreached = Vec::from_iter(away.clone().filter(|name| self.runs.contains_key(name)));
        ensure!(
            founders.len() >= need || unreached.is_empty(),
            "nothing was applied: the log needs {need} keepers, and {writer} does not hear {}. Mend their links, or name \
             another source with --writer",
            unreached.join(", ")
        );
        ensure!(
            founders.len() >= need,
            "nothing was applied: the log needs {need} keepers that run, and nothing is heard of {}. Start them, with \
             any disks, or replace them in topology.toml. Go through a monitor, or one of the stream's sources",
            Vec::from_iter(away).join(", ")
        );
        Ok(founders)
    }

    /// The order that `next` has for a stream, or that its raised era amounts to. It is refused while it would wait for a
    /// keeper that is not heard, since the present era ends as soon as it is in force.
    pub fn check_named(&self, in_force: &Topology, next: &Topology, stream: StreamId) -> Result<Order> {
        let given = next.order(stream);
        let listed = || next.streams[&stream].keepers.iter().map(|&keeper| (keeper, None)).collect();
        let seats: BTreeMap<_, _> = given.map_or_else(listed, |order| order.seats.clone());
        let writer = match given.and_then(|order| order.writer) {
            Some(writer) => next.node_name(writer),
            None => self.writer(next, stream)?,
        };
        let runs = self.reach(&writer, in_force, next).map_or(&self.runs, |log| &log.runs);
        // New keepers have yet to start, and so have those that an order takes in any run.
        let should_run = |&(&keeper, run): &(&_, &Option<u64>)| {
            (given.is_none() || run.is_some()) && in_force.keeper_key(stream, keeper) == next.key(keeper)
        };
        let away = seats.iter().filter(should_run).map(|(&keeper, _)| next.node_name(keeper));
        let away = Vec::from_iter(away.filter(|name| !runs.contains_key(name)));
        ensure!(
            away.is_empty(),
            "nothing was applied: the new era of stream {0} needs {1}, and would halt it, as nothing is heard of them. Go \
             through a monitor or one of its sources, or make another order with `rankcast log restart {0}`",
            in_force.stream_name(stream),
            away.join(" and ")
        );
        let run = |run: Option<u64>| run.map_or(ANY_RUN.into(), |run| format!("{run:x}"));
        let runs = seats.into_iter().map(|(keeper, named)| (next.node_name(keeper), run(named))).collect();
        Ok(Order { era: next.streams[&stream].era, writer: Some(writer), runs, gives_up: false })
    }

    /// What the writer hears, if it runs and `next` leaves it the same machine.
    pub fn reach(&self, writer: &str, in_force: &Topology, next: &Topology) -> Option<&Log> {
        let id = next.node_named(writer).filter(|&id| next.key(id) == in_force.key(id))?;
        self.sources.get(&in_force.node_name(id))
    }

    /// The source of `next` that is to write: the active one if it runs and hears enough keepers, or else the first that does.
    pub fn writer(&self, next: &Topology, stream: StreamId) -> Result<String> {
        let listed =
            Vec::from_iter(next.streams[&stream].sources.iter().map(|&source| next.node_name(source)));
        let running = Vec::from_iter(listed.iter().filter(|source| self.sources.contains_key(*source)));
        let need = majority_of(next.streams[&stream].keepers.len());
        let able =
            Vec::from_iter(running.iter().copied().filter(|source| self.sources[*source].runs.len() >= need));
        let candidates =
            [able, running].into_iter().find(|it| !it.is_empty()).unwrap_or_else(|| Vec::from_iter(&listed));
        match Vec::from_iter(candidates.iter().filter(|source| self.writers.contains(source)))[..] {
            [] => Ok(candidates[0].clone()),
            [writer] => Ok(writer.to_string()),
            _ => bail!("nothing was applied: nodes disagree on which source writes. Name one with --writer"),
        }
    }
}

impl Session<'_> {
    /// Finds out who runs. Words from before the command began may name a keeper that has just stopped.
    pub async fn survey(&mut self, stream: StreamId) -> Result<Survey> {
        let began = Instant::now();
        sleep(NOTICE).await;
        let nodes = self.nodes().await?;
        let (survey, mesh) = (Survey::of(&nodes, &self.in_force, stream), &self.in_force);
        let is_whole = survey.runs.len() == mesh.keepers_and_spares(stream).count();
        // If this node has just been cut off from them all, nobody has told it.
        let is_in_touch = !reports(&nodes, mesh, stream, NOTICE).is_empty();
        if is_whole
            && is_in_touch
            && reports(&nodes, mesh, stream, RECENT).iter().all(|(_, log)| log.runs == survey.runs)
        {
            return Ok(survey);
        }
        sleep_until(began + NOTICE + RECENT).await;
        Ok(Survey::of(&self.nodes().await?, &self.in_force, stream))
    }

    /// Waits for the order's era to begin, and returns whether it has. It fails once it never can.
    pub async fn await_order(&mut self, order: &Order, stream: StreamId, deadline: Instant) -> Result<bool> {
        loop {
            let nodes = self.nodes().await?;
            let reports = reports(&nodes, &self.in_force, stream, RECENT);
            if reports.iter().any(|(_, log)| log.era >= order.era) {
                return Ok(true);
            }
            // A keeper's own word on its run comes with its word on the era.
            for (node, log) in reports.iter().filter(|(node, _)| node.version >= Some(self.in_force.version))
            {
                let (named, now) = (order.runs.get(&node.name), log.runs.get(&node.name));
                ensure!(
                    named
                        .zip(now)
                        .is_none_or(|(named, now)| named == ANY_RUN || *named == format!("{now:x}")),
                    "{} has restarted, so this restart order can no longer be carried out. Run the command again",
                    node.name
                );
            }
            if Instant::now() >= deadline {
                return Ok(false);
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
