//! The replies that have reached the writer, for waits that come later.

use std::collections::{BTreeMap, HashMap, VecDeque};

use rankcast_topology::NodeId;
use rankcast_wire::{
    Seq,
    receipt::{MAX_REPLY_BYTES, Reply},
};

/// Receivers share this equally, so that none displaces another's. A reminder brings back what has gone.
const BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Replies(HashMap<NodeId, Latest>);

#[derive(Default)]
struct Latest {
    replies: BTreeMap<Seq, Reply>,
    /// Oldest first.
    order: VecDeque<Seq>,
    bytes: usize,
}

impl Replies {
    /// The first reply to a batch stands.
    pub fn insert(&mut self, from: NodeId, reply: Reply, receivers: u64) {
        let (latest, share) =
            (self.0.entry(from).or_default(), (BYTES / receivers as usize).max(2 * MAX_REPLY_BYTES));
        if latest.replies.contains_key(&reply.seq) {
            return;
        }
        latest.bytes += reply.weight();
        while let Some(oldest) = latest.order.pop_front_if(|_| latest.bytes > share) {
            latest.bytes -= latest.replies.remove(&oldest).map_or(0, |reply| reply.weight());
        }
        latest.order.push_back(reply.seq);
        latest.replies.insert(reply.seq, reply);
    }

    pub fn get(&self, from: NodeId, seq: Seq) -> Option<&Reply> {
        self.0.get(&from)?.replies.get(&seq)
    }
}
