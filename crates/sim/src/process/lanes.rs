//! What a lane's work costs, and its disk and clients.

use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rankcast_protocol::{Input, Output};
use rankcast_wire::{
    Action, Counter, Counters, Lane, MAX_MESSAGE_BYTES, Time,
    api::{Answer, Delivery, Request},
    disk,
};

use super::Machine;
use crate::{
    Happening, WALL_START,
    agenda::Local,
    processor::{COUNTED, Cost},
    world::Outside,
};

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
        Input::Message { bytes, .. } => (Cost::MESSAGE, bytes.len()),
        Input::Request(Request::Publish { publish, .. }) => (Cost::PUBLISH, publish.payload.len()),
        Input::Disk(disk::Done { result: Ok(disk::Outcome::Read(bytes)), .. }) => (Cost::DISK, bytes.len()),
        _ => (Cost::INPUT, 0),
    }
}

/// The batches that a lane has checked against their source's signature, outside its emissions.
fn verified(counters: &Counters) -> u64 {
    counters[Counter::Timed] + counters[Counter::RepairsServed]
}

impl Machine {
    /// Has a lane take an input, for as long as that takes.
    pub(super) fn handle(
        &mut self,
        lane: &mut dyn rankcast_protocol::Machine,
        input: Input,
        out: &mut Output,
    ) {
        (out.io.now, out.io.wall) = (self.now(), WALL_START + self.processor.at().0);
        let (cost, bytes) = weigh(&input);
        self.processor.spend(cost, 1, bytes);
        lane.handle(input, out);
        let (before, after) = (&mut **self.lane_counters.entry(out.io.lane).or_default(), &out.io.counters);
        for (counter, cost) in COUNTED {
            self.processor.spend(cost, (after[counter] - before[counter]) as usize, 0);
        }
        // Batches that come out of one input are of one flight, and share a signature.
        self.processor.spend(Cost::VERIFY, usize::from(verified(after) > verified(before)), 0);
        before.clone_from(after);
        out.io.actions.iter().for_each(|action| self.check_size(action));
    }

    fn check_size(&self, action: &Action) {
        match action {
            Action::Frames { link, frames, .. } => {
                let room = self.mesh.links.get(link).map_or(usize::MAX, |link| link.max_frame());
                assert!(frames.iter().all(|frame| frame.len() <= room), "a frame is too long for its link");
            }
            Action::Message { topic, bytes, .. } => {
                assert!(bytes.len() <= MAX_MESSAGE_BYTES, "a {topic:?} message is too long");
            }
            _ => {}
        }
    }

    /// Clients and operators hear at the time that the lane `began` its work, which is when the ages that it gave held.
    pub(super) fn act(
        &mut self,
        (from, start): (Lane, u64),
        action: Action,
        began: Time,
        outside: &mut Outside,
    ) {
        let node = self.node;
        match action {
            Action::Frames { .. } | Action::Message { .. } => unreachable!("the driver has sent them"),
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
