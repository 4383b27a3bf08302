//! Passes a feed's ties on to a client's clock, so that the client can work ages out when it hands batches over.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use rankcast_client::proto;
use rankcast_embed::FeedTies;
use rankcast_node::now;
use rankcast_wire::{DRIFT, Tie, Ties, Time};
use tonic::Status;

use crate::connection::lock;

/// The clock in a client's request, and when that was read here. It stands to the client's ties as a nonce does to the
/// receiver's: nothing that follows a stop of its machine is tied to a time before.
type Asked = (u64, Time);

/// The open calls that take ties, by the ids that their clients drew.
#[derive(Default)]
pub struct TiedCalls(Mutex<HashMap<u64, Weak<FeedTies>>>);

impl TiedCalls {
    /// Adds a call, which has sent this `first` request.
    pub fn open(&self, call_id: u64, feed: FeedTies, first: Asked) -> ClientTies {
        let (feed, mut calls) = (Arc::new(feed), lock(&self.0));
        calls.retain(|_, call| call.strong_count() > 0);
        calls.entry(call_id).or_insert(Arc::downgrade(&feed));
        ClientTies { sent: vec![(None, false); feed.iter().count()], feed, asked: first, holds: None }
    }

    /// Answers `GetTies`.
    pub fn get(&self, request: proto::TiesRequest) -> Result<proto::TiesReply, Status> {
        let (feed, now) = (lock(&self.0).get(&request.call_id).and_then(Weak::upgrade), now());
        let feed = feed.ok_or_else(|| Status::not_found("no open call has this `call_id`"))?;
        let ties = feed.iter().map(|(stream, ties)| to_proto(stream, &ties, (request.clock_us, now), now));
        Ok(proto::TiesReply { ties: ties.collect() })
    }
}

/// The ties of one call.
pub struct ClientTies {
    feed: Arc<FeedTies>,
    asked: Asked,
    /// For each stream: the last tie that was sent, and whether the receiver had given up waiting for another.
    sent: Vec<(Option<proto::Tie>, bool)>,
    /// The count of the feed's changes that `sent` covers, and until when time alone changes none of it.
    holds: Option<(u64, Time)>,
}

impl ClientTies {
    pub fn hear(&mut self, clock_us: u64, now: Time) {
        (self.asked, self.holds) = ((clock_us, now), None);
    }

    /// Whether the client may be holding one stream's batches back for want of a tie, and has others.
    pub fn may_block_others(&self) -> bool {
        let has_lapsed =
            |(tie, _): &(Option<proto::Tie>, _)| tie.is_some_and(|tie| tie.until_us <= self.asked.0);
        self.sent.len() > 1 && self.sent.iter().any(has_lapsed)
    }

    /// What the client has yet to be told.
    pub fn changed(&mut self, now: Time) -> Vec<proto::StreamTies> {
        let (changes, mut until) = (self.feed.changes(), Time::NEVER);
        if self.holds.is_some_and(|(covered, until)| covered == changes && now < until) {
            return Vec::new();
        }
        let changed = self.sent.iter_mut().zip(self.feed.iter()).filter_map(|(sent, (stream, ties))| {
            let ends = ties.list.iter().map(|tie| tie.lapses).chain([ties.patience]);
            until = ends.filter(|&end| now < end).fold(until, Time::min);
            let news = to_proto(stream, &ties, self.asked, now);
            let told = (news.ties.last().copied().or(sent.0), news.withheld);
            (std::mem::replace(sent, told) != told).then_some(news)
        });
        let changed = changed.collect();
        self.holds = Some((changes, until));
        changed
    }
}

/// A client is sent stamps only of what the latest tie dates, and a call ends before that ceases to. So it needs no floor.
/// Its stamps and ties are corrected for slips, so it needs none of those either.
fn to_proto(stream: &str, ties: &Ties, asked: Asked, now: Time) -> proto::StreamTies {
    let latest = ties.list.last().map(|tie| tie.epochs);
    let current = ties.list.iter().filter(|tie| Some(tie.epochs) == latest && now < tie.lapses);
    let current = current
        .map(|tie| on_clients_clock(&Tie { most: tie.most + ties.slips.total(), ..*tie }, asked))
        .collect();
    proto::StreamTies { stream: stream.into(), ties: current, withheld: now >= ties.patience }
}

/// The client sent a request when its clock showed `as_of_us`, which was no later than the local time `read`.
fn on_clients_clock(tie: &Tie, (as_of_us, read): Asked) -> proto::Tie {
    let micros = |span: Duration| span.as_micros() as u64;
    let early = tie.drawn.since(read);
    proto::Tie {
        epoch: tie.epochs.1,
        most_us: tie.most_at(read).0.saturating_sub(micros(early - early / DRIFT)),
        as_of_us,
        until_us: as_of_us.saturating_add(micros(tie.lapses.since(read.max(tie.drawn)))),
    }
}
