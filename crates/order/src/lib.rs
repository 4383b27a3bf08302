//! Heartbeats, repair, and delivery in order, for one stream.
//!
//! There is one component for each role: [`Source`], [`Keeper`], [`Relay`] and [`Receiver`]. They
//! exchange [`message`]s of two topics:
//!
//! - **Heads** say how far the log reaches. Heartbeats are flooded, and show each node which of its
//!   links lead to the log. A fresh head answers a receiver's nonce.
//! - **Repairs** bring batches that a node lacks. A child states a [cursor](message::Cursor), and its parent serves that. Every hop checks them against the source's signature.
//!   Under a heavy load they travel as [`frames`].
//!
//! Nonces and holes travel hop by hop. A node asks for each once, however many neighbours wait for it, and tries
//! link after link until one answers.

mod earlier;
mod fetch;
mod forgeries;
pub mod frames;
mod heads;
mod keeper;
pub mod message;
mod receiver;
mod relay;
mod repair;
mod routes;
mod source;
mod store;

pub use earlier::Reached;
pub use heads::{Bounds, Denial, Head, HeadTail, Nonce, Question, Reading};
pub use keeper::{Keeper, Read};
pub use receiver::{Receiver, Status};
pub use relay::Relay;
pub use repair::{Corrected, SpoiledPart};
pub use source::{Source, Writing};
