//! Passes a feed's ties on to a client's clock, so that the client can work ages out when it hands batches over.

use std::time::Duration;

use rankcast_client::proto;
use rankcast_embed::Feed;
use rankcast_wire::{DRIFT, Tie, Time};

/// The ties of one `Subscribe` call.
pub struct ClientTies {
    /// The clock in the client's latest request, and when that was read here. It stands to the client's ties as a nonce
    /// does to the receiver's: nothing that follows a stop of its machine is tied to a time before.
    request: (u64, Time),
    /// For each stream: the last tie that was sent, and whether the receiver had given up waiting for another.
    sent: Vec<(Option<proto::Tie>, bool)>,
}

impl ClientTies {
    pub fn new(clock_us: u64, streams: usize, now: Time) -> Self {
        Self { request: (clock_us, now), sent: vec![(None, false); streams] }
    }

    pub fn hear(&mut self, clock_us: u64, now: Time) {
        self.request = (clock_us, now);
    }

    /// Whether the client may be holding one stream's batches back for want of a tie, and has others.
    pub fn may_block_others(&self) -> bool {
        let has_lapsed =
            |(tie, _): &(Option<proto::Tie>, _)| tie.is_some_and(|tie| tie.until_us <= self.request.0);
        self.sent.len() > 1 && self.sent.iter().any(has_lapsed)
    }

    /// What the client has yet to be told.
    pub fn changed(&mut self, feed: &Feed, now: Time) -> Vec<proto::StreamTies> {
        let request = self.request;
        let changed = self.sent.iter_mut().zip(feed.ties()).filter_map(|(sent, (stream, own))| {
            let latest = own.list.last().map(|tie| tie.epochs);
            let current = own.list.iter().filter(|tie| Some(tie.epochs) == latest && now < tie.lapses);
            let ties = Vec::from_iter(current.map(|tie| on_clients_clock(tie, request)));
            let told = (ties.last().copied().or(sent.0), now >= own.patience);
            (std::mem::replace(sent, told) != told).then(|| proto::StreamTies {
                stream: stream.into(),
                ties,
                withheld: told.1,
            })
        });
        changed.collect()
    }
}

/// The client sent a request when its clock showed `as_of_us`, which was no later than the local time `read`.
fn on_clients_clock(tie: &Tie, (as_of_us, read): (u64, Time)) -> proto::Tie {
    let micros = |span: Duration| span.as_micros() as u64;
    let early = tie.drawn.since(read);
    proto::Tie {
        epoch: tie.epochs.1,
        most_us: tie.most_at(read).0.saturating_sub(micros(early - early / DRIFT)),
        as_of_us,
        until_us: as_of_us.saturating_add(micros(tie.lapses.since(read.max(tie.drawn)))),
    }
}
