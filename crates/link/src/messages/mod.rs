//! Messages over QUIC. Each lane, topic and priority has a one-way stream, which starts with the lane's
//! slot (2 B) and the topic (1 B). Each message on it follows its length (4 B).

mod acks;
mod connection;
mod endpoint;
mod ids;
mod incoming;
mod numbering;
mod outgoing;
mod repeats;
mod sender;
mod soft;
mod sorter;
mod stalls;
mod tls;
mod transport;
mod turns;
mod window;

use std::time::Duration;

pub(crate) use acks::Acks;
pub(crate) use connection::{Arrival, Connection};
pub(crate) use endpoint::Endpoint;
use incoming::Incoming;
use outgoing::Outgoing;
use rankcast_wire::Topic;
pub(crate) use repeats::Loss;
use repeats::Repeats;
pub(crate) use sender::Sender;
pub(crate) use soft::Soft;
pub(crate) use sorter::MOST_HOLD;
pub use tls::Keyring;
pub(crate) use turns::Turns;
use window::Window;
pub(crate) use window::{Conditions, Sample};

/// What a round trip may take beyond the path's, for busy hosts at both ends.
pub(crate) const HOST_DELAY: Duration = Duration::from_millis(3);
/// The most bytes that a neighbour may have unacknowledged, all of which may wait behind a lost packet.
pub(crate) const MOST_UNACKED: usize = 64 << 20;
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
