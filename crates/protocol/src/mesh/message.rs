//! What mesh lanes say to each other.

use bytes::Bytes;
use rankcast_plan::Plan;
use rankcast_topology::{Delta, Hash, NodeId, PublicKey, Signature, Signed, Topology};
use serde::{Deserialize, Serialize};

use super::{calls::Call, progress::Progress, questions::Question, report::Report};

#[derive(Serialize, Deserialize)]
pub enum Message {
    /// What the sender holds. Large things cross a link only when the far end lacks them. A digest of link
    /// reports may follow it.
    Hello {
        version: u64,
        topology: Hash,
        named: Vec<(NodeId, PublicKey)>,
    },
    Topology(Signed<Topology>),
    Report(Signed<Report>),
    /// Asks for the proof against a relay, and says which topology need not come with it.
    WantProof {
        relay: NodeId,
        topology: Hash,
    },
    Proof {
        proof: Bytes,
        plan: Signed<Plan>,
        topology: Option<Signed<Topology>>,
    },
    /// On its way to one monitor. On a detour, the links that it has yet to cross follow it, and a signed
    /// [`Detour`](super::forward::Detour).
    Progress {
        monitor: NodeId,
        progress: Signed<Progress>,
    },
    /// A monitor's call, which floods.
    Call(Signed<Call>),
    /// A starved relay's report, for a receiver to take to its other uplinks.
    Excuse(Signed<Report>),
    /// A topology, for a neighbour that holds the one before it.
    TopologyChange {
        base: Hash,
        delta: Delta,
        signature: Signature,
    },
    /// A version that is in force on one side of a fork, for the other side's nodes to check batches by.
    Rival(Signed<Topology>),
    /// To a receiver: whether the sender is short of processor time.
    Overloaded(bool),
    /// From format 7: a monitor's question, which floods.
    Question(Signed<Question>),
}
