//! Who is in a mesh: its nodes, links and streams, their keys, and values signed with those keys.

mod compile;
pub mod draft;
mod format;
mod ids;
mod keys;
mod model;
#[cfg(feature = "sample")]
mod sample;
mod signed;
pub mod text;
mod validate;

pub use draft::Draft;
pub use format::{Additions, Format};
pub use ids::{DeploymentId, LinkId, NodeId, StreamId};
pub use keys::{Hash, PublicKey, SecretKey, Signature};
pub use model::{
    Code, End, Link, MAX_BATCH_BYTES, Mesh, Neighbour, Node, PlanKind, Role, SEAL_BYTES, Stream, Topology,
};
#[cfg(feature = "sample")]
pub use sample::Sample;
pub use signed::{Rejected, Signable, Signed, Verified};
