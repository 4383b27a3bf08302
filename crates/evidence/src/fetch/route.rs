//! Paths through relays.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rankcast_topology::{LinkId, MAX_HOPS, Mesh, NodeId, Role};

/// Up to two routes that share no relay on the way and cross none of `shunned`. Where there is none, the
/// shortest route of all, since a suspect may be honest.
pub(crate) fn disjoint_routes(
    mesh: &Mesh,
    from: NodeId,
    to: NodeId,
    shunned: &BTreeSet<NodeId>,
) -> Vec<Vec<LinkId>> {
    let links = |path: Vec<(LinkId, NodeId)>| path.into_iter().map(|(link, _)| link).collect();
    let Some(first) = shortest(mesh, from, to, shunned) else {
        return shortest(mesh, from, to, &BTreeSet::new()).into_iter().map(links).collect();
    };
    let taken = first.iter().map(|&(_, node)| node).chain(shunned.iter().copied()).collect();
    let second = shortest(mesh, from, to, &taken).filter(|second| *second != first);
    [first].into_iter().chain(second).map(links).collect()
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

/// Each link with the node that it leads to.
fn shortest(
    mesh: &Mesh,
    from: NodeId,
    to: NodeId,
    shunned: &BTreeSet<NodeId>,
) -> Option<Vec<(LinkId, NodeId)>> {
    // Searching from the far end leaves each node with its next step.
    let (mut step, mut next) = (BTreeMap::new(), VecDeque::from([to]));
    while let Some(node) = next.pop_front().filter(|_| !step.contains_key(&from)) {
        for neighbour in mesh.neighbours(node) {
            let open = neighbour.role == Role::Relay && !shunned.contains(&neighbour.node);
            if (open || neighbour.node == from) && neighbour.node != to && !step.contains_key(&neighbour.node)
            {
                step.insert(neighbour.node, (neighbour.link, node));
                next.push_back(neighbour.node);
            }
        }
    }
    let path: Vec<_> = std::iter::successors(step.get(&from), |(_, node)| step.get(node)).copied().collect();
    (1..=MAX_HOPS).contains(&path.len()).then_some(path)
}
