//! Which links of an earlier version can still bring a later one to the nodes at their ends.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};

use crate::{DeploymentId, End, Link, LinkId, Mesh, NodeId, Topology, is_stand_in, take_decoded};

/// The links that a node has had, as it saves them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownLinks {
    /// Whose they are.
    pub deployment: DeploymentId,
    /// Oldest first. A link that has moved is listed for each pair of addresses.
    pub links: Vec<(LinkId, Link)>,
    /// The key under which it has been dismissed as a source, and by which version.
    #[serde(deserialize_with = "crate::or_default_at_end")]
    pub dismissed: Option<(crate::PublicKey, u64)>,
}

impl KnownLinks {
    /// The file: a hash, then the links. Nobody has signed them, and a link is built only from checked settings.
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("links always encode");
        [blake3::hash(&body).as_bytes(), &body[..]].concat()
    }

    /// Reads the file, unless it is damaged.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (_, body) = bytes.split_first_chunk().filter(|&(hash, body)| blake3::hash(body) == *hash)?;
        take_decoded(body).map(|(known, _)| known)
    }
}

/// Who uses which addresses in a version.
pub struct Wiring<'a> {
    topology: &'a Topology,
    users: BTreeMap<SocketAddr, BTreeSet<NodeId>>,
    /// The two nodes of each pair of addresses, both ways round.
    pairs: BTreeMap<[SocketAddr; 2], [NodeId; 2]>,
}

impl<'a> Wiring<'a> {
    /// Indexes a version.
    pub fn new(topology: &'a Topology) -> Self {
        let mut wiring = Self { topology, users: BTreeMap::new(), pairs: BTreeMap::new() };
        for Link { ends: [a, b], .. } in topology.links.values() {
            for (near, far) in [(a, b), (b, a)] {
                wiring.users.entry(near.address).or_default().insert(near.node);
                wiring.pairs.insert([near.address, far.address], [near.node, far.node]);
            }
        }
        wiring
    }

    /// Whether a link of an earlier version can stay open under this one: both its nodes are still there, and no
    /// other has been given their addresses.
    pub fn can_keep(&self, Link { ends: [a, b], .. }: &Link) -> bool {
        let stays = |end: &End| {
            self.topology.nodes.contains_key(&end.node)
                && self.users.get(&end.address).is_none_or(|users| users.contains(&end.node))
        };
        stays(a)
            && stays(b)
            && self.pairs.get(&[a.address, b.address]).is_none_or(|&nodes| nodes == [a.node, b.node])
    }

    /// The nodes that would never get this version, if all hold `earlier` and it enters at `entry`.
    pub fn strands(&self, earlier: &Mesh, entry: NodeId) -> Vec<NodeId> {
        let (before, after) = (reach(earlier, entry, |_| true), reach(earlier, entry, |l| self.can_keep(l)));
        before.difference(&after).copied().filter(|node| self.topology.nodes.contains_key(node)).collect()
    }

    /// Whether a node that was left with `earlier` still has a link by which to get this version.
    pub fn lets_back(&self, earlier: &Mesh, node: NodeId) -> bool {
        earlier.neighbours(node).iter().any(|far| self.can_keep(&earlier.links[&far.link]))
    }
}

/// Fills in where each of `topology`'s addresses was moved from.
pub(crate) fn inherit(topology: &mut Topology, previous: &Topology) {
    let ends = topology.links.iter().flat_map(|(id, link)| link.ends.iter().map(move |end| (id, end)));
    let origin = |(id, end): (&LinkId, &End)| {
        let last =
            previous.links.get(id).and_then(|link| link.seen_from(end.node)).map(|(own, _)| own.address);
        let from = last.filter(|&last| last != end.address).or(previous
            .extensions
            .moved_from
            .get(&end.address)
            .copied())?;
        (!is_stand_in(from)).then_some((end.address, from))
    };
    topology.extensions.moved_from = ends.filter_map(origin).collect();
}

impl Mesh {
    /// Those of a node's links whose ends have both been moved, each with the far end where it was before. A neighbour that
    /// missed both moves listens only there, and calls an address that this node has left.
    pub fn links_to_former_addresses(&self, node: NodeId) -> impl Iterator<Item = (LinkId, Link)> {
        self.neighbours(node).iter().filter_map(move |far| {
            let mut link = self.links[&far.link].clone();
            for end in &mut link.ends {
                let from = *self.extensions.moved_from.get(&end.address)?;
                end.address = if end.node == node { end.address } else { from };
            }
            Some((far.link, link))
        })
    }
}

fn reach(mesh: &Mesh, start: NodeId, open: impl Fn(&Link) -> bool) -> BTreeSet<NodeId> {
    let (mut reached, mut frontier) = (BTreeSet::from([start]), vec![start]);
    while let Some(node) = frontier.pop() {
        let next = mesh.neighbours(node).iter().filter(|far| open(&mesh.links[&far.link]));
        frontier.extend(next.map(|far| far.node).filter(|&far| reached.insert(far)));
    }
    reached
}
