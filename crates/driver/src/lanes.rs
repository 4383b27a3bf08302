//! A worker's lanes: starting them, handing them inputs, and passing on what they send.

use rankcast_protocol::{Input, Machine, Output, lanes, outlives_key};
use rankcast_topology::{LinkId, Mesh, Role, SecretKey};
use rankcast_wire::{Action, Counter, Identity, Lane, Time, earliest};

use crate::{Class, Host, LinkMail, Mail, Message, Started, Work, feeds::Feeds, worker::Worker};

/// Notes are passed on unread, so these are guesses. One for the auditor holds a flight's packets.
const NOTE_BYTES: usize = 1 << 10;
const AUDIT_NOTE_BYTES: usize = 512 << 10;

pub(crate) struct Running {
    /// See [`Started::start`].
    pub start: u64,
    machine: Box<dyn Machine>,
    /// Boxed, so that all lanes' deadlines lie in a few cache lines.
    out: Box<Output>,
    deadline: Option<Time>,
}

/// See [`crate::Team::kept_if_urgent`].
fn is_urgent(Identity { mesh, node, .. }: &Identity, link: LinkId) -> bool {
    let is_source = mesh.nodes.get(node).is_some_and(|it| it.role == Role::Source);
    mesh.neighbour(*node, link)
        .is_some_and(|far| far.role == if is_source { Role::Keeper } else { Role::Relay })
}

impl<O: Clone> Worker<O> {
    pub fn lanes_deadline(&self) -> Option<Time> {
        earliest(self.lanes.values().map(|running| running.deadline))
    }

    pub fn start_lanes(&mut self, host: &mut dyn Host<O>) {
        self.feeds = Feeds::new(&self.identity, &self.placement, self.index);
        for lane in lanes(&self.identity.mesh, self.identity.node) {
            if !self.runs(lane) || self.lanes.contains_key(&lane) {
                continue;
            }
            let Started { machine, start, entropy, inputs } = host.start_lane(&self.identity, lane);
            let mut out = Box::new(Output::new(lane));
            out.io.entropy = entropy;
            self.lanes.insert(lane, Running { start, machine, out, deadline: None });
            let links = self.ports.links().into_iter().map(|link| Input::Link { link, up: true });
            inputs.into_iter().chain(links).for_each(|input| self.input(lane, input, host));
        }
    }

    /// Some machines hold their key for life, so a new key starts their lanes afresh.
    pub fn adopt(&mut self, mesh: Mesh, key: SecretKey, host: &mut dyn Host<O>) {
        let rekeyed = key.public() != self.identity.key.public();
        let wanted = lanes(&mesh, self.identity.node);
        let restarts = |lane| rekeyed && !outlives_key(&self.identity, lane);
        for (ended, _) in self.lanes.extract_if(.., |lane, _| restarts(*lane) || !wanted.contains(lane)) {
            host.end_lane(ended);
        }
        if rekeyed {
            self.tell_all(&Input::Key(Box::new(key.clone())), host);
        }
        // A lane that starts again must not repeat the randomness of its earlier start.
        self.identity.entropy = self.identity.seed("next topology");
        (self.identity.mesh, self.identity.key) = (mesh.clone(), key);
        self.tell_all(&Input::Topology(mesh), host);
        self.start_lanes(host);
    }

    pub(crate) fn hold_keys(&mut self, keys: Vec<SecretKey>, host: &mut dyn Host<O>) {
        self.identity.held_keys.clone_from(&keys);
        self.tell_all(&Input::HeldKeys(keys), host);
    }

    /// Ticks each lane that is due, once.
    pub fn tick(&mut self, now: Time, host: &mut dyn Host<O>) {
        let due = self.lanes.iter().filter(|(_, running)| running.deadline.is_some_and(|at| at <= now));
        for lane in Vec::from_iter(due.map(|(&lane, _)| lane)) {
            self.input(lane, Input::Tick, host);
        }
    }

    pub fn tell_all(&mut self, input: &Input, host: &mut dyn Host<O>) {
        for lane in Vec::from_iter(self.lanes.keys().copied()) {
            self.input(lane, input.clone(), host);
        }
    }

    pub fn input(&mut self, lane: Lane, input: Input, host: &mut dyn Host<O>) {
        let Some(Running { start, machine, out, deadline }) = self.lanes.get_mut(&lane) else { return };
        out.io.lag = self.load.lag;
        out.io.dropped_at = self.ports.dropped_at;
        out.io.load = self.load.load(host.now());
        if let Input::Link { link, .. } = input {
            out.io.gauges.remove(&link);
            out.io.gauges.extend(self.ports.gauge(link, lane).map(|gauge| (link, gauge.clone() as _)));
        }
        let mut next = Some(input);
        while let Some(input) = next {
            host.handle(machine.as_mut(), input, out);
            for (to, note) in out.notes.drain(..) {
                let bulky = to == Lane::Audit && lane != Lane::Mesh;
                let (class, bytes) =
                    if bulky { (Class::Audits, AUDIT_NOTE_BYTES) } else { (Class::Notes, NOTE_BYTES) };
                let mail = Mail::Input(to, Input::Note(note));
                let passed = host.offer(self.placement.worker(to), mail, class, bytes);
                host.count(Counter::NotesDropped, (!passed).into());
            }
            let is_sent =
                |action: &mut Action| matches!(action, Action::Frames { .. } | Action::Message { .. });
            for action in out.io.actions.extract_if(.., is_sent) {
                match action {
                    Action::Frames { link, frames, priority } => {
                        host.spend(Work::Output, 1, frames.iter().map(|frame| frame.len()).sum());
                        let is_urgent = || is_urgent(&self.identity, link);
                        match self.senders.pick(link, frames.len(), is_urgent, out.io.now) {
                            None => self.ports.send(link, lane, priority, frames, host),
                            Some(sender) => {
                                let (count, bytes) = (frames.len(), frames.iter().map(|it| it.len()).sum());
                                if !host.offer(
                                    sender,
                                    Mail::Frames(link, lane, priority, frames),
                                    Class::Frames,
                                    bytes,
                                ) {
                                    host.count(Counter::FramesShed, count as u64);
                                }
                            }
                        }
                    }
                    // Only the links know which of them linger, and the mesh lane answers on those too.
                    Action::Message { link, .. } if !self.ports.is_up(link) && lane != Lane::Mesh => {
                        host.count(Counter::MessagesDropped, 1);
                    }
                    Action::Message { link, lane: to, topic, bytes, carriage, priority } => {
                        let len = bytes.len();
                        let ticket = self
                            .ports
                            .gauge(link, lane)
                            .map_or(priority.into(), |it| it.ticket(priority, len));
                        let message = Message { link, lane: to, topic, bytes, carriage, ticket };
                        host.spend(Work::Output, 1, len);
                        let Some(message) = self.ports.trail(message, out.io.now) else { continue };
                        if self.index == 0 {
                            self.outgoing.push(message);
                        } else if !host.offer(0, Mail::Links(LinkMail::Send(message)), Class::Messages, len) {
                            host.count(Counter::MessagesDropped, 1);
                        }
                    }
                    _ => {}
                }
            }
            // They follow the frames, which a commit waits for.
            for help in out.jobs.drain(..) {
                if let Some(helper) = self.senders.least_loaded() {
                    host.offer(helper, Mail::Job(help), Class::Notes, NOTE_BYTES);
                }
            }
            next = host.act(*start, out);
        }
        *deadline = machine.deadline();
    }
}
