//! Which receivers got false bytes from which relays. A receiver keeps its own word, and a monitor everyone's, on
//! disk and until either key is replaced. Link reports would not do: they lapse, and wait for their node's share.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::{Mesh, NodeId, PublicKey, Role};
use rankcast_wire::{Identity, Outbox, decode, encode};

use super::{progress::Progress, store};

pub const FILE: &str = "witnesses";
const COUNTER_PREFIX: &str = "_false_bytes_";
/// One receiver's word could be a fault of its own.
const ENOUGH: usize = 2;

/// For each relay, its witnesses.
#[derive(Default)]
pub struct Witnesses(BTreeMap<NodeId, BTreeSet<NodeId>>);

impl Witnesses {
    pub fn of(&self, relay: NodeId) -> impl Iterator<Item = NodeId> {
        self.0.get(&relay).into_iter().flatten().copied()
    }

    /// The relays that enough of them accuse.
    pub fn named(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|(_, witnesses)| witnesses.len() >= ENOUGH).map(|(&relay, _)| relay)
    }

    /// Takes a node's word against a neighbour. If that counts and is news, returns whether it names the relay.
    pub fn add(&mut self, mesh: &Mesh, relay: NodeId, witness: NodeId, out: &mut Outbox) -> Option<bool> {
        self.insert(mesh, relay, witness).then_some(())?;
        let pairs = self.0.iter().flat_map(|(&relay, all)| all.iter().map(move |&witness| (relay, witness)));
        let keys: Vec<_> =
            pairs.filter_map(|(relay, witness)| mesh.key(relay).zip(mesh.key(witness))).collect();
        store::save(FILE.into(), encode(&keys), out);
        Some(self.of(relay).count() == ENOUGH)
    }

    fn insert(&mut self, mesh: &Mesh, relay: NodeId, witness: NodeId) -> bool {
        let roles = [relay, witness].map(|node| mesh.nodes.get(&node).map(|node| node.role));
        roles == [Some(Role::Relay), Some(Role::Receiver)] && self.0.entry(relay).or_default().insert(witness)
    }

    pub fn load(&mut self, mesh: &Mesh, bytes: &[u8]) -> Option<()> {
        let holders: BTreeMap<_, _> = mesh.nodes.iter().map(|(&id, node)| (node.key, id)).collect();
        for (relay, witness) in decode::<Vec<(PublicKey, PublicKey)>>(bytes)? {
            if let (Some(&relay), Some(&witness)) = (holders.get(&relay), holders.get(&witness)) {
                self.insert(mesh, relay, witness);
            }
        }
        Some(())
    }

    /// Keeps only what was said by and of nodes that have the `same` key as before.
    pub fn retain(&mut self, same: impl Fn(&NodeId) -> bool) {
        self.0.retain(|relay, _| same(relay));
        self.0.values_mut().for_each(|witnesses| witnesses.retain(&same));
    }

    /// This node's own word, as counters of its progress.
    pub fn counters(&self, me: &Identity) -> impl Iterator<Item = (String, u64)> {
        let accused = self.0.iter().filter(|(_, witnesses)| witnesses.contains(&me.node));
        accused.filter_map(|(&relay, _)| Some((counter_name(me.mesh.key(relay)?), 1)))
    }
}

/// The neighbours whose present keys a node's progress accuses.
pub fn accused(mesh: &Mesh, progress: &Progress) -> Vec<NodeId> {
    if !progress.counters.iter().any(|(name, _)| name.starts_with(COUNTER_PREFIX)) {
        return Vec::new();
    }
    let is_accused =
        |&far: &NodeId| mesh.key(far).and_then(|key| progress.counter(&counter_name(key))).is_some();
    mesh.neighbours(progress.node).iter().map(|far| far.node).filter(is_accused).collect()
}

fn counter_name(key: PublicKey) -> String {
    format!("{COUNTER_PREFIX}{key}")
}
