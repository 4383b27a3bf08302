//! What is due, and when.

use std::collections::BTreeMap;

use rankcast_driver::Datagrams;
use rankcast_topology::{Mesh, NodeId};
use rankcast_wire::{Lane, Time, disk};

use crate::{Happening, process::Leaving};

/// Something to do later.
pub enum Due {
    /// Datagrams reach a machine, whatever runs on it.
    Arrival(NodeId, Datagrams),
    /// For one run of a node's process. It lapses if that has ended.
    Local { node: NodeId, run: u32, what: Local },
}

pub enum Local {
    /// A timer that the process set.
    Wake,
    /// The disk gets to a request of the lane's start of this number.
    Disk(Lane, u64, disk::Request),
    /// A worker hands datagrams to the network card.
    Leaving(Leaving),
    /// The card has taken datagrams in.
    TakenIn(Datagrams),
    /// A newer topology is on disk.
    Saved(Mesh),
    /// The processor gets to the moment at which the node told the outside something.
    Tell(Box<Happening>),
}

/// Things due at the same time happen in the order that they were added.
#[derive(Default)]
pub struct Agenda {
    pub now: Time,
    due: BTreeMap<(Time, u64), Due>,
    added: u64,
}

impl Agenda {
    pub fn add(&mut self, at: Time, due: Due) {
        self.added += 1;
        self.due.insert((at.max(self.now), self.added), due);
    }

    /// Moves the clock to the next thing due, or to `limit`.
    pub fn next(&mut self, limit: Time) -> Option<Due> {
        let first = self.due.first_entry().filter(|first| first.key().0 <= limit);
        self.now = first.as_ref().map_or(limit, |first| first.key().0).max(self.now);
        first.map(|first| first.remove())
    }
}
