//! Changes of the operators' keys. Every later version carries them, so that it convinces a node that knows only
//! earlier operators, whatever became of the versions between.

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

/// Adds a handover to `topology`, if it changes the operators.
pub fn record(topology: &mut Topology, previous: &Topology, operator: &SecretKey) {
    if topology.operators != previous.operators {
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
    let (mut version, mut operators) = (known.version, known.operators.clone());
    let missed = |signed: &&Signed<Handover>| signed.peek().is_ok_and(|it| it.version > known.version);
    for signed in next.additions.handovers.iter().filter(missed) {
        let entitled = |it: &Handover| {
            it.deployment == known.deployment
                && (version < it.version && it.version < next.version)
                && operators.contains(&it.signer)
        };
        let Ok(handover) = signed.clone().verify(|it| entitled(it).then_some(it.signer)) else { break };
        (version, operators) = (handover.version, handover.operators.clone());
    }
    operators
}
