//! Who has which batches, what they answer, and the question that a publisher asks about that.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use rankcast_topology::{Mesh, NodeId};
use serde::{Deserialize, Serialize};

use crate::{Addressees, History, Seq};

/// The largest reply.
pub const MAX_REPLY_BYTES: usize = 4096;
/// How many of a receiver's consumers may answer one batch. Their replies travel in one letter.
pub const MAX_REPLIERS: usize = 4;
/// The [weight](Reply::weight) of the replies that a receiver holds for a stream: 2,000 of the largest, or 30,000 short ones.
pub const HELD_REPLY_BYTES: usize = 8 << 20;
/// The longest name of a consumer.
pub const MAX_CONSUMER_BYTES: usize = 64;

/// Consecutive batches, each of which follows the one before by its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Their numbers.
    pub seqs: Range<Seq>,
    /// The last one's history, which stands for the contents of all.
    pub history: History,
}

/// The batches that a receiver has, or that one of its consumers has acknowledged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// In order.
    pub runs: Vec<Run>,
    /// Only their numbers below this one count. A run is not cut there, as its history is known only at its end.
    pub next: Seq,
}

impl Receipt {
    /// Whether it vouches for this batch.
    pub fn covers(&self, seq: Seq) -> bool {
        seq < self.next && self.runs.iter().any(|run| run.seqs.contains(&seq))
    }
}

/// A consumer's answer to a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// The batch.
    pub seq: Seq,
    /// The consumer's name, in lower case.
    pub consumer: String,
    /// It may be empty.
    pub payload: Bytes,
}

impl Reply {
    /// Whether it is within its limits.
    pub fn is_valid(&self) -> bool {
        self.payload.len() <= MAX_REPLY_BYTES && self.consumer.len() <= MAX_CONSUMER_BYTES
    }

    /// About the memory that it takes in a map.
    pub fn weight(&self) -> usize {
        self.payload.len() + self.consumer.len() + 3 * size_of::<Self>()
    }
}

/// Asks the writer to answer once some receivers have a committed batch.
#[derive(Clone, Debug)]
pub struct Wait {
    /// The batch.
    pub seq: Seq,
    /// The receivers.
    pub who: Arc<[NodeId]>,
    /// Whether they were named as `all`, which for an addressed batch means its addressees.
    pub is_for_all: bool,
    /// Those that were named beside `all`. They must be among the addressees too.
    pub beside_all: Arc<[NodeId]>,
    /// The addressees by the client's word, which counts once the batch has expired.
    pub sent_to: Option<Addressees>,
    /// The consumer, in lower case, whose acknowledgement counts in place of each receiver's own receipt.
    pub taken_by: Option<String>,
    /// Whether each must have replied too.
    pub replies: bool,
    /// When to answer anyway.
    pub timeout: Duration,
}

impl Wait {
    /// Applies the addressees that the batch was signed with. Any other receiver only passes it over, and so has
    /// nothing to confirm.
    pub fn for_batch_to(self, to: &Addressees, mesh: &Mesh) -> Result<Self, String> {
        if to.is_everyone() {
            return Ok(self);
        }
        let unknown = || {
            format!(
                "batch {} is committed, but the topology has changed so that nothing shows whom it is for",
                self.seq
            )
        };
        let named = if self.is_for_all { &self.beside_all } else { &self.who };
        // One look at the whole set serves, unless some of it is in doubt.
        let all = to.receivers(mesh);
        let include =
            |node| all.as_ref().map_or_else(|| to.include(node, mesh), |all| Some(all.contains(&node)));
        match named.iter().map(|&node| (node, include(node))).find(|&(_, is)| is != Some(true)) {
            Some((_, None)) => Err(unknown()),
            Some((other, _)) => Err(format!(
                "batch {} is committed, but is not addressed to {}",
                self.seq,
                mesh.node_name(other)
            )),
            None if self.is_for_all => {
                Ok(Self { who: all.ok_or_else(unknown)?.into_iter().collect(), ..self })
            }
            None => Ok(self),
        }
    }
}

/// How a [`Wait`] ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waited {
    /// The receivers that have not confirmed.
    pub lacking: Vec<NodeId>,
    /// Those of them at which the consumer has left the batch out.
    pub left_out: Vec<NodeId>,
    /// Those of all others, if they were asked for. A wait ends early once it has a megabyte of them.
    pub replies: Vec<(NodeId, Reply)>,
}
