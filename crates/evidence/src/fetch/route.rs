//! Paths through relays.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankcast_topology::{LinkId, MAX_HOPS, Mesh, NodeId, Role};

/// What a hop costs beside its link's delay, so that of two ways over short links the one with fewer hops wins.
const HOP: Duration = Duration::from_millis(1);
/// What an answer may take beyond its route's round trip: enough for queues, and for lost pieces to be sent again.
const SLACK: Duration = Duration::from_secs(1);
/// The most links that are remembered as unanswered for one relay. That is several of the longest routes.
const MOST_UNANSWERED: usize = 4 * MAX_HOPS;

/// Chooses an auditor's routes. It cannot tell which links are down or which relays drop requests, so it turns
/// away from the links that have brought no answer.
#[derive(Debug, Default)]
pub(crate) struct Router {
    /// For each relay that is asked: the requests that each link has carried since it last brought an answer.
    unanswered: BTreeMap<NodeId, BTreeMap<LinkId, u32>>,
}

impl Router {
    /// Up to two routes that share no relay on the way and cross none of `shunned`. It adds the best route of all,
    /// since a suspect may be honest: if there is no other, if one has a bad record, or if there is only one and no cap
    /// makes a second answer dear.
    pub fn routes(
        &mut self,
        mesh: &Mesh,
        from: NodeId,
        to: NodeId,
        shunned: &BTreeSet<NodeId>,
    ) -> Vec<Vec<LinkId>> {
        let unanswered = self.unanswered.entry(to).or_default();
        if unanswered.len() > MOST_UNANSWERED {
            unanswered.clear();
        }
        let best = |shunned: &BTreeSet<NodeId>| {
            let penalty = |link| SLACK * unanswered.get(&link).copied().unwrap_or(0);
            let ways = mesh.search([to], Some(from), |_, cost: Duration, far| {
                let is_open = far.node == from || far.role == Role::Relay && !shunned.contains(&far.node);
                is_open.then(|| cost + HOP + far.delay + penalty(far.link))
            });
            let path = Vec::from_iter(ways.back_from(from));
            (1..=MAX_HOPS).contains(&path.len()).then_some(path)
        };
        let mut paths = Vec::from_iter(best(shunned));
        let taken = paths.iter().flatten().map(|&(_, node)| node).chain(shunned.iter().copied()).collect();
        paths.extend(best(&taken).filter(|second| !paths.contains(second)));
        let mut ends = paths.iter().flatten().flat_map(|(link, _)| &mesh.links[link].ends);
        let uncapped = ends.all(|end| end.capacity.is_none());
        if paths.is_empty()
            || (paths.len() < 2 && uncapped)
            || paths.iter().flatten().any(|(link, _)| unanswered.contains_key(link))
        {
            paths.extend(best(&BTreeSet::new()).filter(|any| !paths.contains(any)));
        }
        paths.into_iter().map(|path| path.into_iter().map(|(link, _)| link).collect()).collect()
    }

    /// Notes that a request for a relay has brought no true answer.
    pub fn failed(&mut self, to: NodeId, route: &[LinkId]) {
        let unanswered = self.unanswered.entry(to).or_default();
        for &link in route {
            unanswered.entry(link).and_modify(|count| *count = count.saturating_add(1)).or_insert(1);
        }
    }

    /// Notes that one has.
    pub fn worked(&mut self, to: NodeId, route: &[LinkId]) {
        self.unanswered.entry(to).or_default().retain(|link, _| !route.contains(link));
    }
}

/// How long the answer to a request on this route may take.
pub(crate) fn patience(mesh: &Mesh, links: &[LinkId]) -> Duration {
    SLACK + 2 * links.iter().filter_map(|link| mesh.links.get(link)).map(|link| link.delay).sum::<Duration>()
}

/// The longest round trip between a relay and a receiver, if it has to go round any one of the relay's neighbours.
pub(super) fn longest_round_trip(mesh: &Mesh, relay: NodeId) -> Duration {
    let suspects = mesh.neighbours(relay).iter().filter(|far| far.role == Role::Relay).map(|far| far.node);
    let farthest = |suspect: Option<NodeId>| {
        let ways = mesh.search([relay], None, |_, (cost, _): (Duration, bool), far| {
            let is_receiver = far.role == Role::Receiver;
            let is_open = is_receiver || far.role == Role::Relay && Some(far.node) != suspect;
            is_open.then(|| (cost + HOP + far.delay, is_receiver))
        });
        ways.costs().filter_map(|(cost, to_receiver)| to_receiver.then_some(cost)).max()
    };
    2 * suspects.map(Some).chain([None]).filter_map(farthest).max().unwrap_or_default()
}

/// Whether an auditor could have chosen these links: from a receiver, through relays, and to none of them twice.
pub(super) fn is_route(mesh: &Mesh, links: &[LinkId]) -> bool {
    let role = |node| mesh.nodes.get(&node).map(|node| node.role);
    let ends =
        links.first().and_then(|first| mesh.links.get(first)).into_iter().flat_map(|first| &first.ends);
    let auditor = ends.map(|end| end.node).find(|&node| role(node) == Some(Role::Receiver));
    let mut seen = BTreeSet::new();
    let step = |node, link| {
        let far = mesh.links.get(link)?.seen_from(node)?.1.node;
        (role(far) == Some(Role::Relay) && seen.insert(far)).then_some(far)
    };
    links.len() <= MAX_HOPS && auditor.and_then(|auditor| links.iter().try_fold(auditor, step)).is_some()
}
