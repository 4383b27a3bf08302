//! When a keeper lets batches go.

use std::time::Duration;

use rankcast_topology::NodeId;
use rankcast_wire::{Outbox, Time};

use super::replica::Replica;
use crate::{
    epoch::era,
    group::{BEAT, Group, SILENCE},
    message::Bequest,
};

/// Expired batches are served for this much longer, so that a receiver that is fetching the oldest
/// does not race their removal for ever.
const LINGER: Duration = Duration::from_secs(3);

impl Replica {
    /// Forgets what has expired. It is called at each beat.
    pub fn expire(&mut self, group: &Group, out: &mut Outbox) {
        let now = out.now;
        // Expiry needs a writer, and a new writer needs a majority to write. So a keeper whose full disk is what
        // keeps a majority from forming runs the clock itself, for each beat in which nobody else has moved it.
        let rank = |replica: &Self| replica.store.bequest().map(Bequest::rank);
        if self.blocks_majority(group, now) && self.is_served(group, now) {
            self.store.tally(BEAT, out);
            if rank(self) == self.aged {
                self.oldest = self.oldest.max(self.store.age(BEAT, group.mesh.retention).unwrap_or(0));
            }
        }
        self.aged = rank(self);

        self.lingering.push_back((now + LINGER, self.oldest));
        while let Some((_, oldest)) = self.lingering.pop_front_if(|(until, _)| *until <= now) {
            self.store.expire(self.store.index().before(oldest).min(self.commit));
        }
    }

    /// Whether a majority is there to serve batches, and one of them has all that this keeper knows to be committed.
    fn is_served(&self, group: &Group, now: Time) -> bool {
        let serves = |peer: &NodeId| self.serving.get(peer).is_some_and(|&at| now.since(at) < SILENCE);
        let tip = |peer| self.peers.get(&peer).map(|peer| peer.state.tip).unwrap_or_default();
        let own = (!self.cannot_serve()).then(|| self.store.index().tip());
        let tips = Vec::from_iter(group.peers().filter(serves).map(tip).chain(own));
        let committed = self.peers.values().map(|peer| peer.state.commit).fold(self.marked.0, Ord::max);
        // An order gives up what the others held.
        let is_held = era(committed.epoch) < group.stream.era || tips.iter().any(|&tip| tip >= committed);
        tips.len() >= group.quorum() && is_held
    }

    /// Whether it cannot write, and too few of its peers count to do without it.
    fn blocks_majority(&self, group: &Group, now: Time) -> bool {
        let counting =
            self.peers.values().filter(|peer| peer.state.counts && now.since(peer.heard) < SILENCE);
        self.store.is_failing() && counting.count() < group.quorum()
    }
}
