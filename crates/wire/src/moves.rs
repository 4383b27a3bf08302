//! A keeper's notes of its own changes of address.
//!
//! A log that was last written at another address may be a copy, and counts as lost. A keeper that moves as it runs tags
//! its log anew, but only after it has saved the topology. So the node first leaves a note beside the log, by which a
//! start in between knows the log for its own. The keeper removes the note once its log has the new tag.

use std::{collections::BTreeSet, net::SocketAddr};

use bytes::Bytes;
use rankcast_topology::{Mesh, NodeId, Role};

use crate::disk::Op;

/// A change of address. Its note is an empty file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub from: SocketAddr,
    pub to: SocketAddr,
}

/// A node's address on each of its links.
pub fn addresses(mesh: &Mesh, node: NodeId) -> impl Iterator<Item = SocketAddr> {
    let ends = mesh.neighbours(node).iter().flat_map(|far| &mesh.links[&far.link].ends);
    ends.filter(move |end| end.node == node).map(|end| end.address)
}

impl Move {
    /// Those that a node makes between two topologies, if it is a keeper.
    pub fn between(old: &Mesh, new: &Mesh, node: NodeId) -> Vec<Self> {
        let is_keeper = new.nodes.get(&node).is_some_and(|node| node.role == Role::Keeper);
        let Some(to) = addresses(new, node).next().filter(|_| is_keeper) else { return Vec::new() };
        let [old, new] = [old, new].map(|mesh| BTreeSet::from_iter(addresses(mesh, node)));
        old.difference(&new).map(|&from| Self { from, to }).collect()
    }

    /// The name of its note.
    pub fn file(self) -> String {
        format!("moved-{}-{}", self.from, self.to)
    }

    /// The move that a file notes, if any.
    pub fn read(file: &str) -> Option<Self> {
        let (from, to) = file.strip_prefix("moved-")?.split_once('-')?;
        Some(Self { from: from.parse().ok()?, to: to.parse().ok()? })
    }

    /// Leaves its note. That must be done before the topology is saved.
    pub fn note(self) -> Op {
        Op::Replace { file: self.file(), bytes: Bytes::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_is_read_back_and_no_part_of_its_name_passes_for_it() {
        let moved = Move { from: "10.0.0.1:7400".parse().unwrap(), to: "[fe80::1%2]:7401".parse().unwrap() };
        let file = moved.file();
        assert_eq!(Move::read(&file), Some(moved));
        for (start, end) in (1..file.len()).map(|at| file.split_at(at)) {
            assert!(Move::read(start) != Some(moved) && Move::read(end).is_none());
        }
    }
}
