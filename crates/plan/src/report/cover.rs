//! How well the mesh covers each receiver.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::{LinkId, NodeId, PlanKind, StreamId, Topology};

use crate::{
    Conditions,
    division::Division,
    graph::{Vertex, WayId},
    layout::{Ask, Ground, Search},
    rota::Rota,
};

/// What the mesh can do for one receiver and stream, at the declared rates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cover {
    /// It gets less than rank n.
    Unserved {
        /// The links that are too narrow.
        cut: Vec<LinkId>,
    },
    /// It is served, but after any one of these failures no plan could give it even rank k.
    Hanging {
        /// The relays that it hangs on.
        relays: Vec<NodeId>,
        /// The links that it hangs on.
        links: Vec<LinkId>,
    },
    /// Any one relay or link may fail.
    NMinusOne,
}

/// The cover of each receiver, for each stream that it takes, from that stream's first source. It does
/// not depend on the kind of plan, which decides only whether a second path is in use before it is needed.
pub fn coverage(topology: &Topology) -> BTreeMap<(StreamId, NodeId), Cover> {
    let (division, mut all) = (Division::new(topology, 1.0), BTreeMap::new());
    for (&id, stream) in &topology.streams {
        let Some(ground) = division.ground(topology, id, stream.sources[0], &Conditions::default()) else {
            continue;
        };
        let rota = Rota::new(&division, &ground, PlanKind::Lean);
        all.extend(covers(&ground, &rota).into_iter().map(|(receiver, cover)| ((id, receiver), cover)));
    }
    all
}

pub(super) fn covers(ground: &Ground, rota: &Rota) -> BTreeMap<NodeId, Cover> {
    let mut search = Search::new(ground, |_| 0);
    let cover = |&receiver: &Vertex| {
        let cover = match rota.unserved.get(&receiver) {
            Some(cut) => Cover::Unserved { cut: ground.graph.links(cut.iter().copied()) },
            None => weak_points(ground, &mut search, receiver),
        };
        (ground.graph.nodes[receiver], cover)
    };
    ground.receivers.iter().map(cover).collect()
}

fn weak_points(ground: &Ground, search: &mut Search, receiver: Vertex) -> Cover {
    let (graph, k, no_limits) = (ground.graph, ground.k, BTreeMap::new());
    if search.find(receiver, Ask::spread(k, 2), &no_limits).value == 2 * k {
        return Cover::NMinusOne;
    }
    // Whatever it hangs on lies on every flow, so on this one.
    let used: Vec<_> =
        search.find(receiver, Ask::plain(k), &no_limits).ways.iter().map(|&(way, _)| way).collect();
    let mut vital = |failed: Vec<WayId>| {
        search.find(receiver, Ask::plain(k), &failed.into_iter().map(|way| (way, 0)).collect()).value < k
    };

    let both_ways = |way: WayId| {
        let back = graph.inbound[graph.ways[way].tail]
            .iter()
            .filter(|&&back| graph.ways[back].link == graph.ways[way].link);
        back.copied().chain([way]).collect()
    };
    let links = graph.links(used.iter().copied().filter(|&way| vital(both_ways(way))));
    let relays: BTreeSet<_> =
        used.iter().map(|&way| graph.ways[way].head).filter(|&head| head != receiver).collect();
    let relays = relays.into_iter().filter(|&relay| vital(graph.inbound[relay].clone()));
    let relays: Vec<_> = relays.map(|relay| graph.nodes[relay]).collect();
    if relays.is_empty() && links.is_empty() { Cover::NMinusOne } else { Cover::Hanging { relays, links } }
}
