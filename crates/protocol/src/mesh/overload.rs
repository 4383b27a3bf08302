//! What explains a charge of withholding: a shortage at either end of the link.

use std::{collections::BTreeSet, mem::replace};

use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Counter, Counters, Identity, Outbox, Time, Topic};

use super::{charges::AFTERMATH, message::Message};

#[derive(Default)]
pub struct Overload {
    /// How many frames the node's detector had counted, and until when the last of them explain a charge.
    signs: u64,
    until: Time,
    /// The links whose receivers have been told that this node is overloaded.
    told: BTreeSet<LinkId>,
    /// On a receiver: the links whose senders say that they are.
    pub uplinks: BTreeSet<LinkId>,
}

impl Overload {
    /// Takes the node's totals.
    pub fn count(&mut self, counters: &Counters, now: Time) {
        if replace(&mut self.signs, counters[Counter::KeptWaiting]) < self.signs {
            self.until = now + AFTERMATH;
        }
    }

    /// This node's own report may have no way to a monitor, so its receivers repeat it beside their charges.
    pub fn tell_receivers(&mut self, me: &Identity, out: &mut Outbox) {
        let stands = self.stands(out.now);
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
    pub fn stands(&self, now: Time) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_overload_outlasts_its_charges_and_then_ends() {
        let (mut overload, mut counters) = (Overload::default(), Counters::default());
        let stands = |quarter: &u64| {
            counters.add(Counter::KeptWaiting, (*quarter == 3).into());
            overload.count(&counters, Time(quarter * 250_000));
            overload.stands(Time(quarter * 250_000))
        };
        assert_eq!((0..100).filter(stands).count(), 60);
    }
}
