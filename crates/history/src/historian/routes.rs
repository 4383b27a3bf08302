//! The route to each node. One that fails makes its links and relays dearer, so the next goes round them, and in the end
//! round whichever is dead or drops what it should pass on.

use std::{collections::BTreeMap, time::Duration};

use rankcast_topology::{LinkId, Mesh, NodeId};

/// A failure counts as more hops than any route has.
const FAILURE: u64 = 256;
/// The part of a capped link that answers may take: half of the least that plans leave free.
const OF_CAPACITY: f64 = 0.05;

#[derive(Clone, Default)]
pub(super) struct Route {
    pub links: Vec<LinkId>,
    relays: Vec<NodeId>,
}

impl Route {
    pub fn round_trip(&self, mesh: &Mesh) -> Duration {
        2 * self.links.iter().filter_map(|link| mesh.links.get(link)).map(|link| link.delay).sum::<Duration>()
    }

    /// The time that so many bytes must be spread over.
    pub fn time_for(&self, bytes: usize, mesh: &Mesh) -> Duration {
        let ends = self.links.iter().filter_map(|link| mesh.links.get(link)).flat_map(|link| &link.ends);
        let narrowest = ends.filter_map(|end| end.capacity).min();
        Duration::from_secs_f64(
            narrowest.map_or(0.0, |bits| 8.0 * bytes as f64 / (OF_CAPACITY * bits as f64)),
        )
    }
}

/// Each node has its own, so that one which is dead spoils no other's route.
#[derive(Default)]
struct Failures {
    links: BTreeMap<LinkId, u64>,
    relays: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
pub(super) struct Routes {
    chosen: BTreeMap<NodeId, Route>,
    failures: BTreeMap<NodeId, Failures>,
}

impl Routes {
    /// It is empty if no relays lead there.
    pub fn to(&mut self, node: NodeId, mesh: &Mesh, me: NodeId) -> &Route {
        self.chosen.entry(node).or_insert_with(|| {
            cheapest(mesh, [me, node], self.failures.get(&node).unwrap_or(&Failures::default()))
        })
    }

    pub fn worked(&mut self, node: NodeId) {
        self.failures.remove(&node);
    }

    pub fn failed(&mut self, node: NodeId, route: &Route) {
        // Another stream's question may have failed first.
        if self.chosen.get(&node).is_some_and(|chosen| chosen.links == route.links) {
            self.chosen.remove(&node);
            let failures = self.failures.entry(node).or_default();
            route.links.iter().for_each(|&link| *failures.links.entry(link).or_default() += FAILURE);
            route.relays.iter().for_each(|&relay| *failures.relays.entry(relay).or_default() += FAILURE);
        }
    }
}

fn cheapest(mesh: &Mesh, [me, node]: [NodeId; 2], failures: &Failures) -> Route {
    // From the far end, so that each step leads on toward it.
    let ways = mesh.search([node], Some(me), |_, cost: u64, far| {
        Some(
            cost + 1
                + [failures.links.get(&far.link), failures.relays.get(&far.node)]
                    .into_iter()
                    .flatten()
                    .sum::<u64>(),
        )
    });
    let (links, relays) = ways.back_from(me).unzip();
    Route { links, relays }
}
