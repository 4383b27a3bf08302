//! The lines that `--trace` leaves. The checker does not read them.

use serde::Serialize;

use super::Micros;

/// Receivers mark one batch in so many. It is a prime, so that the sample falls on every place in a flight.
const ONE_IN: u64 = 17;

/// Whether receivers mark the batch of this number.
pub fn is_traced(seq: u64) -> bool {
    seq.is_multiple_of(ONE_IN)
}

/// A step that a node's lane has taken. Its line has the time at which the lane had done that.
#[derive(Clone, Debug, Serialize)]
pub struct Mark {
    pub stream: String,
    /// When the lane was given the input that led to the step.
    pub began_us: Micros,
    /// What that input was.
    pub cause: Cause,
    /// The neighbour that had sent it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    #[serde(flatten)]
    pub passage: Passage,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Frames,
    Message,
    Timer,
    Client,
    Other,
}

#[derive(Clone, Debug, Serialize)]
#[serde(tag = "step", rename_all = "snake_case")]
pub enum Passage {
    /// A source closed its next flight.
    Closed,
    /// The flight of the batches from `first` to just before `next` was ready to leave for these neighbours.
    Sent { first: u64, next: u64, to: Vec<String> },
    /// Its last frame for one neighbour has passed the node's network card. The first and the last were sealed at these times.
    Left { first: u64, to: String, first_us: Option<Micros>, last_us: Micros },
    /// A receiver handed a batch to its service.
    Decoded { seq: u64 },
}

/// A recorder got a batch from its receiver.
#[derive(Clone, Debug, Serialize)]
pub struct Handed<'a> {
    pub receiver: &'a str,
    pub stream: &'a str,
    pub seq: u64,
}
