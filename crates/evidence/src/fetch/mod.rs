//! How an auditor gets what a relay really sent, from relays that may be several hops away.

mod message;
mod passed;
mod route;
mod witness;

pub use message::{Found, Message, Route, Want};
pub(crate) use route::disjoint_routes;
pub use witness::{Sent, Witness};

/// How long an answer may take.
pub(crate) const PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);
