//! Plans between their arrival and their check.
//!
//! A plan grows with the mesh, and every node holds it. So where one process runs many nodes, as the simulator does, those
//! that are sent the same bytes share one copy, or memory would grow with the square of the mesh.

use std::sync::Mutex;

use rankcast_plan::{Heading, IndexedPlan, Plan};
use rankcast_topology::{Hash, PublicKey, Signed, Unverified};

use super::plans::Change;

/// A plan of this size is for about 2,000 nodes, whose own copies of four plans would take half a gigabyte.
const LEAST_SHARED_BYTES: usize = 64 << 10;

/// The large plans that lanes hold, each with the change that it came as, if it did.
static SHARED: Mutex<Vec<(IndexedPlan, Option<Change>)>> = Mutex::new(Vec::new());

/// A plan that this node has yet to accept.
pub(super) enum Claim {
    New(Box<Unverified<Plan>>),
    Shared(IndexedPlan),
}

impl Claim {
    /// The plan with this hash, if it has come in this form before, or else what `read` gives.
    pub fn of(
        hash: Hash,
        change: Option<&Change>,
        read: impl FnOnce() -> Option<Unverified<Plan>>,
    ) -> Option<Self> {
        let shared = SHARED.lock().ok().and_then(|shared| {
            let same =
                shared.iter().find(|(plan, came_as)| plan.hash() == hash && came_as.as_ref() == change);
            same.map(|(plan, _)| Self::Shared(plan.clone()))
        });
        shared.or_else(|| read().map(Box::new).map(Self::New))
    }

    pub fn heading(&self) -> Heading {
        match self {
            Self::New(plan) => plan.heading(),
            Self::Shared(plan) => **plan,
        }
    }

    pub fn signed(&self) -> &Signed<Plan> {
        match self {
            Self::New(plan) => plan.signed(),
            Self::Shared(plan) => plan.signed(),
        }
    }

    /// Accepts it if `signer` signed it.
    pub fn verify(self, signer: Option<PublicKey>, came_as: Option<&Change>) -> Option<IndexedPlan> {
        let plan = match self {
            Self::New(plan) => IndexedPlan::from(plan.verify(signer).ok()?),
            Self::Shared(plan) => return Some(plan).filter(|plan| Some(plan.signed_by()) == signer),
        };
        if plan.signed().size() >= LEAST_SHARED_BYTES
            && let Ok(mut shared) = SHARED.lock()
        {
            shared.retain(|(plan, _)| plan.has_clones());
            shared.push((plan.clone(), came_as.cloned()));
        }
        Some(plan)
    }
}
