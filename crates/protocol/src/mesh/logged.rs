//! Which of each node's events a monitor has logged. It is kept on disk, since nodes repeat their alarms for ten minutes,
//! and a monitor's next run would log them as new.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{Mesh, NodeId};
use rankcast_wire::{Outbox, Time, decode, encode};

use super::{progress::Progress, store};

pub const FILE: &str = "logged";
/// The least time between two saves, as all nodes may have news at once.
const SPACING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Logged {
    /// Each node's run, and the number of its last event.
    last: BTreeMap<NodeId, (u64, u64)>,
    is_unsaved: bool,
    next_save: Time,
}

impl Logged {
    pub fn load(&mut self, bytes: &[u8]) -> Option<()> {
        let since = std::mem::replace(&mut self.last, decode(bytes)?);
        self.last.extend(since);
        Some(())
    }

    /// Takes a node's events for logged, and returns the number up to which they were before.
    pub fn take(&mut self, Progress { node, number: (run, _), events, .. }: &Progress) -> u64 {
        let before = self.last.get(node).filter(|(of, _)| of == run).map_or(0, |&(_, number)| number);
        if let Some(&(newest, _)) = events.last().filter(|&&(newest, _)| newest > before) {
            self.last.insert(*node, (*run, newest));
            self.is_unsaved = true;
        }
        before
    }

    pub fn save(&mut self, mesh: &Mesh, out: &mut Outbox) {
        if self.deadline().is_some_and(|due| due <= out.now) {
            self.last.retain(|node, _| mesh.nodes.contains_key(node));
            store::save(FILE.into(), encode(&self.last), out);
            (self.is_unsaved, self.next_save) = (false, out.now + SPACING);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.is_unsaved.then_some(self.next_save)
    }
}
