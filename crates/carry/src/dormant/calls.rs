//! The child's side: the flights that dormant parents have and this node lacks, and when to call for them.
//!
//! Nothing vouches for a notice. So each link has its own list, and a false one only brings calls to that link.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Seq, Time};

use super::breaker::Breaker;
use crate::{format::Signal, route::Patience};

/// The flights that one link may have waiting: those of a few notices.
const MOST_WANTED: usize = 4 * Signal::MOST_FLIGHTS;
/// The flights that are remembered one by one. Any older one counts as had.
const MOST_HAD: usize = 1024;
/// How often a flight is called for. After that it is left to repair.
pub const ROUNDS: u8 = 2;

#[derive(Debug, Default)]
pub struct Calls {
    /// No flight that ends at or before this number is needed.
    floor: Seq,
    had: BTreeSet<Seq>,
    parents: BTreeMap<LinkId, Parent>,
    pub breaker: Breaker,
}

#[derive(Debug, Default)]
struct Parent {
    /// For each flight: when to call, and how often that has been done.
    wanted: BTreeMap<Seq, (Time, u8)>,
    again: Duration,
}

impl Calls {
    pub fn notice(&mut self, link: LinkId, mut flights: Vec<(Seq, u8)>, patience: Patience, now: Time) {
        flights.retain(|&(end, _)| !self.has(end));
        let parent = self.parents.entry(link).or_default();
        parent.again = patience.again;
        for (end, age) in flights {
            if parent.wanted.len() < MOST_WANTED {
                let due = now + patience.first.saturating_sub(Duration::from_millis(age.into()));
                parent.wanted.entry(end).or_insert((due, 0));
            }
        }
    }

    /// A dormant feed has begun to bring the flight that ends there. It is dismissed if this node could do without that.
    pub fn fed(&self, link: LinkId, end: Seq, out: &mut Outbox) {
        if self.has(end) || out.now < self.breaker.open_until() {
            out.frames(link, Signal::DISMISSAL.frames());
        }
    }

    /// Notes that this node has all that it needs of the flight that ends there.
    pub fn have(&mut self, end: Seq) {
        self.parents.values_mut().for_each(|parent| _ = parent.wanted.remove(&end));
        if end > self.floor && self.had.insert(end) && self.had.len() > MOST_HAD {
            self.floor = self.had.pop_first().unwrap_or(self.floor);
        }
    }

    pub fn has(&self, end: Seq) -> bool {
        end <= self.floor || self.had.contains(&end)
    }

    /// Notes that no batch below `next` is needed.
    pub fn advance(&mut self, next: Seq) {
        if next > self.floor {
            self.floor = next;
            while self.had.first().is_some_and(|&end| end <= next) {
                self.had.pop_first();
            }
            self.parents.values_mut().for_each(|parent| parent.wanted.retain(|&end, _| end > next));
        }
    }

    /// Makes the calls that are due.
    pub fn tick(&mut self, out: &mut Outbox) {
        if out.now < self.breaker.open_until() {
            return;
        }
        for (&link, parent) in &mut self.parents {
            let mut call = Vec::new();
            parent.wanted.retain(|&end, (due, round)| {
                if *due <= out.now {
                    call.extend((*round < ROUNDS).then_some((end, *round)));
                    (*due, *round) = (out.now + parent.again, *round + 1);
                }
                *round <= ROUNDS
            });
            let first = call.iter().filter(|(_, round)| *round == 0);
            out.count(Counter::DormantCalls, first.count() as u64);
            for some in call.chunks(Signal::MOST_FLIGHTS) {
                out.frames(link, Signal::Call(some.to_vec()).frames());
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let wanted = self.parents.values().flat_map(|parent| parent.wanted.values());
        wanted.map(|&(due, _)| due).min().map(|due| due.max(self.breaker.open_until()))
    }
}
