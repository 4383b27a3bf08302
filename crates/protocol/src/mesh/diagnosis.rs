//! Works out why a receiver is late, from what a monitor has heard.
//!
//! A node is named only on its own word or for its silence, and a link only on the word of one of its ends. So a liar can
//! draw attention to nothing but itself and its links.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{LinkId, Mesh, Neighbour, NodeId, Role, StreamId};
use rankcast_wire::{LinkFault, State, Time};

use super::{
    overview::Overview,
    readings::{LinkReading, Readings},
};
use crate::{
    status::{ConsumerLag, NodeStatus},
    stream::timing::{self, AT_A_HOP, Route, Sample},
    why::{Cause, ConsumerFault, Fault, Hop, NodeFault, Stream, Why, percent, rate, time},
};

/// A stream is late if more than one in so many of its latest batches are.
const LATE_ONE_IN: u64 = 20;
/// A verdict spells out so many causes, and as many other faults.
const SPELLED_OUT: usize = 3;

pub struct Diagnosis<'a> {
    pub mesh: &'a Mesh,
    pub overview: &'a Overview,
    pub receiver: NodeId,
    pub now: Time,
}

/// The links and nodes that concern a receiver, each with whether it would explain what the receiver suffers from.
#[derive(Default)]
struct Suspects {
    links: BTreeMap<LinkId, bool>,
    nodes: BTreeMap<NodeId, bool>,
}

fn suspect<T: Ord>(suspects: &mut BTreeMap<T, bool>, it: T, explains: bool) {
    *suspects.entry(it).or_default() |= explains;
}

