//! Carries IEC 60870-5-104 commands across a mesh. One gateway faces the [`master`], and one at each substation an [`rtu`].
//!
//! A command takes three [`Request`](message::Request)s, each an addressed batch with one reply. The first gets a ticket, so
//! a command that gets none has certainly not been carried out. The second spends the ticket, which lives only in one
//! process's memory, so no restart or repeat carries it out twice. The third fetches the termination.

mod arrivals;
pub mod asdu;
mod awaited;
mod carrier;
mod connection;
mod first;
pub mod master;
mod message;
mod notes;
mod orphans;
mod outbox;
mod pace;
mod precedence;
pub mod rtu;
mod sender;
pub mod session;
mod tickets;
