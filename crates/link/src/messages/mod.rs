//! Messages over QUIC. Each lane and topic has a one-way stream, which starts with the lane's
//! slot (2 B) and the topic (1 B). Each message on it follows its length (4 B).

mod congestion;
mod connection;
mod endpoint;
mod ids;
mod incoming;
mod jitter;
mod loss;
mod numbering;
mod outgoing;
mod probe;
mod repeats;
mod reports;
mod share;
mod slow;
mod soft;
mod sorter;
mod standing;
mod tls;
mod transport;

pub(crate) use connection::{Arrival, Connection};
pub(crate) use endpoint::Endpoint;
use incoming::Incoming;
pub(crate) use outgoing::Outgoing;
pub(crate) use probe::Probe;
use rankcast_wire::Topic;
pub(crate) use repeats::Repeats;
pub(crate) use reports::Reports;
pub(crate) use slow::Spacing;
pub(crate) use soft::Soft;
pub use tls::Keyring;

/// Each topic's place here is its number on the wire.
const TOPICS: [Topic; 9] = [
    Topic::Plan,
    Topic::Head,
    Topic::Feed,
    Topic::Log,
    Topic::Gossip,
    Topic::Evidence,
    Topic::Repair,
    Topic::Receipt,
    Topic::History,
];
/// The streams that a neighbour may open at first. The number doubles as it uses them.
const FIRST_STREAMS: u32 = 64;

/// A topic's place in [`TOPICS`]. The match makes a new topic a compile error here.
fn number_of(topic: Topic) -> usize {
    match topic {
        Topic::Plan => 0,
        Topic::Head => 1,
        Topic::Feed => 2,
        Topic::Log => 3,
        Topic::Gossip => 4,
        Topic::Evidence => 5,
        Topic::Repair => 6,
        Topic::Receipt => 7,
        Topic::History => 8,
    }
}

#[test]
fn topics_are_listed_by_number() {
    assert!(TOPICS.into_iter().map(number_of).eq(0..TOPICS.len()));
}
