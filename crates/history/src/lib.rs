//! A monitor's record of each batch, and of when each receiver had it.
//!
//! The monitor's [`Historian`] does all the asking, so other nodes keep nothing for it but a ring in memory, and one
//! that has been away asks for what it missed. Each question and its answer follow a route that the monitor picks.
//!
//! - A source notes the batches that it commits in [`Commits`], and a keeper's [`Backfill`] reads those that no source
//!   remembers from the log.
//! - A receiver notes when batches come in [`Marks`].
//! - Each answers at a [`Desk`], and relays pass both ways on as a [`Courier`].
//! - The historian appends it all to segments on its disk, which [`search`] reads.

mod courier;
mod coverage;
mod historian;
pub mod message;
mod roster;
mod search;
pub mod segment;
mod witness;

pub use courier::Courier;
pub use historian::Historian;
use rankcast_topology::{LinkId, Mesh, SecretKey};
use rankcast_wire::{Outbox, Time};
pub use search::{Found, Had, Record, Wanted, search};
pub use witness::{Backfill, Commits, Desk, Marks};

/// Where a stream's lane hands messages of [`rankcast_wire::Topic::History`].
pub trait Post {
    /// Takes one.
    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox);

    /// Moves to a newer topology.
    fn set_mesh(&mut self, mesh: &Mesh);

    /// Takes the node's new key.
    fn set_key(&mut self, _: &SecretKey) {}

    /// When it next has something to do.
    fn deadline(&self) -> Option<Time> {
        None
    }
}
