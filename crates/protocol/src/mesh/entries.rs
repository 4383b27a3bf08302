//! Where errors enter the mesh, judging by their structure as many receivers saw it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankcast_evidence::{MAX_SIGHTED_LINKS, Sighting, narrow};
use rankcast_topology::{LinkId, Mesh, NodeId, StreamId};
use rankcast_wire::{Budget, Event, Outbox, Time};

use super::progress::MAX_SIGHTINGS;

/// How long other receivers get to report the same error.
const GATHER: Duration = Duration::from_secs(1);
/// How long a sighting counts once newer ones come.
const MEMORY: Duration = Duration::from_secs(600);
/// How long a sighting speaks for a receiver's present errors: twice the minute over which alerts count those.
const PRESENT: Duration = Duration::from_secs(120);
/// One receiver can change the answer at will, so only this many links are logged, each second and at once.
const LOGGED_LINKS: (f64, u64) = (2.0, 2_000);
/// What an event costs besides its links.
const EVENT_LINKS: u64 = 10;

#[derive(Default)]
pub struct Entries {
    sightings: BTreeMap<NodeId, VecDeque<(Time, Sighting)>>,
    due: Option<Time>,
    links: BTreeMap<StreamId, BTreeSet<LinkId>>,
    logged: Option<Budget>,
}

impl Entries {
    pub fn add(&mut self, node: NodeId, sightings: &[Sighting], now: Time) {
        for sighting in sightings.iter().filter(|sighting| sighting.links.len() <= MAX_SIGHTED_LINKS) {
            let held = self.sightings.entry(node).or_default();
            // A receiver has one vote on each error.
            held.retain(|(_, seen)| {
                (seen.stream, seen.seq, seen.fingerprint)
                    != (sighting.stream, sighting.seq, sighting.fingerprint)
            });
            held.push_front((now, sighting.clone()));
            held.truncate(MAX_SIGHTINGS);
            self.due.get_or_insert(now + GATHER);
        }
    }

    /// Forgets the errors that may have come from relays that have since been `reinstated`.
    pub fn forget(&mut self, reinstated: impl Fn(NodeId) -> bool) {
        let is_past = |seen: &Sighting| seen.links.iter().any(|&(from, _)| reinstated(from));
        self.sightings.values_mut().for_each(|held| held.retain(|(_, seen)| !is_past(seen)));
        self.due.get_or_insert(Time(0));
    }

    /// Narrows the suspects if there is news, and may tell operators of a change.
    pub fn review(&mut self, mesh: &Mesh, tell: bool, out: &mut Outbox) {
        if self.due.take_if(|due| *due <= out.now).is_none() {
            return;
        }
        for &stream in mesh.streams.keys() {
            let current = self
                .sightings
                .values()
                .flatten()
                .filter(|(at, seen)| seen.stream == stream && out.now.since(*at) < MEMORY);
            let mut links = narrow(current.map(|(_, sighting)| sighting));
            links.retain(|link| mesh.links.contains_key(link));
            let names: Vec<_> = links.iter().map(|&link| mesh.link_name(link)).collect();
            let changed = self.links.insert(stream, links.clone()) != Some(links);
            let logged = self.logged.get_or_insert(Budget::new(LOGGED_LINKS.0, LOGGED_LINKS.1));
            if changed && tell && !names.is_empty() && logged.has(out.now, 1) {
                logged.charge(out.now, EVENT_LINKS + names.len() as u64);
                out.event(Event::EntryLinks { stream: mesh.stream_name(stream), links: names });
            }
        }
    }

    /// The entry links out of a relay, and the receivers that suspect any of its links.
    pub fn of(&self, mesh: &Mesh, relay: NodeId) -> (Vec<String>, Vec<String>) {
        let (mut links, mut receivers) = (BTreeSet::new(), BTreeSet::new());
        for (&receiver, sightings) in &self.sightings {
            for &(_, link) in
                sightings.iter().flat_map(|(_, seen)| &seen.links).filter(|(from, _)| *from == relay)
            {
                links.insert(mesh.link_name(link));
                receivers.insert(mesh.node_name(receiver));
            }
        }
        (links.into_iter().collect(), receivers.into_iter().collect())
    }

    /// The receivers whose present errors may all have entered from these relays.
    pub fn explained(&self, liars: &BTreeSet<NodeId>, now: Time) -> impl Iterator<Item = NodeId> {
        self.sightings.iter().filter_map(move |(&receiver, sightings)| {
            let present =
                sightings.iter().filter(|(at, seen)| now.since(*at) < PRESENT && !seen.links.is_empty());
            let explained = present.map(|(_, seen)| seen.links.iter().any(|(from, _)| liars.contains(from)));
            explained.reduce(|all, next| all && next)?.then_some(receiver)
        })
    }

    pub fn links(&self, mesh: &Mesh) -> Vec<String> {
        let all: BTreeSet<_> = self.links.values().flatten().collect();
        all.into_iter().map(|&link| mesh.link_name(link)).collect()
    }
}
