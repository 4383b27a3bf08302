//! The keys that proofs convict. A relay is named for as long as it holds one, under whatever name.

use std::collections::BTreeMap;

use rankcast_evidence::{Offence, Proof, ProofFile};
use rankcast_plan::{BoundPlan, Plan};
use rankcast_topology::{Hash, Mesh, NodeId, PublicKey, Role, Signed, Topology, all_operators};
use rankcast_wire::{
    Event, Outbox,
    disk::{Done, Op},
    encode,
};

use super::{message::Message, store};

pub const FILE_PREFIX: &str = "proof-";
/// The disk's tokens for proofs begin far above those for reads.
const FIRST_TOKEN: u64 = 1 << 62;

pub struct Case {
    pub offence: Offence,
    /// The proof's file, from the node's folder.
    pub path: String,
    /// The relay that holds the key now.
    holder: Option<NodeId>,
    /// The operator who signed the proof's topology.
    signer: PublicKey,
    /// Whether other nodes would take the proof. If not, it stands here until a newer one replaces it.
    spreads: bool,
    file: ProofFile,
}

/// A proof that convicts nobody.
pub struct Bogus;

#[derive(Default)]
pub struct Docket {
    cases: BTreeMap<PublicKey, Case>,
    /// The keys whose proofs are not known to be on the disk, by their tokens.
    unsaved: BTreeMap<u64, (PublicKey, Save)>,
    saves: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Save {
    First,
    Failed,
    Again,
}

/// Whether a node under `mesh` takes proofs whose topology has this signer. A topology lists its earlier operators, but for
/// those who left under format 1 or 2, on whom a saved proof may still rest.
///
/// A stolen key frames nobody. A proof convicts only the key that signed the lie, and that signature binds the
/// topology which it is judged under.
pub fn takes_proofs_under(mesh: &Mesh, signer: PublicKey) -> bool {
    signer == mesh.signer || all_operators(mesh).any(|operator| operator == signer)
}

impl Docket {
    /// The relays that are named, in the order of their ids.
    pub fn cases(&self) -> BTreeMap<NodeId, &Case> {
        self.cases.values().filter_map(|case| Some((case.holder?, case))).collect()
    }

    /// The relays against which neighbours can get a proof here.
    pub fn offered(&self) -> Vec<(NodeId, PublicKey)> {
        let spreading = self.cases.iter().filter(|(_, case)| case.spreads);
        spreading.filter_map(|(&key, case)| Some((case.holder?, key))).collect()
    }

    /// Whether there is no use for another proof against this key.
    pub fn is_settled(&self, key: PublicKey) -> bool {
        self.cases.get(&key).is_some_and(|case| case.spreads)
    }

    /// Names the relays that have taken up a convicted key.
    pub fn set_mesh(&mut self, mesh: &Mesh, out: &mut Outbox) {
        for (&key, case) in &mut self.cases {
            case.spreads = takes_proofs_under(mesh, case.signer);
            if std::mem::replace(&mut case.holder, holder(mesh, key)) != case.holder {
                case.tell(mesh, out);
            }
        }
    }

    /// Takes a neighbour's proof. Returns the key that it newly convicts.
    pub fn offer(
        &mut self,
        mesh: &Mesh,
        (proof, plan, topology): (&[u8], Signed<Plan>, Option<Signed<Topology>>),
        out: &mut Outbox,
    ) -> Result<Option<PublicKey>, Bogus> {
        let proof = Proof::decode(proof).map_err(|_| Bogus)?;
        let then = topology.map_or(Some(mesh.clone()), |signed| {
            let earlier =
                |then: &Mesh| then.deployment == mesh.deployment && takes_proofs_under(mesh, then.signer);
            Mesh::trust(signed.clone()).ok().filter(earlier).or_else(|| mesh.vouch(signed).ok())
        });
        let then = then.ok_or(Bogus)?;
        let plan = BoundPlan { plan: Plan::verify(plan, &then).map_err(|_| Bogus)?.into(), mesh: then };
        // Keys that the mesh does not list could be made up without end.
        let (_, key) = proof.accused(&plan).ok_or(Bogus)?;
        holder(mesh, key).map_or(Ok(None), |_| self.admit(mesh, proof, &plan, out))
    }

    /// Checks a proof, saves it and tells operators. Returns the key that it newly convicts.
    pub fn admit(
        &mut self,
        mesh: &Mesh,
        proof: Proof,
        plan: &BoundPlan,
        out: &mut Outbox,
    ) -> Result<Option<PublicKey>, Bogus> {
        let (accused, key) = proof.accused(plan).ok_or(Bogus)?;
        let (file, token) = (file_name(mesh, plan, accused, key), FIRST_TOKEN + self.saves);
        let Some(case) = self.open(mesh, proof, plan, &file)? else { return Ok(None) };
        case.save(token, out);
        case.tell(mesh, out);
        self.unsaved.insert(token, (key, Save::First));
        self.saves += 1;
        Ok(Some(key))
    }

