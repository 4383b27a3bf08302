//! Which receivers get signed copies over their last hop, in place of coded packets. See journal/signed-copies.md.

use rankcast_topology::{Role, Topology};

use super::{Footing, Ground};
use crate::{
    Loss,
    graph::{Vertex, WayId},
    tariff::Carriage,
};

impl Ground<'_> {
    /// Marks two uplinks of each receiver that has no line for the whole coded feed, if each of the two has room for
    /// every copy. That goes by shares and not by what plans avoid, so a relay's lie or death moves no link to another encoding.
    pub(super) fn choose_copies(&mut self, topology: &Topology) {
        let (graph, tariff) = (self.graph, self.tariff);
        if !tariff.may_be_copied() {
            return;
        }
        let mut is_reached = vec![false; graph.nodes.len()];
        graph.outward(self.source, |_| true).into_iter().for_each(|(vertex, _)| is_reached[vertex] = true);
        for &receiver in &self.receivers {
            let is_usable =
                |&way: &WayId| is_reached[graph.ways[way].tail] && !topology.is_metered(graph.ways[way].link);
            let uplinks = Vec::from_iter(graph.inbound[receiver].iter().copied().filter(is_usable));
            let is_wide =
                |it: &Footing| it.share.is_infinite() || tariff.bytes(tariff.n, &it.carriage) <= it.share;
            if uplinks.iter().any(|&way| is_wide(&self.footings[way])) {
                continue;
            }
            let offer = |way: WayId| {
                let (ends, Footing { carriage, share, avoidance, loss, .. }) =
                    (&graph.ways[way], self.footings[way]);
                let most = share.min(tariff.bytes(tariff.n / 2, &carriage));
                let declared = Loss::declared(topology, ends.link);
                let mut carriages = [loss, declared, Loss { burst: 1, ..declared }]
                    .into_iter()
                    .map(|it| carriage.of_copies(it));
                let copies = carriages.find(|it| tariff.bytes(tariff.n, it) <= most)?;
                (graph.roles[ends.tail] == Role::Relay).then_some(((avoidance, ends.delay, way), copies))
            };
            let mut offers = Vec::<(_, Carriage)>::from_iter(uplinks.into_iter().filter_map(offer));
            offers.sort_by_key(|&(order, _)| order);
            let tail = |&((.., way), _): &((_, _, WayId), _)| graph.ways[way].tail;
            let second = offers.iter().find(|it| tail(it) != tail(&offers[0]));
            for &((.., way), carriage) in second.into_iter().flat_map(|second| [&offers[0], second]) {
                (self.footings[way].carriage, self.footings[way].underprotected) = (carriage, false);
            }
        }
    }

    /// The ways that are to bring a receiver copies.
    pub(super) fn copied_to(&self, receiver: Vertex) -> impl Iterator<Item = WayId> {
        self.graph.inbound[receiver].iter().copied().filter(|&way| self.footings[way].carriage.copies)
    }

    /// Has these receivers take coded packets after all, as their relays get too few to decode.
    pub(super) fn give_up_copies(&mut self, receivers: &[Vertex]) {
        for &way in receivers.iter().flat_map(|&receiver| &self.graph.inbound[receiver]) {
            self.footings[way].carriage.copies = false;
        }
        self.measure();
    }
}
