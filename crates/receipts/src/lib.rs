//! The way back from receivers to a stream's writer. Nothing travels it until a publisher waits.
//!
//! 1. The writer's [`Tally`] floods a signed [`Query`](message::Query), which stands for a few seconds. The links that
//!    bring it first are each node's ways back.
//! 2. While a query stands, each receiver's [`Responder`] sends a [`Letter`](message::Letter) whenever it has more to
//!    confirm. Only that receiver and the writer can make its tag.
//! 3. Every other node's [`Forwarder`] passes letters on unread, each within its link's share.
//! 4. A query reminds those who are overdue. A receiver whose letters keep failing to arrive signs an
//!    [`Appeal`](message::Appeal), which every forwarder checks and floods. So it arrives if any honest way exists.

mod forwarder;
pub mod message;
mod queries;
mod responder;
mod shares;
mod tally;

pub use forwarder::Forwarder;
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{Outbox, Time, api::Request};
pub use responder::{Arrival, ConsumerLag, Handed, Lag, Passage, Responder, Sight};
pub use tally::{Log, Tally};

/// A node's part in one stream's receipts.
pub trait Part {
    /// Takes a message of [`rankcast_wire::Topic::Receipt`].
    fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox);

    /// Takes a client's request, or hands back one that is not for it.
    fn request(&mut self, request: Request, _: &mut Outbox) -> Option<Request> {
        Some(request)
    }

    /// A new record of the batches that a receiver has had, if one is due. The next start is to be given the last.
    fn take_record(&mut self, _: Time) -> Option<bytes::Bytes> {
        None
    }

    /// A link came up or went down.
    fn link(&mut self, link: LinkId, up: bool);

    /// Takes the node's new key, just before the topology that lists it.
    fn set_key(&mut self, _: &rankcast_topology::SecretKey) {}

    /// Moves to a newer topology.
    fn set_mesh(&mut self, mesh: &Mesh);

    /// When it next has something to do.
    fn deadline(&self) -> Option<Time>;
}
