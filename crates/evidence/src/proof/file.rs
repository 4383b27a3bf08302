//! A proof with all that it takes to check it, for operators to keep and pass on.

use bytes::Bytes;
use rankcast_plan::{BoundPlan, Plan};
use rankcast_topology::{Mesh, PublicKey, Signed, Topology};
use serde::{Deserialize, Serialize};

use crate::{Conviction, Proof, Unproven};

const MAGIC: &[u8] = b"rankcast proof ";
const VERSION: &[u8] = b"1\n";

/// The largest proof file.
pub const MAX_PROOF_FILE_BYTES: usize = 16 << 20;

/// A proof, its plan and its topology. The file is the line `rankcast proof 1`, and then this in postcard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProofFile {
    /// The topology, signed by an operator.
    pub topology: Signed<Topology>,
    /// The plan, signed by the source.
    pub plan: Signed<Plan>,
    /// The proof.
    pub proof: Proof,
}

/// Why a proof file convicts nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFile {
    /// It does not start as a proof file does.
    #[error("it is not a rankcast proof: use a file that a node's `named` event points to")]
    NotAProof,
    /// It is in another version of the format.
    #[error("it is in another version of the proof format: check it with the release that wrote it")]
    Version,
    /// It is cut short, too long or altered.
    #[error("it is damaged: copy it again from the node")]
    Damaged,
    /// The key that signed its topology is not among the trusted ones.
    #[error(
        "its topology is signed by {0}, which is not a given operator key: trust it only if it is yours, and was never stolen"
    )]
    Operator(PublicKey),
    /// The proof itself fails.
    #[error("the proof does not hold, because {0}: do not act on it")]
    Unproven(Unproven),
}

impl ProofFile {
    /// Joins a proof to the plan that it was verified under.
    pub fn new(proof: Proof, plan: &BoundPlan) -> Self {
        Self { topology: plan.mesh.signed().clone(), plan: plan.plan.signed().clone(), proof }
    }

    /// The file's bytes.
    pub fn to_bytes(&self) -> Bytes {
        [MAGIC, VERSION, &rankcast_wire::encode(self)].concat().into()
    }

    /// Reads a file, and checks nothing but its form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadFile> {
        let body = bytes.strip_prefix(MAGIC).ok_or(BadFile::NotAProof)?;
        let body = body.strip_prefix(VERSION).ok_or(BadFile::Version)?;
        match (bytes.len() <= MAX_PROOF_FILE_BYTES).then(|| postcard::take_from_bytes(body)) {
            Some(Ok((file, []))) => Ok(file),
            _ => Err(BadFile::Damaged),
        }
    }

    /// Checks every signature from one of `operators` down, and then the proof. Returns what it shows, and
    /// the plan and topology that give the names.
    pub fn verify(&self, operators: &[PublicKey]) -> Result<(Conviction, BoundPlan), BadFile> {
        let signer = self.topology.peek().map_err(|_| BadFile::Damaged)?.signer;
        if !operators.contains(&signer) {
            return Err(BadFile::Operator(signer));
        }
        let mesh = Mesh::trust(self.topology.clone()).map_err(|_| BadFile::Damaged)?;
        let plan = Plan::verify(self.plan.clone(), &mesh).map_err(|_| BadFile::Damaged)?;
        let plan = BoundPlan { plan: plan.into(), mesh };
        Ok((self.proof.verify(&plan).map_err(BadFile::Unproven)?, plan))
    }
}
