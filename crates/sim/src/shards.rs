//! A large world's machines, divided so that they run on several cores.
//!
//! This is conservative parallel simulation in windows. Nothing that one shard sends can reach another within the least
//! delay of any wire, so for that long each runs alone. The outcome depends on the number of shards, and not of cores.

use std::{collections::VecDeque, time::Duration};

use rankcast_topology::NodeId;
use rankcast_wire::Time;
use rayon::prelude::*;

use crate::{Happening, agenda::Due, world::Shard};

/// Shorter windows would hold too little to share out. A datagram on a quicker wire may be this late.
const LEAST_WINDOW: Duration = Duration::from_micros(100);

pub(crate) struct Shards {
    all: Vec<Shard>,
    /// The least delay that any wire has had.
    lookahead: Duration,
    /// What happened in the last window, and has yet to be told.
    untold: VecDeque<(Time, Happening)>,
    /// The time that the outside has been shown. Several shards are up to a window ahead of it.
    pub now: Time,
}

impl Shards {
    pub fn new(all: Vec<Shard>) -> Self {
        Self { all, lookahead: Duration::MAX, untold: VecDeque::new(), now: Time(0) }
    }

    pub fn of(&self, node: NodeId) -> &Shard {
        &self.all[node.0 as usize % self.all.len()]
    }

    pub fn of_mut(&mut self, node: NodeId) -> &mut Shard {
        let place = node.0 as usize % self.all.len();
        &mut self.all[place]
    }

    pub fn note_delay(&mut self, delay: Duration) {
        self.lookahead = self.lookahead.min(delay);
    }

    pub fn run_until(&mut self, limit: Time) -> Option<Happening> {
        let next = if let [only] = &mut self.all[..] {
            only.run_until(limit)
        } else {
            while self.untold.is_empty() && self.reached() < limit {
                self.run_window(limit.min(self.reached() + self.lookahead.max(LEAST_WINDOW)));
            }
            self.untold.pop_front_if(|(at, _)| *at <= limit)
        };
        let (at, happening) = next.unzip();
        self.now = self.now.max(at.unwrap_or(limit));
        happening
    }

    fn reached(&self) -> Time {
        self.all[0].outside.agenda.now
    }

    fn run_window(&mut self, end: Time) {
        for from in 0..self.all.len() {
            for (at, to, datagrams) in
                self.all[from].outside.leaving.as_mut().map(std::mem::take).unwrap_or_default()
            {
                self.of_mut(to).outside.agenda.add(at, Due::Arrival(to, datagrams));
            }
        }
        let run = |shard: &mut Shard| Vec::from_iter(std::iter::from_fn(|| shard.run_until(end)));
        let mut happened: Vec<_> = self.all.par_iter_mut().flat_map_iter(run).collect();
        happened.sort_by_key(|&(at, _)| at);
        self.untold = happened.into();
    }
}