fn ms(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

fn mbit(bytes: u64) -> f64 {
    bytes as f64 * 8.0 / 1e6
}

impl Diagnosis<'_> {
    /// The links that are worth asking about.
    pub fn links(&self) -> impl Iterator<Item = LinkId> {
        let routes = self.readings(self.receiver).into_iter().flat_map(|it| it.streams.iter().flatten());
        let hops = routes.flat_map(|(_, (route, _))| self.shown(route).map(|hop| hop.link));
        hops.chain(self.mesh.neighbours(self.receiver).iter().map(|far| far.link))
    }

    /// The answer of a `monitor` that shows the receiver's `status` so, and that `can_ask` for readings.
    pub fn explain(&self, monitor: NodeId, status: &NodeStatus, can_ask: bool) -> Why {
        let (mut suspects, mut causes, mut streams) = (Suspects::default(), Vec::new(), Vec::new());
        for &id in self.mesh.streams.keys().filter(|&&id| self.mesh.carries(self.receiver, id)) {
            let stream = self.stream(id, status);
            let slow = Vec::from_iter(stream.consumers.iter().filter(|it| it.slow));
            let blames_mesh = match stream.state {
                Some(State::Live | State::Standby) => stream.late,
                Some(State::Behind) => stream.late || slow.is_empty(),
                Some(State::Silent) | None => true,
            };
            causes.extend(slow.into_iter().map(|consumer| consumer_cause(consumer, &stream.name)));
            self.add_suspects(id, blames_mesh, &mut suspects);
            streams.push(stream);
        }
        causes.extend(self.causes_among(suspects));
        causes.sort_by_key(|cause| !cause.explains);
        Why {
            monitor: self.mesh.node_name(monitor),
            receiver: status.name.clone(),
            pending: can_ask && self.is_pending(),
            verdict: verdict(status, &streams, &causes, can_ask),
            streams,
            causes,
        }
    }

    fn readings(&self, node: NodeId) -> Option<&Readings> {
        self.overview.readings(self.mesh, node, self.now)
    }

    fn reading(&self, node: NodeId, link: LinkId) -> Option<&LinkReading> {
        self.readings(node)?.links.get(&link)
    }

    fn route(&self, stream: StreamId) -> Option<&(Route, Sample)> {
        self.readings(self.receiver)?.streams.as_ref()?.get(&stream)
    }

    /// A route's usual hops, and the dormant ones to the receiver or round a faulty link.
    fn shown(&self, route: &Route) -> impl Iterator<Item = timing::Hop> {
        let faulty = route.hops.iter().filter(|hop| self.overview.faults_of(hop.link).next().is_some());
        let detoured = BTreeSet::from_iter(faulty.map(|hop| hop.to).chain([self.receiver]));
        route.hops.iter().copied().filter(move |hop| !hop.is_dormant || detoured.contains(&hop.to))
    }

    fn ends(&self, link: LinkId) -> impl Iterator<Item = NodeId> + Clone {
        self.mesh.links.get(&link).into_iter().flat_map(|link| link.ends.iter().map(|end| end.node))
    }

    fn is_pending(&self) -> bool {
        let awaited = |link| {
            let is_down = self.overview.faults_of(link).any(|(_, fault)| fault == LinkFault::Down);
            let lacks = |end| self.readings(end).is_some_and(|it| !it.links.contains_key(&link));
            !is_down && self.ends(link).any(lacks)
        };
        self.readings(self.receiver).is_some_and(|it| it.streams.is_none() || self.links().any(awaited))
    }

    fn stream(&self, id: StreamId, status: &NodeStatus) -> Stream {
        let (name, known) = (self.mesh.stream_name(id), self.route(id));
        let route = known.map(|(route, _)| route).filter(|route| !route.hops.is_empty());
        let sample = known.map(|&(_, sample)| sample).filter(|sample| sample.batches > 0);
        let consumers = self.readings(self.receiver).into_iter().flat_map(|it| &it.consumers);
        Stream {
            state: status.streams.get(&name).filter(|_| !status.unheard).map(|it| it.state),
            late: sample.is_some_and(|it| it.late > it.batches / LATE_ONE_IN),
            delay_ms: sample.map(|it| (it.sum_us / it.batches) as f64 / 1e3),
            planned_ms: route.map(|route| ms(route.planned)),
            late_after_ms: route.map(|route| ms(route.late_after(self.mesh, id))),
            hops: route
                .into_iter()
                .flat_map(|route| self.shown(route))
                .filter_map(|hop| self.hop(hop))
                .collect(),
            consumers: consumers.filter(|(stream, _)| *stream == id).map(|(_, it)| it.clone()).collect(),
            name,
        }
    }

    fn hop(&self, timing::Hop { link: id, to, is_dormant }: timing::Hop) -> Option<Hop> {
        let link = self.mesh.links.get(&id)?;
        let from = link.seen_from(to)?.1;
        let [sender, hearer] = [from.node, to].map(|end| self.reading(end, id));
        let narrow = sender.and_then(|it| it.outward_rate).or(hearer.and_then(|it| it.inward_rate));
        let ends = hearer.into_iter().chain(sender);
        Some(Hop {
            link: link.name.clone(),
            from: self.mesh.node_name(from.node),
            to: self.mesh.node_name(to),
            dormant: is_dormant,
            delay_ms: ends.map(|it| it.round_trip_us).filter(|&us| us > 0).max().map(|us| us as f64 / 2e3),
            declared_delay_ms: ms(link.delay),
            loss: hearer.map(|it| f64::from(it.loss_permille) / 1e3),
            declared_loss: (f64::from(link.loss) * 1e6).round() / 1e6,
            use_mbit: sender.map(|it| mbit(it.sending)),
            capacity_mbit: narrow.map(mbit),
            declared_capacity_mbit: from.capacity.map(|bits| bits as f64 / 1e6),
            faults: Vec::from_iter(BTreeSet::from_iter(self.overview.faults_of(id).map(|(_, fault)| fault))),
        })
    }

    /// Adds a stream's route and its log, and the faulty links that the route may have been planned round.
    fn add_suspects(&self, stream: StreamId, explains: bool, suspects: &mut Suspects) {
        let (mesh, route) = (self.mesh, self.route(stream).map(|(route, _)| route));
        let hops = route.into_iter().flat_map(|route| &route.hops);
        let usual = BTreeSet::from_iter(hops.filter(|hop| !hop.is_dormant).map(|hop| hop.link));
        suspect(&mut suspects.nodes, self.receiver, explains);
        for far in mesh.neighbours(self.receiver) {
            suspect(&mut suspects.links, far.link, explains && usual.is_empty());
        }
        for &link in &usual {
            suspect(&mut suspects.links, link, explains);
            self.ends(link).for_each(|end| suspect(&mut suspects.nodes, end, explains));
        }
        let source = route.and_then(|route| route.source).unwrap_or(mesh.streams[&stream].sources[0]);
        // A majority of the keepers is enough, so one of them explains nothing.
        let log =
            mesh.neighbours(source).iter().filter(|far| mesh.streams[&stream].keepers.contains(&far.node));
        let is_sound = |far: &&Neighbour| {
            self.overview.faults_of(far.link).next().is_none() && self.node_cause(far.node, false).is_none()
        };
        let sound = BTreeSet::from_iter(log.clone().filter(is_sound).map(|far| far.node));
        for far in log.filter(|_| 2 * sound.len() <= mesh.streams[&stream].keepers.len()) {
            suspect(&mut suspects.links, far.link, explains);
            suspect(&mut suspects.nodes, far.node, explains);
        }

        let onward = |so_far: Duration, far: &Neighbour| so_far + far.delay + AT_A_HOP;
        let along = |_, so_far, far: &Neighbour| {
            (usual.is_empty() || usual.contains(&far.link)).then(|| onward(so_far, far))
        };
        let Some(present) = mesh.search([source], Some(self.receiver), along).to(self.receiver) else {
            return;
        };
        let [down, up] = [source, self.receiver].map(|start| {
            mesh.search([start], None, |_, so_far, far| {
                (far.role == Role::Relay).then(|| onward(so_far, far))
            })
        });
        for (link, to) in self.overview.faulty() {
            let Some(far) = mesh.neighbour(to, link) else { continue };
            let by = |[a, b]: [NodeId; 2]| Some(onward(down.to(a)?.cost, &far) + up.to(b)?.cost);
            if [[far.node, to], [to, far.node]].into_iter().filter_map(by).any(|way| way <= present.cost) {
                suspect(&mut suspects.links, link, false);
            }
        }
    }

    fn causes_among(&self, Suspects { links, mut nodes }: Suspects) -> Vec<Cause> {
        let mut causes = Vec::new();
        for (link, explains) in links {
            // An end that is gone or short of time makes a sound link seem down, lossy or narrow. Round trips leave its waiting out.
            let failing =
                Vec::from_iter(self.ends(link).filter(|&end| self.node_cause(end, false).is_some()));
            let is_own = |fault| failing.is_empty() || fault == LinkFault::Slow;
            let faults = self.overview.faults_of(link);
            if faults.clone().next().is_some() {
                failing.iter().for_each(|&end| suspect(&mut nodes, end, explains));
            }
            // The receiver may be unheard only because its lines are down.
            let is_cut = |fault| {
                fault == LinkFault::Down
                    && failing == [self.receiver]
                    && self.readings(self.receiver).is_none()
            };
            // A narrow line is slow and lossy too once it is full, and may keep losing its session.
            let first = faults
                .filter(|&(_, fault)| is_own(fault) || is_cut(fault))
                .min_by_key(|&(_, fault)| (fault != LinkFault::Narrow, fault));
            causes.extend(first.and_then(|(to, fault)| self.link_cause(link, to, fault, explains)));
        }
        causes.splice(..0, nodes.into_iter().filter_map(|(node, explains)| self.node_cause(node, explains)));
        causes
    }

    fn node_cause(&self, node: NodeId, explains: bool) -> Option<Cause> {
        let name = self.mesh.node_name(node);
        let (fault, text) = match self.readings(node) {
            None => (NodeFault::Unheard, format!("the monitor does not hear {name}")),
            Some(readings) => {
                let share = percent(f64::from(readings.stalled?.min(1000)) / 1e3);
                (
                    NodeFault::Stalled,
                    format!("{name} is short of processor time (its work waits {share} of the time)"),
                )
            }
        };
        Some(Cause { fault: Fault::Node(fault), name, explains, text })
    }

    fn link_cause(&self, link: LinkId, to: NodeId, fault: LinkFault, explains: bool) -> Option<Cause> {
        let hop = self.hop(timing::Hop { link, to, is_dormant: false })?;
        let beside = |measured: Option<String>, declared: Option<String>| {
            let declared = declared.map(|it| format!(", and declares {it}")).unwrap_or_default();
            measured.map(|measured| format!(" ({measured}{declared})")).unwrap_or_default()
        };
        let what = match fault {
            LinkFault::Slow => {
                let takes = hop.delay_ms.map(|ms| format!("it takes {}", time(ms)));
                format!("is slow{}", beside(takes, Some(time(hop.declared_delay_ms))))
            }
            LinkFault::Narrow => {
                let carries = hop.capacity_mbit.map(|mbit| format!("it carries {}", rate(mbit)));
                let down = if hop.faults.contains(&LinkFault::Down) { " and has gone down" } else { "" };
                format!("is narrow{}{down}", beside(carries, hop.declared_capacity_mbit.map(rate)))
            }
            LinkFault::Lossy => {
                let loses = hop.loss.map(|loss| format!("it loses {}", percent(loss)));
                format!("is lossy{}", beside(loses, Some(percent(hop.declared_loss))))
            }
            LinkFault::Down => "is down".into(),
            LinkFault::Corrupting => "damages datagrams".into(),
            LinkFault::Overloaded => "is overloaded".into(),
            LinkFault::Withholding => "does not bring its feed".into(),
            LinkFault::FalsePackets => "brings false packets".into(),
        };
        Some(Cause {
            fault: Fault::Link(fault),
            text: format!("link {} {what}", hop.link),
            name: hop.link,
            explains,
        })
    }
}

