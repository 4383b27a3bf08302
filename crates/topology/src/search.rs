//! Cheapest ways through a mesh. Every lane of every node needs some, so a search keeps to flat arrays.

use std::{cmp::Reverse, collections::BinaryHeap};

use crate::{LinkId, Mesh, Neighbour, NodeId, Role};

/// The cheapest way to a node.
#[derive(Clone, Copy, Debug)]
pub struct Way<C> {
    /// What it costs.
    pub cost: C,
    /// Its last link and the node before that, unless it is the start.
    pub last: Option<(LinkId, NodeId)>,
}

/// What a search has found.
pub struct Ways<'a, C> {
    mesh: &'a Mesh,
    by_place: Vec<Option<Way<C>>>,
}

impl<C: Copy> Ways<'_, C> {
    /// The way to a node, if there is one.
    pub fn to(&self, node: NodeId) -> Option<Way<C>> {
        self.by_place[self.mesh.place(node)?]
    }

    /// What each way costs.
    pub fn costs(&self) -> impl Iterator<Item = C> {
        self.by_place.iter().flatten().map(|way| way.cost)
    }

    /// The links from a node back to the start, each with the node that it leads to.
    pub fn back_from(&self, node: NodeId) -> impl Iterator<Item = (LinkId, NodeId)> {
        let step = |node| self.to(node)?.last;
        std::iter::successors(step(node), move |&(_, node)| step(node))
    }
}

impl Mesh {
    /// Dijkstra's search, through relays alone. `extend` takes a node, the cost of its way and a neighbour, and gives the
    /// cost of going on to that one, if a way may. With a `goal`, only the way to that node is sure to be the cheapest.
    pub fn search<C: Ord + Copy + Default>(
        &self,
        starts: impl IntoIterator<Item = NodeId>,
        goal: Option<NodeId>,
        mut extend: impl FnMut(NodeId, C, &Neighbour) -> Option<C>,
    ) -> Ways<'_, C> {
        let (mut by_place, mut open) = (vec![None; self.nodes.len()], BinaryHeap::new());
        for (node, place) in starts.into_iter().filter_map(|node| Some((node, self.place(node)?))) {
            by_place[place] = Some(Way { cost: C::default(), last: None });
            open.push(Reverse((C::default(), node, place)));
        }
        while let Some(Reverse((cost, node, place))) = open.pop().filter(|next| Some(next.0.1) != goal) {
            if by_place[place].is_some_and(|best| best.cost < cost) {
                continue;
            }
            for far in self.neighbours_at(place) {
                let Some(cost) = extend(node, cost, far) else { continue };
                let (place, last) = (far.place as usize, Some((far.link, node)));
                if by_place[place].is_none_or(|known| cost < known.cost) {
                    by_place[place] = Some(Way { cost, last });
                    if far.role == Role::Relay || Some(far.node) == goal {
                        open.push(Reverse((cost, far.node, place)));
                    }
                }
            }
        }
        Ways { mesh: self, by_place }
    }
}
