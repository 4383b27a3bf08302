//! The way to each monitor. Flooding every node's progress would cost the square of the mesh's size.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::{LinkId, Mesh, NodeId, Role, Ways};

/// How many hops a path through a named relay counts as.
const NAMED_HOPS: u32 = 100;

/// The links on a path that are reported down, and its hops. A link between relays may only be held down after
/// it has flapped, so it is a last resort, and better than no path.
type Distance = (u32, u32);

/// For each monitor, this node's links that lead nearer to it, each with the links beyond it that are reported down.
#[derive(Default)]
pub struct Routes {
    toward: BTreeMap<NodeId, Vec<(LinkId, u32)>>,
    /// On a relay: for each monitor, more ways, which avoid relays of the shortest.
    detours: BTreeMap<NodeId, Vec<Vec<LinkId>>>,
}

impl Routes {
    pub fn new(mesh: &Mesh, me: NodeId, down: &BTreeSet<LinkId>, named: &BTreeSet<NodeId>) -> Self {
        let relay = mesh.nodes.get(&me).is_some_and(|node| node.role == Role::Relay);
        let links = |monitor| {
            let distances = distances(mesh, monitor, down, named);
            // Only relays forward, so any other node may use any of its uplinks without making a loop.
            let own = distances.to(me).filter(|_| relay).map(|own| own.cost.0);
            let nearer = mesh.neighbours(me).iter().filter_map(|far| {
                let (distance, _) =
                    distances.to(far.node).filter(|way| own.is_none_or(|own| way.cost.0 < own))?.cost;
                Some((far.link, distance.0))
            });
            nearer.collect()
        };
        let monitors = mesh.nodes.iter().filter(|&(&id, node)| node.role == Role::Monitor && id != me);
        let toward: BTreeMap<_, _> = monitors.map(|(&id, _)| (id, links(id))).collect();
        let detours = |&monitor| (monitor, detours(mesh, [me, monitor], down, named));
        Self { detours: toward.keys().filter(|_| relay).map(detours).collect(), toward }
    }

    /// Two detours take turns. With more, a node that only one reaches would be unheard between its turns. So if that
    /// has failed, each is tried alone, and the one that works stays.
    pub fn detour(&self, monitor: NodeId, turn: u64, failures: u64) -> Option<&[LinkId]> {
        let detours = self.detours.get(&monitor)?;
        let at = failures.checked_sub(1).unwrap_or(turn % 2).checked_rem(detours.len() as u64)?;
        Some(&detours[at as usize])
    }

    pub fn monitors(&self) -> Vec<NodeId> {
        self.toward.keys().copied().collect()
    }

    /// The links take turns, so one relay that drops these cannot hide a node.
    pub fn next(&self, monitor: NodeId, turn: u64, is_up: impl Fn(LinkId) -> bool) -> Option<LinkId> {
        let up = self.toward.get(&monitor)?.iter().filter(|&&(link, _)| is_up(link));
        let fewest = up.clone().map(|&(_, down)| down).min()?;
        let links: Vec<_> = up.filter(|&&(_, down)| down == fewest).collect();
        Some(links[(turn % links.len() as u64) as usize].0)
    }
}

/// The way that shares the fewest relays with the shortest, unless it shares them all. Then each that avoids some
/// of that way's too, while they give up nothing for it.
fn detours(
    mesh: &Mesh,
    [me, monitor]: [NodeId; 2],
    down: &BTreeSet<LinkId>,
    named: &BTreeSet<NodeId>,
) -> Vec<Vec<LinkId>> {
    let way = |shunned: &BTreeSet<NodeId>| -> (Vec<LinkId>, BTreeSet<NodeId>) {
        distances(mesh, monitor, down, shunned).back_from(me).unzip()
    };
    let (_, shortest) = way(named);
    let mut shunned = named | &shortest;
    let (links, first) = way(&shunned);
    if shortest.is_subset(&first) {
        return Vec::new();
    }
    let further = std::iter::from_fn(|| {
        let (links, next) = way(&(&shunned | &first));
        let is_new = !next.is_subset(&first) && !first.is_subset(&next);
        let helps = is_new && (&next & &shunned).is_subset(&first);
        shunned.extend(next);
        helps.then_some(links)
    });
    [links].into_iter().chain(further).collect()
}

/// From the monitor to itself and to each relay that may reach it. The lower last link breaks a tie.
fn distances<'a>(
    mesh: &'a Mesh,
    monitor: NodeId,
    down: &BTreeSet<LinkId>,
    named: &BTreeSet<NodeId>,
) -> Ways<'a, (Distance, Option<LinkId>)> {
    mesh.search([monitor], None, |node, ((downs, hops), _), far| {
        if far.role != Role::Relay {
            return None;
        }
        let is_down = down.contains(&far.link);
        let hops = hops + if named.contains(&far.node) { NAMED_HOPS } else { 1 };
        // A monitor's own links are never held down, so their reports are true.
        (!(is_down && node == monitor)).then_some(((downs + u32::from(is_down), hops), Some(far.link)))
    })
}
