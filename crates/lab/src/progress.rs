//! How far a run has got, and when it may end.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    load::Load,
    records::{Effect, Got, Manifest, Micros, Published, Received, SECOND, micros},
    scenario::Scenario,
};

/// The run ends after this long with nothing moving, even if something is still owed.
const PATIENCE: Micros = 12 * SECOND;
/// How long after the last movement a liar that is still unnamed is waited for.
const NAMING: Micros = 6 * SECOND;
/// How long a run may drain beyond the time that batches are kept, after which all that is owed has expired.
const OVERTIME: Micros = 15 * SECOND;
/// How long the last counters and reports take to come in.
const SETTLE: Micros = SECOND * 6 / 10;

#[derive(Clone, Copy, Default)]
struct Publishing {
    offered: u64,
    acknowledged: u64,
    /// How many batches all receivers have confirmed, if the publisher asks.
    confirmed: Option<u64>,
    /// The number of the latest acknowledged request, if the source gave it.
    seq: Option<u64>,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    request: u64,
    next: u64,
    been_live: bool,
}

pub struct Progress {
    publishing: Vec<Publishing>,
    /// By receiver, then by stream and reader.
    reading: BTreeMap<String, BTreeMap<(usize, usize), Reading>>,
    /// The nodes that are dead or paused.
    pub stopped: BTreeSet<String>,
    lying: BTreeSet<String>,
    /// How many subscriptions have not yet heard from their source.
    pub unready: usize,
    /// The relays that have been named.
    pub named: BTreeSet<String>,
    /// The batches delivered, over all receivers.
    pub delivered: u64,
    /// How many batches each stream will offer, once the load has begun.
    planned: Vec<u64>,
    /// When something last moved, or the load's end if that is later.
    moved: Micros,
    /// When the load, the latest fault or the last slow reading ended.
    calm_from: Micros,
    kept: Micros,
}

impl Progress {
    pub fn new(scenario: &Scenario) -> Self {
        let reading = scenario.nodes.iter().map(|node| {
            let streams = scenario.streams.iter().enumerate().filter(|(_, stream)| node.takes(stream));
            let each =
                streams.flat_map(|(stream, _)| node.readers().map(move |(reader, _)| (stream, reader)));
            (node.name.clone(), each.map(|key| (key, Reading::default())).collect())
        });
        let reading: BTreeMap<_, BTreeMap<_, _>> = reading.collect();
        Self {
            unready: reading.values().map(BTreeMap::len).sum(),
            publishing: scenario
                .streams
                .iter()
                .map(|it| Publishing { confirmed: it.traffic.confirm.then_some(0), ..Publishing::default() })
                .collect(),
            reading,
            stopped: BTreeSet::new(),
            lying: BTreeSet::new(),
            named: BTreeSet::new(),
            delivered: 0,
            planned: Vec::new(),
            moved: 0,
            calm_from: 0,
            kept: micros(scenario.retention.max(scenario.keep).into()),
        }
    }

    /// The load has begun.
    pub fn begin(&mut self, manifest: &Manifest) {
        let streams = manifest.scenario.streams.iter();
        self.planned = streams.map(|stream| Load::new(manifest, stream).count() as u64).collect();
        let slow = manifest.scenario.nodes.iter().flat_map(|node| &node.slow_readers);
        let last = slow.map(|reader| reader.until).fold(manifest.scenario.duration, f64::max);
        self.moved = manifest.zero + micros(last);
        self.calm_from = self.moved;
    }

    pub fn published(&mut self, stream: usize, at: Micros, line: &Published) {
        let publishing = &mut self.publishing[stream];
        match *line {
            Published::Offered { request, .. } => publishing.offered = request,
            Published::Addressed { .. } => {}
            Published::Confirmed { ref lacking, .. } => {
                *publishing.confirmed.get_or_insert(0) += u64::from(lacking.is_empty())
            }
            Published::Acknowledged { request, seq } => {
                (publishing.acknowledged, publishing.seq) = (request, seq)
            }
        }
        self.moved = self.moved.max(at);
    }

