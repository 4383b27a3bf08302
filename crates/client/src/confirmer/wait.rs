//! What to wait for, and how that can fail.

use std::time::Duration;

use crate::{Error, Reply, proto};

/// Whose receipts to wait for, and for how long.
#[derive(Clone, Debug)]
#[must_use]
pub struct Wait {
    pub(super) request: proto::WaitRequest,
    pub(super) timeout: Duration,
}

impl Wait {
    /// The batch's addressees, or every receiver of the stream if it has none.
    pub fn all() -> Self {
        Self::of(["all"])
    }

    /// These receivers and groups.
    pub fn of(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let who = names.into_iter().map(Into::into).collect();
        Self { request: proto::WaitRequest { who, ..Default::default() }, timeout: Duration::from_secs(10) }
    }

    /// Counts a receiver only once this consumer has read the batch there, taken it and acknowledged it. In a wait
    /// for replies, only this consumer's counts, even to a batch that it left out.
    pub fn taken_by(mut self, consumer: impl Into<String>) -> Self {
        self.request.taken_by = Some(consumer.into());
        self
    }

    /// Sets when to give up. The default is 10 s, and `Duration::MAX` is never.
    pub fn timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }
}

/// Why a batch is not confirmed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unconfirmed {
    /// The time ran out. The batch is committed, so they may have it, or yet get it.
    #[error("batch {seq} is not confirmed by {}", receivers.join(", "))]
    Lacking {
        /// The batch's number, for another wait.
        seq: u64,
        /// Those that have not confirmed it.
        receivers: Vec<String>,
    },
    /// The consumer did not act on the batch at some receivers, as when it was stale.
    #[error(
        "batch {seq} was not acted on at {}, where the consumer left it out as stale or refused it{}",
        receivers.join(", "),
        if lacking.is_empty() { String::new() } else { format!("; nor is it confirmed by {}", lacking.join(", ")) }
    )]
    LeftOut {
        /// The batch's number.
        seq: u64,
        /// Those at which it was left out.
        receivers: Vec<String>,
        /// Any others that had not confirmed it when the time ran out.
        lacking: Vec<String>,
    },
    /// The time ran out before all had replied.
    #[error("batch {seq} is not answered by {}", receivers.join(", "))]
    Unanswered {
        /// The batch's number, for another wait.
        seq: u64,
        /// Those that have not replied.
        receivers: Vec<String>,
        /// The others' replies, unless they have been handed over already.
        replies: Vec<Reply>,
    },
    /// The batch failed, the wait was refused, or no writer answered in time.
    #[error(transparent)]
    Failed(#[from] Error),
}
