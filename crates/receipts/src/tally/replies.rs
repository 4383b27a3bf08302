//! The replies that have reached the writer, for waits that come later.

use std::collections::{BTreeMap, HashMap, VecDeque};

use rankcast_topology::NodeId;
use rankcast_wire::{
    Seq,
    receipt::{MAX_REPLIERS, MAX_REPLY_BYTES, Reply},
};

/// Receivers share this equally, so that none displaces another's. A reminder brings back what has gone.
const BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct Replies(HashMap<NodeId, Latest>);

#[derive(Default)]
struct Latest {
    replies: BTreeMap<Seq, Vec<Reply>>,
    /// Oldest first.
    order: VecDeque<Seq>,
    bytes: usize,
}

impl Replies {
    /// Each consumer's first reply to a batch stands. A batch's replies come and go together, so its first is known.
    pub fn insert(&mut self, from: NodeId, reply: Reply, receivers: u64) {
        let share = (BYTES / receivers as usize).max(2 * MAX_REPLY_BYTES);
        let (latest, seq) = (self.0.entry(from).or_default(), reply.seq);
        let known = latest.replies.entry(seq).or_insert_with(|| Vec::with_capacity(1));
        if known.len() == MAX_REPLIERS || known.iter().any(|it| it.consumer == reply.consumer) {
            return;
        }
        latest.order.extend(known.is_empty().then_some(seq));
        latest.bytes += reply.weight();
        known.push(reply);
        while latest.bytes > share
            && latest.order.len() > 1
            && let Some(oldest) = latest.order.pop_front().and_then(|oldest| latest.replies.remove(&oldest))
        {
            latest.bytes -= oldest.iter().map(Reply::weight).sum::<usize>();
        }
    }

    /// This consumer's reply, or with none, the receiver's first.
    pub fn get(&self, from: NodeId, seq: Seq, consumer: Option<&str>) -> Option<&Reply> {
        let mut replies = self.0.get(&from)?.replies.get(&seq)?.iter();
        replies.find(|reply| consumer.is_none_or(|name| name == reply.consumer))
    }
}
