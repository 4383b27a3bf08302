//! Whether a gateway is its receiver's first.
//!
//! One that has lost its predecessor's [notes](crate::notes) looks just like a new installation's, even to its receiver, whose
//! disk may be new too. Only the logs outlast both, and a gateway gives no command that is not in one.

use rankcast_client::{Endpoint, Kind, Position, Start, Subscriber, proto::Description};

use crate::message::Request;

/// The longest log that is read for this. It may hold large batches, and the line may be narrow.
const MOST_BATCHES: u64 = 1_024;

/// Whether each stream that the `node` has ever taken shows, from its first batch on, that it has committed no command for it.
pub async fn has_had_no_command(receiver: Endpoint, node: Description) -> bool {
    for stream in node.streams {
        if read_without_command(&receiver, stream).await.is_none() {
            return false;
        }
    }
    node.has_left_no_stream
}

async fn read_without_command(receiver: &Endpoint, stream: String) -> Option<()> {
    let subscribe = |start| Subscriber::new([receiver.clone()], [start]).passed(true);
    let end = beginning(&mut subscribe(Start::Now(stream.clone()))).await?.next;
    let mut log = subscribe(Start::Oldest(stream));
    let mut next = beginning(&mut log).await.filter(|it| it.next == 1 && end <= 1 + MOST_BATCHES)?.next;
    while next < end {
        next = match log.next().await.ok()?.kind {
            Kind::Batch(batch) => match serde_json::from_slice(&batch.payload) {
                Ok(Request::Commit(_) | Request::CommitInLogOrder(_)) => return None,
                _ => batch.seq + 1,
            },
            Kind::Passed(seqs) => seqs.end,
            Kind::Gap { .. } => return None,
            _ => next,
        };
    }
    Some(())
}

async fn beginning(subscriber: &mut Subscriber) -> Option<Position> {
    loop {
        if let Kind::Begin(position) = subscriber.next().await.ok()?.kind {
            return Some(position);
        }
    }
}
