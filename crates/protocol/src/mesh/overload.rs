//! Whether this node is short of processor time, going by how long datagrams wait for it.

use std::{collections::BTreeSet, mem::replace, time::Duration};

use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Counter, Counters, Identity, Outbox, Time, Topic};

use super::{charges::AFTERMATH, message::Message};

/// Signs must last so long. That is more than a hiccup, and less than a neighbour takes to charge this node.
const ONSET: Duration = Duration::from_millis(400);
/// Signs further apart are of different hiccups.
const LULL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Coping,
    Strained {
        since: Time,
    },
    Overloaded,
}

#[derive(Default)]
pub struct Overload {
    state: State,
    signs: u64,
    last_sign: Time,
    /// The links whose receivers have been told that this node is overloaded.
    told: BTreeSet<LinkId>,
    /// On a receiver: the links whose senders say that they are.
    pub uplinks: BTreeSet<LinkId>,
}

impl Overload {
    /// Takes the node's totals.
    pub fn count(&mut self, counters: &Counters, now: Time) {
        let signs = counters[Counter::KeptWaiting] + counters[Counter::Overflowed];
        let is_sign = replace(&mut self.signs, signs) < signs;
        if is_sign {
            self.last_sign = now;
        }
        self.state = match self.state {
            State::Coping if is_sign => State::Strained { since: now },
            State::Strained { since } if self.last_sign.since(since) >= ONSET => State::Overloaded,
            State::Strained { .. } if now.since(self.last_sign) >= LULL => State::Coping,
            State::Overloaded if now.since(self.last_sign) >= AFTERMATH => State::Coping,
            state => state,
        };
    }

    /// This node's own report may have no way to a monitor, so its receivers repeat it beside their charges.
    pub fn tell_receivers(&mut self, me: &Identity, out: &mut Outbox) {
        let stands = self.stands();
        for far in me.mesh.neighbours(me.node).iter().filter(|far| far.role == Role::Receiver) {
            if if stands { self.told.insert(far.link) } else { self.told.remove(&far.link) } {
                out.send(far.link, Topic::Gossip, &Message::Overloaded(stands));
            }
        }
    }

    /// What was said in one session does not hold in the next.
    pub fn link_changed(&mut self, link: LinkId) {
        self.told.remove(&link);
        self.uplinks.remove(&link);
    }

    /// Whether it is overloaded, or was so lately that charges may still stand.
    pub fn stands(&self) -> bool {
        matches!(self.state, State::Overloaded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many of 100 quarters of a second it stands, if datagrams were kept waiting in these.
    fn stands_for(quarters: &[u64]) -> usize {
        let (mut overload, mut counters) = (Overload::default(), Counters::default());
        let stands = |quarter: &u64| {
            counters.add(Counter::KeptWaiting, quarters.contains(quarter).into());
            overload.count(&counters, Time(quarter * 250_000));
            overload.stands()
        };
        (0..100).filter(stands).count()
    }

    #[test]
    fn hiccups_are_no_overload_and_an_overload_outlasts_its_charges() {
        assert_eq!((stands_for(&[1, 2, 20, 40]), stands_for(&[1, 2, 3])), (0, 60));
    }
}