fn consumer_cause(consumer: &ConsumerLag, stream: &str) -> Cause {
    let who =
        consumer.name.as_ref().map_or("a subscriber with no name".into(), |name| format!("consumer {name}"));
    let (fault, what) = match consumer.absent {
        true => (ConsumerFault::Absent, "is not reading there"),
        false => (ConsumerFault::Slow, "is slow or hangs"),
    };
    let owed = if consumer.name.is_some() { "unacknowledged" } else { "unread" };
    let age = time(consumer.age_ms as f64);
    Cause {
        fault: Fault::Consumer(fault),
        name: consumer.name.clone().unwrap_or_default(),
        explains: true,
        text: format!("{who} {what} (its oldest {owed} batch of {stream} is {age} old)"),
    }
}

fn listed<'a>(causes: impl Iterator<Item = &'a Cause>) -> Option<String> {
    let texts = Vec::from_iter(causes.map(|cause| cause.text.as_str()));
    let (shown, rest) = texts.split_at(texts.len().min(SPELLED_OUT));
    let more = if rest.is_empty() { String::new() } else { format!(", with {} more", rest.len()) };
    (!shown.is_empty()).then(|| shown.join(" and ") + &more)
}

fn verdict(status: &NodeStatus, streams: &[Stream], causes: &[Cause], has_readings: bool) -> String {
    let name = &status.name;
    if status.unheard {
        let since = status.heard_ms_ago.map(|ago| format!("has not been heard for {}", time(ago as f64)));
        let since = since.unwrap_or("has never been heard".into());
        return match listed(causes.iter().filter(|cause| cause.name != *name)) {
            Some(faults) => format!("{name} {since}, so it is stopped or cut off: {faults}."),
            None => format!("{name} {since}, and the monitor cannot tell why."),
        };
    }
    let is = |state| streams.iter().any(|stream| stream.state == Some(state));
    let [because, besides] =
        [true, false].map(|it| listed(causes.iter().filter(|cause| cause.explains == it)));
    let trouble = match () {
        () if is(State::Silent) => "hears nothing from a source",
        () if is(State::Behind) || because.is_some() || streams.iter().any(|stream| stream.late) => "is late",
        () => {
            let is_timed = streams.iter().any(|stream| stream.delay_ms.is_some());
            let although = besides.map(|faults| format!(", although {faults}")).unwrap_or_default();
            let blind = if has_readings { "" } else { "; delays are judged only from topology format 7" };
            return format!(
                "{name} is {}{although}{blind}.",
                if is_timed { "on time" } else { "up to date" }
            );
        }
    };
    let why = match because {
        Some(causes) => format!(" because {causes}"),
        None if has_readings => ", and the monitor cannot tell why".into(),
        None => ", and the monitor cannot tell why below topology format 7".into(),
    };
    format!(
        "{name} {trouble}{why}{}.",
        besides.map(|faults| format!("; besides, {faults}")).unwrap_or_default()
    )
}
