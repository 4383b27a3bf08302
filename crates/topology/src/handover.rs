//! Changes of the operators' keys. Every later version carries them, so that it convinces a node that knows only
//! earlier operators, whatever became of the versions between.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{DeploymentId, PublicKey, SecretKey, Signable, Signed, Topology, Verified};

/// An operator's word on who may sign after a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    deployment: DeploymentId,
    version: u64,
    signer: PublicKey,
    operators: Vec<PublicKey>,
}

impl Signable for Handover {
    const CONTEXT: &'static str = "rankcast handover 1";
}

/// Adds a handover to `topology`, if it changes the operators, or the last is one that a merge has overruled.
pub fn record(topology: &mut Topology, previous: &Topology, operator: &SecretKey) {
    let last = topology.additions.handovers.last().and_then(|signed| signed.peek().ok());
    if topology.operators != previous.operators || last.is_some_and(|it| it.operators != topology.operators) {
        let Topology { deployment, version, signer, .. } = *topology;
        let handover = Handover { deployment, version, signer, operators: topology.operators.clone() };
        topology.additions.handovers.push(Verified::sign(handover, operator).signed().clone());
    }
}

/// Every key that `topology` shows to have been an operator's.
pub fn all_operators(topology: &Topology) -> impl Iterator<Item = PublicKey> {
    let handovers = topology.additions.handovers.iter().filter_map(|signed| signed.peek().ok());
    let recorded = topology.operators.iter().chain(&topology.additions.past.former_operators).copied();
    handovers.flat_map(|it| it.operators.into_iter().chain([it.signer])).chain(recorded)
}

/// Who may have signed `next`, going by `known` and the handovers between the two.
pub fn operators_before(next: &Topology, known: &Topology) -> Vec<PublicKey> {
    let mut all = Operators::of(known);
    let is_between = |signed: &&Signed<Handover>| signed.peek().is_ok_and(|it| it.version < next.version);
    let lists =
        next.additions.handovers.iter().filter(is_between).filter_map(|signed| all.follow(signed.clone()));
    let mut operators = lists.fold(known.operators.clone(), |_, later| later);
    // A merge may be signed on either side, and then has a handover of its own.
    let own = next.additions.handovers.last().filter(|signed| {
        signed.peek().is_ok_and(|it| (it.version, it.signer) == (next.version, next.signer))
    });
    operators.extend(own.and_then(|signed| all.follow(signed.clone())).and(Some(next.signer)));
    operators
}

/// Adds the handovers of the `other` side of a fork, by which its nodes come to trust later operators.
pub fn merge(topology: &mut Topology, other: &Topology) {
    let own = &mut topology.additions.handovers;
    own.extend(Vec::from_iter(other.additions.handovers.iter().filter(|it| !own.contains(it)).cloned()));
    own.sort_by_cached_key(|signed| signed.peek().map_or(0, |it| it.version));
}

/// A version's operators, and all whom they are known to have handed over to since.
#[derive(Clone, Debug)]
pub struct Operators {
    deployment: DeploymentId,
    /// Each with the first version after which it may sign.
    keys: BTreeMap<PublicKey, u64>,
}

impl Operators {
    /// Those of a version.
    pub fn of(topology: &Topology) -> Self {
        Self {
            deployment: topology.deployment,
            keys: topology.operators.iter().map(|&key| (key, topology.version)).collect(),
        }
    }

    /// Whether a key is among them.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.keys.contains_key(key)
    }

    /// Whether a handover claims to add to them. Its signature is not checked.
    pub fn would_gain_by(&self, signed: &Signed<Handover>) -> bool {
        let is_known = |key, version| self.keys.get(key).is_some_and(|&since| since <= version);
        let claimed = signed.peek();
        claimed
            .as_ref()
            .is_ok_and(|it| self.entitle(it) && !it.operators.iter().all(|key| is_known(key, it.version)))
    }

    /// Takes a handover, if one of them signed it, and returns whom it lists.
    pub fn follow(&mut self, signed: Signed<Handover>) -> Option<Vec<PublicKey>> {
        let handover = signed.verify(|it| self.entitle(it).then_some(it.signer)).ok()?;
        for &key in &handover.operators {
            let since = self.keys.entry(key).or_insert(handover.version);
            *since = handover.version.min(*since);
        }
        Some(handover.operators.clone())
    }

    fn entitle(&self, handover: &Handover) -> bool {
        handover.deployment == self.deployment
            && self.keys.get(&handover.signer).is_some_and(|&since| since < handover.version)
    }
}
