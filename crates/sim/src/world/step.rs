//! What the runtime would do: hand inputs to lanes, and carry out what they ask.

use std::time::Duration;

use rand::RngExt;
use rankcast_protocol::{Input, Output, lanes};
use rankcast_topology::{LinkId, Mesh, NodeId};
use rankcast_wire::{Action, Lane, LinkHealth, MAX_MESSAGE_BYTES, Time, disk};

use super::{Happening, World};
use crate::{agenda::Due, host::Running, network::Connection, pipe::Pipe};

const HEALTH_PERIOD: Duration = Duration::from_millis(250);
/// A deadline that has passed waits this long, so that time always moves.
const LEAST_WAIT: Duration = Duration::from_micros(10);
/// Where the wall clock starts, in Unix microseconds.
pub const WALL_START: u64 = 1_800_000_000_000_000;

impl World {
    pub(super) fn step(&mut self, due: Due) {
        match due {
            Due::Local { node, run, lane, input } if self.runs(node, run) => self.deliver(node, lane, input),
            Due::Tick { node, run, lane } if self.runs(node, run) => self.tick(node, lane),
            Due::Disk { node, run, lane, request } if self.runs(node, run) => {
                let done = self.host(node).disk.apply(request);
                self.deliver(node, lane, Input::Disk(done));
            }
            Due::Health { node, run } if self.runs(node, run) => {
                self.report_health(node);
                self.agenda.add(self.now() + HEALTH_PERIOD, Due::Health { node, run });
            }
            Due::Arrival { link, side, session, lane, input } => {
                let connection = &self.network.connections[&link];
                let node = connection.ends[side];
                let known = self.hosts[&node].process.as_ref().is_some_and(|p| p.links_up.contains(&link));
                if connection.session == session && known {
                    self.deliver(node, lane, input);
                }
            }
            Due::Pump { link, side } => {
                let connection = self.network.connections.get_mut(&link).expect("links stay laid");
                connection.pipes[side].pump_due = false;
                connection.pump(link, side, &mut self.agenda);
            }
            Due::Settle { link, change } if self.network.connections[&link].change == change => {
                self.settle(link)
            }
            _ => {}
        }
    }

    fn runs(&self, node: NodeId, run: u32) -> bool {
        self.hosts[&node].run == run && self.hosts[&node].process.is_some()
    }

    fn tick(&mut self, node: NodeId, lane: Lane) {
        let now = self.now();
        let Some(process) = &mut self.host(node).process else { return };
        let Some(running) = process.lanes.get_mut(&lane).filter(|running| running.armed == Some(now)) else {
            return;
        };
        running.armed = None;
        match running.machine.deadline() {
            _ if process.backlog.is_some() => {}
            Some(deadline) if deadline.0 <= now.0 + process.clock_offset => {
                self.deliver(node, lane, Input::Tick)
            }
            _ => self.arm(node, lane),
        }
    }

    fn arm(&mut self, node: NodeId, lane: Lane) {
        let soonest = self.now() + LEAST_WAIT;
        let host = self.hosts.get_mut(&node).expect("the node has been installed");
        let Some(process) = &mut host.process else { return };
        let Some(running) = process.lanes.get_mut(&lane) else { return };
        let due = running
            .machine
            .deadline()
            .map(|deadline| Time(deadline.0.saturating_sub(process.clock_offset)).max(soonest));
        if let Some(due) = due.filter(|&due| running.armed.is_none_or(|armed| due < armed)) {
            running.armed = Some(due);
            self.agenda.add(due, Due::Tick { node, run: host.run, lane });
        }
    }

    pub(super) fn deliver(&mut self, node: NodeId, lane: Lane, input: Input) {
        let now = self.now();
        let host = self.host(node);
        let run = host.run;
        let Some(process) = &mut host.process else { return };
        if let Some(backlog) = &mut process.backlog {
            return backlog.push((lane, input));
        }
        let Some(Running { machine, out, .. }) = process.lanes.get_mut(&lane) else { return };
        (out.io.now, out.io.wall) = (Time(now.0 + process.clock_offset), WALL_START + now.0);
        machine.handle(input, out);
        let (actions, notes) = (std::mem::take(&mut out.io.actions), std::mem::take(&mut out.notes));
        self.arm(node, lane);
        for (lane, note) in notes {
            self.agenda.add(now, Due::Local { node, run, lane, input: Input::Note(note) });
        }
        for action in actions {
            self.act(node, lane, action);
        }
    }

    fn act(&mut self, node: NodeId, from: Lane, action: Action) {
        let now = self.now();
        match action {
            Action::Frames { link, frames } => {
                let room =
                    self.hosts[&node].mesh.links.get(&link).map_or(usize::MAX, |link| link.max_frame());
                assert!(frames.iter().all(|frame| frame.len() <= room), "a frame is too long for its link");
                self.send(node, link, |pipe| pipe.queue_frames(now, from, frames));
            }
            Action::Message { link, lane, topic, bytes } => {
                assert!(bytes.len() <= MAX_MESSAGE_BYTES, "a {topic:?} message is too long");
                self.send(node, link, |pipe| pipe.queue_message(lane, topic, bytes));
            }
            Action::Disk(request) => {
                let synced = matches!(request.op, disk::Op::Sync { .. } | disk::Op::Replace { .. });
                let takes =
                    Duration::from_micros(self.rng.random_range(if synced { 200..2000 } else { 10..100 }));
                let host = self.host(node);
                let Some(process) = &mut host.process else { return };
                process.disk_free_at = process.disk_free_at.max(now) + takes;
                let (at, run) = (process.disk_free_at, host.run);
                self.agenda.add(at, Due::Disk { node, run, lane: from, request });
            }
            Action::Reply(reply) => self.happened.push_back(Happening::Reply(node, reply)),
            Action::Event(event) => self.happened.push_back(Happening::Event(node, event)),
            Action::Adopt(mesh) => self.adopt(node, mesh),
        }
    }

