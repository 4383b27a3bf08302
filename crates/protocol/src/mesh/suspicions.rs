//! The links on which one end says that the other sealed false bytes. Both ends hold the seal's key, so nobody else
//! can tell which of them lies. A suspicion is of two keys, and stands until either is replaced.

use std::collections::BTreeSet;

use rankcast_topology::{Mesh, NodeId, PublicKey};
use rankcast_wire::{Outbox, decode, encode};

use super::{board::Direction, store};

/// Each has a file, so that a new one cannot replace those that have yet to be loaded.
const FILE_PREFIX: &str = "suspected-";
/// Release 0.4.0 kept them all in one file of the same form.
pub const FILE_PREFIXES: [&str; 2] = [FILE_PREFIX, "witnesses"];

/// The sender's key, and then its accuser's.
type Keys = (PublicKey, PublicKey);

/// A monitor holds everyone's, and any other node its own.
#[derive(Default)]
pub struct Suspicions(BTreeSet<Keys>);

impl Suspicions {
    /// Stores one. Returns whether it is news.
    pub fn add(&mut self, mesh: &Mesh, direction: Direction, out: &mut Outbox) -> bool {
        let Some(new) = keys(mesh, direction).filter(|&keys| self.0.insert(keys)) else { return false };
        let file = format!("{FILE_PREFIX}{:.16}-{:.16}", new.0.to_string(), new.1.to_string());
        store::save(file, encode(&vec![new]), out);
        true
    }

    pub fn load(&mut self, bytes: &[u8]) -> Option<()> {
        self.0.extend(decode::<Vec<Keys>>(bytes)?);
        Some(())
    }

    /// The inbound links of one node that it suspects.
    pub fn of<'a>(&'a self, mesh: &'a Mesh, accuser: NodeId) -> impl Iterator<Item = Direction> + 'a {
        let inbound = mesh.neighbours(accuser).iter().map(move |far| (far.link, accuser));
        inbound.filter(|&direction| keys(mesh, direction).is_some_and(|keys| self.0.contains(&keys)))
    }

    /// All that stand under this topology.
    pub fn all<'a>(&'a self, mesh: &'a Mesh) -> impl Iterator<Item = Direction> + 'a {
        mesh.nodes.keys().flat_map(|&accuser| self.of(mesh, accuser))
    }
}

fn keys(mesh: &Mesh, (link, accuser): Direction) -> Option<Keys> {
    mesh.far_key(accuser, link).zip(mesh.key(accuser))
}
