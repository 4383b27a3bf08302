//! The latest replies, for a lane that starts afresh under a new key. Their bytes are the lane's own.

use std::collections::{BTreeMap, VecDeque};

use rankcast_protocol::HELD_REPLY_BYTES;
use rankcast_wire::{Lane, receipt::Reply};

/// Each lane's, oldest first, and their weight.
#[derive(Default)]
pub(super) struct Replies(BTreeMap<Lane, (VecDeque<Reply>, usize)>);

impl Replies {
    pub fn push(&mut self, lane: Lane, reply: Reply) {
        let (replies, bytes) = self.0.entry(lane).or_default();
        *bytes += reply.weight();
        replies.push_back(reply);
        while let Some(oldest) = replies.pop_front_if(|_| *bytes > HELD_REPLY_BYTES) {
            *bytes -= oldest.weight();
        }
    }

    pub fn of(&self, lane: Lane) -> VecDeque<Reply> {
        self.0.get(&lane).map(|(replies, _)| replies.clone()).unwrap_or_default()
    }
}
