//! Which heartbeats an `addressed_only` neighbour gets. A busy stream's ten a second would take much of a narrow line.

use std::collections::BTreeMap;

use rankcast_topology::{LinkId, NodeId};
use rankcast_wire::{Carriage, OwnCounts, Seat};

use crate::{Head, routes::Routes};

/// How a head goes to a neighbour. A link sends soft state twice, which would double what heads cost such a receiver.
pub(super) fn carriage_to(link: LinkId, usual: Carriage, routes: &Routes) -> Carriage {
    let takers = &routes.mesh.extensions.addressed_only;
    let is_taker =
        !takers.is_empty() && routes.peer(link).is_some_and(|peer| takers.contains_key(&peer.node));
    if is_taker { Carriage::Reliable } else { usual }
}

/// The seats of one topology, once they have been needed.
#[derive(Default)]
pub(super) struct Audience(Option<Seats>);

/// Those of a node's `addressed_only` neighbours, by their links.
pub(super) struct Seats(BTreeMap<LinkId, Seat>);

impl Audience {
    pub fn of(&mut self, routes: &Routes) -> &Seats {
        self.0.get_or_insert_with(|| {
            let mesh = &routes.mesh;
            let takers =
                mesh.neighbours(routes.node).iter().filter(|it| mesh.addressed_only(it.node).is_some());
            let all = std::cell::LazyCell::new(|| {
                BTreeMap::<NodeId, _>::from_iter(
                    Seat::all(mesh, routes.stream).map(|(id, _, seat)| (id, seat)),
                )
            });
            Seats(takers.filter_map(|it| Some((it.link, *all.get(&it.node)?))).collect())
        })
    }
}

impl Seats {
    fn counts<'a>(&self, link: LinkId, head: &'a Head) -> Option<(&'a OwnCounts, Seat)> {
        head.tail.counts.as_deref().zip(self.0.get(&link).copied())
    }

    /// Whether a heartbeat is of use to a neighbour, as all are but those that speak only to other receivers.
    pub fn is_told(&self, link: LinkId, head: &Head) -> bool {
        self.counts(link, head).is_none_or(|(counts, seat)| counts.is_complete() || counts.of(seat).is_some())
    }

    /// Whether it is of use, and does not say that the neighbour has lately had no batch.
    pub fn may_have_batches(&self, link: LinkId, head: &Head) -> bool {
        self.is_told(link, head)
            && self.counts(link, head).is_none_or(|(counts, seat)| counts.of(seat) != Some(0))
    }
}
