//! The batches that operators have expired with `expire_before`. Unlike those that grew too old, they are not delivered
//! even if they are held.

use bytes::Bytes;
use rankcast_topology::{StreamId, Topology};
use rankcast_wire::{Seq, api::Answer, encode};

use super::horizon::Horizon;

/// How far the stream's batches are cancelled.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Cancelled {
    /// What the topology orders. That may be a mistake, which the log refuses and a later version withdraws.
    ordered: Seq,
    /// The last order that the log has carried out, with the signed head that shows it.
    done: (Seq, Bytes),
}

impl Cancelled {
    pub fn update(&mut self, topology: &Topology, stream: StreamId, horizon: &Horizon) {
        self.ordered = topology.expire_before(stream);
        let Some(head) = horizon.expiry() else { return };
        // An order from beyond a fork counts only once it is carried out, as the log may be on this side.
        for order in [self.ordered, topology.rivals_expire_before(stream)] {
            if (self.done.0 + 1..=head.extent.oldest).contains(&order) {
                self.done = (order, encode(head.signed()));
            }
        }
    }

    /// No batch below this number is delivered.
    pub fn before(&self) -> Seq {
        self.ordered.max(self.done.0)
    }

    pub fn answer(&self) -> Answer {
        let notice = (self.done.0 >= self.ordered.max(1)).then(|| self.done.1.clone());
        Answer::Cancelled { before: self.before(), notice }
    }
}