    fn send(&mut self, node: NodeId, link: LinkId, queue: impl FnOnce(&mut Pipe)) {
        let known =
            self.hosts[&node].process.as_ref().is_some_and(|process| process.links_up.contains(&link));
        if let Some(connection) = self.network.connections.get_mut(&link).filter(|_| known) {
            let side = connection.side(node);
            queue(&mut connection.pipes[side]);
            connection.pump(link, side, &mut self.agenda);
        }
    }

    fn adopt(&mut self, node: NodeId, mesh: Mesh) {
        self.lay_links(node, &mesh);
        let before = std::mem::replace(&mut self.host(node).mesh, mesh.clone());
        for far in mesh.neighbours(node) {
            let connection = self.network.connections.get_mut(&far.link).expect("links stay laid");
            if connection.up && before.far_key(node, far.link) != mesh.key(far.node) {
                connection.unsettle(far.link, &mut self.agenda, &mut self.rng);
                self.announce(far.link, false);
            }
        }
        let host = self.host(node);
        if let Some(key) = host.next_key.take_if(|key| mesh.key(node) == Some(key.public())) {
            host.previous_key = Some(std::mem::replace(&mut host.key, key));
            self.stop(node);
            return self.start(node);
        }
        let Some(process) = &mut host.process else { return };
        process.identity.mesh = mesh.clone();
        let wanted = lanes(&mesh, node);
        process.lanes.retain(|lane, _| wanted.contains(lane));
        self.tell_lanes(node, || Input::Topology(mesh.clone()));
        self.start_lanes(node);
        self.review_links(node);
    }

    pub(super) fn start_lanes(&mut self, node: NodeId) {
        for lane in lanes(&self.hosts[&node].mesh, node) {
            let process = self.hosts.get_mut(&node).and_then(|host| host.process.as_mut());
            let Some(process) = process.filter(|process| !process.lanes.contains_key(&lane)) else {
                continue;
            };
            let machine = (self.factory)(&process.identity, lane);
            process.lanes.insert(lane, Running { machine, out: Output::new(lane), armed: None });
            let links: Vec<_> = process.links_up.iter().map(|&link| Input::Link { link, up: true }).collect();
            for input in [Input::Tick].into_iter().chain(links) {
                self.deliver(node, lane, input);
            }
        }
    }

    fn tell_lanes(&mut self, node: NodeId, input: impl Fn() -> Input) {
        let lanes: Vec<_> = self.hosts[&node].process.iter().flat_map(|p| p.lanes.keys().copied()).collect();
        lanes.into_iter().for_each(|lane| self.deliver(node, lane, input()));
    }

    pub(super) fn inbound_health(&self, node: NodeId) -> Vec<(LinkId, LinkHealth)> {
        let health = |link: &LinkId| {
            let connection = &self.network.connections[link];
            let round_trip: Duration = connection.pipes.iter().map(|pipe| pipe.wire.conditions.delay).sum();
            let seen = connection.pipes[1 - connection.side(node)].health;
            (*link, LinkHealth { round_trip_us: round_trip.as_micros() as u64, ..seen })
        };
        self.network.links_of.get(&node).into_iter().flatten().map(health).collect()
    }

    fn report_health(&mut self, node: NodeId) {
        let host = &self.hosts[&node];
        let Some(process) = host.process.as_ref().filter(|_| host.awake()) else { return };
        let mut links = self.inbound_health(node);
        for (link, health) in &mut links {
            let before = process.health_before.get(link).copied().unwrap_or_default();
            health.received -= before.received;
            health.lost -= before.lost;
            health.loss_runs -= before.loss_runs;
            health.damaged -= before.damaged;
        }
        self.deliver(node, Lane::Mesh, Input::Health { links, counters: Box::new(host.counters()) });
    }

    pub(super) fn review_links(&mut self, node: NodeId) {
        for link in self.network.links_of.get(&node).cloned().unwrap_or_default() {
            self.review_link(link);
        }
    }

    pub(super) fn review_link(&mut self, link: LinkId) {
        let connection = self.network.connections.get_mut(&link).expect("links stay laid");
        let [a, b] = connection.ends;
        let agree = |near, far| match (self.hosts.get(&near), self.hosts.get(&far)) {
            (Some(host), Some(peer)) => host.awake() && host.accepts(link, far, peer),
            _ => false,
        };
        let works = connection.passable() && agree(a, b) && agree(b, a);
        if std::mem::replace(&mut connection.works, works) != works {
            connection.unsettle(link, &mut self.agenda, &mut self.rng);
            (0..2).for_each(|side| connection.pump(link, side, &mut self.agenda));
        }
    }

    /// The ends catch up with what has become of a link.
    fn settle(&mut self, link: LinkId) {
        let Connection { up, works, broken, .. } = self.network.connections[&link];
        if up && (broken || !works) {
            self.announce(link, false);
        }
        if works && (broken || !up) {
            self.announce(link, true);
        }
    }

    fn announce(&mut self, link: LinkId, up: bool) {
        let connection = self.network.connections.get_mut(&link).expect("links stay laid");
        (connection.up, connection.broken) = (up, false);
        connection.session += 1;
        connection.pipes.iter_mut().for_each(Pipe::clear);
        for node in connection.ends {
            let links_up = self.host(node).process.as_mut().map(|process| &mut process.links_up);
            if links_up.is_some_and(|links| if up { links.insert(link) } else { links.remove(&link) }) {
                self.tell_lanes(node, || Input::Link { link, up });
            }
        }
    }
}
