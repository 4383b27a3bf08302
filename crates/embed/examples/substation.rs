//! A substation's controller with its receiver built in.
//!
//!     cargo run -p rankcast-embed --example substation -- grid/receiver-1 north

use std::time::Duration;

use rankcast_embed::{Delivery, Error, GapCause, Receiver, Start, StreamState};

/// A publisher need not set `valid_for`, so the substation has a limit of its own.
const MAX_AGE: Duration = Duration::from_secs(10);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [folder, stream] = &arguments[..] else { return Err("usage: substation FOLDER STREAM".into()) };
    let receiver = Receiver::start(folder)?;

    // A real controller saves its position together with each command's effect, and starts there.
    let mut start = Start::Oldest;
    loop {
        let mut feed = receiver.feed([(stream.as_str(), start)])?;
        let end = loop {
            match feed.recv().map(|event| act(event.delivery)) {
                Ok(Some(next)) => {
                    start = Start::After { deployment: feed.deployment(), next, history: feed.history() }
                }
                Ok(None) => {}
                Err(end) => break end,
            }
        };
        if !matches!(end, Error::Interrupted) {
            return Err(end.into());
        }
    }
}

/// Handles one event, and returns the position after it if that has moved.
fn act(delivery: Delivery) -> Option<u64> {
    match delivery {
        Delivery::Begin(next) => return Some(next),
        Delivery::Batch { batch, stale, age } => {
            let fresh = !stale && age.is_some_and(|age| age <= MAX_AGE);
            let verdict = if fresh { "carried out" } else { "refused as stale" };
            println!("command {} ({} bytes, age {age:?}) {verdict}", batch.seq(), batch.payload().len());
            return Some(batch.seq() + 1);
        }
        Delivery::Gap { seqs, cause: GapCause::Passed, .. } => return Some(seqs.end),
        Delivery::Gap { seqs, cause, .. } => {
            println!("commands {seqs:?} will never come ({cause:?}): ask for the full state");
            return Some(seqs.end);
        }
        Delivery::State(StreamState::Silent) => println!("the control center is silent: fail safe"),
        Delivery::State(state) => println!("the stream is {state:?}"),
    }
    None
}
