//! A process's lanes: handing them inputs, and carrying out what they ask.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rankcast_protocol::{Input, Machine, Output, lanes};
use rankcast_topology::{Mesh, SecretKey};
use rankcast_wire::{
    Action, Counter, Counters, Entropy, Lane, MAX_MESSAGE_BYTES, Time,
    api::{Answer, Delivery, Request},
    disk,
};

use super::{Mail, Process};
use crate::{
    Happening, WALL_START,
    agenda::Local,
    processor::{COUNTED, Cost},
    world::Outside,
};

pub(super) struct Running {
    /// Tells this start of the lane from earlier ones, whose disk results may still come.
    pub start: u64,
    machine: Box<dyn Machine>,
    out: Output,
    deadline: Option<Time>,
}

impl Running {
    pub fn deadline(&self) -> Option<Time> {
        self.deadline
    }

    pub fn counters(&self) -> &Counters {
        &self.out.io.counters
    }
}

fn total(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

fn disk_time(synced: bool, outside: &mut Outside) -> Duration {
    Duration::from_micros(outside.rng.random_range(if synced { 200..2000 } else { 10..100 }))
}

/// What an input costs, and the bytes that it brings.
fn weigh(input: &Input) -> (Cost, usize) {
    match input {
        Input::Frames { frames, .. } => (Cost::INPUT, total(frames)),
        Input::Message { bytes, .. } => (Cost::INPUT, bytes.len()),
        Input::Request(Request::Publish { publish, .. }) => (Cost::PUBLISH, publish.payload.len()),
        Input::Disk(disk::Done { result: Ok(disk::Outcome::Read(bytes)), .. }) => (Cost::DISK, bytes.len()),
        _ => (Cost::INPUT, 0),
    }
}

/// The batches that a lane has checked against their source's signature, outside its emissions.
fn verified(counters: &Counters) -> u64 {
    counters[Counter::Timed] + counters[Counter::RepairsServed]
}

impl Process {
    pub(super) fn start_lanes(&mut self, outside: &mut Outside) {
        for lane in lanes(&self.identity.mesh, self.identity.node) {
            if self.lanes.contains_key(&lane) {
                continue;
            }
            self.lanes_started += 1;
            let (start, machine) = (self.lanes_started, (outside.factory)(&self.identity, lane));
            let mut out = Output::new(lane);
            out.io.entropy = Entropy::seeded(self.identity.seed(&format!("entropy of lane {start}")));
            self.lanes.insert(lane, Running { start, machine, out, deadline: None });
            self.input(lane, Input::Tick, outside);
            for link in self.net.links_up() {
                self.input(lane, Input::Link { link, up: true }, outside);
            }
        }
    }

    /// Most machines hold their key for life, so a new key starts their lanes afresh.
    pub(super) fn adopt(&mut self, mesh: Mesh, key: SecretKey, rekeyed: bool, outside: &mut Outside) {
        let wanted = lanes(&mesh, self.identity.node);
        let restarts = |lane| rekeyed && !rankcast_protocol::outlives_key(&self.identity, lane);
        for (_, ended) in self.lanes.extract_if(.., |lane, _| restarts(*lane) || !wanted.contains(lane)) {
            self.counted.merge(ended.counters());
        }
        if rekeyed {
            self.tell_lanes(&Input::Key(Box::new(key.clone())), outside);
        }
        self.identity.entropy = outside.rng.random();
        (self.identity.mesh, self.identity.key) = (mesh.clone(), key);
        self.tell_lanes(&Input::Topology(mesh), outside);
        self.start_lanes(outside);
    }

    pub(super) fn tell_lanes(&mut self, input: &Input, outside: &mut Outside) {
        for lane in self.lanes.keys().copied().collect::<Vec<_>>() {
            self.input(lane, input.clone(), outside);
        }
    }

    pub(super) fn tick(&mut self, outside: &mut Outside) {
        let now = self.now();
        let due = self.lanes.iter().filter(|(_, running)| running.deadline.is_some_and(|at| at <= now));
        for lane in due.map(|(&lane, _)| lane).collect::<Vec<_>>() {
            self.input(lane, Input::Tick, outside);
        }
    }

    pub(super) fn input(&mut self, lane: Lane, input: Input, outside: &mut Outside) {
        let (now, began) = (self.now(), self.processor.at());
        let Some(Running { start, machine, out, deadline }) = self.lanes.get_mut(&lane) else { return };
        let (cost, bytes) = weigh(&input);
        self.processor.spend(cost, 1, bytes);
        let before = COUNTED.map(|(counter, _)| out.io.counters[counter]);
        let verified_before = verified(&out.io.counters);
        (out.io.now, out.io.wall) = (now, WALL_START + began.0);
        machine.handle(input, out);
        *deadline = machine.deadline();
        for ((counter, cost), before) in COUNTED.into_iter().zip(before) {
            self.processor.spend(cost, (out.io.counters[counter] - before) as usize, 0);
        }
        // Batches that come out of one input are of one flight, and share a signature.
        self.processor.spend(Cost::VERIFY, usize::from(verified(&out.io.counters) > verified_before), 0);
        self.mail.extend(out.notes.drain(..).map(|(lane, note)| Mail::Input(lane, Input::Note(note))));
        let start = *start;
        for action in std::mem::take(&mut out.io.actions) {
            self.act((lane, start), action, began, outside);
        }
    }

    /// Clients and operators hear at the time that the lane `began` its work, which is when the ages that it gave held.
    fn act(&mut self, (from, start): (Lane, u64), action: Action, began: Time, outside: &mut Outside) {
        let node = self.identity.node;
        match action {
            Action::Frames { link, frames } => {
                let room = self.identity.mesh.links.get(&link).map_or(usize::MAX, |link| link.max_frame());
                assert!(frames.iter().all(|frame| frame.len() <= room), "a frame is too long for its link");
                self.processor.spend(Cost::OUTPUT, 1, total(&frames));
                self.send_frames(link, from, frames, outside);
            }
            Action::Message { link, lane, topic, bytes } => {
                assert!(bytes.len() <= MAX_MESSAGE_BYTES, "a {topic:?} message is too long");
                self.processor.spend(Cost::OUTPUT, 1, bytes.len());
                self.send_message(link, lane, topic, bytes);
            }
            Action::Disk(request) => {
                let (written, synced) = match &request.op {
                    disk::Op::Append { parts, .. } => (total(parts), false),
                    disk::Op::Replace { bytes, .. } => (bytes.len(), true),
                    op => (0, matches!(op, disk::Op::Sync { .. })),
                };
                self.processor.spend(Cost::DISK, 1, written);
                let done = self.use_disk(synced, outside);
                self.schedule(done, Local::Disk(from, start, request), outside);
            }
            Action::Adopt(mesh) => {
                // It waits behind none of the lanes' disk work.
                let done = self.processor.at() + disk_time(true, outside);
                self.schedule(done, Local::Saved(mesh), outside);
            }
            Action::Reply(mut reply) => {
                match &mut reply.answer {
                    Answer::Delivery(Delivery::Batch { batch, .. }) => {
                        self.processor.spend(Cost::DELIVER, 1, batch.payload().len())
                    }
                    Answer::Lease(until) => until.0 = until.0.saturating_sub(self.clock_offset),
                    _ => {}
                }
                self.schedule(began, Local::Tell(Box::new(Happening::Reply(node, reply))), outside);
            }
            Action::Event(event) => {
                self.schedule(began, Local::Tell(Box::new(Happening::Event(node, event))), outside)
            }
        }
    }

    /// When the disk will have done one more operation.
    fn use_disk(&mut self, synced: bool, outside: &mut Outside) -> Time {
        self.disk_free_at = self.disk_free_at.max(self.processor.at()) + disk_time(synced, outside);
        self.disk_free_at
    }
}
