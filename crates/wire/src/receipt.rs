//! Who has which batches, and the question that a publisher asks about that.

use std::{ops::Range, sync::Arc, time::Duration};

use rankcast_topology::NodeId;
use serde::{Deserialize, Serialize};

use crate::{History, Seq};

/// The refusal at an earlier topology format, whose nodes may know nothing of the way back.
pub const NEEDS_FORMAT_5: &str =
    "receipts need `format = 5` in the topology: raise that once every node runs release 0.5.0";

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

/// Asks the writer to answer once some receivers have a committed batch.
#[derive(Clone, Debug)]
pub struct Wait {
    /// The batch.
    pub seq: Seq,
    /// The receivers.
    pub who: Arc<[NodeId]>,
    /// The consumer, in lower case, whose acknowledgement counts in place of each receiver's own receipt.
    pub taken_by: Option<String>,
    /// When to answer anyway.
    pub timeout: Duration,
}

/// How a [`Wait`] ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waited {
    /// The receivers that have not confirmed.
    pub lacking: Vec<NodeId>,
}
