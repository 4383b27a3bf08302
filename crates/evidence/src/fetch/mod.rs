//! How an auditor gets what a relay really sent, from relays that may be several hops away.

mod guess;
mod hold;
mod message;
mod passed;
mod route;
mod witness;

pub use guess::Guess;
pub use hold::Hold;
pub use message::{Found, Message, Route, Want};
pub(crate) use route::{Router, patience};
pub(crate) use witness::SHARE;
pub use witness::{Sent, Witness};
