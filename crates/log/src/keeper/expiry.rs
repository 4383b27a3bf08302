//! When a keeper lets batches go.

use std::time::Duration;

use rankcast_wire::Time;

use super::replica::Replica;
use crate::{
    group::{BEAT, Group, SILENCE},
    message::Bequest,
};

/// Expired batches are served for this much longer, so that a receiver that is fetching the oldest
/// does not race their removal for ever.
const LINGER: Duration = Duration::from_secs(3);

impl Replica {
    /// Forgets what has expired. It is called at each beat.
    pub fn expire(&mut self, group: &Group, now: Time) {
        // Expiry needs a writer, and a new writer needs a majority to write. So a keeper whose full disk is what
        // keeps a majority from forming runs the clock itself, for each beat in which nobody else has moved it.
        let rank = |replica: &Self| replica.store.bequest().map(Bequest::rank);
        if self.blocks_majority(group, now) && rank(self) == self.aged {
            self.oldest = self.oldest.max(self.store.age(BEAT, group.mesh.retention).unwrap_or(0));
        }
        self.aged = rank(self);

        self.lingering.push_back((now + LINGER, self.oldest));
        while let Some((_, oldest)) = self.lingering.pop_front_if(|(until, _)| *until <= now) {
            self.store.expire(self.store.index().before(oldest).min(self.commit));
        }
    }

    /// Whether it cannot write, and too few of its peers count to do without it.
    fn blocks_majority(&self, group: &Group, now: Time) -> bool {
        let counting =
            self.peers.values().filter(|peer| peer.state.counts && now.since(peer.heard) < SILENCE);
        self.store.is_failing() && counting.count() < group.quorum()
    }
}
