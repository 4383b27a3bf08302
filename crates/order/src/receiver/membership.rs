//! Whether a batch is for this receiver. A large set of addressees is judged once, and fetched if need be.

use std::{collections::VecDeque, time::Duration};

use rankcast_topology::{Badge, NodeId, Topology};
use rankcast_wire::{AddressProof, Addressees, Batch, SetHash, Time};

use crate::heads::HEARTBEAT;

/// More sets than a stream has groups. One that is forgotten is only worked out again.
const MOST_SETS: usize = 256;
/// The pause between requests doubles up to this, as an answer may take seconds on a narrow line.
const LONGEST_PAUSE: Duration = HEARTBEAT.saturating_mul(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Mine,
    Others,
    /// Its addressees are being fetched.
    Pending,
    /// Nothing shows whom it is for.
    Ambiguous,
}

enum Set {
    Known { has_me: bool },
    Wanted { ask_at: Time, pause: Duration, waited: Duration },
}

#[derive(Default)]
pub(super) struct Membership {
    /// The latest first.
    sets: VecDeque<(SetHash, Set)>,
    /// Requests for the uplinks.
    pub requests: Vec<AddressProof>,
}

impl Membership {
    /// Whether the receiver is among some addressees, if that can be told now.
    pub fn is_among(&mut self, to: &Addressees, me: NodeId, topology: &Topology) -> Option<bool> {
        let Some(hash) = to.set_hash() else { return to.include(me, topology) };
        if self.set(hash).is_none() {
            let wanted = Set::Wanted { ask_at: Time(0), pause: Duration::ZERO, waited: Duration::ZERO };
            self.sets.truncate(MOST_SETS - 1);
            self.sets
                .push_front((hash, to.include(me, topology).map_or(wanted, |has_me| Set::Known { has_me })));
        }
        if let Set::Known { has_me } = self.set(hash)? { Some(*has_me) } else { None }
    }

    /// Judges the batch that a subscription has come to. It waits for a set as for a missing batch while the source is
    /// not `heard`. Otherwise it waits for half the retention time, so that no later batch expires meanwhile.
    pub fn judge(
        &mut self,
        batch: &Batch,
        me: NodeId,
        topology: &Topology,
        heard: bool,
        now: Time,
    ) -> Verdict {
        let to = &batch.info().to;
        if let Some(has_me) = self.is_among(to, me, topology) {
            return if has_me { Verdict::Mine } else { Verdict::Others };
        }
        let Some(Set::Wanted { ask_at, pause, waited }) = to.set_hash().and_then(|hash| self.set(hash))
        else {
            return Verdict::Ambiguous;
        };
        let asks = now >= *ask_at;
        if asks {
            *waited = if heard { *waited + *pause } else { Duration::ZERO };
            *pause = (2 * *pause).clamp(HEARTBEAT, LONGEST_PAUSE);
            *ask_at = now + *pause;
        }
        let verdict = if *waited < topology.retention / 2 { Verdict::Pending } else { Verdict::Ambiguous };
        self.requests.extend(asks.then(|| batch.address_proof()));
        verdict
    }

    /// Takes a set that a neighbour has sent. Its hash vouches for it.
    pub fn learn(&mut self, badges: &[Badge], me: NodeId, topology: &Topology) {
        if let Some(set) = self.set(SetHash::of(badges)) {
            *set = Set::Known { has_me: topology.badge(me).is_some_and(|own| badges.contains(&own)) };
        }
    }

    /// A new topology may give the sets that were wanted.
    pub fn set_mesh(&mut self, me: NodeId, before: &Topology, topology: &Topology) {
        let is_same = before.badge(me) == topology.badge(me);
        self.sets.retain(|(_, set)| is_same && matches!(set, Set::Known { .. }));
    }

    fn set(&mut self, hash: SetHash) -> Option<&mut Set> {
        self.sets.iter_mut().find(|(known, _)| *known == hash).map(|(_, set)| set)
    }
}