    /// Takes the disk's answer, and returns whether it needs no alarm, being to a later try. A disk that refused a proof
    /// has probably refused its event too.
    pub fn saved(&mut self, mesh: &Mesh, done: &Done, out: &mut Outbox) -> bool {
        let Some((key, save)) = self.unsaved.remove(&done.token) else { return false };
        if done.result.is_err() {
            self.unsaved.insert(done.token, (key, Save::Failed));
        } else if save == Save::Again {
            self.cases[&key].tell(mesh, out);
        }
        save == Save::Again
    }

    /// Tries again to save the proofs that the disk has refused.
    pub fn save_again(&mut self, out: &mut Outbox) {
        for (&token, (key, save)) in self.unsaved.iter_mut().filter(|(_, (_, save))| *save == Save::Failed) {
            *save = Save::Again;
            self.cases[key].save(token, out);
        }
    }

    /// Saves a proof that is held off, and opens no case. If the node restarts meanwhile, it loads the proof and offers it.
    pub fn save_held(&self, mesh: &Mesh, proof: Proof, plan: &BoundPlan, out: &mut Outbox) {
        if let Some((accused, key)) = proof.accused(plan).filter(|&(_, key)| !self.is_settled(key)) {
            store::save(file_name(mesh, plan, accused, key), proof_file(proof, plan).to_bytes(), out);
        }
    }

    /// Takes a proof that an earlier run saved.
    pub fn load(&mut self, mesh: &Mesh, file: &str, bytes: &[u8]) -> Result<Option<PublicKey>, Bogus> {
        let ProofFile { proof, plan, topology } = ProofFile::from_bytes(bytes).map_err(|_| Bogus)?;
        let then =
            Mesh::trust(topology).ok().filter(|then| then.deployment == mesh.deployment).ok_or(Bogus)?;
        let plan = BoundPlan { plan: Plan::verify(plan, &then).map_err(|_| Bogus)?.into(), mesh: then };
        let (_, key) = proof.accused(&plan).ok_or(Bogus)?;
        Ok(self.open(mesh, proof, &plan, file)?.map(|_| key))
    }

    fn open(
        &mut self,
        mesh: &Mesh,
        proof: Proof,
        plan: &BoundPlan,
        name: &str,
    ) -> Result<Option<&Case>, Bogus> {
        let ((_, key), signer) = (proof.accused(plan).ok_or(Bogus)?, plan.mesh.signer);
        let spreads = takes_proofs_under(mesh, signer);
        if self.cases.get(&key).is_some_and(|case| case.spreads || !spreads) {
            return Ok(None);
        }
        let offence = proof.verify(plan).map_err(|_| Bogus)?.offence;
        let file = proof_file(proof, plan);
        let case =
            Case { offence, path: format!("data/{name}"), holder: holder(mesh, key), signer, spreads, file };
        Ok(Some(self.cases.entry(key).insert_entry(case).into_mut()))
    }

    /// The proof against a relay, for a neighbour that holds the topology `theirs`.
    pub fn message(&self, relay: NodeId, theirs: Hash) -> Option<bytes::Bytes> {
        let Case { file, .. } = self.cases().remove(&relay)?;
        let topology = (file.topology.hash() != theirs).then(|| file.topology.clone());
        Some(encode(&Message::Proof { proof: encode(&file.proof), plan: file.plan.clone(), topology }))
    }
}

impl Case {
    fn save(&self, token: u64, out: &mut Outbox) {
        let file = self.path.trim_start_matches("data/").into();
        out.disk(token, Op::Replace { file, bytes: self.file.to_bytes() });
    }

    fn tell(&self, mesh: &Mesh, out: &mut Outbox) {
        if let Some(relay) = self.holder {
            out.event(Event::Named { relay: mesh.node_name(relay), proof: Some(self.path.clone()) });
        }
    }
}

fn file_name(mesh: &Mesh, plan: &BoundPlan, accused: NodeId, key: PublicKey) -> String {
    let name = holder(mesh, key).map_or_else(|| plan.mesh.node_name(accused), |relay| mesh.node_name(relay));
    format!("{FILE_PREFIX}{name}-{:.8}", key.to_string())
}

fn proof_file(proof: Proof, plan: &BoundPlan) -> ProofFile {
    ProofFile { proof, plan: plan.plan.signed().clone(), topology: plan.mesh.signed().clone() }
}

/// The relay that has a key.
pub fn holder(mesh: &Mesh, key: PublicKey) -> Option<NodeId> {
    mesh.nodes.iter().find(|(_, node)| node.role == Role::Relay && node.key == key).map(|(&id, _)| id)
}
