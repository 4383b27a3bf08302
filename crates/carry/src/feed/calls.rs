//! The flights that one parent has given notice of and this node lacks, and when to call for them.
//!
//! Nothing vouches for a notice. So each link has its own list, and a false one only brings calls to that link.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::LinkId;
use rankcast_wire::{Counter, Outbox, Seq, Time};

use crate::{format::Signal, route::Patience};

/// How often a flight is called for. After that it is left to repair.
pub const ROUNDS: u8 = 2;

#[derive(Debug, Default)]
pub struct Calls {
    /// For each flight: when to call, and how often that has been done.
    pub wanted: BTreeMap<Seq, (Time, u8)>,
    pub patience: Patience,
}

impl Calls {
    /// Takes flights that the parent has had for so many milliseconds. Only a few notices' worth may wait.
    pub fn notice(&mut self, flights: Vec<(Seq, u8)>, patience: Patience, now: Time) {
        self.patience = patience;
        for (end, age) in
            flights.into_iter().take((4 * Signal::MOST_FLIGHTS).saturating_sub(self.wanted.len()))
        {
            let due = now + patience.first.saturating_sub(Duration::from_millis(age.into()));
            self.wanted.entry(end).or_insert((due, 0));
        }
    }

    pub fn has_called(&self, end: Seq) -> bool {
        matches!(self.wanted.get(&end), Some((_, 1..)))
    }

    /// Makes the calls that are due, and returns whether there were any.
    pub fn tick(&mut self, link: LinkId, out: &mut Outbox) -> bool {
        let mut call = Vec::new();
        self.wanted.retain(|&end, (due, round)| {
            if *due <= out.now {
                call.extend((*round < ROUNDS).then_some((end, *round)));
                (*due, *round) = (out.now + self.patience.again, *round + 1);
            }
            *round <= ROUNDS
        });
        out.count(Counter::DormantCalls, call.iter().filter(|(_, round)| *round == 0).count() as u64);
        for some in call.chunks(Signal::MOST_FLIGHTS) {
            out.frames(link, Signal::Call(some.to_vec()).frames());
        }
        !call.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        self.wanted.values().map(|&(due, _)| due).min()
    }
}