    pub fn received(&mut self, receiver: &str, at: Micros, line: &Received) {
        let Some(reading) =
            self.reading.get_mut(receiver).and_then(|each| each.get_mut(&(line.stream, line.reader)))
        else {
            return;
        };
        match line.got {
            Got::Batch { seq, request, .. } => {
                (reading.request, reading.next) = (request, seq + 1);
                self.delivered += u64::from(line.reader == 0);
            }
            // An earlier run on this host has logged these.
            Got::Streak(ref streak) => {
                (reading.request, reading.next) =
                    (streak.request + streak.count - 1, streak.seq + streak.count);
                self.delivered += streak.count;
            }
            Got::Expired { next, .. }
            | Got::Voided { next, .. }
            | Got::Passed { next, .. }
            | Got::Ambiguous { next, .. } => reading.next = next,
            Got::Live => {
                return self.unready -= usize::from(!std::mem::replace(&mut reading.been_live, true));
            }
            _ => return,
        }
        self.moved = self.moved.max(at);
    }

    pub fn effect(&mut self, at: Micros, effect: &Effect) {
        match effect {
            Effect::Kill { node } | Effect::Pause { node } | Effect::Crash { node, .. } => {
                self.stopped.insert(node.clone());
            }
            Effect::Start { node, .. } | Effect::Resume { node } => _ = self.stopped.remove(node),
            _ => {}
        }
        self.moved = self.moved.max(at);
        self.calm_from = self.calm_from.max(at);
    }

    pub fn lied(&mut self, relay: &str) {
        self.lying.insert(relay.to_owned());
    }

    /// A reader's position in a stream.
    pub fn position(&self, receiver: &str, stream: usize, reader: usize) -> u64 {
        self.reading[receiver][&(stream, reader)].next.max(1)
    }

    /// The batches that one stream's publisher has offered.
    pub fn offered(&self, stream: usize) -> u64 {
        self.publishing[stream].offered
    }

    /// The batches acknowledged, over all streams.
    pub fn acknowledged(&self) -> u64 {
        self.publishing.iter().map(|publishing| publishing.acknowledged).sum()
    }

    /// Whether the run may end, once no more faults are due.
    pub fn over(&self, now: Micros) -> bool {
        let still = now - self.moved;
        still > PATIENCE
            || now > self.calm_from + self.kept + OVERTIME
            || (still > SETTLE && self.drained() && (still > NAMING || self.lying.is_subset(&self.named)))
    }

    /// Whether every batch has come and every liar is named, so that only counters and reports are awaited.
    pub fn is_complete(&self) -> bool {
        self.drained() && self.lying.is_subset(&self.named)
    }

    fn drained(&self) -> bool {
        let current = |(&(stream, _), reading): (&(usize, usize), &Reading)| {
            let Publishing { acknowledged, seq, .. } = self.publishing[stream];
            reading.request >= acknowledged || seq.is_some_and(|seq| reading.next > seq)
        };
        let running = self.reading.iter().filter(|(receiver, _)| !self.stopped.contains(*receiver));
        self.publishing.iter().map(|publishing| &publishing.acknowledged).eq(&self.planned)
            && self
                .publishing
                .iter()
                .all(|it| it.confirmed.is_none_or(|confirmed| confirmed >= it.acknowledged))
            && running.flat_map(|(_, streams)| streams).all(current)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        records::Streak,
        scenario::{Flags, Recipe},
    };

    #[test]
    fn a_host_that_lost_power_resumes_after_the_streaks_that_it_logged() {
        let scenario = Recipe::new(Flags::default()).unwrap().scenario(1).unwrap();
        let receiver = &scenario.nodes.iter().find(|node| node.takes(&scenario.streams[0])).unwrap().name;
        let mut progress = Progress::new(&scenario);
        let got = Got::Streak(Streak { seq: 1, request: 1, count: 241, ..Streak::default() }.into());
        progress.received(receiver, 0, &Received { stream: 0, reader: 0, got });
        assert_eq!((progress.position(receiver, 0, 0), progress.delivered), (242, 241));
    }
}
