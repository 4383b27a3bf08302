//! Who is in a mesh: its nodes, links and streams, their keys, and values signed with those keys.

mod addressed_only;
mod bundling;
mod cellular;
mod compile;
mod decoding;
mod delta;
mod dismissal;
pub mod draft;
mod era;
mod format;
mod founding;
mod groups;
mod handover;
mod identity;
mod ids;
mod keeping;
mod keys;
mod lineage;
mod memory;
mod model;
mod moves;
mod resources;
mod rewiring;
mod rivals;
#[cfg(feature = "sample")]
mod sample;
mod sealing;
mod search;
mod signed;
mod tagged;
pub mod text;
mod validate;

pub use addressed_only::OwnRate;
pub use bundling::{BundledFlight, MAX_BUNDLED_BYTES, RECORD_BYTES, flight_gap};
pub use cellular::{METERED_PERIOD, is_stand_in, stand_in};
pub use decoding::take_decoded;
pub use delta::Delta;
pub use dismissal::{Dismissal, Dismissed};
pub use draft::Draft;
pub use era::Turnover;
pub use format::{Additions, Extensions, Failover, Format, Past, StreamsPast};
pub use founding::{Founding, majority_of};
pub use groups::Directory;
pub use handover::{Handover, Operators, all_operators};
pub use identity::{Badge, Identities};
pub use ids::{DeploymentId, LinkId, NodeId, StreamId};
pub use keeping::{Keeping, STORED_BATCH_BYTES, usable_room};
pub use keys::{Hash, PublicKey, SecretKey, Signature};
pub use memory::Buffer;
pub use model::{
    Code, End, Link, MAX_BATCH_BYTES, MAX_PUBLISHERS, Mesh, Neighbour, Node, PlanKind, Role, SEAL_BYTES,
    Stream, Topology, USUAL_WITHIN_MS,
};
pub use resources::Resources;
pub use rewiring::{KnownLinks, Wiring};
pub use rivals::{Office, RivalKeys};
#[cfg(feature = "sample")]
pub use sample::Sample;
pub use sealing::{KeyId, MessageKey, Sealing, StreamKey, StreamKeys, Tag};
pub use search::{Way, Ways};
pub use signed::{Rejected, Signable, Signed, Unverified, Verified, encode};
pub use tagged::{Tagged, Tail, or_default_at_end};
pub use validate::{MAX_HOPS, MAX_PROOF_BYTES, name as check_name};
