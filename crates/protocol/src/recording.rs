//! Puts a monitor's historian beside its mesh lane.

use rankcast_history::Historian;
use rankcast_wire::{Action, Identity, Time, Topic, earliest};

use crate::{Input, Machine, Note, Output, mesh::MeshLane};

pub struct Recording {
    lane: MeshLane,
    historian: Historian,
}

impl Recording {
    pub fn new(me: &Identity) -> Self {
        Self { lane: MeshLane::new(me), historian: Historian::new(me) }
    }
}

impl Machine for Recording {
    fn handle(&mut self, input: Input, out: &mut Output) {
        match input {
            Input::Message { link, topic: Topic::History, bytes } => {
                self.historian.message(link, &bytes, &mut out.io)
            }
            Input::Disk(done) if Historian::owns(&done) => {
                let before = out.io.actions.len();
                self.historian.disk(done, &mut out.io);
                if let Some(Action::Event(alarm)) = out.io.actions.get(before) {
                    self.lane.handle(Input::Note(Note::Told(alarm.clone())), out);
                }
            }
            other => {
                if let Input::Topology(mesh) = &other {
                    self.historian.set_mesh(mesh, out.io.now);
                }
                self.lane.handle(other, out);
            }
        }
        self.historian.pump(&mut out.io);
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.lane.deadline(), self.historian.deadline()])
    }
}
