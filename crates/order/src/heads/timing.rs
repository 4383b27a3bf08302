//! How long nonces may take, by the topology's delays, which no relay can stretch.

use std::time::Duration;

use rankcast_topology::{NodeId, Role};

use super::head::MAX_NONCES;
use crate::{fetch::ASK_LIFE, routes::Routes};

/// A tie lapses this long after its nonce was drawn, so a stop of the local clock misleads for no longer.
pub(crate) const TIE_LIFE: Duration = Duration::from_secs(2);
/// Half of a tie's life. The other half is for the next nonce's round trip, with any detours.
pub(crate) const RENEWAL: Duration = Duration::from_secs(1);
/// The most that a renewal is put off to meet its phase. It comes forward by twice that at most.
pub(crate) const MAX_SHIFT: Duration = Duration::from_millis(100);

/// How long this node's ties last. No tie could be current on a way whose round trip takes all of [`TIE_LIFE`],
/// so it is longer there.
pub(crate) fn tie_life(routes: &Routes) -> Duration {
    // A quarter more, for queues.
    TIE_LIFE.max(RENEWAL + MAX_SHIFT + declared_round_trip(routes) * 5 / 4)
}

/// What a nonce takes by the topology: to the furthest source, on to most of its keepers, and back.
pub(crate) fn declared_round_trip(routes: &Routes) -> Duration {
    let sources = routes.declared().map_or(&[][..], |stream| &stream.sources);
    let ways = routes.mesh.search([routes.node], None, |node, delay: Duration, far| {
        let is_open = matches!(far.role, Role::Relay | Role::Source);
        (is_open && !sources.contains(&node)).then(|| delay + far.delay)
    });
    let through = |&source| {
        let keepers = keepers_delays(source, routes);
        Some(ways.to(source)?.cost + keepers.get(keepers.len() / 2).copied().unwrap_or_default())
    };
    2 * sources.iter().filter_map(through).max().unwrap_or_default()
}

/// The declared delays from `signer` to each of the stream's keepers that it has a link to, shortest first.
pub(super) fn keepers_delays(signer: NodeId, routes: &Routes) -> Vec<Duration> {
    let keepers = routes.declared().map_or(&[][..], |stream| &stream.keepers);
    let links = |keeper| routes.mesh.neighbours(signer).iter().filter(move |far| far.node == keeper);
    let delay = |&keeper| links(keeper).map(|far| far.delay).min();
    let mut delays = Vec::from_iter(keepers.iter().filter_map(delay));
    delays.sort_unstable();
    delays
}

/// How many of its neighbours' nonces a node has on their way at once: a head's worth, and one for each receiver in each
/// second that a nonce may take. That is less than the next node holds for it, so a flood waits where it enters, and
/// nobody further up has to choose among nonces whose askers it cannot tell apart.
#[derive(Clone, Copy)]
pub(super) struct Window {
    receivers: usize,
    /// What a nonce may take by the topology.
    declared: Duration,
}

impl Window {
    pub fn new(routes: &Routes) -> Self {
        let receivers = routes.mesh.nodes.values().filter(|node| node.role == Role::Receiver).count();
        Self { receivers, declared: tie_life(routes) - RENEWAL }
    }

    /// Its size while nonces take `round_trip`. Slow ones are also sent by a second way, and then count twice.
    pub fn size(self, round_trip: Option<Duration>) -> usize {
        let time = self.declared.max(2 * round_trip.unwrap_or_default()).min(ASK_LIFE);
        MAX_NONCES + (self.receivers as f64 * time.as_secs_f64()) as usize
    }
}
