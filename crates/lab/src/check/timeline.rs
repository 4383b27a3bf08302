//! Who was running, and who was connected, worked out from the fault log.

use std::collections::BTreeMap;

use super::{
    moment::{Moment, harm, usable},
    spans::Spans,
};
use crate::records::{Micros, Records, SECOND};

/// How long a subscription may go on saying "live" once it is not.
pub const NOTICE: Micros = 5 * SECOND;

/// The mesh over time. What held at the end of the run is taken to hold for ever.
pub struct Timeline {
    /// When each node ran, unfrozen.
    pub running: BTreeMap<String, Spans>,
    /// For each stream, when each receiver had a two-way path to a source or a keeper, through
    /// running relays that forward and whose errors stay within t.
    pub connected: Vec<BTreeMap<String, Spans>>,
    /// For each stream, when anything that a source sent within [`NOTICE`] could have reached each receiver.
    pub audible: Vec<BTreeMap<String, Spans>>,
    /// When each link carried traffic both ways.
    pub working: BTreeMap<String, Spans>,
    /// When all liars' errors together stayed within t.
    pub within_t: Spans,
    /// For each stream and node, the last time at which a source sent anything that could have reached it.
    news: Vec<Vec<Micros>>,
}

impl Timeline {
    pub fn new(records: &Records) -> Self {
        let scenario = &records.manifest.scenario;
        let mut timeline = Self {
            running: BTreeMap::new(),
            connected: vec![BTreeMap::new(); scenario.streams.len()],
            audible: vec![BTreeMap::new(); scenario.streams.len()],
            working: BTreeMap::new(),
            within_t: Spans::default(),
            news: vec![vec![Micros::MIN; scenario.nodes.len()]; scenario.streams.len()],
        };
        Moment::replay(records, [], |mesh, from, to| timeline.extend(mesh, from, to));
        timeline
    }

    fn extend(&mut self, mesh: &Moment, from: Micros, to: Micros) {
        let scenario = mesh.scenario;
        let note = |spans: &mut BTreeMap<String, Spans>, name: &str, holds: bool| {
            if !spans.contains_key(name) {
                spans.insert(name.to_owned(), Spans::default());
            }
            if let Some(spans) = spans.get_mut(name).filter(|_| holds) {
                spans.push(from, to);
            }
        };
        for (node, &running) in scenario.nodes.iter().zip(&mesh.running) {
            note(&mut self.running, &node.name, running);
        }
        for (link, open) in scenario.links.iter().zip(&mesh.conditions) {
            note(&mut self.working, &link.name, open.iter().all(usable));
        }
        for (index, stream) in scenario.streams.iter().enumerate() {
            let connected = mesh.connected(stream.sources.iter().chain(&stream.keepers));
            mesh.spread(&stream.sources, &mut self.news[index], to);
            for (at, node) in scenario.nodes.iter().enumerate().filter(|(_, node)| node.takes(stream)) {
                note(&mut self.connected[index], &node.name, connected[at]);
                let audible = self.audible[index].entry(node.name.clone()).or_default();
                let until = self.news[index][at].saturating_add(NOTICE).min(to);
                if from < until {
                    audible.push(from, until);
                }
            }
        }
        if mesh.liars.iter().map(|liar| harm(liar)).sum::<u32>() <= u32::from(scenario.t) {
            self.within_t.push(from, to);
        }
    }
}
