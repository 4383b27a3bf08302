//! Hands a stream's machine the repairs that came as frames, as the messages that they are.

use std::collections::BTreeMap;

use rankcast_order::frames::{Joined, Joiner};
use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Time, Topic, is_repair};

use crate::{Input, Machine, Output};

pub struct Joining<M> {
    machine: M,
    joiners: BTreeMap<LinkId, Joiner>,
}

impl<M> Joining<M> {
    pub fn new(machine: M) -> Self {
        Self { machine, joiners: BTreeMap::new() }
    }
}

impl<M: Machine> Machine for Joining<M> {
    fn handle(&mut self, mut input: Input, out: &mut Output) {
        match &mut input {
            // The neighbour may have restarted, with new serials.
            Input::Link { link, .. } => drop(self.joiners.remove(link)),
            &mut Input::Frames { link, ref mut frames } => {
                for frame in frames.extract_if(.., |frame| is_repair(frame)) {
                    match self.joiners.entry(link).or_default().add(frame) {
                        Ok(Some(Joined { bytes, .. })) => {
                            self.machine.handle(Input::Message { link, topic: Topic::Repair, bytes }, out)
                        }
                        Ok(None) => {}
                        Err(_) => out.io.count(Counter::Malformed, 1),
                    }
                }
                if frames.is_empty() {
                    return;
                }
            }
            _ => {}
        }
        self.machine.handle(input, out);
    }

    fn deadline(&self) -> Option<Time> {
        self.machine.deadline()
    }
}
