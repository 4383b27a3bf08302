//! A keeper that lags and reaches no peer copies through the writer, which holds no old entries itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_topology::NodeId;
use rankcast_wire::{Outbox, Topic};

use super::reports::Reports;
use crate::{group::Group, message::Message};

/// For each keeper, the last whose fetch it was sent. An answer that goes astray is harmless, and is asked for again.
#[derive(Default)]
pub struct Detours(BTreeMap<NodeId, NodeId>);

impl Detours {
    /// Passes a fetch on to the keeper with the best log, or an answer back.
    pub fn pass_on(
        &mut self,
        from: NodeId,
        message: &Message,
        bytes: Bytes,
        reports: &Reports,
        group: &Group,
        out: &mut Outbox,
    ) {
        let to = match message {
            Message::Fetch { .. } => {
                reports.best_but(from, out.now).inspect(|&best| _ = self.0.insert(best, from))
            }
            _ => self.0.get(&from).copied(),
        };
        if let Some(link) = to.and_then(|to| group.link_to(to)) {
            out.send_bytes(link, Topic::Log, bytes);
        }
    }
}
