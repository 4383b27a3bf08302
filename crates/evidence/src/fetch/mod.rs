//! How an auditor gets what a relay really sent, from relays that may be several hops away.

mod hold;
mod message;
mod passed;
mod route;
mod sketch;
mod witness;

pub use hold::Hold;
pub use message::{Found, Message, Route, Want};
pub(crate) use route::{Router, patience};
pub use sketch::{Sketch, SketchTerms};
pub(crate) use witness::SHARE;
pub use witness::{Sent, Witness};
