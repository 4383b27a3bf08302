//! What a consumer's application took, as its client says, or as the receiver must work out for one that does not.

use std::{collections::HashMap, time::Duration};

use rankcast_client::proto;
use rankcast_embed::{Delivery, GapCause};
use rankcast_node::{
    Handle,
    consumers::{Position, SentEvent},
    now,
};
use rankcast_wire::{Addressees, History, Time, hashed_history, receipt::Run, taken::Reading};

/// No receiver gives a gap for a younger batch, whatever the topology's `retention_s`.
const LEAST_RETENTION: Duration = Duration::from_secs(30);
/// A client may put a batch's age this much higher than the receiver does.
const AGE_MARGIN: Duration = Duration::from_millis(10);

/// Each position, with the readings of its stream that are about this receiver.
pub fn with_positions(
    node: &Handle,
    positions: Vec<Position>,
    readings: Vec<proto::Reading>,
) -> Vec<(Position, Vec<Reading>)> {
    let (me, mut by_stream) = (receiver_id(node), HashMap::<_, Vec<_>>::new());
    // A plain gRPC client may leave the id out.
    for reading in readings.into_iter().filter(|it| it.receiver.is_empty() || it.receiver == me) {
        by_stream.entry(reading.stream.to_lowercase()).or_default().push(reading);
    }
    let pair = |position: Position| {
        let read = |it: proto::Reading| Reading {
            id: it.id,
            run: Run { seqs: it.first..it.next, history: hashed_history(it.history) },
            next: position.next,
            repeats_below: it.repeats_below,
            left_out: it.left_out.iter().map(|seqs| seqs.first..seqs.next).collect(),
        };
        let readings =
            by_stream.remove(&position.stream.to_lowercase()).into_iter().flatten().map(read).collect();
        (position, readings)
    };
    positions.into_iter().map(pair).collect()
}

/// Stands for this receiver, whatever it is renamed to.
pub fn receiver_id(node: &Handle) -> String {
    node.node().0.to_string()
}

/// What to remember of a delivery that is being sent, for a client that gives no readings.
pub fn sent_event(delivery: &Delivery, history: History) -> Option<SentEvent> {
    match delivery {
        &Delivery::Batch { ref batch, age, stale } => {
            let aged =
                |limit: Duration| age.map_or(Time(0), |age| now() + limit.saturating_sub(age + AGE_MARGIN));
            let valid_for = batch.info().valid_for_ms.map(|ms| Duration::from_millis(ms.into()));
            Some(SentEvent {
                seqs: batch.seq()..batch.seq() + 1,
                history,
                fresh_until: if stale { Time(0) } else { valid_for.map_or(Time::NEVER, aged) },
                alike_until: if batch.info().to == Addressees::default() {
                    aged(LEAST_RETENTION)
                } else {
                    Time(0)
                },
            })
        }
        // No wait for these can name this receiver.
        Delivery::Gap { seqs, cause: GapCause::Passed, .. } => Some(SentEvent {
            seqs: seqs.clone(),
            history: hashed_history(history),
            fresh_until: Time::NEVER,
            alike_until: Time::NEVER,
        }),
        _ => None,
    }
}
