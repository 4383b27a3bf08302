//! A node's last word about itself, and what operators are told of it.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{Mesh, NodeId, Role, Verified};
use rankcast_wire::{Event, State, StreamStatus, Time};

use super::{
    board::Board,
    missed,
    progress::{ALARM_SHOWN, PERIOD, Progress, TOPOLOGY_HASH, alarm_counter, is_word, unheard_after},
    readings::Readings,
};
use crate::status::{Consumer, Log, NodeStatus};

/// How long a receiver that missed batches is shown so. That outlasts an outage of the monitor or its scraper.
const GAP_SHOWN: Duration = Duration::from_secs(3600);
/// Kinds become labels of metrics. No role has more of them, or longer ones.
const MOST_ALARMS: usize = 16;
const MOST_KIND_BYTES: usize = 32;

pub struct Heard {
    pub progress: Verified<Progress>,
    pub readings: Readings,
    /// An earlier word from the same run, to take rates from.
    before: Option<Verified<Progress>>,
    at: Time,
    /// Until when each kind is shown.
    alarms: BTreeMap<String, Time>,
}

impl Heard {
    pub fn new(mesh: &Mesh, progress: Verified<Progress>, mut last: Option<Self>, at: Time) -> Self {
        let at = last.as_ref().map_or(at, |last| last.at.max(at));
        let mut alarms = last.as_mut().map(|last| std::mem::take(&mut last.alarms)).unwrap_or_default();
        alarms.retain(|_, until| at < *until);
        for (_, json) in &progress.events {
            if let Ok(Event::Alarm { kind, .. }) = serde_json::from_str(json)
                && kind.len() <= MOST_KIND_BYTES
                && is_word(&kind)
                && (alarms.len() < MOST_ALARMS || alarms.contains_key(&kind))
            {
                let left = progress.counter(&alarm_counter(&kind)).map_or(ALARM_SHOWN, Duration::from_secs);
                alarms.insert(kind, at + left.min(ALARM_SHOWN));
            }
        }
        let before = last.filter(|last| last.progress.number.0 == progress.number.0).and_then(|last| {
            let is_close = progress.clock.since(last.progress.clock) < PERIOD / 2;
            if is_close { last.before } else { Some(last.progress) }
        });
        let readings = Readings::read(&progress.more.readings, mesh, progress.node);
        Self { progress, readings, before, at, alarms }
    }

    pub fn is_current(&self, mesh: &Mesh, now: Time) -> bool {
        now.since(self.at) <= unheard_after(mesh, self.progress.node)
    }

    fn rates(&self) -> BTreeMap<String, f32> {
        let Some(before) = &self.before else { return BTreeMap::new() };
        let seconds = self.progress.clock.since(before.clock).as_secs_f32().max(1e-3);
        let earlier: BTreeMap<_, _> = before.counters.iter().map(|(name, total)| (name, *total)).collect();
        let rises = self
            .progress
            .counters
            .iter()
            .map(|(name, total)| (name, total.saturating_sub(earlier.get(name).copied().unwrap_or(0))));
        rises
            .filter(|&(_, rise)| rise > 0)
            .map(|(name, rise)| (name.clone(), rise as f32 / seconds))
            .collect()
    }
}

pub fn node_status(mesh: &Mesh, board: &Board, node: NodeId, heard: Option<&Heard>, now: Time) -> NodeStatus {
    let role = mesh.nodes[&node].role;
    let silence = heard.map(|heard| now.since(heard.at));
    let mut counters: BTreeMap<_, _> =
        heard.iter().flat_map(|heard| heard.progress.counters.clone()).collect();
    let mut rates = heard.map(Heard::rates).unwrap_or_default();
    rates.remove(TOPOLOGY_HASH);
    counters.retain(|name, _| !name.starts_with('_'));
    rates.retain(|name, _| !name.starts_with('_'));
    let [missed, seconds_ago] = [missed::TOTAL, missed::SECONDS_AGO].map(|name| {
        rates.remove(name);
        counters.remove(name)
    });
    let missed_ago =
        seconds_ago.zip(silence).map(|(ago, more)| Duration::from_secs(ago).saturating_add(more));
    // A stream that the node should have and does not mention is not live.
    let unmentioned = StreamStatus { state: State::Silent, newest: 0, lag: 0 };
    let owed =
        mesh.streams.keys().filter(|&&id| heard.is_some() && role != Role::Relay && mesh.carries(node, id));
    let said = heard.into_iter().flat_map(|heard| heard.progress.streams.iter().copied());
    let streams = owed.map(|&id| (id, unmentioned)).chain(said);
    let alarms = heard.into_iter().flat_map(|heard| &heard.alarms);
    let readings = heard.filter(|heard| heard.is_current(mesh, now)).map(|heard| &heard.readings);
    let slow = readings.into_iter().flat_map(|it| &it.consumers).filter(|(_, consumer)| consumer.slow);
    NodeStatus {
        name: mesh.node_name(node),
        role,
        heard_ms_ago: silence.map(|silence| silence.as_millis() as u64),
        unheard: !heard.is_some_and(|heard| heard.is_current(mesh, now)),
        unstarted: heard.is_none() && board.is_unstarted(mesh, node),
        version: heard.map(|heard| heard.progress.version),
        streams: streams.map(|(id, standing)| (mesh.stream_name(id), standing)).collect(),
        missed: missed.unwrap_or(0),
        missed_seconds_ago: missed_ago.map(|ago| ago.as_secs()),
        gap: missed_ago.is_some_and(|ago| ago < GAP_SHOWN),
        alarms: alarms.filter(|&(_, &until)| now < until).map(|(kind, _)| kind.clone()).collect(),
        log: heard
            .filter(|_| matches!(role, Role::Source | Role::Keeper))
            .and_then(|heard| Some(Log::new(heard.progress.more.0.log.as_ref()?, mesh))),
        stalled: readings.and_then(|it| it.stalled).map(|permille| f32::from(permille.min(1000)) / 1e3),
        consumers: slow
            .map(|(id, lag)| Consumer { stream: mesh.stream_name(*id), lag: lag.clone() })
            .collect(),
        delays: BTreeMap::new(),
        counters,
        rates,
    }
}
